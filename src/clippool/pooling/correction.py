"""The form of a correction that is added to the mean, for shared shards or for preemption.

A group's correction is C = S / sum(v), where v are its reports' weights, and S is a sum over the reports.
`Sensitivity` says how far S can move when one report changes, and `bound.py` does the rest.
"""

import math
from operator import add
from typing import NamedTuple

import numpy as np

from clippool.pooling.reports import Floats, Range
from clippool.pooling.trust import Judge

MAX_FENCES = 100.0  # times one rollout's pull at the fence


class Unknown(NamedTuple):
    """The share of each report's scores that may have been anything. A report may also speak for others."""

    listed: Floats = 0.0  # where it is known what the estimate assumes
    assumed: Floats = 0.0  # that share, times the mean score that it assumes
    unlisted: Floats = 0.0  # where the stand-ins may be any of the report's scores

    @property
    def share(self) -> Floats:
        return self.listed + self.unlisted

    def rooms(self, x: Floats, ends: Range) -> tuple[Floats, Floats]:
        """How far that can lower each report's mean `x`, and raise it."""
        below, above = (
            np.clip(way * (end * self.listed - self.assumed), 0.0, None)
            + np.clip(way * (end - x), 0.0, self.unlisted * (ends[1] - ends[0]))
            for way, end in zip((-1, 1), ends, strict=True)
        )
        return below, above


class Sensitivity(NamedTuple):
    """How much S can differ on a neighbour."""

    of_report: Floats  # for each unit of weight that a report gains or loses
    of_new: Floats  # by group, for each unit of the largest weight that a new report can have
    of_values: Floats  # by group, because thresholds, guesses and verdicts on workers may change
    reach: float  # no group's correction is ever larger


class Correction(NamedTuple):
    of_group: Floats  # C
    influence: Floats  # by report. Their weighted mean is C, and their scatter is its error
    sensitivity: Sensitivity
    noise: Floats = 0.0  # what it adds to the variance of each report's mean, were the same task run again
    unknown: Unknown = Unknown()
    doubt: Floats = 0.0  # by group: how far off C may be, either way, since its heirs are of other tasks

    def plus(self, other: "Correction") -> "Correction":
        return Correction(
            self.of_group + other.of_group,
            self.influence + other.influence,
            Sensitivity._make(map(add, self.sensitivity, other.sensitivity)),
            self.noise + other.noise,
            Unknown._make(map(add, self.unknown, other.unknown)),
            self.doubt + other.doubt,
        )


def largest_value(judge: Judge, side: int) -> float:
    """With no range, no number of reports makes a single score believed this far from its report's mean."""
    return MAX_FENCES * math.sqrt(judge.survey.cap) * judge.suite_fence(side)
