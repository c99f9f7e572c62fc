"""Results and reports as the archive stores them, and as repair and backups carry them."""

import sys
import threading
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from clippool.protocol.reports.joining import Joiner
from clippool.protocol.reports.names import Introductions
from clippool.protocol.reports.packing import pack_slice, unpack_slice
from clippool.protocol.reports.values import SLICE_BYTES, Closed, Reports
from clippool.storage.old_rows import have_digest

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

MAX_PLAIN_RESULT_BYTES = 4000  # below this, a decompressor costs more to set up than all the rest of a read
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
RESULT_LEVEL = 1
REPORTS_LEVEL = -5  # the fastest that still finds the repeats

_encode = msgspec.msgpack.encode
_decode_closed = msgspec.msgpack.Decoder(Closed).decode
_decode_slices = msgspec.msgpack.Decoder(tuple[int, list[memoryview]]).decode


class _Compressors(threading.local):
    """Each thread's compressors. They are reused, since making one costs as much as using it."""

    def __init__(self) -> None:
        self.by_level = {level: zstd.ZstdCompressor(level) for level in (RESULT_LEVEL, REPORTS_LEVEL)}

    def compress(self, data: bytes, level: int) -> bytes:
        return self.by_level[level].compress(data, zstd.ZstdCompressor.FLUSH_FRAME)


_compress = _Compressors().compress


def decompress(data: bytes) -> bytes:
    """Data that was not compressed is returned as it is."""
    return zstd.decompress(data) if data.startswith(ZSTD_MAGIC) else data


def pack_closed(closed: Closed) -> bytes:
    return _packed_result(_encode(closed))


def packings(closed: Closed) -> Iterator[bytes]:
    """As this release packs it, and then as earlier ones did, which lacked its last fields."""
    fields = msgspec.msgpack.decode(_encode(closed))
    with suppress(msgspec.ValidationError):
        while _decode_closed(plain := _encode(fields)) == closed:
            yield _packed_result(plain)
            fields.popitem()


def _packed_result(plain: bytes) -> bytes:
    return _compress(plain, RESULT_LEVEL) if len(plain) > MAX_PLAIN_RESULT_BYTES else plain


def unpack_closed(packed: bytes) -> Closed:
    return _decode_closed(decompress(packed))


def pack_reports(reports: Reports, *, with_stamps: bool = False) -> bytes:
    """A large set is a list of slices, since one long copy would hold the GIL."""
    return join_slices(len(reports.rows), pack_slices(reports, with_stamps=with_stamps))


def pack_slices(reports: Reports, *, with_stamps: bool) -> list[bytes]:
    parts = _slices_of_rows(reports, with_stamps)
    if reports.size_bytes <= SLICE_BYTES:
        parts = iter([replace(next(parts), draws=reports.draws.whole())])
    elif reports.draws.count:
        parts = chain(parts, _slices_of_draws(reports))
    return [pack_slice(part, lambda data: _compress(data, REPORTS_LEVEL)) for part in parts]


def _slices_of_rows(reports: Reports, with_stamps: bool) -> Iterator[Reports]:
    """At least one."""
    names, left = Introductions(reports.names), len(reports.rows)
    if not left:
        yield Reports(b"", names.rest(), reports.metrics)
    for part in reports.runs(reports.rows_in(SLICE_BYTES)):
        left -= len(part.rows)
        named = names.for_next(part.array["worker"]) if left else names.rest()
        yield replace(part, names=named, stamps=part.stamps if with_stamps else b"")


def _slices_of_draws(reports: Reports) -> Iterator[Reports]:
    for at, draws in enumerate(reports.draws.slices(SLICE_BYTES)):
        yield Reports(metrics=reports.metrics, draws=replace(draws, runners={}) if at else draws)


def join_slices(rows_bytes: int, slices: list[bytes]) -> bytes:
    return slices[0] if len(slices) == 1 else _encode((rows_bytes, slices))


def split_slices(packed: bytes) -> list[memoryview]:
    return [memoryview(packed)] if is_one_slice(packed) else _decode_slices(packed)[1]


def is_one_slice(packed: bytes) -> bool:
    return packed.startswith(ZSTD_MAGIC)


def unpack_reports(packed: bytes) -> Reports:
    if is_one_slice(packed):
        return unpack_slice(packed)
    size, slices = _decode_slices(packed)
    joiner = Joiner(size)
    for part in slices:
        joiner.add(unpack_slice(part))
    return joiner.whole()


class PackedJob(NamedTuple):
    """All that is kept of a job."""

    closed: bytes
    counted: bytes | None
    late: bytes | None


class CheckedJob(NamedTuple):
    closed: Closed
    packed: PackedJob  # without any reports that failed their check
    lacks_late: bool = False  # in a backup: it may have had late reports that are not in `packed`
    late_tags: tuple[int, ...] = ()  # the digests that replicas had of its late reports


def checked(packed: PackedJob) -> CheckedJob:
    closed = unpack_closed(packed.closed)
    if packed.counted and not have_digest(unpack_reports(packed.counted), closed.digest):
        packed = packed._replace(counted=None)
    return CheckedJob(closed, packed)
