"""The format of the log's segments: one block for each group commit.

A block is a header and its payload, in whole sectors. The payload is records, each after its length, and is
mostly compressed. Every sector ends with a stamp that names its segment, since a file is used again for later
segments and is not cleared in between.

A block is written only once the one before it is durable, so only the last can be torn. A disk tears between
sectors, and leaves the missing ones as they were: zero, or with an earlier segment's stamp. So a bad last
block with no such sector is damage, like any other bad block.

In format 2, blocks have no stamps and no compression, end with a byte of ones, and are packed onto zeros.
Formats 3 and 4 have the same layout. A release before 0.16 refuses 4, since it would misread the records.
"""

import mmap
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from google_crc32c import value as crc32c

from clippool.storage import encoding, sparse
from clippool.storage.folder import LaterFormat
from clippool.wire.frames import LENGTH

FORMAT = 4
MAGIC = b"\xc1\x1bPL"
SECTOR_BYTES, STAMP_BYTES = 512, 8
_ROOM_BYTES = SECTOR_BYTES - STAMP_BYTES
_SECTOR = np.dtype([("room", np.void, _ROOM_BYTES), ("stamp", np.void, STAMP_BYTES)])
_END_OF_2 = b"\xff"

# Every format keeps this header, so that an earlier release can tell a later one's block from damage.
_FIELDS = struct.Struct("<4sB?III")
_PLACE = struct.Struct("<IQ")  # part of the header's checksum, so a copy of a block inside a record fails it
HEADER_BYTES = _FIELDS.size + 4


class _Header(NamedTuple):
    magic: bytes
    format: int
    is_last: bool  # it ends the segment
    oldest: int  # the oldest segment needed
    size: int  # of the payload
    checksum: int


def _check(fields: bytes, segment: int, at: int) -> bytes:
    return LENGTH.pack(crc32c(fields + _PLACE.pack(segment, at)))


def _stamp(segment: int) -> bytes:
    number = LENGTH.pack(segment)
    return number + LENGTH.pack(crc32c(number))


def payload_of(records: bytes, format: int) -> bytes:
    """Compressed, if that may save a sector. No record is so long that its length is `sparse.MARK`."""
    is_worth_it = format > 2 and HEADER_BYTES + len(records) > _ROOM_BYTES
    return sparse.compress(records) if is_worth_it else records


def block_bytes(payload_bytes: int, format: int) -> int:
    size = HEADER_BYTES + payload_bytes
    return size + len(_END_OF_2) if format == 2 else -(-size // _ROOM_BYTES) * SECTOR_BYTES


def aligned(size: int) -> memoryview:
    """A zeroed buffer, aligned as O_DIRECT needs."""
    return memoryview(mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE))


class Framer:
    """Makes blocks in an `aligned` buffer, whose stamps are in place already."""

    def __init__(self, segment: int, format: int, buffer: memoryview) -> None:
        self._segment, self._format = segment, format
        self._buffer = buffer
        if format > 2:
            sectors = np.frombuffer(self._buffer, _SECTOR)
            sectors["stamp"], self._rooms = _stamp(segment), sectors["room"]

    def block(
        self, at: int, oldest: int, payload: bytes, *, is_last: bool = False
    ) -> Iterator[bytes | memoryview]:
        """The block, in as many pieces as the buffer needs. Each is valid until the next is made."""
        fields = _FIELDS.pack(MAGIC, self._format, is_last, oldest, len(payload), crc32c(payload))
        head, rest = fields + _check(fields, self._segment, at), memoryview(payload)
        if self._format == 2:
            yield b"".join((head, payload, _END_OF_2))
            return
        while head or rest:
            size = min(len(rest), len(self._rooms) * _ROOM_BYTES - len(head))
            content = b"".join((head, rest[:size], bytes(-(len(head) + size) % _ROOM_BYTES)))
            sectors, head, rest = len(content) // _ROOM_BYTES, b"", rest[size:]
            self._rooms[:sectors] = np.frombuffer(content, self._rooms.dtype)
            yield self._buffer[: sectors * SECTOR_BYTES]


@dataclass
class Contents:
    payloads: list[bytes] = field(default_factory=list)
    format: int = 0  # unknown, if it has no sound header
    end: int = 0  # of the last good block
    oldest: int = 0  # the oldest segment that the log needed then
    is_ended: bool = False  # so a later segment exists
    is_damaged: bool = False


def records_in(payload: bytes) -> list[bytes]:
    """Format 3 also allows zstd."""
    packed, records, at = sparse.decompress(encoding.decompress(payload)), [], 0
    while at < len(packed):
        end = at + LENGTH.size + LENGTH.unpack_from(packed, at)[0]
        records.append(packed[at + LENGTH.size : end])
        at = end
    return records


def read_segment(segment: int, data: bytes) -> Contents:
    found, at = Contents(), data.find(MAGIC)
    while at >= 0 and not found.is_ended:
        if header := _header(segment, data, at):
            found.format = header.format
        if not header or (payload := _payload(data, at, header)) is None:
            at = data.find(MAGIC, at + 1)
            continue
        found.is_damaged |= at != found.end
        found.is_ended, found.oldest = header.is_last, max(found.oldest, header.oldest)
        found.end = at + block_bytes(header.size, header.format)
        found.payloads.append(payload)
        at = data.find(MAGIC, found.end)
    if data and not found.is_ended:
        is_torn_or_unused = _is_torn_or_unused_in_2 if found.format == 2 else _is_torn_or_unused
        found.is_damaged |= not is_torn_or_unused(segment, data, found.end)
    return found


def _header(segment: int, data: bytes, at: int) -> _Header | None:
    fields, check = data[at : at + _FIELDS.size], data[at + _FIELDS.size : at + HEADER_BYTES]
    if check != _check(fields, segment, at):
        return None
    if (header := _Header(*_FIELDS.unpack(fields))).format not in (2, 3, FORMAT):
        raise LaterFormat(f"segment {segment} of the log", header.format)
    return header


def _payload(data: bytes, at: int, header: _Header) -> bytes | None:
    content = data[at : at + (length := block_bytes(header.size, header.format))]
    if len(content) < length:
        return None
    if header.format > 2:
        content = np.frombuffer(content, _SECTOR)["room"].tobytes()
    payload = content[HEADER_BYTES : HEADER_BYTES + header.size]
    return payload if crc32c(payload) == header.checksum else None


def _is_torn_or_unused(segment: int, data: bytes, at: int) -> bool:
    header = _header(segment, data, at)
    end = at + block_bytes(header.size if header else 0, FORMAT)
    return (
        end <= len(data)
        and any(  # a segment's space is reserved before it is used
            _is_unwritten(segment, data[start : start + SECTOR_BYTES])
            for start in range(at, end, SECTOR_BYTES)
        )
    )


def _is_unwritten(segment: int, sector: bytes) -> bool:
    """Whether the sector is zero or has an earlier segment's stamp, allowing for one flipped bit.

    Any two stamps differ in more than two bits.
    """
    if sector.endswith(_stamp(segment)):
        return False
    found = int.from_bytes(sector[-STAMP_BYTES:], "little")
    near = (found ^ 1 << bit >> 1 for bit in range(8 * STAMP_BYTES + 1))
    stamps = (stamp.to_bytes(STAMP_BYTES, "little") for stamp in near)
    return int.from_bytes(sector, "little").bit_count() <= 1 or any(
        (number := LENGTH.unpack_from(stamp)[0]) < segment and stamp == _stamp(number) for stamp in stamps
    )


def _is_torn_or_unused_in_2(segment: int, data: bytes, at: int) -> bool:
    header = _header(segment, data, at)
    end = at + (block_bytes(header.size, 2) if header else HEADER_BYTES)
    if end > len(data):
        return False
    if data.count(0, at, at + HEADER_BYTES) >= HEADER_BYTES - 1:  # unused, but for a stray bit at most
        return True
    sectors = range(at - at % SECTOR_BYTES, end, SECTOR_BYTES)
    return any(not data[max(start, at) : start + SECTOR_BYTES].strip(b"\0") for start in sectors)
