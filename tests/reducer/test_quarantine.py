"""A job that makes its task's leader fail is set aside, and the other jobs go on."""

import asyncio

import pytest

from clippool.dispatch.quarantine import CALM_S, MAX_WAIT_S, Quarantine
from clippool.model.spec import Spec
from clippool.reducer import contained
from clippool.scheduler.scheduler import Scheduler
from tests.reducer.staging import run
from tests.reducer.test_leaders import TASK, Loads, leader_of, open_jobs, submit


@pytest.mark.slow
def test_an_error_in_one_job_holds_up_no_other_job_of_its_task(monkeypatch):
    def add(scheduler, job, now):
        if job.id == "job2":
            raise TypeError("planted")
        real(scheduler, job, now)

    async def scenario(world):
        await open_jobs(world, loads, 1)
        await submit(world, [2])
        await asyncio.sleep(10)
        found = (one.reducer.scheduling.leaders.get(TASK) for one in world.processes.values())
        assert any(one and one.jobs.token_of("job1") is not None for one in found)

    monkeypatch.delenv(contained.STOP_ON_ERROR)
    loads, real = Loads(monkeypatch), Scheduler.add
    monkeypatch.setattr(Scheduler, "add", add)
    run(scenario)


@pytest.mark.slow
def test_a_job_that_fails_turns_is_found_says_so_and_is_taken_up_once_the_error_has_passed(monkeypatch):
    def turn(scheduler, now):
        if is_broken and 6 in scheduler._state.jobs.size[list(scheduler._state.job_rows.values())]:
            raise TypeError("planted")
        return real(scheduler, now)

    async def led(world):
        while not any(TASK in one.reducer.scheduling.leaders for one in world.processes.values()):
            await asyncio.sleep(1)
        jobs = leader_of(world).reducer.scheduling.leaders[TASK].jobs
        return {size for size in range(1, 9) if jobs.token_of(f"job{size}") is not None}

    async def status(world):
        spec = Spec(6, 600, task=TASK)
        return (await world.call(lambda one: one.scheduling.fleet("job6", spec, None), "n1/0")).waiting_for

    async def scenario(world):
        nonlocal is_broken
        await open_jobs(world, loads, 8)
        is_broken = True
        await asyncio.sleep(100)
        assert await led(world) == {1, 2, 3, 4, 5, 7, 8}
        assert "error in scheduling this job" in await status(world)
        is_broken = False
        await asyncio.sleep(100)
        assert len(await led(world)) == 8 and await status(world) is None

    monkeypatch.delenv(contained.STOP_ON_ERROR)
    loads, real, is_broken = Loads(monkeypatch), Scheduler.turn, False
    monkeypatch.setattr(Scheduler, "turn", turn)
    run(scenario)


def failures(quarantine, ids, bad, seconds, load_s=0):
    """When a leader fails, if it does so `load_s` after it has begun to load a bad job."""
    times, began_at = [], 0
    for now in seconds:
        if now >= began_at + load_s and any(one not in quarantine for one in bad):
            quarantine.on_failed(ids, None, began_at := now)
            times.append(now)
        elif quarantine.review(lambda _, is_loading=now < began_at + load_s: is_loading, now):
            began_at = now
    return times


@pytest.mark.parametrize("load_s", [0, 3 * CALM_S])
@pytest.mark.parametrize("bad", [{"0"}, {"999"}, {"17", "18", "600"}])
def test_only_the_jobs_at_fault_stay_aside_and_they_are_tried_ever_more_rarely(bad, load_s):
    quarantine, ids = Quarantine(), [str(at) for at in range(1000)]
    failures(quarantine, ids, bad, range(3000), load_s)
    assert {one for one in ids if one in quarantine} <= bad
    times = failures(quarantine, ids, bad, range(3000, 3000 + 5 * int(MAX_WAIT_S)), load_s)
    assert 4 * len(bad) <= len(times) <= 6 * len(bad)


def test_errors_that_are_far_apart_set_no_job_aside():
    quarantine = Quarantine()
    for now in range(0, 100, 10):
        quarantine.on_failed(["a", "b"], None, now)
        assert "a" not in quarantine and "b" not in quarantine
        quarantine.review(lambda _: False, now + CALM_S)


def test_a_closed_job_is_not_tried_again():
    quarantine = Quarantine()
    quarantine.on_failed(["a", "b"], "a", 0)
    assert "a" in quarantine and "b" not in quarantine
    quarantine.on_closed("a")
    assert not quarantine.review(lambda _: False, MAX_WAIT_S) and "a" not in quarantine
