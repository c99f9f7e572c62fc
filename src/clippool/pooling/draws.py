"""The draws behind a job's reports, as their provenance lists them.

A report that gives one length is *timed whole*: it is a single draw, whatever its n. One that gives a length
and a score for each of several rollouts is *timed by rollout*. A *slot* is one rollout of a report that lists
its scores. Nothing here is trusted: what does not fit its report is read as not given.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from clippool.model.causes import Cause
from clippool.model.limits import MAX_ESTIMATE
from clippool.model.provenance import CENSORING_CAUSES, EVERY_ROLLOUT
from clippool.pooling.killers import may_have_killed
from clippool.pooling.passes import max_by, sum_by
from clippool.pooling.provenances import Provenances, Ragged
from clippool.pooling.reports import MAX_N, Floats, Ints, Mask, Range, count, total

ROUNDING = 1e-5  # of the scores' mean size: how far their mean may be from the report's
MAX_S = 1e30
_NO_PLACES, _NONE = np.zeros(0, np.int64), np.zeros(0, bool)
_CAUSES = sorted((cause.name.lower(), cause.value) for cause in Cause)
IS_CENSORING = np.array([cause.name.lower() in CENSORING_CAUSES for cause in Cause])


def values_of(column: Ragged, reports: Mask) -> Any:
    """Those of these reports."""
    if count(column.sizes * ~reports):
        return column.values.compress(reports.repeat(column.sizes))
    return column.values


def _distinct(keys: Ints) -> tuple[Ints, Ints, Ints]:
    """As `np.unique` with the index and the inverse. Lost draws are mostly in order already."""
    if count(keys[1:] < keys[:-1]):
        return np.unique(keys, return_index=True, return_inverse=True)
    first = (is_first := np.append(True, keys[1:] != keys[:-1])).nonzero()[0]
    return keys[first], first, is_first.cumsum() - 1


class Lost(NamedTuple):
    """The slots that lost a draw."""

    slot: Ints
    age_s: Floats  # of the oldest draw that it lost
    first_age_s: Floats
    was_preempted: Mask  # no loss that has a say had a cause of its own
    was_cut_short: Mask  # each such loss was that, or its worker's death at a known age
    in_doubt: Mask  # one of them may have met its own end (`own_ends.py`)


class LostDraws(NamedTuple):
    """Single lost draws, in the order of their starts."""

    owner: Ints  # a slot or a report
    age_s: Floats
    is_censored: Mask
    is_cut_short: Mask
    in_doubt: Mask  # it is marked `cut_short` or `suspect`, so it may have met its own end
    place: Ints  # in `Provenances.lost`

    def only(self, chosen: Mask) -> "LostDraws":
        return self if count(chosen) == len(chosen) else LostDraws._make(own[chosen] for own in self)

    def summed(self) -> Lost:
        """A stand-in that ended before the first draw's age has no say, however it ended."""
        if not len(age_s := self.age_s):
            return Lost(_NO_PLACES, age_s, age_s, _NONE, _NONE, _NONE)
        owners, first, place = _distinct(self.owner)
        oldest = max_by(place, age_s, len(owners), 0.0)
        has_say = (age_s == 0) | (age_s >= age_s[first][place])
        kinds = self.is_censored, self.is_cut_short
        are_all = (sum_by(place, has_say & ~own, len(owners)) == 0 for own in kinds)
        in_doubt = sum_by(place, has_say & self.in_doubt, len(owners)) > 0
        return Lost(owners, oldest, age_s[first], next(are_all), next(are_all), in_doubt)


class Draws:
    """Unless its name says slot, an array has a value for each of the job's reports."""

    def __init__(self, provenance: Provenances, n: Floats, unscored: Floats, metrics: Sequence[str]) -> None:
        """`n` is each report's largest over the `metrics`, which are in their declared order."""
        self.given, self._columns = provenance, [sorted(metrics).index(name) for name in metrics]
        slots, odd_scores = np.divmod(provenance.scores.sizes, len(metrics))
        self.slots = slots * (odd_scores == 0)
        self.is_timed_whole = provenance.seconds.sizes == 1
        self.is_timed_by_rollout = (provenance.seconds.sizes == self.slots) & (self.slots > 1)

        self.redrawn: dict[str, int] = {}  # the rollouts that have a stand-in, by their first draw's cause
        self.stand_ins = np.zeros(len(n))
        self.unlisted = np.zeros(len(n))  # the stand-ins that are in no known slot
        self.lost_at_s = np.full(len(n), np.nan)  # the oldest loss, where every rollout has a stand-in
        self.first_lost_at_s = np.zeros(len(n))
        # Of all of those, as in `Lost`.
        self.was_preempted, self.was_cut_short, self.in_doubt = np.zeros((3, len(n)), bool)
        self.every = self.in_slots = LostDraws(_NO_PLACES, np.zeros(0), _NONE, _NONE, _NONE, _NO_PLACES)
        # For each listed draw. It is in doubt, and was blamed for its worker's death, or ran at a close.
        self.was_blamed = self.was_running = _NONE
        self.was_first = _NONE  # of its rollout's draws
        if len(provenance.lost.values):
            self._read_losses(provenance.lost, np.minimum(n, MAX_N), unscored)
        self.lost = self.in_slots.summed()

    def _read_losses(self, lost: Ragged, n: Floats, unscored: Floats) -> None:
        report, listed = np.arange(len(n)).repeat(lost.sizes), lost.values
        rollout, cause = listed["rollout"].copy(), listed["cause"].astype(np.int64)
        age_s = np.minimum(np.fmax(listed["age_s"], 0.0), MAX_S)
        is_censored = IS_CENSORING[cause] & (age_s > 0)  # an age of 0 was not given
        in_doubt = (listed["cut_short"] | (listed["suspect"] > 0)) & (age_s > 0)
        is_cut_short, has_crashed = is_censored | in_doubt, in_doubt & (cause == Cause.CRASHED.value)
        is_killer = may_have_killed(listed["suspect"], report * 2**32 + rollout, age_s, has_crashed, total(n))
        is_censored &= ~is_killer
        self.was_blamed, self.was_running = has_crashed | is_killer, in_doubt & (cause == Cause.RETRIED.value)
        is_every, slot = rollout == EVERY_ROLLOUT, (self.slots.cumsum() - self.slots)[report] + rollout
        in_slot, start = (
            ~is_every & (rollout < self.slots[report]),
            (lost.sizes.cumsum() - lost.sizes)[report],
        )
        each = LostDraws(slot, age_s, is_censored, is_cut_short, in_doubt, np.arange(len(slot)))
        self.every = each._replace(owner=report)
        self.in_slots = each.only(in_slot)

        def earlier(among: Mask) -> Ints:
            """For each lost draw, how many of these its report lists before it."""
            before: Ints = among.cumsum() - among
            return before - before.take(start)

        def by_report(among: Mask) -> Floats:
            return sum_by(report, among, len(n))

        is_first, is_reached = np.zeros(len(slot), bool), earlier(is_every) == 0
        is_first[_distinct(report * 2**32 + rollout)[1]] = True
        self.was_first = is_first
        has_score = (unscored[report] == 0) | (cause != Cause.OVERDUE.value)
        lacks = np.isnan(self._slot_scores.take(slot[in_slot], axis=0))
        has_score[in_slot] = ~lacks.all(axis=1) if count(lacks) else True
        for_one, for_rest = is_first & is_reached & ~is_every & has_score, is_reached & is_every
        for_one &= earlier(for_one) < n[report]
        rollouts = for_one + for_rest * (n - by_report(for_one))[report]
        by_cause = np.bincount(cause, rollouts, len(Cause)).tolist()
        self.redrawn = {name: int(by_cause[at]) for name, at in _CAUSES if by_cause[at]}
        self.stand_ins = by_report(rollouts)
        self.unlisted = np.maximum(n * by_report(for_rest), by_report(for_one & ~in_slot))
        of_whole = (for_one | for_rest) & (self.stand_ins == n)[report]
        is_whole = by_report(of_whole)[report] > 0
        whole = self.every.only(is_whole).summed()
        self.lost_at_s[whole.slot], self.was_preempted[whole.slot] = whole.age_s, whole.was_preempted
        self.first_lost_at_s[whole.slot] = whole.first_age_s
        self.was_cut_short[whole.slot], self.in_doubt[whole.slot] = whole.was_cut_short, whole.in_doubt
        self.was_preempted &= by_report(of_whole & ~is_censored) == 0
        self.was_cut_short &= by_report(of_whole & ~is_cut_short) == 0

    @cached_property
    def slot_report(self) -> Ints:
        return np.arange(len(self.slots)).repeat(self.slots)

    @cached_property
    def is_redrawn(self) -> Mask:
        """Which slots lost a draw."""
        found = np.zeros(len(self.slot_report), bool)
        found[self.lost.slot] = True
        return found

    def turn_of(self, slot: Ints) -> Ints:
        """Each slot's number in its report. The slot -1 has 0."""
        return (
            (slot - (self.slots.cumsum() - self.slots)[self.slot_report[slot]]) * (slot >= 0)
            if len(self.slot_report)
            else 0 * slot
        )

    @cached_property
    def _slot_scores(self) -> Floats:
        return values_of(self.given.scores, self.slots > 0).reshape(-1, len(self._columns))

    @cached_property
    def whole_seconds(self) -> Floats:
        """NaN for a report that is not timed whole."""
        return self._seconds(self.is_timed_whole, self.is_timed_whole)

    @cached_property
    def slot_seconds(self) -> Floats:
        """NaN for a slot that is not timed."""
        return self._seconds(self.is_timed_by_rollout, self.is_timed_by_rollout.repeat(self.slots))

    @cached_property
    def stand_in_seconds(self) -> Floats:
        """For each listed draw, or NaN."""
        seconds, slots = self.whole_seconds[self.every.owner], self.in_slots
        seconds[slots.place] = np.fmax(seconds[slots.place], self.slot_seconds[slots.owner])
        return seconds

    def _seconds(self, reports: Mask, places: Mask) -> Floats:
        given = values_of(self.given.seconds, reports)
        if count(is_valid := (given >= 0) & (given <= MAX_S)) == len(places):
            return given
        seconds = np.full(len(places), np.nan, np.float32)
        seconds[places] = np.where(is_valid, given, np.nan)
        return seconds

    def forget(self, metric: int, slots: Mask) -> None:
        """Takes these slots' scores for one metric away."""
        self._slot_scores = self._slot_scores.copy()
        self._slot_scores[slots, self._columns[metric]] = np.nan

    def sum(self, by_slot: Floats) -> Floats:
        """Over each report's slots."""
        return sum_by(self.slot_report, by_slot, len(self.slots))

    def slot_scores(self, metric: int, x: Floats, n: Floats, value_range: Range | None) -> tuple[Floats, Any]:
        """One metric's score in each slot, or 0, and which slots have one.

        A report's slots have none unless they are in the range and add up to its mean `x` and its `n`.
        """
        low, high = value_range or (-MAX_ESTIMATE, MAX_ESTIMATE)
        given = np.ascontiguousarray(self._slot_scores[:, self._columns[metric]])
        is_scored = (given >= low) & (given <= high)
        if count(is_scored) == len(given):
            scores, counts = given, self.slots
        else:
            scores, counts = np.where(is_scored, given, 0.0), self.sum(is_scored)
        sums = self.sum(scores)
        sizes = sums if low >= 0 else self.sum(np.abs(scores))
        fits = (counts == n) & (np.abs(sums - x * counts) <= ROUNDING * sizes)
        return scores, is_scored if count(fits) == len(fits) else is_scored & fits.repeat(self.slots)
