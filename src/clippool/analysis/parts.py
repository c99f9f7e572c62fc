"""A set of tasks, and the mean of any column over it under a job's own weights and doubts.

A *column* is a `Side` with other scores in it. Its mean is its paired difference from a column of zeros, so
it gets every reading and every room that a comparison has.
"""

import math
from typing import NamedTuple

import numpy as np

from clippool.analysis.evaluation import Evaluation
from clippool.pooling.bound import unsteady
from clippool.pooling.gaps import Gaps
from clippool.pooling.interval import Interval
from clippool.pooling.pairs import Pairs, Strata
from clippool.pooling.reports import Ints, Mask
from clippool.pooling.sides import Side

UNEVEN = 3.0  # a report of another size also moves its group's share, and the whole job's mean size


class Part(NamedTuple):
    """Tasks, each with its shard in two jobs. For one job, the two are the same."""

    at: tuple[Ints, Ints]
    strata: Strata
    has_goal: bool = False  # so one report can decide which tasks are read

    @classmethod
    def whole(cls, job: Evaluation) -> "Part":
        group, shards = job.job.spec.group_index(), np.flatnonzero(~job.tasks.past)
        return cls(
            (shards, shards),
            Strata(group[shards], Gaps.none(), np.bincount(group), job.job.spec.equal_groups),
            bool(job.job.spec.stop),
        )

    def of_group(self, place: int) -> "Part":
        return self._only(self.strata.of_pair == place, self.strata.gaps.group == place)

    def of_shards(self, chosen: Mask) -> "Part":
        """By the first job's shards. A task that is not known there may be any."""
        shards = self.strata.gaps.at[0]
        return self._only(chosen[self.at[0]], chosen[shards] | (shards < 0))

    def _only(self, pairs: Mask, is_kept: Mask) -> "Part":
        of_pair, gaps, planned, are_equal = self.strata
        pool, count = gaps.pool[is_kept], len(planned)
        quota = np.minimum(gaps.quota, np.bincount(pool, minlength=len(gaps.quota)))
        own = Gaps((gaps.at[0][is_kept], gaps.at[1][is_kept]), gaps.group[is_kept], pool, quota)
        before = np.bincount(of_pair, minlength=count) + gaps.counts(count)
        after = np.bincount(of_pair[pairs], minlength=count) + own.counts(count)
        place, is_in = (after > 0).cumsum() - 1, after > 0
        strata = Strata(
            place[of_pair[pairs]],
            own._replace(group=place[own.group]),
            (planned * after)[is_in] / before[is_in],
            are_equal,
        )
        return Part((self.at[0][pairs], self.at[1][pairs]), strata, self.has_goal)

    def in_job(self, job: int) -> "Part":
        gaps = self.strata.gaps._replace(at=(self.strata.gaps.at[job],) * 2)
        return Part((self.at[job], self.at[job]), self.strata._replace(gaps=gaps))

    def difference(self, a: Side, b: Side) -> Pairs:
        return Pairs(a, b, self.at, self.strata, a.by_shard or b.by_shard)

    def mean(self, column: Side) -> Pairs:
        zeros, never = np.zeros(len(column.size)), np.zeros(len(column.size), bool)
        nothing = column._replace(
            estimate=zeros,
            low=zeros,
            high=zeros,
            correction=zeros,
            redrawn=zeros,
            disputed=zeros,
            size=zeros + math.inf,
            unclipped=zeros + math.inf,
            trusted=~never,
            undecided=never,
            differing=never,
            others=column.others[:0],
            worker=np.zeros_like(column.worker),
            extremes=(0.0, 0.0),
            parts=None,
        )
        return self.difference(nothing, column)

    def at_stake(self, column: Side, judged: list[Interval]) -> float:
        """The most of the column's weight that one report can move, if these metrics decide what counts.

        That is its own weight, and that of every report whose standing it can change. A mean then moves by at
        most this share of its range.
        """
        at, (group, _, planned, are_equal) = self.at[0], self.strata
        is_unsure, touched = np.zeros(len(column.size), bool), np.full(len(column.size), -1)
        largest = 0.0
        for interval in judged:
            if self.has_goal or not interval.neighbours:
                return 1.0
            reports, (unsure, touchable) = interval.fit.judge.reports, unsteady(*interval.neighbours)
            is_unsure[reports.shard[unsure]] = True
            touched[reports.shard[touchable]] = reports.worker[touchable]
            largest = max(largest, *(one.survey.max_size for one in interval.neighbours[0]))
            if shared := interval.fit.shared:
                is_unsure[reports.shard[shared.most_cut > 0]] = True

        def of_two_workers(values: np.ndarray) -> float:
            return float(np.sort(np.bincount(touched[at] + 1, values)[1:])[-2:].sum())

        is_sure = (column.trusted & ~np.isnan(column.estimate) & ~is_unsure)[at]
        left = np.bincount(group, is_sure, len(planned)) - of_two_workers(is_sure) - 1
        shares = np.ones(len(planned)) if are_equal else planned
        if not (left >= 1).any():
            return 1.0
        weight = (shares / shares[left >= 1].sum() / np.maximum(left, 1))[group]
        if not column.by_shard:
            sizes = np.bincount(group, column.size[at] * is_sure, len(planned))
            usual = (sizes / np.maximum(np.bincount(group, is_sure, len(planned)), 1))[left >= 1].min()
            weight = weight * largest / usual * (UNEVEN if len(planned) > 1 else 1)
        return min(float(weight @ is_unsure[at] + of_two_workers(weight) + weight.max()), 1.0)
