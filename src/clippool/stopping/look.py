"""One look: a prefix of the seed's order, pooled as if it were the whole job."""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.coverage import metric_coverages, with_plan
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.stop import Outcome
from clippool.pooling import ESTIMATOR_VERSION, arguments_of
from clippool.pooling.gaps import Gaps
from clippool.pooling.interval import Interval
from clippool.pooling.pairs import Paired, Pairs, Strata
from clippool.pooling.provenances import Provenances
from clippool.pooling.reports import TINY
from clippool.pooling.sides import Side, pool_sides
from clippool.stopping.order import MIN_LOOK_COVERAGE, Z_95
from clippool.stopping.shifted import FEW, margins_for_shifts, runs_one_each

Ints = NDArray[np.int64]
Ends = tuple[float, float]
Floats = NDArray[np.float64]

ROW_COLUMNS = "shard", "values", "worker", "unscored"  # those that `Scores.of_rows` reads
BUSY = 1.5  # times the median worker's reports
UNMET_SHARDS = 4  # n shards cannot rule out that about 4 in n tasks lie at the far end of the range


class Scores(NamedTuple):
    """A job's reports as columns, with at most one for each shard, in shard order."""

    shard: NDArray[Any]
    values: NDArray[np.float64]  # (reports, metrics, 3): estimate, precision and n, in the declared order
    worker: NDArray[np.uint64]  # keys, and 0 for none
    unscored: NDArray[Any]
    provenance: Provenances | None = None  # None if no report tells of its draws

    @classmethod
    def of_rows(
        cls, spec: Spec, rows: Rows | Mapping[str, NDArray[Any]], provenance: Provenances | None = None
    ) -> "Scores":
        """From rows as replicas hold them, whose metrics are in the order of their names."""
        columns = [spec.metric_names.index(name) for name in spec.metrics or ()] or [0]
        values = rows["values"][:, columns] if len(rows["shard"]) else np.zeros((0, len(columns), 3))
        return cls(rows["shard"], values, rows["worker"], rows["unscored"], provenance)

    @classmethod
    def joined(cls, parts: Sequence["Scores"]) -> "Scores":
        columns: list[Any] = [np.concatenate(own) for own in zip(*(part[:-1] for part in parts), strict=True)]
        if any(part.provenance is not None for part in parts):
            given = [part.provenance or Provenances.of([None] * len(part.shard)) for part in parts]
            columns.append(Provenances.joined(given))
        return cls(*columns)

    def where(self, kept: NDArray[np.bool_]) -> "Scores":
        provenance = self.provenance and self.provenance.only(kept)
        return Scores(self.shard[kept], self.values[kept], self.worker[kept], self.unscored[kept], provenance)


class _Sample(NamedTuple):
    """A look's shards that have a score, or its pairs."""

    group: Ints
    shares: Floats  # by group
    x: Floats  # the score, or the difference
    size: Floats
    trusted: NDArray[np.bool_]
    worker: NDArray[np.uint64]

    def apart(self) -> tuple[Floats, Floats]:
        """How far each trusted one lies from its group's mean, and its weight in the job's."""
        group, x, size = self.group[self.trusted], self.x[self.trusted], self.size[self.trusted]
        parts = size / np.bincount(group, size)[group]
        weights = self.shares[group] * parts  # a group's only report can only be compared with the job
        means = np.where(
            parts < 1, np.bincount(group, parts * x)[group], np.average(x, weights=weights + TINY)
        )
        return x - means, weights


class Look:
    """Shards that have not reported count as anywhere in the range, since the slow ones may be the failures.

    `pooled` numbers the look's shards from 0, and `shards` has the job's id for each.
    """

    def __init__(
        self,
        spec: Spec,
        shards: Ints,
        scores: Scores,
        z: float,
        baseline: Side | None,
        name_of: Callable[[int], str] = str,
        doubted: frozenset[str] = frozenset(),
        version: int = ESTIMATOR_VERSION,
    ) -> None:
        if not spec.stop or not spec.first_range:
            raise ValueError("a look needs a goal and a range")
        unscored = with_plan(scores.values[:, :, 2], scores.unscored, spec.planned_rollouts)
        self.shards, self.scores = (
            shards,
            scores._replace(shard=shards.searchsorted(scores.shard), unscored=unscored),
        )
        self._spec, self._goal, self._range, self._z, self._baseline = (
            spec,
            spec.stop,
            spec.first_range,
            z,
            baseline,
        )
        arguments = arguments_of(spec, version)
        group = arguments["group"] if spec.groups else np.zeros(spec.shards, np.int64)
        self._group, self._planned = group[shards], (planned := np.bincount(group))
        self.sampled = np.bincount(self._group, minlength=len(planned)) / planned  # of each group's shards
        self._is_early = len(shards) < spec.shards
        arguments.update(total_shards=len(shards), group=self._group, is_look=self._is_early, doubted=doubted)
        self._intervals: dict[int, Interval] = {}
        self.pooled, self._side_of = pool_sides(*self.scores, name_of, arguments, self._intervals)

    @property
    def is_met(self) -> bool:
        coverages = metric_coverages(self.scores.values[:, :, 2], self.scores.unscored, len(self.shards))
        return min(coverages) >= max(self._spec.min_coverage, MIN_LOOK_COVERAGE) and self.outcome != "unmet"

    @property
    def outcome(self) -> Outcome:
        if self._goal.half_width and (own := self.interval):
            return "narrow" if own[1] - own[0] <= 2 * self._goal.half_width else "unmet"
        if not self.difference:
            return "unmet"
        low, high = self.difference.interval
        if -self._goal.margin < low and high < self._goal.margin:
            return "within"
        return "better" if low > 0 else "worse" if high < 0 else "unmet"

    @cached_property
    def interval(self) -> Ends | None:
        """Of the first metric's mean over all tasks."""
        pooled = self.pooled
        if len(self.shards) == self._spec.shards or not (side := self._side):
            return pooled.interval
        if pooled.interval is None or pooled.estimate is None:
            return pooled.interval
        # Whole shards cannot give each group its exact share, so hold the mean by the exact shares too.
        shift = sum(
            (share - group.share) * (group.estimate - pooled.estimate)
            for share, group in zip(self._shares.tolist(), pooled.by_group.values(), strict=False)
            if group.estimate is not None
        )
        held = pooled.interval[0] + min(shift, 0), pooled.interval[1] + max(shift, 0)
        at = np.flatnonzero(~np.isnan(side.estimate))
        size, largest = side.size[at], side.limit
        if self._spec.weighting == "shards":
            size, largest = np.ones(len(at)), 1.0
        x = side.estimate[at] + side.correction[at]
        sample = _Sample(self._group[at], self._shares, x, size, side.trusted[at], side.worker[at])
        below, above = map(self._intervals[0].groups.of_job, self._intervals[0].scatter)
        errors = errors_of(pooled.stderr or 0.0, (below, above))
        return self._widened(pooled.estimate, errors, held, self._range, sample, largest)

    @cached_property
    def difference(self) -> Paired | None:
        """This job less the baseline, as `compare` pairs them."""
        if not (whole := self._baseline) or not (after := self._side):
            return None
        at, sides = np.arange(len(self.shards)), (after, whole)
        by_shard = any(side.by_shard for side in sides)
        strata = Strata(self._group, Gaps.none(), self._planned, any(side.equal_groups for side in sides))
        pairs = Pairs(whole.of_shards(self.shards), after, (at, at), strata, by_shard, self._is_early)
        if not (found := pairs.figures()[-1]):
            return None
        worker, width = after.worker[pairs.at[1]], self._range[1] - self._range[0]
        sample = _Sample(pairs.group, pairs.shares, pairs.differences, pairs.weights, pairs.trusted, worker)
        largest = 1.0 if by_shard else min(after.limit, float(whole.unclipped.max()))
        mean, stderr, ends = found.difference, found.stderr, (-width, width)
        low, high = self._widened(
            mean, errors_of(stderr, found.scatter), found.interval, ends, sample, largest
        )
        # The whole baseline has had its test of workers, so they are in doubt only if that found them so.
        fleets = [worker] + [whole.worker[self.shards[pairs.at[0]]]] * bool(whole.differing.any())
        # A look cannot tell a large fleet from workers that never repeat, but a whole baseline can.
        may_show = self._is_early and not (runs_one_each(whole.worker) and runs_one_each(worker))
        for fleet in fleets:
            below, above = margins_for_shifts(*sample.apart(), fleet[sample.trusted], stderr, may_show)
            low, high = min(low, max(mean - below, -width)), max(high, min(mean + above, width))
        return found._replace(interval=(low, high))

    @cached_property
    def _side(self) -> Side | None:
        return self._side_of(0)

    @cached_property
    def _shares(self) -> NDArray[np.float64]:
        """Each group's, in the whole job."""
        shares: NDArray[np.float64] = np.array(
            [group.share for group in self.pooled.by_group.values()] or [1.0]
        )
        if not self._spec.equal_groups:
            shares /= np.maximum(self.sampled, 1e-9)
        return shares / float(shares.sum())

    def _widened(
        self, mean: float, errors: Ends, interval: Ends, ends: Ends, sample: _Sample, largest: float
    ) -> Ends:
        """No shard weighs more than `largest`."""
        unmet = 0.0
        if len(self.shards) < self._spec.shards:
            unmet = unmet_share(sample.group, sample.shares, sample.size, largest)
        return widened(mean, errors, interval, ends, self._z, unmet, self._if_some_lie(sample))

    def _if_some_lie(self, sample: _Sample) -> Ends:
        """How far up, and how far down, the workers that pull hardest that way have moved the mean.

        In a look most workers have a report or two, which no test can tell from an honest worker's.
        A lie takes no time, so the busy workers may also be lying together.
        """
        if self._spec.own_scores or not (kept := sample.trusted).any():
            return 0.0, 0.0
        x, weights = sample.apart()
        terms, worker = x * weights, sample.worker[kept]
        # Each report with no worker counts as a worker's only one.
        author = np.unique(np.where(worker, worker, np.arange(len(x), dtype=np.uint64)), return_inverse=True)[
            1
        ]
        pulls, sent = np.bincount(author, terms), np.bincount(author)
        busy = float(pulls[sent > BUSY * np.median(sent)].sum())
        liars, pulls = math.ceil(FEW * len(pulls)), np.sort(pulls)
        return max(float(pulls[-liars:].clip(0).sum()), busy), max(
            float((-pulls[:liars]).clip(0).sum()), -busy
        )


def unmet_share(group: Ints, shares: Floats, size: Floats, largest: float) -> float:
    """How much of a mean may rest on tasks unlike any in its sample.

    `group` and `size` are the sample's. Such tasks may have the `largest` size, and be in the groups where
    a shard counts for most.

    >>> unmet_share(np.zeros(100, int), np.ones(1), np.full(100, 20.0), 20)
    0.04
    >>> unmet_share(np.repeat([0, 1], [90, 10]), np.array([0.5, 0.5]), np.full(100, 20.0), 20)
    0.2
    """
    if largest == math.inf:
        return 1.0
    weights = shares[group] * largest / np.bincount(group, size)[group]
    return min(math.fsum(np.sort(weights)[-UNMET_SHARDS:]), 1.0)


def errors_of(stderr: float, scatter: Ends) -> Ends:
    """The standard error at each end of an interval, to whose margins open scores have added `scatter`."""
    return stderr + scatter[0] / Z_95, stderr + scatter[1] / Z_95


def widened(
    mean: float, errors: Ends, interval: Ends, ends: Ends, z: float, unmet: float, lies: Ends = (0.0, 0.0)
) -> Ends:
    """Widen an interval from 1.96 standard errors to `z`, and for a bias from unmet tasks or from lies.

    An interval of hypot(z * stderr, 1.96 * b) holds the truth as often in spite of a bias b.
    """
    below, above = (
        math.hypot(z * stderr, max(room * unmet, Z_95 * bias)) - Z_95 * stderr
        for stderr, room, bias in zip(errors, (mean - ends[0], ends[1] - mean), lies, strict=True)
    )
    return max(interval[0] - below, min(ends[0], mean)), min(interval[1] + above, max(ends[1], mean))
