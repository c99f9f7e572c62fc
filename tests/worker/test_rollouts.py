"""`@clippool.rollout` functions in real processes, which import them from this file."""

import asyncio
import os
import threading
import time
from pathlib import Path

import psutil
import pytest

import clippool
from clippool.worker.seeds import rollout_seeds
from tests.worker.test_slots import in_the_repository, with_slot  # noqa: F401

pytestmark = pytest.mark.integration

AT_ONCE = 2000
TASKS_MEET, THREADS_MEET = asyncio.Barrier(AT_ONCE), threading.Barrier(50)


@clippool.rollout
def echoes(rollout):
    assert (rollout.job, rollout.name, rollout.params) == ("j", "task-a", {"x": 1})
    if rollout.index == 2:
        rollout.set_uri(Path("logs", "2.json"))
    return {"index": rollout.index, "seed": rollout.seed} if rollout.index != 3 else None


@clippool.rollout
async def tasks_meet(rollout):
    await TASKS_MEET.wait()
    return psutil.Process().memory_info().rss


@clippool.rollout
def threads_meet(rollout):
    THREADS_MEET.wait()
    return 1


@clippool.rollout
async def task_waits(rollout):
    try:
        Path(rollout.params + ".began").touch()
        await asyncio.sleep(3600)
    except asyncio.CancelledError:
        await asyncio.sleep(0.01)
        Path(rollout.params).touch()
        return 0


@clippool.rollout
def thread_waits(rollout):
    try:
        Path(rollout.params + ".began").touch()
        while not os.path.exists(rollout.params + ".go"):
            time.sleep(3600 if "stuck" in Path(rollout.params).name else 0.01)
    except KeyboardInterrupt:
        Path(rollout.params).touch()
    return os.getpid()


@pytest.mark.parametrize("concurrency", [1, 4])
def test_a_rollout_function_runs_just_its_range(concurrency):
    async def scenario(slot, run):
        id = await slot.start({"x": 1}, ("seed", "index"), rollouts=8, first=2, end=5, name="task-a")
        assert (await slot.outcome(id)).error == ""
        seeds = rollout_seeds(1, 0, 8)
        assert [draw.scores for draw in slot.draws(id)] == [(seeds[2], 2), (None, None), (seeds[4], 4)]
        assert [draw.uri for draw in slot.draws(id)] == ["logs/2.json", "", ""]

    with_slot(f"{__name__}:echoes", scenario, concurrency)


@pytest.mark.parametrize(("task", "at_once"), [("tasks_meet", AT_ONCE), ("threads_meet", 50)])
def test_many_run_at_once_in_one_small_process(task, at_once):
    async def scenario(slot, run):
        for id in [await slot.start(None, rollouts=1) for _ in range(at_once)]:
            assert 0 < (await slot.outcome(id)).record.estimate < 150e6

    with_slot(f"{__name__}:{task}", scenario, at_once)


@pytest.mark.parametrize(
    ("task", "concurrency"), [("task_waits", 2), ("thread_waits", 2), ("thread_waits", 1)]
)
def test_a_stopped_rollout_cleans_up_and_its_made_up_score_is_dropped(task, concurrency, tmp_path):
    async def scenario(slot, run):
        id = await slot.start(str(tmp_path / "tidied"))
        await slot.until((tmp_path / "tidied.began").exists)
        await slot.stop(id)
        assert (tmp_path / "tidied").exists() and not slot.draws(id)

    with_slot(f"{__name__}:{task}", scenario, concurrency)


def test_a_stuck_rollout_costs_its_neighbours_nothing_and_its_slot_comes_back(tmp_path):
    async def scenario(slot, run):
        stuck, sound = [await slot.start(str(tmp_path / name), cleanup_s=0.1) for name in ("stuck", "sound")]
        await slot.until((tmp_path / "stuck.began").exists)
        await asyncio.sleep(0.1)  # for it to get from there into its sleep
        await slot.stop(stuck)
        await slot.until(lambda: slot.free == 1)
        (tmp_path / "sound.go").touch()
        old = int((await slot.outcome(sound)).record.estimate)
        await slot.until(lambda: slot.free == 2 and not psutil.pid_exists(old))

    with_slot(f"{__name__}:thread_waits", scenario, 2)


def test_the_two_forms_are_not_mixed_up():
    with pytest.raises(clippool.Invalid, match="--processes"):
        with_slot("tests.worker.tasks:run", lambda slot, run: run(None), concurrency=2)
    with pytest.raises(TypeError, match="does not yield"):
        clippool.rollout(lambda rollout: (yield 1))
