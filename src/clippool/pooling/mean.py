"""Step 5: each group's weighted mean, their mean by planned shares, and how far one report can move it."""

import numpy as np
from msgspec import Struct

from clippool.model.limits import MAX_ESTIMATE
from clippool.pooling.fence import FENCE_END, Fence
from clippool.pooling.spans import HI, LO, MID, Floats, Mask, Span, every, some, total
from clippool.pooling.survey import Survey
from clippool.pooling.trust import Trust


class Kept:
    """The share of its weight that each report keeps, here and on neighbours."""

    def __init__(self, fence: Fence, trust: Trust, excused: Mask) -> None:
        reports = self.reports = fence.survey.reports
        worker, least, most = reports.worker, fence.keep[LO], fence.keep_in_suite[HI]
        self.trust = trust.level[MID].take(worker)
        self.here = self.if_broken = fence.keep[MID] * self.trust
        if some(excused):
            in_suite = fence.keep_in_suite[MID] * trust.in_suite[MID].take(worker)
            self.here = np.maximum(self.here, excused * in_suite)
        highest = (trust.in_suite if fence.settings.assignment == "unknown" else trust.level)[HI]
        self.low, self.high = least * trust.level[LO].take(worker), most * highest.take(worker)
        # What the reports of the two touched workers can lose or regain beyond that.
        self.losing = least * np.maximum(trust.level[LO] - trust.if_losing, 0.0).take(worker)
        self.gaining = least * np.maximum(trust.level[LO] - trust.if_gaining, 0.0).take(worker)
        self.regained = most * np.maximum(trust.if_touched - highest, 0.0).take(worker)

    def slack(self, terms: Floats) -> float:
        """The most that changes in what is kept can move the sum of these terms, each times its share."""
        loser, gainer = (
            np.bincount(self.reports.worker, np.maximum(lost, self.regained) * terms).max()
            for lost in (self.losing, self.gaining)
        )
        return float(total((self.high - self.low) * terms) + loser + gainer)


class Shares(Struct, frozen=True):
    rollouts: Floats  # planned for each group
    of_job: Floats
    slack: Floats  # the most that one report changes a group's rollouts, over the job's


def planned_shares(survey: Survey) -> Shares:
    """A group's planned shards times the mean size of those counted. A clipped n says nothing of that."""
    reports, groups, cap = survey.reports, survey.reports.groups, survey.size_cap
    believed = reports.rollouts <= cap
    count = groups.count(believed)
    mean = np.where(count > 0, groups.sum(survey.size * believed) / np.maximum(count, 1), cap)
    rollouts = reports.planned * mean
    if len(groups) == 1:
        return Shares(rollouts, np.ones(1), np.zeros(1))
    whole = total(rollouts)
    smallest, largest = groups.min(survey.size), groups.max(survey.size)
    leverage = reports.planned / np.maximum(count - 1, 1)
    replaced = leverage * np.maximum(cap - smallest, largest - 1)
    struck_off = mean + leverage * (largest - smallest)  # where the plan is read from the reports
    change = np.maximum(replaced, struck_off)
    change = np.maximum(change, rollouts * (groups.counts == 1))
    return Shares(rollouts, rollouts / whole, change / np.maximum(whole - np.minimum(change, rollouts), 1))


def group_means(survey: Survey, weights: Floats) -> tuple[Floats, Floats]:
    """And each group's total weight. Offsets are summed, so that a large common part costs no digits."""
    groups = survey.reports.groups
    weight = groups.sum(weights)
    return survey.centre[MID] + groups.sum(weights * survey.offset) / (weight + (weight == 0)), weight


def combined(means: Floats, shares: Shares) -> float:
    return float(means[0] + (total(shares.of_job * (means - means[0])) if len(means) > 1 else 0.0))


def mean_span(
    survey: Survey,
    shares: Shares,
    kept: Kept,
    full: Span | list[Floats],
    max_pull: Floats,
    max_weight: float,
    reach: Floats,
) -> tuple[Span, Floats]:
    """The span of the job's mean, and each group's mean.

    `full` is each report's weight before any is cut. No report pulls on its group's centre
    by more than `max_pull`, weighs more than `max_weight`, or has any weight past `FENCE_END` times `reach`.
    With residuals u about a group's mean and a neighbour's weights v, that mean moves by sum(v u) / sum(v).
    """
    reports, groups, cells = survey.reports, survey.reports.groups, survey.reports.cells
    weights, low, high = full[MID] * kept.here, full[LO] * kept.low, full[HI] * kept.high
    losing, gaining, regained = full[LO] * kept.losing, full[LO] * kept.gaining, full[HI] * kept.regained
    means, weight = group_means(survey, weights)
    estimate = combined(means, shares)
    left = low - losing

    # The weight that is sure to remain in each group, after the worst loser and the worst gainer.
    sure = groups.sum(low) - groups.max(reports.cell_sum(losing).take(reports.cell) + left)
    sure -= cells.max(reports.cell_sum(gaining))
    steady = sure > np.minimum(weight / 8, 1e-6 * weight + 4)
    leverage = shares.of_job / np.where(steady, sure, np.inf)
    residual = (survey.offset - groups.each(means - survey.centre[MID])) * groups.each(leverage)
    above = np.maximum(residual, 0.0)
    below, more, less = above - residual, high - weights, weights - low
    ends = reports.value_range or (-MAX_ESTIMATE, MAX_ESTIMATE)

    def farthest(side: int, helps: Floats, hinders: Floats) -> float:
        moved = total(more * helps + less * hinders)
        restored = regained * helps
        loser = np.bincount(reports.worker, losing * hinders + restored).take(reports.worker) + left * hinders
        gainer = np.bincount(reports.worker, gaining * hinders + restored)
        centre = side * (survey.centre[MID + side] - means)
        new = leverage * (max_pull + max_weight * np.maximum(centre, 0.0))
        if not every(steady):
            # Little weight is sure to remain. The mean still lies among the reports, and within the fence.
            anywhere = np.minimum(centre + FENCE_END * reach, side * (ends[side > 0] - means)) * ~steady
            among_reports = np.minimum(groups.max(side * reports.x) - side * means, anywhere) * ~steady
            moved += total(shares.of_job * among_reports)
            new = np.maximum(new, shares.of_job * (anywhere - among_reports))
        return float(moved + loser.max() + gainer.max() + new.max())

    fall = farthest(-1, below, above)
    rise = farthest(1, above, below)
    reshared = 0.0
    if len(groups) > 1:  # the changed group's share moves too, with its mean size
        apart = np.abs(means - estimate) + max(fall, rise) * (1 + 1 / shares.of_job)
        reshared = (shares.slack * apart).max()
    lowest, highest = max(estimate - fall - reshared, ends[0]), min(estimate + rise + reshared, ends[1])
    return np.array([lowest, estimate, highest]), means
