"""Where a job's groups differ in their needs, a worker is compared only with those that could have run them.

A *stratum* is the groups that have the same needs. The arguments here have a value for each report.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.pooling.reports import WITNESSES, Ints, Mask, Reports


def strata_of(reports: Reports, strata: tuple[int, ...]) -> Ints:
    """`strata` is by group, as in `Settings`."""
    return np.array(strata)[reports.groups.present].repeat(reports.groups.counts)


def _cells(stratum: Ints, worker: NDArray[Any]) -> tuple[Ints, Ints]:
    """Numbers each worker's part of each stratum. Returns each part's stratum, and each report's part."""
    keys, cell = np.unique(
        stratum * len(worker) + np.unique(worker, return_inverse=True)[1], return_inverse=True
    )
    return keys // max(len(worker), 1), cell


def have_peers(stratum: Ints, worker: NDArray[Any]) -> Mask:
    """Whether its stratum has enough workers to tell which is the odd one."""
    flags: Mask = np.bincount(_cells(stratum, worker)[0])[stratum] >= WITNESSES
    return flags


def are_unopposed(stratum: Ints, worker: Ints, suspects: Mask) -> Mask:
    """If most of a stratum's workers are suspects, that is how its tasks score, whatever others found."""
    own, cell = _cells(stratum, worker)
    is_suspect = 2 * np.bincount(cell, suspects) > np.bincount(cell)
    flags: Mask = suspects & (2 * np.bincount(own, is_suspect) > np.bincount(own))[stratum]
    return flags
