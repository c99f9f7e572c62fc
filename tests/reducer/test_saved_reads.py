"""What a reader is shown of an open job is on a quorum, so the closed job has it too."""

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.protocol.messages import JobState, Nothing, Prepare, ReadJob
from clippool.server.rollout_reads import _wanted
from tests.reducer.staging import links_of
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs


async def listed(team):
    return {shard for shard, _ in await team.rollouts()}


async def counted(team):
    return set((await team.read()).progress.counted)


async def not_wanted(team):
    return set(range(10)).difference(await team.wanted())


async def no_rollout_wanted(team):
    wanted = await team.ask(lambda reducer: _wanted(reducer, reducer.reading, team.job))
    return set(range(10)).difference(number // 4 for number in wanted.rollouts)


async def peeked(team):
    peek = await team.ask(lambda reducer: reducer.reading.peek(team.job))
    return set(range(round(peek.coverage * 10)))


async def explained(team):
    explanation = await team.ask(lambda reducer: reducer.reading.explain(team.job, 0))
    return {0} if explanation.report else set()


async def save_only_on_n0(team, links):
    team.via = "n0/0"
    team.world.cuts.update(links)
    sending = asyncio.ensure_future(team.send(pairs([0])))
    await asyncio.sleep(0.05)
    sending.cancel()
    team.world.cuts.clear()


@pytest.mark.parametrize("read", [listed, counted, not_wanted, no_rollout_wanted, peeked, explained])
def test_a_shard_that_a_reader_was_shown_is_still_there_after_its_only_replica_is_lost(read):
    async def story(world):
        team, links = await Team(world).submit(), links_of(world, "n0")
        await save_only_on_n0(team, links)
        world.cuts.update(links_of(world, "n2"))
        shown = await read(team)
        world.cuts.clear()
        world.cuts.update(links)
        team.via = "n1/0"
        await asyncio.sleep(0.3)
        await team.call("cancel")
        assert shown == await listed(team) == {0}

    scenario(story)()


@scenario
async def test_rows_that_reached_a_replica_after_its_promise_are_not_shown(world):
    team, key = await Team(world).submit(), key_of("job")
    await save_only_on_n0(team, links_of(world, "n0"))
    holder, other = (
        next(
            one.reducer.replica
            for name, one in world.processes.items()
            if name.startswith(node) and key in one.reducer.state.jobs
        )
        for node in ("n0", "n1")
    )
    job, version = holder.state.jobs[key], holder.map.version
    other.on_prepare(Prepare(version, key, job.step, (other.epochs[job.partition], 1, 2)), 0)
    assert isinstance(other.on_read_job(ReadJob(version, key, "reports"), 0), JobState)
    other.on_copy(job.copy(holder.state.names, 0), 0)
    assert isinstance(other.on_read_job(ReadJob(version, key, "reports"), 0), Nothing)
