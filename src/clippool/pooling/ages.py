"""Step 8: correct the mean for censored draws, which were lost for no reason of their own.

Preemption hits long draws most, and their stand-ins are of any length. So each censored draw is given the
mean *value* of its group's draws that ran at least as long, by `kaplan_meier.py`.

- In a report that is timed by rollout, a draw's value is (y - x) n / (n + L - 1), where y is its score, and
  the report has n scores with the mean x and lost L censored draws. That is added to the stand-in's score, so
  draws are compared only with others of their own task.
- In a report that is timed whole, it is the score, and it replaces the stand-in's. Only first draws count.

`docs/estimator.md` has the reasons, and the part of the bound's proof that `Sway` follows.
"""

import math
from typing import NamedTuple

import numpy as np

from clippool.pooling.kaplan_meier import Sample, weighted
from clippool.pooling.reports import TINY, WITNESSES, Floats, Ints, count
from clippool.pooling.stand_ins import (
    BY_ROLLOUT,
    HEADROOM,
    KINDS,
    MAX_LOST,
    WHOLE,
    StandIns,
    Timeline,
    Unknown,
)
from clippool.pooling.survey import HERE, LENIENT, STRICT, largest, ordered
from clippool.pooling.trust import Judge

MAX_FENCES = (
    100.0  # times one rollout's pull at the fence: no number of reports makes a larger value believed
)


class Sway(NamedTuple):
    """How much the sum of weight times correction can differ on a neighbour."""

    of_report: Floats  # for each unit of weight that a report gains or loses
    of_new: Floats  # by group, for each unit of a new report's weight
    of_values: Floats  # by group, because values may be clipped elsewhere, and the guess may be any
    reach: float  # no group's correction is ever larger


class Correction(NamedTuple):
    of_group: Floats  # what is added to each group's mean
    influence: Floats  # by report. Their weighted mean is the correction, and their scatter is its error
    noise: Floats  # what it adds to the variance of each report's mean, were the same task run again
    unknown: Unknown
    sway: Sway


def correction(stand_ins: StandIns, judge: Judge, kept: Floats) -> Correction:
    """With each report weighing its size times `kept`."""
    reports, groups = judge.reports, judge.reports.groups
    widest, unknown = _limits(stand_ins, judge, LENIENT), stand_ins.unknown
    reach = max(2 * widest[WHOLE], MAX_LOST * widest[BY_ROLLOUT])
    if not reach or not stand_ins.has_censored:
        zeros = 0.0 * groups.counts
        return Correction(zeros, 0.0, 0.0, unknown, Sway(0.0, reach, zeros, reach))
    passed = _Passed(stand_ins, judge, kept, stand_ins.by_group, len(groups.present))
    return Correction(
        passed.of_group,
        np.where(kept > 0, passed.of_report, groups.each(passed.of_group)),
        _noise(stand_ins, passed.influence, passed.of_report, reports.n),
        passed.added_to(unknown),
        passed.sway(_limits(stand_ins, judge, STRICT), widest, reach),
    )


def correction_in_blocks(stand_ins: StandIns, judge: Judge, kept: Floats, block: Ints) -> Floats:
    """Each group's, if a draw passes its weight on only within its report's `block`. Those are ascending."""
    return _Passed(stand_ins, judge, kept, stand_ins.timeline(block), int(block[-1]) + 1).of_group


def _limits(stand_ins: StandIns, judge: Judge, side: int) -> Floats:
    """For each kind of report, how far from the centre its values are clipped. Under three have no say."""
    survey, ends = judge.survey, judge.reports.value_range

    def limit(kind: int) -> float:
        shift = side * survey.shift * (kind == WHOLE and not ends)
        if count(stand_ins.is_kind[kind]) + side < WITNESSES:
            return min(shift, 0.0)
        if ends:
            return (ends[1] - ends[0]) / (2 if kind == WHOLE else 1)
        shown = ordered(np.abs(survey.offset)) if kind == WHOLE else stand_ins.farthest
        fences = MAX_FENCES * math.sqrt(survey.cap) * judge.suite_fence(side)
        return min(HEADROOM * max(largest(shown, WITNESSES - side) + shift, 0.0), fences) + shift

    return np.array([limit(kind) for kind in KINDS])


class _Passed:
    """`Weighted` for all the strata of a timeline. Of its last two fields, this has one for each stratum."""

    def __init__(self, stand_ins: StandIns, judge: Judge, kept: Floats, line: Timeline, parts: int) -> None:
        self._stand_ins, self._reports, self._line = stand_ins, judge.reports, line
        groups, ends, weights = judge.reports.groups, judge.reports.value_range, judge.survey.size * kept
        self._kind, limits = line.stratum & 1, _limits(stand_ins, judge, HERE)
        self._share = np.where(stand_ins.is_kind[WHOLE], 1.0, 1 / judge.reports.n)  # a draw's, of its report
        self._weight = (weights * self._share)[line.report]
        self._offset = line.value - (sum(ends) / 2 if ends else judge.survey.centre) * (self._kind == WHOLE)
        self._value = np.clip(self._offset, -(limit := limits[self._kind]), limit)

        self.gain, self.last_gain, self.guess = np.ones(len(limit)), np.ones(2 * parts), np.zeros(2 * parts)
        self.left_over, self.influence = np.zeros((2, len(limit)))
        starts = line.stratum.searchsorted(np.arange(2 * parts + 1))
        columns = line.seconds, self._weight, self._value, line.is_censored, line.is_scored, line.is_at_risk
        for at in np.unique(line.stratum[line.is_censored]).tolist():
            own = slice(starts[at], starts[at + 1])
            found = weighted(Sample._make(column[own] for column in columns), limits[at & 1])
            self.gain[own], self.left_over[own], self.influence[own], self.last_gain[at], self.guess[at] = (
                found
            )
        self.influence -= line.is_censored * self._value  # a whole report's stand-in is replaced
        self.of_report = self._share * stand_ins.sum(line.report, self.influence)
        self.of_group = groups.sum(weights * self.of_report) / (groups.sum(weights) + TINY)

    def added_to(self, unknown: Unknown) -> Unknown:
        """What is left over is unknown. So is a censored draw that would have failed later, as others did."""
        line, stand_ins = self._line, self._stand_ins
        is_failed = ~(line.is_censored | line.is_scored)
        report = line.report[at := ((self.left_over > 0) | is_failed).nonzero()[0]]
        more = self.left_over[at] + is_failed[at] * (self.gain[at] - 1)
        more *= (self._share * stand_ins.finishing)[report]
        assumed = self._reports.x[report] + line.is_censored[at] * (
            self.guess[line.stratum[at]] - self._value[at]
        )
        return unknown._replace(
            listed=unknown.listed + stand_ins.sum(report, more),
            assumed=unknown.assumed + stand_ins.sum(report, more * assumed),
        )

    def sway(self, narrowest: Floats, widest: Floats, reach: float) -> Sway:
        """With these limits on a neighbour's values. Weight counts where it leaves and where it arrives."""
        line, kind, groups, stand_ins = self._line, self._kind, self._reports.groups, self._stand_ins
        moved = (2 * (self.gain - 1) + line.is_censored * (2 - kind)) * widest[kind]
        by_new = 2 * (self.last_gain - 1).reshape(-1, 2) * [1, 1 + MAX_LOST] + [2, MAX_LOST]
        by_new = (by_new * widest).max(axis=1)
        kind = kind[at := ((np.abs(self._offset) > narrowest[kind]) | (self.left_over > 0)).nonzero()[0]]
        unsure = np.maximum(np.minimum(np.abs(self._offset[at]), widest[kind]) - narrowest[kind], 0.0)
        unsure = unsure * (self.gain[at] - 1 + line.is_censored[at]) + self.left_over[at] * 2 * widest[kind]
        return Sway(
            self._share * stand_ins.sum(line.report, moved),
            by_new if groups.several else float(by_new[0]),
            groups.sum(stand_ins.sum(line.report[at], unsure * self._weight[at])),
            reach,
        )


def _noise(stand_ins: StandIns, by_draw: Floats, influence: Floats, n: Floats) -> Floats:
    """Where a report has several rollouts, it is how much more they scatter with their influence added."""
    (slot, report, residual), line = stand_ins.scored, stand_ins.by_group
    own = np.bincount(line.slot + 1, by_draw, slot.max(initial=0) + 2)[slot + 1] - influence[report]
    added = stand_ins.sum(report, own * (own + 2 * residual))
    return np.where(stand_ins.is_kind[WHOLE], influence * influence, added / (n * np.maximum(n - 1, 1)))
