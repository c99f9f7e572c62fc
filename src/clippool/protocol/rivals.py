"""Which of a shard's reports counts: the one with the lowest attempt, and then the earliest stamp."""

import numpy as np
from numpy.typing import NDArray

from clippool.protocol.names import distinct
from clippool.protocol.values import CONFLICTING

Cells = NDArray[np.void]  # with no fields, since numpy copies such items far faster


def differ(ones: Cells, others: Cells) -> NDArray[np.bool_]:
    """For each pair of reports, whether they conflict."""
    differs: NDArray[np.bool_] = (ones["values"] != others["values"]).any(axis=(1, 2))
    differs |= ones["unscored"] != others["unscored"]
    return differs


def resolve(held: Cells, dtype: np.dtype[np.void], duplicates: Cells, bases: NDArray[np.int64] | int) -> None:
    """Keep the winning report of each duplicated shard. `bases` is where each one's table starts."""
    wanted = duplicates.view(dtype)["row"]["shard"].astype(np.int64) + bases
    contested = distinct(wanted)
    cells, places = (
        np.concatenate([held.take(contested), duplicates]),
        np.concatenate([contested, wanted]),
    )
    rows, stamps = cells.view(dtype)["row"], cells.view(dtype)["stamp"]
    order = np.lexsort((stamps, rows["attempt"] & (CONFLICTING - 1), places))
    cells, places = cells.take(order), places.take(order)
    rows, starts = cells.view(dtype)["row"], places.searchsorted(contested)
    winners = cells.take(starts)
    beaten_by = winners.take(contested.searchsorted(places)).view(dtype)["row"]
    differs = differ(rows, beaten_by) | (rows["attempt"] >= CONFLICTING)
    winners.view(dtype)["row"]["attempt"][np.logical_or.reduceat(differs, starts)] |= CONFLICTING
    held[contested] = winners
