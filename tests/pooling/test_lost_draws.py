"""Stand-ins for lost draws: in a result, in `compare`, and in a goal's looks."""

import math
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from benchmarks import unknown_draws
from benchmarks.lost_draws import Faults, Job, World, measure
from clippool import pool
from clippool.analysis.audit import pool_reports, scores_and_names, verify
from clippool.analysis.compare import compare_jobs
from clippool.model.errors import Invalid
from clippool.model.job import Job as ClosedJob
from clippool.model.provenance import EVERY_ROLLOUT, RETRIED, LostDraw, Provenance, pack_scores, pack_seconds
from clippool.model.report import CountedReport
from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.pooling import ages, bound, t_975
from clippool.stopping import Rule, with_baseline
from tests.pooling.worlds import holds

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")
SCORES = np.random.default_rng(0).uniform(0.2, 0.8, (200, 5))
MEANS = SCORES.mean(axis=1)


def pooled(lost, scores=SCORES, listed=True, seconds=(), precision=200, **settings):
    """`lost` has the lost draws of some shards."""
    n = (~np.isnan(scores)).sum(axis=1)
    provenance = [
        Provenance(
            "", lost=tuple(lost.get(at, ())), seconds=pack_seconds(seconds), scores=own.tobytes() * listed
        )
        for at, own in enumerate(scores)
    ]
    settings = {"value_range": (0, 1), "unscored": scores.shape[1] - n, "provenance": provenance} | settings
    return pool(np.nanmean(scores, axis=1), precision, n, **settings)


def ends_of(moves, means=MEANS, precision=200, value_range=(0, 1)):
    """The interval of a job whose first means may be off by these `moves`: down, and up.

    Each end is the estimate of the job that reported so, with the larger of its margin and the true job's.
    """
    ends = []
    for side, (way, own) in enumerate(zip((-1, 1), moves, strict=True)):
        plain, moved = (
            pool(x, precision, 5, value_range=value_range, own_scores=True)
            for x in (means, means + np.pad(own, (0, 200 - len(own))))
        )
        margin = max(abs(one.interval[side] - one.estimate) for one in (plain, moved))
        ends.append(moved.estimate + way * margin)
    return pytest.approx(ends, rel=1e-12)


@pytest.mark.parametrize("cause", ["crashed", "error", "timeout", "unaccounted", "retried"])
def test_the_interval_holds_every_score_that_an_unknown_draw_may_have_had(cause):
    lost = {at: [LostDraw(2, cause, 1)] for at in range(10)}
    result, plain = pooled(lost, seconds=[2] * 5), pooled({})
    assert (result.estimate, result.coverage, result.rollout_coverage) == (plain.estimate, 1, 1)
    assert (result.redrawn, result.unknown_draws, result.unbounded) == ({cause: 10}, 10, False)
    assert result.flags["redrawn"] == set(range(10)) and "redrawn" not in plain.flags
    moves = np.array([-SCORES[:10, 2], 1 - SCORES[:10, 2]]) / 5
    assert result.interval == ends_of(moves)
    (doubt,), rooms = result.doubts, moves.sum(axis=1) / 200
    assert doubt.cause == "redrawn" and (-doubt.below, doubt.above) == pytest.approx(rooms, abs=1e-12)
    result, plain = pooled(lost, seconds=[2] * 5, precision=2000), pooled({}, precision=2000)
    noise = (2 * ([[0], [1]] - MEANS[:10]) * moves - 6 * moves**2).sum(axis=1) / 4 / 200**2
    margins = np.hypot(np.ptp(plain.interval_these_tasks) / 2, t_975(200) * np.sqrt(noise))
    assert result.interval_these_tasks == pytest.approx(plain.estimate + rooms + [-1, 1] * margins, abs=1e-12)


def test_a_rollout_is_counted_once_by_its_first_draws_cause():
    lost = [
        LostDraw(1, "error"),
        LostDraw(1, "crashed"),
        LostDraw(0, "timeout"),
        RETRIED,
        LostDraw(3, "error"),
    ]
    assert pooled({0: lost}).redrawn == {"error": 1, "retried": 3, "timeout": 1}
    assert pooled({0: lost}).unknown_draws == 5


def test_without_its_score_a_stand_in_is_taken_at_its_worst_for_each_end():
    assert pooled({0: [LostDraw(2, "error")]}, listed=False).interval == ends_of([[-0.2], [0.2]])
    assert pooled({0: [RETRIED]}, listed=False).interval == ends_of([-MEANS[:1], 1 - MEANS[:1]])


def test_scores_that_do_not_add_up_to_their_report_are_not_believed():
    provenance = [Provenance("", lost=(LostDraw(2, "error"),), scores=pack_scores([0] * 5))] + [None] * 199
    assert pooled({}, provenance=provenance) == pooled({0: [LostDraw(2, "error")]}, listed=False)


@pytest.mark.parametrize("listed", [True, False])
def test_a_lost_draw_with_no_stand_in_is_only_missing(listed):
    scores = np.where(np.arange(1000).reshape(200, 5) == 4, np.nan, SCORES)
    assert pooled({0: [LostDraw(4, "overdue", 9)]}, scores, listed) == pooled({}, scores)


def test_only_the_group_that_lost_draws_is_wider():
    result, plain = (pooled(lost, groups=np.arange(200) // 100) for lost in ({0: [RETRIED]}, {}))
    assert result.by_group["1"] == plain.by_group["1"]
    for end in 0, 1:
        extreme = pooled(
            {}, np.vstack([np.full(5, end), SCORES[1:]]), groups=np.arange(200) // 100, own_scores=True
        )
        assert result.by_group["0"].interval[end] == pytest.approx(extreme.by_group["0"].interval[end])


@pytest.mark.slow
@pytest.mark.parametrize(
    "world",
    [
        unknown_draws.Crashes("every failure crashes", 1, 0.4),
        unknown_draws.Crashes("every failure crashes", 4, 0.4, "gathered"),
        unknown_draws.Crashes("cost", 4, 0.4, "gathered"),
        unknown_draws.Crashes("every failure crashes", 1, 0.1, has_stand_ins=False),
        unknown_draws.Crashes("cost", 4, 0.1, "gathered", has_stand_ins=False),
    ],
    ids=str,
)
def test_intervals_cover_when_every_unknown_or_missing_score_was_the_worst(world):
    covers, widths = unknown_draws.measure(world, trials=100, seed=0)
    assert covers.min() >= 0.93 and widths.max() < world.share + 0.1


@pytest.mark.slow
def test_a_difference_covers_when_rare_missing_scores_gather_in_a_few_tasks():
    world = unknown_draws.Crashes("cost", 20, 0.01, "gathered", has_stand_ins=False)
    covers, widths = unknown_draws.measure(world, trials=150, seed=2)
    assert covers.min() >= 0.95 and widths.max() < 0.05


def test_each_metric_takes_its_own_column_and_says_if_no_range_bounds_it():
    scores = {"pass": SCORES, "cost": 50 * (2 - SCORES)}
    provenance = [
        Provenance(
            "",
            lost=(LostDraw(2, "error"),) * (at < 3),
            scores=pack_scores({name: own[at] for name, own in scores.items()}),
        )
        for at in range(200)
    ]
    means = {name: own.mean(axis=1) for name, own in scores.items()}
    result = pool(means, None, 5, value_range=(0, 1), provenance=provenance)
    for name, ends in ("pass", (0, 1)), ("cost", (scores["cost"].min(), scores["cost"].max())):
        own = result.metrics[name]
        assert (own.missing_range, own.unbounded) == (ends, name == "cost")
        moves = [(end - scores[name][:3, 2]) / 5 for end in ends]
        assert own.interval == ends_of(moves, means[name], None, None if own.unbounded else ends)


@pytest.mark.parametrize(
    ("age_s", "seconds", "unknown"), [(1, [2] * 5, 0), (3, [2] * 5, 10), (0, [2] * 5, 10), (1, [], 10)]
)
def test_a_preempted_draw_is_unknown_unless_others_are_known_to_have_run_as_long(age_s, seconds, unknown):
    result = pooled({at: [LostDraw(2, "preempted", age_s)] for at in range(10)}, seconds=seconds)
    assert (result.redrawn, result.unknown_draws) == ({"preempted": 10}, unknown)
    assert sum(doubt.below + doubt.above for doubt in result.doubts) == pytest.approx(unknown / 1000)


def test_preempted_draws_that_would_have_timed_out_are_unknown_too():
    lost = {
        at: [LostDraw(0, "preempted", 1)] if at % 2 else [LostDraw(0, "timeout", 9)] * (at < 20)
        for at in range(200)
    }
    assert pooled(lost, SCORES[:, :1], seconds=[2]).unknown_draws == 20


def test_pool_refuses_a_provenance_of_another_shape():
    for wrong in [None], "ab", 3, [{}, {}]:
        with pytest.raises(Invalid, match="provenance must be a list"):
            pool([0.5, 0.6], None, 1, provenance=wrong)


@pytest.mark.slow
@pytest.mark.parametrize(
    "world",
    [
        World("slow failures", "steady", 200, 20, "alike"),
        World("slow passes", "wave", 400, 2, "alike"),
        World("slow failures", "steady", 1000, 1),
        World("cost", "steady", 300, 10),
        World("cost", "wave", 500, 1, "alike", groups=2),
        World("slow failures", "steady", 1000, 3, "alike", whole=True),
    ],
    ids=str,
)
def test_a_tenth_preempted_leaves_little_bias_and_costs_little_width(world):
    rows = []
    for rng in map(np.random.default_rng, range(40)):
        result, sound = (job := Job.run(world, rng)).pool(), job.fault_free()
        errors = np.array([result.estimate, result.estimate - result.age_correction]) - sound.estimate
        rows.append([*errors / sound.stderr, np.ptp(result.interval) / np.ptp(sound.interval)])
    bias, uncorrected, width = np.abs(np.mean(rows, axis=0))
    assert bias < 0.25 < 1 < uncorrected and width < 1.25


@pytest.mark.parametrize("rollouts", [1, 10])
def test_the_interval_covers_where_a_wave_hits_one_undeclared_suite(rollouts):
    world = World(fault="block", rollouts=rollouts, tasks="sorted")
    for rng in map(np.random.default_rng, range(5)):
        assert holds(Job.run(world, rng).pool().interval, world.truth)


@pytest.mark.slow
@pytest.mark.parametrize(
    "world",
    [
        World(fault="waves", shards=600),
        World(fault="block", tasks="sorted"),
        World(fault="hardest"),
        World("cost", "hardest", rollouts=1),
        World("cost", "block", rollouts=1, tasks="sorted"),
    ],
    ids=str,
)
def test_a_wave_that_hits_tasks_unevenly_leaves_little_bias(world):
    assert abs(measure(world, trials=10, seed=0)[1]) < 0.25


@pytest.mark.slow
@pytest.mark.parametrize(
    "world",
    [
        World(fault="waves", shards=10_000, rollouts=4),
        World("slow passes", "waves", shards=10_000, rollouts=4),
        World(fault="hardest", shards=10_000, rollouts=2),
        World("cost", "hardest", shards=10_000, rollouts=2),
    ],
    ids=str,
)
def test_uneven_waves_leave_little_bias_in_many_small_shards(world):
    assert abs(measure(world, trials=8, seed=0)[1]) < 0.25


@pytest.mark.slow
def test_the_room_for_a_wave_on_the_whole_fleet_makes_up_for_the_bias_in_costs():
    biases, rooms = [], []
    for seed in range(16):
        job = Job.run(World("cost", "waves", shards=10_000, rollouts=4), np.random.default_rng(seed))
        result, sound = job.pool(), job.fault_free()
        biases.append((sound.estimate - result.estimate) / sound.stderr)
        rooms += [doubt.above / sound.stderr for doubt in result.doubts if doubt.cause == "redrawn"]
    assert np.mean(rooms) > 0.75 * np.mean(biases) > 0


def test_a_rollouts_distance_from_its_only_sibling_is_believed_as_far_as_three_reports_show():
    scores = np.tile([1.0, 1], (200, 1))
    scores[:3, 1], scores[3, 1] = 11, 21
    lengths = [[1, 9 if at == 3 else 2] for at in range(200)]
    provenance = [
        Provenance(
            "", lost=(LostDraw(1, "preempted", 5),) * (at == 4), seconds=pack_seconds(own), scores=y.tobytes()
        )
        for at, (own, y) in enumerate(zip(lengths, scores, strict=True))
    ]
    result = pool(scores.mean(axis=1), None, 2, provenance=provenance, own_scores=True)
    assert result.age_correction == pytest.approx(20 / 400)


@pytest.mark.slow
def test_even_preemption_leaves_no_bias_that_grows_with_a_job_of_single_draws():
    assert abs(measure(World(shards=60_000, rollouts=1, tail=1.0), trials=4, seed=0)[1]) < 0.5


@pytest.mark.slow
def test_steady_preemption_leaves_little_bias_in_many_shards_of_two_rollouts():
    assert abs(measure(World(shards=50_000, rollouts=2, tail=1.0), trials=12, seed=0)[1]) < 0.25


@pytest.mark.parametrize(("shards", "rollouts"), [(1000, 1), (4000, 2)])
def test_long_stand_ins_count_where_a_wave_left_no_first_draw_of_their_age(shards, rollouts, monkeypatch):
    monkeypatch.setattr(Faults, "wave", lambda _, turn, seconds: 0 * seconds + (np.inf if turn else 1))
    monkeypatch.setattr(ages, "MANY_REPORTS", 4000)
    world = World("unrelated", "wave", shards, rollouts, "alike")
    assert Job.run(world, np.random.default_rng(0)).pool().unknown_draws < 0.01 * shards


def test_the_bound_holds_for_the_report_that_makes_a_job_large(monkeypatch):
    job = Job.run(World("cost", shards=3000, rollouts=2, lost=0.3), np.random.default_rng(0))
    results = []
    for many in 3000, 3001, 3002:
        monkeypatch.setattr(ages, "MANY_REPORTS", many)
        results.append(job.pool())
    large, nearly, small = results
    assert nearly.estimate == small.estimate
    assert 0 < abs(large.estimate - nearly.estimate) <= nearly.clip_bound - small.clip_bound


@pytest.mark.slow
@pytest.mark.parametrize(("fault", "rollouts"), [("waves", 4), ("hardest", 2), ("steady", 2)])
def test_the_interval_has_room_for_the_bias_of_heirs_that_are_of_other_tasks(fault, rollouts):
    rows = []
    for rng in map(np.random.default_rng, range(8)):
        result = (job := Job.run(World(fault=fault, shards=10_000, rollouts=rollouts), rng)).pool()
        room = sum(min(one.below, one.above) for one in result.doubts if one.cause == "redrawn")
        rows.append(np.array([result.estimate - job.fault_free().estimate, room]) / result.stderr)
    bias, room = np.abs(np.mean(rows, axis=0))
    assert room < 0.1 if fault == "steady" else bias - 0.25 < room < 1.25


def test_a_rollout_with_no_score_passes_on_the_weight_that_it_inherits():
    scores = np.tile([1, 1, 0, np.nan], (30, 1))
    lost = dict.fromkeys(range(30), (LostDraw(0, "preempted", 3), LostDraw(3, "overdue", 4)))
    assert pooled(lost, scores, seconds=[1, 1, 5, None]).estimate == pytest.approx(1 / 3)


def test_workers_that_give_milliseconds_do_not_make_a_costs_interval_miss():
    job = Job.run(World("cost", rollouts=4, tasks="alike"), np.random.default_rng(0))
    job.seconds[::5] *= 1000
    assert holds(job.pool().interval, job.world.truth)


def test_a_worker_that_is_cut_lends_its_scores_to_no_lost_draw():
    job = Job.run(World("cost", shards=300, rollouts=1), np.random.default_rng(0))
    broken = np.array(job.workers)[:, None] == "w0"
    result = replace(job, scores=job.scores + 1e4 * broken, seconds=job.seconds + 1e3 * broken).pool()
    assert result.suspect_workers == ["w0"] and abs(result.estimate - job.pool().estimate) < result.stderr


def test_the_bound_holds_for_a_report_that_claims_to_have_outlasted_every_lost_draw(monkeypatch):
    lost = {at: [LostDraw(EVERY_ROLLOUT, "preempted", 9)] for at in range(1, 60)}
    result = pooled(lost, SCORES[:, :1], seconds=[2], rollouts_per_shard=1)
    provenance = [
        Provenance("", lost=tuple(lost.get(at, ())), seconds=pack_seconds([2 if at else 99]))
        for at in range(200)
    ]
    lying = pooled({}, np.append(1, SCORES[1:, 0])[:, None], provenance=provenance)
    assert (move := abs(lying.estimate - result.estimate)) <= result.clip_bound
    assert lying.unknown_draws == 59 - 15  # it speaks for only so many
    monkeypatch.setattr(bound, "_move_of_correction", lambda *_: 0)
    assert pooled(lost, SCORES[:, :1], seconds=[2], rollouts_per_shard=1).clip_bound < move


def closed(job, name, spec=None, tells=True):
    world, (means, precisions) = job.world, (own.tolist() for own in job.columns())
    spec = spec or Spec(
        world.shards, 60, value_range=(0, 1), rollouts_per_shard=world.rollouts, seed=1, own_scores=True
    )
    reports = [
        CountedReport(
            at,
            0,
            means[at],
            None if precisions[at] == math.inf else precisions[at],
            world.rollouts,
            "",
            **{"lost": tuple(lost), "seconds": job.seconds[at].tolist(), "scores": job.scores[at].tolist()}
            if tells
            else {},
        )
        for at, lost in enumerate(job.lost)
    ]
    result = pool_reports(spec, reports)
    counted = [one for one in reports if one.shard in result.counted]
    return ClosedJob(id=name, status="final", spec=spec, accepted_at="", result=result), counted


def one_model_twice(**faults):
    """With hardly any fault, and with these."""
    rng, world = np.random.default_rng(0), World(shards=600, lost=1e-9)
    sound = Job.run(world, rng)
    return sound, Job.run(replace(world, **faults), rng, sound.means)


@pytest.mark.parametrize("faults", [{"lost": 0.1}, {"crashes": 0.1}])
def test_lost_draws_make_no_difference_between_two_runs_of_one_model(faults):
    sound, hit = one_model_twice(**faults)
    a, b = closed(sound, "a"), closed(hit, "b")
    assert not holds(compare_jobs(*a, *closed(hit, "b", tells=False)).interval, 0)
    assert holds((found := compare_jobs(*a, *b)).interval, 0) and "missing" not in found.widened
    assert compare_jobs(*b, *a).interval == pytest.approx(-np.flip(found.interval))
    assert (found.widened.get("redrawn", 0) > 0.02) == ("crashes" in faults)
    assert holds(compare_jobs(a[0], None, b[0], None).interval, 0) and verify(*b).matches


@pytest.mark.slow
@pytest.mark.parametrize("faults", [{"lost": 0.1}, {"crashes": 0.1}])
@pytest.mark.parametrize("in_baseline", [True, False])
def test_lost_draws_give_a_goal_no_false_verdict(faults, in_baseline):
    first, second = one_model_twice(**faults)[:: -1 if in_baseline else 1]
    for tells in True, False:
        job, reports = closed(first, "a", tells=tells)
        spec = structs.replace(job.spec, stop=Goal(baseline="a"))
        goal = closed(second, "b", with_baseline(spec, job, scores_and_names(spec, reports)[0]), tells)
        assert (goal[0].result.stop.outcome == "unmet") == tells and verify(*goal).matches


def test_a_rule_looks_again_when_only_a_reports_provenance_changes():
    job, reports = closed(one_model_twice()[0], "a")
    spec = structs.replace(job.spec, stop=Goal(0.08))
    rule, retried = Rule(spec), [structs.replace(one, lost=(RETRIED,)) for one in reports]
    assert rule.met_at(scores_and_names(spec, reports)[0])
    assert not rule.met_at(scores_and_names(spec, retried)[0])
