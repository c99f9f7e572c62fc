"""Slices of reports, compressed by column, since most columns are constant and then cost nothing."""

import sys
from collections.abc import Callable

import msgspec
import numpy as np

from clippool.protocol.reports.values import Reports, row_dtype

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_decode = msgspec.msgpack.Decoder(Reports).decode


def pack_slice(part: Reports, compress: Callable[[bytes], bytes] = zstd.compress) -> bytes:
    words = np.frombuffer(part.rows, np.uint64).reshape(-1, row_dtype(part.metrics).itemsize // 8)
    return compress(msgspec.msgpack.encode(msgspec.structs.replace(part, rows=words.T.tobytes())))


def unpack_slice(packed: bytes | memoryview) -> Reports:
    stored = _decode(zstd.decompress(packed))
    columns = np.frombuffer(stored.rows, np.uint64).reshape(row_dtype(stored.metrics).itemsize // 8, -1)
    return Reports(columns.T.tobytes(), stored.names, stored.metrics, stored.stamps)
