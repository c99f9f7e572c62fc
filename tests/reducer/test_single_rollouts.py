"""Single rollouts on simulated reducers: saving, closing, redoing, reading and taking them over."""

import asyncio
import random
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from clippool.model.errors import Expired, Invalid
from clippool.model.job import Failure
from clippool.model.provenance import LostDraw
from clippool.model.report import packed, summarize
from clippool.model.rollouts import Packer, ReportedRollout
from clippool.model.spec import Spec, key_of
from clippool.model.stop import Goal
from clippool.model.submission import Submission
from clippool.node.backup import copying
from clippool.protocol.reports import fold
from clippool.server.wanted import Loop
from clippool.stopping import order_of
from clippool.storage.archive import Archive
from tests.node.test_backup_late import back_up, operator_of
from tests.reducer import test_generations
from tests.reducer.staging import links_of, restart, run, until
from tests.reducer.test_generations import scenario
from tests.reducer.test_late_gaps import set_clocks
from tests.reducer.test_late_reports import NODES

LOSS = LostDraw(0, "preempted", 3.0)


def score(shard, rollout):
    return random.Random(f"{shard} {rollout}").random()


def pairs(shards=range(10), rollouts=range(4)):
    return [(shard, rollout) for shard in shards for rollout in rollouts]


class Team(test_generations.Team):
    async def submit(self, **spec):
        return await super().submit(**{"rollouts_per_shard": 4, "value_range": (0, 1)} | spec)

    async def ask(self, work):
        return await self.world.call(work, self.via)

    async def save(self, rollouts):
        return await self.ask(lambda reducer: reducer.rollouts.save(rollouts))

    async def send(self, places, **fields):
        """The codes of the refusals."""
        fields = {"worker": "w"} | fields
        rollouts = [ReportedRollout(self.job, *at, **{"scores": score(*at)} | fields) for at in places]
        return [one.code for one in (await self.save(rollouts)).refused]

    async def send_whole(self, shards, rollouts=range(4)):
        rows = b"".join(
            packed().pack(
                key_of(self.job), shard, 0, 0, 0, 0, *summarize(score(shard, at) for at in rollouts)
            )
            for shard in shards
        )
        assert not (await self.ask(lambda reducer: reducer.ingest.save("w", rows, ()))).refused

    async def result(self):
        return (await self.call("wait", 5)).job.result

    async def rollouts(self):
        found, start = [], 0
        while start is not None:
            page = await self.ask(lambda reducer, start=start: reducer.rollouts.page(self.job, start, 7))
            found, start = found + page.rollouts, page.next
        return {(one.shard, one.rollout): one for one in found}

    async def wanted(self):
        return sorted(
            (await self.ask(lambda reducer: reducer.reading.wanted(self.job, Loop(0, 0), 100))).shards
        )


async def same_as_whole(world, result, shards=10, rollouts=4):
    whole = await Team(world, f"whole{rollouts}").submit(shards=shards, rollouts_per_shard=rollouts)
    await whole.send_whole(range(shards), range(rollouts))
    expected = await whole.result()
    return replace(result, closed_at=expected.closed_at, redone=[], earlier_results=0) == expected


@scenario
async def test_rollouts_in_any_order_with_resends_and_a_lost_disk_give_the_figures_of_whole_shards(world):
    team, places = await Team(world).submit(), random.Random(0).sample(pairs(), 40)
    assert await team.send(places[:25] + places[:5], uri="s3://log") == []
    restart(world, "n1", empty=True)
    await until(lambda: not world.waiting())
    restart(world, "n2")
    await until(lambda: not world.waiting())
    assert list(await team.rollouts()) == sorted(places[:25])
    assert await team.send(places[20:]) == []
    assert (result := await team.result()).closed_by == "all_shards"
    assert await same_as_whole(world, result)
    assert await team.send(places[30:]) == []
    await asyncio.sleep(10)
    counted = await team.rollouts()
    assert {at: one.scores for at, one in counted.items()} == {at: score(*at) for at in places}
    assert {at for at, one in counted.items() if one.uri} == set(places[:25])


@scenario
async def test_the_lowest_attempt_and_then_the_first_counts_and_other_scores_are_flagged(world):
    team = await Team(world).submit()
    await team.send([(0, 0), (0, 1)], attempt=1, seconds=1)
    again = [ReportedRollout("job", 0, at, 0.5, attempt=at) for at in (0, 1)]
    assert (await team.save([*again, ReportedRollout("job", 1, 0, 0.5, seconds=1)])).conflicting == [0, 1]
    assert (await team.save([ReportedRollout("job", 1, 0, 0.5, seconds=2, uri="other")])).conflicting == []
    await team.send(pairs()[2:4] + pairs()[5:])
    result, counted = await team.result(), await team.rollouts()
    assert (result.flags["conflicting"], result.redrawn) == ([0], {"retried": 1})
    assert [counted[0, 0].scores, counted[0, 1].scores, counted[1, 0].seconds] == [0.5, score(0, 1), 1]


@scenario
async def test_a_bad_rollout_is_refused_with_the_reason_and_the_others_are_saved(world):
    team = await Team(world).submit()
    await Team(world, "large").submit(shards=1000, rollouts_per_shard=2001)
    await Team(world, "unplanned").submit(rollouts_per_shard=None)
    await Team(world, "scheduled").submit(task="a:b")
    reasons = {
        "outside the plan": ReportedRollout("job", 0, 4, 1),
        "out of range": ReportedRollout("job", 10, 0, 1),
        "value_range": ReportedRollout("job", 0, 0, 2),
        "finite": ReportedRollout("job", 0, 0, float("nan")),
        "one unnamed metric": ReportedRollout("job", 0, 0, {"pass": 1}),
        "2,000,000": ReportedRollout("large", 0, 0, 1),
        "needs a job with rollouts_per_shard": ReportedRollout("unplanned", 0, 0, 1),
        "has a task": ReportedRollout("scheduled", 0, 0, 1),
        "no job has this id": ReportedRollout("none", 0, 0, 1),
        "generation": ReportedRollout("job", 0, 0, 1, generation=1),
    }
    receipt = await team.save([*reasons.values(), ReportedRollout("job", 9, 3, 1)])
    assert [
        reason for reason, one in zip(reasons, receipt.refused, strict=True) if reason not in one.detail
    ] == []
    forged = Packer(key_of("job"), Spec(10, 60, rollouts_per_shard=4)).pack(ReportedRollout("job", 0, 0, 7))
    assert (await team.ask(lambda reducer: reducer.ingest.save("w", forged, ()))).saved == 0
    assert await team.report([10]) == ["invalid"]
    assert list(await team.rollouts()) == [(9, 3)]


@scenario
async def test_partial_shards_are_wanted_and_count_as_short_at_the_close(world):
    team = await Team(world).submit(min_coverage=0.9, close="manual")
    await team.send(pairs(range(8)) + pairs([8, 9], [0]))
    await team.send([(9, 1)], scores=None)
    progress = (await team.read()).progress
    assert (progress.missing, progress.partial, progress.coverage) == ([8, 9], [8, 9], 0.8)
    assert progress.rollout_coverage == pytest.approx(0.85)
    assert await team.wanted() == [8, 9]
    assert (await team.ask(lambda reducer: reducer.reading.peek("job"))).rollout_coverage == 0.85
    await team.call("end_map", 10)
    await team.send([(8, 1), (8, 2)])
    await asyncio.sleep(1)
    assert (await team.read()).status == "running"
    result = await team.result()
    assert (result.short, result.partial, result.unscored, result.rollout_coverage) == (
        [8, 9],
        [8, 9],
        4,
        0.9,
    )
    assert result.doubts
    assert await team.send([(8, 2), (8, 3)]) == ["closed"]
    assert await team.send([(9, 1)], scores=None) == []

    resumed = await Team(world, "resumed").submit(from_job="job", shards=11)
    assert set(await resumed.rollouts()) == {*pairs(range(9)), (9, 0), (9, 1)}
    assert await resumed.wanted() == [9, 10]


@pytest.mark.slow
@scenario
async def test_a_job_does_not_infer_its_end_while_rollouts_keep_coming(world):
    team = await Team(world).submit(min_coverage=0.5, rollouts_per_shard=20)
    for rollout, shard in pairs(range(19), range(10)):
        assert await team.send([(shard, rollout)]) == []
        await asyncio.sleep(0.2)
    await asyncio.sleep(50)
    assert (await team.result()).closed_by == "inferred"


@scenario
async def test_a_workers_redo_voids_only_its_rollouts_and_a_shards_redo_all(world):
    team = await Team(world).submit(close="hold")
    await team.send(pairs(range(5), [0, 1]) + pairs([9]))
    await team.send(pairs(range(3), [2]), worker="bad", scores=0)
    await team.send([(0, 2), (9, 0)], scores=None, lost=(LOSS,), is_pending=True, worker="bad")
    redone = await team.call("redo", [9], ["bad"])
    assert (redone.shards, redone.rollouts, redone.workers) == ([9], [2, 6, 10], ["bad", "w"])
    assert list(await team.rollouts()) == pairs(range(5), [0, 1])
    assert (await team.read()).progress.void == [0, 1, 2, 9]
    assert await team.send([(0, 2), (0, 3), (9, 0)]) == ["void", "void"]
    assert await team.send(pairs(), generation=1) == []
    await team.call("end_map")
    assert (await team.result()).redrawn == {"preempted": 1}
    assert await team.send([(0, 2), (0, 3), (9, 0)]) == ["void", "void"]


@scenario
async def test_a_whole_report_from_before_a_workers_redo_cannot_replace_the_reruns(world):
    team = await Team(world).submit(close="hold", min_coverage=0.1)
    await team.send(pairs(range(3), [0]), worker="bad")
    await team.report([1])
    await team.call("redo", [], ["bad"])
    assert await team.send(pairs([0]), generation=1) == []
    assert await team.report([0, 2], worker="bad") == ["void", "void"]
    assert await team.report([1, 3]) == await team.report([2], generation=1) == []
    assert await team.send([(0, 1)], scores=None, lost=(LOSS,), is_pending=True) == []
    await team.call("end_map")
    result = await team.result()
    assert (result.rollouts, result.redrawn, result.redone[0].reopened) == (7, {"preempted": 1}, [0, 2])
    assert await team.report([0, 2], worker="bad") == ["void", "void"]
    assert await team.report([1, 3]) == await team.send([(0, 1)]) == []


@scenario
async def test_no_rollout_speaks_for_the_others_of_a_failed_shard(world):
    team = await Team(world).submit()
    for shard in range(3):
        await team.call("record_failure", Failure(shard=shard, error="crashed", worker="w", attempt=0))
    await team.send([(0, 0), *pairs([1])], lost=())
    await team.send([(2, 3)], attempt=1)
    await team.send(pairs([0], [1, 2, 3]) + pairs([2], range(3)) + pairs(range(3, 10)))
    result = await team.result()
    assert (result.flags["redrawn"], result.redrawn) == ([0, 2], {"retried": 7})
    assert [at for at, one in (await team.rollouts()).items() if one.lost] == [*pairs([0])[1:], *pairs([2])]


@scenario
async def test_the_reruns_after_a_failure_stay_reruns_whatever_the_added_rollouts_lose(world):
    old = await Team(world, "old").submit()
    for shard in 0, 1, 8, 9:
        await old.call("record_failure", Failure(shard=shard, error="crashed", worker="w", attempt=0))
    await old.send(pairs(range(5)))
    await old.send_whole(range(5, 10))
    assert (await old.result()).redrawn == {"retried": 16}
    team = await Team(world).submit(from_job="old", rollouts_per_shard=5)
    await team.send(pairs([0, 9], [4]), lost=(LostDraw(4, "error"),))
    await team.send(pairs(range(1, 9), [4]))
    assert (await team.result()).redrawn == {"retried": 16, "error": 2}


@scenario
async def test_explaining_a_closed_jobs_shard_folds_no_other(world):
    team = await Team(world).submit()
    await team.send(pairs())
    await team.result()
    with patch.object(fold, "summaries", wraps=fold.summaries) as summaries:
        report = (await team.ask(lambda reducer: reducer.reading.explain("job", 3))).report
    assert (report.shard, report.estimate) == (3, summarize(score(*at) for at in pairs([3]))[0])
    assert [len(call.args[0]) for call in summaries.call_args_list] == [1]


@scenario
async def test_explaining_a_closed_jobs_shard_shows_all_its_late_rollouts_and_no_others(world):
    team = await Team(world).submit()
    await team.call("cancel")
    for shard in 1, 3:
        await team.send(pairs([shard]))
    for wait_s in 0, 5:  # until they are archived
        await asyncio.sleep(wait_s)
        found = [await team.ask(lambda one, at=at: one.reading.explain("job", at)) for at in range(4)]
        assert [one.state for one in found] == ["missing", "late"] * 2
        assert [one.report.n for one in found[1::2]] == [4, 4]


@pytest.mark.slow
def test_counted_and_late_rollouts_are_repaired_backed_up_and_expired_as_reports_are(tmp_path, monkeypatch):
    async def lose_every_disk_in_turn(world):
        team = await Team(world).submit()
        await team.send(pairs()[:-2], uri="s3://log")
        await team.call("cancel")
        assert await team.send(pairs()[-2:]) == ["closed"] * 2
        for node in NODES:
            await asyncio.sleep(5)
            restart(world, node, empty=True)
            await until(lambda: not world.waiting())
        before.update(await team.rollouts())
        await back_up(world, path, monkeypatch)
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        assert isinstance(await team.ask(lambda reducer: reducer.rollouts.page("job")), Expired)

    async def restore(world):
        await copying.restore(operator_of(world, monkeypatch), path)
        assert len(before) == 38 and await Team(world).rollouts() == before
        resumed = await Team(world, "resumed").submit(from_job="job")
        assert await same_as_whole(world, await resumed.result())

    path, before = tmp_path / "backup.db", {}
    run(lose_every_disk_in_turn)
    run(restore)


@scenario
async def test_a_from_job_that_is_too_large_for_single_rollouts_takes_their_reports(world):
    old = await Team(world, "old").submit()
    await old.send(pairs()[:-1], seconds=2)
    await old.call("cancel")
    progress = (await (await Team(world).submit(from_job="old", shards=500_001)).read()).progress
    assert (progress.counted, progress.short) == (list(range(10)), [9])


@pytest.mark.slow
@scenario
async def test_replicas_that_lack_a_closed_jobs_rows_call_no_counted_rollout_late(world):
    team = await Team(world).submit()
    await team.send(pairs()[:5])
    await team.call("cancel")
    await asyncio.sleep(5)
    with patch.object(Archive, "counted", AsyncMock(return_value=None)):
        assert await team.send([(0, 0), (1, 0), (2, 0)]) == ["unavailable", "closed"]
        await set_clocks(world, NODES, world.tuning.keep_reports_s + 60)
        assert await team.send([(0, 0), (1, 1)]) == ["closed"]


@scenario
async def test_a_redo_from_before_the_first_rollout_holds_for_rollouts(world):
    team = await Team(world).submit()
    await team.send_whole([0, 1])
    await team.call("redo", [1], [])
    assert await team.send([(1, 0), (2, 0)]) == ["void"]
    await team.send(pairs(range(1, 10)), generation=1)
    assert await same_as_whole(world, await team.result())


@scenario
async def test_a_replica_that_missed_every_rollout_closes_the_job_with_them(world):
    team = await Team(world).submit(min_coverage=0.5, close="manual")
    first, second, third = (name[:2] for name in world.map.placement_of(key_of("job")).reducers)
    team.via = f"{second}/0"
    world.cuts.update(links_of(world, first))
    await asyncio.sleep(1)
    await team.send(pairs(range(9)))
    await team.send([(9, 0)], scores=None, lost=(LOSS,), is_pending=True)
    world.cuts.clear()
    world.cuts.update(links_of(world, third))
    await team.call("end_map")
    assert (await team.result()).rollouts == 36


@pytest.mark.slow
@scenario
async def test_a_goal_reads_no_shard_until_it_has_all_its_rollouts(world):
    team = await Team(world).submit(shards=2000, min_coverage=0.5, close="manual", stop=Goal(0.3))
    order = order_of((await team.read()).spec).tolist()
    await team.send(pairs(order[:600], range(3)))
    await asyncio.sleep(5)
    assert (await team.read()).status == "running"
    await team.send(pairs(order[:500], [3]))
    result = await team.result()
    assert (result.closed_by, result.short, set(result.partial)) == ("stopped", [], set(order[500:600]))
    reports = await team.ask(lambda reducer: reducer.jobs.counted(reducer.state.closed(key_of("job"))))
    assert set(reports.array["shard"].tolist()) == set(result.counted | result.unused)


@scenario
async def test_a_from_job_adds_rollouts_to_each_shard_and_wants_only_those(world):
    old = await Team(world, "old").submit()
    await old.send(pairs(range(5)))
    await old.send_whole(range(5, 10))
    await old.result()
    team = await Team(world).submit(from_job="old", rollouts_per_shard=5, min_coverage=0.5)
    await asyncio.sleep(20)
    job = await team.read()
    assert (job.progress.partial, job.progress.rollout_coverage) == (list(range(10)), pytest.approx(0.8))
    assert job.spec.rollout_seed != job.spec.seed
    await team.submit(from_job="old", rollouts_per_shard=5, min_coverage=0.5)
    await team.send(pairs(range(10), [4]))
    result, whole = await team.result(), await Team(world, "whole").submit(rollouts_per_shard=5)
    await whole.send_whole(range(10), range(5))
    expected = await whole.result()
    assert (result.rollouts, result.redrawn, result.flags) == (50, {}, expected.flags)
    assert result.interval == pytest.approx(expected.interval, rel=1e-9)
    fewer = Submission.of(Spec(10, 60, rollouts_per_shard=3, from_job="old"))
    assert isinstance(await Team(world, "fewer").call("submit", fewer), Invalid)


@scenario
async def test_a_late_list_of_lost_draws_counts_in_the_next_job_unless_the_rollout_gave_its_own(world):
    old = await Team(world, "old").submit()
    await old.send(pairs([0]), lost=())
    await old.send(pairs(range(1, 10)))
    assert not (await old.result()).redrawn
    await old.send([(0, 0), (1, 0)], scores=None, lost=(LOSS,), is_pending=True)
    result = await (await Team(world).submit(from_job="old")).result()
    assert (result.redrawn, result.flags["redrawn"]) == ({LOSS.cause: 1}, [1])


@scenario
async def test_an_empty_pending_list_gives_a_shards_size_and_hides_no_rerun(world):
    team = await Team(world).submit(rollouts_per_shard=None, max_rollouts_per_shard=4, min_coverage=0.5)
    assert await team.send(pairs(range(10), [2]), scores=None, lost=(), is_pending=True) == []
    await team.send([(1, 2)], scores=None, lost=(LOSS,), is_pending=True)
    await team.send(pairs(range(10), [0, 1]))
    await team.send([(0, 2)], attempt=1)
    await team.send([(1, 2)])
    await team.call("end_map")
    result = await team.result()
    assert (result.unscored, result.redrawn) == (8, {"retried": 1, LOSS.cause: 1})


@scenario
async def test_a_smaller_plan_may_drop_rollouts_that_were_only_planned(world):
    old = await Team(world, "old").submit(rollouts_per_shard=None, max_rollouts_per_shard=4)
    await old.send(pairs(range(10), [3]), scores=None, lost=(), is_pending=True)
    await old.send(pairs(range(10), [0, 1]))
    await old.call("cancel")
    new = await Team(world).submit(from_job="old", rollouts_per_shard=None, max_rollouts_per_shard=2)
    assert (await new.result()).rollouts == 20


@scenario
async def test_a_smaller_plan_still_lacks_its_planned_rollouts_and_keeps_their_losses(world):
    old = await Team(world, "old").submit(rollouts_per_shard=None, max_rollouts_per_shard=4)
    await old.send(pairs(range(10), [2, 3]), scores=None, lost=(), is_pending=True)
    await old.send([(0, 1)], scores=None, lost=(LOSS,), is_pending=True)
    await old.send(pairs(range(10), [0]))
    await old.call("cancel")
    sizes = {"rollouts_per_shard": None, "max_rollouts_per_shard": 2}
    new = await Team(world).submit(from_job="old", min_coverage=0.5, close="manual", **sizes)
    await new.send([(0, 1)])
    await new.call("end_map")
    result = await new.result()
    assert (result.rollouts, result.unscored, result.redrawn) == (11, 9, {LOSS.cause: 1})


@scenario
async def test_rollouts_and_their_uris_count_against_the_memory_for_open_jobs(world):
    team, other = await Team(world).submit(), await Team(world, "other").submit()
    states = [one.reducer.state for one in world.processes.values()]
    await team.save([ReportedRollout("job", *at, 1, uri=f"{at}" * 100) for at in pairs()[1:]])
    await asyncio.sleep(3)
    assert all(state.open_cells > 60 + 39 * 600 // 64 for state in states)
    for state in states:
        state.most_cells = 100
    (refusal,) = (await other.save([ReportedRollout("other", 0, 0, 1)])).refused
    assert (refusal.code, "no memory" in refusal.detail) == ("unavailable", True)
    await team.send([(0, 0)])
    await team.result()
    assert await other.send([(0, 0)]) == []
    await asyncio.sleep(3)
    assert [state.open_cells for state in states] == [50] * 3
