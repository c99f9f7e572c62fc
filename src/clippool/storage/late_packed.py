"""Works on packed late reports a slice at a time, so that a backup never unpacks all of a large job's.

A large job's slices are in no order, and may repeat a row. Whoever stores them ranks them.
"""

from collections.abc import Iterable, Iterator
from itertools import islice

import numpy as np

from clippool.model.provenance import Source
from clippool.protocol.reports import values
from clippool.protocol.reports.late import ranked, stamps_of, where
from clippool.protocol.reports.packing import unpack_slice
from clippool.protocol.reports.values import Reports
from clippool.storage import late_parts
from clippool.storage.encoding import (
    is_one_slice,
    join_slices,
    pack_reports,
    pack_slices,
    split_slices,
    unpack_reports,
)
from clippool.storage.late_seen import Seen
from clippool.storage.late_tags import stamped


def pack_pieces(pieces: Iterable[Reports]) -> bytes:
    """Small neighbours share a slice. They come newest first, as a chain is read."""
    slices, run, run_bytes, size = list[bytes](), list[Reports](), 0, 0

    def end_run() -> int:
        slices.extend(pack_slices(joined := ranked(run[::-1]), with_stamps=True))
        run.clear()
        return len(joined.rows)

    for piece in pieces:
        if run and run_bytes + len(piece.rows) > values.SLICE_BYTES:
            size, run_bytes = size + end_run(), 0
        run.append(piece)
        run_bytes += len(piece.rows)
    return join_slices(size + end_run(), slices)


def _pieces(packed: bytes) -> Iterator[Reports]:
    return map(unpack_slice, split_slices(packed))


def _hashed(packed: bytes) -> Seen:
    return Seen(*map(np.concatenate, zip(*map(Seen.unsorted, _pieces(packed)), strict=True)))


def earliest_in(packed: bytes) -> int | None:
    """The earliest stamp, if it has any rows."""
    return min((int(stamps_of([one]).min()) for one in _pieces(packed) if one.rows), default=None)


def pages_of(packed: bytes) -> Iterator[Reports]:
    """Its rows, a few slices at a time, each with their sources."""
    names, pieces = dict[int, Source](), _pieces(packed)
    while page := list(islice(pieces, late_parts.PAGE_SLICES)):
        for piece in page:
            names |= piece.names
        rows, stamps = b"".join(one.rows for one in page), stamps_of(page).tobytes()
        joined = Reports(rows, names, page[0].metrics, stamps)
        del page
        yield where(joined, np.ones(len(joined.array), bool))


def tag_in(packed: bytes) -> int:
    """The tag that its rows have once they are ranked."""
    seen = Seen().plus(_hashed(packed))[0] if packed else Seen()
    return int(stamped(seen.hashes, seen.stamps).sum())


def union(one: bytes | None, other: bytes | None) -> bytes | None:
    if not one or not other or one == other:
        return one or other
    if is_one_slice(one) and is_one_slice(other):
        return pack_reports(ranked([unpack_reports(one), unpack_reports(other)]), with_stamps=True)
    is_new = np.zeros(len((offered := _hashed(other)).hashes), bool)
    is_new[_hashed(one).plus(offered)[1]] = True

    def pieces() -> Iterator[Reports]:
        names, at = dict[int, Source](), 0  # a slice leaves out the sources that an earlier one has named
        for is_other, packed in enumerate((one, other)):
            for piece in _pieces(packed):
                names |= piece.names
                count = len(piece.array)
                is_kept = is_new[at : at + count] if is_other else np.ones(count, bool)
                at += count * is_other
                yield where(Reports(piece.rows, names, piece.metrics, piece.stamps), is_kept)

    return pack_pieces(pieces())
