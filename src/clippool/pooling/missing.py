"""Shards and rollouts that gave no score. They may be the failing ones, so may lie anywhere in the range."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.result import RangeBasis
from clippool.pooling.doubt import Interval
from clippool.pooling.reports import Range
from clippool.pooling.spans import Floats, total


def rollout_coverage(n: NDArray[Any], unscored: NDArray[Any] | None, total_shards: int) -> float:
    """`coverage`, with each counted shard worth only the share of its rollouts that gave a score.

    >>> rollout_coverage(np.array([2, 2, 5]), np.array([3, 3, 0]), 4)
    0.45
    """
    if unscored is None or not unscored.any():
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
    all_cut = groups.max(fit.kept.here) < 1e-6
    if not (absent_shards or missing.any() or reports.unscored.any() or all_cut.any()):
        return None

    uncut = fit.kept.here >= fit.kept.here.max() / 2
    least, most = float(reports.x[uncut].min()), float(reports.x[uncut].max())
    basis: RangeBasis
    if reports.value_range:
        ends, basis = reports.value_range, "declared"
    elif reports.are_pass_rates()[uncut].all() or (
        least >= 0 and 0.5 < most <= 1
    ):  # grades, or rounded rates
        ends, basis = (0.0, 1.0), "evident"
    else:
        ends, basis = (least, most), "seen"

    settings = fit.fence.settings
    size = groups.max(np.where(reports.rollouts <= survey.size_cap, survey.size, 1.0))
    size = np.maximum(size, fit.shares.rollouts / reports.planned)
    if settings.rollouts_per_shard:
        size = np.full(len(groups), survey.size_cap)
    gone = np.where(all_cut, 1.0, missing * size / (missing * size + counted))
    absent = absent_shards * size.max() / (absent_shards * size.max() + total(fit.shares.rollouts))
    unscored = weights * reports.unscored / (reports.n + reports.unscored)
    unscored /= groups.each(np.maximum(groups.sum(weights), 1e-300))
    share, means = fit.shares.of_job, interval.chance.mean

    def toward(end: float, bound: Floats) -> Floats:
        moved = gone * (end - means[:-1]) + (1 - gone) * groups.sum(unscored * (end - reports.x))
        beyond = (bound - means) * (1 - np.append(gone, total(share * gone)))
        reached: Floats = means + beyond + np.append(moved, total(share * moved))
        reached[-1] += absent * (end - reached[-1])
        return reached

    low, high = toward(ends[0], interval.low), toward(ends[1], interval.high)
    return np.minimum(low, interval.low), np.maximum(high, interval.high), ends, basis
