"""Tells another replica all that a table holds, by sending only the reports that it lacks.

Two replicas of a job nearly always hold the same report wherever both have one. A checksum of those shards
shows whether they do. If they do not, the asker asks again and claims to have nothing.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.protocol.messages import Overlap
from clippool.protocol.names import Names
from clippool.protocol.tables import WHOLE, Table
from clippool.protocol.values import Reports


def to_bitmap(seen: NDArray[np.bool_]) -> bytes:
    return np.packbits(seen).tobytes()


def from_bitmap(bitmap: bytes, shards: int) -> NDArray[np.bool_]:
    """No bytes stand for no shards."""
    return np.unpackbits(np.frombuffer(bitmap or b"\0", np.uint8), count=shards).view(bool)


def overlap(table: Table, have: bytes, part: slice = WHOLE) -> Overlap | None:
    """Stands for that part's reports of the shards in that bitmap."""
    shared = np.zeros(table.shards, bool)
    shared[part] = table.seen()[part] & from_bitmap(have, table.shards)[part]
    return Overlap(to_bitmap(shared), table.checksum(shared)) if shared.any() else None


def holds(table: Table, theirs: Overlap | None) -> bool:
    """Whether merging the reports that were left out would change nothing."""
    return not theirs or table.checksum(from_bitmap(theirs.shards, table.shards)) == theirs.checksum


def lacked(table: Table, names: Names, have: bytes, given: Reports | None) -> Reports | None:
    """What a replica lacks that has the shards of that bitmap, and the reports that it gave."""
    wanted = table.seen() & ~from_bitmap(have, table.shards)
    if given:
        wanted[given.array["shard"]] = False
    return table.copy(names, wanted) if wanted.any() else None
