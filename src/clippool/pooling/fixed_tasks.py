"""`interval_these_tasks`: the interval for a fixed benchmark, whose reruns differ only in their rollouts.

With weights w that add up to 1, a range of width R and M rollouts in all,

    margin ** 2 = t ** 2 * sum(w ** 2 / precision) + (3 R / M) ** 2.

The last term allows for outcomes so rare that no rollout had them. The margin never exceeds `interval`'s.
"""

import math
from copy import copy

import numpy as np

from clippool.pooling.interval import Extreme, Interval
from clippool.pooling.reports import Floats, count, most, total
from clippool.pooling.sampling_error import t_975

UNSEEN_ROLLOUTS = 3.0  # no odd rollout in n leaves room for 3 in n
SINGLE = 0.995  # of its group's weight


def for_these_tasks(interval: Interval) -> Interval:
    """A copy whose job-wide ends lack the variance between tasks. It is yet to allow for what is missing."""
    fit, primary, groups = interval.fit, interval.primary, interval.groups
    survey, reports = fit.judge.survey, fit.judge.reports
    if interval.is_bounded and groups.total(groups.planned) == 1:  # it has only its rollouts' error already
        same = copy(interval)
        same.doubts = {}
        same.allow_for_one_worker()
        same.allow_for_lost(interval.scatter_of_lost())
        return same
    margin, share = groups.of_job(primary.margin), groups.each(primary.planned)
    errors = share * primary.parts * survey.error / survey.root
    if fit.shared and count(fit.shared.is_thinned):
        errors = share * primary.parts * fit.shared.errors(survey.error / survey.root)
    variance, claims = total(errors * errors), survey.claimed
    if fit.correction:
        variance += max(total(np.square(share * primary.parts) * fit.correction.noise * (reports.n > 1)), 0.0)
    is_silent = np.zeros(reports.count, bool)
    if claims < reports.count:
        # With no precision, a shard's noise is unknown, unless its several rollouts all pass or all fail.
        is_silent = ~survey.has_claim & ((reports.n < 2) | ~reports.is_at_an_end)
        terms = share * primary.terms * is_silent
        # Its distance from its group's other shards shows it. With none, its group has borrowed a spread.
        is_single = primary.parts > SINGLE
        borrowed = share * np.sqrt(groups.each(primary.scatter)) * is_silent
        terms = np.where(is_single, borrowed, terms / np.maximum(1 - primary.parts, 1 - SINGLE))
        variance, claims = variance + total(terms * terms), claims + count(is_silent)
    ends = reports.value_range or (min(survey.ascending[0], 0.0), max(survey.ascending[-1], 1.0))
    unseen = UNSEEN_ROLLOUTS * (ends[1] - ends[0]) / total(survey.believed_n)
    if groups.several:  # they may be in the group where a rollout counts most
        unseen = UNSEEN_ROLLOUTS * (ends[1] - ends[0]) * most(primary.planned / groups.sum(survey.believed_n))
    square = t_975(claims) * t_975(claims) * variance + unseen * unseen
    # A report that was cut leaves its task's score unknown.
    square += margin * margin * (1 - total(fit.kept) / reports.count)
    narrowed = copy(interval)
    narrowed.doubts, is_narrower = {}, square < margin * margin < math.inf
    own = square if is_narrower else margin * margin

    def side(whole: Floats, by_chance: Floats) -> Floats:
        """What the doubts add stays, beside a margin that has no room for unseen tasks."""
        doubted = groups.ops.maximum(whole - by_chance, 0.0)
        return groups.ops.sqrt(doubted * (doubted + 2 * margin) + own)

    narrowed.low = primary.mean - side(primary.mean - interval.low, primary.below)
    narrowed.high = primary.mean + side(interval.high - primary.mean, primary.above)

    def scatter(extreme: Extreme) -> float:
        """How much the margin grows with the unknown draws and unscored rollouts at that end."""
        between = np.square(extreme.reading.terms) - np.square(primary.terms)
        added = total(share * share * np.where(is_silent, between, np.square(primary.parts) * extreme.noise))
        return math.sqrt(own + t_975(reports.count) * t_975(reports.count) * max(added, 0.0)) - math.sqrt(own)

    narrowed.has_fixed_tasks = is_narrower
    if own < math.inf:
        narrowed.margins = math.sqrt(own), math.sqrt(own)
    narrowed.allow_for_one_worker(narrowed.margins)
    if not is_narrower:  # all of the scatter may be the rollouts'
        narrowed.allow_for_skew()
    if is_narrower and interval.extremes:
        narrowed.allow_for_lost((scatter(interval.extremes[0]), scatter(interval.extremes[1])))
    else:
        narrowed.allow_for_lost(interval.scatter_of_lost())
    return narrowed
