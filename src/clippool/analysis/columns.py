"""Each kind of figure, from means of columns. `docs/internals/comparing.md` has the methods."""

import math
from bisect import bisect_left
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from clippool.analysis.outcomes import Outcomes, Tally
from clippool.analysis.parts import Part
from clippool.pooling import t_975, unseen
from clippool.pooling.pairs import Paired, Pairs
from clippool.pooling.reports import TINY, Floats, Range
from clippool.pooling.sides import Side

ANYWHERE = -math.inf, math.inf
RANK_STEP = 1.04  # a quantile's ends are sought among scores whose distances in rank grow by this factor
FEW_PASSES = 10  # or failures, on top of a ratio. Fieller's interval is too sure of fewer
MAX_DOUBLINGS, REFINEMENTS, CLOSE_ENOUGH = 20, 8, 0.002


class Found(NamedTuple):
    value: float
    interval: Range
    stderr: float
    freedom: float
    chance: Range  # the part of the margin below, and above, that is sampling error
    errors: Floats  # by shard: its part in that error, in standard errors
    tasks: int
    bound: float  # on one report's effect. It may be infinite


def _found(value: float, ends: Range, pairs: Pairs, mean: Paired, bound: float, way: int = 1) -> Found:
    """A figure that rises with this mean, or falls with it if `way` is -1."""
    t, errors = float(t_975(mean.freedom)), np.zeros(len(pairs.sides[1].size))
    errors[pairs.at[1]] = way * pairs.by_pair()[1] / (mean.stderr or 1.0)
    margins = (mean.difference - mean.interval[0], mean.interval[1] - mean.difference)[::way]
    below, above = (
        abs(end - value) * min(t * mean.stderr / margin, 1.0) if margin > 0 and math.isfinite(end) else 0.0
        for end, margin in zip(ends, margins, strict=True)
    )
    stderr = (below + above) / t / max(sum(map(math.isfinite, ends)), 1)
    return Found(value, ends, stderr, mean.freedom, (below, above), errors, mean.pairs, bound)


def _within(ends: Range, limits: Range, value: float) -> Range:
    return min(max(ends[0], limits[0]), value), max(min(ends[1], limits[1]), value)


def _column(
    outcomes: Outcomes, tally: Tally, share: Callable[[Floats, Floats], Floats], slope: float
) -> Side:
    """A `share` from 0 to 1 that grows with a task's hits, and up to `slope` times as fast as its score."""
    side, faint = outcomes.side, slope * outcomes.faint_bias
    estimate = share(tally.hits, tally.counted)
    low, high = (
        np.nan_to_num(share(tally.fewest, tally.ran)),
        np.nan_to_num(share(tally.most, tally.ran), nan=1),
    )
    is_known, zeros = ~np.isnan(estimate), np.zeros(len(estimate))
    return side._replace(
        estimate=estimate,
        low=low - faint,
        high=high + faint,
        trusted=side.trusted & is_known,
        others=side.others & is_known,
        correction=zeros,
        redrawn=zeros,
        disputed=zeros + 2 * faint,
        extremes=(0.0, 1.0),
        is_bounded=True,
        parts=side.parts and side.parts._replace(inside=side.parts.inside * _slope(side, estimate)),
    )


def _slope(side: Side, column: Floats) -> float:
    """How a column follows the tasks' scores, and so how far a worker that moves those has moved it."""
    if not (is_known := side.trusted & ~np.isnan(column + side.estimate)).any():
        return 0.0
    apart = side.estimate[is_known] - side.estimate[is_known].mean()
    return float(apart @ (column[is_known] - column[is_known].mean()) / (apart @ apart + TINY))


def _end(part: Part, column: Side, way: int) -> float:
    """The upper end of a column's mean, or the lower if `way` is -1, with each unknown score at that extreme.

    Lost draws gather in some tasks, so the scores then scatter more than those that were reported.
    """
    extreme = np.where(np.isnan(column.estimate), np.nan, column.high if way > 0 else column.low)
    found = part.mean(column._replace(estimate=extreme - column.correction)).figures()[-1]
    return found.interval[way > 0] if found else way * math.inf


def _with_an_unseen_task(pairs: Pairs, column: Side) -> Iterator[float]:
    """Each end of a bounded column's mean, with one more task at that extreme, as in a job's interval."""
    weights = pairs.by_pair()[0]
    tasks = 1 / (weights @ weights)
    for way, scores, extreme in zip((-1, 1), (column.low, column.high), column.extremes, strict=True):
        mean = weights @ (own := scores[pairs.at[1]])
        of_group = np.bincount(pairs.group, weights * own) / (np.bincount(pairs.group, weights) + TINY)
        terms, distance = way * weights * (own - of_group[pairs.group]), max(way * (extreme - mean), 0.0)
        variance = terms @ terms * tasks / max(tasks - 1, 1)
        yield float(mean + way * unseen.room(np, tasks, variance, terms @ (terms * terms), distance))


class Mean:
    """A metric's own mean, or that of another `column` from 0 to 1."""

    def __init__(self, outcomes: Outcomes, column: Side | None = None) -> None:
        self.column, self.judged = column or outcomes.side, outcomes.interval
        self.limits = (0.0, 1.0) if column else outcomes.limits
        self._of_correction = 0.0 if column else outcomes.bound_of_correction

    def bound(self, at_stake: float, tasks: int) -> float:
        width = self.limits[1] - self.limits[0]
        return min(at_stake * width + self._of_correction * len(self.column.size) / tasks, width)

    def over(self, part: Part) -> Found | None:
        if not (mean := (pairs := part.mean(self.column)).figures()[-1]):
            return None
        value = min(max(mean.difference, self.limits[0]), self.limits[1])
        bound = self.bound(part.at_stake(self.column, [self.judged]), mean.pairs)
        ends = [*mean.interval, _end(part, self.column, -1), _end(part, self.column, 1)]
        if self.column.is_bounded:
            ends += _with_an_unseen_task(pairs, self.column)
        return _found(
            value, _within((min(ends), max(ends)), self.limits, value), pairs, mean, bound
        )._replace(stderr=mean.stderr)


@lru_cache(maxsize=65_536)
def _all_hit(hits: float, rollouts: float, k: int) -> float:
    """The chance that k of the rollouts, drawn without replacement, are all hits."""
    return math.comb(int(hits), k) / math.comb(int(rollouts), k) if rollouts >= k else math.nan


def passes_of_k(outcomes: Outcomes, tally: Tally, k: int, needs_all: bool) -> Mean:
    """pass^k if it `needs_all`, and else pass@k."""

    def share(passes: Floats, rollouts: Floats) -> Floats:
        hits = passes if needs_all else rollouts - passes
        chance = np.array([_all_hit(*own, k) for own in zip(hits.tolist(), rollouts.tolist(), strict=True)])
        return chance if needs_all else 1 - chance

    return Mean(outcomes, _column(outcomes, tally, share, k))


class Ratio:
    """Fieller's interval: every r for which the mean of top - r * bottom may be 0."""

    def __init__(self, top: Mean, bottom: Mean) -> None:
        self._top, self._bottom, a, b = top, bottom, top.column, bottom.column
        both = (x & y for x in (a.trusted, *a.others) for y in (b.trusted, *b.others))
        self._readings = np.array(list({row.tobytes(): row for row in both}.values()))

    def _column(self, ratio: float) -> Side:
        a, b, way = self._top.column, self._bottom.column, 1 if ratio >= 0 else -1
        (low, high), (least, most) = (b.low, b.high)[::way], b.extremes[::way]
        return a._replace(
            estimate=a.estimate - ratio * b.estimate,
            correction=a.correction - ratio * b.correction,
            low=a.low - ratio * high,
            high=a.high - ratio * low,
            extremes=(a.extremes[0] - ratio * most, a.extremes[1] - ratio * least),
            trusted=self._readings[0],
            others=self._readings[1:],
            undecided=a.undecided | b.undecided,
            differing=a.differing | b.differing,
            parts=a.parts and b.parts and a.parts.plus(b.parts, -ratio),
        )

    def over(self, part: Part) -> Found | None:
        if not len(at := (pairs := part.mean(self._column(0))).at[1]):
            return None
        means, weights = (self._top, self._bottom), pairs.by_pair()[0]
        top, bottom = (float(weights @ (one.column.estimate + one.column.correction)[at]) for one in means)
        if bottom <= 0:
            return None
        column = self._column(value := top / bottom)
        if not (mean := (pairs := part.mean(column)).figures()[-1]):
            return None

        def end(way: int) -> float:
            def slack(apart: float) -> float:
                return way * _end(part, self._column(value + way * apart), way)

            return value + way * _first_zero(slack, way * mean.interval[way > 0], bottom)

        found, own = [end(-1), end(1)], self._top.column
        if own.extremes == (0, 1) and min(top, 1 - top) * mean.pairs < FEW_PASSES:
            # An unseen task of the usual size may have any score on top.
            found += (
                value + one / bottom
                for one in _with_an_unseen_task(pairs, column._replace(extremes=(-top, 1 - top)))
            )
        ends = _within((min(found), max(found)), (0, math.inf) if own.extremes[0] >= 0 else ANYWHERE, value)
        at_stake = part.at_stake(column, [one.judged for one in means])
        of_top, of_bottom = (one.bound(at_stake, mean.pairs) for one in means)
        bound = (of_top + abs(value) * of_bottom) / (bottom - of_bottom) if bottom > of_bottom else math.inf
        return _found(value, ends, pairs, mean, bound)


def _first_zero(function: Callable[[float], float], at_zero: float, slope: float) -> float:
    """Where a function that falls from `at_zero`, at about this slope, reaches 0. It may never do so."""
    if at_zero <= 0:
        return 0.0
    near, at_near, far = 0.0, at_zero, 1.2 * at_zero / slope
    for _ in range(MAX_DOUBLINGS):
        if (at_far := function(far)) <= 0:
            break
        near, at_near, far = far, at_far, 2 * far
    else:
        return math.inf
    for _ in range(REFINEMENTS):
        middle = near + (far - near) * at_near / (at_near - at_far)
        if abs(found := function(middle)) <= CLOSE_ENOUGH * at_zero:
            return middle
        near, at_near, far, at_far = (
            (middle, found, far, at_far) if found > 0 else (near, at_near, middle, found)
        )
    return far


class Quantile:
    """Woodruff's interval: every value up to which that share of the rollouts may lie."""

    def __init__(self, outcomes: Outcomes, share: float) -> None:
        self._outcomes, self._share, self._values = outcomes, share, np.unique(outcomes.singles.value)

    def _column(self, value: float) -> Side:
        least, most = self._outcomes.side.extremes
        tally, slope = self._outcomes.up_to(value), 1 / (most - least or 1.0)
        return _column(self._outcomes, tally, lambda hits, n: hits / np.where(n > 0, n, np.nan), slope)

    def _inverse(self, pairs: Pairs) -> Callable[[float], float]:
        """The least score up to which a share of the weight lies. A task's rollouts share its weight."""
        by_shard, singles = np.zeros(len(self._outcomes.n)), self._outcomes.singles
        by_shard[pairs.at[1]] = pairs.by_pair()[0]
        shard, value, *_ = singles.only(singles.is_counted & (by_shard[singles.shard] > 0))
        order = value.argsort()
        reached = np.append(0, (by_shard[shard] / np.bincount(shard)[shard])[order].cumsum())
        values = np.concatenate([[-math.inf], value[order], [math.inf]])
        return lambda share: float(
            np.clip(values[reached.searchsorted(share * (1 - 1e-9))], *self._outcomes.limits)
        )

    def over(self, part: Part) -> Found | None:
        if not len((pairs := part.mean(self._column(math.inf))).at[1]):
            return None
        share, inverse = self._share, self._inverse(pairs)
        column = self._column(value := inverse(share))
        if not (mean := (pairs := part.mean(column)).figures()[-1]):
            return None

        def shares_up_to(score: float, way: int) -> tuple[float, float]:
            """A task's rollouts may all be alike, so a few tasks cannot rule out others that lie beyond."""
            own = self._column(score)
            return _end(part, own, way), [*_with_an_unseen_task(part.mean(own), own)][way > 0]

        def end(way: int) -> float:
            def is_far_enough(score: float) -> bool:
                if way > 0:
                    return min(shares_up_to(score, -1)) >= share
                return max(shares_up_to(math.nextafter(score, -math.inf), 1)) < share

            beyond = self._values[way * self._values >= way * value][::way]
            steps = np.geomspace(1, len(beyond), 2 + int(math.log(len(beyond), RANK_STEP)))
            scores = beyond[np.unique(np.rint(steps).astype(int)) - 1].tolist()
            return float([*scores, way * math.inf][bisect_left(scores, True, key=is_far_enough)])

        at_stake = part.at_stake(column, [self._outcomes.interval])
        bound = max(value - inverse(share - at_stake), inverse(share + at_stake) - value)
        found = _found(
            value, _within((end(-1), end(1)), self._outcomes.limits, value), pairs, mean, bound, way=-1
        )
        # The least error in the share can cross the step to the next score, so pairing cancels none of that.
        near = self._values.take(self._values.searchsorted(value) + np.arange(-1, 2), mode="clip")
        below, above = np.maximum(found.chance - np.diff(near), 0.0).tolist()
        return found._replace(chance=(below, above))


Statistic = Mean | Ratio | Quantile
