"""The interval: the hull of every reading that the evidence leaves open, and then room for what is missing.

Nothing here moves the estimate. As in a `Reading`, an array has a value for every group, and then the job's.
"""

from functools import cached_property

import numpy as np

from clippool.model.result import Doubt, DoubtCause, RangeBasis
from clippool.pooling.chance import Chance, Reading
from clippool.pooling.estimator import Fit
from clippool.pooling.reports import Floats, Mask, Range, count


class Interval:
    """It starts as chance alone makes it, and only ever widens."""

    def __init__(self, fit: Fit) -> None:
        self.fit, self.read = fit, Chance(fit).read
        self.chance = chance = self.read(fit.kept, fit.full)
        self.low, self.high = chance.mean - chance.margin, chance.mean + chance.margin
        self._by_chance = float(self.low[-1]), float(self.high[-1])
        self.doubts: dict[DoubtCause, Doubt] = {}
        self.other_reading: float | None = None
        self.undecided = np.zeros(len(fit.kept), bool)

    def hold(self, cause: DoubtCause, low: Floats, high: Floats) -> None:
        self.low, self.high = np.minimum(self.low, low), np.maximum(self.high, high)
        below, above = self._by_chance[0] - float(low[-1]), float(high[-1]) - self._by_chance[1]
        if below > 0 or above > 0:
            known = self.doubts.get(cause, Doubt(cause, 0.0, 0.0))
            self.doubts[cause] = Doubt(cause, max(below, known.below), max(above, known.above))

    def hold_reading(self, cause: DoubtCause, reading: Reading) -> None:
        low, high = reading.mean - reading.margin, reading.mean + reading.margin
        if count(reading.unknown):  # a group with no report believed may have any score
            least, most = self.possible[0]
            low = low + reading.unknown * np.minimum(least - low, 0)
            high = high + reading.unknown * np.maximum(most - high, 0)
            low, high = np.where(reading.unknown < 1, low, least), np.where(reading.unknown < 1, high, most)
        self.hold(cause, low, high)

    def consider(self, cause: DoubtCause, undecided: Mask, kept: Floats) -> None:
        """Hold the reading in which these reports keep that much of their weight instead.

        Those above the rest may be honest and those below not, so each side is also read alone.
        """
        if not count(undecided):
            return
        fit, reports = self.fit, self.fit.judge.reports
        self.undecided |= undecided
        residual = reports.x - reports.groups.each(self.reference)
        above = undecided & reports.each(reports.worker_sum(residual * undecided) > 0)
        sides = (above, undecided & ~above) if 0 < count(above) < count(undecided) else ()
        for chosen in (undecided, *sides):
            if not count(other := np.where(chosen, kept, fit.kept)):
                continue
            self.hold_reading(cause, reading := self.read(other, fit.full))
            mean, here = float(reading.mean[-1]), float(self.chance.mean[-1])
            if chosen is undecided and (
                self.other_reading is None or abs(mean - here) > abs(self.other_reading - here)
            ):
                self.other_reading = mean

    @cached_property
    def reference(self) -> Floats:
        """Each group's mean, or the job's for a group that one worker ran or that has nothing believed."""
        reports, mean = self.fit.judge.reports, self.chance.mean
        if not reports.groups.several:
            return mean[-1]
        is_sole = reports.groups.max(self.alone)
        return np.where(is_sole | (self.chance.unknown[:-1] == 1), mean[-1], mean[:-1])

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
        uncut = kept >= kept.max() / 2
        least, most = float(reports.x[uncut].min()), float(reports.x[uncut].max())
        if (least >= 0 and 0.5 < most <= 1) or reports.are_pass_rates()[uncut].all():
            return (0.0, 1.0), "evident"
        return (least, most), "seen"

    def allow_for_missing(self, absent_shards: int, absent_groups: int) -> bool:
        """Shards and rollouts with no score may be the failing ones, so they may lie anywhere in the range.

        `absent_shards` are planned, but in no group that has a score. Returns whether any are missing.
        """
        survey, reports, chance = self.fit.judge.survey, self.fit.judge.reports, self.chance
        groups, missing = reports.groups, reports.groups.planned - reports.groups.counts
        if not (absent_shards or count(missing) or count(reports.unscored) or count(chance.unknown)):
            return False
        ends, counted = np.array(self.possible[0])[:, None], groups.sum(survey.size)
        # A missing shard may be as large as any that was believed.
        size = groups.max(survey.size * (reports.rollouts <= survey.max_size))
        size = (
            survey.max_size
            if survey.settings.rollouts_per_shard
            else np.maximum(size, counted / groups.counts)
        )
        in_groups = slice(len(groups.present))
        gone = 1 - (1 - chance.unknown[in_groups]) * counted / (missing * size + counted)
        unscored = chance.parts * reports.unscored / (reports.n + reports.unscored)
        scores = groups.sum(unscored * reports.x)
        moved = gone * (ends - chance.mean[in_groups]) + (1 - gone) * (groups.sum(unscored) * ends - scores)
        centres = chance.mean[in_groups] + moved  # each row is one end
        if groups.several:
            centres = np.column_stack([centres, np.add.reduce(chance.planned * centres, axis=1)])
            gone = np.append(gone, groups.total(chance.planned * gone))
        reached = centres + (np.array([self.low, self.high]) - chance.mean) * (1 - gone)
        if absent_shards:
            absent = absent_shards * float(np.max(size))
            share = absent / (absent + groups.total(groups.planned * counted / groups.counts))
            if survey.settings.equal_groups and absent_groups:
                share = absent_groups / (absent_groups + len(groups.present))
            reached[:, -1] += share * (ends[:, 0] - reached[:, -1])
        low, high = np.minimum(reached[0], self.low), np.maximum(reached[1], self.high)
        self.doubts["missing"] = Doubt(
            "missing", float(self.low[-1] - low[-1]), float(high[-1] - self.high[-1])
        )
        self.low, self.high = low, high
        return True
