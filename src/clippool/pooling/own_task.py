"""The first part of the correction for age (`ages.py`): what a censored rollout gets from its own task."""

import numpy as np

from clippool.pooling.kaplan_meier import (
    Flow,
    Heirs,
    Longest,
    in_turn,
    lasts,
    within_tasks,
)
from clippool.pooling.passes import picked
from clippool.pooling.reports import Floats, Ints, Mask, count
from clippool.pooling.stand_ins import WHOLE, StandIns

OTHERS_CLAIM = 1 / 256  # in U, of a draw that was never preempted


class Weights:
    """What the lengths give of each task's own correction, without the rollouts that are `left_out`.

    Scores have no say in it, so metrics share it. A report that would have under two scores left keeps them
    all here, but is not `used`.
    """

    def __init__(self, stand_ins: StandIns, left_out: Mask, is_even: bool, is_large: bool) -> None:
        self.is_large, self.favours_rollouts = is_large, is_large and not is_even
        timed, by_report, is_whole = stand_ins.timed, stand_ins.rollouts.sum, stand_ins.is_kind[WHOLE]
        scored = by_report(timed.report, timed.has_score & ~left_out)
        self.is_used = scored >= 2 - is_whole
        self.places: Ints | None = None  # of its rollouts among those of `stand_ins`, unless it has all
        if count(left_out):
            self.places = (~(left_out & self.is_used[timed.report])).nonzero()[0]
            timed = timed.only(self.places)
        is_hit = timed.was_cut_short & (timed.slot < 0)
        first_s = stand_ins.rollouts.draws.first_lost_at_s[stand_ins.rollouts.reports.rows].astype(np.float32)
        if is_even and count(is_hit):
            timed = timed._replace(
                seconds=np.where(is_hit, first_s[timed.report], timed.seconds),
                is_censored=timed.is_censored | is_hit,
                passes_on=timed.passes_on | is_hit,
            )
        if is_even and is_large:
            timed = stand_ins.without_last(timed)
        self.timed, report = timed, timed.report
        self.n = np.maximum(by_report(report, timed.has_score) if count(left_out) else scored, 1.0)
        gain = within_tasks(report, timed.is_censored, timed.passes_on, last := lasts(report))
        if self.favours_rollouts:
            gain, last, shorter = in_turn(report, timed.slot, timed.is_censored, timed.passes_on, gain)
        else:
            shorter = np.where(last - np.append(-1, last[:-1]) > 1, last - 1, -1)
        self.failed, self.censored_at = timed.has_failed.nonzero()[0], timed.is_censored.nonzero()[0]
        self.last_gain, self.failed_gain = gain[last], gain[self.failed]  # their W
        self.weight, at = gain, timed.passes_on.nonzero()[0]  # that each one keeps
        self.weight[at] = ~timed.is_censored[at]
        self.censored = by_report(report[self.censored_at], None)

        self.last, self.last_is_censored = last, timed.passes_on[last]
        self.crossing = self.last_gain - self.weight[last]  # the weight that each passes to other tasks
        self.report = own = report[last]
        self.alone_from = self.next_longest = timed.seconds[shorter] * (shorter >= 0)
        self.turn = stand_ins.rollouts.draws.turn_of(timed.slot[last])
        self.favour: Floats = 1.0
        if not is_even:  # a stand-in is an heir only from the age at which it was known to be one
            has_favour = (timed.slot[last] < 0) | is_large
            is_heir = timed.was_cut_short[last] & has_favour
            hit_at = np.where(is_hit[last], first_s[own], stand_ins.lost_at_s(timed.slot[last])[0])
            self.favour = np.where(has_favour & ~is_heir, OTHERS_CLAIM, 1.0)
            self.alone_from = np.maximum(self.alone_from, np.nextafter(hit_at, np.float32(0)) * is_heir)
        self._flows: list[Flow] = []  # the latest. Its copies share the list

    def flow(self, sample: Longest, strata: int) -> Flow:
        """Of its `last` rollouts. Metrics and readings mostly weigh those alike."""
        if not (self._flows and self._flows[0].is_of(sample)):
            self._flows[:] = [Flow(sample, self._flows[0].heirs if self._flows else Heirs(sample), strata)]
        return self._flows[0]


class Tasks(Weights):
    """With one metric's scores: the part of the correction that each report gives by itself."""

    def __init__(self, weights: Weights, stand_ins: StandIns) -> None:
        vars(self).update(vars(weights))
        given, by_report = stand_ins.timed.residual, stand_ins.rollouts.sum
        self.timed = timed = self.timed._replace(
            residual=given if self.places is None else given[self.places]
        )
        report, own = timed.report, self.report
        self.mean = by_report(report, timed.residual) / self.n  # less the report's own
        self.residual = picked(self.mean, report)
        np.subtract(timed.residual, self.residual, out=self.residual)
        if count(timed.has_score) < len(report):
            self.residual *= timed.has_score
        self.last_residual = self.residual[self.last]
        self.base = -self.last_residual / np.maximum(self.n[own] - 1, 1)  # b, less the mean
        moved = self.weight - 1
        moved *= self.residual
        self.shift = by_report(report, moved) / self.n
        self.shift += by_report(own, self.crossing * self.base) / self.n
