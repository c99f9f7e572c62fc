import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing

import psutil
import pytest

import clippool
from clippool.node.local import LocalCluster
from tests.worker.crew import TIMEOUT_S, Crew, Wire, wait_for

pytestmark = pytest.mark.integration


@pytest.fixture
def crew(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        yield crew


@pytest.mark.parametrize("policy", ["none", "hedge", "replicate:2", "parity:2+1"])
def test_every_policy_survives_a_killed_worker_and_leaves_no_orphan(crew, policy):
    crew.hire("a", "b", "c")
    job = crew.submit(30, {"rollout_s": 0.04}, redundancy=policy)
    wait_for(lambda: any(who == "a" for *_, who in crew.attempts()))
    children = psutil.Process(crew.workers["a"].pid).children(recursive=True)
    crew.workers["a"].kill()
    crew.exact_reports(job)
    assert len(children) == 3  # the task's process, its keeper and the witness
    assert all(not child.is_running() or child.status() == psutil.STATUS_ZOMBIE for child in children)


def test_hedging_does_not_wait_for_a_slow_or_paused_worker(crew):
    crew.hire("a", "b", "paused")
    crew.hire("slow", SLOWNESS="10000")
    crew.wait_until_all_work()
    job = crew.submit(24, {"rollout_s": 0.04}, seeded=True)
    wait_for(lambda: any(who == "paused" for *_, who in crew.attempts()))
    crew.workers["paused"].send_signal(signal.SIGSTOP)
    assert "slow" not in {report.worker for report in crew.exact_reports(job)}
    assert "slow" in {who for *_, who in crew.attempts()}


def test_replicas_in_two_zones_survive_the_loss_of_one_with_no_third_attempt(crew, tmp_path):
    crew.hire("a1", "a2", options=["--zone", "a"])
    crew.hire("b1", "b2", options=["--zone", "b"])
    crew.wait_until_all_work()
    job = crew.submit(2, {"gate": str(tmp_path / "go")}, redundancy="replicate:2")
    wait_for(lambda: len(crew.attempts()) == 4)
    assert {(shard, who[0]) for shard, _, who in crew.attempts()} == {(0, "a"), (0, "b"), (1, "a"), (1, "b")}
    for name in ("a1", "a2"):
        crew.workers[name].kill()
        crew.workers[name].wait()
    (tmp_path / "go").touch()
    crew.exact_reports(job)
    assert {worker[0] for worker in job.rollouts().to_dict()["worker"]} == {"b"} and len(crew.attempts()) == 4


def test_parity_delivers_the_records_of_m_workers_that_are_cut_off(crew, cluster, tmp_path):
    with closing(Wire(cluster.urls[0])) as wire:
        crew.hire("a", "b", "c")
        crew.hire("cut1", "cut2", CLIPPOOL_URL=wire.url)
        crew.wait_until_all_work()
        # A backup would race the pieces. With none able to finish, only parity can complete the job.
        params = {"gate": str(tmp_path / "go"), "backups_hang": True}
        job = crew.deal_one_shard_each(params, redundancy="parity:3+2")
        time.sleep(1)  # for each to learn its mates
        wire.is_cut = True
        (tmp_path / "go").touch()
        reports = crew.exact_reports(job)
    assert sorted((report.worker, report.attempt) for report in reports) == [
        (w, 0) for w in sorted(crew.workers)
    ]


def test_a_worker_that_was_cut_off_hands_in_what_it_computed_meanwhile(crew, cluster, tmp_path):
    with closing(Wire(cluster.urls[0])) as wire:
        crew.hire("a", CLIPPOOL_URL=wire.url)
        job = crew.submit(1, {"gate": str(tmp_path / "go")})
        wait_for(crew.attempts)
        wire.is_cut = True
        (tmp_path / "go").touch()
        wait_for(lambda: job.status().progress.workers == 0)
        wire.is_cut = False
        assert crew.exact_reports(job)[0].attempt == 0 and len(crew.attempts()) == 1


def test_failing_shards_cost_three_attempts_and_their_errors_reach_the_team(crew):
    crew.hire("a", "b")
    ways = {"1": "raise", "2": "crash", "3": "exit", "4": "nan", "5": "1e9"}
    job = crew.submit(20, ways, min_coverage=0.75, value_range=(0, 1))
    result = job.result(TIMEOUT_S)
    assert (list(result.short), result.closed_by) == ([1, 2, 3, 4, 5], "all_shards")
    sizes = [report.n for report in job.reports()]  # each scores once before it fails
    assert sizes[:5] + sizes[6:] == [5] + [1] * 4 + [5] * 14
    lost = {report.shard: {draw.cause for draw in report.lost} for report in job.reports()}
    assert [lost[shard] for shard in range(1, 6)] == [{"error"}, {"crashed"}, *[{"error"}] * 3]
    words = [
        "ValueError: the sandbox is full (at tasks.py:",
        "signal 9",
        "SystemExit: 3",
        "finite",
        "value_range",
    ]
    for word, failure in zip(words, result.failures, strict=True):
        assert word in failure.error
    assert all(3 <= Counter(shard for shard, *_ in crew.attempts())[shard] <= 7 for shard in range(1, 6))


def test_a_shard_that_fails_or_hangs_once_is_retried(crew):
    crew.hire("a")
    ways = {"1": "raise", "2": "crash", "3": "hang", "only_once": str(crew.folder)}
    job = crew.submit(6, ways, redundancy="none", cleanup_s=2)
    lost = [[(draw.rollout, draw.cause) for draw in report.lost] for report in crew.exact_reports(job)]
    assert lost == [[], [(1, "error")], [(1, "crashed")], [(1, "timeout")], [], []]
    assert job.result().failures == []


def test_a_job_taken_over_runs_only_the_missing_shards(crew):
    crew.hire("a", options=["--slots", "2"], BROKEN_SHARD="4")
    old = crew.submit(10)
    wait_for(lambda: old.status().progress.map_ended and len(old.status().progress.counted) == 9)
    old.cancel()
    crew.workers["a"].terminate()
    crew.workers["a"].wait()
    crew.hire("mended")
    for mark in crew.trail.iterdir():
        mark.unlink()
    crew.exact_reports(crew.submit(10, from_job=old.id))
    assert {shard for shard, *_ in crew.attempts()} == {4}


def test_a_worker_that_answers_at_once_wins_no_more_than_its_share(crew):
    crew.hire("a", "b", "c")
    crew.hire("instant", SLOWNESS="0")
    crew.wait_until_all_work()
    wins = Counter(report.worker for report in crew.exact_reports(crew.submit(40, {"rollout_s": 0.05})))
    assert wins["instant"] <= 12


def test_a_small_job_does_not_queue_behind_a_large_one(crew):
    crew.hire("a", options=["--slots", "2"])
    large = crew.submit(100_000, {"rollout_s": 0.01})
    wait_for(crew.attempts)
    crew.exact_reports(crew.submit(5, {"rollout_s": 0.01}))
    assert large.cancel().result.coverage < 0.01


def test_one_signal_drains_and_a_second_hands_back(crew, tmp_path):
    crew.hire("drains", "hands-back")
    crew.wait_until_all_work()
    # Once it has scored, it knows that the gate is in a set-up, and so that it has begun no draw.
    brief = {"trail": None, "rollout_s": 0.05}
    wait_for(lambda: "hands-back" in {one.worker for one in crew.exact_reports(crew.submit(4, brief))})
    job = crew.submit(4, {"gate": str(tmp_path / "go")}, redundancy="none")
    wait_for(lambda: len(crew.attempts()) == 2)
    crew.workers["drains"].terminate()
    crew.workers["hands-back"].terminate()
    crew.workers["hands-back"].send_signal(signal.SIGINT)
    assert crew.workers["hands-back"].wait(TIMEOUT_S) == 0
    (tmp_path / "go").touch()
    assert crew.workers["drains"].wait(TIMEOUT_S) == 0
    progress = job.status().progress
    assert (len(progress.counted), progress.failures) == (1, [])
    crew.hire("joins")
    assert Counter(report.worker for report in crew.exact_reports(job)) == {"drains": 1, "joins": 3}


@pytest.mark.parametrize(
    ("options", "env", "words"),
    [
        (["--task", "nothing"], {}, "MODULE:FUNCTION"),
        (["--task", "absent:f"], {}, "No module named 'absent'"),
        (["--task", "os:getcwd", "--slots", "9999"], {}, "--slots"),
        (["--task", "os:getcwd"], {"CLIPPOOL_TOKEN": "wrong"}, "token"),
    ],
)
def test_a_worker_that_cannot_work_exits_and_says_why(cluster, options, env, words):
    command = [sys.executable, "-m", "clippool", "worker", *options]
    ended = subprocess.run(
        command, env=cluster.env() | env, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert ended.returncode == 1
    assert words in ended.stderr.splitlines()[-1]
    assert "Traceback" not in ended.stderr


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize(("shards", "begun"), [(30, any), (100, all)])
def test_dispatch_carries_on_when_a_node_is_lost_and_when_it_returns(tmp_path, fault, shards, begun):
    """Small jobs finish in turn, so most are waiting at the fault. A new fleet keeps larger ones open."""
    with LocalCluster(tmp_path / "cluster", reducers=1) as cluster, closing(Crew(cluster, tmp_path)) as crew:
        crew.hire("a", "b", "c", options=["--slots", "2"])
        jobs = [crew.submit(shards, {"rollout_s": 0.03}, seed=seed) for seed in range(9)]
        wait_for(lambda: begun(job.status().progress.coverage for job in jobs))
        getattr(cluster, fault)("n1")
        wait_for(lambda: all(not (now := job.status().progress) or now.coverage > 0.5 for job in jobs))
        cluster.start("n1")
        cluster.resume("n1")
        for job in jobs:
            crew.exact_reports(job)


def test_every_node_names_a_slow_worker_while_the_job_runs(crew, cluster):
    crew.hire("a", "b")
    crew.hire("slow", SLOWNESS="20")
    job = crew.submit(100_000, {"rollout_s": 0.005})
    for url in cluster.urls:
        with clippool.Client(url, cluster.token) as client:
            wait_for(lambda: client.job(job.id).status().progress.slow_workers == ["slow"])
    assert len(job.cancel().result.missing.ranges) < 2049


def test_status_says_when_no_worker_runs_the_task(crew, cluster, tmp_path):
    job = crew.submit(1, {"gate": str(tmp_path / "never")})
    command = [sys.executable, "-m", "clippool", "status", job.id]
    shown = subprocess.run(command, env=cluster.env(), capture_output=True, text=True).stdout
    assert f"clippool worker --task {crew.task}" in shown
    crew.hire("a", "b")
    wait_for(lambda: job.status().progress.workers == 2)
    job.cancel()
