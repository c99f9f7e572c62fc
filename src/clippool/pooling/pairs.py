"""The paired difference of one metric between two jobs. `docs/compare.md` has the method.

Each job has already judged its reports, so the differences are not fenced again: when two models agree on
most shards, the few others are the signal.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.result import MetricResult, Result
from clippool.model.spec import Spec
from clippool.pooling.chance import t_975
from clippool.pooling.counted import pool_counted
from clippool.pooling.doubts import CLEAR_DEVIATIONS

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]

MIN_PAIRS = 3
TIE_ROLLOUTS = 1.5  # no disagreement in 600 rollouts is not +/- 0
MAX_N = 1e18
ROUNDING = 1e-6

_OF_WORKERS = ("workers_cut", "workers_counted", "workers_differ", "outvoted")


class Side(NamedTuple):
    """One metric of one job, by shard."""

    estimate: Floats  # NaN where nothing was scored
    size: Floats  # the rollouts that ran, as the job clipped them
    low: Floats  # the least that the shard's score can be, given its unscored rollouts
    high: Floats
    trusted: Mask  # in the job's likelier reading
    undecided: Mask
    extremes: tuple[float, float]  # of any score
    width: float  # of the range of a score, or 0 if that is not known
    worker: NDArray[np.uint64]  # 0 for none

    @classmethod
    def of(
        cls,
        spec: Spec,
        result: Result | MetricResult,
        shards: Ints,
        values: Floats,
        ran: Floats,
        workers: NDArray[np.uint64],
    ) -> "Side":
        """`values` are the reports' (estimate, precision, n), and `ran` their rollouts, scored or not."""
        estimate, size, scored = np.full(spec.shards, math.nan), np.zeros(spec.shards), np.zeros(spec.shards)
        estimate[shards] = np.where(values[:, 2] > 0, values[:, 0], math.nan)
        size[shards] = np.minimum(ran, MAX_N)
        scored[shards] = np.minimum(values[:, 2] / ran, 1)
        clipped, cut, undecided = (
            _mask(result, flag, spec.shards) for flag in ("n_clipped", "downweighted", "undecided")
        )
        size[clipped] = spec.rollouts_per_shard or size[~clipped].max(initial=1)
        trusted = ~np.isnan(estimate) & ~cut
        seen = estimate[trusted] if trusted.any() else estimate[~np.isnan(estimate)]
        least, most = result.missing_range or (float(seen.min()), float(seen.max()))
        known = np.nan_to_num(estimate) * scored
        width = most - least if result.missing_range_basis in ("declared", "evident") else 0.0
        low, high = known + (1 - scored) * least, known + (1 - scored) * most
        worker = np.zeros(spec.shards, np.uint64)
        worker[shards] = workers
        return cls(estimate, size, low, high, trusted, undecided, (least, most), width, worker)

    def readings(self) -> list[Mask]:
        """The shards that count: as judged, and with the undecided reversed, all together or by side."""
        if not self.undecided.any():
            return [self.trusted]
        offset = np.where(self.undecided, self.estimate - np.nanmedian(self.estimate), 0.0)
        worker = np.unique(self.worker, return_inverse=True)[1]
        lean = np.where(self.worker > 0, np.bincount(worker, offset)[worker], offset)
        sides = [self.undecided & (lean > 0), self.undecided & (lean <= 0)]
        flips = [self.undecided, *(sides if all(side.any() for side in sides) else ())]
        return [self.trusted, *(self.trusted ^ flip for flip in flips)]

    def bounds(self, among: Mask) -> tuple[float, float]:
        """The least and the most that the mean score of these shards can be."""
        if not among.any():
            return self.extremes
        least, most = self.extremes
        trusted = self.trusted[among]
        return float(np.where(trusted, self.low[among], least).mean()), float(
            np.where(trusted, self.high[among], most).mean()
        )


def _mask(result: Result | MetricResult, flag: str, shards: int) -> Mask:
    mask = np.zeros(shards, bool)
    mask[list(result.flags.get(flag, ()))] = True
    return mask


class Strata(NamedTuple):
    """The groups that both jobs' shards fall in. With none declared, there is one."""

    of_pair: Ints
    of_shard: tuple[Ints, Ints]  # in each job; -1 for a shard that has no pair and no known group
    shares: Floats


class Paired(NamedTuple):
    difference: float
    stderr: float
    interval: tuple[float, float]
    other_reading: float | None
    widened: dict[str, float]
    pairs: int


class _Reading(NamedTuple):
    difference: float
    stderr: float
    margin: float
    terms: Floats  # each pair's part in the error


class Pairs:
    """The shards `at[0]` of the first job against the shards `at[1]` of the second."""

    def __init__(self, a: Side, b: Side, at: tuple[Ints, Ints], strata: Strata, by_shard: bool) -> None:
        self._sides, self._at, self._strata = (a, b), at, strata
        i, j = at
        self._differences = b.estimate[j] - a.estimate[i]
        self.scored = ~np.isnan(self._differences)
        self._sizes = np.minimum(a.size[i], b.size[j])  # so that one inflated claim gains nothing
        self.weights = np.ones(len(i)) if by_shard else self._sizes
        self._lows, self._highs = b.low[j] - a.high[i], b.high[j] - a.low[i]
        self.trusted = a.trusted[i] & b.trusted[j]
        self.left_out = i[self.scored & ~self.trusted]
        # Either job may have judged its undecided shards wrongly, and so may both.
        ways = [[kept[own] for kept in side.readings()] for side, own in ((a, i), (b, j))]
        others = [first & second & self.scored for first in ways[0] for second in ways[1]]
        self._other_readings = [kept for kept in others if (kept != self.trusted).any()]
        self._settled = self.trusted & ~a.undecided[i] & ~b.undecided[j]
        self._by_workers = [found for found in map(self._judge_workers, (a, b), at) if found]

    def _judge_workers(self, side: Side, own: Ints) -> Result | None:
        """The settled differences pooled by one job's workers, if those differ.

        A worker that is off by less than tasks differ passes in its own job, and shows only in the pairs.
        """
        kept = np.flatnonzero(self._settled)[own[self._settled].argsort()]
        if len(np.unique(workers := side.worker[own[kept]])) < 2:
            return None
        pooled = pool_counted(
            np.arange(len(kept)),
            np.stack(np.broadcast_arrays(self._differences[kept], math.inf, 1.0), axis=-1)[:, None],
            workers,
            str,
            total_shards=len(kept),
            group=self._strata.of_pair[kept],
            group_names=[str(group) for group in range(len(self._strata.shares))],
            weighting="shards",
        )
        return pooled if any(doubt.cause in _OF_WORKERS for doubt in pooled.doubts) else None

    def difference(self, groups: Sequence[int]) -> Paired | None:
        """Over these groups, each by its planned share. None with too few pairs."""
        among = np.isin(self._strata.of_pair, groups)
        if (pairs := int((among & self.trusted).sum())) < MIN_PAIRS:
            return None
        likelier = self._read(among & self.trusted)
        others = [
            self._read(among & kept) for kept in self._other_readings if (among & kept).sum() >= MIN_PAIRS
        ]
        mean, margin = likelier.difference, likelier.margin
        ends = [one.difference + way * one.margin for one in (likelier, *others) for way in (-1, 1)]
        readings = [one.difference for one in (likelier, *others)]
        for pooled in self._by_workers:
            part = pooled.by_group[str(groups[0])] if len(groups) == 1 else pooled
            ends += part.interval or ()
            readings += [] if part.estimate is None or not pooled.suspect_workers else [part.estimate]
        below, above = mean - margin - min(ends), max(ends) - (mean + margin)
        farthest = max(readings, key=lambda other: abs(other - mean))
        by_task = self._if_size_follows_score(among & self.trusted, likelier)
        sizes = (
            max(min(ends) - min(by_task, default=math.inf), 0.0),
            max(max(by_task, default=-math.inf) - max(ends), 0.0),
        )
        least, most = self._with_missing(groups)
        missing = max(mean - least, 0.0), max(most - mean, 0.0)
        interval = min(ends) - sizes[0] - missing[0], max(ends) + sizes[1] + missing[1]
        other = None if farthest == mean else farthest
        widths = {"undecided": below + above, "sizes": sum(sizes), "missing": sum(missing)}
        widened = {cause: width for cause, width in widths.items() if width > ROUNDING * margin}
        return Paired(mean, likelier.stderr, interval, other, widened, pairs)

    def _if_size_follows_score(self, kept: Mask, by_size: _Reading) -> tuple[float, ...]:
        """The ends of the interval with every task weighing alike, if that is clearly another figure."""
        alike = self._read(kept, alike=True)
        error = float(np.linalg.norm(alike.terms - by_size.terms))
        if abs(alike.difference - by_size.difference) <= CLEAR_DEVIATIONS * error + ROUNDING * by_size.margin:
            return ()
        return alike.difference - alike.margin, alike.difference + alike.margin

    def means(self, group: int) -> tuple[float, float]:
        """Each job's mean over a group's trusted pairs."""
        kept = self.trusted & (self._strata.of_pair == group)
        a, b = (
            self._shares(kept) @ side.estimate[own[kept]]
            for side, own in zip(self._sides, self._at, strict=True)
        )
        return float(a), float(b)

    def _shares(self, kept: Mask, alike: bool = False) -> Floats:
        """Each kept pair's weight: its part of its group's planned share."""
        group, weights = self._strata.of_pair[kept], np.ones(kept.sum()) if alike else self.weights[kept]
        shares: Floats = weights / np.bincount(group, weights)[group] * self._strata.shares[group]
        return shares / float(shares.sum())

    def _read(self, kept: Mask, alike: bool = False) -> _Reading:
        """The weighted mean, its sandwich standard error, and a 95% margin from Student's t."""
        group, differences = self._strata.of_pair[kept], self._differences[kept]
        shares = self._shares(kept, alike)
        mean = float(shares @ differences)
        totals, squares = np.bincount(group, shares)[group], np.bincount(group, shares**2)[group]
        effective = totals**2 / squares  # the number of pairs in each pair's group, were their weights equal
        alone = np.bincount(group)[group] == 1  # such a group shows no spread of its own
        residuals = differences - np.where(
            alone, mean, np.bincount(group, shares * differences)[group] / totals
        )
        terms = (shares * residuals) ** 2 * np.where(alone, 1, effective / np.maximum(effective - 1, 0.5))
        stderr = math.sqrt(terms.sum())
        if np.unique(residuals, return_counts=True)[1].max() > len(residuals) / 2 or not stderr:
            # Mostly equal differences hide their own noise.
            sizes = self._sizes[kept]
            widest = float(np.abs((differences - np.median(differences)) * sizes).max())
            one_rollout = max(side.width for side in self._sides) or widest or 1
            stderr = math.hypot(stderr, TIE_ROLLOUTS * one_rollout * float((shares / sizes).mean()))
        degrees = 1 / float(shares @ shares) - max(len(np.unique(group[~alone])), 1)
        # As within a job: a sum that one pair dominates is skewed.
        tails = 2 * max(float(terms.max() - 9 * terms.mean()), 0.0)
        margin = float(t_975(degrees)) * math.sqrt(stderr * stderr + tails)
        return _Reading(mean, stderr, margin, shares * residuals)

    def _with_missing(self, groups: Sequence[int]) -> tuple[float, float]:
        """The least and the most that the difference can be, whatever is missing would have scored."""
        unpaired = [np.ones(len(side.estimate), bool) for side in self._sides]
        for mask, own in zip(unpaired, self._at, strict=True):
            mask[own[self.scored]] = False
        ends, strata = np.zeros(2), self._strata
        for group in groups:
            members = [(of_shard == group) | (of_shard < 0) for of_shard in strata.of_shard]
            (a_low, a_high), (b_low, b_high) = (
                side.bounds(mask & member)
                for side, mask, member in zip(self._sides, unpaired, members, strict=True)
            )
            bounds = np.array([b_low - a_high, b_high - a_low])
            if (kept := self.trusted & (strata.of_pair == group)).any():
                planned = max(int((of_shard == group).sum()) for of_shard in strata.of_shard)
                part = int((self.scored & (strata.of_pair == group)).sum()) / planned
                shares = self._shares(kept)
                bounds = (
                    part * np.array([shares @ self._lows[kept], shares @ self._highs[kept]])
                    + (1 - part) * bounds
                )
            ends += bounds * strata.shares[group] / strata.shares[list(groups)].sum()
        return float(ends[0]), float(ends[1])
