"""Counted reports that have expired are no loss, even once `keep_reports_s` has grown."""

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.node.backup import copying
from clippool.storage.store import SegmentStore
from tests.node.test_backup_late import back_up, operator_of
from tests.reducer.staging import finish, restart, run, until
from tests.reducer.test_late_gaps import healthy, set_clocks
from tests.reducer.test_late_reports import drop_logs

pytestmark = pytest.mark.slow


async def expire(world):
    await finish(world, "j")
    await asyncio.sleep(2)
    await drop_logs(world)
    await set_clocks(world, world.machines, world.tuning.keep_reports_s + 60)


async def a_dead_replica_is_replaced(world):
    dead = world.map.placement_of(key_of("j")).reducers[0].removesuffix("/0")
    world.shut_down(world.machines[dead])
    async with asyncio.timeout(60):
        await until(lambda: not world.map.holds(dead))


async def keep_longer_and_replace(world):
    await expire(world)
    await set_clocks(world, world.machines, 0)
    for node in world.machines:
        restart(world, node)
        await healthy(world)
    await a_dead_replica_is_replaced(world)


def test_a_dead_replica_is_not_awaited_for_them(caplog):
    run(keep_longer_and_replace, nodes=4, replace_after_s=10)
    assert "no replica has a good copy" not in caplog.text


def test_a_dead_replica_is_not_awaited_for_reports_that_an_earlier_release_expired(monkeypatch):
    monkeypatch.setattr(SegmentStore, "raise_counted_from", lambda *_: None)
    run(keep_longer_and_replace, nodes=4, replace_after_s=10)


def test_a_dead_replica_is_not_awaited_for_reports_that_expired_before_a_backup(tmp_path, monkeypatch):
    async def first(world):
        await expire(world)
        await back_up(world, tmp_path / "bare", monkeypatch)

    async def second(world):
        assert (await copying.restore(operator_of(world, monkeypatch), tmp_path / "bare")).without_reports
        await asyncio.sleep(2)
        await a_dead_replica_is_replaced(world)

    run(first)
    run(second, nodes=4, replace_after_s=10)


def test_a_wait_for_reports_that_only_a_dead_replica_may_have_names_the_way_out():
    async def scenario(world):
        closed = await finish(world, "j")
        world.shut_down(world.machines["n2"])
        await world.call(lambda reducer: reducer.ports.archive.put([(key_of("bare"), closed, None)]), "n0/0")
        world.processes["n0/0"].reducer.ports.archive.on_corrupt()
        await asyncio.sleep(30)
        assert "recover DIR --without n2" in world.waiting()["n0/0"]

    run(scenario)
