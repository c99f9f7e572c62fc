"""What the replicas keep of a worker's censored draws once that worker is put out."""

from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from clippool.dispatch.scheduled_jobs import ScheduledJobs
from clippool.model.censoring import ageless
from clippool.model.provenance import LostDraw, workers_of
from clippool.model.tokens import Caller
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import LOSS, Team

AGELESS = LostDraw(0, "preempted", 0.001)


class Scheduler(Team):
    async def save(self, rollouts):
        return SimpleNamespace(
            refused=await self.ask(lambda reducer: ScheduledJobs(reducer).save_rollouts(rollouts))
        )


class Sender(Team):
    async def save(self, rollouts):
        return await self.ask(lambda reducer: reducer.rollouts.save(rollouts, Caller(frozenset({"admin"}))))


async def after_a_redo(world):
    """Worker "out" lost the first draws of shards 0 and 1, and ran the second of those again itself."""
    team = await Scheduler(world).submit(shards=3, rollouts_per_shard=1, task="t:f")
    for shard, worker in enumerate(["sound", "out"]):
        assert await team.send([(shard, 0)], worker=worker, lost=(LOSS,), dealt_to=("out", "")) == []
    await team.call("redo", [], ["out"])
    return team, await so_far(team)


async def so_far(team):
    return await team.ask(lambda reducer: ScheduledJobs(reducer).so_far(team.job))


@scenario
async def test_a_redone_worker_is_no_runner_and_its_own_losses_go(world):
    _, seen = await after_a_redo(world)
    assert {name for source in seen.runners for name in workers_of(source)} == {"sound"}
    assert not any(seen.voided_losses) and (seen.redone_in, seen.redos.named_in) == ({1: 1}, {})


@scenario
async def test_a_scheduler_can_list_a_stand_ins_losses_anew(world):
    team, seen = await after_a_redo(world)
    (stand_in,) = seen.stand_ins
    assert not (await team.save([replace(stand_in, lost=(AGELESS,), generation=1)])).refused
    seen = await so_far(team)
    assert (await team.rollouts())[0, 0].lost == (AGELESS,)
    assert seen.sources[0].lost == seen.stand_ins[0].lost == (replace(AGELESS, lost_by=("out", "")),)


@scenario
async def test_each_new_list_of_a_stand_in_takes_more_ages_away_and_hides_no_later_loss(world):
    team = await Scheduler(world).submit(shards=3, rollouts_per_shard=1, task="t:f")
    lost = [replace(LOSS, lost_by=(name, "")) for name in "ab"]
    assert await team.send([(0, 0)], lost=tuple(lost), dealt_to=("a", "")) == []
    for place in 1, 0:
        (stand_in,), lost[place] = (await so_far(team)).stand_ins, ageless(lost[place])
        assert not (await team.save([replace(stand_in, lost=tuple(lost))])).refused
        assert (await team.rollouts())[0, 0].lost == tuple(lost)
    await team.call("redo", [], ["w"])
    lost.append(LostDraw(0, "error", 1, ("c", "")))
    assert await team.send([(0, 0)], worker="d", lost=tuple(lost), dealt_to=("a", ""), generation=1) == []
    assert (await team.rollouts())[0, 0].lost == tuple(lost)


@scenario
async def test_a_job_from_before_the_upgrade_can_drop_a_redone_workers_ages(world):
    with patch("clippool.reducer.jobs.FORMAT", 10):
        team, seen = await after_a_redo(world)
    (stand_in,) = seen.stand_ins
    assert not (await team.save([replace(stand_in, lost=(ageless(stand_in.lost[0]),), generation=1)])).refused
    assert (await team.rollouts())[0, 0].lost == (AGELESS,)


@scenario
async def test_a_job_from_before_the_upgrade_keeps_a_sound_workers_age_when_its_stand_in_is_redone(world):
    with patch("clippool.reducer.jobs.FORMAT", 11):
        team = await Scheduler(world).submit(shards=3, rollouts_per_shard=1, task="t:f")
    assert await team.send([(0, 0)], worker="out", lost=(LOSS,), dealt_to=("sound", "")) == []
    named = replace(LOSS, lost_by=("sound", ""))
    assert (await so_far(team)).sources[0].lost == (named,)
    await team.call("redo", [], ["out"])
    seen = await so_far(team)
    assert seen.redos.outlasting_all(seen.voided_losses) == {0: [named]}


@scenario
async def test_only_a_scheduler_names_a_lost_draws_worker_and_only_from_format_12_on(world):
    named = replace(LOSS, lost_by=("out", ""))
    for kind, format, kept in (Scheduler, 12, named), (Scheduler, 11, LOSS), (Sender, 12, LOSS):
        with patch("clippool.reducer.jobs.FORMAT", format):
            team = await kind(world, f"{kind.__name__}{format}").submit(shards=3, rollouts_per_shard=1)
        assert await team.send([(0, 0)], lost=(named,)) == []
        assert (await team.rollouts())[0, 0].lost == (kept,)


@scenario
async def test_a_redo_of_shards_keeps_their_censored_draws_as_unknown_unless_it_spares_no_report(world):
    team = await Scheduler(world).submit(shards=3, rollouts_per_shard=1, task="t:f")
    assert await team.send([(0, 0), (1, 0)], lost=(LOSS,)) == []
    for shard in 0, 1:
        await team.call("redo", [shard], [])
    seen = await so_far(team)
    assert seen.voided_losses == [{}, {0: [LostDraw(0, "preempted", 0)]}, {}]
    assert (seen.redos.named_in, seen.redos.restarted_in) == ({0: 1, 1: 2}, 2)
