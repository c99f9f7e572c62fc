"""What closed jobs add to the record: each worker's sum of standardized scores."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows

TALLY = np.dtype(
    [
        ("worker", "<u8"),
        ("jobs", "<f4"),
        ("sum", "<f4"),
        ("weight", "<f4"),  # its reports, and so the variance of `sum` if shards were dealt at random
        ("squares", "<f4"),  # each job's sum * sum / weight
        ("skew", "<f4"),  # each job's weight * the size of the skewness of its scores
    ]
)
MIN_WORKERS = 3  # of two that differ, either may be the sound one


def tally_of(
    worker: NDArray[np.uint64],
    score: NDArray[np.float64],
    group: NDArray[np.int64] | None = None,
    doubted: NDArray[np.uint64] | None = None,
) -> Rows:
    """One job's tally. The first three have a value for each report, and worker key 0 is anonymous.

    A score is replaced by its rank, which one absurd report cannot swamp. The ranks are then scaled to a
    variance of 1 in each group, and to a mean of 0 among its workers that are not `doubted`.

    >>> tally_of(np.array([7, 8, 9], np.uint64), np.array([0.1, 0.5, 1e9]))["sum"].round(1)
    array([-1.2,  0. ,  1.2], dtype=float32)
    """
    keys, author = np.unique(worker, return_inverse=True)
    if np.count_nonzero(keys) < MIN_WORKERS:
        return np.zeros(0, TALLY)
    _, level, ties = np.unique(score, return_inverse=True, return_counts=True)
    rank = (ties.cumsum() - ties / 2)[level]
    group = np.zeros(len(rank), np.int64) if group is None else group
    is_sound = np.ones(len(rank)) if doubted is None else 1.0 - np.isin(keys, doubted)[author]

    def mean_by_group(values: NDArray[np.float64], counts: NDArray[np.number]) -> NDArray[np.float64]:
        means: NDArray[np.float64] = np.bincount(group, values) / np.maximum(counts, 1.0)
        return means

    sound, sizes = np.bincount(group, is_sound), np.bincount(group)
    rank -= mean_by_group(rank * is_sound, sound)[group]
    variance = mean_by_group(rank * rank, sizes) - np.square(mean_by_group(rank, sizes))
    tells = (variance > 1e-6) & (sound > 0)
    z = rank * (tells / np.sqrt(np.maximum(variance, 1e-6)))[group]

    reports = np.bincount(author, tells[group])
    return tally_from(keys, np.bincount(author, z), reports, abs((z * z * z).sum()) / max(reports.sum(), 1))


def tally_from(keys: NDArray[np.uint64], sums: NDArray[Any], weights: NDArray[Any], skew: float) -> Rows:
    """One job's tally, from each worker's sum and its variance, and the size of the scores' skewness."""
    tally = np.empty(len(keys), TALLY)
    tally["worker"], tally["sum"], tally["weight"], tally["jobs"] = keys, sums, weights, 1
    tally["squares"], tally["skew"] = sums * sums / np.where(weights > 0, weights, 1), weights * skew
    return tally.compress((keys != 0) & (weights > 0))


def as_one_job(tallies: Sequence[Rows]) -> Rows:
    """One tally for several parts of one job."""
    if len(tallies) == 1:
        return tallies[0]
    total = added(tallies)
    total["jobs"], total["squares"] = 1, total["sum"] * total["sum"] / total["weight"]
    return total


def added(tallies: Sequence[Rows]) -> Rows:
    """One tally for all of their jobs, with a row for each worker, in the order of the keys."""
    if len(tallies) == 1:
        return tallies[0]
    rows = np.frombuffer(b"".join(one.tobytes() for one in tallies), TALLY)
    keys, author = np.unique(rows["worker"], return_inverse=True)
    total = np.empty(len(keys), TALLY)
    total["worker"] = keys
    for column in (TALLY.names or ())[1:]:
        total[column] = np.bincount(author, rows[column])
    return total
