"""A ledger that has no partition map is given the latest that any disk has."""

import asyncio

import pytest
from msgspec.structs import replace

from clippool.ledger.partitions import MAP_KEY, note_gone
from clippool.ledger.store import Txn
from clippool.model.errors import Unavailable
from clippool.model.spec import key_of
from clippool.reducer.maps import OtherLife
from clippool.reducer.process import Reducer
from tests.reducer.staging import restart, run, submit, until
from tests.seeded.fakes import Disk

pytestmark = pytest.mark.slow


def reducer(world, name):
    return world.processes[name].reducer


async def lose_the_ledger_beside_an_old_spare(world):
    """Returns an open job that is on n3 alone, where n4's map does not have it. n3 stays down."""
    old = reducer(world, "n4/0").replica.map
    await asyncio.sleep(2)
    world.shut_down(world.machines["n4"])
    await until(lambda: not reducer(world, "n3/0").replica.map.holds("n4"))
    job = next(
        job
        for job in map(str, range(1000))
        if "n3/0" in world.map.placement_of(key_of(job)).reducers
        and "n3/0" not in old.placement_of(key_of(job)).reducers
    )
    await submit(world, job)
    await asyncio.sleep(2)
    for node in "n0", "n1", "n2", "n3":
        world.shut_down(machine := world.machines[node])
        machine.disks = machine.disks if node == "n3" else {name: Disk() for name in machine.disks}
    world.ledger.commit(Txn({}, {}, [MAP_KEY]))
    await asyncio.sleep(2)
    for node in "n0", "n1", "n2", "n4":
        world.boot(world.machines[node])
    await asyncio.sleep(10)
    return job


def test_an_open_job_on_an_intact_disk_outlasts_it_beside_a_spare_with_an_old_map():
    async def scenario(world):
        job = await lose_the_ledger_beside_an_old_spare(world)
        world.boot(world.machines["n3"])
        for _ in range(4):
            await asyncio.sleep(5)
            world.change_map(lambda latest: latest.accept_loss())
        assert not world.waiting()
        assert all(
            key_of(job) in reducer(world, one).state.jobs
            for one in world.map.placement_of(key_of(job)).reducers
        )

    run(scenario, nodes=5, replace_after_s=4)


def test_the_others_name_the_node_that_they_wait_for_until_it_is_given_up():
    async def scenario(world):
        await lose_the_ledger_beside_an_old_spare(world)
        assert not world.map and "recover DIR --without n3" in world.waiting()["n0/0"]
        await world.call(lambda reducer: note_gone(reducer.ports.store, ["n3/0"]), "n0/0")
        await asyncio.sleep(5)
        assert world.map

    run(scenario, nodes=5, replace_after_s=4)


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_disk_of_an_earlier_life_never_imposes_its_map_under_a_name_that_has_not_served(is_listed):
    async def scenario(world):
        maps = reducer(world, "n3/0").maps
        for node in "n0", "n1", "n2":
            world.shut_down(world.machines[node])
        maps.take_membership = lambda *_: None
        world.change_nodes(world.membership.nodes[: 3 + is_listed])
        world.change_map(lambda latest: replace(latest, lives=(1,), runs={}))

        async def meet(_):
            with pytest.raises(OtherLife if is_listed else Unavailable):
                await maps.latest()

        maps.hear_ledger = asyncio.Event().wait
        assert await world.call(meet, "n3/0") is None
        assert world.map.lives == (1,)

    run(scenario, nodes=4)


def test_a_peers_map_of_another_life_is_not_taken_before_the_disks_own(monkeypatch):
    """A reducer listens to its peers a moment before it starts."""

    async def start(reducer, real=Reducer._start):
        reducer.maps.adopt(other_life)
        taken.append(reducer.maps.current == other_life)
        await real(reducer)

    async def scenario(world):
        nonlocal other_life
        other_life = replace(world.map, lives=(max(world.map.lives) + 1,))
        monkeypatch.setattr(Reducer, "_start", start)
        restart(world, "n2")
        await until(lambda: taken)
        assert taken == [False]

    other_life, taken = None, []
    run(scenario)
