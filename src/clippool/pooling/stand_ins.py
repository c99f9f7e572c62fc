"""One metric's draws: which scores stand in for unknown ones, and every timed draw in the order of length."""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from clippool.pooling.draws import Draws
from clippool.pooling.reports import WITNESSES, Floats, Ints, Mask, Range, Reports, count, most
from clippool.pooling.survey import largest, ordered

WHOLE, BY_ROLLOUT = KINDS = 0, 1  # how a report is timed
MAX_LOST = 2  # for each of a report's scores. The rollouts of any later lost draws are unknown
HEADROOM = 2.0  # with no range, single scores are believed up to this times as far out as three reports show


class Unknown(NamedTuple):
    """The share of each report's scores that may have been anything. A report may also speak for others."""

    listed: Floats  # where it is known what the estimate assumes
    assumed: Floats  # that share, times the mean score that it assumes
    unlisted: Floats  # where the stand-ins may be any of the report's scores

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


class Timeline(NamedTuple):
    """Timed draws, by stratum and then by length. A stratum is one kind of report in a part of a job."""

    stratum: Ints  # twice the part, plus the kind
    seconds: Floats
    report: Ints
    slot: Ints  # -1 in a report that is timed whole
    value: Floats  # before clipping
    is_censored: Mask
    is_scored: Mask  # a draw that is neither has failed
    is_at_risk: Mask  # all but the stand-ins of reports that are timed whole


class StandIns:
    """Reports are numbered as in the metric's `Reports`."""

    def __init__(self, draws: Draws, metric: int, values: Floats, reports: Reports) -> None:
        """`values` has the metric's estimates, precisions and n, for all of the job's reports."""
        self._draws, self._metric, self._values, self._reports = draws, metric, values, reports
        rows = self._reports.rows
        self._place = np.full(len(draws.slots), -1)  # of each of the job's reports
        self._place[rows] = np.arange(self._reports.count)
        self.is_redrawn = draws.stand_ins[rows] > 0
        self.is_kind = draws.is_timed_whole[rows], draws.is_timed_by_rollout[rows]

    @property
    def has_censored(self) -> bool:
        return bool(count(self.is_redrawn) and (count(self._draws.was_censored) or count(self._lost[0])))

    def sum(self, report: Ints, values: Floats) -> Floats:
        return np.bincount(report, values, self._reports.count)

    @cached_property
    def _slot_scores(self) -> tuple[Floats, Mask]:
        return self._draws.slot_scores(
            self._metric, self._values[0], self._values[2], self._reports.value_range
        )

    @cached_property
    def _is_timed(self) -> Mask:
        """Which of the job's reports have a length for each of their scores."""
        timed = self._draws.sum(self._slot_scores[1] & ~np.isnan(self._draws.slot_seconds))
        found: Mask = (timed == self._values[2]) & (timed > 0)
        return found

    @cached_property
    def _lost(self) -> tuple[Mask, Mask]:
        """Which of `Draws.lost` are corrected for, and which others ended at a known age."""
        lost, report = self._draws.lost, self._draws.slot_report[self._draws.lost.slot]
        is_timed = self._is_timed[report] & (lost.turn < MAX_LOST * self._values[2][report])
        has_others = self._slot_scores[1][lost.slot] & (self._values[2][report] > 1)
        return is_timed & lost.is_censored & has_others, is_timed & ~lost.is_censored

    def _report_of(self, slot: Ints) -> Ints:
        return self._place[self._draws.slot_report[slot]]

    @cached_property
    def finishing(self) -> Floats:
        """n / (n + L - 1). Times (n - 1) / n, it is an unbiased estimate of a draw's chance to finish."""
        lost = self.sum(self._report_of(self._draws.lost.slot[self._lost[0]]), None)
        return np.where(self.is_kind[WHOLE], 1.0, self._reports.n / np.maximum(self._reports.n + lost - 1, 1))

    @cached_property
    def scored(self) -> tuple[Ints, Ints, Floats]:
        """Each slot that has a score, its report, and the score less that report's mean."""
        scores, is_scored = self._slot_scores
        report = self._report_of(slot := is_scored.nonzero()[0])
        return slot, report, scores[slot] - self._reports.x[report]

    @cached_property
    def _timed(self) -> list[Floats]:
        """The columns of a `Timeline` but its first, in no order yet."""
        draws, reports, lost = self._draws, self._reports, self._draws.lost
        seconds, lost_at_s = draws.whole_seconds[reports.rows], draws.lost_at_s[reports.rows]
        whole, is_rerun = (~np.isnan(seconds)).nonzero()[0], ~np.isnan(lost_at_s)
        rerun = whole[is_rerun[whole]]
        was_censored = draws.was_censored[reports.rows][rerun]
        is_timed = self._is_timed[reports.rows][self.scored[1]]
        slot, report, residual = (own[is_timed] for own in self.scored)
        ended = self._lost[0] | self._lost[1]
        lost_slot, censored = lost.slot[ended], self._lost[0][ended]
        value = residual * self.finishing[report]
        parts = (  # the lost come first, so that a draw of the same length ran at least as long
            (lost_at_s[rerun], rerun, -1, reports.x[rerun], was_censored, False, True),
            (lost.age_s[ended], self._report_of(lost_slot), lost_slot, 0.0, censored, False, True),
            (seconds[whole], whole, -1, reports.x[whole], False, True, ~is_rerun[whole]),
            (draws.slot_seconds[slot], report, slot, value, False, True, True),
        )
        return list(map(np.concatenate, zip(*(np.broadcast_arrays(*part) for part in parts), strict=True)))

    def timeline(self, part: Ints) -> Timeline:
        """`part` numbers the part of the job that each report is in."""
        seconds, report = self._timed[:2]
        stratum, order = (2 * part + self.is_kind[BY_ROLLOUT])[report], _by_length(seconds)
        if count(stratum[1:] != stratum[:-1]):
            order = order[stratum.astype(np.min_scalar_type(stratum.max()))[order].argsort(kind="stable")]
        return Timeline._make(column[order] for column in (stratum, *self._timed))

    @cached_property
    def by_group(self) -> Timeline:
        groups = self._reports.groups
        return self.timeline(np.arange(len(groups.present)).repeat(groups.counts))

    @cached_property
    def farthest(self) -> Floats:
        """How far each report's farthest score lies from its mean, in ascending order."""
        farthest, (_, report, residual) = np.zeros(self._reports.count), self.scored
        np.maximum.at(farthest, report, np.abs(residual))
        return ordered(farthest)

    def range_seen(self, among: Mask) -> Range:
        """Of these reports' means and single scores, as far as three reports bear the latter out."""
        (slot, report, _), x = self.scored, self._reports.x
        limit, own = HEADROOM * largest(self.farthest, WITNESSES), x[report]
        seen = np.append(
            x[among], np.clip(self._slot_scores[0][slot], own - limit, own + limit)[among[report]]
        )
        return -most(-seen), most(seen)

    @cached_property
    def unknown(self) -> Unknown:
        """The stand-ins that no correction replaces."""
        if not count(self.is_redrawn):
            return Unknown(0.0, 0.0, 0.0)
        draws, reports, (scores, is_scored) = self._draws, self._reports, self._slot_scores
        is_shown = [count(own) >= WITNESSES for own in self.is_kind]
        slot = np.unique(
            draws.lost.slot[is_scored[draws.lost.slot] & ~(self._lost[0] & is_shown[BY_ROLLOUT])]
        )
        listed, assumed = (self.sum(self._report_of(slot), own) / reports.n for own in (None, scores[slot]))
        unlisted = np.where(draws.sum(is_scored) > 0, draws.unlisted, draws.stand_ins)[reports.rows]
        stays = ~(draws.was_censored & ~np.isnan(draws.whole_seconds) & is_shown[WHOLE])[reports.rows]
        unlisted = np.minimum(unlisted / reports.n, 1.0)
        return Unknown(
            listed * (stays & (unlisted < 1)), assumed * (stays & (unlisted < 1)), unlisted * stays
        )


def _by_length(seconds: Floats) -> Ints:
    """A stable order. Sorting each length's bits beside its place is several times as fast as `argsort`."""
    bits = (seconds.astype(np.float32) + np.float32(0)).view(np.uint32).astype(np.int64)
    order: Ints = np.sort(bits << 32 | np.arange(len(bits))) & 0xFFFFFFFF
    return order
