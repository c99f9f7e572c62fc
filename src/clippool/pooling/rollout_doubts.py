"""The readings in which other single rollouts count, or other workers' lengths and losses are believed.

Such a reading keeps each report's weight v, and moves its score x by some d: its mean is sum(v (x + d)) /
sum(v).
"""

import numpy as np

from clippool.pooling.interval import Interval
from clippool.pooling.reports import TINY, WITNESSES, Mask, count, total
from clippool.pooling.shared_shards import SharedShards
from clippool.pooling.survey import ordered

FAR_SIZES, GAP = 30.0, 4.0  # times the median size of a score, and the ratio that a gap below that spans
MAX_FAR_SHARE = 0.2


def add_rollout_readings(interval: Interval) -> None:
    fit = interval.fit
    if fit.ages and fit.correction and fit.ages.clocks and count(fit.ages.clocks.is_false):
        interval.clock_shift = fit.ages.if_clocks_are_true(fit.judge, fit.kept) - fit.correction.of_group
    if not (shared := fit.shared):
        return
    if count(shared.is_thinned | shared.is_censored) and fit.judge.survey.settings.assignment != "random":
        # A worker may have been given a rollout's own variant of each task, such as another prompt.
        kept, shift = np.where(fit.absurd, 0.0, np.maximum(fit.kept, fit.trust < 1)), -shared.shift
        if fit.ages and fit.ages.clocks:  # its stand-ins come back with the draws that they stand for
            shift = fit.ages.if_none_is_cut(fit.judge, kept) - fit.influence
        interval.consider_rollouts("workers_cut", shift, kept)
    _if_cut_workers_lost_draws(interval, shared)
    _if_suspects_are_broken(interval, shared)
    if fit.judge.survey.settings.is_latest and count(is_excused := shared.most_excused()):
        _if_broken(interval, shared, is_excused)  # it may end every draw early, and have lost none
    if bias := shared.faint_bias():
        own = interval.primary
        interval.hold("workers_differ", own.mean - own.below - bias, own.mean + own.above + bias)
        interval.dispute(bias, bias)
    if fit.judge.survey.is_tested and not fit.judge.reports.value_range:
        _if_far_rollouts_lie(interval, shared)


def if_named_are_broken(interval: Interval, is_named: Mask) -> None:
    """Steps 4 and 5 judge a worker by its own shards, but it may also have run much of the others'."""
    fit = interval.fit
    if not (shared := fit.shared) or not count(is_named := is_named | shared.cut_runners):
        return
    shift, is_emptied = shared.without(shared.ran_by(is_named))
    if count(shift) or count(is_emptied & (fit.kept > 0)):
        is_out = np.where(shared.is_shared, is_emptied, is_named[shared.owner])
        interval.consider_rollouts("workers_counted", shift, fit.kept * ~is_out)


def _if_cut_workers_lost_draws(interval: Interval, shared: SharedShards) -> None:
    """A lost draw that names no worker may be a cut one's, whose quick outcomes are then missing beside it.

    Those can undo no more than the correction for age, and no more than they would at the range's other end.
    """
    fit, rollouts, lost = interval.fit, shared.rollouts, shared.rollouts.draws.in_slots
    firsts = (shared.is_cut & ~rollouts.draws.is_redrawn).nonzero()[0]
    if not (fit.age_correction and len(firsts)):
        return
    if not count(lost.is_cut_short & (rollouts.runners.of_lost < 0) & ~shared.loses_age):
        return
    reports, weights = fit.judge.reports, fit.kept * fit.full
    cut = rollouts.sum(rollouts.report_of(firsts), None) / reports.n
    shift = cut * (interval.possible[0][fit.age_correction < 0] - fit.estimate)
    share = min(abs(fit.age_correction) * total(weights) / (abs(total(weights * shift)) + TINY), 1.0)
    interval.consider_rollouts("workers_cut", share * shift, fit.kept)


def _if_suspects_are_broken(interval: Interval, shared: SharedShards) -> None:
    """Of workers that differ only from each other, those on either side may be the broken ones."""
    for side in -1, 1:
        if count(suspects := (shared.suspects.side == side) & ~shared.cut_runners):
            _if_broken(interval, shared, suspects)


def _if_broken(interval: Interval, shared: SharedShards, suspects: Mask) -> None:
    shift, is_emptied = shared.without(shared.ran_by(suspects))
    is_out = np.where(shared.is_shared, is_emptied, suspects[shared.owner])
    interval.consider_rollouts("workers_counted", shift, interval.fit.kept * ~is_out)


def _if_far_rollouts_lie(interval: Interval, shared: SharedShards) -> None:
    """Single scores far past a gap could be rare outcomes, or lies from workers that sent too few to test.

    A heavy tail has no gap: more of it lies from L / 4 to L than beyond L.
    """
    size = np.abs(shared.shared.score) * ~shared.ran_by(shared.cut_runners)
    if len(ascending := ordered(size[size > 0])) * MAX_FAR_SHARE < WITNESSES:
        return
    levels = ascending[::-1][: int(MAX_FAR_SHARE * len(ascending))]
    levels = levels[levels > FAR_SIZES * ascending[len(ascending) // 2]]
    in_gap = ascending.searchsorted(levels) - ascending.searchsorted(levels / GAP)
    if len(apart := (3 * in_gap <= np.arange(len(levels))).nonzero()[0]) and apart[-1] + 1 >= WITNESSES:
        is_far = size > min(levels[apart[-1]] / GAP, FAR_SIZES * ascending[len(ascending) // 2])
        senders, workers = (
            len(np.unique(own)) for own in (shared.shared.runner[is_far], shared.shared.runner)
        )
        if senders >= WITNESSES and 2 * senders > workers:  # what most workers show is an outcome
            return
        shift, is_emptied = shared.without(is_far)
        interval.consider_rollouts("far_counted", shift, interval.fit.kept * ~is_emptied)
