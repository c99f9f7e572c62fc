"""Bounds a closed job's late reports, since a reducer reads them whole.

A replica never refuses one, since another might keep it. It tells the sender which of the job's shards are
full. That refuses further reports for them before any replica has seen them, so a refusal has no effect.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows

MAX_RIVALS = 100_000  # of one job: its different late reports, less one for each shard that has any
KEPT_FOR_EACH_SHARD = 4  # however many rivals its job has
MAX_CROWDED_JOBS = 1000  # that a sender remembers

FULL = (
    f"shard: its job is closed, and has over {MAX_RIVALS:,} late reports that repeat a shard with other "
    "contents, so this shard takes no more. Is a worker looping?"
)

Crowded = Mapping[int, bytes]  # by key, a job's full shards as uint32


def full_shards(shards: NDArray[np.uint32]) -> bytes:
    """`shards` has the shard of each of a job's late reports."""
    if (
        len(shards) <= MAX_RIVALS
        or len(shards) - np.count_nonzero(counts := np.bincount(shards)) <= MAX_RIVALS
    ):
        return b""
    return np.flatnonzero(counts >= KEPT_FOR_EACH_SHARD).astype(np.uint32).tobytes()


def are_full(crowded: Crowded, rows: Rows) -> NDArray[np.bool_]:
    found = np.zeros(len(rows), bool)
    for key in crowded.keys() & set(rows["job"].tolist()):
        found |= (rows["job"] == key) & np.isin(rows["shard"], np.frombuffer(crowded[key], np.uint32))
    return found


def news_for(crowded: Crowded, rows: Rows) -> dict[int, bytes]:
    """What the sender of these rows does not seem to know."""
    return {key: crowded[key] for key in set(rows["job"][are_full(crowded, rows)].tolist())}


def learn(crowded: dict[int, bytes], news: Crowded) -> None:
    crowded.update(news)
    for key in list(crowded)[:-MAX_CROWDED_JOBS]:
        del crowded[key]
