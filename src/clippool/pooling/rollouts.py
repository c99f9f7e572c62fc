"""The single rollouts that reports list: who ran each one, and its score in one metric."""

from collections import defaultdict
from functools import cached_property
from itertools import chain, count

import numpy as np

from clippool.model.provenance import source_key
from clippool.pooling.draws import Draws
from clippool.pooling.reports import WITNESSES, Floats, Ints, Mask, Range, Reports, Workers, most
from clippool.pooling.survey import largest, ordered

HEADROOM = 2.0  # with no range, single scores are believed up to this times as far out as three reports show


class Runners:
    """Numbers the job's workers, with those that only ran some rollouts of other workers' shards.

    A report is *shared* if its provenance says which worker ran each rollout. All anonymous workers have one
    number here.
    """

    def __init__(self, draws: Draws, workers: Workers) -> None:
        self._draws, self.is_shared = draws, np.zeros(len(draws.slots), bool)
        sizes = draws.lengths("ran_by")
        at = ((sizes == 4 * draws.slots) & (sizes > 0)).nonzero()[0]
        given = [draws.given[one] for one in at.tolist()]
        met = defaultdict[str, int](count().__next__)
        others = np.fromiter(
            map(met.__getitem__, chain.from_iterable([one.others for one in given])), np.int64
        )
        listed = np.fromiter(map(source_key, met), np.uint64, len(met))
        self.names = dict(zip(listed.tolist(), met, strict=True))  # by key, of those others
        self.keys, number = np.unique(np.append(workers.keys, listed), return_inverse=True)
        number = np.append(number[: len(workers.keys)], number[len(workers.keys) :][others])
        self.count, self.is_named = len(self.keys), self.keys != 0
        self.of_worker = number[: len(workers.keys)]  # for each of the job's `Workers`
        self.of_report = self.of_worker[workers.of_report]

        index = np.frombuffer(b"".join(one.ran_by for one in given), "<u4").astype(np.int64)
        counts, slots = np.array([len(one.others) for one in given], np.int64), draws.slots[at]
        self.is_shared[at] = True
        self._is_other = (index > 0) & (index <= counts.repeat(slots))  # an index past the list says nothing
        index += (len(workers.keys) - 1 + counts.cumsum() - counts).repeat(slots)
        self._others = number[index[self._is_other]]

    @cached_property
    def of_slot(self) -> Ints:
        found: Ints = self.of_report.repeat(self._draws.slots)
        found[self.is_shared.repeat(self._draws.slots).nonzero()[0][self._is_other]] = self._others
        return found

    @cached_property
    def of_lost(self) -> Ints:
        """The worker of each draw of `Draws.in_slots`, or -1 if it is not named, or is none of these."""
        draws, number = self._draws, dict(zip(self.keys.tolist(), count(), strict=False))
        named = (draws.listed[at].lost_by for at in draws.in_slots.place.tolist())
        return np.fromiter((number.get(source_key(one[0]), -1) if one else -1 for one in named), np.int64)

    def helpers_among(self, names: frozenset[str]) -> list[frozenset[str]]:
        """For each of the job's reports, those of these workers that it lists as `others`."""
        return [names.intersection(one.others if one else ()) for one in self._draws.given]

    def among(self, names: frozenset[str]) -> Mask:
        return np.isin(self.keys, np.fromiter(map(source_key, names), np.uint64, len(names))) & self.is_named


class Rollouts:
    """The rollouts that have a listed score for one metric. Reports are numbered as in its `Reports`."""

    def __init__(self, draws: Draws, runners: Runners, metric: int, values: Floats, reports: Reports) -> None:
        """`values` has the metric's estimates, precisions and n, for all of the job's reports."""
        self.draws, self.runners, self.reports = draws, runners, reports
        self._metric, self._values = metric, values

    def sum(self, report: Ints, values: Floats) -> Floats:
        """The sum of the values in each report."""
        return np.bincount(report, values, self.reports.count)

    def report_of(self, slot: Ints) -> Ints:
        """Each slot's report, or -1 if that has no score for the metric."""
        if isinstance(self.reports.rows, slice):  # it has the job's every report, in order
            return self.draws.slot_report[slot]
        place = np.full(len(self.draws.slots), -1)
        place[self.reports.rows] = np.arange(self.reports.count)
        return place[self.draws.slot_report[slot]]

    @cached_property
    def by_slot(self) -> tuple[Floats, Mask]:
        """The score in each of the job's slots, and which slots have one."""
        x, _, n = self._values
        return self.draws.slot_scores(self._metric, x, n, self.reports.value_range)

    @cached_property
    def scored(self) -> tuple[Ints, Ints, Floats]:
        """Each slot that has a score, its report, and the score less that report's mean."""
        report = self.report_of(slot := self.by_slot[1].nonzero()[0])
        return slot, report, self.by_slot[0][slot] - self.reports.x[report]

    @cached_property
    def farthest(self) -> Floats:
        """How far each report's farthest score lies from its mean."""
        farthest, (_, report, residual) = np.zeros(self.reports.count), self.scored
        np.maximum.at(farthest, report, np.abs(residual))
        return farthest

    def believed(self, side: int) -> float:
        """How far from its report's mean a single score is believed, where no range says."""
        return HEADROOM * largest(ordered(self.farthest), WITNESSES - side)

    def believed_from_others(self, side: int) -> float:
        """The same, from the mean of its report's other scores."""
        n = self.reports.n
        return HEADROOM * largest(ordered(self.farthest * n / np.maximum(n - 1, 1)), WITNESSES - side)

    def range_seen(self, among: Mask) -> Range:
        """The range of these reports' means and single scores, as far as the latter are believed."""
        (slot, report, _), x, limit = self.scored, self.reports.x, self.believed(0)
        single = np.clip(self.by_slot[0][slot], x[report] - limit, x[report] + limit)
        seen = np.append(x[among], single[among[report]])
        return -most(-seen), most(seen)
