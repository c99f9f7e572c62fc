"""Whether several passes over the same tasks score too differently to be rollouts of one model."""

from typing import NamedTuple

import numpy as np

from clippool.formats.table import Floats, Ints, combined, first_rows

MIN_TASKS = 5  # fewer may just have run at one time
MOST = 0.9  # of tasks. The others may have lost or gained a row
_DEVIATIONS = 3.3  # chance passes it in about 0.05% of files


class Pass(NamedTuple):
    first_row: int
    mean: float


def are_even(task: Ints, turn: Ints) -> bool:
    """Whether nearly all tasks have the same number of rows in each pass that has them.

    If not, the rows may have been sorted into those by their outcomes, or by when they ended.
    """
    sizes = np.bincount(combined(task, turn))
    return bool(len(sizes) and np.bincount(sizes).max() >= MOST * len(sizes))


def differ(task: Ints, turn: Ints, scores: Floats) -> tuple[Pass, Pass] | None:
    """The worst and the best pass, if they differ beyond chance. Each row has a task, a pass and a score.

    This is Cochran's Q test. If a task's passes are alike, any order of their means is as likely. Each pass
    then has a sum of deviations from its tasks' means whose variance is the sum of those tasks' variances.
    """
    rows = np.flatnonzero(~np.isnan(scores))
    if not len(rows):
        return None
    cell = combined(task[rows], turn[rows])
    firsts, means = rows[first_rows(cell)], np.bincount(cell, scores[rows]) / np.bincount(cell)
    task, turn = combined(task[firsts]), combined(turn[firsts])
    counts = np.bincount(task)
    deviations = means - (np.bincount(task, means) / counts)[task]
    deviations[np.abs(deviations) <= 1e-12 * np.abs(means)] = 0  # rounding
    variances = np.bincount(turn, (np.bincount(task, deviations**2) / counts)[task])
    shared = np.bincount(turn, counts[task] > 1)
    tested = np.flatnonzero((shared >= MIN_TASKS) & (variances > 0))
    if len(tested) < 2:
        return None
    sums = np.bincount(turn, deviations)[tested]
    spread = 2 / (9 * (len(tested) - 1))  # of the cube root, which is nearly normal (Wilson and Hilferty)
    if np.cbrt(np.mean(sums**2 / variances[tested])) <= 1 - spread + _DEVIATIONS * np.sqrt(spread):
        return None
    ranked = tested[np.argsort(sums / shared[tested])]
    worst, best = (
        Pass(int(firsts[turn == at].min()), float(means[turn == at].mean())) for at in ranked[[0, -1]]
    )
    return worst, best
