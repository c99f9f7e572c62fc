"""The log's compression: a mark, the length, a bit for each 4-byte word, and the words that are not zero.

A third of a packed report is zeros, and the rest is nearly random. So this saves about what zstd's fastest
levels do, in a fifth of the time: see journal/330.
"""

import struct

import numpy as np

from clippool.storage._sparse import without_zeros

MARK = b"\xff\xff\xff\xff"
_HEAD = struct.Struct("<4sI")
_GROUP_BYTES = 32


def compress(data: bytes) -> bytes:
    """Data that would not shrink is returned as it is. It must not start with `MARK`.

    >>> len(packed := compress(b"abcd" + bytes(96))), decompress(packed) == b"abcd" + bytes(96)
    (16, True)
    """
    return min(data, without_zeros(_HEAD.pack(MARK, len(data)), data), key=len)


def decompress(data: bytes) -> bytes:
    if not data.startswith(MARK):
        return data
    size = _HEAD.unpack_from(data)[1]
    bitmap = np.frombuffer(data, np.uint8, -(-size // _GROUP_BYTES), _HEAD.size)
    is_kept = np.unpackbits(bitmap, bitorder="little").view(bool)
    words = np.zeros(len(is_kept), np.uint32)
    words[is_kept.nonzero()[0]] = np.frombuffer(data, np.uint32, offset=_HEAD.size + len(bitmap))
    return words.view(np.uint8)[:size].tobytes()
