"""What the estimator is given: one metric's reports, laid out by group and by worker."""

from copy import copy
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from clippool.model.spec import Assignment, Weighting
from clippool.pooling.spans import (
    HI,
    HUGE,
    LO,
    MID,
    SIDES,
    Floats,
    Ints,
    Mask,
    Segments,
    Span,
    every,
    middle_rank,
    some,
)

WITNESSES = 3  # a far value or a large n is believed once this many workers show one like it
MIN_WORKERS = 5  # fewer cannot outvote a liar and still leave three witnesses
LEAST_QUOTA = 10  # of each worker's reports in the reference
MAX_N = 2.0**40
MAX_OWN_DEVIATIONS = 100.0  # a score's distance from 0 or 1, in its rollouts' standard deviations

Range = tuple[float, float]


class Settings(Struct, frozen=True):
    rollouts_per_shard: int | None = None
    weighting: Weighting = "auto"
    assignment: Assignment = "unknown"
    own_scores: bool = False
    judged: frozenset[str] = frozenset()


class Workers(Struct, frozen=True):
    """Numbered from 0. Each anonymous report has a worker of its own, with key 0."""

    of_report: Ints
    keys: NDArray[np.uint64]

    @classmethod
    def number(cls, keys: NDArray[np.uint64]) -> "Workers":
        order = keys.argsort()
        ascending, anonymous = keys[order], len(keys) - np.count_nonzero(keys)
        order[:anonymous].sort()  # `argsort` leaves ties in any order
        is_first = np.concatenate([[True], ascending[1:] != ascending[:-1]])
        is_first[:anonymous] = True
        of_report = np.empty(len(keys), np.int64)
        of_report[order] = is_first.cumsum() - 1
        return cls(of_report, ascending.compress(is_first))


class Reports:
    """The reports that have a score, by group and then by shard. A cell is one worker's part of one group."""

    def __init__(
        self,
        rows: Ints,
        shard: Ints,
        values: Floats,
        unscored: Floats,
        group: Ints,
        planned: Ints,
        workers: Workers,
        value_range: Range | None,
    ) -> None:
        self.rows, self.count, self.value_range = rows, len(rows), value_range  # `rows` picks from the job's
        self.shard, self.worker, self.workers = shard[rows], workers.of_report[rows], len(workers.keys)
        self.x, self.precision, self.n = (values[:, column][rows] for column in range(3))
        self.x += 0.0  # no -0.0, whose place in a sort depends on the processor
        self.unscored = unscored[rows]
        self.rollouts = np.minimum(self.n + self.unscored, MAX_N)
        self.sent = np.bincount(self.worker, minlength=self.workers)
        self.most_sent = int(self.sent.max())
        self.named = workers.keys != 0
        self.job, self.fleet = Segments(self.count), Segments(self.workers)
        self._lay_out(group[rows], planned)

    def _lay_out(self, group: Ints, planned: Ints) -> None:
        counts = np.bincount(group, minlength=len(planned))
        self.present = counts.nonzero()[0]
        self.groups, self.planned = Segments(counts[self.present]), planned[self.present]
        if len(self.present) == 1 and every(self.sent):
            self.cell, self.cell_worker, self.cell_sent = self.worker, np.arange(self.workers), self.sent
            self.cells = self.fleet
        else:
            pairs, self.cell = np.unique(group * self.workers + self.worker, return_inverse=True)
            self.cell_worker, self.cell_sent = pairs % self.workers, np.bincount(self.cell)
            self.cells = Segments(np.bincount(pairs // self.workers)[self.present])
        self.cells_are_workers = self.cell is self.worker
        self.judged = self._are_judged()
        self._choose_reference()

    def _are_judged(self) -> Span:
        """Whether a group's workers can vouch for each other: most reports must be one of several."""
        alone = self.cells.count(self.to_cells(self.sent) == 1)
        several = self.cells.counts - alone + SIDES
        judged: Span = (several >= MIN_WORKERS) & (2 * alone - 5 * SIDES < self.groups.counts)
        return judged

    def _choose_reference(self) -> None:
        """The reports that say what is usual: each worker's first few, so that none outvotes the rest."""
        self.in_reference: Any = slice(None)  # or a mask
        self.changes: Any = 1
        self.reference, self.busy = self.groups, np.zeros((3, self.workers), bool)
        if self.most_sent < LEAST_QUOTA:
            return
        sent, cells = self.cell_sent.astype(float), self.cells
        usual = cells.nth(sent, middle_rank(cells.counts)) + SIDES
        quota = np.floor(1.5 * usual + LEAST_QUOTA + (self.groups.counts + SIDES) / 200)
        quota[cells.counts - SIDES < MIN_WORKERS - 1] = HUGE
        if some(near_quota := cells.max(sent) >= quota[LO]):
            place = np.empty(self.count, np.int64)
            first = (self.cell_sent.cumsum() - self.cell_sent).repeat(self.cell_sent)
            place[self.cell.argsort(kind="stable")] = np.arange(self.count) - first
            self.busy = self.worker_max(1.0 * (sent + SIDES > cells.each(quota[::-1])), 0.0) > 0
            within = place < self.groups.each(quota)
            self.in_reference, self.reference = within[MID], Segments(self.groups.count(within[MID]))
            # A change also lets one of the loser's reports in, and pushes one of the gainer's out.
            changes = 1 + 2 * near_quota + self.groups.count(within[HI] & ~within[LO])
            self.changes = changes.item() if cells.is_one else changes

    def cell_sum(self, values: Any) -> Floats:
        return np.bincount(self.cell, values, len(self.cell_sent))

    def cell_max(self, values: Floats) -> Floats:
        largest = np.full(len(self.cell_sent), -np.inf)
        np.maximum.at(largest, self.cell, values)
        return largest

    def worker_sum(self, by_cell: Floats) -> Floats:
        if self.cells_are_workers:
            return by_cell
        sums = [np.bincount(self.cell_worker, row, self.workers) for row in np.atleast_2d(by_cell)]
        return np.array(sums).reshape(*by_cell.shape[:-1], -1)

    def worker_max(self, by_cell: Floats, if_none: float) -> Floats:
        """The values must not be under `if_none`."""
        if self.cells_are_workers:
            return by_cell
        largest = np.full((*by_cell.shape[:-1], self.workers), if_none)
        for row, values in zip(np.atleast_2d(largest), np.atleast_2d(by_cell), strict=True):
            np.maximum.at(row, self.cell_worker, values)
        return largest

    def workers_among(self, chosen: Mask) -> int:
        return len(set(self.worker[chosen].tolist()))

    def to_cells(self, by_worker: NDArray[Any]) -> NDArray[Any]:
        return by_worker if self.cells_are_workers else by_worker.take(self.cell_worker, axis=-1)

    def as_one_group(self) -> "Reports":
        other = copy(self)
        other._lay_out(np.zeros(self.count, np.int64), self.planned.sum(keepdims=True))
        return other

    def on_log_scale(self) -> "Reports":
        """A fiftieth of the usual tokens is far by ratio, though near by difference.

        The logarithm is linear between powers of two, because `np.log` rounds differently on some processors.
        """
        other, size = copy(self), np.maximum(np.abs(self.x), 1e-100)
        fraction, exponent = np.frexp(size)
        other.x, other.precision = exponent + 2 * fraction, self.precision * (size * size / 2)
        return other

    def are_in_proportion(self) -> Mask:
        """Which reports have a spread that suits their distance from 0 or 1, as a nearly free task does."""
        sharpness, most = np.sqrt(np.minimum(self.precision, 1e100)), MAX_OWN_DEVIATIONS * np.sqrt(self.n)
        from_0, from_1 = np.abs(self.x) * sharpness, np.abs(1 - self.x) * sharpness
        return (from_0 > 0.99) & (from_0 <= most) | (from_1 > 0.99) & (from_1 <= most)

    def are_pass_rates(self) -> Mask:
        """Which reports could be a count of passes over n, as a file might round it."""
        passes = self.x * np.minimum(self.n, MAX_N)
        return (
            (self.x >= 0) & (self.x <= 1) & (np.abs(passes - np.rint(passes)) <= 0.01 * np.minimum(passes, 1))
        )
