"""`clip_bound`: the most that removing or replacing one report can move the estimate.

Steps 1 to 4 are run with strict and with lenient thresholds, which gives the least and the most weight that
each other report can have on a neighbour. The rest is arithmetic on a weighted mean. `docs/estimator.md` has
the proof.
"""

import math
from functools import reduce
from typing import NamedTuple

import numpy as np

from clippool.model.limits import MAX_ESTIMATE
from clippool.pooling import precision
from clippool.pooling.mean import mean_of
from clippool.pooling.reports import WITNESSES, Floats, total
from clippool.pooling.survey import LENIENT, STRICT, Survey
from clippool.pooling.trust import FENCE_END, Judge


class Limits(NamedTuple):
    """The least and the most that is kept on a neighbour, and then by the two workers that it touches."""

    low: Floats
    high: Floats
    if_losing: Floats  # the least
    if_gaining: Floats  # the least
    if_touched: Floats  # the most


def limits_of_verdict(tested: list[list[Judge]], reports: int) -> tuple[Limits, Floats, Floats]:
    """Of the trust in each worker. Then which of the job's reports are surely, and possibly, not absurd."""
    trusts, allowed = [Limits(1.0, 1.0, 1.0, 1.0, 1.0)], np.ones((2, reports), bool)
    for judges in tested:
        own = [_trust(judge) for judge in judges]
        joins = np.minimum, np.maximum, np.minimum, np.minimum, np.maximum
        trusts.append(Limits(*map(reduce, joins, zip(*own, strict=True))))
        rows, sides = judges[0].reports.rows, ((STRICT, np.logical_and), (LENIENT, np.logical_or))
        for row, (side, join) in zip(allowed, sides, strict=True):
            row[rows] &= reduce(join, (_allowed(judge, side) for judge in judges))
    least = (reduce(np.minimum, own) for own in zip(*trusts[len(tested) > 0 :], strict=True))
    return Limits(*least), allowed[0], allowed[1]


def _trust(judge: Judge) -> Limits:
    low = judge.trust(STRICT)
    losing, gaining = (np.minimum(low, own) for own in judge.trust_if_touched())
    if judge.survey.settings.assignment == "unknown":  # step 5 may excuse anyone
        return Limits(low, 1.0, losing, gaining, 1.0)
    return Limits(low, judge.trust(LENIENT), losing, gaining, judge.leaning(LENIENT, is_touched=True))


def _allowed(judge: Judge, side: int) -> Floats:
    return True if (found := judge.absurd[side]) is None else ~found


def clip_bound(
    judges: list[Judge], verdict: tuple[Limits, Floats, Floats], estimate: float, is_whole: bool
) -> float | None:
    """Unless `is_whole`, some group has reports but no score, and one report could give it any."""
    reports, ends = judges[0].reports, judges[0].reports.value_range
    is_limited = is_whole and reports.count >= WITNESSES
    if not ends and (not is_limited or judges[0].survey.settings.own_scores):
        return None
    low, high = ends or (-MAX_ESTIMATE, MAX_ESTIMATE)
    bound = max(high - estimate, estimate - low)
    if is_limited:
        bound = min(bound, max(_move(judge, *verdict, estimate) for judge in judges))
    return float(bound * (1 + 1e-9) + 1e-12 * abs(estimate) + 1e-140)  # for rounding


def _move(judge: Judge, trust: Limits, surely: Floats, possibly: Floats, estimate: float) -> float:
    """Among the neighbours that have this judge's layout."""
    survey, reports, settings = judge.survey, judge.reports, judge.survey.settings
    fence = judge.fence[LENIENT]
    if settings.assignment == "unknown":
        fence = max(fence, judge.suite_fence(LENIENT))
    least = judge.within(judge.fence[STRICT], STRICT) * (surely[reports.rows] & _allowed(judge, STRICT))
    most = judge.within(fence, LENIENT) * (possibly[reports.rows] & _allowed(judge, LENIENT))
    kept = Limits(
        *(
            keep * reports.each(own)
            for keep, own in zip((least, most, least, least, most), trust, strict=True)
        )
    )

    # A new report's size times its offset is at most `pull`, as d * fade(d, fence, 2) is at most the fence.
    per_distance, reach = survey.max_size / math.sqrt(min(survey.cap, survey.max_size)), FENCE_END * fence
    if ends := reports.value_range:
        reach = min(reach, ends[1] - ends[0])
    pull, target = min(per_distance * fence, survey.max_size * reach), estimate - survey.centre
    if settings.weighting != "precision":
        by_size, move = _span(survey, kept, survey.size, survey.size, survey.max_size, pull, reach)
        if settings.weighting == "shards" or settings.own_scores or not precision.may_help(judge, LENIENT):
            return abs(by_size - target) + move

    cap = max(precision.precision_cap(judge, LENIENT), 1e-120)
    lightest, heaviest = (survey.size * precision.clipped(judge, side) for side in (STRICT, LENIENT))
    pull *= cap
    if settings.weighting == "auto":
        pull = min(pull, per_distance * precision.OWN_ERRORS * math.sqrt(cap))
    precise, precise_move = _span(survey, kept, lightest, heaviest, survey.max_size * cap, pull, reach)
    if settings.weighting == "precision":
        return abs(precise - target) + precise_move
    gap = precision.max_gap(judge, LENIENT)
    if abs(precise - by_size) - precise_move - move > gap:  # P is surely too far off to be used
        return abs(by_size - target) + move
    return max(
        abs(by_size - target) + move,
        min(abs(precise - target) + precise_move, abs(by_size - target) + move + gap),
    )


def _span(
    survey: Survey, kept: Limits, least: Floats, most: Floats, heaviest: float, pull: float, reach: float
) -> tuple[float, float]:
    """A mean, and how far from it a neighbour's can be.

    Each report's full weight is from `least` to `most`. A new one weighs up to `heaviest`, and lies within
    `reach` of the neighbour's centre. With residuals u about a group's mean under weights v, other weights
    v' move that mean by sum((v' - v) u) / sum(v').
    """
    reports, groups = survey.reports, survey.reports.groups
    middle = (kept.low + kept.high) / 2
    mean, base = mean_of(survey, middle, least), least * middle
    anywhere = abs(mean.of_job) + survey.shift + reach
    low, high = least * kept.low, most * kept.high
    # What each report can lose or regain beyond that, if its worker is one of the two.
    losing, gaining = low - least * kept.if_losing, low - least * kept.if_gaining
    regained = most * kept.if_touched - high

    def sure(weights: Floats, losing: Floats) -> Floats:
        """What remains in each group, whichever report changes. A gainer loses no more than a loser."""
        at_risk = np.minimum(groups.sum(losing), 2 * reports.worker_sum(losing).max())
        return groups.sum(weights) - at_risk - groups.max(weights - losing)

    weight = sure(low, losing)
    is_steady, planned, change = weight > 1e-6 * mean.weight, 1.0, 0.0
    if groups.several:  # the changed group's share moves with its mean size, and with a plan that is implied
        is_steady &= sure(kept.low, kept.low - kept.if_losing) >= 1
        resized = groups.planned * (survey.max_size - 1) / np.maximum(groups.counts - 1, 1)
        planned, change = survey.planned, (resized + survey.max_size) * (not survey.settings.equal_groups)
    elif not is_steady:
        return mean.of_job, anywhere
    leverage = (planned + change) / np.where(is_steady, weight, np.inf)
    residual = np.abs(survey.offset - groups.each(mean.of_group)) * groups.each(leverage)
    by_all = total(np.maximum(high - base, base - low) * residual)
    by_loser, by_gainer = (np.maximum(own, regained) * residual for own in (losing, gaining))
    by_removal = (low - losing) * residual
    by_new = leverage * (pull + heaviest * (np.abs(mean.of_group) + survey.shift))
    share = 1.0
    if groups.several:
        # A group that is not steady may lose its share, or have it at any score that could count.
        apart, at_stake = np.abs(mean.of_group - mean.of_job), ~is_steady * planned
        farthest = groups.max(np.abs(survey.offset - mean.of_job) * (kept.if_touched > 0))
        cost, is_open = at_stake * (farthest + apart), groups.max((high > low) | (kept.high > kept.low))
        is_touchable = (losing > 0) | (regained > 0)
        by_all += groups.total(cost * is_open)
        by_loser, by_gainer = (own + groups.each(cost) * is_touchable for own in (by_loser, by_gainer))
        by_new += change * apart + ~is_steady * (planned + change) * (anywhere + apart)
        share = groups.total(planned * mean.known - at_stake * is_open) - groups.most(change + at_stake)
        share -= 2 * reports.worker_sum(groups.each(at_stake) * is_touchable).max()
    by_loser = (reports.each(reports.worker_sum(by_loser)) + by_removal).max()
    moved = float(by_all + by_loser + reports.worker_sum(by_gainer).max() + groups.most(by_new))
    return mean.of_job, min(moved / share, anywhere) if share > 0 else anywhere
