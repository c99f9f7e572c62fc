"""`clip_bound`: the most that removing or replacing one report can move the estimate.

Steps 1 to 4 are run with strict and with lenient thresholds, which gives the least and the most weight that
each other report can have on a neighbour. With residuals u under weights v, the weights v' move a mean by

    sum((v' - v) * u) / sum(v').

The bound takes the worst case of each term. `docs/internals/estimator.md` has the proof.
"""

import math
from functools import reduce
from typing import NamedTuple

import numpy as np

from clippool.model.limits import MAX_ESTIMATE
from clippool.pooling import precision
from clippool.pooling.correction import Sensitivity
from clippool.pooling.estimator import Fit
from clippool.pooling.mean import mean_of, mean_size
from clippool.pooling.passes import dot
from clippool.pooling.reports import WITNESSES, Floats, Mask, count, most, total
from clippool.pooling.survey import LENIENT, STRICT, Survey
from clippool.pooling.trust import FENCE_END, Judge

Pair = tuple[Floats, Floats]


class Limits(NamedTuple):
    """What the tested metrics can find on a neighbour. All but the last two are of the trust in a worker."""

    low: Floats
    if_losing: Floats  # the least, for the worker that loses the changed report
    if_gaining: Floats  # and for the one that gains it
    high: Floats
    if_touched: Floats  # the most, for either of those two
    surely: Floats  # which of the job's reports are not absurd
    possibly: Floats


class _Column(NamedTuple):
    """What a mean is taken of."""

    offset: Floats  # each report's value, from a centre
    shift: float  # how far a neighbour's centre can be
    pull: Floats  # the most of a new report's weight times its offset
    reach: float  # and of its offset alone
    sensitivity: Sensitivity | None = None  # where the values themselves depend on the weights


def limits_of_verdict(tested: list[list[Judge]], reports: int) -> Limits:
    """Each metric may have any of its layouts, and the verdict is the least over the metrics."""
    joins = (np.minimum,) * 3 + (np.maximum, np.maximum, np.minimum, np.maximum)
    by_metric = [
        map(reduce, joins, zip(*(_limits(one, reports) for one in own), strict=True)) for own in tested
    ]
    by_field = zip(*by_metric, strict=True) if tested else [[1.0]] * len(joins)
    return Limits._make(reduce(np.minimum, own) for own in by_field)


def _limits(judge: Judge, reports: int) -> Limits:
    low = judge.trust(STRICT)
    losing, gaining = (np.minimum(low, own) for own in judge.trust_if_touched())
    if most(lead := judge.in_far_groups(STRICT)) > 0:  # a change takes 2 from a worker's lead at most
        low = np.maximum(low, lead > 0)
        losing, gaining = (np.where(lead > 0, lead > 2, own) for own in (losing, gaining))
    high = touched = 1.0  # step 5 may excuse anyone
    if not judge.survey.may_have_suites:
        high, touched = judge.trust(LENIENT), judge.leaning(LENIENT, is_touched=True)

    def allowed(side: int) -> Floats:
        if (found := judge.absurd[side]) is None:
            return 1.0
        if isinstance(judge.reports.rows, slice):
            return 1.0 - found
        of_job = np.ones(reports)
        of_job[judge.reports.rows] = ~found
        return of_job

    return Limits(low, losing, gaining, high, touched, allowed(STRICT), allowed(LENIENT))


def clip_bound(judges: list[Judge], limits: Limits, fit: Fit, is_whole: bool) -> float | None:
    """The bound, or None if there is none. Unless `is_whole`, only the range limits what one report can do.

    That is so if some group has reports but no score, or if it could decide which single scores are absurd.
    """
    reports, ends, estimate = judges[0].reports, judges[0].reports.value_range, fit.estimate
    is_limited = is_whole and reports.count >= WITNESSES
    if not ends and (not is_limited or judges[0].survey.settings.own_scores):
        return None
    low, high = ends or (-MAX_ESTIMATE, MAX_ESTIMATE)
    bound = max(high - estimate, estimate - low)
    if is_limited:
        bound = min(bound, max(_move(judge, limits, fit) for judge in judges) + _clipping(fit))
    return float(bound * (1 + 1e-9) + 1e-12 * abs(estimate) + 1e-140)  # for rounding


def _clipping(fit: Fit) -> float:
    """One report may decide whether the scores are evidently passes, whose range holds all the others."""
    if not fit.correction or (reports := fit.judge.reports).value_range:
        return 0.0
    low, high = np.partition(reports.x, [1, -2])[[1, -2]]
    return float(max(low - fit.unclipped, fit.unclipped - high, 0.0))


def unsteady(judges: list[Judge], limits: Limits) -> tuple[Mask, Mask]:
    """The reports that count in full on only some neighbours, and those that do if their worker changes."""
    reports = judges[0].reports
    least, highest = np.ones(reports.count), np.zeros(reports.count)
    for judge in judges:
        kept, _ = _kept(judge, limits)
        least, highest = np.minimum(least, kept[0]), np.maximum(highest, kept[1])
    is_unsure = (least * reports.each(limits.low) < 1) & (highest * reports.each(limits.high) >= 1)
    gap = np.maximum(
        limits.low - np.minimum(limits.if_losing, limits.if_gaining), limits.if_touched - limits.high
    )
    return is_unsure, ~is_unsure & (reports.each(gap) > 0)


def _move(judge: Judge, limits: Limits, fit: Fit) -> float:
    """Among the neighbours that have this judge's layout."""
    kept, fence = _kept(judge, limits)
    if fit.shared and count(may_go := fit.shared.may_be_emptied):
        kept = kept[0] * ~may_go, kept[1]
    return _move_of_mean(judge, limits, kept, fence, fit.uncorrected) + _move_of_correction(
        judge, limits, kept, fit
    )


def _kept(judge: Judge, limits: Limits) -> tuple[Pair, float]:
    """The least and the most that each report keeps at the fence, and the widest fence."""
    survey, reports = judge.survey, judge.reports
    fence = judge.suite_fence(LENIENT) if survey.may_have_suites else judge.fence[LENIENT]

    def keep(fence: float, side: int, allowed: Floats) -> Floats:
        allowed = allowed[reports.rows] if isinstance(allowed, np.ndarray) else allowed
        if not survey.is_tested and (found := judge.absurd[side]) is not None:
            allowed = allowed * ~found
        return allowed * judge.within(fence, side)

    least = keep(judge.fence[STRICT], STRICT, limits.surely)
    if most(lead := judge.in_far_groups(STRICT)) > 0:
        least = np.where(
            reports.each(lead > 0), keep(judge.suite_fence(STRICT), STRICT, limits.surely), least
        )
    kept = least, keep(fence, LENIENT, limits.possibly)
    return kept, fence


def _move_of_correction(judge: Judge, limits: Limits, kept: Pair, fit: Fit) -> float:
    """Steps 8 and 9 add a weighted mean of the groups' corrections, which also depend on the weights."""
    if not fit.ages:
        return 0.0
    survey, reports, found = judge.survey, judge.reports, fit.correction
    middle = (kept[0] * reports.each(limits.low) + kept[1] * reports.each(limits.high)) / 2
    if not found or judge is not fit.judge or count(middle != fit.kept):
        found = fit.ages.correction(judge, middle, is_for_bound=True)
        found = found.plus(fit.shared.correction(judge, middle)) if fit.shared else found
    if not (sensitivity := found.sensitivity).reach:
        return abs(fit.estimate - fit.uncorrected)
    offset = reports.groups.each(found.of_group) * np.ones(reports.count)
    column = _Column(offset, 0.0, survey.max_size * sensitivity.of_new, sensitivity.reach, sensitivity)
    mean, move = _span(survey, limits, kept, (survey.size, survey.size), survey.max_size, column)
    return abs(mean - (fit.estimate - fit.uncorrected)) + move


def _move_of_mean(judge: Judge, limits: Limits, kept: Pair, fence: float, estimate: float) -> float:
    survey, reports, settings = judge.survey, judge.reports, judge.survey.settings
    # A new report's size times its offset is at most `pull`, as d * fade(d, fence, 2) is at most the fence.
    per_distance, reach = survey.max_size / math.sqrt(min(survey.cap, survey.max_size)), FENCE_END * fence
    if ends := reports.value_range:
        reach = min(reach, ends[1] - ends[0])
    pull, target = min(per_distance * fence, survey.max_size * reach), estimate - survey.centre
    column = _Column(survey.offset, survey.shift, pull, reach)
    if settings.weighting != "precision":
        by_size, move = _span(survey, limits, kept, (survey.size, survey.size), survey.max_size, column)
        if settings.weighting == "shards" or settings.own_scores or not precision.may_help(judge, LENIENT):
            return abs(by_size - target) + move

    cap = max(precision.precision_cap(judge, LENIENT), 1e-120)
    lightest, heaviest = (precision.weights(judge, side) for side in (STRICT, LENIENT))
    pull *= cap
    if settings.weighting == "auto":
        pull = min(pull, per_distance * precision.OWN_ERRORS * math.sqrt(cap))
    precise, precise_move = _span(
        survey, limits, kept, (lightest, heaviest), survey.max_size * cap, column._replace(pull=pull)
    )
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
    survey: Survey, trust: Limits, keep: Pair, full: Pair, heaviest: float, column: _Column
) -> tuple[float, float]:
    """A mean, and how far from it a neighbour's can be.

    A report weighs `full` times `keep` times its worker's trust, and each pair is a least and a most. A new
    one weighs up to `heaviest`. With residuals u about a group's mean under weights v, other weights v' move
    that mean by sum((v' - v) u) / sum(v').
    """
    offset, shift, pull, reach, sensitivity = column
    reports, groups = survey.reports, survey.reports.groups
    kept_low, kept_high = keep[0] * reports.each(trust.low), keep[1] * reports.each(trust.high)
    low, high, top = full[0] * kept_low, full[1] * kept_high, full[1] * keep[1]
    mean = mean_of(survey, middle := (kept_low + kept_high) / 2, full[0], offset=offset)
    anywhere = abs(mean.of_job) + shift + reach
    # What each worker can lose or regain beyond that, if it is one of the two.
    losing, regained = trust.low - trust.if_losing, trust.if_touched - trust.high

    def sure(weights: Floats, at_most: Floats) -> Floats:
        """The least weight that each group keeps, whichever report changes.

        The worker that gains the report can lose no more trust than the one that loses it.
        """
        at_risk = 2 * most(losing * reports.worker_sum(at_most))
        if groups.several:
            at_risk = np.minimum(at_risk, groups.sum(reports.each(losing) * at_most))
        return groups.sum(weights) - at_risk - groups.max(weights)

    weight = sure(low, top)
    is_steady, planned, change = weight > 1e-6 * mean.weight, 1.0, 0.0
    if groups.several:
        ones = np.ones(reports.count)
        believed, planned = sure(kept_low * ones, ones), mean.planned
        is_steady &= believed >= 1
        resize = drift = 0.0  # what each report, and all of a group's, can add to its share or take from it
        if not survey.settings.equal_groups:
            # A group's mean size is a weighted mean too. The changed group's plan may also be an implied one.
            per_rollout = groups.planned / np.maximum(believed, 1)
            change = per_rollout * (survey.max_size - 1) + survey.max_size
            resize = np.abs(survey.size - groups.each(mean_size(survey, middle, survey.size)))
            resize *= groups.each(per_rollout)
            touchable = np.maximum(trust.low - trust.if_gaining, np.maximum(losing, regained))
            drift = groups.sum((kept_high - middle) * resize) + np.minimum(
                groups.sum(reports.each(touchable) * resize), 2 * most(touchable * reports.worker_sum(resize))
            )
            span = groups.planned * (groups.max(survey.size) + groups.max(-survey.size))
            drift = np.where(is_steady, np.minimum(drift, span), span)
        least, planned = planned - drift, planned + drift
    elif not is_steady:
        return mean.of_job, anywhere
    leverage = (planned + change) / groups.ops.where(is_steady, weight, np.inf)
    residual = (
        np.abs(offset) + sensitivity.of_report if sensitivity else np.abs(offset - groups.each(mean.of_group))
    )
    residual = residual * groups.each(leverage)
    by_all = dot(np.maximum(high - mean.weights, mean.weights - low), residual)
    if sensitivity:
        by_all += groups.total(leverage * sensitivity.of_values)
    residual = top * residual
    if groups.several:
        apart = np.abs(mean.of_group - mean.of_job)
        resize = resize * groups.each(apart * is_steady)
        by_all += total((kept_high - middle) * resize)
    whole = reports.worker_sum(residual + keep[1] * resize if groups.several else residual)
    by_loser = np.maximum(losing, regained) * whole
    by_gainer = np.maximum(trust.low - trust.if_gaining, regained) * whole
    by_new, share = leverage * (pull + heaviest * (abs(mean.of_group) + shift)), 1.0
    if groups.several:
        # A group that is not steady may lose its share, or have it at any score that could count.
        at_stake = ~is_steady * planned
        farthest = groups.max(np.abs(offset - mean.of_job) * (top > 0))
        is_open = groups.max((high > low) | (kept_high > kept_low))
        if sensitivity:
            farthest, is_open = anywhere, is_open | (sensitivity.of_values > 0)
        cost = at_stake * (farthest + apart)
        is_touchable = (losing > 0) | (regained > 0)
        by_all += groups.total(cost * is_open)
        touched = reports.worker_sum(groups.each(cost)) * is_touchable
        by_loser, by_gainer = by_loser + touched, by_gainer + touched
        by_new += change * apart + ~is_steady * (planned + change) * (anywhere + apart)
        sure_share = np.where(is_steady, np.maximum(least, 0.0), mean.planned * mean.known * ~is_open)
        share = groups.total(sure_share) - most(change + at_stake)
        share -= 2 * most(reports.worker_sum(groups.each(at_stake)) * is_touchable)
    with_removal = reports.each(by_loser) + reports.each(trust.if_losing) * residual
    moved = float(by_all + most(with_removal) + most(by_gainer) + most(by_new))
    return mean.of_job, min(moved / share, anywhere) if share > 0 else anywhere
