"""The paired difference of one metric between two jobs. See `docs/internals/comparing.md`.

    difference = sum(w * (b - a)) / sum(w)    over the tasks that both jobs scored and believe

Each job has already judged its reports, so the differences are not fenced again: when two models agree on
most shards, the few others are the signal. The interval holds the difference under each reading of either
job, and the farthest of both together. An array of figures has a value for every group, and then the job's.
"""

import math
from collections.abc import Iterator
from functools import reduce
from itertools import product, starmap
from typing import Any, NamedTuple

import numpy as np

from clippool.model.result import Result
from clippool.pooling import one_worker, unseen
from clippool.pooling.counted import pool_counted
from clippool.pooling.doubts import CLEAR_DEVIATIONS
from clippool.pooling.gaps import Gaps, highest, limits_of
from clippool.pooling.interval import Interval
from clippool.pooling.paired_workers import PairedWorkers
from clippool.pooling.reports import TINY, Z_975, Floats, Ints, Mask, count, numbered, total
from clippool.pooling.sampling_error import error_of_shares, t_975
from clippool.pooling.shifts import SHOWN_DEVIATIONS, Shifts, bias_of, shared_shifts
from clippool.pooling.sides import Side
from clippool.pooling.skew import needs_no_room, skewed_ends
from clippool.pooling.survey import fade, median

MIN_PAIRS = 3
TIE_ROLLOUTS = 1.5  # no disagreement in 600 rollouts is not +/- 0
ROUNDING = 1e-6
SMALL_CHANGE = 0.25  # of a score: the differences show the skew of a larger one themselves
COSTLIEST, FEW_PAIRS = 50.0, 10  # an unseen task's cost over its group's mean, in a group of so few
MORE_OPEN = 2.0  # times the most that open scores move any pair: what they may move an unseen task
IN_PAIRS, IN_OTHER_JOB = 0.5, 0.85  # of a job's shifts: with less, or with more, they are its tasks' own
LEAST_STEP = 1e-30  # of the largest score, so that no difference is too many steps to square

Belief = tuple[Mask, Floats]  # one of `Side.readings`


class Strata(NamedTuple):
    """The groups that both jobs' tasks fall in. With none declared, there is one."""

    of_pair: Ints
    gaps: Gaps
    planned: Floats  # each group's tasks. Past a stop, the pairs and gaps are a fair sample of them
    are_equal: bool  # whether each has the same share, whatever its size


class Paired(NamedTuple):
    difference: float
    stderr: float
    interval: tuple[float, float]
    other_reading: float | None
    widened: dict[str, float]
    pairs: int
    freedom: float  # of `stderr`
    scatter: tuple[float, float]  # the sampling error that missing and unknown scores add to each margin


class _Reading(NamedTuple):
    difference: Floats
    stderr: Floats
    margin: Floats
    pairs: Floats
    usual: Floats  # the mean weight of each group's pairs
    shares: Floats  # each group's, among those with a pair that is believed
    parts: Floats  # each pair's share of its group's weight
    terms: Floats  # and its part in the error of its group's mean
    freedom: Floats


class Pairs:
    """The shards `at[0]` of the first job against the shards `at[1]` of the second."""

    def __init__(
        self,
        a: Side,
        b: Side,
        at: tuple[Ints, Ints],
        strata: Strata,
        by_shard: bool,
        is_look: bool = False,
    ) -> None:
        """If `is_look`, the caller makes room for tasks unlike any of these."""
        self._is_look = is_look
        scored = ~np.isnan(b.estimate[at[1]] - a.estimate[at[0]])
        self._gaps = strata.gaps.adding((at[0][~scored], at[1][~scored]), strata.of_pair[~scored])
        self.sides, self._strata, self._by_shard = (a, b), strata, by_shard
        self.at = i, j = at[0][scored], at[1][scored]
        self.group, self.differences = strata.of_pair[scored], b.estimate[j] - a.estimate[i]
        self.trusted = a.trusted[i] & b.trusted[j]
        self.weights = self._weights(a.size, b.size)
        self._sizes = np.minimum(a.size[i], b.size[j])
        self._count = self._sum(None)
        self._sampled = self._count + self._gaps.counts(len(self._count))
        # What one rollout that disagrees is worth. With no range, the scores seen must say.
        ends = a.extremes + b.extremes
        self._step = max(ends[1] - ends[0], ends[3] - ends[2]) or max(map(abs, ends)) or 1.0
        self._step = max(self._step, LEAST_STEP * max(map(abs, ends)))
        rounded = np.unique(np.rint(self.differences / self._step / 1e-9), return_inverse=True)[1]
        usual = median(self.differences) if len(i) else 0.0  # a task's rollouts may all change together
        self._disagreement = np.abs(self.differences - usual) * self._sizes
        self._ties = rounded, numbered(rounded * len(self._count) + self.group)
        self.differences += b.correction[j] - a.correction[i]  # only now, since it breaks every tie
        self._likelier = self._read(self.trusted, self.weights)
        self.shares = self._likelier.shares

    def _weights(self, first: Floats, second: Floats) -> Floats:
        """The smaller size, so that one inflated claim gains nothing."""
        sizes = np.minimum(first[self.at[0]], second[self.at[1]])
        return np.ones(len(sizes)) if self._by_shard else sizes

    def _sum(self, values: Floats | None) -> Floats:
        return np.bincount(self.group, values, len(self._strata.planned)).astype(float)

    def _max(self, values: Floats) -> Floats:
        largest = np.zeros(len(self._count))
        np.maximum.at(largest, self.group, values)
        return largest

    def means(self) -> tuple[Floats, Floats]:
        """Each job's mean over each group's trusted pairs."""
        (a, b), (i, j), parts = self.sides, self.at, self._likelier.parts
        return self._sum(parts * (a.estimate + a.correction)[i]), self._sum(
            parts * (b.estimate + b.correction)[j]
        )

    def by_pair(self) -> tuple[Floats, Floats]:
        """Each pair's share of the whole weight, and its part in the error of the whole difference."""
        shares = self.shares[self.group]
        return shares * self._likelier.parts, shares * self._likelier.terms

    def figures(self) -> list[Paired | None]:
        """None for one with too few pairs."""
        likelier = self._likelier
        if likelier.pairs[-1] < MIN_PAIRS:
            return [None] * len(likelier.pairs)
        mean, margin = likelier.difference, likelier.margin
        by_chance = _hull(np.array([mean - margin, mean + margin]), self._skewed_ends())
        ends, other = by_chance, mean
        rooms: list[tuple[Floats, Floats]] = []
        for reading, beliefs in self._readings():
            own = np.array([reading.difference - reading.margin, reading.difference + reading.margin])
            # A group that only this reading disbelieves, as one that one worker ran, differs as the rest do.
            is_like = (reading.pairs == 0) & (likelier.pairs > 0) & (reading.pairs[-1] > 0)
            own = np.where(is_like, own[:, -1:], np.where(reading.pairs > 0, own, mean))
            room = rooms[0][1] if is_like.any() else self._room(reading, beliefs, own)
            ends, rooms = _hull(ends, own), [*rooms, (own, room)]
            other = _farther(mean, other, np.where(reading.pairs >= MIN_PAIRS, reading.difference, mean))
        for side, own in zip(self.sides, self.at, strict=True):
            if (found := self._judge_workers(side, own)) is not None:
                ends, other = _hull(ends, found[:2]), _farther(mean, other, found[2])
        ends = _hull(ends, self._if_workers_differ())
        ends = _hull(ends, self._if_both_fleets_differ())
        ends = _hull(ends, self._if_one_worker_is_wrong(np.abs(by_chance - mean)))
        with_sizes = whole = _hull(ends, self._if_size_follows_score())
        for own, room in [(with_sizes, rooms[0][1]), *rooms]:
            whole = _hull(whole, own + room)
        spans = np.diff([one[1] - one[0] for one in (by_chance, ends, with_sizes, whole)], axis=0)

        def width_of(first: Floats, second: Floats) -> Floats:
            if not (count(first != 0) or count(second != 0)):
                return np.zeros(len(mean))
            by_group = self._sum(likelier.parts * (first[self.at[0]] + second[self.at[1]]))
            return np.append(by_group, total(by_group * likelier.shares))

        redrawn = np.minimum(width_of(*(side.redrawn for side in self.sides)), spans[-1])
        disputed = np.minimum(width_of(*(side.disputed for side in self.sides)), spans[-1] - redrawn)
        spans = np.array([spans[0] + disputed, spans[1], spans[2] - redrawn - disputed, redrawn])
        scatter = self._scatter(np.abs(by_chance - mean))
        whole = whole + scatter * [[-1], [1]]

        def paired(at: int) -> Paired:
            widths = zip(("undecided", "sizes", "missing", "redrawn"), spans[:, at].tolist(), strict=True)
            return Paired(
                float(mean[at]),
                float(likelier.stderr[at]),
                (float(whole[0, at]), float(whole[1, at])),
                None if other[at] == mean[at] else float(other[at]),
                {cause: width for cause, width in widths if width > ROUNDING * margin[at]},
                int(likelier.pairs[at]),
                float(likelier.freedom[at]),
                (float(scatter[0, at]), float(scatter[1, at])),
            )

        return [paired(at) if pairs >= MIN_PAIRS else None for at, pairs in enumerate(likelier.pairs)]

    def _scatter(self, margins: Floats) -> Floats:
        """Below and above: how far the margin with every open score at that extreme exceeds `margins`."""
        (a, b), (i, j), kept = self.sides, self.at, np.flatnonzero(self.trusted)
        found, extremes = margins.copy(), (b.low[j] - a.high[i], b.high[j] - a.low[i])
        for side, extreme in enumerate(extremes if (extremes[0] < extremes[1]).any() else ()):
            margin = (reading := self._read(self.trusted, self.weights, differences=extreme)).margin
            if not self._is_look and extreme[kept].any():
                margin = np.maximum(margin, np.abs(self._room_for_skew(kept, extreme[kept])[side]))
                margin = np.maximum(margin, self._with_a_more_open_task(reading, extreme, 2 * side - 1))
            found[side] = np.maximum(margin, margins[side])
        if len(self._gaps.group):
            found = np.maximum(found, self._margins_with_gaps(found, extremes))
        return found - margins

    def _with_a_more_open_task(self, reading: _Reading, extreme: Floats, way: int) -> Floats:
        """The margins if an unseen task has more open scores than any pair. Crashes gather in a few tasks."""
        a, b = self.sides
        end = b.extremes[way > 0] - a.extremes[way < 0]
        widest = self._max(self.trusted * way * (extreme - self.differences))
        distance = np.minimum(MORE_OPEN * np.append(widest, widest.max()), way * (end - reading.difference))
        tasks, third = (
            self._sum(reading.parts * reading.parts),
            self._sum(reading.terms * np.square(reading.terms)),
        )
        square = np.square(reading.shares)
        tasks = 1 / np.maximum(np.append(tasks, total(square * tasks)), 1e-12)
        third = way * np.append(third, total(square * reading.shares * third))
        with np.errstate(over="ignore"):  # as in pooling: a skewness that overflows is clipped
            return unseen.room(np, tasks, np.square(reading.stderr), third, np.maximum(distance, 0.0))

    def _margins_with_gaps(self, margins: Floats, extremes: tuple[Floats, Floats]) -> Floats:
        """The margins of the pairs' `extremes`, once the gaps are tasks of the sample at that extreme too."""
        reading, gaps, strata = self._likelier, self._gaps, self._strata
        a, b = ((side.trusted, side.size) for side in self.sides)
        tops, heaviest = self._limits(reading, (a, b), gaps)
        of_pairs, squares, found = self._count * reading.usual, self._sum(reading.parts * reading.parts), []
        for way, margin, extreme, top in zip((-1, 1), margins, extremes, tops, strict=True):
            apart = top - way * self._sum(reading.parts * extreme)[gaps.group]
            own = heaviest * gaps.worst(heaviest * apart, gaps.group)
            weight = of_pairs + np.bincount(gaps.group, own, len(of_pairs)) + TINY
            own = own / weight[gaps.group]
            moved = np.bincount(gaps.group, own * apart, len(weight))
            left, terms = of_pairs / weight, own * (apart - moved[gaps.group])
            added = np.bincount(gaps.group, terms * terms, len(weight)) + squares * np.square(left * moved)
            shares = 1.0 if strata.are_equal else weight * strata.planned / np.maximum(self._sampled, TINY)
            shares = shares * (self._sampled > 0) / total(shares * (self._sampled > 0))
            margin = margin * np.append(left, total(shares * left))
            added = np.append(added, total(shares * shares * added))
            found.append(np.sqrt(margin * margin + Z_975 * Z_975 * added))
        return found

    def _readings(self) -> Iterator[tuple[_Reading, tuple[Belief, Belief]]]:
        """Either job may have judged its undecided shards wrongly, and so may both. The likelier is first."""
        (a, b), (i, j) = (side.readings() for side in self.sides), self.at

        def read(first: Belief, second: Belief) -> tuple[_Reading, tuple[Belief, Belief]]:
            return self._read(first[0][i] & second[0][j], self._weights(first[1], second[1])), (first, second)

        yield self._likelier, (a[0], b[0])
        # One job's readings move the difference much the same under any of the other's. So only those that
        # go farthest down and up are combined, and the last, whose larger sizes count only if both have them.
        farthest = []
        for own, beliefs in (a, [(one, b[0]) for one in a[1:]]), (b, [(a[0], one) for one in b[1:]]):
            ends = []
            for pair in beliefs:
                yield (found := read(*pair))
                ends.append(found[0].difference[-1] + np.array([-1, 1]) * found[0].margin[-1])
            chosen = {np.argmin(ends, axis=0)[0], np.argmax(ends, axis=0)[1], len(ends) - 1} if ends else ()
            farthest.append([own[1 + at] for at in sorted(chosen)])
        yield from starmap(read, product(*farthest))

    def _if_one_worker_is_wrong(self, margins: Floats) -> Floats:
        """The ends. Each job's scores are taken less what the other's foretell, so tasks blur no worker."""
        likelier, groups = self._likelier, len(self._count)
        if not any(side.parts for side in self.sides):
            return np.array([likelier.difference] * 2)
        weights, moves = self.by_pair()[0], []
        scores = [(side.estimate + side.correction)[at] for side, at in zip(self.sides, self.at, strict=True)]
        apart = [(own - self._sum(likelier.parts * own)[self.group]) / self._step for own in scores]
        for job, (side, at) in enumerate(zip(self.sides, self.at, strict=True)):
            other = weights * apart[1 - job]
            slope = min(max(total(other * apart[job]) / (total(other * apart[1 - job]) + TINY), 0.0), 1.0)
            parts = (side.parts or one_worker.NO_PARTS).of_shards(at, len(side.size))
            rest = scores[job] - slope * scores[1 - job]
            moves.append(one_worker.moves_of(parts, self.group, weights, rest, groups)[0])
        return likelier.difference + one_worker.of_difference(*moves).margins(margins)[0] * [[-1], [1]]

    def _if_workers_differ(self) -> Floats:
        """The ends if some workers are shifted in each job that found so.

        Workers that only ran other tasks differ too, but so do the other job's scores, and not the pairs.
        """
        differing = [side.differing[at] for side, at in zip(self.sides, self.at, strict=True)]
        doubted = [job for job in (0, 1) if count(differing[job])]
        kept = reduce(np.logical_and, [differing[job] for job in doubted], self.trusted)
        if not doubted or total(kept) < MIN_PAIRS:
            return np.array([self._likelier.difference] * 2)
        reading = self._read(kept, self.weights)
        margin, bias = reading.margin, 0.0
        for job in doubted:
            in_job, in_other, in_pairs = self._shifts(job, kept, reading)
            if in_pairs.bias > IN_PAIRS * in_job.bias and in_other.bias < IN_OTHER_JOB * in_job.bias:
                margin = np.maximum(margin, in_pairs.margin(reading.stderr, reading.stderr[-1]))
                bias += max(in_job.bias, in_pairs.bias)
        ends = reading.difference - margin - bias, reading.difference + margin + bias
        return np.where((reading.pairs > 0) & (bias > 0), ends, self._likelier.difference)

    def _if_both_fleets_differ(self) -> Floats:
        """The ends if each job has shifted workers of its own, whose biases add up.

        Two jobs of one layout then differ by worker alike, as they would for tasks. But so do their pairs.
        """
        reading, margin, biases = self._likelier, self._likelier.margin, []
        if not any(count(side.worker) for side in self.sides):
            return np.array([reading.difference] * 2)
        is_doubted = any(side.differing[at].any() for side, at in zip(self.sides, self.at, strict=True))
        found, signs = [], []
        for job in (0, 1):
            in_job, in_other, in_pairs = self._shifts(job, self.trusted, reading)
            own, by_chance = shared_shifts(in_job, in_other, in_pairs)
            is_likely = is_doubted and own > (1 - IN_OTHER_JOB) * in_job.between
            needed = SHOWN_DEVIATIONS if is_likely else CLEAR_DEVIATIONS / math.sqrt(2)  # a job's own test
            is_shown = in_pairs.between > needed * in_pairs.by_chance and own > 0
            found.append((in_pairs, own, is_shown))
            signs.append(own / (by_chance + TINY))
            if not (is_doubted or is_shown or signs[-1] > 1):  # so at most one fleet differs
                return np.array([reading.difference] * 2)
        # Where the layouts differ, each job's workers show only their own half of it.
        in_both = min(signs) > 1 and sum(signs) > CLEAR_DEVIATIONS
        for in_pairs, own, is_shown in found:
            if in_both or is_shown:
                margin = np.maximum(margin, in_pairs.margin(reading.stderr, reading.stderr[-1]))
                biases.append(bias_of(min(own + in_pairs.by_chance, max(in_pairs.between, own * in_both))))
        bias = sum(biases) * (is_doubted or len(biases) > 1)  # one job's alone are for `_judge_workers`
        ends = reading.difference - margin - bias, reading.difference + margin + bias
        return np.where((reading.pairs > 0) & (bias > 0), ends, reading.difference)

    def _shifts(self, job: int, kept: Mask, reading: _Reading) -> list[Shifts]:
        """By one job's workers: of its scores, of the other job's, and of the pairs."""
        scores = ((side.estimate + side.correction)[at] for side, at in zip(self.sides, self.at, strict=True))
        terms = [reading.parts * (x - self._sum(reading.parts * x)[self.group]) for x in scores]
        worker = PairedWorkers.of(self.sides[job].worker[self.at[job]], self.group).workers.of_report
        senders, share = count(np.bincount(worker[kept])), reading.shares[self.group]
        return [
            Shifts.of(worker, 0, senders, share * own, share * reading.parts)
            for own in (terms[job], terms[1 - job], reading.terms)
        ]

    def _judge_workers(self, side: Side, own: Ints) -> Floats | None:
        """The ends and the estimate of the settled differences, pooled by one job's workers, if those differ.

        A worker that is off by less than tasks differ passes in its own job, and shows only in the pairs.
        """
        (a, b), (i, j) = self.sides, self.at
        settled = self.trusted & ~a.undecided[i] & ~b.undecided[j]
        kept = np.flatnonzero(settled)[own[settled].argsort(kind="stable")]  # quick if they are in order
        if not count((workers := side.worker[own[kept]]) != workers[:1]):
            return None
        if not self.differences[kept].any():  # all agree, and no sign tells the jobs apart
            return None
        values = self.differences[kept]
        if not PairedWorkers.of(workers, self.group[kept]).are_in_doubt(values / self._unit(values)):
            return None
        unit, pooled = self._pooled(values, kept, 1.0, worker=workers, weighting="shards")
        parts: list[Any] = [*pooled.by_group.values(), pooled]
        ends = unit * np.array([part.interval or (None, None) for part in parts], np.float64).T
        estimates = [part.estimate if pooled.suspect_workers else None for part in parts]
        return np.array([*np.sort(ends, axis=0), unit * np.array(estimates, np.float64)])

    def _unit(self, values: Floats) -> float:
        """Pooling knows scales that start at 0, so it gets the same values whichever job is first."""
        return math.copysign(self._step, total(values) or values[(values != 0).argmax()])

    def _pooled(self, values: Floats, kept: Ints, n: Floats, **settings: Any) -> tuple[float, Result]:
        """A unit, and these pairs' values in it, pooled as a job's scores are."""
        unit = self._unit(values)
        columns = np.empty((3, len(kept)))
        columns[0], columns[1], columns[2] = values / unit, math.inf, n
        return unit, pool_counted(
            np.arange(len(kept)),
            columns.T[:, None],
            name_of=str,
            total_shards=len(kept),
            group=self.group[kept],
            group_names=[str(group) for group in range(len(self._count))],
            **settings,
        )

    def _skewed_ends(self) -> Floats:
        """The room that a job with these differences for scores has on its long side, as far as scores go."""
        (a, b), mean, kept = self.sides, self._likelier.difference, np.flatnonzero(self.trusted)
        ends = np.array([mean, mean])
        if self._is_look or not self.differences[kept].any():
            return ends
        ends += self._room_for_skew(kept, self.differences[kept])
        if len(self._count) > 1:
            ends = _hull(ends, self._if_changed_by_a_factor(kept))
            if not (a.is_bounded or b.is_bounded) and min(a.extremes[0], b.extremes[0]) >= 0:
                ends = _hull(ends, self._with_a_costly_task())
        least, most = b.extremes[0] - a.extremes[1], b.extremes[1] - a.extremes[0]
        return np.clip(ends, np.minimum(least, mean), np.maximum(most, mean))

    def _if_changed_by_a_factor(self, kept: Ints) -> Floats:
        """The groups' ends. Noise hides the skew of a small change in skewed scores, but not their own."""
        (a, b), (i, j), likelier = self.sides, self.at, self._likelier
        level = (a.estimate[i] + b.estimate[j]) / 2
        if not (room := self._room_for_skew(kept, level[kept])).any():
            return likelier.difference + room
        apart = self.trusted * (level - self._sum(likelier.parts * level)[self.group]) / self._step
        room = np.sort(np.append(self._slopes(apart), 0.0) * room, axis=0)
        margin = np.sqrt(room * room + likelier.margin * likelier.margin)
        return likelier.difference + np.sign(room) * margin

    def _with_a_costly_task(self) -> Floats:
        """The groups' ends if each has an unseen task as costly as any, which changed as that group did."""
        (a, b), (i, j), likelier = self.sides, self.at, self._likelier
        # The costliest tasks are the ones that get cut, so any that some reading believes shows the tail.
        first, second = (side.trusted | side.others.any(axis=0) for side in self.sides)
        cost = (first[i] & second[j]) * (a.estimate[i] + b.estimate[j])
        level, mean = self._sum(likelier.parts * cost), likelier.difference[:-1]
        # A costly suite says nothing of a cheap one's tail, unless costs also differ that much within one.
        within = (self._max(cost)[self.group] / (cost + TINY))[cost > 0].max(initial=1.0)
        factor = np.minimum(cost.max() / (level + TINY), min(within, COSTLIEST))
        third = np.sign(mean) * self._sum(likelier.terms * likelier.terms * likelier.terms)
        tasks, distance = np.maximum(likelier.pairs[:-1], 1), np.abs(mean) * np.maximum(factor - 1, 0.0)
        with np.errstate(over="ignore"):  # as in pooling: a skewness that overflows is clipped
            farther = unseen.room(np, tasks, np.square(likelier.stderr[:-1]), third, distance)
        farther *= fade(tasks, FEW_PAIRS, 2.0)
        return np.array([likelier.difference + np.append(np.sign(mean) * farther, 0.0)] * 2)

    def _slopes(self, apart: Floats) -> Floats:
        """Of each group's differences on `apart`: the median group's, as far as its own pairs allow that."""
        parts, terms = self._likelier.parts, self._likelier.terms / self._step
        spread, freedom = self._sum(parts * apart * apart), self._likelier.pairs[:-1] - 2
        if not (is_known := (spread > ROUNDING * ROUNDING) & (freedom > 0)).any():
            return np.zeros(len(spread))
        spread, freedom = np.where(is_known, spread, math.inf), np.maximum(freedom, 1)
        own = self._sum(apart * terms) / spread
        left = np.maximum(self._sum(terms * terms / (parts + TINY)) / spread - own * own, 0.0)
        margin = Z_975 * np.sqrt(left / freedom)
        return np.clip(median(own[is_known]), own - margin, own + margin).clip(-SMALL_CHANGE, SMALL_CHANGE)

    def _room_for_skew(self, kept: Ints, values: Floats) -> Floats:
        """Down and up, for a job with these pairs' values for scores."""
        rooms, found = np.zeros((2, len(self._count) + 1)), dict[int, Interval]()
        if not self._strata.are_equal and needs_no_room(self.group[kept], self.weights[kept], values):
            return rooms
        unit, _ = self._pooled(
            values,
            kept,
            self.weights[kept],
            worker=np.zeros(len(kept), np.uint64),
            own_scores=True,
            equal_groups=self._strata.are_equal,
            on_interval=found.__setitem__,
            has_figures=False,
        )
        for interval in found.values():
            room = unit * (np.array(skewed_ends(interval.fit, interval.primary)) - interval.primary.mean)
            rooms[:, [*interval.groups.present, -1]] += np.sort(room.reshape(2, -1), axis=0)
        return rooms

    def _if_size_follows_score(self) -> Floats:
        """The interval's ends with a group's tasks weighing alike, where that is clearly another figure."""
        by_size = self._likelier
        if self.weights.min() == self.weights.max():
            return np.array([by_size.difference] * 2)
        alike = self._read(self.trusted, self.weights, alike=True)
        squares = self._sum(np.square(alike.terms - by_size.terms))
        error = np.sqrt(np.append(squares, total(squares * np.square(by_size.shares))))
        apart = np.abs(alike.difference - by_size.difference)
        is_other = apart > CLEAR_DEVIATIONS * error + ROUNDING * by_size.margin
        ends = alike.difference - alike.margin, alike.difference + alike.margin
        return np.where(is_other, ends, by_size.difference)

    def _read(
        self, kept: Mask, weights: Floats, alike: bool = False, differences: Floats | None = None
    ) -> _Reading:
        """The weighted means, their sandwich standard errors, and 95% margins from Student's t."""
        group, strata, pairs = self.group, self._strata, self._sum(kept)
        usual = self._sum(weights * kept) / np.maximum(pairs, 1)
        shares = (pairs > 0) * (1.0 if strata.are_equal else strata.planned * usual)
        shares /= total(shares) or 1
        parts = kept * (1.0 if alike else weights)
        parts = parts / (self._sum(parts) + TINY)[group]
        differences = self.differences if differences is None else differences
        means = self._sum(parts * differences)
        mean, is_single = total(shares * means), pairs == 1  # such a group shows no spread of its own
        terms = parts * (differences - np.where(is_single, mean, means)[group])
        effective = 1 / np.maximum(self._sum(parts * parts), 1e-12)  # the pairs, were their weights equal
        squares = terms * terms * np.where(is_single, 1, effective / np.maximum(effective - 1, 0.5))[group]
        variance, freedom, square = self._sum(squares), np.maximum(effective - 1, 1), shares * shares
        portion = square * variance / (total(square * variance) or 1)
        job_freedom = 1 / (total(portion * portion / freedom) or 1 / (total(freedom * (pairs > 0)) or 1))
        # As within a job: a sum that one pair dominates is skewed.
        tails = 2 * np.maximum(self._max(squares) - 9 * variance / np.maximum(pairs, 1), 0.0)
        of_job = squares * square[group]
        job_tails = 2 * max(of_job.max(initial=0) - 9 * total(of_job) / max(total(pairs), 1), 0.0)
        # Mostly equal differences hide their own noise.
        in_job, in_group = (np.bincount(one, kept)[one] for one in self._ties)
        step = max(self._step, widest := float((self._disagreement * kept).max(initial=0)))
        # Where no pair disagrees, nothing shows that a task's rollouts would not all change together.
        by_task = widest <= ROUNDING * step and not self._is_look
        odd = self._sum(parts if by_task else parts / self._sizes)
        if not self._is_look:
            # A large task may move as far as any did at least. Single rollouts say nothing of that.
            moves = (self._disagreement / self._sizes)[kept & (self._sizes > 1)] / step
            odd = np.maximum(odd, self._sum(parts) * moves[moves > ROUNDING].min(initial=1.0))
        hidden = np.square(TIE_ROLLOUTS * step * odd / np.maximum(pairs, 1))
        is_tied = (2 * self._max(in_group) > pairs) & ~is_single
        job_hidden = (square * hidden * (is_tied | (2 * in_job.max(initial=0) > total(pairs)))).max()
        if not strata.are_equal and len(pairs) > 1:  # other tasks would give the groups other shares
            by_shares = error_of_shares(self._sum, lambda own: own[group], kept, weights, terms, means - mean)
            job_hidden += total(square * by_shares)
        variance = np.append(variance + hidden * is_tied, total(of_job) + job_hidden)
        freedom = np.append(freedom, job_freedom)
        margin = t_975(freedom) * np.sqrt(variance + np.append(tails, job_tails))
        counts = np.append(pairs, total(pairs))
        return _Reading(
            np.append(means, mean), np.sqrt(variance), margin, counts, usual, shares, parts, terms, freedom
        )

    def _limits(
        self, reading: _Reading, beliefs: tuple[Belief, Belief], gaps: Gaps
    ) -> tuple[tuple[Floats, Floats], Floats]:
        """How far each gap's difference can lie below 0 and above it, and the most that it can weigh."""
        if not len(gaps.group):
            return (none := np.zeros(0), none), none
        (a_low, a_high, a_size), (b_low, b_high, b_size) = (
            limits_of(side, at, *belief)
            for side, at, belief in zip(self.sides, gaps.at, beliefs, strict=True)
        )
        heaviest = np.ones(len(a_size))
        if len(a_size) and not self._by_shard:  # with nothing to limit it, a gap may be as large as any pair
            weights = self._weights(beliefs[0][1], beliefs[1][1])
            largest = self._max(weights * (reading.parts > 0))
            largest = np.where(largest > 0, largest, max(largest.max(), 1))
            is_limited = np.isfinite(heaviest := np.minimum(a_size, b_size))
            np.maximum.at(largest, gaps.group[is_limited], heaviest[is_limited])  # or as any other gap
            heaviest = np.where(is_limited, heaviest, largest[gaps.group])
        return (a_high - b_low, b_high - a_low), heaviest

    def _room(self, reading: _Reading, beliefs: tuple[Belief, Belief], ends: Floats) -> Floats:
        """How far down and up each figure can go, whatever is missing would have scored."""
        (a, b), (i, j), strata = self.sides, self.at, self._strata
        # A pair that is not believed is taken to be like its group's others. With none, it is a gap.
        is_lost, gaps = reading.pairs[self.group] == 0, self._gaps
        if is_lost.any():
            gaps = gaps.adding((i[is_lost], j[is_lost]), self.group[is_lost])
        tops, heaviest = self._limits(reading, beliefs, gaps)
        lightest = np.ones(len(heaviest))
        weight, scale = self._count * reading.usual, strata.planned / np.maximum(self._sampled, TINY)
        is_in, room = self._sampled > 0, []
        for way, of_pairs, top in (
            (-1, a.high[i] - b.low[j], tops[0]),
            (1, b.high[j] - a.low[i], tops[1]),
        ):
            means = self._sum(reading.parts * of_pairs)
            found = highest(means, weight, gaps, gaps.group, top, (lightest, heaviest))
            if strata.are_equal:
                of_job = total(found * is_in) / total(is_in)
            else:
                whole, each = np.array([total(weight * scale)]), scale[gaps.group]
                start = total(weight * scale * means) / (whole + TINY)
                of_job = highest(start, whole, gaps, 0 * gaps.group, top, (each, heaviest * each))[0]
            centre = np.where(reading.pairs > 0, reading.difference, ends[0])
            room.append(way * np.maximum(np.append(found, of_job) - way * centre, 0.0))
        return np.array(room)


def _hull(ends: Floats, others: Floats) -> Floats:
    return np.array([np.fmin(ends[0], others[0]), np.fmax(ends[1], others[1])])


def _farther(mean: Floats, one: Floats, other: Floats) -> Floats:
    return np.where(np.abs(other - mean) > np.abs(one - mean), other, one)
