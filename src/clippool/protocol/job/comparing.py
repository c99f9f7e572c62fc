"""Tells another replica all that a table holds, by sending only the reports that it lacks.

Two replicas of a job nearly always hold the same report wherever both have one. A checksum of those shards
shows whether they do. If not, the requester asks again with hints (a hash of each block), which find the
blocks that differ, and the checksum covers the rest. If that fails too, it asks for every report.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.protocol.messages import Overlap
from clippool.protocol.reports.names import Names
from clippool.protocol.reports.tables import WHOLE, Table
from clippool.protocol.reports.values import Reports

HINT_SHARDS = 16
_MIX = np.uint64(0x9E3779B97F4A7C15)


def to_bitmap(seen: NDArray[np.bool_]) -> bytes:
    return np.packbits(seen).tobytes()


def from_bitmap(bitmap: bytes, shards: int) -> NDArray[np.bool_]:
    """An empty bitmap means no shards."""
    return np.unpackbits(np.frombuffer(bitmap or b"\0", np.uint8), count=shards).view(bool)


def overlap(table: Table, have: bytes, part: slice = WHOLE) -> Overlap | None:
    """A checksum in place of the part's reports whose shards are in the bitmap `have`."""
    shared = np.zeros(table.shards, bool)
    shared[part] = table.seen()[part] & from_bitmap(have, table.shards)[part]
    return Overlap(to_bitmap(shared), table.checksum(shared)) if shared.any() else None


def holds(table: Table, theirs: Overlap | None) -> bool:
    """Whether merging the reports that were left out would change nothing."""
    return not theirs or table.checksum(from_bitmap(theirs.shards, table.shards)) == theirs.checksum


def hints(table: Table, shards: NDArray[np.bool_]) -> bytes:
    """A weak hash of each block of those shards' reports. A collision costs only a round trip."""
    weights = np.full(table.tables.dtype.itemsize // 8, _MIX).cumprod()
    hashes = np.concatenate([table.words(shards, part) @ weights for part in table.slices()])
    hashes = (hashes ^ (hashes >> np.uint64(32))) * _MIX
    blocks: NDArray[np.uint64] = np.add.reduceat(hashes, np.arange(0, len(hashes), HINT_SHARDS))
    return (blocks >> np.uint64(32)).astype("<u4").tobytes()


def agreeing(table: Table, have: bytes, their_hints: bytes) -> bytes:
    """The shards of that bitmap, less the blocks whose hints differ."""
    shards = from_bitmap(have, table.shards)
    if not their_hints or len(own := hints(table, shards)) != len(their_hints):
        return have
    listed = shards.nonzero()[0]
    shards[listed] = (np.frombuffer(own, "<u4") == np.frombuffer(their_hints, "<u4")).repeat(HINT_SHARDS)[
        : len(listed)
    ]
    return to_bitmap(shards)


def lacked(table: Table, names: Names, have: bytes, given: Reports | None) -> list[Reports]:
    """The reports to send, a slice at a time, to a replica that has the shards in `have`, and sent `given`.

    They include those of ours that beat one of its own.
    """
    wanted = table.seen() & ~from_bitmap(have, table.shards)
    if given and given.rows:
        shards, both = given.array["shard"], np.zeros(table.shards, bool)
        both[shards] = wanted[shards]
        theirs = np.frombuffer(given.rows, np.uint64).reshape(len(given.array), -1)
        wanted[both] = (table.words(both) != theirs[both[shards]]).any(axis=1)
    return [table.copy(names, wanted, part) for part in table.slices_to_copy() if wanted[part].any()]
