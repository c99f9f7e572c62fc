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
        places = np.array([*map(groups.index, spec.groups or ()), 0])[spec.group_index()[shards]]
        side = side.of_shards(shards)
        is_believed = np.bincount(group, side.trusted) >= MIN_BELIEVED * np.bincount(group)
        if np.bincount(shards).max() == 1 and (places == group).all() and is_believed.all():
            found[place] = side
    return found


def screen(jobs: Sequence[Evaluation], metric: str | None, groups: list[str]) -> Evidence:
    """Arrays by earlier job, later job and figure: each group's, and then the whole's. NaN if not known."""
    found = np.full((len(Evidence._fields), len(jobs), len(jobs), len(groups) + 1), np.nan)
    if not (sides := _aligned(jobs, metric, groups)):
        return Evidence(*found)
    spec, places = jobs[0].job.spec, list(sides)
    order = (group := spec.group_index()).argsort(kind="stable")
    planned = np.bincount(group)

    def by_group(values: Any) -> Any:
        return np.add.reduceat(values, planned.cumsum() - planned, axis=-1)

    def columns(side: Side) -> Any:
        x, is_gap = np.nan_to_num(side.estimate + side.correction), np.isnan(side.estimate)
        mean = (np.bincount(group, x * side.trusted) / np.bincount(group, side.trusted))[group]
        down = np.where(is_gap, mean - side.extremes[0], (x - side.low) * side.trusted)
        up = np.where(is_gap, side.extremes[1] - mean, (side.high - x) * side.trusted)
        return np.array([x, side.trusted * (1.0 if side.by_shard else side.size), down, up])[:, order]

    x, size, down, up = np.stack([columns(side) for side in sides.values()], axis=1)
    down, up = by_group(down) / planned, by_group(up) / planned
    usual = (x * size).sum(axis=0) / (size.sum(axis=0) + TINY)

    def by_readings(side: Side, own: Any) -> Any:
        believed = np.array([side.trusted, *side.others])[:, order]
        moves = by_group(believed * (own - usual)) / np.maximum(by_group(1.0 * believed), 1)
        whole = np.average(moves, axis=1, weights=None if spec.equal_groups else planned)
        moves = np.column_stack([moves[:, : len(groups)], whole])
        return moves[0] - moves.min(axis=0), moves.max(axis=0) - moves[0]

    lower, higher = np.stack(list(map(by_readings, sides.values(), x)), axis=1)
    for a, place in enumerate(places[:-1]):
        later = slice(a + 1, None)
        weights, differences = np.minimum(size[a], size[later]), x[later] - x[a]
        weight = by_group(weights)
        means, tasks = by_group(weights * differences) / weight, weight**2 / by_group(weights**2)
        terms = weights * (differences - means.repeat(planned, axis=1))
        freedom = np.maximum(tasks - 1, 1)
        variance = by_group(terms**2) / weight**2 * tasks / freedom
        shares = 1 + 0 * weight if spec.equal_groups else planned * weight / by_group(np.sign(weights))
        shares /= shares.sum(axis=1, keepdims=True)
        below, above, parts = up[a] + down[later], down[a] + up[later], shares**2 * variance + TINY
        portions = parts / parts.sum(axis=1, keepdims=True)
        of_groups = np.array([means, np.sqrt(variance), freedom, below, above])
        whole = (shares * of_groups).sum(axis=2)
        whole[1:3] = np.sqrt(parts.sum(axis=1)), 1 / (portions**2 / freedom).sum(axis=1)
        found[:, place, places[later]] = np.dstack([of_groups[..., : len(groups)], whole])
        found[-2:, place, places[later]] += higher[a] + lower[later], lower[a] + higher[later]
    return Evidence(*found)
