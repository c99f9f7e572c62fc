"""A quick look at a sweep that gives each job one room for all of its pairs. See journal/2230.

Run: python -m experiments.screen_by_job

It prints how many pairs `rank` must then compare in full, beside the look that it uses.
"""

from collections.abc import Sequence
from typing import Any
from unittest.mock import patch

import numpy as np

from benchmarks.sweeps import SETUPS, sweep
from clippool.analysis import rank
from clippool.analysis.evaluation import Evaluation
from clippool.analysis.screen import _aligned
from clippool.analysis.significance import Evidence
from clippool.pooling.reports import TINY
from clippool.pooling.sides import Side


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


if __name__ == "__main__":
    for setup in SETUPS:
        jobs = sweep(np.random.default_rng(1), np.linspace(0, 0.1, 50), 2000, setup)
        for name, look in {"by job": screen, "by pair": rank.screen}.items():
            with (
                patch.object(rank, "screen", look),
                patch.object(rank, "compare", wraps=rank.compare) as full,
            ):
                rank.rank(jobs)
            print(setup, name, full.call_count)
