"""A redo's effect on lost draws reaches a later job, though no host has read the jobs in between."""

from clippool.scheduler.jobs import checkpoints
from clippool.scheduler.jobs.attempts import Listed
from msgspec.structs import replace

from clippool.model.censoring import ageless
from clippool.model.note import Note, Tenure
from clippool.model.provenance import LostDraw
from clippool.model.spec import key_of
from tests.reducer.test_generations import scenario
from tests.reducer.test_relisted_losses import Scheduler, so_far

SPEC = {"shards": 4, "rollouts_per_shard": 1, "task": "t:f"}
LOSS = LostDraw(0, "preempted", 3, ("lost", ""))


async def after_a_wave(world):
    """Worker "lost" lost shards 0 to 2. Shard 0 has a stand-in, and the others have only checkpoints."""
    team = await Scheduler(world).submit(**SPEC)
    assert await team.send([(0, 0)], worker="stand-in", lost=(LOSS,), dealt_to=("lost", "")) == []
    attempt = Listed(0, 0, "lost", None, 0, 0, False, True, (LOSS,), 0, False)
    saved = {
        shard: (1, checkpoints.encode(checkpoints.Checkpoint(key_of(team.job), 1, *held, generation=0)))
        for shard, held in {1: ([attempt], []), 2: ([], [LOSS])}.items()
    }
    note = Note(checkpoints=saved, checkpoints_version=1, tenure=Tenure(0, 1, 1))
    await team.ask(lambda reducer: reducer.jobs.note(key_of(team.job), note))
    return team


async def losses_after(team, **left_out):
    """By shard, as the host of the job after the next would find them."""
    for more in left_out, {}:
        await team.call("cancel")
        team = await Scheduler(team.world, f"{team.job}-again").submit(**SPEC, from_job=team.job, **more)
    seen = await so_far(team)
    found = {shard: list(source.lost) for shard, source in zip(seen.shards, seen.sources, strict=True)}
    for shard, (_, encoded) in seen.checkpoints.items():
        one = checkpoints.decode(encoded)
        found[shard] = [*one.losses, *(loss for each in one.attempts for loss in each.lost)]
    return {shard: lost for shard, lost in (found | seen.voided_losses[0]).items() if lost}


@scenario
async def test_the_draws_that_a_left_out_stand_in_listed_stay_lost(world):
    lost = await losses_after(await after_a_wave(world), without_workers=["stand-in"])
    assert lost == {shard: [LOSS] for shard in range(3)}


@scenario
async def test_the_draws_that_a_redone_stand_in_listed_stay_lost(world):
    await (team := await after_a_wave(world)).call("redo", [], ["stand-in"])
    assert await losses_after(team) == {shard: [LOSS] for shard in range(3)}


@scenario
async def test_a_left_out_workers_draws_lose_their_ages(world):
    assert await (team := await after_a_wave(world)).send([(3, 0)], worker="lost", lost=()) == []
    assert await losses_after(team, without_workers=["lost"]) == {0: [ageless(LOSS)], 2: [ageless(LOSS)]}


@scenario
async def test_a_redone_workers_draws_lose_their_ages_also_where_their_stand_in_was_redone(world):
    team = await after_a_wave(world)
    for worker in "stand-in", "lost":
        await team.call("redo", [], [worker])
    assert await losses_after(team) == {0: [ageless(LOSS)], 2: [ageless(LOSS)]}


@scenario
async def test_left_out_shards_start_afresh(world):
    assert await losses_after(await after_a_wave(world), without_shards=[(0, 1)]) == {2: [LOSS]}


@scenario
async def test_a_redone_shards_checkpoint_keeps_no_age(world):
    await (team := await after_a_wave(world)).call("redo", [1, 2], [])
    unknown = replace(LOSS, age_s=0)
    assert await losses_after(team) == {0: [LOSS], 1: [unknown], 2: [unknown]}
