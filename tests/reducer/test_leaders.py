"""Loading jobs is costly, and must not itself make jobs move. An error in a scheduler stops no reducer."""

import asyncio

import pytest

from clippool.dispatch import leader
from clippool.dispatch.draw_store import DrawStore
from clippool.dispatch.load_queue import HOLD_S, MAX_LOADS
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.reducer import contained
from clippool.scheduler.scheduler import Scheduler
from tests.reducer.staging import run, until

pytestmark = pytest.mark.slow

TASK = "t:f"


class Loads:
    """Records each load, which takes `load_s` more than it really does."""

    def __init__(self, monkeypatch):
        self.sizes, self.load_s, real = [], 0, Scheduler.add

        def add(scheduler, job, now):
            asyncio.get_running_loop().spend(self.load_s)
            real(scheduler, job, now)
            self.sizes.append(job.spec.shards)

        monkeypatch.setattr(Scheduler, "add", add)


@pytest.fixture
def loads(monkeypatch):
    return Loads(monkeypatch)


async def submit(world, sizes):
    for shards in sizes:
        asked = f"job{shards}", Submission.of(Spec(shards, 600, rollouts_per_shard=1, task=TASK))
        await world.call(lambda reducer, asked=asked: reducer.jobs.submit(*asked), "n1/0")


def leader_of(world):
    [found] = (one for one in world.processes.values() if TASK in one.reducer.scheduling.leaders)
    return found


async def open_jobs(world, loads, count):
    await submit(world, range(count, 0, -1))
    await until(lambda: len(loads.sizes) == count)
    loads.sizes.clear()


def test_a_lost_leaders_jobs_load_once_each(loads):
    async def scenario(world):
        await open_jobs(world, loads, 150)
        loads.load_s = 0.06
        world.shut_down(leader_of(world).machine)
        await asyncio.sleep(30)
        assert sorted(loads.sizes) == list(range(1, 151))

    run(scenario)


@pytest.mark.parametrize(("stall_s", "do_jobs_move"), [(0.8, False), (1.5, True)])
def test_a_leader_keeps_its_jobs_through_a_short_stall(loads, stall_s, do_jobs_move):
    async def scenario(world):
        await open_jobs(world, loads, 12)
        leader_of(world).loop.spend(stall_s)
        await asyncio.sleep(4)
        assert bool(loads.sizes) == do_jobs_move

    run(scenario)


def test_jobs_that_cannot_be_read_hold_up_no_other(loads, monkeypatch):
    async def load(store, entry):
        await asyncio.sleep(0 if entry.id == "job1" else 60)
        return await real(store, entry)

    async def scenario(world):
        await submit(world, range(2 * MAX_LOADS, 0, -1))
        await asyncio.sleep(3 * HOLD_S)
        assert loads.sizes == [1]

    real = DrawStore.load
    monkeypatch.setattr(DrawStore, "load", load)
    run(scenario)


def fail(*_arguments):
    raise ZeroDivisionError


PARTS = [(Scheduler, name) for name in ("add", "turn", "answers", "set_verdicts", "unknown_jobs")]
PARTS += [(leader.turns.Pace, "note")]


@pytest.mark.parametrize("part", PARTS, ids=lambda part: f"{part[0].__name__}.{part[1]}")
def test_a_job_is_taken_up_once_the_error_has_passed(monkeypatch, part):
    monkeypatch.delenv(contained.STOP_ON_ERROR)
    before = contained.count

    def is_led(world):
        found = (one.reducer.scheduling.leaders.get(TASK) for one in world.processes.values())
        return any(one and one.jobs.token_of("job5") for one in found)

    async def scenario(world):
        processes = dict(world.processes)
        with monkeypatch.context() as patch:
            patch.setattr(*part, fail)
            await submit(world, [5])
            await asyncio.sleep(10)
        await until(lambda: is_led(world))
        assert world.processes == processes and contained.count > before

    run(scenario)
