"""Slices of reports, compressed by column, since most columns are constant and then cost nothing."""

import sys
from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace

from clippool.model.draws import DRAW
from clippool.protocol.reports.values import Reports, row_dtype

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_decode = msgspec.msgpack.Decoder(Reports).decode


def _transposed(data: bytes, word_bytes: int, shape: tuple[int, int]) -> bytes:
    return data and np.frombuffer(data, f"u{word_bytes}").reshape(shape).T.tobytes()


def _turned(part: Reports, shape: Callable[[int], tuple[int, int]]) -> Reports:
    """`shape` gives that of a matrix from the words in each of its rows."""
    rows, draws = _transposed(part.rows, 8, shape(row_dtype(part.metrics).itemsize // 8)), part.draws
    if draws.rows:
        scores = _transposed(draws.scores, 8, shape(draws.metrics))
        draws = replace(draws, rows=_transposed(draws.rows, 4, shape(DRAW.itemsize // 4)), scores=scores)
    return replace(part, rows=rows, draws=draws)


def pack_slice(part: Reports, compress: Callable[[bytes], bytes] = zstd.compress) -> bytes:
    return compress(msgspec.msgpack.encode(_turned(part, lambda words: (-1, words))))


def unpack_slice(packed: bytes | memoryview) -> Reports:
    return _turned(_decode(zstd.decompress(packed)), lambda words: (words, -1))
