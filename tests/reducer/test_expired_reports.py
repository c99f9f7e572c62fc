"""Counted reports that have expired are no loss, even once `keep_reports_s` has grown."""

import asyncio

from clippool.model.spec import key_of
from tests.reducer.staging import finish, restart, run, until
from tests.reducer.test_late_gaps import healthy, set_clocks
from tests.reducer.test_late_reports import drop_logs


def test_a_dead_replica_is_not_awaited_for_them(caplog):
    async def scenario(world):
        await finish(world, "j")
        await asyncio.sleep(2)
        await drop_logs(world)
        await set_clocks(world, world.machines, world.tuning.keep_reports_s + 60)
        await set_clocks(world, world.machines, 0)
        for node in world.machines:
            restart(world, node)
            await healthy(world)
        dead = world.map.placement_of(key_of("j")).reducers[0].removesuffix("/0")
        world.shut_down(world.machines[dead])
        async with asyncio.timeout(60):
            await until(lambda: not world.map.holds(dead))

    run(scenario, nodes=4, replace_after_s=10)
    assert "no replica has a good copy" not in caplog.text


def test_a_wait_for_reports_that_only_a_dead_replica_may_have_names_the_way_out():
    async def scenario(world):
        closed = await finish(world, "j")
        world.shut_down(world.machines["n2"])
        await world.call(lambda reducer: reducer.ports.archive.put([(key_of("bare"), closed, None)]), "n0/0")
        world.processes["n0/0"].reducer.ports.archive.on_corrupt()
        await asyncio.sleep(30)
        assert "recover DIR --without n2" in world.waiting()["n0/0"]

    run(scenario)
