"""A job of draws reads as the same rollouts and lost draws would, had they been saved one by one."""

import math

import pytest
from msgspec.structs import replace

from clippool.analysis.audit import verify
from clippool.analysis.evaluation import Evaluation
from clippool.model.causes import Cause
from clippool.model.draws import Runner, Stage
from clippool.model.job import Failure
from clippool.model.note import Note
from clippool.model.provenance import LostDraw
from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.pooling import arguments_of, pool_counted
from clippool.protocol.consensus.taking_over import taken_over
from clippool.protocol.job.outcome import conclude, folded_at_close, pool_reports, without_unused
from clippool.protocol.reports.drawn import RESUMED, draws_between
from clippool.protocol.reports.drawn_cells import as_cells
from clippool.protocol.reports.draws.sent import merged_draws
from clippool.protocol.reports.fold import folded, rows_of_shard
from clippool.protocol.reports.listing import listing_of
from clippool.protocol.reports.sources import Folds, for_pooling, workers_in
from clippool.protocol.reports.values import Reports
from clippool.record.jobs import tallies_of
from clippool.reducer.resuming import Resumed
from clippool.server.answering import Stored
from clippool.server.explaining import counted_reports
from clippool.stopping import Scores
from tests.protocol.drawn import in_cells, random_job, sealed_of, table

SPEC = Spec(2, 60, 0.1, task="t:run", rollouts_per_shard=2, value_range=(0, 1), seed=1)
A, B = Runner("a", version="1"), Runner("b", version="2")
PREEMPTED, ERROR = {"cause": Cause.PREEMPTED}, {"cause": Cause.ERROR, "trace": "KeyError: 'x'\n  line 3"}


def scored(rollout, runner=A, score=1.0):
    return rollout, Stage.SCORED, runner, 5.0, score, {}


def lost(rollout, how, runner=B):
    return rollout, Stage.LOST, runner, 2.0, None, how


def still_open(rollout, age_s):
    return rollout, Stage.GRANTED, B, age_s, None, {}


def result_of(*rows):
    return conclude(sealed_of(SPEC, table(rows)), 3).job.result


def shown(spec, reports):
    return list(counted_reports(spec, folded(spec, reports), 0, spec.shards))


@pytest.mark.parametrize("seed", range(60))
def test_a_result_is_that_of_the_same_rollouts(seed):
    spec, reports = random_job(seed, most_shards=60)
    doubted, failed = frozenset(["w2"] * (seed % 5 == 0)), b"x\x01s\x00\x00\x00A\x00A" * (seed % 7 == 0)
    own, plain = (
        conclude(sealed_of(spec, one, doubted=doubted, failed=failed), 3)
        for one in (reports, in_cells(spec, reports))
    )
    # Cells keep no traces, so only draws give `errors`.
    from_notes = {"failures": [], "failed_shards": 0, "rollouts_run": 0, "errors": None}
    assert replace(own.job.result, **from_notes) == replace(plain.job.result, **from_notes)
    assert (own.workers, own.summary_json) == (plain.workers, plain.summary_json)


@pytest.mark.parametrize("seed", range(100, 125))
def test_a_job_is_shown_as_the_same_rollouts_are(seed):
    spec, reports = random_job(seed, most_shards=30)
    closed, running = in_cells(spec, reports), in_cells(spec, reports, open_as=None)
    assert pool_reports(spec, reports, b"") == pool_reports(spec, running, b"")
    assert shown(spec, reports) == shown(spec, closed)
    assert shown(spec, rows_of_shard(spec, reports, 1)) == shown(spec, rows_of_shard(spec, closed, 1))
    for part in (), (1, spec.most_rollouts + 2):
        assert (
            listing_of(spec, reports, b"", *part).counted() == listing_of(spec, closed, b"", *part).counted()
        )
    assert workers_in(reports) >= workers_in(closed) - {""}
    resumed = in_cells(spec, reports, "retried").with_uris_in_sources()
    assert as_cells(spec, reports, RESUMED, with_uris=True).rows == resumed.rows


def test_a_quick_copy_does_not_count_while_the_first_draw_is_open():
    result = result_of(scored(0, score=0.0), still_open(1, 9.0), scored(1), scored(2), scored(3))
    assert (result.rollouts, list(result.partial), result.redrawn) == (3, [0], {})


def test_the_lowest_scored_draw_counts_and_later_rows_have_no_say():
    result = result_of(scored(0, score=0.0), lost(0, ERROR), scored(0), scored(1), scored(2), scored(3))
    assert (result.plain_mean, result.redrawn, result.failures) == (0.75, {}, [])


def test_draws_that_are_open_at_the_close_are_listed_with_their_ages():
    reports = table([scored(0), still_open(1, 9.0), still_open(1, 0), still_open(1, math.nan)])
    lost = [(one.cause, one.age_s) for one in shown(SPEC, reports)[0].lost]
    assert lost == [("overdue", 9), ("preempted", 0.001), ("unaccounted", 0)]


def test_a_result_says_why_shards_failed_what_ran_and_with_which_code():
    given_up = lost(2, ERROR), (2, Stage.SCORED, B, math.nan, None, {}), lost(3, ERROR), lost(3, ERROR)
    result = result_of(lost(0, ERROR), scored(0), scored(1, B), *given_up, still_open(3, 0))
    assert (result.failures, result.failed_shards) == ([Failure(1, "KeyError: 'x'", "b", 1)], 1)
    assert (result.redrawn, result.task_code) == ({"error": 1}, {"1": ["a"], "2": ["b"]})
    assert result.rollouts_run == 6


def test_the_fingerprints_of_release_0_15_are_no_versions_though_a_leader_has_granted_draws():
    sealed = sealed_of(SPEC, table([still_open(1, 9.0)]), "cancelled")
    closed = conclude(sealed._replace(note=Note(task_code={"of 0.15": ["a"]})), 5)
    assert not closed.job.result.task_versions


def test_draws_go_on_from_the_cells_that_a_job_took_over():
    taken = in_cells(SPEC, table([scored(0, score=0.0), still_open(1, 9.0)]), "retried")
    reports = replace(taken, draws=table([scored(0, B), lost(1, PREEMPTED), scored(1)]).draws)
    first, second = listing_of(SPEC, reports).counted()
    assert (first.scores, first.worker, second.scores) == (0, "a", 1)
    earlier, own = (
        LostDraw(1, "retried", 9, ("b", ""), cut_short=True),
        LostDraw(1, "preempted", 2, ("b", "")),
    )
    assert second.lost == (earlier, own)
    assert conclude(sealed_of(SPEC, reports), 3).job.result.redrawn == {"retried": 1}


def resumed(rows, more_rows, **changes):
    """The rollouts of a job that takes over these `rows`, and then draws more."""
    old, spec = conclude(sealed_of(SPEC, table(rows), "cancelled"), 3), replace(SPEC, **changes)
    taken = taken_over(spec, Resumed(spec, old).rows(table(rows)), Reports(), old=SPEC).reports
    later = (own := table(more_rows).draws).array.copy()
    later["draw"] += len(rows)
    both = merged_draws(taken.draws, replace(own, rows=later.tobytes()))
    return listing_of(spec, replace(taken, draws=both)).counted()


def test_a_resumed_job_keeps_scores_uris_and_lost_draws_in_its_own_layout():
    rows = lost(1, PREEMPTED), (1, Stage.SCORED, A, 5.0, 0.5, {"uri": "s3://1"}), still_open(2, 9.0)
    kept, redrawn = resumed(rows, [scored(3)], rollouts_per_shard=3)
    assert (kept.rollout, kept.scores, kept.uri, kept.lost[0].age_s) == (1, 0.5, "s3://1", 2)
    assert (redrawn.shard, redrawn.lost) == (1, (LostDraw(0, "retried", 9, ("b", ""), cut_short=True),))


def test_a_worker_that_is_left_out_takes_away_its_scores_and_its_ages_but_no_loss():
    rows = lost(0, PREEMPTED, A), scored(0, B), scored(0), lost(1, PREEMPTED), scored(1)
    again, kept = resumed(rows, [scored(0, score=0.0)], without_workers=["b"])
    assert (again.scores, again.lost) == (0, (LostDraw(0, "preempted", 2, ("a", "")),))
    assert kept.lost == (LostDraw(1, "preempted", 0.001, ("b", "")),)


def test_a_resumed_job_keeps_no_copy_that_was_behind_an_open_draw_however_it_ended():
    rows = still_open(0, 3.0), still_open(0, 9.0), still_open(1, 3.0), scored(1), scored(2)
    ages = [[loss.age_s for loss in one.lost] for one in resumed(rows, [scored(0), scored(1)])]
    assert ages == [[3], [3], []]


def test_a_job_closes_if_its_only_suspect_draws_ran_at_an_earlier_close():
    rows = lost(0, {"cause": Cause.RETRIED, "suspect": 3}), *map(scored, range(8))
    result = conclude(sealed_of(replace(SPEC, shards=4), table(rows)), 3).job.result
    assert (result.estimate, result.redrawn) == (1, {"retried": 1})


def test_a_resumed_job_runs_again_what_was_given_up_and_any_shard_with_no_score():
    given_up = lost(1, ERROR), (1, Stage.SCORED, B, math.nan, None, {})
    rows = scored(0), *given_up, scored(2, score=None), scored(3, score=None)
    assert [(one.shard, one.rollout) for one in resumed(rows, [])] == [(0, 0)]
    assert [one.cause for one in resumed(rows, [scored(1)])[1].lost] == ["error"]
    assert [one.scores for one in resumed([scored(0), scored(1, score=None)], [])] == [1, None]


@pytest.mark.parametrize("seed", range(200, 230))
def test_a_result_verifies_and_compares_with_or_without_a_goal(seed):
    spec, reports = random_job(seed, most_shards=150)
    if spec.first_range and seed % 2:
        spec = replace(spec, stop=Goal(half_width=0.2))
    closed, plain = (conclude(sealed_of(spec, one), 3) for one in (reports, in_cells(spec, reports)))
    assert closed.summary_json == plain.summary_json
    folds = without_unused(closed, folded_at_close(closed, reports))
    listed = list(counted_reports(spec, folds, 0, spec.shards))
    assert verify(closed.job, listed).matches
    if closed.job.status == "final":
        on_server = Stored(closed, reports, [], {}).evaluation()
        assert on_server.judged().result == Evaluation.of(closed.job, listed).judged().result


@pytest.mark.parametrize("seed", range(300, 310))
def test_a_look_reads_the_same_from_slices_of_a_job(seed):
    spec, reports = random_job(seed, most_shards=60)

    def scores_of(first, end):
        draws = draws_between(reports.draws, first * spec.most_rollouts, end * spec.most_rollouts)
        rows, _, provenance = for_pooling(spec, replace(reports, draws=draws), only_complete=True)
        return Scores.of_rows(spec, rows, provenance)

    def pooled(own):
        columns = {"unscored": own.unscored, "provenance": own.provenance}
        result = pool_counted(own.shard, own.values, own.worker, str, **columns, **arguments_of(spec))
        return replace(result, suspect_workers=[]), own.provenance and own.provenance.fingerprint()

    joined = Scores.joined([scores_of(0, 1), scores_of(1, spec.shards)])
    assert pooled(joined.where(joined.shard > 0))[0] == pooled(scores_of(1, spec.shards))[0]
    assert pooled(joined) == pooled(scores_of(0, spec.shards))


@pytest.mark.parametrize("seed", range(400, 420))
def test_workers_are_tallied_as_for_the_same_rollouts(seed):
    spec, reports = random_job(seed, most_shards=60)

    def tallies(stored):
        values, names = (folds := Folds(spec, stored, only_complete=True)).figures.array["values"], {}
        at = values[:, -1, 2].nonzero()[0][::-1]
        found = tallies_of(
            values[at], folds.ran(at), len(values.T[0]) - 1, at % 2, _fleet_of, lambda _: {"w1"}, names
        )
        return {fleet: (own.tobytes(), list(map(names.get, own["worker"].tolist()))) for fleet, own in found}

    assert tallies(reports) == tallies(in_cells(spec, reports))


def _fleet_of(team_or_token):
    return "a" * (team_or_token == "a")
