"""The sampling error of a weighted mean. Shards are treated as a sample of tasks.

Past the sums over reports, a group is a few numbers. Plain floats work those ten times faster than arrays.
"""

from math import sqrt

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from clippool.pooling.estimator import Fit
from clippool.pooling.mean import combined, group_means
from clippool.pooling.precision import NO_CLAIM
from clippool.pooling.spans import MID, Floats, total, with_job

Z_975 = 1.959963984540054
UNSEEN_ROLLOUTS = 2.0  # where shards tie, the error of their total: 0 passes in 600 is not certainty


class Reading(Struct, frozen=True):
    """The figures under one set of weights. Each array has a value for every group, and then the job's."""

    mean: Floats
    stderr: Floats
    margin: Floats  # half of the 95% interval
    terms: Floats  # each report's part in the error of its group's mean


class Variance(Struct):
    """Of one group's mean, or of the job's."""

    seen: float  # from the scatter of the shards
    claimed: float
    tails: float  # a sum that one shard dominates is skewed,
    unseen: float  # and one of rare events may have missed them all
    freedom: float
    rollout_freedom: float

    def stderr(self, mean: float) -> float:
        variance = max(self.seen, self.claimed)
        return sqrt(self.unseen if variance <= (1e-13 * mean) * (1e-13 * mean) else variance)

    def margin(self) -> float:
        from_shards = t_975(self.freedom) * sqrt(self.seen + self.tails)
        variance = max(max(self.seen, self.claimed) + self.tails, self.unseen)
        return max(from_shards, t_975(max(self.rollout_freedom, self.freedom)) * sqrt(variance))


def t_975(freedom: float) -> float:
    """Student's t quantile, to 0.1%."""
    u = 1 / max(freedom, 1.0)
    return 1.96 + u * (2.372 + u * (2.823 + u * (2.556 + u * (1.210 + u * 1.785))))


class Chance:
    """What all readings of a fit share."""

    def __init__(self, fit: Fit) -> None:
        self.fit, fence, survey, groups = fit, fit.fence, fit.fence.survey, fit.fence.survey.reports.groups
        self.error = np.minimum(survey.error, groups.each(fence.limit[MID])) / survey.heft
        self.rollout_freedom = groups.sum(np.minimum(survey.reports.n, 1e6) - 1)
        self.odd_pull = np.zeros(len(groups))
        if fence.may_tie:
            largest, unit = groups.max(survey.pull * (fit.kept.here > 0)), fence.unit[MID]
            self.odd_pull = np.where(largest > survey.noise[MID], np.minimum(largest, unit), unit)
            self.odd_pull *= UNSEEN_ROLLOUTS * fence.tied[MID]

    def read(self, weights: Floats) -> Reading:
        fit, survey, groups = self.fit, self.fit.fence.survey, self.fit.fence.survey.reports.groups
        means, weight = group_means(survey, weights)
        job_mean, share = combined(means, fit.shares), fit.shares.of_job
        mean, weight = with_job(means, job_mean), weight + (weight == 0)
        part = weights / groups.each(weight)
        terms = part * (survey.offset - groups.each(means - survey.centre[MID]))
        if fit.fence.settings.weighting == "precision" and fit.high_claim.min() > NO_CLAIM:
            fixed = 1 / (fit.high_claim * weight)  # the fixed-effect model, as asked for
            stderr = np.sqrt(with_job(fixed, total(share * share * fixed)))
            return Reading(mean, stderr, Z_975 * stderr, terms)

        squares, claimless = terms * terms, (means - job_mean) * (survey.claims == 0)
        sums = map(groups.sum, (part * part, squares, np.square(part * self.error)))
        columns = *sums, groups.max(squares), claimless, weight
        by_group = np.array([*columns, self.odd_pull, self.rollout_freedom]).T.tolist()
        variances = [_of_group(*figures) for figures in by_group]
        variances.append(_of_job(variances, share))
        stderr = np.array(list(map(Variance.stderr, variances, mean.tolist())))
        return Reading(mean, stderr, np.array(list(map(Variance.margin, variances))), terms)


def _of_group(
    square_parts: float,
    squares: float,
    claimed: float,
    largest_square: float,
    claimless_gap: float,
    weight: float,
    odd_pull: float,
    rollout_freedom: float,
) -> Variance:
    shards = 1 / max(square_parts, 1e-12)  # Kish's effective number
    seen = squares * shards / max(shards - 1, 0.5)
    if shards < 1.01:  # a group of one shard that claims no error can only be compared with the others
        seen += claimless_gap * claimless_gap
    tails, unseen = 2 * max(largest_square - 9 * seen / shards, 0.0), odd_pull / max(weight, 1)
    return Variance(seen, claimed, tails, unseen * unseen, max(shards - 1, 1), rollout_freedom)


def _of_job(groups: list[Variance], share: Floats) -> Variance:
    if len(groups) == 1:
        return groups[0]
    figures = np.array(list(zip(*map(astuple, groups), strict=True)))
    (seen, claimed, tails, unseen), (freedom, rollout_freedom) = share * share * figures[:4], figures[4:]
    portion = seen / (total(seen) or 1.0)
    of_job = 1 / (total(portion * portion / freedom) or 1 / total(freedom))  # Satterthwaite
    return Variance(total(seen), total(claimed), tails.max(), unseen.max(), of_job, rollout_freedom.sum())
