"""What a replica cannot say of late reports survives moves, rebuilds and changes of `keep_reports_s`."""

import asyncio
import math

import pytest

from clippool.model.errors import Expired, Unavailable
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.messages import Heartbeat
from tests.reducer.staging import finish, restart, run, submit, until
from tests.reducer.test_catching_up import drop_frames, pause, resume
from tests.reducer.test_late_reports import (
    KEY,
    NODES,
    close_with_shard_0,
    drop_logs,
    send,
    spoil,
    taken_over,
    with_a_chain,
)
from tests.seeded.world import Machine

pytestmark = pytest.mark.slow


async def healthy(world):
    await until(lambda: not world.waiting())


async def add_node(world, name="n3"):
    machine = world.machines[name] = Machine(name, 1)
    world.change_nodes([*world.membership.nodes, machine.node])
    world.boot(machine)
    await until(lambda: world.map.holds(name))
    await asyncio.sleep(20)
    await healthy(world)


async def set_clocks(world, nodes, skew_s):
    """To a reducer, a clock that goes back is the same as a longer `keep_reports_s`."""
    for node in nodes:
        world.machines[node].skew_s = skew_s
    await asyncio.sleep(70)


@pytest.mark.parametrize("what", ["last record", "folder"])
def test_a_newcomer_inherits_the_doubts_of_its_donors(what, monkeypatch):
    async def scenario(world):
        rotten, other, leaver = world.map.placement_of(KEY).reducers
        await close_with_shard_0(world)
        assert await send(world, "slow", 1, name=rotten) == ["closed"]
        await asyncio.sleep(2)
        with monkeypatch.context() as patch:
            drop_frames(patch, other, unless=Heartbeat)
            assert await send(world, "slow", 2, name=rotten) == ["closed"]
            await drop_logs(world)
            spoil(world, rotten[:-2], what)
            pause(world, leaver)
            world.kill(rotten, is_noticed=True)
            world.boot(world.machines[rotten[:-2]])
        await asyncio.sleep(30)
        assert leaver not in world.map.placement_of(KEY).reducers
        with pytest.raises(Unavailable):
            await taken_over(world, name=other)
        resume(world, leaver)
        await asyncio.sleep(20)
        assert not world.waiting() and len(await taken_over(world)) == 3

    run(scenario, nodes=4, replace_after_s=10)


@pytest.mark.parametrize("wiped", ["n0", "n2"])
def test_late_reports_that_come_during_a_rebuild_do_not_hide_a_loss(wiped):
    async def scenario(world):
        await with_a_chain(world)
        for node in NODES:
            spoil(world, node, "folder")
            restart(world, node)
        await healthy(world)
        restart(world, wiped, empty=True)
        for attempt in range(60):
            await send(world, "slower", 1, attempt=attempt)
            await asyncio.sleep(0.05)
        await healthy(world)
        await asyncio.sleep(20)
        with pytest.raises(Expired, match="late reports of job old"):
            await taken_over(world)

    run(scenario)


async def with_an_expired_report(world, ahead):
    await submit(world, "old", shards=5)
    await world.call(lambda reducer: reducer.jobs.cancel("old"), "n1/0")
    assert await send(world, "slow", 1) == ["closed"]
    await drop_logs(world)
    await set_clocks(world, ahead, world.tuning.keep_reports_s + 60)
    await set_clocks(world, ahead, 0)


@pytest.mark.parametrize("ahead", [NODES, NODES[:1]])
def test_late_reports_that_have_expired_on_a_quorum_stay_expired(ahead):
    async def scenario(world):
        await with_an_expired_report(world, ahead)
        for node, empty in [(node, empty) for empty in (False, True) for node in reversed(NODES)]:
            restart(world, node, empty=empty)
            await healthy(world)
            if ahead == NODES:
                with pytest.raises(Expired, match="keep_reports_s"):
                    await taken_over(world)
            else:
                assert await taken_over(world, f"new-{node}-{empty}") == {1: "slow"}

    run(scenario)


def test_a_lost_folder_brings_back_no_job_that_has_moved_away(caplog):
    async def scenario(world):
        await with_a_chain(world)
        for number in range(20):  # so that the segment of late reports stays
            await finish(world, f"job-{number}")
            row = packed().pack(key_of(f"job-{number}"), 0, 1, 0, 0, 0, 0.123, math.inf, 1)
            await world.call(lambda reducer, row=row: reducer.ingest.save("slow", row, ()))
        await drop_logs(world)
        await add_node(world)
        node = "n0"
        spoil(world, node, "folder")
        restart(world, node)
        await healthy(world)
        assert "no replica has a good copy" not in caplog.text
        assert len(await taken_over(world)) == 5

    run(scenario)


def test_late_reports_that_have_partly_expired_are_not_logged_as_lost(caplog):
    async def scenario(world):
        def seal():
            for process in world.processes.values():
                process.reducer.ports.archive._late.store.seal()

        await with_a_chain(world)
        seal()
        await set_clocks(world, NODES, 1000)
        await finish(world, "newer")  # it keeps the chain's second segment
        row = packed().pack(key_of("newer"), 0, 1, 0, 0, 0, 0.123, math.inf, 1)
        await world.call(lambda reducer: reducer.ingest.save("slow", row, ()))
        assert await send(world, "slower", 1) == ["closed"]
        await drop_logs(world)
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 500)
        await set_clocks(world, NODES, 1000)
        with pytest.raises(Expired, match="keep_reports_s"):
            await taken_over(world)
        await asyncio.sleep(10)
        assert not world.waiting() and "no replica has a good copy" not in caplog.text

    run(scenario)
