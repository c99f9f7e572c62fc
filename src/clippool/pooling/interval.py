"""The interval: the hull of every reading that the evidence leaves open, and then room for what is missing.

Nothing here moves the estimate. As in a `Reading`, the ends are for every group, and then for the job.
"""

from functools import cached_property

import numpy as np

from clippool.model.result import Doubt, DoubtCause, RangeBasis
from clippool.pooling.chance import Chance, Reading
from clippool.pooling.estimator import Fit
from clippool.pooling.reports import Floats, Mask, Range, count, most


class Interval:
    """It starts as chance alone makes it, and only ever widens."""

    def __init__(self, fit: Fit) -> None:
        self.fit, self.groups, self.read = fit, fit.judge.reports.groups, Chance(fit).read
        self.chance = chance = self.read(fit.kept, fit.full)
        self.low, self.high = chance.mean - chance.margin, chance.mean + chance.margin
        self._by_chance = self.groups.of_job(self.low), self.groups.of_job(self.high)
        self.doubts: dict[DoubtCause, Doubt] = {}
        self.other_reading: float | None = None
        self.undecided = np.zeros(len(fit.kept), bool)

    def hold(self, cause: DoubtCause, low: Floats, high: Floats) -> None:
        groups = self.groups
        self.low, self.high = groups.ops.minimum(self.low, low), groups.ops.maximum(self.high, high)
        below, above = self._by_chance[0] - groups.of_job(low), groups.of_job(high) - self._by_chance[1]
        if below > 0 or above > 0:
            known = self.doubts.get(cause, Doubt(cause, 0.0, 0.0))
            self.doubts[cause] = Doubt(cause, max(below, known.below), max(above, known.above))

    def hold_reading(self, cause: DoubtCause, reading: Reading) -> None:
        low, high, unknown = reading.mean - reading.margin, reading.mean + reading.margin, reading.unknown
        if most(unknown):  # a group with no report believed may have any score
            least, highest = self.possible[0]
            low = np.where(unknown < 1, low + unknown * np.minimum(least - low, 0), least)
            high = np.where(unknown < 1, high + unknown * np.maximum(highest - high, 0), highest)
        self.hold(cause, low, high)

    def consider(self, cause: DoubtCause, undecided: Mask, kept: Floats) -> None:
        """Hold the reading in which these reports keep that much of their weight instead.

        Those above the rest may be honest and those below not, so each side is also read alone.
        """
        if not count(undecided):
            return
        fit, reports = self.fit, self.fit.judge.reports
        self.undecided |= undecided
        above = undecided & (reports.x > self.groups.each(self.reference))
        if 0 < count(above) < count(undecided):  # a worker's reports go together
            lean = reports.worker_sum((reports.x - self.groups.each(self.reference)) * undecided)
            above = undecided & reports.each(lean > 0)
        sides = (above, undecided & ~above) if 0 < count(above) < count(undecided) else ()
        for chosen in (undecided, *sides):
            if not most(other := np.where(chosen, kept, fit.kept)):
                continue
            self.hold_reading(cause, reading := self.read(other, fit.full))
            mean, here = self.groups.of_job(reading.mean), self.groups.of_job(self.chance.mean)
            farthest = here if self.other_reading is None else self.other_reading
            if chosen is undecided and abs(mean - here) >= abs(farthest - here):
                self.other_reading = mean

    @property
    def reference(self) -> Floats:
        """Each group's mean, or the job's for a group that one worker ran or that has nothing believed."""
        mean = self.chance.mean
        if not self.groups.several:
            return mean
        return np.where(self.groups.max(self.alone) | (self.chance.unknown[:-1] == 1), mean[-1], mean[:-1])

    @cached_property
    def alone(self) -> Mask:
        """The reports of a worker that has over three quarters of its group's weight."""
        return np.bincount(cell := self.fit.judge.reports.cell, self.chance.parts)[cell] > 0.75

    @cached_property
    def possible(self) -> tuple[Range, RangeBasis]:
        """Where a score that is missing is taken to lie."""
        reports, kept = self.fit.judge.reports, self.fit.kept
        if reports.value_range:
            return reports.value_range, "declared"
        uncut = kept >= most(kept) / 2
        least, highest = -most(-reports.x[uncut]), most(reports.x[uncut])
        if least >= 0 and highest <= 1 and (highest > 0.5 or reports.are_pass_rates()[uncut].all()):
            return (0.0, 1.0), "evident"
        return (least, highest), "seen"

    def allow_for_missing(self, absent_shards: int, absent_groups: int) -> bool:
        """Shards and rollouts with no score may be the failing ones, so they may lie anywhere in the range.

        `absent_shards` are planned, but in no group that has a score. Returns whether any are missing.
        """
        survey, reports, chance = self.fit.judge.survey, self.fit.judge.reports, self.chance
        groups, missing, has_unscored = (
            self.groups,
            self.groups.planned - self.groups.counts,
            most(reports.unscored),
        )
        if not (absent_shards or most(missing) or has_unscored or most(chance.unknown)):
            return False
        counted, means, size = groups.sum(survey.size), groups.of_groups(chance.mean), survey.max_size
        if not survey.settings.rollouts_per_shard:  # a missing shard may be as large as any that was believed
            size = groups.max(survey.size * (reports.rollouts <= survey.max_size))
            size = groups.ops.maximum(size, counted / groups.counts)
        gone = 1 - (1 - groups.of_groups(chance.unknown)) * counted / (missing * size + counted)
        left = 1 - groups.with_job(gone, groups.total(chance.planned * gone))
        unscored = scores = 0.0
        if has_unscored:
            parts = chance.parts * reports.unscored / (reports.n + reports.unscored)
            unscored, scores = groups.sum(parts), groups.sum(parts * reports.x)
        absent = absent_shards * most(size)
        absent /= absent + groups.total(groups.planned * counted / groups.counts)
        if survey.settings.equal_groups and absent_groups:
            absent = absent_groups / (absent_groups + len(groups.present))

        def toward(end: float, own: Floats) -> Floats:
            centres = means + gone * (end - means) + (1 - gone) * (unscored * end - scores)
            reached = (
                groups.with_job(centres, groups.total(chance.planned * centres)) + (own - chance.mean) * left
            )
            return reached + groups.with_job(0 * gone, absent) * (end - reached)

        low = groups.ops.minimum(toward(self.possible[0][0], self.low), self.low)
        high = groups.ops.maximum(toward(self.possible[0][1], self.high), self.high)
        self.doubts["missing"] = Doubt(
            "missing", groups.of_job(self.low - low), groups.of_job(high - self.high)
        )
        self.low, self.high = low, high
        return True
