"""The wider margin on the long side of a skewed score.

A sample that has missed its tail has a low mean and a small spread at once, so Student's t misses that way.
If the mean of k shards has the skewness g, the margin on that side is multiplied by

    1 + clip(12 * (g ** 2 - 0.008 - 6 / k ** 2), 0, 1.25).
"""

import math

import numpy as np

from clippool.pooling.estimator import Fit
from clippool.pooling.reports import HUGE, TINY, Z_975, Floats, Ints, most, total
from clippool.pooling.sampling_error import Reading, t_975
from clippool.pooling.survey import HERE, fade

GROWTH, MAX_GROWTH = 12.0, 1.25  # of the margin: for each unit of the mean's squared skewness, and in all
BY_CHANCE = 6.0  # over the squared number of shards: that squared skewness, on normal scores
MILD = 0.008  # so much of it costs Student's t no coverage
SKEWED, MIN_VARIATION = 0.7, 0.3  # a job's skewness, and its groups' squared coefficient of variation
SMALL_GROUP, FEW_SHARDS = 30.0, 10.0
SURELY = 0.9  # of a limit, which rounding cannot bridge
MIN_ROOT = 0.2  # the approximation of a gamma quantile fails below it


def skewed_ends(fit: Fit, primary: Reading) -> tuple[Floats, Floats]:
    """For every group and then the job. Each is the mean itself where that side needs no more room."""
    groups, settings = fit.judge.reports.groups, fit.judge.survey.settings
    if settings.is_look or settings.weighting == "precision":
        return primary.mean, primary.mean  # a look makes its own room for tasks not yet met
    ops, shards = groups.ops, 1 / groups.ops.maximum(groups.sum(primary.parts * primary.parts), 1e-12)
    error = ops.sqrt(groups.sum(primary.terms * primary.terms))
    scaled = primary.terms / groups.each(error + TINY)
    skew, freedom = groups.sum(scaled * scaled * scaled), shards - 1
    if groups.several:
        of_job = primary.planned * error
        of_job = of_job / (math.sqrt(total(of_job * of_job)) + TINY)
        skew = np.append(skew, total(skew * of_job * of_job * of_job))
        if total(shards) < FEW_SHARDS * len(shards):  # such groups take the skew into their means
            terms = groups.each(primary.planned) * primary.parts * (fit.judge.reports.x - primary.mean[-1])
            terms = terms / (math.sqrt(total(terms * terms)) + TINY)
            skew[-1] = max(skew[-1], total(terms * terms * terms), key=abs)
        freedom = np.append(freedom, total(np.maximum(freedom, 0)))
        shards = np.append(shards, 1 / (total(np.square(of_job * of_job) / shards) + TINY))
    growth = ops.minimum(
        GROWTH * ops.maximum(skew * skew - MILD - BY_CHANCE / (shards * shards), 0.0), MAX_GROWTH
    )
    room = (growth > 0) * (1 + growth) * ops.minimum(t_975(freedom) * primary.stderr, primary.margin)
    below, above = room * (skew < 0), room * (skew > 0)
    if groups.several:
        way, borrowed = _borrowed(fit, primary, shards[:-1])
        own = above if way > 0 else below
        own[:-1] = np.maximum(own[:-1], borrowed)
        if settings.equal_groups:
            # A small group that has most of the job's error passes its own room on.
            portion = primary.planned * primary.planned / shards[:-1]
            say = primary.planned * np.square(portion / total(portion)) * fade(shards[:-1], SMALL_GROUP, 2.0)
            reports = fit.judge.reports
            ends = reports.value_range or reports.range_of_passes(fit.kept > 0) or (-HUGE, HUGE)
            for own, end in zip((below, above), ends, strict=True):
                passed = np.minimum(np.maximum(own, primary.margin), np.abs(end - primary.mean))
                own[-1] = max(own[-1], most(say * passed[:-1]))
    return primary.mean - below, primary.mean + above


def needs_no_room(group: Ints, weights: Floats, x: Floats) -> bool:
    """Whether `skewed_ends` is sure to add nothing for these scores, in groups that weigh by their size.

    That is far quicker to see than to pool them. The job's mean is no more skewed than some group's.
    """
    weight, counts = np.bincount(group, weights), np.bincount(group)
    x = (x - x[0]) / (np.ptp(x) + TINY)
    terms = weights * (x - (np.bincount(group, weights * x) / (weight + TINY))[group])
    squares, cubes = np.bincount(group, terms * terms), np.bincount(group, terms * terms * terms)
    apart, weights = x - total(weights * x) / total(weights), weights / total(weights)
    is_mild = (cubes * cubes < SURELY * MILD * squares * squares * squares) & (
        squares > 1e-12 * weight * weight
    )
    is_large = weight * weight > SMALL_GROUP * np.bincount(group, np.square(weights * total(weight)))
    skew = total(weights * apart * apart * apart) / (total(weights * apart * apart) ** 1.5 + TINY)
    return bool((is_mild & is_large)[counts > 0].all()) and abs(skew) < SURELY * SKEWED


def _borrowed(fit: Fit, primary: Reading, shards: Floats) -> tuple[float, Floats]:
    """The job's long side, and each small group's room there: a few shards do not show their own skew.

    Measured from the job's short end, each group is taken for a gamma sample of the shape that all show.
    """
    groups, weights = fit.judge.reports.groups, fit.kept / total(fit.kept)
    x = fit.judge.survey.offset * (fit.kept > 0)
    apart = (x - total(weights * x)) * (fit.kept > 0)
    apart = apart / (math.sqrt(total(weights * apart * apart)) + TINY)
    if abs(skew := total(weights * apart * apart * apart)) < SKEWED:
        return 1.0, 0.0
    way = math.copysign(1.0, skew)
    level = groups.sum(primary.parts * (way * x + most(-way * x[fit.kept > 0])))
    degrees = (shards - 1) * (shards >= 1.01) * (level > fit.judge.survey.noise[HERE])
    relative = np.minimum(np.sqrt(primary.scatter) / (level + TINY), 1.0)
    variation = total(degrees * shards * relative * relative) / (
        total(degrees * (1 - relative * relative)) + 1
    )
    if variation < MIN_VARIATION:
        return way, 0.0
    ninth = variation / (9 * shards)  # Wilson and Hilferty's cube root
    root = np.maximum(1 - ninth - Z_975 * np.sqrt(ninth), MIN_ROOT)
    return way, level * (1 / (root * root * root) - 1) * fade(shards, SMALL_GROUP, 2.0) * (degrees > 0)
