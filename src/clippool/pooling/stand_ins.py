"""What is known of each rollout's first draw, given its lost draws and the stand-in that has its score.

Let c be the greatest age at which the rollout was *cut short*, and T the length of its stand-in. A worker's
death cuts a draw short as preemption does, since the draw need not have caused it.

- If T >= c, the stand-in is a draw of the same task that ran at least as long, and so a fair replacement.
- If T < c, the rollout is *censored* at c.
- If a draw that had a say was not preempted, the rollout has *failed*, and its score is unknown. After its
  worker's death, the first two rules still give the estimate its value.
"""

from collections.abc import Callable
from copy import copy
from functools import cached_property
from typing import Any, Literal, NamedTuple, TypeVar

import numpy as np

from clippool.model.censoring import MIN_AGE_S
from clippool.pooling.correction import Unknown
from clippool.pooling.kaplan_meier import lasts, length_keys
from clippool.pooling.passes import order_within, picked, picked_flags, searched
from clippool.pooling.reports import WITNESSES, Floats, Ints, Mask, count
from clippool.pooling.rollouts import Rollouts, places_of

WHOLE, BY_ROLLOUT = KINDS = 0, 1  # how a report is timed
Spares = Literal["", "failed", "doubted"]
T = TypeVar("T")


class Timed(NamedTuple):
    """Rollouts by report, and then by length. A report that is timed whole is one rollout here."""

    report: Ints
    slot: Ints  # -1 in a report that is timed whole
    seconds: Floats  # the greater of c and T
    residual: Floats  # its score less its report's mean
    has_score: Mask  # one with none has failed
    was_cut_short: Mask  # and has a score
    is_censored: Mask
    has_failed: Mask
    passes_on: Mask  # it is censored or has failed, and no stand-in ran as long

    def only(self, chosen: Mask | Ints) -> "Timed":
        at: Any = chosen.nonzero()[0] if chosen.dtype == bool else chosen
        return Timed._make(
            (picked_flags if own.dtype == bool else picked)(own, at) if len(own) else own for own in self
        )

    def in_order(self) -> "Timed":
        """The censored come first, so that a rollout of the same length ran at least as long."""
        return self.only(order_within(self.report, length_keys(0, self.seconds) + ~self.passes_on))


class StandIns:
    """One metric's lost draws. Reports are numbered as in its `Reports`."""

    def __init__(self, rollouts: Rollouts, spares: Spares = "") -> None:
        """The rollouts that it `spares` keep their stand-ins: those that have failed, or all `in_doubt`."""
        self.spares = spares
        self.rollouts, draws, rows = rollouts, rollouts.draws, rollouts.reports.rows
        self._lost = draws.lost
        self.is_redrawn = draws.stand_ins[rows] > 0
        self.is_kind = draws.is_timed_whole[rows], draws.is_timed_by_rollout[rows]
        self.has_cut_short = bool(
            count(self.is_redrawn) and (count(draws.was_cut_short) or count(draws.lost.was_cut_short))
        )

    def once(self, step: str, find: Callable[[], T]) -> T:
        """What a step finds with no regard to the scores, and so for all metrics that have the same slots."""
        kept, key = self.rollouts.slots.kept, (step, self.spares)
        if key not in kept:
            kept[key] = find()
        found: T = kept[key]
        return found

    @cached_property
    def _is_timed(self) -> Mask:
        """Which reports have several scores and a length for each. One more False is for the report -1."""
        return self.once("is timed", self._find_timed)

    def _find_timed(self) -> Mask:
        rollouts, slots = self.rollouts, self.rollouts.slots
        untimed = slots.report.compress(np.isnan(rollouts.draws.slot_seconds[slots.scored]))
        timed = slots.sizes - rollouts.sum(untimed, None)
        return np.append((timed == rollouts.reports.n) & (timed > 1), False)

    @cached_property
    def timed(self) -> Timed:
        return self._with_residuals(self.once("timed", lambda: self._read_timed().in_order()))

    def _with_residuals(self, timed: Timed) -> Timed:
        if not len(scores := self.rollouts.by_slot[0]):
            return timed._replace(residual=np.zeros(len(timed.slot)))
        residual = picked(scores, timed.slot)
        residual -= picked(self.rollouts.reports.x, timed.report)
        if count(timed.has_score) < len(residual):
            residual *= timed.has_score
        if count(self.is_kind[WHOLE]):
            residual[timed.slot < 0] = 0.0
        return timed._replace(residual=residual)

    def _read_timed(self) -> Timed:
        """In no order, and with no residuals yet."""
        rollouts, draws, rows = self.rollouts, self.rollouts.draws, self.rollouts.reports.rows
        has_score, lost, report = rollouts.slots.has_score, self._lost, rollouts.slots.report_of
        is_read = has_score.copy()
        is_read[lost.slot[~lost.was_preempted]] = True
        if count(self._is_timed) < len(draws.slots):
            is_read &= self._is_timed.take(report)
        whole, slot = (~np.isnan(draws.whole_seconds[rows])).nonzero()[0], places_of(is_read)
        seconds = np.append(draws.whole_seconds[rows][whole], draws.slot_seconds[slot])

        def after(of_whole: Any, of_slots: Any) -> Any:
            return np.append(of_whole, of_slots) if len(whole) else of_slots

        found = Timed(
            after(whole, report[slot]),
            after(np.full(len(whole), -1), np.arange(len(report))[slot]),
            seconds,
            np.zeros(0),
            after(np.ones(len(whole), bool), has_score[slot]),
            *np.zeros((4, len(seconds)), bool),
        )

        # The rest is only of the whole reports, and of the slots that lost a draw.
        hit = is_read.take(lost.slot).nonzero()[0]
        places = lost.slot[hit] if isinstance(slot, slice) else slot.searchsorted(lost.slot[hit])
        at = np.append(np.arange(len(whole)), len(whole) + places)

        def joined(of_reports: Floats, of_slots: Floats) -> Floats:
            return np.concatenate([of_reports[rows][whole], of_slots[hit]])

        age, seconds = joined(draws.lost_at_s, lost.age_s).astype(np.float32), seconds[at]
        was_preempted = joined(draws.was_preempted, lost.was_preempted)
        in_doubt = joined(draws.in_doubt, lost.in_doubt) & (self.spares == "doubted")
        was_cut_short = joined(draws.was_cut_short, lost.was_cut_short & has_score[lost.slot]) & ~in_doubt
        was_cut_short &= was_preempted | (self.spares != "failed")
        # The least age says nothing, even of draws that are briefer still.
        is_ageless = was_preempted & (in_doubt | (age <= np.float32(MIN_AGE_S)))
        age = np.where(is_ageless, np.nan, age)
        was_cut_short &= ~is_ageless
        found.seconds[at], found.was_cut_short[at] = np.fmax(seconds, age), was_cut_short
        found.is_censored[at], found.passes_on[at] = (
            was_cut_short & (age > seconds),
            age > np.fmax(seconds, 0),
        )
        found.has_failed[at] = ~(np.isnan(age) | was_preempted)
        return found

    def after_cut(self, is_cut: Mask, loses_age: Mask, shift: Floats, is_all_cut: Mask) -> "StandIns":
        """These without the slots that are cut, which moves each report's mean by its `shift`.

        A cut worker's lost draws are its slow outcomes, so they lose their ages as its quick ones go. And a
        draw that another worker lost stays censored, though its stand-in is cut. So does that of a report
        that is timed whole and `is_all_cut`.
        """
        found, draws = copy(self), self.rollouts.draws.in_slots
        age_s = np.where(loses_age, np.minimum(draws.age_s, MIN_AGE_S * draws.is_censored), draws.age_s)
        found._lost = draws._replace(age_s=age_s, is_cut_short=draws.is_cut_short & (age_s > 0)).summed()
        timed = self._with_residuals(found._read_timed().in_order())
        is_out, is_whole = np.append(is_cut, False)[timed.slot], picked(is_all_cut, timed.report)
        at = (is_out | is_whole).nonzero()[0]
        age, is_whole = found.lost_at_s(timed.slot[at])[1], is_whole[at] & timed.was_cut_short[at]
        stays = is_out[at] & ~timed.has_failed[at] & (age > np.float32(MIN_AGE_S)) | is_whole
        age = np.where(
            is_whole, self.rollouts.draws.lost_at_s[self.rollouts.reports.rows][timed.report[at]], age
        )
        at = at[stays]
        timed.seconds[at], timed.residual[at] = age[stays], shift[timed.report[at]]
        timed.is_censored[at] = timed.passes_on[at] = True
        is_out[at] = False
        order = order_within(timed.report, length_keys(0, timed.seconds) + ~timed.passes_on)
        found.timed = timed.only(order.compress(~picked(is_out, order)))
        return found

    def lost_at_s(self, slot: Ints) -> Floats:
        """The ages of each slot's first lost draw and of its oldest, or 0."""
        lost = self._lost
        at = searched(lost.slot, slot)
        ages = np.array([np.append(own, 0)[at] for own in (lost.first_age_s, lost.age_s)], np.float32)
        return ages * (np.append(lost.slot, -1)[at] == slot)

    def without_last(self, timed: Timed) -> Timed:
        """Censors each rollout that was cut short as its task's only survivor, whatever its stand-in did."""
        at = lasts(timed.report)
        at = at[timed.was_cut_short[at]]
        first, oldest = self.lost_at_s(timed.slot[at])
        alone_from = timed.seconds[at - 1] * ((timed.report[at - 1] == timed.report[at]) & (at > 0))
        age = np.where(first > alone_from, first, oldest)
        seconds, is_hit = timed.seconds.copy(), np.zeros(len(timed.report), bool)
        seconds[at], is_hit[at] = np.where(age > alone_from, age, seconds[at]), age > alone_from
        return timed._replace(
            seconds=seconds, is_censored=timed.is_censored | is_hit, passes_on=timed.passes_on | is_hit
        )

    def unknown(self, is_cut: Mask | None) -> Unknown:
        """The stand-ins that no correction replaces. Slots that are cut have no say."""
        if not count(self.is_redrawn):
            return Unknown()
        rollouts, draws, reports = self.rollouts, self.rollouts.draws, self.rollouts.reports
        (scores, is_scored), slot = rollouts.by_slot, draws.lost.slot
        is_shown, report = [count(own) >= WITNESSES for own in self.is_kind], rollouts.report_of(slot)
        is_open = is_scored[slot] & ~(
            draws.lost.was_preempted & self._is_timed[report] & is_shown[BY_ROLLOUT]
        )
        if is_cut is not None:
            is_open &= ~is_cut[slot]
        listed, assumed = (
            rollouts.sum(report[is_open], own) / reports.n for own in (None, scores[slot[is_open]])
        )
        unlisted = np.where(
            rollouts.slots.sizes > 0, draws.unlisted[reports.rows], draws.stand_ins[reports.rows]
        )
        stays = ~(draws.was_preempted & ~np.isnan(draws.whole_seconds) & is_shown[WHOLE])[reports.rows]
        unlisted = np.minimum(unlisted / reports.n, 1.0)
        is_all = unlisted == 1
        listed, assumed = np.where(is_all, 1.0, listed), np.where(is_all, reports.x, assumed)
        return Unknown(listed * stays, assumed * stays, unlisted * (stays & ~is_all))
