"""Large specs and results are not fetched for each report, and no wait outlasts its job's quorum."""

import asyncio

from clippool.model.spec import key_of
from clippool.protocol.consensus import state
from clippool.reducer.jobs import Jobs
from tests.reducer.staging import finish, links_of, run, submit
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team


def test_a_reducer_looks_up_a_job_with_a_huge_spec_only_once(monkeypatch):
    asked, look_up = [], Jobs._look_up

    async def reporting(world):
        team = await Team(world).submit(
            shards=17_000, shard_names=[f"{at:0120}" for at in range(17_000)], params="x" * 50_000
        )
        replicas = world.map.placement_of(key_of(team.job)).reducers
        team.via = next(name for name in world.processes if name not in replicas)
        asked.clear()
        assert [await team.send([(shard, 0)]) for shard in range(5)] == [[]] * 5
        assert len(asked) == 1

    monkeypatch.setattr(Jobs, "_look_up", lambda jobs, key: asked.append(key) or look_up(jobs, key))
    run(reporting, nodes=4)


def test_a_result_that_is_larger_than_the_cache_is_read_only_once(monkeypatch):
    async def reading(world):
        await finish(world, "j")
        await asyncio.sleep(3)
        held = world.processes["n0/0"].reducer.state
        assert held.closed(key_of("j")) is held.closed(key_of("j"))

    monkeypatch.setattr(state, "MAX_CACHED_BYTES", 100)
    run(reading)


@scenario
async def test_a_wait_ends_once_its_jobs_quorum_is_lost(world):
    await submit(world, "j")
    waiting, began = world.spawn(world.call(lambda one: one.jobs.wait("j", 20), "n2/0")), world.now
    world.cuts.update(links_of(world, "n2"))
    assert await waiting is None and world.now - began < 5
