"""Real workers, one of them quietly broken, on a running cluster."""

import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

import clippool
from clippool.node.local import LocalCluster
from clippool.scheduler.trials import FIRST_TRIAL
from tests.worker.crew import TIMEOUT_S, Crew, wait_for
from tests.worker.test_faulty_tasks import write_task

pytestmark = pytest.mark.integration

# Rollouts ignore their seeds. While the file `broken` exists, the bad worker uses few tokens.
TASK = (
    "is_broken = os.environ['WHO'].startswith('bad') and os.path.exists(params['broken'])",
    f"if shard.attempt >= {FIRST_TRIAL}: open(params['broken'] + '.tried', 'w').close()",
    "time.sleep(0.02)",
    "for _ in range(20):",
    "    tokens = random.lognormvariate(7, 1) / (50 if is_broken else 1)",
    "    yield {'pass': random.random() < 0.5, 'tokens': tokens}",
)
METRICS = {"pass": {"value_range": [0, 1]}, "tokens": {"judge": True}}


@pytest.fixture
def crew(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        yield crew


def start(crew):
    write_task(crew, *TASK)
    (crew.folder / "broken").touch()
    bad = f"bad-{crew.module}"
    crew.hire(bad, *(f"{name}-{crew.module}" for name in "abcd"))
    wait_for(lambda: len(standings(crew)) == 5)
    return bad


def submit(crew, shards):
    return crew.submit(
        shards, {"broken": str(crew.folder / "broken")}, rollouts_per_shard=20, metrics=METRICS
    )


def standings(crew):
    return {each.name: each.standing for each in crew.client.workers().workers if each.task == crew.task}


def verb(crew, *words):
    command = [sys.executable, "-m", "clippool", *words]
    return subprocess.run(command, env=crew.cluster.env(), capture_output=True, text=True, check=True).stdout


def test_a_broken_worker_is_caught_by_any_metric_redone_named_and_let_back_once_mended(crew):
    bad = start(crew)
    early = submit(crew, 15)
    closed = early.result(TIMEOUT_S)
    assert bad in {report.worker for report in early.reports()}

    jobs = [submit(crew, 200) for _ in range(3)]
    results = [job.result(TIMEOUT_S) for job in jobs]
    assert all(result.coverage == 1 for result in results)
    assert not any(report.worker == bad for job in jobs for report in job.reports())
    assert not any(rollout.worker == bad for job in jobs for rollout in job.rollouts())
    assert results[0].convicted_workers == results[0].redone[0].workers == [bad]
    assert [name for name, standing in standings(crew).items() if standing in ("convicted", "probation")] == [
        bad
    ]

    listing = verb(crew, "workers")
    assert "its tokens was" in listing
    (advice,) = (shlex.split(line) for line in listing.splitlines() if f"--from {early.id}" in line)
    verb(crew, *advice[1:])
    again = crew.client.job(advice[2])
    assert again.result(TIMEOUT_S).coverage == 1
    assert bad not in {report.worker for report in again.reports()}
    assert early.result() == closed

    (crew.folder / "broken").unlink()
    endless = submit(crew, 100_000)
    wait_for(lambda: standings(crew)[bad] in ("new", "good"))
    endless.cancel()


def test_a_conviction_outlasts_the_worker_and_every_node(tmp_path):
    with LocalCluster(tmp_path / "cluster", reducers=1) as cluster, closing(Crew(cluster, tmp_path)) as crew:
        bad = start(crew)
        submit(crew, 500).result(TIMEOUT_S)
        wait_for(lambda: standings(crew)[bad] in ("convicted", "probation"))
        crew.workers[bad].kill()
        crew.workers[bad].wait()
        for node in cluster.names:
            cluster.kill(node)
            cluster.start(node)
            cluster.wait_healthy()
        crew.hire(bad)
        wait_for(lambda: sum(each.live for each in crew.client.workers().workers) == 5)
        (job := submit(crew, 50)).result(TIMEOUT_S)
        assert bad not in {report.worker for report in job.reports()}
        assert min(each.shards for each in crew.client.workers().workers if each.name != bad) > 30


def test_a_new_scheduler_replays_the_closed_job_that_convicted_before_it_frees_the_worker(tmp_path):
    with LocalCluster(tmp_path / "cluster", reducers=1) as cluster, closing(Crew(cluster, tmp_path)) as crew:
        bad = start(crew)
        swe = submit(crew, 500)
        assert swe.result(TIMEOUT_S).convicted_workers == [bad]
        for node in cluster.names:
            cluster.kill(node)
            cluster.start(node)
            cluster.wait_healthy()
        (tried := tmp_path / "broken.tried").unlink(missing_ok=True)
        crew.submit(100_000, {"broken": str(tmp_path / "nothing")}, rollouts_per_shard=20, metrics=METRICS)
        wait_for(lambda: tried.exists() and standings(crew)[bad] == "convicted")
        (crew.folder / "broken").unlink()
        wait_for(lambda: standings(crew)[bad] in ("new", "good"))
        assert bad not in {report.worker for report in swe.reports()}


def test_a_team_redoes_shards_of_a_running_job(crew, tmp_path):
    write_task(
        crew,
        "while shard.index == 9 and not os.path.exists(params['go']): time.sleep(0.01)",
        "return [1] * 5",
    )
    crew.hire("a", options=["--slots", "2"])
    job = crew.submit(10, {"go": str(tmp_path / "go")})
    wait_for(lambda: len(job.status().progress.counted) == 9)
    job.redo(shards=[3])
    wait_for(lambda: len(crew.attempts()) == 11)
    (tmp_path / "go").touch()
    assert list(job.result(TIMEOUT_S).redone[0].shards) == [3]
    assert [report.generation for report in job.reports()][2:4] == [0, 1]


def test_a_job_with_no_quorum_does_not_hold_up_a_workers_other_reports(tmp_path):
    with (
        LocalCluster(tmp_path / "cluster", nodes=5, reducers=1) as cluster,
        closing(Crew(cluster, tmp_path)) as crew,
    ):
        write_task(crew, "while not os.path.exists(params['go']): time.sleep(0.01)", "return [1] * 5")
        jobs = [crew.submit(20, {"go": str(tmp_path / "go")}) for _ in range(30)]
        crew.hire("a")
        wait_for(crew.attempts)
        cluster.kill(*cluster.names[3:])
        (tmp_path / "go").touch()

        def status(job):
            with suppress(clippool.Unavailable):
                return impatient.job(job.id).status().status

        def has_only_stuck_jobs_left():
            statuses = list(pool.map(status, jobs))
            return "running" not in statuses and statuses

        with (
            clippool.Client(cluster.urls[:3], cluster.token, timeout=3) as impatient,
            ThreadPoolExecutor(30) as pool,
        ):
            assert set(wait_for(has_only_stuck_jobs_left)) == {"final", None}


def test_a_redo_runs_shards_that_were_given_up(crew, tmp_path):
    write_task(crew, "return [1 / (shard.index != 3 or os.path.exists(params['mended']))] * 5")
    crew.hire("a")
    job = crew.submit(6, {"mended": str(tmp_path / "mended")}, max_attempts=1)
    wait_for(lambda: job.status().progress.map_ended)
    (tmp_path / "mended").touch()
    job.redo(shards=[3])
    assert job.result(TIMEOUT_S).coverage == 1
