"""Turn a job's counted reports into its result.

The result's bits depend on neither the order of arrival nor the processor: sums run in the order of the
shards, and use only operations that IEEE 754 rounds exactly.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

import numpy as np
from msgspec import UNSET, Struct, structs
from numpy.typing import NDArray

from clippool.model.coverage import are_short, rollout_coverage, total_unscored, unscored_by_metric, with_plan
from clippool.model.result import GroupResult, MetricResult, Result
from clippool.model.shardset import ShardSet
from clippool.model.spec import Assignment, Spec, Weighting
from clippool.pooling.bound import clip_bound, limits_of_verdict
from clippool.pooling.doubts import interval_of, share_suspects
from clippool.pooling.draws import Draws
from clippool.pooling.estimator import Fit, Weighed, fit, judges_of, on_log_scale, verdict_of
from clippool.pooling.fixed_tasks import for_these_tasks
from clippool.pooling.flags import accused, flags
from clippool.pooling.interval import Blanks, Interval
from clippool.pooling.listed import Listed
from clippool.pooling.mean import mean_size
from clippool.pooling.one_worker import OneWorker
from clippool.pooling.precision import precision_cap
from clippool.pooling.provenances import Provenances
from clippool.pooling.reports import (
    ESTIMATOR_VERSION,
    MAX_N,
    Groups,
    Ints,
    Mask,
    Range,
    Reports,
    Settings,
    Workers,
    count,
    most,
    total,
)
from clippool.pooling.survey import ABSURD_N, HERE

MAX_SUSPECTS = 1000
_NONE = ShardSet()

OnInterval = Callable[[int, Interval], None]


class Plan(Struct, frozen=True):
    total_shards: int
    group_names: Sequence[str]  # empty for a job with no groups
    group_shards: Ints  # planned for each group. Any others are missing, and of no known group.
    metrics: Mapping[str, Range | None] | None
    value_range: Range | None
    judged: Collection[str]  # the metrics that workers are tested on, beside the first
    has_figures: bool = True


def arguments_of(spec: Spec, version: int = ESTIMATOR_VERSION) -> dict[str, Any]:
    """The keywords with which `pool_counted` pools a job of this spec."""
    return {
        "total_shards": spec.shards,
        "group": spec.group_index() if spec.groups else None,
        "group_names": tuple(spec.groups or ()),
        "metrics": spec.metric_ranges,
        "judged": [name for name, metric in (spec.metrics or {}).items() if metric.judge],
        "rollouts_per_shard": spec.planned_rollouts,
        "max_rollouts_per_shard": spec.max_rollouts_per_shard,
        "value_range": spec.value_range,
        "weighting": spec.weighting,
        "assignment": spec.assignment,
        "is_scheduled": bool(spec.task),
        "own_scores": spec.own_scores,
        "equal_groups": spec.equal_groups,
        "strata": spec.strata,
        "version": version,
    }


def pool_counted(
    shard: NDArray[Any],
    values: NDArray[Any],
    worker: NDArray[np.uint64] | Workers,
    name_of: Callable[[int], str],
    *,
    total_shards: int,
    unscored: NDArray[Any] | None = None,
    provenance: Provenances | None = None,
    group: NDArray[Any] | None = None,
    group_names: Sequence[str] = (),
    metrics: Mapping[str, Range | None] | None = None,
    rollouts_per_shard: int | None = None,
    max_rollouts_per_shard: int | None = None,
    value_range: Range | None = None,
    weighting: Weighting = "auto",
    assignment: Assignment = "unknown",
    is_scheduled: bool = False,
    own_scores: bool = False,
    equal_groups: bool = False,
    strata: tuple[int, ...] = (),
    judged: Collection[str] = (),
    is_look: bool = False,
    doubted: frozenset[str] = frozenset(),
    conflicting: ShardSet = _NONE,
    on_interval: OnInterval | None = None,
    has_figures: bool = True,
    version: int = ESTIMATOR_VERSION,
) -> Result:
    """Pool valid reports, sorted by shard and one per shard. Never raises.

    `values` has the shape (reports, metrics, 3): estimate, precision and n, where an n of 0 is no score.
    Worker key 0 is anonymous. `group` indexes `group_names`, for every planned shard.
    `on_interval` is given the place and the interval of each metric that has an estimate. Unless the result
    `has_figures`, those are all that is found, and they have the job's readings but no other room.
    """
    if is_scheduled:  # reruns, and a `from_job`'s new shards, are chosen by their content
        assignment = "unknown"
    planned, of_report = np.array([total_shards]), None
    if group is not None and len(group_names):
        planned, of_report = np.bincount(group, minlength=len(group_names)), group[shard]
    else:  # it has no groups to weigh alike, so it must not ask that of a job paired with it
        equal_groups, strata = False, ()
    plan = Plan(
        total_shards,
        () if of_report is None else tuple(group_names),
        planned,
        metrics,
        value_range,
        judged,
        has_figures,
    )
    unscored = np.zeros(len(shard)) if unscored is None else unscored
    if len(shard):
        unscored = with_plan(
            values[:, :, 2], unscored, None if max_rollouts_per_shard else rollouts_per_shard
        )
    most_rollouts = max_rollouts_per_shard or rollouts_per_shard
    is_uneven = bool(max_rollouts_per_shard and not rollouts_per_shard)
    settings = Settings(
        most_rollouts,
        weighting,
        assignment,
        own_scores,
        equal_groups,
        is_look,
        doubted,
        is_uneven,
        strata,
        is_scheduled,
        version,
    )
    return pool_planned(
        shard,
        values,
        unscored,
        of_report,
        worker,
        provenance,
        name_of,
        plan,
        settings,
        conflicting,
        on_interval,
    )


def pool_planned(
    shard: NDArray[Any],
    values: NDArray[Any],
    unscored: NDArray[Any],
    group: NDArray[Any] | None,
    worker: NDArray[np.uint64] | Workers,
    provenance: Provenances | None,
    name_of: Callable[[int], str],
    plan: Plan,
    settings: Settings,
    conflicting: ShardSet,
    on_interval: OnInterval | None = None,
) -> Result:
    """As `pool_counted`, but `group` has one value for each report."""
    counted = ShardSet.of_sorted(shard)
    missing = counted.complement(plan.total_shards)
    if not len(shard):
        return Result(coverage=0.0, rollout_coverage=0.0, counted=counted, missing=missing)
    shard, values = np.asarray(shard, np.int64), np.asarray(values, float)
    unscored = np.asarray(unscored, float)
    workers = worker if isinstance(worker, Workers) else Workers(np.ascontiguousarray(worker))
    with np.errstate(over="ignore", under="ignore"):
        listed = None
        if provenance is not None:
            draws = Draws(provenance, values[:, :, 2].max(axis=1), unscored, list(plan.metrics or [""]))
            listed = Listed(draws, workers, settings)
        figures, named, intervals = _pool_metrics(
            shard, values, unscored, group, workers, listed, plan, settings
        )
        if on_interval:
            for at, interval in intervals.items():
                on_interval(at, interval)
    suspects = {name_of(key) for key in workers.keys[named].tolist() if key}
    doubted = workers.among(settings.doubted)[1] if settings.doubted and not settings.own_scores else []
    lone = {key for one in intervals.values() if one.one_worker for key in one.one_worker.unchecked.tolist()}
    unchecked = listed.names_of(lone, name_of) if listed else set(map(name_of, lone))
    if listed:
        suspects, doubted = suspects | listed.accused(name_of), sorted({*doubted, *listed.doubted()})
    first = structs.asdict(figures[0])
    first["flags"] = first["flags"] | {"conflicting": conflicting, "invalid": _NONE}
    first["coverage"] = len(shard) / plan.total_shards
    return Result(
        **first,
        interval_with_missing=figures[0].interval if _ranges(plan)[0] else None,
        estimator_version=settings.version,
        counted=counted,
        missing=missing,
        short=ShardSet.of_sorted(shard[are_short(values[:, :, 2], unscored)]),
        suspect_workers=sorted(suspects)[:MAX_SUSPECTS],
        doubted_workers=doubted,
        unchecked_workers=sorted(unchecked) or UNSET,
        redrawn=listed.draws.redrawn if listed else {},
        unscored=total_unscored(values[:, :, 2], unscored),
        metrics=dict(zip(plan.metrics, figures, strict=True)) if plan.metrics else {},
    )


def _ranges(plan: Plan) -> list[Range | None]:
    first, *others = plan.metrics.values() if plan.metrics else [None]
    return [first or plan.value_range, *others]


def by_group_order(group: Ints, groups: int) -> Ints:
    return group.astype(np.min_scalar_type(groups)).argsort(kind="stable")  # short keys get a radix sort


def _pool_metrics(
    shard: Ints,
    values: Any,
    unscored: Any,
    group: Ints | None,
    workers: Workers,
    listed: Listed | None,
    plan: Plan,
    settings: Settings,
) -> tuple[list[MetricResult], Mask, dict[int, Interval]]:
    """Each metric's figures, which workers to name, and the intervals behind the figures."""
    values = np.ascontiguousarray(
        values.transpose(1, 2, 0)
    )  # by metric and column, for the processor's cache
    k, n = len(shard), values[:, 2]
    order = slice(None) if group is None else by_group_order(group, len(plan.group_shards))
    groups = Groups(None if group is None else group[order], plan.group_shards, k)
    lacking = unscored[None] if len(n) == 1 else unscored_by_metric(n.T, unscored).T
    is_tested = [at == 0 or name in plan.judged for at, name in enumerate(plan.metrics or [""])]

    reported = values
    values = listed.without_absurd(values, _ranges(plan)) if listed else values

    judges, weighed, tested = {}, {}, []
    for at, ends in enumerate(_ranges(plan)):
        rows, own = order, groups
        if (scored := count(n[at])) < k:
            if not scored:
                continue
            rows = np.arange(k)[order][n[at][order] > 0]
            own = Groups(None if group is None else group[rows], plan.group_shards, scored)
        reports = Reports(rows, shard, values[at], lacking[at], own, workers, ends)
        judges[at] = judges_of(reports, settings, is_tested[at])
        weighed[at] = Weighed(judges[at][0])
        if is_tested[at]:
            tested.append((at, judges[at], weighed[at]))
        if is_tested[at] and at and not ends:
            by_ratio = judges_of(on_log_scale(reports), settings, True)
            tested.append((at, by_ratio, Weighed(by_ratio[0])))
    limits = limits_of_verdict([own for _, own, _ in tested if plan.has_figures or listed], k)
    if listed:
        limits = listed.test_workers(values, weighed, [(at, own) for at, _, own in tested], limits)
    verdict = verdict_of([own for *_, own in tested], k)

    figures, named, intervals = [], np.zeros(len(workers.keys), bool), {}
    for at, own_weighed in weighed.items():
        steps = listed.steps(at, own_weighed.judge.survey, verdict, limits) if listed else (None, None)
        if fitted := fit(own_weighed, verdict, *steps):
            intervals[at] = interval_of(fitted, plan.has_figures)
            if settings.allows_for_one_worker:
                intervals[at].one_worker = OneWorker(fitted, intervals[at].primary)
            if listed:
                listed.allow_for_absurd(at, intervals[at])
    if len(intervals) > 1:
        share_suspects([one for at, one in intervals.items() if is_tested[at]], intervals.values())
    if listed:
        listed.allow_for_suspects(list(intervals.values()))
    for at in range(len(n)):
        found = MetricResult(
            coverage=(judges[at][0].reports.count if at in judges else 0) / plan.total_shards,
            rollout_coverage=rollout_coverage(n[at], lacking[at], plan.total_shards),
        )
        if plan.has_figures and (interval := intervals.get(at)):
            fitted, reports = interval.fit, interval.fit.judge.reports
            if reports.count < k:
                interval.blanks = _blanks(fitted, (n[at] == 0) & ~verdict.false, shard, lacking[at], group)
            is_whole = len(reports.groups.present) == len(groups.present)
            if is_whole := is_whole and (not listed or listed.is_steady):
                interval.neighbours = judges[at], limits
            bound = clip_bound(judges[at], limits, fitted, is_whole)
            plain_mean = _plain_mean(fitted, reported[at])
            found = structs.replace(
                found, clip_bound=bound, plain_mean=plain_mean, **_figures(interval, plan)
            )
            named[reports.worker[accused(interval)]] = True
        figures.append(found)
    return figures, named, intervals


def _plain_mean(fit: Fit, reported: Any) -> float:
    """Of a metric's values as they were reported, with any absurd scores."""
    survey, reports = fit.judge.survey, fit.judge.reports
    x, n = reported[0][reports.rows], reported[2][reports.rows]
    size = (
        survey.size
        if survey.settings.weighting == "shards"
        else reports.rollouts + (np.minimum(n, MAX_N) - reports.n)
    )
    return float(total(size * x) / total(size))


def _blanks(fit: Fit, is_blank: Mask, shard: Ints, ran: Any, group: Ints | None) -> Blanks | None:
    """A size that only makes room needs no witness. One that is absurd, or past the plan, says nothing."""
    survey, present = fit.judge.survey, fit.judge.reports.groups.present
    if survey.settings.rollouts_per_shard or survey.settings.weighting == "shards":
        return None
    at = (is_blank & (ran <= max(survey.max_size, ABSURD_N * survey.cap))).nonzero()[0]
    own = 0 * at if group is None else group[at]
    place = np.where(np.isin(own, present), present.searchsorted(own), len(present))
    return Blanks(shard[at], ran[at], place) if len(at) else None


def _figures(interval: Interval, plan: Plan) -> dict[str, Any]:
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports
    absent_shards = plan.total_shards - int(reports.groups.total(reports.groups.planned))
    absent_groups, fixed = len(plan.group_shards) - len(reports.groups.present), for_these_tasks(interval)
    interval.allow_for_one_worker()
    if not interval.is_bounded:
        interval.allow_for_skew()
    interval.allow_for_lost(interval.scatter_of_lost())
    if is_missing := interval.allow_for_missing(absent_shards, absent_groups):
        fixed.allow_for_missing(absent_shards, absent_groups)
    unknown = total(interval.unknown.share * survey.believed_n * fit.kept) if interval.unknown else 0.0
    is_missing |= bool(unknown)
    groups, low, high, ends = reports.groups, interval.low, interval.high, reports.value_range
    if not ends and (most(-low) > 0 or most(high) > 1):
        ends = reports.range_of_passes(~fit.false)
    if ends:
        low, high = groups.ops.maximum(low, ends[0]), groups.ops.minimum(high, ends[1])

    def shards_of(flagged: Mask) -> ShardSet:
        if not count(flagged):
            return _NONE
        shards = reports.shard[flagged]
        return ShardSet.of_sorted(np.sort(shards) if plan.group_names else shards)

    def holding_estimate(least: float, highest: float) -> Range:
        return min(least, fit.estimate), max(highest, fit.estimate)

    least, highest = groups.of_job(low), groups.of_job(high)
    return {
        "estimate": fit.estimate,
        "stderr": groups.of_job(interval.primary.stderr),
        "interval": holding_estimate(least, highest),
        "interval_these_tasks": holding_estimate(
            max(groups.of_job(fixed.low), least), min(groups.of_job(fixed.high), highest)
        ),
        "other_reading": interval.other_reading,
        "doubts": sorted(interval.doubts.values(), key=lambda doubt: -doubt.below - doubt.above),
        "missing_range": interval.possible[0] if is_missing else None,
        "missing_range_basis": interval.possible[1] if is_missing else None,
        "unbounded": is_missing and interval.possible[1] == "seen",
        "unknown_draws": min(math.ceil(round(unknown, 6)), 2**62),
        "age_correction": fit.age_correction,
        "precision_share": fit.precision_share,
        "precision_cap": precision_cap(fit.judge, HERE) or None,
        "rollouts": int(min(total(survey.believed_n), 2.0**62)),
        "flags": {name: shards_of(mask) for name, mask in flags(interval).items()},
        "by_group": _by_group(interval, plan, low, high) if plan.group_names else {},
    }


def _by_group(interval: Interval, plan: Plan, low: Any, high: Any) -> dict[str, GroupResult]:
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports
    groups, primary = reports.groups, interval.primary
    rollouts: Any = np.ones(len(plan.group_shards))
    if not survey.settings.equal_groups:
        planned = groups.planned * mean_size(survey, fit.kept, survey.size)
        rollouts = plan.group_shards * (groups.total(planned) / groups.total(groups.planned))
        rollouts[groups.present] = planned
    shares = rollouts / total(rollouts)
    means = np.clip(fit.means, -groups.max(-reports.x), groups.max(reports.x))
    if fit.correction:
        means = np.clip(means + fit.correction.of_group, *reports.evident_range or (-np.inf, np.inf))
    scored = np.round(groups.sum(reports.n / (reports.n + reports.unscored)) / groups.planned, 12)
    stderr, low, high, unknown = map(groups.of_groups, (primary.stderr, low, high, primary.unknown))
    table = np.zeros((8, len(shares)))
    figures = (
        means,
        stderr,
        np.minimum(low, means),
        np.maximum(high, means),
        groups.counts / groups.planned,
        scored,
    )
    table[:7, groups.present] = np.array([*figures, unknown < 1]).reshape(7, -1)
    table[7] = shares
    return {
        name: GroupResult(
            estimate=mean if is_known else None,
            stderr=error if is_known else None,
            interval=(least, highest) if is_known else None,
            coverage=coverage,
            rollout_coverage=scored,
            share=share,
        )
        for name, mean, error, least, highest, coverage, scored, is_known, share in zip(
            plan.group_names, *table.tolist(), strict=True
        )
    }
