"""A large `from_job` travels and is logged packed, and large specs are announced a few at a time."""

import asyncio

import pytest

from clippool.dispatch.announcing import Announcer
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import Decide
from clippool.protocol.reports import values
from tests.reducer.staging import restart, run, submit, until
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS, report
from tests.seeded import fakes

TAKING_OVER = Submission.of(Spec(shards=SHARDS, deadline_s=600, from_job="job"))


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 100 * ROW_BYTES)


async def old_job(world):
    await submit(world, "job", shards=SHARDS)
    await report(world, range(900))
    closed = await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
    await asyncio.sleep(2)
    return closed


async def has_the_same_reports(world, old):
    new = await world.call(lambda reducer: reducer.jobs.cancel("new"), "n1/0")
    counted = await world.call(lambda reducer: reducer.jobs.counted(new), "n1/0")
    return new.digest == old.digest == counted.digest() and "w" in counted.names.values()


def largest_frame(monkeypatch):
    async def scenario(world):
        old = await old_job(world)
        monkeypatch.setattr(fakes.Network, "send", lambda *args: frames.append(len(args[2])) or send(*args))
        assert (await world.call(lambda reducer: reducer.jobs.submit("new", TAKING_OVER), "n1/0"))[0]
        sizes.append(max(frames))
        assert await has_the_same_reports(world, old)

    frames, sizes, send = [], [], fakes.Network.send
    run(scenario)
    return sizes[0]


def test_its_frames_are_a_small_part_of_its_table(monkeypatch):
    assert largest_frame(monkeypatch) < 900 * ROW_BYTES / 4


@pytest.mark.slow
@pytest.mark.parametrize("is_decided", [False, True])
def test_the_reports_outlive_a_restart_of_every_node_and_an_empty_disk(is_decided, monkeypatch):
    def on_decide(replica, decide: Decide, now):
        if is_decided or not is_before:
            real(replica, decide, now)

    async def scenario(world):
        nonlocal is_before
        old, is_before = await old_job(world), True
        world.spawn(world.call(lambda reducer: reducer.jobs.submit("new", TAKING_OVER), "n1/0"))
        await asyncio.sleep(0.3)
        assert all(key_of("new") in one.reducer.state.jobs for one in world.processes.values())
        for node in world.machines:
            restart(world, node, empty=node == "n0")
        is_before = False
        await until(lambda: not world.waiting())
        await asyncio.sleep(2)
        assert await has_the_same_reports(world, old)

    is_before, real = False, Replica.on_decide
    monkeypatch.setattr(Replica, "on_decide", on_decide)
    run(scenario)


def test_a_new_scheduler_hears_of_large_specs_a_slice_at_a_time(monkeypatch):
    async def on_announcement(jobs, body):
        sizes.append(len(body))
        return await real(jobs, body)

    async def scenario(world):
        spec = Spec(shards=1, deadline_s=600, task="t", params="x" * (values.SLICE_BYTES // 2))
        for job in map(str, range(20)):
            await world.call(lambda reducer, job=job: reducer.jobs.submit(job, Submission.of(spec)), "n1/0")
        sizes.clear()
        for node in world.machines:
            restart(world, node)
        await until(lambda: sum(sizes) > 20 * values.SLICE_BYTES)
        assert max(sizes) < 2 * values.SLICE_BYTES

    sizes, real = [], Announcer._on_announcement
    monkeypatch.setattr(Announcer, "_on_announcement", on_announcement)
    run(scenario)
