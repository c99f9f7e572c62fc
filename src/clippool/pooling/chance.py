"""The sampling error of a weighted mean. Shards are treated as a sample of tasks."""

from typing import Any

import numpy as np
from msgspec import Struct

from clippool.pooling.estimator import Fit
from clippool.pooling.mean import combined, group_means
from clippool.pooling.precision import NO_CLAIM
from clippool.pooling.spans import MID, Floats, total

Z_975 = 1.959963984540054
UNSEEN_ROLLOUTS = 2.0  # where shards tie, the error of their total: 0 passes in 600 is not certainty


class Reading(Struct, frozen=True):
    """The figures under one set of weights. Each array has a value for every group, and then the job's."""

    mean: Floats
    stderr: Floats
    margin: Floats  # half of the 95% interval
    terms: Floats  # each report's part in the error of its group's mean


def t_975(freedom: Any) -> Any:
    """Student's t quantile, to 0.1%."""
    u = 1 / np.maximum(freedom, 1.0)
    return 1.96 + u * (2.372 + u * (2.823 + u * (2.556 + u * (1.210 + u * 1.785))))


def read(fit: Fit, weights: Floats) -> Reading:
    fence, survey, share = fit.fence, fit.fence.survey, fit.shares.of_job
    reports, groups = survey.reports, survey.reports.groups
    means, weight = group_means(survey, weights)
    mean = np.append(means, combined(means, fit.shares))
    weight = np.where(weight > 0, weight, 1.0)
    part = weights / groups.each(weight)
    terms = part * (survey.offset - groups.each(means - survey.centre[MID]))

    def with_job(variances: Floats) -> Floats:
        return np.append(variances, total(share * share * variances))

    if fence.settings.weighting == "precision" and (fit.high_claim > NO_CLAIM).all():
        stderr = np.sqrt(with_job(1 / (fit.high_claim * weight)))  # the fixed-effect model, as asked for
        return Reading(mean, stderr, Z_975 * stderr, terms)

    shards = 1 / np.maximum(groups.sum(part * part), 1e-12)  # Kish's effective number
    squares, alone = terms * terms, shards < 1.01
    seen = groups.sum(squares) * shards / np.maximum(shards - 1, 0.5)
    # A group of one shard that claims no error can only be compared with the others.
    seen += (alone & (survey.claims == 0)) * np.square(means - mean[-1])
    error = np.minimum(survey.error, groups.each(fence.limit[MID])) / survey.heft
    claimed = with_job(groups.sum(np.square(part * error)))
    freedom = np.maximum(shards - 1, 1)
    scatter = with_job(seen)
    portion = share * share * seen / (scatter[-1] or 1.0)
    freedom = np.append(
        freedom, 1 / (total(portion * portion / freedom) or 1 / total(freedom))
    )  # Satterthwaite

    # A sum that one shard dominates is skewed, and one of rare events may have missed them all.
    tails = 2 * np.maximum(groups.max(squares) - 9 * seen / shards, 0.0)
    largest = groups.max(survey.pull * (fit.kept.here > 0))
    unit = np.where(largest > survey.noise[MID], np.minimum(largest, fence.unit[MID]), fence.unit[MID])
    unseen = np.square(UNSEEN_ROLLOUTS * unit * fence.tied[MID] / np.maximum(weight, 1))
    tails, unseen = (np.append(term, (share * share * term).max()) for term in (tails, unseen))

    variance = np.maximum(scatter, claimed)
    rollouts = groups.sum(np.minimum(reports.n, 1e6) - 1)
    within = np.maximum(np.append(rollouts, rollouts.sum()), freedom)
    from_shards = t_975(freedom) * np.sqrt(scatter + tails)
    from_rollouts = t_975(within) * np.sqrt(np.maximum(variance + tails, unseen))
    is_nil = variance <= np.square(1e-13 * mean)
    stderr = np.sqrt(np.where(is_nil, unseen, variance))
    return Reading(mean, stderr, np.maximum(from_shards, from_rollouts), terms)
