"""How much of a job has a score. Each metric has its own scores, and so its own coverage.

`n` has a row for each report and a column for each metric. A report's `unscored` counts the rollouts that
have no score for the job's first metric, which is in the column `first`.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.spec import Spec


def required_column(spec: Spec, accepted_in_format: int) -> int:
    """The column, in the order of names, that each report must have a score in; -1 if any will do.

    Nodes of format 2 cannot pool without the first metric, so jobs accepted while any remained require it.
    """
    if not spec.metrics:
        return 0
    return spec.metric_names.index(next(iter(spec.metrics))) if accepted_in_format < 3 else -1


def with_plan(n: NDArray[Any], unscored: NDArray[Any], planned: int | None, first: int = 0) -> NDArray[Any]:
    """Each report's `unscored`, with the rollouts that it lacks of a `Spec.planned_rollouts`.

    >>> with_plan(np.array([[20], [1], [15], [30]]), np.array([0, 0, 2, 1]), 20).tolist()
    [0, 19, 5, 1]
    """
    if not planned:
        return unscored
    padded: NDArray[Any] = np.maximum(unscored, np.fmax(planned - n[:, first], 0).astype(unscored.dtype))
    return padded


def rollouts_run(n: NDArray[Any], unscored: NDArray[Any], first: int = 0) -> NDArray[np.float64]:
    """Each report's rollouts, scored or not."""
    run: NDArray[np.float64] = np.maximum(n[:, first].astype(float) + unscored, n.max(axis=1, initial=0))
    return run


def unscored_by_metric(n: NDArray[Any], unscored: NDArray[Any], first: int = 0) -> NDArray[np.float64]:
    """Each report's rollouts with no score for each metric.

    >>> unscored_by_metric(np.array([[4, 2], [0, 3], [1, 2]]), np.array([0, 3, 3])).tolist()
    [[0.0, 2.0], [3.0, 0.0], [3.0, 2.0]]
    """
    lacking: NDArray[np.float64] = rollouts_run(n, unscored, first)[:, None] - n
    return lacking


def total_unscored(n: NDArray[Any], unscored: NDArray[Any], first: int = 0) -> int:
    """The rollouts with no score for the first metric, also those that only another metric's n shows.

    >>> total_unscored(np.array([[4, 2], [0, 3], [1, 2]]), np.array([1, 0, 0]))
    5
    """
    if n.shape[1] == 1 and not np.count_nonzero(unscored):
        return 0
    n = np.minimum(n, 2.0**62)
    lacking = np.maximum(unscored, n.max(axis=1, initial=0) - n[:, first])
    return int(min(np.sort(lacking).sum(), 2.0**62))


def are_short(n: NDArray[Any], unscored: NDArray[Any], planned: int | None = None) -> NDArray[np.bool_]:
    """Whether each report lacks a score for some metric, of a rollout that it ran or that was `planned`."""
    short: NDArray[np.bool_] = unscored > 0
    if planned:
        short |= n[:, 0] < planned
    return short | (n != n[:, :1]).any(axis=1) if n.shape[1] > 1 else short


def rollout_coverage(n: NDArray[Any], unscored: NDArray[Any] | None, total_shards: int) -> float:
    """One metric's `coverage`, with each report worth only the share of its rollouts that have a score.

    >>> rollout_coverage(np.array([2, 2, 5]), np.array([3, 3, 0]), 4)
    0.45
    """
    if unscored is None or not (short := unscored > 0).any():
        return len(n) / total_shards
    return coverage_less(lost_shares(n[short], unscored[short]), len(n), total_shards)


def lost_shares(n: NDArray[Any], unscored: NDArray[Any]) -> NDArray[np.float64]:
    """The share of each report's rollouts that have no score."""
    shares: NDArray[np.float64] = unscored / np.where(unscored > 0, n.astype(float) + unscored, 1)
    return shares


def coverage_less(shares: NDArray[np.float64], reports: int, total_shards: int) -> float:
    """The coverage of so many reports, if those that lack some score have these `lost_shares`."""
    if not len(shares):
        return reports / total_shards
    # Sorted first, so that the order of the reports cannot tip a job across its minimum.
    return round(float(reports - np.sort(shares).cumsum()[-1]) / total_shards, 12)


def metric_coverages(
    n: NDArray[Any], unscored: NDArray[Any], total_shards: int, first: int = 0
) -> list[float]:
    """`rollout_coverage` for each column. A job is final only if every one reaches `min_coverage`."""
    lacking = unscored_by_metric(n, unscored, first)
    return [rollout_coverage(own, lost, total_shards) for own, lost in zip(n.T, lacking.T, strict=True)]
