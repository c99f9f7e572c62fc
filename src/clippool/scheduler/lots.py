"""Counts how many of a job's rollouts each worker has supplied. `halves` acts on that.

A *lot* is the rollouts of a job that have the same needs, so most jobs have one. A worker is known by the
*tag* of its name, which outlasts its runs. Each digit of a tag has its own counters, and a worker's count is
the least of its digits' counters. That is exact among a few workers, and far below half among many.
"""

import math

import numpy as np

from clippool.model.spec import key_of
from clippool.scheduler.columns import Arena, Array, column

DIGITS, DIGIT_BITS = 5, 3
TAGS = 2 << DIGITS * DIGIT_BITS
_PLACES = np.arange(DIGITS)[:, None]


def tag_of(name: str) -> int:
    """Never 0."""
    return key_of(name) % (TAGS // 2) + TAGS // 2


class Lots(Arena):
    """By job, and then by set of needs, in the order of `piles`."""

    needs = column(np.uint64)  # their key
    rollouts = column(np.intp)
    supplied = column(np.intp)  # those that have a score, or an open draw
    counters = column(np.int32, 0, DIGITS << DIGIT_BITS)
    busiest = column(np.intp)  # the tag of the last worker to reach its half
    begun_at = column(np.float64, math.inf)
    reached_at = column(np.float64, math.inf)
    length_s = column(np.float64, math.inf)  # of that worker's draws
    helped_at = column(np.float64, -math.inf)  # when another last ran one
    is_lagging = column(bool)  # the others' draws are far longer
    barred = column(np.intp)  # that tag, while the rest is kept for the others

    def add(self, lot: Array, tag: Array, counts: Array | int) -> None:
        counts = np.broadcast_to(counts, lot.shape)
        np.add.at(self.supplied, lot, counts)
        cells = self._cells(lot, tag).ravel()
        np.add.at(self.counters.reshape(-1), cells, np.tile(counts.astype(np.int32), DIGITS))

    def count(self, lot: Array, tag: Array) -> Array:
        counts: Array = self.counters.take(self._cells(lot, tag)).min(0).astype(np.intp)
        return counts

    def _cells(self, lot: Array, tag: Array) -> Array:
        cells: Array = (
            lot * DIGITS + _PLACES
        ) << DIGIT_BITS | tag >> DIGIT_BITS * _PLACES & 2**DIGIT_BITS - 1
        return cells
