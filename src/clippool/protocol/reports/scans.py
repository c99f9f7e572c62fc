"""Reads all of a job's draws in single passes. See journal/5561."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import DRAW, DrawRows
from clippool.model.spans import Ints
from clippool.protocol.reports import _scans


class Kinds(NamedTuple):
    """A few rows that stand for many, in any test of their `stage`, `cause`, `cut_short` and `suspect`.

    They also tell whether an `epoch` is 0, and whether `seconds` are 0 or NaN.
    """

    rows: DrawRows
    counts: Ints


class Fields(NamedTuple):
    rollout: Ints
    runner: Ints
    seconds: NDArray[np.float32]


def kinds_of(rows: DrawRows) -> Kinds:
    if not (found := _scans.kinds(np.ascontiguousarray(rows))):
        return Kinds(rows, np.ones(len(rows), np.int64))
    return Kinds(np.frombuffer(found[0], DRAW), np.frombuffer(found[1], np.int64))


def up_to_scores(rows: DrawRows, is_open_lost: bool) -> tuple[Ints, Ints]:
    """The places of each rollout's first score, unless an open draw is before it, and of earlier losses."""
    places = np.empty(len(rows) + 1, np.int64)
    scores, losses = _scans.up_to_scores(np.ascontiguousarray(rows), is_open_lost, places)
    return places[:scores], places[::-1][:losses].copy()


def fields_at(rows: DrawRows, places: Ints, keys: NDArray[np.uint64]) -> Fields:
    """A runner is given by its place among the `keys`. Raises `KeyError` if it has none."""
    found = Fields(*(np.empty(len(places), kind) for kind in (np.int64, np.int64, np.float32)))  # type: ignore[arg-type]
    _scans.fields(np.ascontiguousarray(rows), np.ascontiguousarray(places, np.int64), keys, *found)
    return found


def counts_by_shard(by_rollout: NDArray[np.bool_], shards: int) -> NDArray[np.uint32]:
    _scans.counts(by_rollout, found := np.empty(shards, np.uint32))
    return found
