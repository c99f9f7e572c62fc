"""A quick look at every pair of many jobs, which tells `rank` the pairs that need a full comparison.

It has each pair's difference and its sampling error, and the room that missing scores and each job's own
readings take. Those are the parts of a comparison that need no new judging of workers.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from clippool.analysis.evaluation import Evaluation
from clippool.analysis.pairing import match
from clippool.analysis.significance import Evidence
from clippool.model.spec import Spec
from clippool.pooling import t_975
from clippool.pooling.reports import TINY
from clippool.pooling.sides import Side

MIN_TASKS = 10  # in a group. Fewer take so much room for skew and ties that this look would say little
MIN_BELIEVED = 0.75  # of a group's tasks in each job, so that any two jobs share half


def _aligned(jobs: Sequence[Evaluation], metric: str | None, groups: list[str]) -> dict[int, Side]:
    """The sides of the jobs that ran the first one's tasks as it did, each in the order of its shards."""
    first, found = jobs[0].job.spec, {}
    group = first.group_index()
    if not jobs[0].has_reports or list(first.groups or ()) != groups or np.bincount(group).min() < MIN_TASKS:
        return {}
    for place, one in enumerate(jobs):
        spec = one.job.spec
        layouts = [
            (own.shards, own.equal_groups, own.weighting == "shards", set(own.groups or ()))
            for own in (first, spec)
        ]
        if layouts[0] != layouts[1] or spec.stop or not one.has_reports or not (side := one.side(metric)):
            continue
        ours, theirs = match(jobs[0].tasks, one.tasks).at
        shards = np.arange(spec.shards)  # a shard with no report may have no name
        shards[ours] = theirs
        places = np.array([*map(groups.index, spec.groups or ()), 0])[one.tasks.group[shards]]
        side = side.of_shards(shards)
        is_believed = np.bincount(group, side.trusted) >= MIN_BELIEVED * np.bincount(group)
        if np.bincount(shards).max() == 1 and (places == group).all() and is_believed.all():
            found[place] = side
    return found


def screen(jobs: Sequence[Evaluation], metric: str | None, groups: list[str]) -> Evidence:
    """Arrays by earlier job, later job and figure: each group's, and then the whole's. NaN if not known."""
    found = np.full((len(Evidence._fields), len(jobs), len(jobs), len(groups) + 1), np.nan)
    if sides := _aligned(jobs, metric, groups):
        table, places = _Table(jobs[0].job.spec, list(sides.values())), list(sides)
        for at, place in enumerate(places[:-1]):
            found[:, place, places[at + 1 :]] = table.against_later(at)[..., -len(groups) - 1 :]
    return Evidence(*found)


class _Table:
    """Jobs by tasks, with the tasks in the order of their groups."""

    def __init__(self, spec: Spec, sides: list[Side]) -> None:
        order = (group := spec.group_index()).argsort(kind="stable")
        self._planned, self._are_equal = np.bincount(group), spec.equal_groups
        self._starts = self._planned.cumsum() - self._planned
        sides = [side.of_shards(order) for side in sides]
        self._x = np.array([np.nan_to_num(one.estimate + one.correction) for one in sides])
        self._is_gap = np.isnan([one.estimate for one in sides])
        self._size = np.array([np.sign(one.size) if one.by_shard else one.size for one in sides])
        self._weight = self._size * [one.trusted for one in sides]
        self._low = np.array([np.where(one.trusted, one.low, one.extremes[0]) for one in sides])
        self._high = np.array([np.where(one.trusted, one.high, one.extremes[1]) for one in sides])
        is_open = (self._weight > 0) & ((self._low != self._x) | (self._high != self._x))
        self._is_exact = ~(self._is_gap | is_open).any(axis=1)  # by job: no score is missing or unknown
        # By way, job and other job: how far that job's readings move the ends of the other less it.
        self._by_readings = np.stack([self._moves(at, one.others) for at, one in enumerate(sides)], axis=1)

    def _by_group(self, values: Any) -> Any:
        return np.add.reduceat(values, self._starts, axis=-1)

    def _read(self, weights: Any, differences: Any) -> Any:
        """The mean, standard error and degrees of freedom: by job, for each group and the whole."""
        weight = self._by_group(weights) + TINY
        means = self._by_group(weights * differences) / weight
        tasks = weight * weight / (self._by_group(weights * weights) + TINY)
        terms, freedom = (
            weights * (differences - means.repeat(self._planned, axis=1)),
            np.maximum(tasks - 1, 1),
        )
        variance = self._by_group(terms * terms) / weight / weight * tasks / freedom
        usual = weight / np.maximum(self._by_group(np.sign(weights)), 1)
        shares = np.ones_like(usual) if self._are_equal else self._planned * usual
        shares /= shares.sum(axis=1, keepdims=True)
        whole = (parts := shares * shares * variance + TINY).sum(axis=1)
        in_all = (
            (shares * means).sum(axis=1),
            np.sqrt(whole),
            1 / (np.square(parts.T / whole).T / freedom).sum(axis=1),
        )
        return np.dstack([np.array([means, np.sqrt(variance), freedom]), np.array(in_all)])

    def _moves(self, job: int, readings: Any) -> Any:
        if not len(readings):
            return np.zeros((2, len(self._x), len(self._planned) + 1))
        ends, differences = [], self._x - self._x[job]
        for own in self._weight[job], *(readings * self._size[job]):
            mean, stderr, freedom = self._read(np.minimum(own, self._weight), differences)
            ends.append(np.where(stderr > 0, t_975(freedom) * stderr + np.array([-mean, mean]), np.nan))
        return np.nan_to_num(np.fmax.reduce(ends) - ends[0])

    def _of_readings(self, job: int) -> Any:
        return self._by_readings[:, job, job + 1 :] + self._by_readings[::-1, job + 1 :, job]

    def against_later(self, job: int) -> Any:
        """The fields of `Evidence`, for each later job less this one."""
        later = slice(job + 1, None)
        weights = np.minimum(self._weight[job], self._weight[later])
        found = self._read(weights, self._x[later] - self._x[job])
        if self._is_exact[job:].all():
            return np.concatenate([found, self._of_readings(job), np.zeros_like(found[:2])])
        largest = np.maximum.reduceat(weights, self._starts, axis=1)
        weights = np.where(
            self._is_gap[job] | self._is_gap[later], largest.repeat(self._planned, axis=1), weights
        )
        least = self._read(weights, self._low[later] - self._high[job])
        most = self._read(weights, self._high[later] - self._low[job])
        rooms = np.maximum([found[0] - least[0], most[0] - found[0]], 0)
        rooms += self._of_readings(job)
        return np.concatenate([found, rooms, np.maximum([least[1] - found[1], most[1] - found[1]], 0)])
