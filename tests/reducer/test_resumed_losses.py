"""A job's lost draws, and a redo's effect on them, reach the jobs that resume it."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.model.censoring import ageless
from clippool.model.draws import Runner
from clippool.model.provenance import LostDraw
from clippool.model.rollouts import ReportedRollout
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.values import Reports
from tests.protocol.written import LOST, Row
from tests.reducer.staging import as_assigned
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import Leader, no_other_leader  # noqa: F401

pytestmark = pytest.mark.slow

SPEC = {"shards": 4, "rollouts_per_shard": 1}
LOSS = LostDraw(0, "preempted", 3, ("lost", ""))
LOSER, STAND_IN = Runner("lost"), Runner("stand-in")


async def after_a_wave(world):
    """Worker "lost" lost shards 0 to 2, and shard 0 has a stand-in."""
    team = await Leader(world).submit(**SPEC)
    lost = [Row(at, LOST, 0, LOSER, seconds=3, cause=Cause.PREEMPTED) for at in range(3)]
    assert not any(await team.write([*lost, Row(0, draw=1, runner=STAND_IN)]))
    return team


async def resumed(team, **left_out):
    await team.call("cancel")
    return await Leader(team.world, f"{team.job}-again").submit(**SPEC, from_job=team.job, **left_out)


async def losses_after(team, **left_out):
    """By shard, in the job after the next."""
    team = await resumed(await resumed(team, **left_out))
    listing = await team.ask(lambda reducer: reducer.rollouts.listing(team.job))
    return {shard: list(lost) for shard, lost in listing.lost.items()}


@scenario
async def test_the_draws_before_a_left_out_stand_in_stay_lost(world):
    lost = await losses_after(await after_a_wave(world), without_workers=["stand-in"])
    assert lost == {shard: [LOSS] for shard in range(3)}


@scenario
async def test_the_draws_before_a_redone_stand_in_stay_lost(world):
    await (team := await after_a_wave(world)).call("redo", [], ["stand-in"])
    assert await losses_after(team) == {shard: [LOSS] for shard in range(3)}


@scenario
async def test_a_left_out_workers_draws_lose_their_ages(world):
    assert not any(await (team := await after_a_wave(world)).write([Row(3, runner=LOSER)]))
    assert await losses_after(team, without_workers=["lost"]) == {at: [ageless(LOSS)] for at in range(3)}


@scenario
async def test_a_redone_workers_draws_lose_their_ages_also_where_their_stand_in_was_redone(world):
    team = await after_a_wave(world)
    for worker in "stand-in", "lost":
        await team.call("redo", [], [worker])
    assert await losses_after(team) == {shard: [ageless(LOSS)] for shard in range(3)}


@scenario
async def test_a_redo_in_the_new_job_takes_the_ages_of_the_inherited_draws(world):
    await (team := await resumed(await after_a_wave(world))).call("redo", [], ["lost"])
    assert await losses_after(team) == {shard: [ageless(LOSS)] for shard in range(3)}


@scenario
async def test_left_out_shards_start_afresh(world):
    assert await losses_after(await after_a_wave(world), without_shards=[(0, 1)]) == {2: [LOSS]}


@scenario
async def test_a_redone_shards_draws_keep_no_age(world):
    await (team := await after_a_wave(world)).call("redo", [1, 2], [])
    unknown = replace(LOSS, age_s=0)
    assert await losses_after(team) == {0: [LOSS], 1: [unknown], 2: [unknown]}


@scenario
async def test_a_redo_of_an_inherited_stand_in_leaves_the_preemption_as_it_was(world):
    await (team := await resumed(await after_a_wave(world))).call("redo", [], ["stand-in"])
    rows = [Row(at, draw=2, generation=1, seconds=5) for at in range(4)]
    assert await team.write(rows, generation=1) == [Outcome.TAKEN] * 3
    await team.write(generation=1, is_over=True)  # the first to take it may seal the others before they do
    result = await team.result()
    assert (result.redrawn, result.unknown_draws, result.rollouts_run) == ({"preempted": 3}, 0, 4)


@scenario
async def test_a_redo_takes_the_age_of_a_draw_that_its_worker_lost_before_an_upgrade_or_a_restore(world):
    leader, other = await Leader(world).submit(**SPEC), replace(LOSS, lost_by=("other", ""))
    saved = ReportedRollout("job", 0, 0, 1, worker="stand-in", team="", lost=(LOSS, other))
    pending = ReportedRollout("job", 1, 0, lost=(LOSS,), is_pending=True)
    await leader.ask(lambda reducer: as_assigned(reducer, reducer.rollouts.save([saved, pending])))
    table = leader.holders()["n0/0"].table
    before = Reports(draws=table.draws.take(np.arange(4)))
    await leader.call("redo", [], ["lost"])
    await asyncio.sleep(1)
    table.merge(before, 0)  # as from a replica that has missed the redo
    listing = await leader.ask(lambda reducer: reducer.rollouts.listing("job"))
    assert listing.lost == {0: (ageless(LOSS), other), 1: (ageless(LOSS),)}
    assert len({job.table.draws.checksum for job in leader.holders().values()}) == 1
