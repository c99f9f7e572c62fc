"""Draws that do not stand for one rollout each.

A job with a task has a row for each rollout only if it says how many there are, and they fit its table.
Otherwise a row stands for a *block* of a shard's rollouts, or for the whole shard. And a shard function may
give more scores than it has seeds, or fewer. Such a row is a *summary*: its scores are its rollouts' means,
and its trace is a `Summary` in JSON. It has `cut_short` set. It is *full* if it has
every score that was planned.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Annotated, NamedTuple

import msgspec

from clippool.model.causes import Cause

Scores = list[float | None]  # one rollout's, by the metrics' sorted names
Count = Annotated[int, msgspec.Meta(ge=0, le=10**9)]
LossCode = Annotated[int, msgspec.Meta(ge=1, le=int(max(Cause)))]

ABSENT = "[0]"  # the summary of a row before which its shard ended


class Summary(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """The lists are by metric."""

    rollouts: Count  # with a score or none
    n: list[Count] = []
    squares: list[Annotated[float, msgspec.Meta(ge=0, le=1e120)]] = []  # of the scores, less their mean
    lost: dict[LossCode, Annotated[int, msgspec.Meta(ge=0, le=10**6)]] = {}  # the reruns, by `Cause`


class Summed(NamedTuple):
    scores: Scores
    trace: str
    is_full: bool  # it has every score of as many rollouts as planned


def summed(rollouts: Sequence[Scores], metrics: int, planned: int, lost: Mapping[int, int] = {}) -> Summed:
    """
    >>> summed([[1.0, None], [0.0, None], [None, None]], metrics=2, planned=3)
    Summed(scores=[0.5, None], trace='[3,[2,0],[0.5,0.0]]', is_full=False)
    """
    if not rollouts:
        return Summed([None] * metrics, ABSENT, False)
    means: Scores = []
    counts, squares = [], []
    for metric in range(metrics):
        scores = [score for each in rollouts if (score := each[metric]) is not None]
        mean = min(max(math.fsum(scores) / len(scores), min(scores)), max(scores)) if scores else 0.0
        means.append(mean if scores else None)
        counts.append(len(scores))
        squares.append(math.fsum((score - mean) ** 2 for score in scores))
    trace = msgspec.json.encode([len(rollouts), counts, squares, *[dict(lost)] * bool(lost)]).decode()
    return Summed(means, trace, min(counts) == len(rollouts) and planned in (len(rollouts), 0))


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
