"""One metric's reports, with sums over each group and each worker."""

import math
from functools import cached_property, lru_cache, reduce
from types import SimpleNamespace
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from clippool.model.spec import Assignment, Weighting, key_of
from clippool.pooling.passes import Floats as Floats
from clippool.pooling.passes import Ints as Ints
from clippool.pooling.passes import count as count
from clippool.pooling.passes import max_by, picked, ranked, run_sums, sum_by
from clippool.pooling.passes import most as most
from clippool.pooling.passes import total as total

Mask = NDArray[np.bool_]
Range = tuple[float, float]

# Raise it with any change that alters the bits of a result or a look: `clippool verify` recomputes them.
ESTIMATOR_VERSION = 15
# Version 14 is still computed, for the jobs that its nodes may have to close. See `Settings.version`.
ONE_WORKER_VERSION, ONE_WORKER_FORMAT = 15, 15
VERSIONS = 14, 15

WITNESSES = 3  # something unusual is believed once this many workers show it
ALONE = 0.75  # of a group's weight: with more, the group is one worker's word
MAX_N = 2.0**40
Z_975 = 1.959963984540054
PASS_SCORES = 1.0, 100.0  # what a pass may be worth, where no range says
TINY, HUGE = 1e-150, 1e70  # HUGE is past every valid score, and unlike infinity safe to multiply by 0


class Settings(Struct, frozen=True):
    rollouts_per_shard: int | None = None
    weighting: Weighting = "auto"
    assignment: Assignment = "unknown"
    own_scores: bool = False
    equal_groups: bool = False
    is_look: bool = False  # the plan is a sample of a job's, whose groups have more shards
    doubted: frozenset[str] = frozenset()  # workers whose scores in other jobs were unlike the rest
    is_uneven: bool = False  # its plan is of shards that differ in size
    strata: tuple[int, ...] = ()  # by group, if they differ in the workers that may run them
    is_scheduled: bool = False  # `clippool worker` ran it
    version: int = ESTIMATOR_VERSION  # the last one lacks only some of the room in an interval

    @property
    def is_latest(self) -> bool:
        return self.version == ESTIMATOR_VERSION

    @property
    def allows_for_one_worker(self) -> bool:
        return self.is_scheduled and not self.own_scores and self.version >= ONE_WORKER_VERSION


def version_for(format: int) -> int:
    """Of a job that was accepted in that format, so that all its proposers agree during an upgrade."""
    return ESTIMATOR_VERSION if format >= ONE_WORKER_FORMAT else VERSIONS[0]


def numbered(keys: Ints) -> Ints:
    """Each key's place among the distinct ones. Keys that lie close together need no sort.

    >>> numbered(np.array([7, -2, 7, 3])).tolist()
    [2, 0, 2, 1]
    """
    if not len(keys) or np.ptp(keys) > 4 * len(keys):
        return np.unique(keys, return_inverse=True)[1]
    keys = keys - keys.min()
    return ((np.bincount(keys) > 0).cumsum() - 1)[keys]


class Workers:
    """Numbered from 0. Each anonymous report has a worker of its own, with key 0."""

    def __init__(self, keys: NDArray[np.uint64]) -> None:
        self.keys, self.of_report = ranked(keys)
        self.named = self.keys != 0

    def among(self, names: frozenset[str]) -> tuple[Ints, list[str]]:
        """The numbers and the sorted names of the workers that have one of these names."""
        ordered, keys = _keys_of(names)
        places = self.keys.searchsorted(keys)
        found = (self.keys.take(places, mode="clip") == keys).nonzero()[0]
        return places[found], [ordered[at] for at in found.tolist()]


@lru_cache(maxsize=256)
def _keys_of(names: frozenset[str]) -> tuple[list[str], NDArray[np.uint64]]:
    return (ordered := sorted(names)), np.array(list(map(key_of, ordered)), np.uint64)


# numpy takes a microsecond for any operation, however small. These work on one group's figures instead.
_PLAIN = SimpleNamespace(maximum=max, minimum=min, sqrt=math.sqrt, where=lambda test, a, b: a if test else b)


class Groups:
    """The groups that have a score. With only one, a group's figure is a number and not an array."""

    def __init__(self, group: Ints | None, planned: Ints, reports: int) -> None:
        """`group` is ascending, so each group's reports are consecutive."""
        counts = np.array([reports]) if group is None else np.bincount(group, minlength=len(planned))
        self.present = counts.nonzero()[0]
        self.several = len(self.present) > 1
        self.ops: Any = np if self.several else _PLAIN
        self.counts: Any = counts[self.present] if self.several else reports
        self.planned: Any = planned[self.present] if self.several else int(planned[self.present[0]])
        self.cell: Ints | None = None  # see `Reports.cell`
        self._starts = np.cumsum(self.counts) - self.counts if self.several else None

    def each(self, by_group: Floats) -> Floats:
        """Each report's group's value."""
        return by_group.repeat(self.counts) if self.several else by_group

    def sum(self, values: Floats) -> Floats:
        return float(total(values)) if self._starts is None else run_sums(values, self._starts)

    def max(self, values: Floats) -> Floats:
        return most(values) if self._starts is None else np.maximum.reduceat(values, self._starts)

    def total(self, by_group: Floats) -> float:
        return float(total(by_group) if self.several else by_group)

    def with_job(self, by_group: Floats, of_job: float) -> Floats:
        """A value for every group, and then the job's. One group is the job."""
        return np.concatenate([by_group, [of_job]]) if self.several else of_job

    def of_job(self, figures: Floats) -> float:
        return float(figures[-1] if self.several else figures)

    def of_groups(self, figures: Floats) -> Floats:
        return figures[:-1] if self.several else figures


class Reports:
    """The job's reports that have a score for one metric, by group and then by shard."""

    def __init__(
        self,
        rows: Any,
        shard: Ints,
        values: Floats,
        unscored: Floats,
        groups: Groups,
        workers: Workers,
        value_range: Range | None,
    ) -> None:
        self.rows, self.groups, self.workers, self.value_range = rows, groups, workers, value_range
        self.shard, self.worker, self.unscored = shard[rows], workers.of_report[rows], unscored[rows]
        self.x = values[0][rows] + 0.0  # no -0.0, whose place in a sort depends on the processor
        self.precision = np.maximum(values[1][rows], 1e-100)
        self.n = np.minimum(values[2][rows], MAX_N)
        self.rollouts = np.minimum(self.n + self.unscored, MAX_N)
        self.count = len(self.x)
        self.pass_rates: dict[float, Mask] = {}  # what `are_pass_rates` has found
        self.sent = np.bincount(self.worker, minlength=len(workers.keys))
        self.most_sent, self.senders, self.several = int(most(self.sent)), count(self.sent), self.sent > 1

    def worker_sum(self, values: Floats) -> Floats:
        return sum_by(self.worker, values, len(self.sent))

    def worker_max(self, values: Floats, if_none: float = 0.0) -> Floats:
        return max_by(self.worker, values, len(self.sent), if_none)

    def each(self, by_worker: Any) -> Any:
        """Each report's worker's value."""
        return picked(by_worker, self.worker) if isinstance(by_worker, np.ndarray) else by_worker

    @property
    def cell(self) -> Ints:
        """Numbers each worker's part of each group. Metrics with the same reports share their `groups`."""
        if self.groups.cell is None:
            group = self.groups.each(np.arange(len(self.groups.present)))
            self.groups.cell = numbered(group * len(self.sent) + self.worker)
        return self.groups.cell

    def of_others(self, values: Floats) -> Floats:
        """For each report, the sum over the reports in its group that other workers sent."""
        return self.groups.each(self.groups.sum(values)) - np.bincount(self.cell, values)[self.cell]

    @property
    def scale_ends(self) -> tuple[float, ...]:
        """The scores at which a shard may have no spread. With no range, those of fractions and percent."""
        return self.value_range or (0.0, *PASS_SCORES)

    @property
    def is_at_an_end(self) -> Mask:
        return reduce(np.logical_or, [self.x == end for end in self.scale_ends])

    def are_pass_rates(self, top: float = 1.0) -> Mask:
        """Which reports could be a count of passes, each worth `top`, over n, as a file might round it."""
        if top not in self.pass_rates:
            passes = self.x / top * self.n
            is_whole = np.abs(passes - np.rint(passes)) <= 0.01 * np.minimum(passes, 1)
            self.pass_rates[top] = (self.x >= 0) & (self.x <= top) & is_whole
        return self.pass_rates[top]

    @cached_property
    def evident_range(self) -> Range | None:
        """Outside it, no correction may carry a mean."""
        return self.value_range or self.range_of_passes(np.ones(self.count, bool))

    def range_of_passes(self, among: Mask) -> Range | None:
        """0 to 1, or 0 to 100, if all of these reports are pass rates on that scale."""
        for top in () if count(among & (self.x < 0)) else PASS_SCORES:
            if not count(among & (self.x > top)) and not count(among & ~self.are_pass_rates(top)):
                return 0.0, top
        return None
