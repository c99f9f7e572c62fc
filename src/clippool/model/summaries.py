"""Draws that do not stand for one rollout each.

A job with a task has a row for each rollout only if it says how many there are, and they fit its table.
Otherwise a row stands for a *block* of a shard's rollouts, or for the whole shard. And a shard function may
give more scores than it has seeds, or fewer. Such a row is a *summary*: its scores are its rollouts' means,
and its trace is a `Summary` in JSON.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

Scores = list[float | None]  # one rollout's, by the metrics' sorted names


class Summary(msgspec.Struct, array_like=True, gc=False):
    """The lists are by metric."""

    rollouts: int  # with a score or none. 0 if the shard ended before this row
    n: list[int]
    squares: list[float]  # of the scores' differences from their mean


def summed(rollouts: Sequence[Scores], metrics: int) -> tuple[Scores, str]:
    """A summary's scores and its trace.

    >>> summed([[1.0, None], [0.0, None], [None, None]], 2)
    ([0.5, None], '[3,[2,0],[0.5,0.0]]')
    """
    means: Scores = []
    summary = Summary(len(rollouts), [], [])
    for metric in range(metrics):
        scores = [score for each in rollouts if (score := each[metric]) is not None]
        mean = min(max(math.fsum(scores) / len(scores), min(scores)), max(scores)) if scores else 0.0
        means.append(mean if scores else None)
        summary.n.append(len(scores))
        summary.squares.append(math.fsum((score - mean) ** 2 for score in scores))
    return means, msgspec.json.encode(summary).decode()


class Blocks(NamedTuple):
    """How a shard's rollouts are shared among its rows.

    >>> [Blocks(rows=3, rollouts=8).of(row) for row in range(3)]
    [range(0, 2), range(2, 5), range(5, 8)]
    """

    rows: int
    rollouts: int

    def of(self, row: int) -> range:
        return range(row * self.rollouts // self.rows, (row + 1) * self.rollouts // self.rows)

    def row_of(self, index: int) -> int:
        return ((index + 1) * self.rows - 1) // self.rollouts
