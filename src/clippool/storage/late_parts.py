"""A large job's late reports are compared and copied in parts, so that nobody holds them all for that.

A part is the rows of `PART_CELLS` neighbouring cells. Its digest is like a chain's tag: the sum of a hash
of each different row, with its earliest stamp.
"""

from collections.abc import Collection, Iterator

import msgspec
import numpy as np

from clippool.protocol.reports import values
from clippool.protocol.reports.late import stamps_of, where
from clippool.protocol.reports.values import Reports
from clippool.storage.late_seen import Seen
from clippool.storage.late_tags import stamped

PART_CELLS = 1024  # replicas must agree on it
PAGE_SLICES = 16  # of rows in one page of parts. Each page takes a pass over the donor's chain

Digests = dict[int, int]  # by part, for those that have rows


def is_large(size_bytes: int) -> bool:
    """Whether late reports of this size are worth comparing by part."""
    return size_bytes > values.SLICE_BYTES // 2


def digests_of(seen: Seen) -> Digests:
    parts = seen.shards // PART_CELLS
    sums = np.zeros(len(counts := np.bincount(parts)), np.uint64)
    np.add.at(sums, parts, stamped(seen.hashes, seen.stamps))
    return dict(zip(counts.nonzero()[0].tolist(), sums[counts > 0].tolist(), strict=True))


def digests_in(late: Reports) -> Digests:
    return digests_of(Seen.of(late))


def of_parts(late: Reports, parts: Collection[int]) -> Reports:
    return where(late, np.isin(late.array["shard"] // PART_CELLS, list(parts)))


class EarlyLast:
    """Holds back the rows from before `before_ns`, to be stored together after all the others.

    Any one of them tells a reader that a restored job has all of its backup's. See `late.are_awaited`.
    """

    def __init__(self, before_ns: int) -> None:
        self._before_ns, self.held = before_ns, list[Reports]()

    def rest_of(self, page: Reports) -> Reports:
        if not (is_early := stamps_of([page]) < self._before_ns).any():
            return page
        self.held.append(where(page, is_early))
        return where(page, ~is_early)


class Outline(msgspec.Struct):
    """What a donor says of a large chain that has no hole, in place of its rows."""

    closed_ms: int
    tag: int  # of its newest record. Parts are read as they were then, whatever has come since
    digests: Digests
    part_bytes: list[int]  # about how large each part is
    before_ns: int = 0  # if its job came from a backup, as in `EarlyLast`

    @classmethod
    def of(cls, closed_ms: int, tag: int, seen: Seen, row_bytes: int) -> "Outline":
        sizes = np.bincount(seen.shards // PART_CELLS) * row_bytes
        return cls(closed_ms, tag, digests_of(seen), sizes.tolist())

    def pages(self, held: Digests) -> Iterator[Digests]:
        """The parts to fetch, a few at a time."""
        page, size = Digests(), 0
        for part, digest in sorted(self.digests.items() - held.items()):
            page[part] = digest
            if (size := size + self.part_bytes[part]) >= PAGE_SLICES * values.SLICE_BYTES:
                yield page
                page, size = {}, 0
        if page:
            yield page
