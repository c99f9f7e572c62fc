"""The format of the log's segments: one block for each group commit, written onto zeros.

A block is a header, its payload, and a byte of ones. The payload is records, each after its length. A block
is written only once the one before it is durable, so only the last can be torn. A disk tears between sectors,
and leaves the missing ones zero. So a bad last block with no such sector is damage, like any other bad block.
"""

import struct
from dataclasses import dataclass, field

from google_crc32c import value as crc32c

from clippool.storage.folder import LaterFormat
from clippool.wire.frames import LENGTH

FORMAT = 2
MAGIC = b"\xc1\x1bPL"
END = b"\xff"
SECTOR_BYTES = 512

# Every format keeps this header, so that an earlier release can tell a later one's block from damage.
# The magic, the format, whether it ends the segment, the oldest segment needed, the payload's size and CRC.
_FIELDS = struct.Struct("<4sB?III")
_PLACE = struct.Struct("<IQ")  # under the header's checksum, so a block's image inside a record is no block
HEADER_BYTES = _FIELDS.size + 4
OVERHEAD_BYTES = HEADER_BYTES + len(END)


def _check(fields: bytes, segment: int, at: int) -> bytes:
    return LENGTH.pack(crc32c(fields + _PLACE.pack(segment, at)))


def header(segment: int, at: int, oldest: int, payload: bytes, *, is_last: bool = False) -> bytes:
    fields = _FIELDS.pack(MAGIC, FORMAT, is_last, oldest, len(payload), crc32c(payload))
    return fields + _check(fields, segment, at)


@dataclass
class Contents:
    records: list[bytes] = field(default_factory=list)
    end: int = 0  # of the last good block
    oldest: int = 0  # the oldest segment that the log needed then
    is_ended: bool = False  # so a later segment exists
    is_damaged: bool = False


def read_segment(segment: int, data: bytes) -> Contents:
    found, at = Contents(), data.find(MAGIC)
    while at >= 0 and not found.is_ended:
        fields = _fields(segment, data, at)
        payload = data[at + HEADER_BYTES : at + HEADER_BYTES + fields[2]] if fields else b""
        if not fields or len(payload) < fields[2] or crc32c(payload) != fields[3]:
            at = data.find(MAGIC, at + 1)
            continue
        found.is_damaged |= at != found.end
        found.is_ended, found.oldest = bool(fields[0]), max(found.oldest, fields[1])
        found.end = at + OVERHEAD_BYTES + len(payload)
        start = 0
        while start < len(payload):
            (length,) = LENGTH.unpack_from(payload, start)
            found.records.append(payload[start + 4 : start + 4 + length])
            start += 4 + length
        at = data.find(MAGIC, found.end)
    found.is_damaged |= bool(data) and not found.is_ended and not _is_torn_or_unused(segment, data, found.end)
    return found


def _fields(segment: int, data: bytes, at: int) -> list[int] | None:
    fields, check = data[at : at + _FIELDS.size], data[at + _FIELDS.size : at + HEADER_BYTES]
    if check != _check(fields, segment, at):
        return None
    _, version, *rest = _FIELDS.unpack(fields)
    if version != FORMAT:
        raise LaterFormat(f"segment {segment} of the log", version)
    return rest


def _is_torn_or_unused(segment: int, data: bytes, at: int) -> bool:
    fields = _fields(segment, data, at)
    end = at + (OVERHEAD_BYTES + fields[2] if fields else HEADER_BYTES)
    if end > len(data):  # a segment's space is reserved before it is used
        return False
    if data.count(0, at, at + HEADER_BYTES) >= HEADER_BYTES - 1:  # unused, but for a stray bit at most
        return True
    sectors = range(at - at % SECTOR_BYTES, end, SECTOR_BYTES)
    return any(not data[max(start, at) : start + SECTOR_BYTES].strip(b"\0") for start in sectors)
