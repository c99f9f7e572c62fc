"""Results and reports as the archive stores them, and as repair and backups carry them."""

import io
import sys
import threading
from typing import NamedTuple

import msgspec
import numpy as np

from clippool.protocol.values import SLICE_BYTES, Closed, Reports, row_dtype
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
_decode_reports = msgspec.msgpack.Decoder(Reports).decode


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
    plain = _encode(closed)
    return _compress(plain, RESULT_LEVEL) if len(plain) > MAX_PLAIN_RESULT_BYTES else plain


def unpack_closed(packed: bytes) -> Closed:
    return _decode_closed(decompress(packed))


def pack_reports(reports: Reports, *, with_stamps: bool = False) -> bytes:
    """Packs column by column, since most columns are constant and compress at almost no cost.

    A large set is a list of such slices, since one long copy would hold the GIL.
    """
    size = row_dtype(reports.metrics).itemsize
    words, step = np.frombuffer(reports.rows, np.uint64).reshape(-1, size // 8), SLICE_BYTES // size
    slices = []
    for at in range(0, len(words) or 1, step):
        stamps = reports.stamps[8 * at : 8 * (at + step)] if with_stamps else b""
        part = Reports(
            words[at : at + step].T.tobytes(), {} if at else reports.names, reports.metrics, stamps
        )
        slices.append(_compress(_encode(part), REPORTS_LEVEL))
    return slices[0] if len(slices) == 1 else _encode((len(reports.rows), slices))


def is_one_slice(packed: bytes) -> bool:
    return packed.startswith(ZSTD_MAGIC)


def unpack_reports(packed: bytes) -> Reports:
    if is_one_slice(packed):
        return _unpack_slice(packed)
    size, slices = msgspec.msgpack.decode(packed, type=tuple[int, list[memoryview]])
    rows, names, stamps = io.BytesIO(bytes(size)), dict[int, str](), []
    for part in map(_unpack_slice, slices):
        rows.write(part.rows)
        names |= part.names
        stamps.append(part.stamps)
    return Reports(rows.getvalue(), names, part.metrics, b"".join(stamps))


def _unpack_slice(packed: bytes | memoryview) -> Reports:
    stored = _decode_reports(zstd.decompress(packed))
    columns = np.frombuffer(stored.rows, np.uint64).reshape(row_dtype(stored.metrics).itemsize // 8, -1)
    return Reports(columns.T.tobytes(), stored.names, stored.metrics, stored.stamps)


class PackedJob(NamedTuple):
    """All that is kept of a job."""

    closed: bytes
    counted: bytes | None
    late: bytes | None


class CheckedJob(NamedTuple):
    closed: Closed
    packed: PackedJob  # without any reports that failed their check


def checked(packed: PackedJob) -> CheckedJob:
    closed = unpack_closed(packed.closed)
    if packed.counted and not have_digest(unpack_reports(packed.counted), closed.digest):
        packed = packed._replace(counted=None)
    return CheckedJob(closed, packed)
