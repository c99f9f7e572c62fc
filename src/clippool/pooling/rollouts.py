"""The single rollouts that reports list: who ran each one, and its score in one metric."""

from functools import cached_property
from typing import Any
from weakref import proxy

import numpy as np

from clippool.model.provenance import source_key
from clippool.pooling.draws import Draws, values_of
from clippool.pooling.passes import Keys, max_by, picked, ranked, sum_by
from clippool.pooling.provenances import NOBODY
from clippool.pooling.reports import WITNESSES, Floats, Ints, Mask, Range, Reports, Workers, count, most
from clippool.pooling.survey import largest, ordered
from clippool.pooling.within_tasks import Crews, Shared

Places = Ints | slice  # a slice takes all, with no copy

HEADROOM = 2.0  # with no range, single scores are believed up to this times as far out as three reports show


class Runners:
    """Numbers the job's workers, with those that only ran some rollouts of other workers' shards.

    A report is *shared* if its provenance says which worker ran each rollout. All anonymous workers have one
    number here.
    """

    def __init__(self, draws: Draws, workers: Workers) -> None:
        given, sizes = draws.given, draws.given.ran_by.sizes
        self._draws, self.is_shared = draws, (sizes == draws.slots) & (sizes > 0)
        self._others = given.used(values_of(given.others, self.is_shared))
        keys = np.append(workers.keys, given.keys.take(self._others))
        self.keys, number = ranked(keys) if count(keys) == len(keys) else np.unique(keys, return_inverse=True)
        self.count, self.is_named = len(self.keys), self.keys != 0
        self.of_worker = number[: len(workers.keys)]  # for each of the job's `Workers`
        self.of_report = self.of_worker[workers.of_report]
        self.known_slots: list[Slots] = []
        self._of_name = np.full(len(given.keys) + 1, NOBODY)
        self._of_name[self._others] = number[len(workers.keys) :]

    @cached_property
    def of_slot(self) -> Ints:
        draws = self._draws
        found: Ints = self._of_name.take(values_of(draws.given.ran_by, self.is_shared))
        if len(found) < len(draws.slot_report):
            others, found = found, np.full(len(draws.slot_report), NOBODY)
            found[self.is_shared.repeat(draws.slots)] = others
        at = (found == NOBODY).nonzero()[0]
        found[at] = self.of_report.take(draws.slot_report.take(at))
        return found

    @cached_property
    def of_lost(self) -> Ints:
        """The worker of each draw of `Draws.in_slots`, or -1 if it is not named, or is none of these."""
        given, number = self._draws.given, self._of_name.copy()
        lost_by = given.lost.values["lost_by"].take(self._draws.in_slots.place)
        rest = given.used(lost_by.compress(number.take(lost_by) == NOBODY))
        at = self.keys.searchsorted(keys := given.keys.take(rest))
        number[rest] = np.where(self.keys.take(at, mode="clip") == keys, at, NOBODY)
        return number.take(lost_by)

    def names_of(self, chosen: Mask) -> dict[int, str]:
        """By key: those of these workers that ran rollouts of other workers' shards."""
        given, places = self._draws.given, self._others[chosen[self._of_name[self._others]]]
        return {
            key: given.names[at] for key, at in zip(given.keys[places].tolist(), places.tolist(), strict=True)
        }

    def helpers_among(self, names: frozenset[str]) -> tuple[set[str], Mask]:
        """Those of these workers that any report lists as `others`, and which of the job's reports do."""
        given = self._draws.given
        is_named = np.append(np.isin(given.keys, _keys_of(names)), False)
        at = is_named.take(given.others.values).nonzero()[0]
        lists_one = np.zeros(len(given.others.sizes), bool)
        lists_one[given.others.sizes.cumsum().searchsorted(at, "right")] = True
        return set(map(given.names.__getitem__, given.used(given.others.values[at]).tolist())), lists_one

    def among(self, names: frozenset[str]) -> Mask:
        return np.isin(self.keys, _keys_of(names)) & self.is_named


def _keys_of(names: frozenset[str]) -> Keys:
    return np.fromiter(map(source_key, names), np.uint64, len(names))


def places_of(chosen: Mask) -> Places:
    return slice(None) if count(chosen) == len(chosen) else chosen.nonzero()[0]


class Slots:
    """The slots that have a score for some metrics, with all that does not depend on those scores."""

    def __init__(self, draws: Draws, runners: Runners, reports: Reports, has_score: Mask) -> None:
        self._draws, self._runners, self.has_score = draws, proxy(runners), has_score  # which holds it
        self.groups, self.report_of = reports.groups, draws.slot_report  # of every slot, or -1
        if not isinstance(reports.rows, slice):  # it lacks some of the job's reports, or has another order
            place = np.full(len(draws.slots), -1)
            place[reports.rows] = np.arange(reports.count)
            self.report_of = place.repeat(draws.slots)
        self.scored = places_of(has_score)
        self.report = self.report_of[self.scored]
        self.sizes = sum_by(self.report, None, reports.count)
        self.kept: dict[object, Any] = {}  # what later steps have found of them

    @cached_property
    def shared(self) -> Places:
        """Those in shared shards."""
        if count(is_shared := self._runners.is_shared) == len(is_shared):
            return self.scored
        return places_of(self.has_score & is_shared.repeat(self._draws.slots))

    @cached_property
    def crews(self) -> Crews:
        columns = self.report_of, self._runners.of_slot, self._draws.slot_seconds
        return Crews(*(own[self.shared] for own in columns))


class Rollouts:
    """The rollouts that have a listed score for one metric. Reports are numbered as in its `Reports`."""

    def __init__(self, draws: Draws, runners: Runners, metric: int, values: Floats, reports: Reports) -> None:
        """`values` has the metric's estimates, precisions and n, for all of the job's reports."""
        self.draws, self.runners, self.reports = draws, runners, reports
        self._metric, self._values = metric, values

    def sum(self, report: Ints, values: Floats) -> Floats:
        """The sum of the values in each report."""
        return sum_by(report, values, self.reports.count)

    def report_of(self, slot: Ints) -> Ints:
        """Each slot's report, or -1 if that has no score for the metric."""
        return picked(self.slots.report_of, slot)

    @cached_property
    def by_slot(self) -> tuple[Floats, Mask]:
        """The score in each of the job's slots, and which slots have one."""
        x, _, n = self._values
        return self.draws.slot_scores(self._metric, x, n, self.reports.value_range)

    @cached_property
    def slots(self) -> Slots:
        has_score, known = self.by_slot[1], self.runners.known_slots
        for own in known:
            if own.groups is self.reports.groups and np.array_equal(own.has_score, has_score):
                return own
        known.append(Slots(self.draws, self.runners, self.reports, has_score))
        return known[-1]

    @cached_property
    def shared(self) -> Shared:
        return Shared(self.slots.crews, self.by_slot[0][self.slots.shared])

    @property
    def scored(self) -> tuple[Places, Ints, Floats]:
        """Each slot that has a score, its report, and the score less that report's mean."""
        slot, report = self.slots.scored, self.slots.report
        return slot, report, self.by_slot[0][slot] - picked(self.reports.x, report)

    @cached_property
    def farthest(self) -> Floats:
        """How far each report's farthest score lies from its mean."""
        _, report, residual = self.scored
        return max_by(report, np.abs(residual, out=residual), self.reports.count, 0.0)

    def believed(self, side: int) -> float:
        """How far from its report's mean a single score is believed, where no range says."""
        return HEADROOM * largest(ordered(self.farthest), WITNESSES - side)

    def believed_from_others(self, side: int) -> float:
        """The same, from the mean of its report's other scores."""
        return HEADROOM * largest(self._farthest_from_others, WITNESSES - side)

    @cached_property
    def _farthest_from_others(self) -> Floats:
        """In ascending order."""
        n = self.reports.n
        return ordered(self.farthest * n / np.maximum(n - 1, 1))

    def range_seen(self, among: Mask) -> Range:
        """The range of these reports' means and single scores, as far as the latter are believed."""
        x, has_any = self.reports.x, among & (self.slots.sizes > 0)
        seen = np.concatenate([x[among], *(end[has_any] for end in self._believed_ends)])
        return -most(-seen), most(seen)

    @cached_property
    def _believed_ends(self) -> list[Floats]:
        slot, report, x, limit = self.slots.scored, self.slots.report, self.reports.x, self.believed(0)
        ends = (way * max_by(report, way * self.by_slot[0][slot], len(x), -np.inf) for way in (-1.0, 1.0))
        return [np.clip(end, x - limit, x + limit) for end in ends]
