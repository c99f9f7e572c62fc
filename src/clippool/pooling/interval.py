"""The 95% interval: the hull of all the readings, widened for scores that are unknown or missing.

    low = min(mean_r - below_r),    high = max(mean_r + above_r)    over the readings r

If a share g of the scores could lie anywhere in the range, each end then moves g of the way to that range's
end. Which scores those are is itself chance, so that end also gets the larger margin that the job would then
have. Nothing here moves the estimate. As in a `Reading`, the ends are for every group, and then for the job.
"""

from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from clippool.model.result import Doubt, DoubtCause, RangeBasis
from clippool.pooling.bound import Limits
from clippool.pooling.correction import Unknown
from clippool.pooling.estimator import Fit
from clippool.pooling.mean import mean_of, mean_size
from clippool.pooling.one_worker import OneWorker
from clippool.pooling.reports import ALONE, TINY, WITNESSES, Z_975, Floats, Ints, Mask, Range, count, most
from clippool.pooling.sampling_error import Errors, Reading, SamplingError
from clippool.pooling.skew import skewed_ends
from clippool.pooling.strata import are_unopposed, strata_of
from clippool.pooling.trust import Judge


class Sized(NamedTuple):
    """A reading, with the share of its weight that each report keeps in it, and each report's rollouts."""

    reading: Reading
    kept: Floats
    size: Floats


class Extreme(NamedTuple):
    """The figures with every unknown draw and unscored rollout at one end of the range."""

    reading: Reading
    noise: Floats  # what that adds to the variance of each report's mean, were the same task run again


class Blanks(NamedTuple):
    """The reports that have no score for this metric, and yet say how many rollouts ran."""

    shard: Ints
    size: Floats
    place: Ints  # of its group among those that have a score, or past the last


class Interval:
    """One metric's interval. It starts as that of the sampling error alone, and only ever widens."""

    def __init__(self, fit: Fit) -> None:
        self.fit, self.groups = fit, fit.judge.reports.groups
        self.errors = self._begin()
        self.doubts: dict[DoubtCause, Doubt] = {}
        self.other_reading: float | None = None
        self.undecided = np.zeros(len(fit.kept), bool)
        self.is_thinned = np.zeros(len(fit.kept), bool)  # absurd scores were taken out
        self.suspected = np.zeros(len(fit.kept), bool)  # counted, though their worker may be broken
        # The other readings. `compare` and a look pair two jobs under these same ones.
        self.other_kept: list[Floats] = []
        self.differing = np.zeros(len(fit.kept), bool)  # the reports among whose workers some are shifted
        self.unclipped: Sized | None = None
        self.neighbours: tuple[list[Judge], Limits] | None = None  # if more than the range bounds a report
        self.blanks: Blanks | None = None
        self.clock_shift: Floats = 0.0 * self.groups.counts  # by group, if all lengths and losses are true
        # By report: how far down and up the readings of single rollouts move the scores.
        self.disputed: tuple[Floats, Floats] = 0.0, 0.0
        self.one_worker: OneWorker | None = None
        self.has_fixed_tasks = False  # so that rollouts are the sample, and not shards

    def _begin(self) -> Reading | Errors:
        """Take the primary reading."""
        shared, groups = SamplingError(self.fit), self.groups
        self.read, self.is_bounded = shared.read, bool(shared.ends)
        self.primary = primary = self.read(self.fit.kept, self.fit.full)
        self.low, self.high = primary.mean - primary.below, primary.mean + primary.above
        self._primary_ends = groups.of_job(self.low), groups.of_job(self.high)
        # Below and above: the reported scores' margins, and what missing and unknown scores add to those.
        self.margins: tuple[Floats, Floats] = primary.below, primary.above
        self.scatter: tuple[Floats, Floats] = 0.0 * primary.mean, 0.0 * primary.mean
        return primary

    def _hull(self, low: Floats, high: Floats) -> tuple[Floats, Floats]:
        return self.groups.ops.minimum(self.low, low), self.groups.ops.maximum(self.high, high)

    def allow_for_one_worker(self, least: tuple[Floats, Floats] | None = None) -> None:
        """`least` has the margins by chance, if they are not those of the primary reading."""
        if self.one_worker:
            low, high, is_shown = self.one_worker.ends(least)
            self.hold("workers_differ" if is_shown else None, low, high)

    def allow_for_skew(self) -> None:
        """Widens the long side. That comes late, since a fixed benchmark may go without it."""
        self.low, self.high = self._hull(*skewed_ends(self.fit, self.primary))

    def hold(self, cause: DoubtCause | None, low: Floats, high: Floats) -> None:
        groups = self.groups
        self.low, self.high = self._hull(low, high)
        below, above = self._primary_ends[0] - groups.of_job(low), groups.of_job(high) - self._primary_ends[1]
        if cause and (below > 0 or above > 0):
            known = self.doubts.get(cause, Doubt(cause, 0.0, 0.0))
            self.doubts[cause] = Doubt(cause, max(below, known.below), max(above, known.above))

    def hold_reading(self, cause: DoubtCause, reading: Reading) -> None:
        low, high, unknown = reading.mean - reading.below, reading.mean + reading.above, reading.unknown
        if most(unknown):  # a group with no report believed may have any score
            least, highest = self.possible[0]
            low = np.where(unknown < 1, low + unknown * np.minimum(least - low, 0), least)
            high = np.where(unknown < 1, high + unknown * np.maximum(highest - high, 0), highest)
        self.hold(cause, low, high)

    def consider(self, cause: DoubtCause, undecided: Mask, kept: Floats) -> None:
        """Hold the reading in which these reports keep that much of their weight instead.

        Those above the rest may be honest and those below not, so each side is also read alone.
        """
        fit, reports = self.fit, self.fit.judge.reports
        if strata := fit.judge.survey.settings.strata:
            suspects = undecided & (kept < fit.kept)
            undecided = undecided & ~are_unopposed(strata_of(reports, strata), reports.worker, suspects)
        if not count(undecided):
            return
        self.undecided |= undecided
        if cause in ("workers_counted", "outvoted"):
            self.suspected |= undecided & (kept < fit.kept)
        above = undecided & (reports.x > self.groups.each(self.reference))
        if 0 < count(above) < count(undecided):  # a worker's reports go together
            lean = reports.worker_sum((reports.x - self.groups.each(self.reference)) * undecided)
            above = undecided & reports.each(lean > 0)
        sides = (above, undecided & ~above) if 0 < count(above) < count(undecided) else ()
        for chosen in (undecided, *sides):
            if not most(other := np.where(chosen, kept, fit.kept)):
                continue
            self.hold_reading(cause, reading := self.read(other, fit.full))
            self.other_kept.append(other)
            mean, here = self.groups.of_job(reading.mean), self.groups.of_job(self.primary.mean)
            farthest = here if self.other_reading is None else self.other_reading
            if chosen is undecided and abs(mean - here) >= abs(farthest - here):
                self.other_reading = mean

    def consider_rollouts(self, cause: DoubtCause, shift: Floats, kept: Floats) -> None:
        """Hold the reading in which other rollouts count, so that each report's score moves by `shift`."""
        fit, groups = self.fit, self.groups
        if not count(is_moved := (shift != 0) | (kept != fit.kept)) or not most(kept):
            return
        self.hold_reading(cause, reading := self.read(kept, fit.full, shift=shift))
        self.other_kept.append(kept)
        # The room goes to the reports that move that way, since a tag may have just those.
        moved, shift = groups.sum(reading.parts * shift), shift + 0 * kept
        ways = (np.maximum(-shift, 0.0), -moved), (np.maximum(shift, 0.0), moved)
        self.dispute(
            *(own * groups.each(net / (groups.sum(reading.parts * own) + TINY)) for own, net in ways)
        )
        if cause != "workers_doubted":
            self.undecided |= is_moved
            mean, here = groups.of_job(reading.mean), groups.of_job(self.primary.mean)
            if self.other_reading is None or abs(mean - here) >= abs(self.other_reading - here):
                self.other_reading = mean

    def dispute(self, below: Floats, above: Floats) -> None:
        self.disputed = np.maximum(self.disputed[0], below), np.maximum(self.disputed[1], above)

    def consider_in_groups(self, suspects: Mask) -> None:
        """Hold the reading without these reports in their groups' intervals, and not in the job's."""
        if count(suspects) and most(kept := self.fit.kept * ~suspects):
            other = self.read(kept, self.fit.full)
            is_held = np.append(self.groups.max(1.0 * suspects) > 0, False) & (other.unknown == 0)
            ends = (
                np.where(is_held, other.mean + side, self.primary.mean)
                for side in (-other.below, other.above)
            )
            self.low, self.high = self._hull(*ends)

    def consider_sizes(self, large: Mask, full: Floats) -> None:
        """Hold the reading in which these reports' clipped n are true, and they weigh `full`."""
        survey, kept = self.fit.judge.survey, np.where(large, 1.0, self.fit.kept)
        size = np.where(large, survey.reports.rollouts, survey.size)
        self.undecided |= large
        self.unclipped = Sized(self.read(kept, full, size), kept, size)
        self.hold_reading("n_clipped", self.unclipped.reading)

    @property
    def reference(self) -> Floats:
        """Each group's mean, or the job's for a group that one worker ran or that has nothing believed."""
        mean = self.primary.mean
        if not self.groups.several:
            return mean
        return np.where(self.groups.max(self.alone) | (self.primary.unknown[:-1] == 1), mean[-1], mean[:-1])

    @cached_property
    def alone(self) -> Mask:
        """The reports of a worker that has over three quarters of its group's weight."""
        return np.bincount(cell := self.fit.judge.reports.cell, self.errors.parts)[cell] > ALONE

    @cached_property
    def possible(self) -> tuple[Range, RangeBasis]:
        """Where a score that is missing or unknown is taken to lie."""
        reports, kept = self.fit.judge.reports, self.fit.kept
        if reports.value_range:
            return reports.value_range, "declared"
        uncut = kept >= most(kept) / 2
        least, highest = -most(-reports.x[uncut]), most(reports.x[uncut])
        if self.unknown and self.fit.ages:  # single draws lie farther out than shards' means do
            least, highest = self.fit.ages.stand_ins.rollouts.range_seen(uncut)
        if least >= 0 and (ends := (0.0, 1.0) if 0.5 < highest <= 1 else reports.range_of_passes(uncut)):
            return ends, "evident"
        return (least, highest), "seen"

    @cached_property
    def unknown(self) -> Unknown | None:
        """The lost draws that may have had any score, if there are any."""
        found = self.fit.correction
        return found.unknown if found and most(found.unknown.share) else None

    def rooms_for_lost(self, ends: Range | None = None) -> tuple[Floats, Floats] | None:
        """How far lost draws may have raised each report's score, and lowered it. None if not at all."""
        doubt = self.fit.correction.doubt if self.fit.correction else 0.0
        if not self.unknown and not most(abs(self.clock_shift) + doubt):
            return None
        x, shift = self.fit.judge.reports.x, self.groups.each(self.clock_shift)
        below, above = self.unknown.rooms(x, ends or self.possible[0]) if self.unknown else (0.0, 0.0)
        doubt = self.groups.each(doubt + 0.0 * self.clock_shift)
        return below + np.maximum(-shift, 0.0) + doubt, above + np.maximum(shift, 0.0) + doubt

    @cached_property
    def extremes(self) -> list[Extreme]:
        """The job if each score that its reports leave open were the least, and the most. Empty if none."""
        fit, reports, unknown = self.fit, self.fit.judge.reports, self.unknown or Unknown()
        if not self.unknown and not most(reports.unscored):
            return []
        ends, ran, found = self.possible[0], reports.n + reports.unscored, []
        scored = reports.n / ran
        for way, end, room in zip((-1, 1), ends, unknown.rooms(reports.x, ends), strict=True):
            # The change in a report's variance is largest if the scores that move were all alike.
            spread = room * (2 * way * (end - reports.x) - room - room / (unknown.share + TINY))
            noise = spread * scored * scored / np.maximum(reports.n - 1, 1)
            apart = end - reports.x - fit.influence
            noise += scored * (1 - scored) * np.square(apart - way * room) / np.maximum(ran - 1, 1)
            shift = way * room * scored + (1 - scored) * apart
            found.append(Extreme(self.read(fit.kept, fit.full, shift=shift), noise))
        return found

    def scatter_of_lost(self) -> tuple[Floats, Floats]:
        """How much larger each extreme's margin is than that of the reported scores: below, and above."""
        if not self.extremes:
            return 0.0, 0.0
        maximum = self.groups.ops.maximum

        def margin(reading: Reading, side: int) -> Floats:
            skewed = reading.mean if self.is_bounded else skewed_ends(self.fit, reading)[side]
            return maximum((reading.below, reading.above)[side], abs(skewed - reading.mean))

        below, above = (
            maximum(margin(extreme.reading, side) - margin(self.primary, side), 0.0)
            for side, extreme in enumerate(self.extremes)
        )
        return below, above

    def allow_for_lost(self, scatter: tuple[Floats, Floats]) -> None:
        """The ends move as far as they would if each unknown draw had had the least score, or the most.

        That moves the mean. Which draws get lost is itself chance, so it also adds `scatter` to the margins.
        """
        self.scatter = self.scatter[0] + scatter[0], self.scatter[1] + scatter[1]
        self.low, self.high = self.low - scatter[0], self.high + scatter[1]
        if not (rooms := self.rooms_for_lost()):
            return
        reports, groups, primary = self.fit.judge.reports, self.groups, self.primary
        parts = primary.parts * reports.n / (reports.n + reports.unscored)
        below, above = (
            groups.with_job(own := groups.sum(parts * room), groups.total(primary.planned * own))
            for room in rooms
        )
        self.doubts["redrawn"] = Doubt("redrawn", groups.of_job(below), groups.of_job(above))
        self.low, self.high = self.low - below, self.high + above

    def allow_for_missing(self, absent_shards: int, absent_groups: int) -> bool:
        """Shards and rollouts with no score may be the failing ones, so they may lie anywhere in the range.

        `absent_shards` are planned, but in no group that has a score. Returns whether any are missing.
        """
        fit, groups, ops = self.fit, self.groups, self.groups.ops
        lacking = groups.planned - groups.counts
        if not (
            absent_shards or most(lacking) or most(fit.judge.reports.unscored) or most(self.primary.unknown)
        ):
            return False
        low, high = self.low, self.high
        ways = [(Sized(self.primary, fit.kept, fit.judge.survey.size), low, high)]
        if other := self.unclipped:  # if those sizes are true, a missing shard may be as large
            mean, below, above = other.reading.mean, other.reading.below, other.reading.above
            ways.append((other, ops.maximum(mean - below, low), ops.minimum(mean + above, high)))
        lowest, highest = low, high
        for way, *ends in ways:
            (down, below), (up, above) = self._filled_in(way, ends, absent_shards, absent_groups)
            low, high = ops.minimum(low, down), ops.maximum(high, up)
            lowest, highest = ops.minimum(lowest, down - below), ops.maximum(highest, up + above)
        self.doubts["missing"] = Doubt(
            "missing", groups.of_job(self.low - low), groups.of_job(high - self.high)
        )
        self.scatter = self.scatter[0] + low - lowest, self.scatter[1] + highest - high
        self.low, self.high = lowest, highest
        return True

    def _past_size(self, size: Floats, absent_shards: int) -> tuple[Floats, float]:
        """The rollouts that shards with no score may have beyond `size`: by group, and in the absent groups.

        A blank report has its own, and a shard with no report may be as large as three blank ones are.
        """
        if (blanks := self.blanks) is None:
            return 0.0, 0.0
        groups, size = self.groups, np.append(size, most(size))
        past, largest = np.maximum(blanks.size - size[blanks.place], 0.0), np.zeros(len(size))
        np.maximum.at(largest, blanks.place, past)
        largest[-1] = max(most(blanks.size) - size[-1], 0.0)
        if not self.fit.judge.survey.settings.own_scores:
            shown = np.sort(blanks.size)[-WITNESSES] if len(blanks.size) >= WITNESSES else 0.0
            largest = np.minimum(largest, np.maximum(shown - size, 0.0))
        silent = np.append(groups.planned - groups.counts, absent_shards)
        silent = silent - np.bincount(blanks.place, minlength=len(size))
        more = np.bincount(blanks.place, past, len(size)) + silent * largest
        return more[:-1] if groups.several else float(more[0]), float(more[-1])

    def _filled_in(
        self, way: Sized, ends: list[Floats], absent_shards: int, absent_groups: int
    ) -> list[tuple[Floats, Floats]]:
        """Where each end goes if every missing shard is as large, and as far out, as it can be.

        And how much its margin grows: a share g of k shards at the distance D adds the variance
        g (1 - g) D ** 2 / k.
        """
        survey, reports, groups, reading = (
            self.fit.judge.survey,
            self.fit.judge.reports,
            self.groups,
            way.reading,
        )
        usual, size = mean_size(survey, way.kept, way.size), survey.max_size
        if not survey.settings.rollouts_per_shard:  # a missing shard may be as large as any that was believed
            is_believed = ((reports.rollouts <= way.size) | (way.size == 1)) & ~self.fit.false
            size = groups.max(way.size * is_believed)
            size = groups.ops.maximum(groups.ops.where(size > 0, size, most(size)), usual)
        believed = (1 - groups.of_groups(reading.unknown)) * groups.counts
        more, more_absent = self._past_size(size, absent_shards)
        rollouts = believed * usual + (groups.planned - believed) * size + more
        gone, means = 1 - believed * usual / rollouts, groups.of_groups(reading.mean)
        shares = reading.planned if survey.settings.equal_groups else rollouts / groups.total(rollouts)
        left = 1 - groups.with_job(gone, groups.total(shares * gone))
        unscored = scores = 0.0
        if most(reports.unscored):
            parts = reading.parts * reports.unscored / (reports.n + reports.unscored)
            unscored, scores = groups.sum(parts), groups.sum(parts * (reports.x + self.fit.influence))
        absent = absent_shards * most(size) + more_absent
        absent /= absent + groups.total(rollouts)
        if survey.settings.equal_groups and absent_groups:
            absent = absent_groups / (absent_groups + len(groups.present))

        sample = rollouts if self.has_fixed_tasks else rollouts / size
        absent, sqrt = groups.with_job(0 * gone, absent), groups.ops.sqrt

        def toward(end: float, own: Floats, margin: Floats, scatter: Floats) -> tuple[Floats, Floats]:
            centres = means + gone * (end - means) + (1 - gone) * (unscored * end - scores)
            centre = groups.with_job(centres, groups.total(shares * centres))
            reached, apart = centre + (own - reading.mean) * left, end - means - (unscored * end - scores)
            added = abs(gone) * (1 - gone) * apart * apart / sample
            added = groups.with_job(added, groups.total(shares * shares * added))
            added = added + absent * (end - centre) * (end - centre) / groups.total(sample)
            margin = (margin + scatter) * left
            growth = sqrt(margin * margin + Z_975 * Z_975 * added) - sqrt(margin * margin)
            return reached + absent * (end - reached), (1 - absent) * growth

        return list(map(toward, self.possible[0], ends, self.margins, self.scatter))


class LazyInterval(Interval):
    """For a caller that may want only the `doubts`. The primary reading waits until something reads it."""

    def _begin(self) -> Errors:
        fit, survey = self.fit, self.fit.judge.survey
        offset = survey.offset + fit.influence if fit.correction else survey.offset
        return Errors.of(mean_of(survey, fit.kept, fit.full, None, offset), self.groups, offset)

    def __getattr__(self, name: str) -> Any:
        if "fit" in vars(self) and "primary" not in vars(self):
            super()._begin()
        return object.__getattribute__(self, name)
