"""Shards and rollouts that gave no score. They may be the failing ones, so may lie anywhere in the range."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.result import RangeBasis
from clippool.pooling.doubt import Interval
from clippool.pooling.estimator import Fit
from clippool.pooling.reports import Range
from clippool.pooling.spans import Floats, every, some, total, with_job


def rollout_coverage(n: NDArray[Any], unscored: NDArray[Any] | None, total_shards: int) -> float:
    """`coverage`, with each counted shard worth only the share of its rollouts that gave a score.

    >>> rollout_coverage(np.array([2, 2, 5]), np.array([3, 3, 0]), 4)
    0.45
    """
    if unscored is None or not some(unscored):
        return len(n) / total_shards
    short = unscored > 0
    # Summed exactly by sorting first, so that the order of the reports cannot tip a job across its minimum.
    lost = total(np.sort(unscored[short] / (n[short].astype(float) + unscored[short])))
    return round(float(len(n) - lost) / total_shards, 12)


def widen(interval: Interval, absent_shards: int) -> tuple[Floats, Floats, Range, RangeBasis] | None:
    """The ends of each group's interval and the job's, and the range that the missing are taken to lie in.

    `absent_shards` are planned, but in no group that has a score. Returns None if nothing is missing.
    """
    fit, weights = interval.fit, interval.weights
    survey, reports, groups = fit.fence.survey, fit.fence.survey.reports, fit.fence.survey.reports.groups
    missing, counted = reports.planned - groups.counts, groups.sum(survey.size)
    # A group whose every worker was cut has no evidence of its own.
    all_cut, has_unscored = groups.max(fit.kept.here) < 1e-6, some(reports.unscored)
    if not (absent_shards or some(missing) or has_unscored or some(all_cut)):
        return None

    basis: RangeBasis
    ends, basis = (reports.value_range, "declared") if reports.value_range else _undeclared_range(fit)
    if fit.fence.settings.rollouts_per_shard:
        size = np.array([survey.size_cap])
    else:
        size = groups.max(np.where(reports.rollouts <= survey.size_cap, survey.size, 1.0))
        size = np.maximum(size, fit.shares.rollouts / reports.planned)
    gone = np.where(all_cut, 1.0, missing * size / (missing * size + counted))
    share, means, ends_column = fit.shares.of_job, interval.chance.mean, np.array(ends)[:, None]

    # Each row is one end of the interval.
    moved = gone * (ends_column - means[:-1])
    if has_unscored:
        unscored = weights * reports.unscored / (reports.n + reports.unscored)
        unscored /= groups.each(np.maximum(groups.sum(weights), 1e-300))
        moved += (1 - gone) * groups.sum(unscored * (ends_column - reports.x))
    beyond = (np.array([interval.low, interval.high]) - means) * (1 - with_job(gone, total(share * gone)))
    reached = means + beyond + np.concatenate([moved, total(share * moved)[:, None]], axis=1)
    if absent_shards:
        absent = absent_shards * size.max()
        reached[:, -1] += absent / (absent + total(fit.shares.rollouts)) * (ends - reached[:, -1])
    return np.minimum(reached[0], interval.low), np.maximum(reached[1], interval.high), ends, basis


def _undeclared_range(fit: Fit) -> tuple[Range, RangeBasis]:
    reports, uncut = fit.fence.survey.reports, fit.kept.here >= fit.kept.here.max() / 2
    least, most = float(reports.x[uncut].min()), float(reports.x[uncut].max())
    are_grades = least >= 0 and 0.5 < most <= 1  # or rounded rates
    if are_grades or every(reports.are_pass_rates()[uncut]):
        return (0.0, 1.0), "evident"
    return (least, most), "seen"
