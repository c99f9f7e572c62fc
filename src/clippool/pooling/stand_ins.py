"""What is known of each rollout's first draw, given its lost draws and the stand-in that has its score.

Let c be the greatest age at which the rollout was *cut short*, and T the length of its stand-in. A worker's
death cuts a draw short as preemption does, since the draw need not have caused it.

- If T >= c, the stand-in is a draw of the same task that ran at least as long, and so a fair replacement.
- If T < c, the rollout is *censored* at c.
- If a draw that had a say was not preempted, the rollout has *failed*, and its score is unknown. After its
  worker's death, the first two rules still give the estimate its value.
"""

from copy import copy
from functools import cached_property
from typing import Literal, NamedTuple

import numpy as np

from clippool.model.censoring import MIN_AGE_S
from clippool.pooling.correction import Unknown
from clippool.pooling.kaplan_meier import length_keys
from clippool.pooling.reports import WITNESSES, Floats, Ints, Mask, count
from clippool.pooling.rollouts import Rollouts

WHOLE, BY_ROLLOUT = KINDS = 0, 1  # how a report is timed
Spares = Literal["", "failed", "doubted"]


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
        return Timed._make(column[chosen] for column in self)

    def in_order(self) -> "Timed":
        """The censored come first, so that a rollout of the same length ran at least as long."""
        return self.only((length_keys(self.report, self.seconds) + ~self.passes_on).argsort(kind="stable"))


class StandIns:
    """One metric's lost draws. Reports are numbered as in its `Reports`."""

    def __init__(self, rollouts: Rollouts, spares: Spares = "") -> None:
        """The rollouts that it `spares` keep their stand-ins: those that have failed, or all `in_doubt`."""
        self._spares = spares
        self.rollouts, draws, rows = rollouts, rollouts.draws, rollouts.reports.rows
        self._lost = draws.lost
        self.is_redrawn = draws.stand_ins[rows] > 0
        self.is_kind = draws.is_timed_whole[rows], draws.is_timed_by_rollout[rows]
        self.has_cut_short = bool(
            count(self.is_redrawn) and (count(draws.was_cut_short) or count(draws.lost.was_cut_short))
        )

    @cached_property
    def _is_timed(self) -> Mask:
        """Which reports have several scores and a length for each. One more False is for the report -1."""
        rollouts, (slot, report, _) = self.rollouts, self.rollouts.scored
        timed = rollouts.sum(report, ~np.isnan(rollouts.draws.slot_seconds[slot]))
        return np.append((timed == rollouts.reports.n) & (timed > 1), False)

    @cached_property
    def timed(self) -> Timed:
        return self._read_timed()

    def _read_timed(self) -> Timed:
        rollouts, draws, rows = self.rollouts, self.rollouts.draws, self.rollouts.reports.rows
        (scores, has_score), lost = rollouts.by_slot, self._lost
        age = np.full(len(scores), np.nan, np.float32)
        was_preempted, was_cut_short, in_doubt = np.zeros((3, len(scores)), bool)
        age[lost.slot], was_preempted[lost.slot] = lost.age_s, lost.was_preempted
        was_cut_short[lost.slot] = lost.was_cut_short & has_score[lost.slot]
        in_doubt[lost.slot] = lost.in_doubt
        report = rollouts.report_of(slot := (has_score | ~(np.isnan(age) | was_preempted)).nonzero()[0])
        slot, report = (own[self._is_timed[report]] for own in (slot, report))
        whole = (~np.isnan(draws.whole_seconds[rows])).nonzero()[0]

        def joined(of_reports: Floats, of_slots: Floats) -> Floats:
            return np.concatenate([of_reports[rows][whole], of_slots[slot]])

        age = joined(draws.lost_at_s.astype(np.float32), age)
        seconds = joined(draws.whole_seconds, draws.slot_seconds)
        was_preempted = joined(draws.was_preempted, was_preempted)
        in_doubt = joined(draws.in_doubt, in_doubt) & (self._spares == "doubted")
        was_cut_short = joined(draws.was_cut_short, was_cut_short) & ~in_doubt
        was_cut_short &= was_preempted | (self._spares != "failed")
        # The least age says nothing, even of draws that are briefer still.
        is_ageless = was_preempted & (in_doubt | (age <= np.float32(MIN_AGE_S)))
        age = np.where(is_ageless, np.nan, age)
        was_cut_short &= ~is_ageless
        found = Timed(
            np.append(whole, report),
            np.append(np.full(len(whole), -1), slot),
            np.fmax(seconds, age),
            np.append(np.zeros(len(whole)), (scores[slot] - rollouts.reports.x[report]) * has_score[slot]),
            np.append(np.ones(len(whole), bool), has_score[slot]),
            was_cut_short,
            was_cut_short & (age > seconds),
            ~(np.isnan(age) | was_preempted),
            age > np.fmax(seconds, 0),
        )
        return found.in_order()

    def after_cut(self, is_cut: Mask, loses_age: Mask, shift: Floats, is_all_cut: Mask) -> "StandIns":
        """These without the slots that are cut, which moves each report's mean by its `shift`.

        A cut worker's lost draws are its slow outcomes, so they lose their ages as its quick ones go. And a
        draw that another worker lost stays censored, though its stand-in is cut. So does that of a report
        that is timed whole and `is_all_cut`.
        """
        found, draws = copy(self), self.rollouts.draws.in_slots
        age_s = np.where(loses_age, np.minimum(draws.age_s, MIN_AGE_S * draws.is_censored), draws.age_s)
        found._lost = draws._replace(age_s=age_s, is_cut_short=draws.is_cut_short & (age_s > 0)).summed()
        timed = found._read_timed()
        age, is_out = found.lost_at_s(timed.slot)[1], np.append(is_cut, False)[timed.slot]
        stays = is_out & ~timed.has_failed & (age > np.float32(MIN_AGE_S))
        is_whole = is_all_cut[timed.report] & timed.was_cut_short
        age = np.where(is_whole, self.rollouts.draws.lost_at_s[self.rollouts.reports.rows][timed.report], age)
        age, stays = age.astype(np.float32), stays | is_whole
        timed = timed._replace(
            seconds=np.where(stays, age, timed.seconds),
            residual=np.where(stays, shift[timed.report], timed.residual),
            is_censored=timed.is_censored | stays,
            passes_on=timed.passes_on | stays,
        )
        found.timed = timed.only(stays | ~is_out).in_order()
        return found

    def lost_at_s(self, slot: Ints) -> Floats:
        """The ages of each slot's first lost draw and of its oldest, or 0."""
        lost = self._lost
        at = lost.slot.searchsorted(slot)
        ages = np.array([np.append(own, 0)[at] for own in (lost.first_age_s, lost.age_s)], np.float32)
        return ages * (np.append(lost.slot, -1)[at] == slot)

    def without_last(self, timed: Timed) -> Timed:
        """Censors each rollout that was cut short as its task's only survivor, whatever its stand-in did."""
        at = (timed.was_cut_short & (np.diff(timed.report, append=-1) != 0)).nonzero()[0]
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
        unlisted = np.where(draws.sum(is_scored) > 0, draws.unlisted, draws.stand_ins)[reports.rows]
        stays = ~(draws.was_preempted & ~np.isnan(draws.whole_seconds) & is_shown[WHOLE])[reports.rows]
        unlisted = np.minimum(unlisted / reports.n, 1.0)
        is_all = unlisted == 1
        listed, assumed = np.where(is_all, 1.0, listed), np.where(is_all, reports.x, assumed)
        return Unknown(listed * stays, assumed * stays, unlisted * (stays & ~is_all))
