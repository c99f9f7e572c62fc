"""Turn a job's counted reports into its result.

The result's bits depend on neither the order of arrival nor the processor: sums run in the order of the
shards, and use only operations that IEEE 754 rounds exactly.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from clippool.model.result import Doubt, GroupResult, MetricResult, Result
from clippool.model.shardset import ShardSet
from clippool.model.spec import Assignment, Spec, Weighting
from clippool.pooling.doubt import Interval
from clippool.pooling.estimator import Fit, clip_bound, fit
from clippool.pooling.missing import rollout_coverage, widen
from clippool.pooling.precision import CAP_HEADROOM, NO_CLAIM
from clippool.pooling.reports import MAX_N, Range, Reports, Settings, Workers
from clippool.pooling.spans import HI, HUGE, LO, MID, Floats, Ints, Mask, every, total
from clippool.pooling.verdicts import accused, flags, verdicts

# Raise it with any change that alters a result's bits: `clippool verify` recomputes stored results.
ESTIMATOR_VERSION = 2

MAX_SUSPECTS = 1000
_NONE = ShardSet()


class Plan(Struct, frozen=True):
    total_shards: int
    group_names: Sequence[str]  # empty for a job with no groups
    group_shards: Ints  # planned for each group. Any others are missing, and of no known group.
    metrics: Mapping[str, Range | None] | None
    value_range: Range | None


def arguments_of(spec: Spec) -> dict[str, Any]:
    """The keywords with which `pool_counted` pools a job of this spec."""
    return {
        "total_shards": spec.shards,
        "group": spec.group_index() if spec.groups else None,
        "group_names": tuple(spec.groups or ()),
        "metrics": spec.metric_ranges,
        "judged": [name for name, metric in (spec.metrics or {}).items() if metric.judge],
        "rollouts_per_shard": spec.rollouts_per_shard,
        "value_range": spec.value_range,
        "weighting": spec.weighting,
        "assignment": spec.assignment,
        "own_scores": spec.own_scores,
    }


def pool_counted(
    shard: NDArray[Any],
    values: NDArray[Any],
    worker: NDArray[np.uint64],
    name_of: Callable[[int], str],
    *,
    total_shards: int,
    unscored: NDArray[Any] | None = None,
    group: NDArray[Any] | None = None,
    group_names: Sequence[str] = (),
    metrics: Mapping[str, Range | None] | None = None,
    rollouts_per_shard: int | None = None,
    value_range: Range | None = None,
    weighting: Weighting = "auto",
    assignment: Assignment = "unknown",
    own_scores: bool = False,
    judged: Collection[str] = (),
    conflicting: ShardSet = _NONE,
) -> Result:
    """Pool valid reports, sorted by shard and one per shard. Never raises.

    `values` has the shape (reports, metrics, 3): estimate, precision and n, where an n of 0 is no score for a
    metric after the first. Worker key 0 is anonymous. `group` indexes `group_names`, for every planned shard.
    """
    planned, of_report = np.array([total_shards]), None
    if group is not None and len(group_names):
        planned, of_report = np.bincount(group, minlength=len(group_names)), group[shard]
    plan = Plan(total_shards, () if of_report is None else tuple(group_names), planned, metrics, value_range)
    settings = Settings(rollouts_per_shard, weighting, assignment, own_scores, frozenset(judged))
    return pool_planned(shard, values, unscored, of_report, worker, name_of, plan, settings, conflicting)


def pool_planned(
    shard: NDArray[Any],
    values: NDArray[Any],
    unscored: NDArray[Any] | None,
    group: NDArray[Any] | None,
    worker: NDArray[np.uint64],
    name_of: Callable[[int], str],
    plan: Plan,
    settings: Settings,
    conflicting: ShardSet,
) -> Result:
    """As `pool_counted`, but `group` has one value for each report."""
    counted, count = ShardSet.of_sorted(shard), len(shard)
    missing = counted.complement(plan.total_shards)
    if not count:
        return Result(coverage=0.0, rollout_coverage=0.0, counted=counted, missing=missing)

    shard, values = np.asarray(shard, np.int64), np.asarray(values, float)
    lost = np.zeros(count) if unscored is None else np.asarray(unscored, float)
    rows = np.arange(count) if group is None else group.argsort(kind="stable")
    group = np.zeros(count, np.int64) if group is None else np.asarray(group, np.int64)
    workers = Workers.number(np.ascontiguousarray(worker))
    ranges: list[Range | None] = list(plan.metrics.values()) if plan.metrics else [None]
    ranges[0] = ranges[0] or plan.value_range

    def laid_out(rows: Ints, columns: Floats, ends: Range | None) -> Reports:
        return Reports(rows, shard, columns, lost, group, plan.group_shards, workers, ends)

    scored = {0: laid_out(rows, values[:, 0], ranges[0])}
    for index in range(1, len(ranges)):
        if len(own := rows[values[:, index, 2][rows] > 0]):
            scored[index] = laid_out(own, values[:, index], ranges[index])
    job = scored[0] if len(scored) == 1 else laid_out(rows, values.max(axis=1), None)

    figures = [MetricResult(coverage=0.0, rollout_coverage=0.0)] * len(ranges)
    named = np.zeros(len(workers.keys), bool)
    with np.errstate(over="ignore", under="ignore"):
        fits = fit(list(scored.values()), settings, job, by_ratio=len(ranges) > 1)
        for index, fitted in zip(scored, fits, strict=True):
            if len(scored[index].present) < len(
                job.present
            ):  # a new report could give a group its first score
                fitted.estimate[[LO, HI]] = -HUGE, HUGE
            figures[index], of_liars = _figures(fitted, plan)
            named[scored[index].worker[of_liars]] = True

    first = structs.asdict(figures[0])
    first["flags"] = first["flags"] | {"conflicting": conflicting, "invalid": ShardSet()}
    return Result(
        **first,
        interval_with_missing=figures[0].interval if ranges[0] else None,
        estimator_version=ESTIMATOR_VERSION,
        counted=counted,
        missing=missing,
        suspect_workers=sorted(name_of(key) for key in workers.keys[named].tolist() if key)[:MAX_SUSPECTS],
        unscored=int(min(lost.sum(), 2.0**62)),
        metrics=dict(zip(plan.metrics, figures, strict=True)) if plan.metrics else {},
    )


def _figures(fit: Fit, plan: Plan) -> tuple[MetricResult, Mask]:
    """And which reports' workers to name."""
    survey, reports = fit.fence.survey, fit.fence.survey.reports
    judged = verdicts(fit)
    interval = Interval(fit, judged)
    low, high, doubts = interval.low, interval.high, list(interval.doubts.values())
    missing_range = basis = None
    if widened := widen(interval, plan.total_shards - int(reports.planned.sum())):
        low, high, missing_range, basis = widened
        doubts.append(
            Doubt("missing", float(interval.low[-1] - low[-1]), float(high[-1] - interval.high[-1]))
        )
    ends = reports.value_range
    if not ends and (low.min() < 0 or high.max() > 1) and every(reports.are_pass_rates()):
        ends = 0.0, 1.0
    if ends:
        low, high = np.maximum(low, ends[0]), np.minimum(high, ends[1])

    def shards_of(flagged: Mask) -> ShardSet:
        shards = reports.shard[flagged]
        shards.sort()
        return ShardSet.of_sorted(shards)

    flagged = flags(fit, judged) | {"undecided": interval.undecided}
    claim, n = float(fit.high_claim.max()), np.minimum(reports.n + reports.unscored, 1e200)
    n_cap = survey.size_cap
    if fit.fence.settings.weighting == "shards":
        n, n_cap = survey.size, MAX_N
    figures = MetricResult(
        estimate=float(fit.estimate[MID]),
        stderr=float(interval.chance.stderr[-1]),
        interval=(float(low[-1]), float(high[-1])),
        other_reading=interval.other_reading,
        doubts=sorted(doubts, key=lambda doubt: -doubt.below - doubt.above),
        missing_range=missing_range,
        missing_range_basis=basis,
        clip_bound=clip_bound(fit),
        plain_mean=float(total(n * reports.x) / total(n)),
        precision_share=fit.precision_share,
        precision_cap=CAP_HEADROOM * claim if claim > NO_CLAIM else None,
        coverage=reports.count / plan.total_shards,
        rollout_coverage=rollout_coverage(reports.n, reports.unscored, plan.total_shards),
        rollouts=int(min(total(np.minimum(reports.n, n_cap)), 2.0**62)),
        flags={name: shards_of(mask) for name, mask in flagged.items()},
        by_group=_by_group(fit, plan, interval.chance.stderr, low, high) if plan.group_names else {},
    )
    workers_differ = "workers_differ" in interval.doubts or bool(interval.excused.any())
    return figures, accused(fit, judged, workers_differ) | interval.outvoting


def _by_group(fit: Fit, plan: Plan, stderr: Floats, low: Floats, high: Floats) -> dict[str, GroupResult]:
    reports, groups = fit.fence.survey.reports, fit.fence.survey.reports.groups
    rollouts = plan.group_shards * (total(fit.shares.rollouts) / reports.planned.sum())
    rollouts[reports.present] = fit.shares.rollouts
    shares = (rollouts / total(rollouts)).tolist()
    found = [GroupResult(coverage=0.0, rollout_coverage=0.0, share=share) for share in shares]
    means = fit.means.clip(groups.min(reports.x), groups.max(reports.x))
    for place, (index, own) in enumerate(zip(reports.present.tolist(), groups.slices, strict=True)):
        planned = int(reports.planned[place])
        found[index] = GroupResult(
            estimate=float(means[place]),
            stderr=float(stderr[place]),
            interval=(float(low[place]), float(high[place])),
            coverage=(own.stop - own.start) / planned,
            rollout_coverage=rollout_coverage(reports.n[own], reports.unscored[own], planned),
            share=shares[index],
        )
    return dict(zip(plan.group_names, found, strict=True))
