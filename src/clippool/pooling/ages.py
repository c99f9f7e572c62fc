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

from clippool.pooling.kaplan_meier import weighted
from clippool.pooling.reports import TINY, WITNESSES, Floats, count, most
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
    of_clipping: Floats  # by group, because the values may be clipped elsewhere
    reach: float  # no group's correction is ever larger


class Correction(NamedTuple):
    of_group: Floats  # what is added to each group's mean
    influence: Floats  # by report. Their weighted mean is the correction, and their scatter is its error
    noise: Floats  # what it adds to the variance of each report's mean, were the same task run again
    unknown: Unknown
    sway: Sway


def correction(stand_ins: StandIns, judge: Judge, kept: Floats) -> Correction:
    """With each report weighing its size times `kept`."""
    survey, reports, groups = judge.survey, judge.reports, judge.reports.groups
    widest, unknown = _limits(stand_ins, judge, LENIENT), stand_ins.unknown()
    reach = max(2 * widest[WHOLE], MAX_LOST * widest[BY_ROLLOUT])
    if not reach or not stand_ins.has_censored:
        return Correction(
            0.0 * groups.counts, 0.0, 0.0, unknown, Sway(0.0, reach, 0.0 * groups.counts, reach)
        )

    line, weights = stand_ins.timeline, survey.size * kept
    kind, part = line.stratum & 1, np.where(stand_ins.is_kind[WHOLE], 1.0, 1 / reports.n)
    centre = sum(reports.value_range) / 2 if reports.value_range else survey.centre
    offset, limit = line.value - centre * (kind == WHOLE), _limits(stand_ins, judge, HERE)[kind]
    value, weight = np.clip(offset, -limit, limit), (weights * part)[line.report]
    passed = _Passed(line, weight, value, len(groups.present))
    by_draw = passed.influence - line.is_censored * value  # a whole report's stand-in is replaced
    influence = part * stand_ins.sum(line.report, by_draw)
    of_group = groups.sum(weights * influence) / (groups.sum(weights) + TINY)

    # What is left over is unknown. So is a censored draw that would have failed in the end, as others did.
    at = (passed.left_over + line.is_failed).nonzero()[0]
    report, stratum = line.report[at], line.stratum[at]
    more = (passed.left_over[at] + line.is_failed[at] * (passed.gain[at] - 1)) * (part * stand_ins.finishing)[
        report
    ]
    assumed = reports.x[report] + line.is_censored[at] * (passed.longest[stratum] - value[at])
    unknown = unknown._replace(
        listed=unknown.listed + stand_ins.sum(report, more),
        assumed=unknown.assumed + stand_ins.sum(report, more * assumed),
    )

    # The weight that each draw moves, counted once where it leaves and once where it arrives.
    held = passed.gain - 1 + passed.has_left_over[line.stratum]
    moved = (2 * held + line.is_censored * (2 - kind)) * widest[kind]
    by_new = 2 * (passed.last_gain - 1).reshape(-1, 2) * [1, 1 + MAX_LOST] + [2, MAX_LOST]
    by_new = ((by_new + 2 * passed.has_left_over.reshape(-1, 2)) * widest).max(axis=1)
    narrowest = _limits(stand_ins, judge, STRICT)
    at = (np.abs(offset) > narrowest[kind]).nonzero()[0]
    unsure = np.minimum(np.abs(offset[at]), widest[kind[at]]) - narrowest[kind[at]]
    unsure *= weight[at] * (held[at] + line.is_censored[at])
    sway = Sway(
        part * stand_ins.sum(line.report, moved),
        by_new if groups.several else float(by_new[0]),
        groups.sum(stand_ins.sum(line.report[at], unsure)),
        reach,
    )
    noise = _noise(stand_ins, by_draw, influence, reports.n)
    return Correction(of_group, np.where(weights > 0, influence, groups.each(of_group)), noise, unknown, sway)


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
    """`Weighted`, for all strata. What it has one of, this has for each stratum."""

    def __init__(self, line: Timeline, weight: Floats, value: Floats, groups: int) -> None:
        self.gain, self.last_gain = np.ones(len(weight)), np.ones(2 * groups)
        self.left_over, self.influence = np.zeros((2, len(weight)))
        self.longest, self.has_left_over = np.zeros((2, 2 * groups))
        starts = line.stratum.searchsorted(np.arange(2 * groups + 1))
        columns = weight, value, line.is_censored, line.is_at_risk, ~(line.is_censored | line.is_failed)
        for stratum in np.unique(line.stratum[line.is_censored]).tolist():
            own = slice(starts[stratum], starts[stratum + 1])
            found = weighted(*(column[own] for column in columns))
            self.gain[own], self.left_over[own], self.influence[own] = (
                found.gain,
                found.left_over,
                found.influence,
            )
            self.last_gain[stratum], self.longest[stratum] = found.last_gain, found.longest
            self.has_left_over[stratum] = most(found.left_over * weight[own]) > 0


def _noise(stand_ins: StandIns, by_draw: Floats, influence: Floats, n: Floats) -> Floats:
    """Where a report has several rollouts, it is how much more they scatter with their influence added."""
    (slot, report, value), line = stand_ins.scored, stand_ins.timeline
    own = np.bincount(line.slot + 1, by_draw, slot.max(initial=0) + 2)[slot + 1] - influence[report]
    added = stand_ins.sum(report, own * (own + 2 * value / stand_ins.finishing[report]))
    return np.where(stand_ins.is_kind[WHOLE], influence * influence, added / (n * np.maximum(n - 1, 1)))
