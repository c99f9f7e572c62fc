"""A worker's redo also ends rows that its quorum never saw, whichever replica takes them."""

import asyncio
import itertools
import math
import random

import pytest

from clippool.model.grants import Grant
from clippool.model.provenance import LostDraw, Provenance, worker_of
from clippool.model.report import packed
from clippool.model.rollouts import Layout, ReportedRollout
from clippool.model.spec import key_of
from clippool.model.tokens import Caller
from clippool.protocol.job import redo
from clippool.protocol.reports import ended, values
from clippool.protocol.reports.draws.sent import with_sent_packed
from clippool.protocol.reports.singles import are_complete, arrived_in
from clippool.server import rollouts
from tests.reducer.staging import links_of, restart, run, until
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs

pytestmark = pytest.mark.slow

LIAR = Provenance("liar", token="red/0123456789ab.0")
GAP = object()  # a rollout that is not sent


def decide_as_before(patch, **stored):
    """Redos get these fields, as those in an earlier release's log have them."""
    patch.setattr(redo, "RedoDecision", lambda *args, **fields: values.RedoDecision(*args, **fields | stored))


async def redo_while_cut_off(world, worker=LIAR):
    """Gives the team, and the same team at the replica that misses the redo."""
    team = await Team(world).submit(close="hold")
    await team.report([0], worker=worker)
    world.cuts.update(links_of(world, "n2"))
    await team.call("redo", [], ["liar"])
    return team, Team(world, via="n2/0")


def checksums(team):
    return {job.table.checksum() + job.table.draws.checksum for job in team.replicas()}


async def heal(team):
    team.world.cuts.clear()
    await asyncio.sleep(10)
    assert len(checksums(team)) == 1


async def workers_at_close(team):
    closed = await team.call("cancel")
    stored = await team.ask(lambda reducer: reducer.jobs.stored(closed))
    stored = with_sent_packed(Layout.of(closed.spec), stored)
    sources = map(stored.names.get, stored.array["worker"].tolist())
    return [getattr(one, "worker", one) for one in sources]


@scenario
async def test_a_cut_off_replica_brings_no_score_of_an_ended_token(world):
    team, cut_off = await redo_while_cut_off(world)
    await cut_off.report([1], worker=LIAR)
    await cut_off.send(pairs([2]), worker=LIAR.worker, token=LIAR.token)
    assert team.replicas()[2].table.row_count == 6
    await heal(team)
    assert [job.table.extent.begun for job in team.replicas()] == [0, 0, 0]
    assert await workers_at_close(team) == []


@scenario
async def test_the_report_that_an_ended_one_had_outranked_takes_its_place_and_a_restart_agrees(world):
    team, cut_off = await redo_while_cut_off(world)
    await cut_off.report([1], worker=LIAR)
    await cut_off.report([1], worker="liar")  # with the team's own token, so it only comes last
    await heal(team)
    restart(world, "n2")
    await until(lambda: not world.waiting())
    await heal(team)
    stored = team.replicas()[2].table.snapshot(world.processes["n2/0"].reducer.state.names)[0]
    assert [stored.names[key] for key in stored.array["worker"].tolist()] == ["liar"]


@scenario
async def test_an_ended_token_records_no_start(world):
    async def start(generation):
        grant = Grant(f"0123456789ab.{generation}", b"", "job", [(0, 9, 1)], "liar", 2**60)
        caller = Caller(frozenset(["report"]), grant=grant)
        pending = ReportedRollout("job", 1, 0, None, lost=(LostDraw(0, "retried"),), is_pending=True)
        receipt = await team.ask(lambda reducer: rollouts._save(reducer, [pending], caller))
        return [one.code for one in receipt.refused], team.replicas()[0].table.row_count

    team, _ = await redo_while_cut_off(world)
    assert [await start(0), await start(1)] == [(["void"], 0), ([], 1)]


@scenario
async def test_a_token_that_was_made_after_the_redo_counts(world):
    team, _ = await redo_while_cut_off(world)
    assert await team.report([1], worker=Provenance("liar", token="red/ba9876543210.1")) == []
    await heal(team)
    assert await workers_at_close(team) == ["liar"]


@pytest.mark.parametrize("order", list(itertools.permutations(range(2))))
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_redone_workers_old_whole_report_loses_to_anothers_rollouts(order, is_cut_off):
    async def race(world):
        team, cut_off = await redo_while_cut_off(world, "liar")
        sends = (
            lambda: (cut_off if is_cut_off else team).report([1], worker="liar"),
            lambda: team.send(pairs([1]), worker="sound"),
        )
        for at in order:
            await sends[at]()
        await heal(team)
        assert list((await team.read()).progress.counted) == [1]
        assert await workers_at_close(team) == ["sound"] * 4

    run(race)


@scenario
async def test_its_whole_report_counts_unless_it_is_old_and_a_whole_shard_with_a_sound_score_has_come(world):
    team, _ = await redo_while_cut_off(world, "liar")
    await team.send(pairs([1]), worker="liar")
    await team.send(pairs([2], range(3)) + pairs([4]), worker="sound")
    await team.send(pairs([3]), worker="sound", scores=None)
    await team.report([1, 2, 3], worker="liar")
    await team.report([4], worker="liar", generation=1)
    await heal(team)
    assert all(job.table.seen()[1:5].all() for job in team.replicas())


async def whole_report(team, shards, n, unscored=0):
    rows = b"".join(packed().pack(key_of("job"), at, 0, 0, unscored, 0, 0.5, math.inf, n) for at in shards)
    await team.ask(lambda reducer: reducer.ingest.save("liar", rows, ()))


async def rerun(team, shard, scores):
    sent = (one for one in enumerate(scores) if one[1] is not GAP)
    await team.save([ReportedRollout("job", shard, *one, worker="sound") for one in sent])


@pytest.mark.parametrize("size", ["rollouts_per_shard", "max_rollouts_per_shard"])
@pytest.mark.parametrize(
    ("scores", "gives_way"),
    [([1, 1], False), ([None] * 4, False), *(([1] * n + [None] * (4 - n), True) for n in (1, 3, 4))],
)
@pytest.mark.parametrize("is_late", [False, True])
def test_its_shard_stays_counted_and_it_gives_way_to_as_many_rollouts(size, scores, gives_way, is_late):
    async def story(world):
        team = await Team(world).submit(**{"rollouts_per_shard": None, size: 4})
        await team.report([0], worker="liar")
        await team.call("redo", [], ["liar"])
        if is_late:
            await team.call("cancel")
        await whole_report(team, [1], 3, 1)
        await rerun(team, 1, scores)
        if is_late:
            team = await Team(world, "next").submit(from_job="job", **{"rollouts_per_shard": None, size: 4})
        await asyncio.sleep(3)
        assert list((await team.read()).progress.counted) == [1]
        goes_at_once = gives_way if is_late else scores.count(1) >= 3
        assert [job.table.seen()[1] for job in team.replicas()] == [not goes_at_once] * 3
        assert ("liar" not in await workers_at_close(team)) == gives_way

    run(story)


@scenario
async def test_with_no_plan_it_loses_to_as_many_rollouts_as_it_has(world):
    team = await Team(world).submit(rollouts_per_shard=None, max_rollouts_per_shard=4)
    await team.report([0], worker="liar")
    await team.call("redo", [], ["liar"])
    await team.report([1, 2], worker="liar", unscored=1)
    await team.send([(1, 0), (1, 1), (2, 0)], worker="sound")
    assert await workers_at_close(team) == ["liar", "sound", "sound", "sound"]


@pytest.mark.parametrize(
    ("size", "scores"), [("rollouts_per_shard", [1, 1, 1, None]), ("max_rollouts_per_shard", [1, 1])]
)
@pytest.mark.parametrize("misses_rerun", [False, True])
def test_a_second_redo_of_its_worker_spares_the_rerun(size, scores, misses_rerun):
    async def story(world):
        team = await Team(world).submit(**{"rollouts_per_shard": None, size: 4})
        await team.report([0], worker="liar")
        await team.call("redo", [], ["liar"])
        await whole_report(team, [1, 2], len(scores))
        await asyncio.sleep(1)
        world.cuts.update(links_of(world, "n2") * misses_rerun)
        await rerun(team, 1, scores)
        redone = await team.call("redo", [], ["liar"])
        assert (list(redone.shards), list(redone.reopened)) == ([2], [1])
        await heal(team)
        assert not any(job.table.seen()[:3].any() for job in team.replicas())
        assert await workers_at_close(team) == ["sound"] * len(scores)
        assert await team.report([1], worker="liar") == ["void"]

    run(story)


@pytest.mark.parametrize("is_sliced", [False, True])
@pytest.mark.parametrize(
    ("size", "reruns", "min_coverage", "kept"),
    [
        ("max_rollouts_per_shard", [[1, 1], [1, 1]], 1, []),
        ("max_rollouts_per_shard", [[1, GAP, 1], [1, 1]], 1, [1]),
        ("rollouts_per_shard", [[1, None, None, None], [1, 1, 1, None]], 0.75, []),
        ("rollouts_per_shard", [[1, None, None, None], [1, 1, 1, None]], 0.8, [1]),
        ("rollouts_per_shard", [[1, None, None, None], [1, 1, 1, None]], 1, [1, 2]),
    ],
)
def test_the_job_is_final_at_once_with_only_the_old_reports_that_it_needs(
    size, reruns, min_coverage, kept, is_sliced, monkeypatch
):
    async def story(world):
        spec = {"shards": 4, "min_coverage": min_coverage, "rollouts_per_shard": None, size: 4}
        team = await Team(world).submit(**spec)
        await team.report([0], worker="liar")
        await team.call("redo", [], ["liar"])
        await whole_report(team, [1, 2], len(reruns[1]))
        for shard, scores in enumerate(reruns, 1):
            await rerun(team, shard, scores)
        await team.send(pairs([0, 3]), worker="sound", generation=1)
        closed = await team.call("wait", 5)
        assert (closed.job.status, closed.job.result.closed_by) == ("final", "all_shards")
        assert closed.job.result.rollout_coverage >= min_coverage
        for node in world.machines:
            restart(world, node)
        await until(lambda: not world.waiting())
        cells = (await team.ask(lambda reducer: reducer.jobs.stored(closed))).array["shard"]
        assert cells[cells < 4].tolist() == kept

    if is_sliced:
        monkeypatch.setattr(values, "SLICE_BYTES", 200)
    run(story)


@pytest.mark.parametrize(
    ("size", "scores", "gives_way"),
    [
        ("rollouts_per_shard", [1, None, None, None], True),
        ("rollouts_per_shard", [1, 1, 1], False),
        ("rollouts_per_shard", [None] * 4, False),
        ("max_rollouts_per_shard", [1, 1], True),
        ("max_rollouts_per_shard", [1], False),
    ],
)
def test_after_a_redo_from_before_the_upgrade_it_gives_way_as_the_log_expects(
    size, scores, gives_way, monkeypatch
):
    async def story(world):
        team = await Team(world).submit(**{"rollouts_per_shard": None, size: 4})
        await team.report([0], worker="liar")
        with monkeypatch.context() as patch:
            decide_as_before(patch, keeps_coverage=False)
            await team.call("redo", [], ["liar"])
        await team.report([1], worker="liar", unscored=1)
        await team.save([ReportedRollout("job", 1, *one, worker="sound") for one in enumerate(scores)])
        await asyncio.sleep(1)
        for job in team.replicas():
            copy = job.table.copy(job.table.tables.names, with_outranked=True)
            assert (1 not in copy.array["shard"]) == gives_way

    run(story)


@pytest.mark.parametrize("then", ["a rollout with no score", "another report"])
@pytest.mark.parametrize("is_logged_anew", [False, True])
def test_a_restart_gives_the_same_table_after_a_report_has_given_way(then, is_logged_anew):
    async def story(world):
        team = await Team(world).submit()
        await team.report([0], worker="liar")
        await team.call("redo", [], ["liar"])
        await team.report([1], worker="liar", attempt=1)
        await team.send(pairs([1])[:1], worker="sound", attempt=1)
        await team.send(pairs([1])[1:], worker="sound", scores=None)
        assert not team.replicas()[0].table.seen()[1]
        if then == "another report":
            await team.report([1], worker="other", unscored=2)
        else:
            await team.send(pairs([1])[:1], worker="sound", scores=None)
        await asyncio.sleep(3)
        assert team.replicas()[0].table.seen()[1]
        checksums = {job.table.checksum() for job in team.replicas()}
        for name in list(world.processes):
            if is_logged_anew:
                await world.call(lambda one: one.archiver.renew_log(), name)
                await asyncio.sleep(1)
            restart(world, name[:2])
            await until(lambda: not world.waiting())
        assert {job.table.checksum() for job in team.replicas()} == checksums and len(checksums) == 1

    run(story)


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_rival_that_the_job_needs_outlasts_the_report_that_gives_way(order, is_cut_off):
    """The rerun covers the shard as well as the first attempt does, and less well than the second."""

    async def story(world):
        team = await Team(world).submit(shards=3, min_coverage=1, close="hold")
        await team.report([0], worker="liar")
        await team.report([2], worker="other")
        await team.call("redo", [], ["liar", "other"])
        await asyncio.sleep(1)
        world.cuts.update(links_of(world, "n2") * is_cut_off)
        rows = packed().pack(key_of("job"), 1, 1, 0, 0, 0, 0.5, math.inf, 4)
        sends = (
            lambda via: whole_report(via, [1], 2, 2),
            lambda via: via.ask(lambda reducer: reducer.ingest.save("other", rows, ())),
            lambda via: rerun(via, 1, [1, 1, None, None]),
        )
        for at in order:
            await sends[at](team)
        for at in reversed(order) if is_cut_off else ():
            await sends[at](Team(world, via="n2/0"))
        await team.send(pairs([0, 2]), worker="sound", generation=1)
        world.cuts.clear()
        await asyncio.sleep(10)
        assert all(job.table.seen()[1] for job in team.replicas())
        assert (await workers_at_close(team))[0] == "other"

    run(story)


@pytest.mark.parametrize("restarts", [False, True])
def test_it_comes_back_if_a_redo_that_never_saw_it_give_way_voids_those_rollouts(restarts):
    """Only n1 has the last rollout. Were it to forget the report, a quorum with it could close without it."""

    def cut_off(world, *nodes):
        world.cuts.clear()
        world.cuts.update(link for node in nodes for link in links_of(world, node))

    async def story(world):
        team = await Team(world).submit(close="hold")
        await team.report([0], worker="liar")
        await team.call("redo", [], ["liar"])
        await team.send(pairs([1])[:3], worker="other")
        await asyncio.sleep(1)
        cut_off(world, "n2")
        assert await team.report([1], worker="liar") == []
        cut_off(world, "n1")
        await Team(world, via="n1/0").send(pairs([1])[3:], worker="other")
        if restarts:
            await world.call(lambda one: one.archiver.renew_log(), "n1/0")
            await asyncio.sleep(3)
            restart(world, "n1")
        await asyncio.sleep(3)
        informed, job = (world.processes[name].reducer.state.jobs[key_of("job")] for name in ("n0/0", "n1/0"))
        assert not job.table.seen()[1]
        await team.call("redo", [], ["other"])
        job.take_redos(informed.redos[1:], job.table.changed_at)
        assert job.table.has(1)

    run(story)


@scenario
async def test_its_late_whole_report_hides_no_rollout_from_the_next_job(world):
    team, _ = await redo_while_cut_off(world, "liar")
    await team.save([ReportedRollout("job", 1, 0, 1, worker="sound")])
    await heal(team)
    await team.call("cancel")
    await team.report([1, 2], worker="liar")
    await team.send([*pairs([1])[1:], (2, 0)], worker="sound")
    assert (
        await workers_at_close(await Team(world, "next").submit(from_job="job")) == ["liar"] + ["sound"] * 4
    )


def test_a_redo_from_before_format_12_drops_no_row(monkeypatch):
    async def mixed(world):
        team, cut_off = await redo_while_cut_off(world)
        await cut_off.report([1], worker=LIAR)
        await heal(team)
        assert await workers_at_close(team) == ["liar"]

    decide_as_before(monkeypatch, ends=False)
    run(mixed)


def assert_sound(job):
    table, names = job.table, job.table.tables.names
    held, seen = with_sent_packed(table.layout, table.snapshot(names)[0]), table.seen_or_drawn()
    rows = held.array
    assert seen.nonzero()[0].tolist() == rows["shard"].tolist()
    assert (table.are_complete() == are_complete(table.layout, seen)).all()
    assert table.extent.arrived == (arrived_in(table.layout, seen) if table.has_singles else len(rows))
    if table.outdated.generations:
        outdated = table.outdated.knowing(held.names.get)
        assert not ended.of_ended_tokens(rows, outdated).any()
        facts = rows["shard"], ended.scored_shares(rows, table.planned), outdated.are_older(rows)
        assert not ended.beaten_by_rollouts(table.layout, *facts).any()


@pytest.mark.parametrize("seed", range(12))
def test_replicas_agree_and_hold_no_ended_row_after_any_reports_redos_cuts_and_restarts(seed):
    draw = random.Random(seed)

    async def act(world, generation, turn):
        await asyncio.sleep(turn / 10)  # two rivals in one batch would tie
        team, worker = Team(world, via=f"n{draw.randrange(3)}/0"), draw.choice("abc")
        token = draw.choice(["", f"red/0123456789ab.{draw.randint(0, generation)}"])
        shard, fields = (
            draw.randrange(4),
            {"attempt": draw.randrange(2), "generation": draw.randint(0, generation)},
        )
        if draw.random() < 0.4:
            await team.report([shard], worker=Provenance(worker, token=token), **fields)
        else:
            await team.send([(shard, draw.randrange(2))], worker=worker, token=token, **fields)

    async def story(world):
        team, generation = await Team(world).submit(shards=4, rollouts_per_shard=2, close="hold"), 0
        for _ in range(3):
            await asyncio.gather(*(act(world, generation, at) for at in range(draw.randrange(4))))
            world.cuts.update(links_of(world, "n2"))
            generation = (await team.call("redo", [3], [draw.choice("abc")])).generation
            await asyncio.gather(*(act(world, generation, at) for at in range(10)))
            world.cuts.clear()
            await asyncio.sleep(draw.choice([0.1, 5]))
            for job in team.replicas():
                assert_sound(job)
        await asyncio.sleep(30)
        [checksum] = checksums(team)
        for node in world.machines:
            restart(world, node)
        await until(lambda: not world.waiting())
        assert checksums(team) == {checksum}

    run(story)


@pytest.mark.parametrize("was_whole", [False, True])
@pytest.mark.parametrize("is_whole", [False, True])
def test_a_redone_workers_old_report_still_comes_last_in_each_later_job(was_whole, is_whole):
    async def send(team, shard, worker, as_whole):
        await (team.report([shard], worker=worker) if as_whole else team.send(pairs([shard]), worker=worker))

    async def story(world):
        team = await Team(world).submit()
        await team.report([0], worker="liar")
        await team.call("redo", [], ["liar"])
        for shard in 1, 2:
            await send(team, shard, "liar", was_whole)
        for name in "next", "last":
            await team.call("cancel")
            team = await Team(world, name).submit(from_job=team.job)
        await send(team, 1, "sound", is_whole)
        closed = await team.call("cancel")
        counted = await team.ask(lambda reducer: reducer.jobs.counted(closed))
        assert [worker_of(counted.names[key]) for key in counted.array["worker"].tolist()] == [
            "sound",
            "liar",
        ]

    run(story)
