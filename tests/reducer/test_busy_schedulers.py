"""Scheduling takes the time that is left. It must neither get submits refused, nor hold up their votes."""

import asyncio

import pytest

from clippool.dispatch import leader
from clippool.dispatch.places import Places
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.reducer.background import FREE_PASSES, Background
from clippool.scheduler.interface import TURN_S
from clippool.scheduler.scheduler import Scheduler
from tests.reducer.staging import run


async def submit_all(world, specs):
    """The answers that are no new job."""

    async def submit(number, spec):
        return await world.call(lambda one: one.jobs.submit(f"job{number}", Submission.of(spec)), "n1/0")

    answers = await asyncio.gather(*map(submit, range(len(specs)), specs))
    return [answer for answer in answers if isinstance(answer, Exception)]


@pytest.mark.slow
def test_jobs_that_wait_for_workers_are_not_paced_by_their_rollouts():
    async def scenario(world):
        assert await submit_all(world, [Spec(100, 600, rollouts_per_shard=500, task="t:f")] * 100) == []

    run(scenario)


@pytest.mark.slow
def test_reducers_that_schedule_all_the_time_still_admit_jobs(monkeypatch):
    def turn(scheduler, now):
        asyncio.get_running_loop().spend(4 * TURN_S)
        return real(scheduler, now)

    async def scenario(world):
        for name in world.processes:
            places = Places(sorted(world.processes), 0)
            task = next(task for number in range(99) if places.owner_of(task := f"t:f{number}") == name)
            asked = task, Submission.of(Spec(1, 600, rollouts_per_shard=1, task=task))
            await world.call(lambda one, asked=asked: one.jobs.submit(asked[0][2:], asked[1]), name)
        monkeypatch.setattr(Scheduler, "turn", turn)
        monkeypatch.setattr(leader, "QUIET_TURN_S", TURN_S)
        monkeypatch.setattr(leader, "SLEEP_SHARE", 0)  # or it would sleep, having no worker
        await asyncio.sleep(30)
        assert min(one.loop.busy_s for one in world.processes.values()) > 25
        assert await submit_all(world, [Spec(2000, 600)] * 100) == []

    real = Scheduler.turn
    run(scenario)


class Passes:
    """Records an endless queue of slices that take 3 ms, and the steps of other work."""

    def __init__(self):
        self.now, self.events = 0, ""
        self.background = Background(lambda: self.now, lambda: self.now)
        self.background.soon(self.slice)
        self.background.soon(self.slice)

    def slice(self):
        self.now, self.events = self.now + 0.003, self.events + "S"
        self.background.soon(self.slice)

    async def steps(self, count, step_s):
        for _ in range(count):
            await asyncio.sleep(0)
            self.now, self.events = self.now + step_s, self.events + "."
        return self.events


def events_with(count, step_s):
    async def main():
        return await Passes().steps(count, step_s)

    return asyncio.run(main())


def test_a_vote_that_takes_several_passes_waits_for_one_slice():
    assert events_with(FREE_PASSES, 1e-4) == "S" + "." * FREE_PASSES


def test_the_background_keeps_a_share_beside_endless_other_work():
    assert events_with(100, 0.004).count("S") >= 100 // 3
