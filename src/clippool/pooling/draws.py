"""The draws behind a job's reports, read from their provenance into columns.

A report that gives one length is *timed whole*: it is a single draw, whatever its n. One that gives a length
and a score for each of several rollouts is *timed by rollout*. A *slot* is one rollout of a report that lists
its scores. Nothing here is trusted: what does not fit its report is read as not given.
"""

from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.limits import MAX_ESTIMATE
from clippool.model.provenance import CENSORING_CAUSES, EVERY_ROLLOUT, LostDraw, Provenance
from clippool.pooling.reports import MAX_N, Floats, Ints, Mask, Range

Provenances = NDArray[np.object_]  # a `Provenance` or None for each report

ROUNDING = 1e-5  # of the scores' mean size: how far their mean may be from the report's
MAX_S = 1e30
_NOT_GIVEN = Provenance("")


def column_of(provenance: Sequence[Provenance | None]) -> Provenances | None:
    """These as the estimator takes them, or None if none tells of its draws."""
    if not any(one and (one.lost or one.seconds) for one in provenance):
        return None
    return np.fromiter(provenance, object, len(provenance))


def is_censored(draw: LostDraw) -> bool:
    """Whether all that its loss says of its score is that it would have run for longer than its age."""
    return draw.cause in CENSORING_CAUSES and draw.age_s > 0


class Lost(NamedTuple):
    """The lost draws of the slots, by report and then in the order of their starts."""

    slot: Ints
    age_s: Floats
    is_censored: Mask
    turn: Ints  # its place among its report's lost draws


class Draws:
    """Unless its name says slot, an array has a value for each of the job's reports."""

    def __init__(self, provenance: Provenances, n: Floats, unscored: Floats, metrics: Sequence[str]) -> None:
        """`n` is each report's largest over the `metrics`, which are in their declared order."""
        self._given: list[Provenance] = [one or _NOT_GIVEN for one in provenance.tolist()]
        self._columns = [sorted(metrics).index(name) for name in metrics]
        time_bytes = np.array([len(one.seconds) for one in self._given])
        slots, odd_bytes = np.divmod([len(one.scores) for one in self._given], 8 * len(metrics))
        self.slots = slots * (odd_bytes == 0)
        self.is_timed_whole = time_bytes == 4
        self.is_timed_by_rollout = (time_bytes == 4 * self.slots) & (self.slots > 1)

        self.redrawn: Counter[str] = (
            Counter()
        )  # the rollouts that have a stand-in, by their first draw's cause
        self.stand_ins = np.zeros(len(n))
        self.unlisted = np.zeros(len(n))  # the stand-ins that are in no known slot
        self.lost_at_s = np.full(len(n), np.nan)  # the first draw's age, where every rollout has a stand-in
        self.was_censored = np.zeros(len(n), bool)  # and whether all of their first draws were censored
        lost: list[tuple[int, float, bool, int]] = []
        if lossy := [at for at, one in enumerate(self._given) if one.lost]:
            has_score = (~np.isnan(self._slot_scores).all(axis=1)).tobytes()
            columns = self.slots.cumsum() - self.slots, self.slots, np.minimum(n, MAX_N), unscored
            for at, first, size, scored, short in zip(
                lossy, *(own[lossy].tolist() for own in columns), strict=True
            ):
                self._count_stand_ins(at, has_score[first : first + size], int(scored), short > 0)
                lost += [
                    (first + draw.rollout, draw.age_s, is_censored(draw), turn)
                    for turn, draw in enumerate(self._given[at].lost or ())
                    if 0 <= draw.rollout < size
                ]
        slot, age_s, censored, turn = np.array(lost, float).reshape(-1, 4).T
        self.lost = Lost(
            slot.astype(np.int64), np.fmax(age_s, 0.0).clip(max=MAX_S), censored > 0, turn.astype(np.int64)
        )

    def _count_stand_ins(self, at: int, has_score: bytes, n: int, is_short: bool) -> None:
        firsts: dict[int, LostDraw] = {}
        for draw in self._given[at].lost or ():
            firsts.setdefault(max(draw.rollout, EVERY_ROLLOUT), draw)
            if draw.rollout < 0:
                break
        every = firsts.pop(EVERY_ROLLOUT, None)
        rerun = [
            draw
            for rollout, draw in firsts.items()
            if (has_score[rollout] if rollout < len(has_score) else not is_short or draw.cause != "overdue")
        ][:n]
        for draw in rerun:
            self.redrawn[draw.cause] += 1
        if every and len(rerun) < n:
            self.redrawn[every.cause] += n - len(rerun)
        self.stand_ins[at] = n if every else len(rerun)
        self.unlisted[at] = n if every else sum(draw.rollout >= len(has_score) for draw in rerun)
        if every or len(rerun) == n:
            rerun += [every] if every else []
            self.lost_at_s[at] = min(rerun[0].age_s, MAX_S) if rerun[0].age_s > 0 else 0.0
            self.was_censored[at] = all(map(is_censored, rerun))

    @cached_property
    def slot_report(self) -> Ints:
        return np.arange(len(self.slots)).repeat(self.slots)

    @cached_property
    def _slot_scores(self) -> Floats:
        packed = [self._given[at].scores for at in self.slots.nonzero()[0].tolist()]
        return np.frombuffer(b"".join(packed), "<f8").reshape(-1, len(self._columns))

    @cached_property
    def whole_seconds(self) -> Floats:
        """NaN for a report that is not timed whole."""
        return self._seconds(self.is_timed_whole, self.is_timed_whole)

    @cached_property
    def slot_seconds(self) -> Floats:
        """NaN for a slot that is not timed."""
        return self._seconds(self.is_timed_by_rollout, self.is_timed_by_rollout.repeat(self.slots))

    def _seconds(self, reports: Mask, places: Mask) -> Floats:
        packed = [self._given[at].seconds for at in reports.nonzero()[0].tolist()]
        given, seconds = np.frombuffer(b"".join(packed), "<f4"), np.full(len(places), np.nan, np.float32)
        seconds[places] = np.where((given >= 0) & (given <= MAX_S), given, np.nan)
        return seconds

    def sum(self, by_slot: Floats) -> Floats:
        """Over each report's slots."""
        return np.bincount(self.slot_report, by_slot, len(self.slots))

    def slot_scores(self, metric: int, x: Floats, n: Floats, value_range: Range | None) -> tuple[Floats, Any]:
        """One metric's score in each slot, or 0, and which slots have one.

        A report's slots have none unless they are in the range and add up to its mean `x` and its `n`.
        """
        low, high = value_range or (-MAX_ESTIMATE, MAX_ESTIMATE)
        given = self._slot_scores[:, self._columns[metric]]
        is_scored = (given >= low) & (given <= high)
        scores = np.where(is_scored, given, 0.0)
        counts = self.sum(is_scored)
        fits = (counts == n) & (np.abs(self.sum(scores) - x * counts) <= ROUNDING * self.sum(np.abs(scores)))
        return scores, is_scored & fits.repeat(self.slots)
