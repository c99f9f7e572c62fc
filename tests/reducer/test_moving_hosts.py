"""Loading jobs is costly, and must not itself make jobs move or load again."""

import asyncio
from collections import Counter

import pytest
from clippool.dispatch.loader import MAX_HOLD_S, READS_AT_ONCE
from clippool.scheduler import letters
from clippool.scheduler.host import Host
from clippool.scheduler.jobs import saving

from clippool.dispatch.scheduled_jobs import ScheduledJobs
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.server.routing import Request
from clippool.wire.work import Tell, WorkerInfo, encode
from tests.reducer.staging import run, until

pytestmark = pytest.mark.slow

SLICES = 3


class Loads:
    """Records each load. One takes `SLICES` slices of `slice_s` more than it really does."""

    def __init__(self, monkeypatch):
        self.begun, self.ended, self.slice_s = [], [], 0
        real = saving.load

        def load(job, saved, clock):
            self.begun.append(job.id)
            for _ in range(SLICES):
                asyncio.get_running_loop().spend(self.slice_s)
                yield
            yield from real(job, saved, clock)
            self.ended.append((asyncio.get_running_loop(), job.spec.shards))

        monkeypatch.setattr(saving, "load", load)

    def sizes_at(self, process):
        return [shards for loop, shards in self.ended if loop is process.loop]


@pytest.fixture
def loads(monkeypatch):
    return Loads(monkeypatch)


async def beat(world):
    """A job is loaded only once its task has a worker."""
    request = Request({}, {}, encode(Tell(WorkerInfo("w", "t:f", "rack"))))
    while True:
        await world.call(lambda reducer: world.routes[reducer]["/v1/work/tell"](request), "n1/0")
        await asyncio.sleep(0.5)


async def submit(world, sizes):
    for shards in sizes:
        asked = f"job{shards}", Submission.of(Spec(shards, 600, task="t:f"))
        await world.call(lambda reducer, asked=asked: reducer.jobs.submit(*asked), "n1/0")


async def open_jobs(world, loads, count):
    await submit(world, range(count, 0, -1))
    world.spawn(beat(world))
    await until(lambda: len(loads.ended) == count)
    loads.begun.clear()


def test_a_lost_hosts_jobs_load_once_each_and_the_small_ones_first(loads):
    async def scenario(world):
        await open_jobs(world, loads, 150)
        orphans = loads.sizes_at(world.processes["n0/0"])
        loads.ended, loads.slice_s = [], 0.06
        world.shut_down(world.machines["n0"])
        await asyncio.sleep(30)
        assert len(loads.begun) == len(orphans) > 30
        assert sorted(shards for _, shards in loads.ended) == sorted(orphans)
        for name in "n1/0", "n2/0":
            later = loads.sizes_at(world.processes[name])[READS_AT_ONCE:]
            assert later == sorted(later)

    run(scenario)


@pytest.mark.parametrize(("stall_s", "do_jobs_move"), [(1.5, False), (4, True)])
def test_a_host_keeps_its_jobs_through_a_short_stall(loads, stall_s, do_jobs_move):
    async def scenario(world):
        await open_jobs(world, loads, 12)
        world.processes["n0/0"].loop.spend(stall_s)
        await asyncio.sleep(3)
        assert bool(loads.begun) == do_jobs_move

    run(scenario)


def test_jobs_that_cannot_be_read_hold_up_no_other(loads, monkeypatch):
    async def so_far(jobs, job):
        await asyncio.sleep(0 if job == "job30" else 60)
        return await real(jobs, job)

    async def scenario(world):
        await submit(world, range(1, 31))
        world.spawn(beat(world))
        await asyncio.sleep(2 + MAX_HOLD_S * 30 / READS_AT_ONCE)
        assert loads.begun == ["job30"]

    real = ScheduledJobs.so_far
    monkeypatch.setattr(ScheduledJobs, "so_far", so_far)
    run(scenario)


def test_a_repeated_request_to_reload_is_carried_out_once(loads, monkeypatch):
    def receive(host, sender, letter, now):
        real(host, sender, letter, now)
        for job in list(host.jobs):
            reload = asked.setdefault(job, letters.Reload(job, host._offering.tenure_of(job)))
            real(host, sender, reload, now)

    async def scenario(world):
        await open_jobs(world, loads, 3)
        monkeypatch.setattr(Host, "receive", receive)
        await asyncio.sleep(5)
        assert Counter(loads.begun) == {"job1": 1, "job2": 1, "job3": 1}

    real, asked = Host.receive, {}
    run(scenario)
