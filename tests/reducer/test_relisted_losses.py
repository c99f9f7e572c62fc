"""What the replicas keep of a worker's censored draws once that worker is put out."""

from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import Runner
from clippool.model.provenance import LostDraw
from clippool.model.tokens import Caller
from tests.protocol.written import LOST, Row
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import Leader, no_other_leader  # noqa: F401
from tests.reducer.test_single_rollouts import LOSS, Team, pairs
from tests.reducer.test_verdicts import close, route


class Sender(Team):
    async def save(self, rollouts):
        return await self.ask(lambda reducer: reducer.rollouts.save(rollouts, Caller(frozenset({"admin"}))))


def draws(rollout, losers, scorer, first=0, **fields):
    lost = {"stage": LOST, "cause": Cause.PREEMPTED, "seconds": 3}
    rows = [Row(rollout, runner=Runner(name), **lost) for name in losers] + [
        Row(rollout, runner=Runner(scorer))
    ]
    return [row._replace(draw=first + at, **fields) for at, row in enumerate(rows)]


async def leader_of(world, *rows):
    leader = await Leader(world).submit(shards=3, rollouts_per_shard=1)
    await leader.write(rows)
    return leader


async def ages_in(leader, shard=0):
    return [(one.lost_by[0], one.age_s) for one in (await leader.rollouts())[shard, 0].lost]


@scenario
async def test_a_redone_workers_scores_go_and_so_do_the_ages_of_its_losses(world):
    leader = await leader_of(world, *draws(0, ["out"], "sound"), *draws(1, ["out"], "out"))
    await leader.call("redo", [], ["out"])
    assert [one.worker for one in (await leader.rollouts()).values()] == ["sound"]
    await leader.write(draws(1, [], "sound", 2, generation=1), generation=1)
    assert await ages_in(leader, 0) == await ages_in(leader, 1) == [("out", MIN_AGE_S)]


@scenario
async def test_each_redo_takes_more_ages_away_and_hides_no_later_loss(world):
    leader = await leader_of(world, *draws(0, "ab", "w"))
    await leader.call("redo", [], ["b"])
    assert await ages_in(leader) == [("a", 3), ("b", MIN_AGE_S)]
    for name in "aw":
        await leader.call("redo", [], [name])
    await leader.write(draws(0, "c", "d", 3, generation=3), generation=3)
    assert await ages_in(leader) == [("a", MIN_AGE_S), ("b", MIN_AGE_S), ("c", 3)]


@scenario
async def test_a_sound_workers_age_stays_when_its_stand_in_is_redone(world):
    leader = await leader_of(world, *draws(0, ["sound"], "out"))
    await leader.call("redo", [], ["out"])
    await leader.write(draws(0, [], "next", 2, generation=1), generation=1)
    assert await ages_in(leader) == [("sound", 3)]


@scenario
async def test_a_sender_cannot_name_a_lost_draws_worker(world):
    team = await Sender(world).submit(shards=3, rollouts_per_shard=1)
    assert await team.send([(0, 0)], lost=(replace(LOSS, lost_by=("out", "")),)) == []
    assert (await team.rollouts())[0, 0].lost == (LOSS,)


@scenario
async def test_a_redo_of_shards_keeps_their_censored_draws_as_unknown_unless_it_spares_no_report(world):
    leader = await leader_of(world, *draws(0, "v", "w"), *draws(1, "v", "w"))
    await leader.call("redo", [0], [])
    await leader.write(draws(0, [], "w", 2, generation=1), generation=1)
    assert (await leader.rollouts())[0, 0].lost == (LostDraw(0, "preempted", 0, ("v", "")),)
    await leader.call("redo", [0, 1], [])
    await leader.write(
        [*draws(0, [], "w", 3, generation=2), *draws(1, [], "w", 2, generation=2)], generation=2
    )
    assert await ages_in(leader, 0) == await ages_in(leader, 1) == []


@scenario
async def test_a_ban_voids_only_the_banned_workers_rollouts(world):
    leader = await Leader(world).submit(shards=10, min_coverage=0.5, close="hold")
    await leader.write([Row(at, runner=Runner("w" if at % 4 else "bad")) for at in range(40)])
    await route(world, "/v1/workers/ban", {"worker": "bad"})
    assert await close(world, "job") == (list(range(10)), ["bad"])
    assert list(await leader.rollouts()) == pairs(rollouts=[1, 2, 3])
