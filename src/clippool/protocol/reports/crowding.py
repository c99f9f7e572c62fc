"""Bounds a closed job's late reports, since a reducer reads them whole.

A replica never refuses one, since another might keep it. It tells the sender which of the job's shards are
full. That refuses further reports for them before any replica has seen them, so a refusal has no effect.
The same goes for reports with long lists, once those of the job take too many bytes. A report that the job
already has is let through. See `reducer.past_limits`.
"""

from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.provenance import Source
from clippool.model.rows import Rows
from clippool.protocol.reports.bulk import BULKY_BYTES, bulk_of, unforeseen_bytes

MAX_RIVALS = 100_000  # of one job: its different late reports, less one for each shard that has any
KEPT_FOR_EACH_SHARD = 4  # however many rivals its job has
MAX_BULK_BYTES = limits.MAX_JOB_DRAWS_BYTES  # of one job's late reports, by `late_bulk_of`
UNFORESEEN_WEIGHT = 6  # a reader holds each lost draw as an object, from each of three replicas
NO_BULK = np.uint32(
    2**32 - 1
).tobytes()  # ends a job's full shards if it takes no bulky report. No cell is that
MAX_CROWDED_JOBS = 1000  # that a sender remembers

FULL = (
    f"shard: its job is closed, and has over {MAX_RIVALS:,} late reports that repeat a shard with other "
    "contents, so this shard takes no more. Is a worker looping?"
)
TOO_BULKY = (
    "its job is closed, and the lists in its late reports fill the room for them, so it takes no more with "
    f"over {BULKY_BYTES:,} bytes of scores, lost draws or other workers. Is a worker looping?"
)
REFUSALS = FULL, TOO_BULKY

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


def late_bulk_of(sources: Iterable[Source]) -> int:
    return sum(bulk + UNFORESEEN_WEIGHT * unforeseen_bytes(one) for one in sources if (bulk := bulk_of(one)))


def take_no_bulk(crowded: Crowded, rows: Rows) -> NDArray[np.bool_]:
    keys = [key for key in crowded.keys() & set(rows["job"].tolist()) if crowded[key].endswith(NO_BULK)]
    return np.isin(rows["job"], np.array(keys, np.uint64))


def news_for(crowded: Crowded, rows: Rows, *, has_bulk: bool) -> dict[int, bytes]:
    """What the sender of these rows does not seem to know."""
    are_past = are_full(crowded, rows) | (has_bulk and take_no_bulk(crowded, rows))
    return {key: crowded[key] for key in set(rows["job"][are_past].tolist())}


def learn(crowded: dict[int, bytes], news: Crowded) -> None:
    crowded.update(news)
    for key in list(crowded)[:-MAX_CROWDED_JOBS]:
        del crowded[key]
