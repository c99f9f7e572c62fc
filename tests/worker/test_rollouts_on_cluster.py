"""Rollouts that ignore their seeds, on real workers and nodes."""

import time
from collections import Counter
from contextlib import closing

import psutil
import pytest

from clippool.scheduler.silence import LEASE_S
from tests.worker.crew import TIMEOUT_S, Crew, Wire, wait_for

pytestmark = pytest.mark.integration

SOURCE = """
import asyncio, os, random, time
from pathlib import Path
import clippool

@clippool.rollout
async def run(rollout):
    params, score = rollout.params, random.randrange(1024) / 1024
    Path(params["trail"], f"{rollout.shard}.{rollout.index}.{os.environ['WHO']}").write_text(str(score))
    if rollout.index == params.get("at") and rollout.attempt == 0:
        time.sleep(params.get("blocks_s", 0))
        try:
            while "gate" in params and not os.path.exists(params["gate"]):
                await asyncio.sleep(0.01)
        except asyncio.CancelledError:
            await asyncio.sleep(params.get("tidies_s", 0))
            Path("tidied").touch()
            raise
    return score
"""

SANDBOXED = """
import multiprocessing, subprocess, time
from pathlib import Path
import clippool

@clippool.rollout
def run(rollout):
    try:  # only the first goes on, since one that ended just before a signal is rightly preempted too
        Path("first").mkdir()
    except FileExistsError:
        return 1
    helper = multiprocessing.get_context("fork").Process(target=time.sleep, args=[600])
    helper.start()
    helper.terminate()
    helper.join()
    try:
        return subprocess.run(": > began; exec sleep 600", shell=True, timeout=600).returncode == 0
    finally:
        time.sleep(rollout.params["tidies_s"])
        Path("tidied").touch()
"""


@pytest.fixture
def crew(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        (tmp_path / f"{crew.module}.py").write_text(SOURCE)
        yield crew


def scores_of(crew, workers):
    """What each of shard 0's rollouts scored on the worker in its place."""
    return [float((crew.trail / f"0.{index}.{who}").read_text()) for index, who in enumerate(workers)]


def test_a_worker_killed_in_its_grace_time_loses_one_draw_as_preempted(crew, tmp_path):
    crew.hire("a")
    job = crew.submit(1, {"at": 2, "gate": str(tmp_path / "never")}, value_range=(0, 1))
    wait_for(lambda: (0, 2, "a") in crew.attempts())
    done = {index for _, index, _ in crew.attempts()} - {2}
    crew.workers["a"].terminate()
    crew.hire("b")
    wait_for(lambda: len({index for _, index, _ in crew.attempts()}) == 5 and len(job.rollouts()) == 4)
    crew.workers["a"].kill()
    result = job.result(TIMEOUT_S)
    assert result.redrawn == {"preempted": 1}
    workers = ["a" if index in done else "b" for index in range(5)]
    assert job.reports()[0].estimate == pytest.approx(sum(scores_of(crew, workers)) / 5)
    assert Counter(index for _, index, _ in crew.attempts()) == {0: 1, 1: 1, 2: 2, 3: 1, 4: 1}
    wait_for((tmp_path / "tidied").exists)


def test_a_worker_that_drains_is_listed_until_its_last_rollout_has_ended(crew, tmp_path):
    def is_listed():
        return any(one.live and one.task == crew.task for one in crew.client.workers().workers)

    crew.hire("a")
    job = crew.submit(1, {"at": 0, "gate": str(tmp_path / "go")}, rollouts_per_shard=1)
    wait_for(crew.attempts)
    crew.workers["a"].terminate()
    until = time.monotonic() + 1.2 * LEASE_S
    assert wait_for(lambda: not is_listed() or time.monotonic() > until) and is_listed()
    (tmp_path / "go").touch()
    assert not job.result(TIMEOUT_S).redrawn
    wait_for(lambda: not is_listed())


def test_a_rollout_that_asks_to_be_run_later_has_not_run(crew, tmp_path):
    asks = "    if rollout.attempt < 3:\n        raise clippool.RetryLater(0)\n    return score"
    (tmp_path / f"{crew.module}.py").write_text(SOURCE.replace("    return score", asks))
    crew.hire("a", options=["--concurrency", "8"])
    result = crew.submit(2, redundancy="none").result(TIMEOUT_S)
    assert (result.rollouts, result.rollouts_run, result.redrawn) == (10, 10, {})


def test_a_blocked_loop_does_not_make_the_worker_seem_dead(crew):
    crew.hire("a", options=["--concurrency", "4"])
    result = crew.submit(1, {"at": 0, "blocks_s": 8}).result(TIMEOUT_S)
    assert not result.redrawn and result.rollouts_run == 5


def test_a_rollout_past_its_limit_cleans_up_and_gets_the_declared_score(crew, tmp_path):
    crew.hire("a")
    params = {"at": 0, "gate": str(tmp_path / "never"), "tidies_s": 3}
    job = crew.submit(1, params, rollout_timeout_s=2, score_on_timeout=0)
    assert not job.result(TIMEOUT_S).redrawn and (tmp_path / "tidied").exists()
    assert job.reports()[0].estimate == pytest.approx(sum(scores_of(crew, "aaaaa")[1:]) / 5)


def test_parity_carries_the_scores_of_a_worker_that_is_cut_off_in_its_first_rollout(crew, cluster, tmp_path):
    with closing(Wire(cluster.urls[0])) as wire:
        crew.hire("b", "c", options=["--task-version", "only-peers"])
        wait_for(lambda: sum(each.task == crew.task for each in crew.client.workers().workers) == 2)
        crew.hire("a", options=["--task-version", "1"], CLIPPOOL_URL=wire.url)
        params = {"at": 0, "gate": str(tmp_path / "go")}
        job = crew.submit(1, params, redundancy="parity:2+1", task_version="1")
        wait_for(lambda: (0, 0, "a") in crew.attempts())
        time.sleep(1)  # for it to learn its peers
        wire.is_cut = True
        (tmp_path / "go").touch()
        wait_for(lambda: any(one.rollout == 0 for one in job.rollouts()))
        wire.is_cut = False  # it gets no new rollouts meanwhile
        assert not job.result(TIMEOUT_S).redrawn
    assert job.reports()[0].scores == scores_of(crew, "aaaaa")


@pytest.mark.parametrize("options", [[], ["--concurrency", "2"]])
@pytest.mark.parametrize("ends_sandbox", [False, True])
def test_a_sigterm_to_the_tasks_process_too_is_a_preemption(crew, tmp_path, options, ends_sandbox):
    """A rollout cleans up, and the zero that it scores once its sandbox has ended does not count."""
    (tmp_path / f"{crew.module}.py").write_text(SANDBOXED)
    crew.hire("a", options=options)
    job = crew.submit(1, {"tidies_s": 0 if ends_sandbox else 1}, value_range=(0, 1))
    wait_for((tmp_path / "began").exists)
    if options:  # or the other slot's rollout may rightly be preempted too
        wait_for(lambda: len(job.rollouts()) == 4)
    worker = psutil.Process(crew.workers["a"].pid)
    tasks = [process for keeper in worker.children() for process in keeper.children()]
    for process in [worker, *worker.children(recursive=ends_sandbox), *tasks * (not ends_sandbox)]:
        process.terminate()
    crew.hire("b")
    assert job.result(TIMEOUT_S).redrawn == {"preempted": 1} and job.reports()[0].scores == [1] * 5
    assert ends_sandbox or (tmp_path / "tidied").exists()


NATIVE = """
import ctypes, os, signal, subprocess
import clippool

@clippool.rollout
def run(rollout):
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGTERM, libc.getpid)
    return os.path.exists("began") or subprocess.run(": > began; exec sleep 600", shell=True).returncode == 0
"""


def test_a_sigterm_to_every_process_is_a_preemption_though_native_code_handles_it(crew, tmp_path):
    (tmp_path / f"{crew.module}.py").write_text(NATIVE)
    crew.hire("a")
    job = crew.submit(1, value_range=(0, 1))
    wait_for((tmp_path / "began").exists)
    worker = psutil.Process(crew.workers["a"].pid)
    for process in [worker, *worker.children(recursive=True)]:
        process.terminate()
    crew.hire("b")
    assert job.result(TIMEOUT_S).redrawn == {"preempted": 1} and job.reports()[0].scores == [1] * 5
