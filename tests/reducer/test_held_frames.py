"""A frame that a replica reads long after its sender was answered by the others."""

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.protocol.messages import Append
from tests.reducer.staging import links_of, restart, run, until
from tests.reducer.test_generations import Team


def hold(world):
    """Keep frames from n2. Returns what delivers the first of them, and lets later ones through."""
    peers, held = world.processes["n2/0"].reducer.peers, []
    handle = peers._handlers[Append]
    peers.handle(Append, lambda *request: held.append(request))

    def release():
        peers.handle(Append, handle)
        handle(*held[0])

    release.held = held
    return release


async def late_shards(world, closed):
    await asyncio.sleep(30)
    return (await world.call(lambda reducer: reducer.jobs.late(closed), "n2/0")).array["shard"].tolist()


@pytest.mark.slow
@pytest.mark.parametrize("skew_s", [0, 100, -100])
@pytest.mark.parametrize("misses_the_close", [False, True])
def test_an_outranked_report_is_not_kept_as_late_and_later_ones_are(misses_the_close, skew_s):
    async def scenario(world):
        world.machines["n0"].skew_s = skew_s
        team = await Team(world).submit(close="hold")
        await team.report([0, 1], worker="first")
        release = hold(world)
        await team.report([0], worker="outranked")
        await until(lambda: release.held)
        world.cuts.update(links_of(world, "n2") if misses_the_close else ())
        closed = await team.call("cancel")
        await asyncio.sleep(5)
        world.cuts.clear()
        await asyncio.sleep(5)
        release()
        assert await late_shards(world, closed) == []
        assert await Team(world, via="n1/0").report([1, 2], worker="late") == ["closed"]
        assert await late_shards(world, closed) == [1, 2]

    run(scenario)


@pytest.mark.slow
def test_a_refused_report_is_not_kept_by_a_replica_that_knows_its_job_only_from_an_archive():
    async def scenario(world):
        team, release = Team(world), hold(world)
        assert await team.report([0]) == ["unknown_job"]
        await until(lambda: release.held)
        world.cuts.update(links_of(world, "n2"))
        await asyncio.sleep(1)
        closed = await (await team.submit()).call("cancel")
        await asyncio.sleep(5)
        world.cuts.clear()
        await asyncio.sleep(5)
        release()
        assert await late_shards(world, closed) == []

    run(scenario)


def test_a_refused_report_is_not_saved_by_a_replica_that_learns_of_its_job_as_it_recovers():
    async def scenario(world):
        restart(world, "n2")
        await until(lambda: (one := world.processes["n2/0"].reducer) and Append in one.peers._handlers)
        rejoin, may_recover = world.processes["n2/0"].reducer._rejoin, asyncio.Event()
        probe = rejoin._probe

        async def wait_and_probe(*arguments):
            while not may_recover.is_set():
                await asyncio.sleep(0.1)
            return await probe(*arguments)

        rejoin._probe, team, frames = wait_and_probe, Team(world), []
        await asyncio.sleep(1)
        peers = world.processes["n1/0"].reducer.peers
        handle = peers._handlers[Append]
        peers.handle(Append, lambda *request: frames.append(request[1]) or handle(*request))
        assert await team.report([0]) == ["unknown_job"]
        world.cuts.update(links_of(world, "n2"))
        await team.submit()
        world.cuts.clear()
        may_recover.set()
        await until(lambda: not world.processes["n2/0"].reducer.replica.behind)
        world.processes["n2/0"].reducer.peers._handlers[Append]("n0/0", frames[-1], lambda _: None)
        await asyncio.sleep(15)
        assert [job.table.count for job in team.replicas()] == [0] * 3

    run(scenario)


@pytest.mark.slow
def test_a_refused_report_is_not_saved_by_a_replica_that_has_yet_to_hear_of_the_others_restarts():
    async def scenario(world):
        team, release, behind = Team(world), hold(world), world.processes["n2/0"].reducer
        assert await team.report([0]) == ["unknown_job"]
        adopt, behind.maps.adopt = behind.maps.adopt, lambda _: None
        for node in "n0", "n1":
            world.kill(f"{node}/0", is_noticed=True)
            world.boot(world.machines[node])
        await asyncio.sleep(5)
        await team.submit()
        await until(lambda: (job := behind.state.jobs.get(key_of("job"))) and job.entry)
        assert behind.replica.map.version < world.map.version
        release()
        await asyncio.sleep(0.1)
        behind.maps.adopt = adopt
        await asyncio.sleep(15)
        assert [job.table.count for job in team.replicas()] == [0] * 3

    run(scenario)
