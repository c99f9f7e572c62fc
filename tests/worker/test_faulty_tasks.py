"""Tasks and fleets that misbehave, seen only through the command line and the client."""

import os
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing

import pytest

import clippool
from tests.worker.crew import TIMEOUT_S, Crew, wait_for

pytestmark = pytest.mark.integration

SOURCE = """
import os, random, time
from pathlib import Path
import clippool

def run(shard):
    Path(shard.params["trail"], f"{{shard.index}}.{{shard.attempt}}.{{os.environ['WHO']}}").touch()
    params = shard.params
{body}
"""


@pytest.fixture
def crew(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        yield crew


def write_task(crew, *lines):
    body = "\n".join(f"    {line}" for line in lines)
    (crew.folder / f"{crew.module}.py").write_text(SOURCE.format(body=body))


def tries(crew):
    return Counter(shard for shard, *_ in crew.attempts())


def test_a_rate_limit_on_the_whole_fleet_costs_no_shard(crew, tmp_path):
    write_task(
        crew, "if not os.path.exists(params['ok']): raise RuntimeError('429')", "return [1, 0, 1, 0, 1]"
    )
    crew.hire("a", "b", options=["--processes", "2"])
    job = crew.submit(288, {"ok": str(tmp_path / "ok")})
    wait_for(crew.attempts)
    time.sleep(5)
    assert len(crew.attempts()) < 100
    assert "429" in job.status().progress.failures[0].error
    (tmp_path / "ok").touch()
    assert job.result(TIMEOUT_S).coverage == 1


@pytest.mark.parametrize("max_attempts", [1, 4])
def test_a_bad_shard_gets_max_attempts(crew, max_attempts):
    write_task(crew, "return [1 / (shard.index - 3)] * 5")
    crew.hire("a")
    result = crew.submit(10, min_coverage=0.9, max_attempts=max_attempts).result(TIMEOUT_S)
    assert (list(result.missing), tries(crew)[3]) == ([3], max_attempts)


def test_retry_later_costs_no_attempt(crew):
    write_task(
        crew, "if shard.index == 2 and shard.attempt < 5: raise clippool.RetryLater(0.3)", "return [1] * 5"
    )
    crew.hire("a")
    assert crew.submit(4, max_attempts=1).result(TIMEOUT_S).coverage == 1
    times = [(crew.trail / f"2.{attempt}.a").stat().st_mtime for attempt in (0, 5)]
    assert times[1] - times[0] > 1.4


def test_a_rollout_with_no_score_does_not_discard_its_shard(crew):
    write_task(crew, "yield from [1, None if shard.index == 0 else 1, 0, 1, 1]")
    crew.hire("a")
    job = crew.submit(10, min_coverage=0.9)
    result = job.result(TIMEOUT_S)
    assert (result.coverage, result.rollout_coverage) == (1, pytest.approx(0.98))
    assert [(report.n, report.unscored) for report in job.reports()][:2] == [(4, 1), (5, 0)]


def test_a_shard_with_no_score_for_the_first_metric_keeps_its_others(crew):
    write_task(crew, "yield from [{'cost': shard.index % 2, 'pass': None if shard.index < 2 else 1}] * 5")
    crew.hire("a")
    result = crew.submit(10, min_coverage=0.8, metrics={"pass": {}, "cost": {}}).result(TIMEOUT_S)
    assert [(one.estimate, one.rollout_coverage) for one in result.metrics.values()] == [(1, 0.8), (0.5, 1)]


def test_a_pause_of_six_workers_gives_up_no_replicated_shard(crew, tmp_path):
    crew.hire(*"abcdef")
    crew.wait_until_all_work()
    job = crew.submit(3, {"gate": str(tmp_path / "go")}, redundancy="replicate:6")
    wait_for(lambda: len(crew.attempts()) == 6)
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for worker in crew.workers.values():
            worker.send_signal(number)
        time.sleep(8 if number == signal.SIGSTOP else 2)
    (tmp_path / "go").touch()
    crew.exact_reports(job)


def test_only_workers_of_a_jobs_task_version_run_it(crew):
    crew.hire("none")
    crew.hire("old", options=["--task-version", "1"])
    crew.hire("new", options=["--task-version", "2"])
    wait_for(lambda: sum(one.task == crew.task for one in crew.client.workers().workers) == 3)
    assert {report.worker for report in crew.exact_reports(crew.submit(12, task_version="2"))} == {"new"}
    job = crew.submit(1, task_version="3")
    assert wait_for(lambda: (progress := job.status().progress).workers is not None and progress).workers == 0


def test_the_seed_shuffles_the_shards(crew, tmp_path):
    write_task(
        crew, "with open(params['order'], 'a') as order: print(shard.index, file=order)", "return [1] * 5"
    )
    crew.hire("a")
    orders = []
    for turn, seed in enumerate((1, 1, 2)):
        spec = {"seed": seed, "redundancy": "none", "max_running": 1}  # grants that go together have no order
        crew.submit(40, {"order": str(tmp_path / str(turn))}, **spec).result(TIMEOUT_S)
        orders.append(list(map(int, (tmp_path / str(turn)).read_text().split())))
    blocks = [[set(order[at : at + 10]) for at in range(0, 40, 10)] for order in orders]
    assert blocks[0] == blocks[1] != blocks[2]
    assert (
        len({(later - earlier) % 40 for earlier, later in zip(orders[0], orders[0][1:], strict=False)}) > 10
    )


def test_one_worker_serves_several_tasks_within_its_slots(crew, tmp_path):
    write_task(crew, "os.mkdir(params['lock']); time.sleep(0.01); os.rmdir(params['lock'])", "return [1] * 5")
    with open(crew.folder / f"{crew.module}.py", "a") as source:
        source.write("def other(shard):\n    return [0 for _ in run(shard)]\n")
    other, params = f"{crew.module}:other", {"trail": str(crew.trail), "lock": str(tmp_path / "lock")}
    crew.hire("a", options=["--task", other])
    endless = crew.submit(100_000, params)
    short = crew.client.submit(f"{endless.id}-other", shards=20, deadline_s=600, task=other, params=params)
    assert short.result(TIMEOUT_S).estimate == 0
    assert wait_for(lambda: endless.status().progress.coverage)
    assert endless.cancel().result.failures == []


def test_a_worker_keeps_its_default_name_through_a_restart(crew, tmp_path):
    def start():
        command = [sys.executable, "-m", "clippool", "worker", "--task", crew.task]
        env = os.environ | crew.cluster.env() | {"WHO": "w", "TMPDIR": str(tmp_path)}
        return subprocess.Popen(command, cwd=crew.folder, env=env)

    write_task(crew, "return [1] * 5")
    names = []
    for _ in range(2):
        crew.workers["w"] = start()
        (job := crew.submit(1)).result(TIMEOUT_S)
        names.append(job.reports()[0].worker)
        crew.workers["w"].terminate()
        crew.workers["w"].wait()
    assert names[0] == names[1]


def test_a_banned_worker_gets_no_shard_until_it_is_cleared(crew, cluster):
    def verb(*words):
        command = [sys.executable, "-m", "clippool", "workers", *words]
        return subprocess.run(command, env=cluster.env(), capture_output=True, text=True, check=True).stdout

    good, bad = f"good-{crew.module}", f"bad-{crew.module}"
    crew.hire(good, bad)
    crew.wait_until_all_work()
    verb("ban", bad)
    assert {report.worker for report in crew.exact_reports(crew.submit(10, {"rollout_s": 0.01}))} == {good}
    rows = {line.split()[0]: line.split()[2:5] for line in verb().splitlines() if crew.task in line}
    assert rows == {good: ["new", "1", "10"], bad: ["banned", "1", "0"]}
    with (
        clippool.Client(cluster.urls, cluster.tokens["submit"]) as team,
        pytest.raises(clippool.Unauthorized),
    ):
        team.clear(bad)
    verb("clear", bad)
    crew.wait_until_all_work()


def test_a_worker_imports_none_of_the_servers_dependencies():
    code = "import sys, clippool.cli, clippool.worker.process, clippool.worker.child.main"
    code += "; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout
    heavy = {"aetcd", "aiohttp", "cryptography", "grpc", "numpy", "psutil", "pyeclib", "uvloop"}
    assert heavy.isdisjoint(loaded.split())
