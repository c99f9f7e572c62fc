"""The format of one segment of a `SegmentStore`: a mark, then records.

The mark is the length that is known to be durable. It is written after the sync, so a bad record before it is
damage, and one after it is a torn write. A record is a header, then its payload. The mark and each header are
stored twice, under checksums of their own, so a record whose payload rots still says whose it was.
"""

import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from google_crc32c import value as crc32c

from clippool.model.rows import Rows
from clippool.storage.folder import Folder, either_copy, twice, verified, with_checksum

_MARK = struct.Struct("<Q")
_HEADER = struct.Struct("<QQQII")  # key, closed_ms, tag, the payload's size and checksum
MARK_BYTES = len(twice(bytes(_MARK.size)))
HEADER_BYTES = len(twice(bytes(_HEADER.size)))
SEARCH_BYTES = 2**16
_FAILING = 1  # the checksum of a record with no payload, which stands for one that is lost
FIRST_READ_BYTES = 8192  # most results need no second read

# A segment's table has a row for each record.
TABLE = np.dtype([("key", "<u8"), ("closed_ms", "<u8"), ("tag", "<u8"), ("offset", "<u4"), ("size", "<u4")])
Row = tuple[int, int, int, int, int]


class Record(NamedTuple):
    key: int
    closed_ms: int  # of its job
    tag: int  # kept in the table, for the store's user
    payload: bytes


class Slice(NamedTuple):
    """Part of a record's payload. It is not verified: only the whole can be."""

    data: bytes
    checksum: int  # of the whole


def file_name(number: int, kind: str = "data") -> str:
    return f"{number:08}.{kind}"


def mark(length: int) -> bytes:
    return twice(_MARK.pack(length))


def pack(records: Sequence[Record], at: int) -> tuple[Rows, list[int], bytes]:
    """Their rows, their checksums, and the bytes to write at that offset."""
    keys, closed_ms, tags, payloads = zip(*records, strict=True)
    sizes = list(map(len, payloads))
    checksums = [crc32c(payload) if payload else _FAILING for payload in payloads]
    fields = map(_HEADER.pack, keys, closed_ms, tags, sizes, checksums)
    table = np.empty(len(records), TABLE)
    table["key"], table["closed_ms"], table["tag"], table["size"] = keys, closed_ms, tags, sizes
    lengths = table["size"] + HEADER_BYTES
    table["offset"] = lengths.cumsum() - lengths + at
    parts = [b""] * (3 * len(records))
    parts[0::3] = parts[1::3] = list(map(with_checksum, fields))
    parts[2::3] = payloads
    return table, checksums, b"".join(parts)


def parse(data: bytes, key: int, at: int = 0) -> Record | None:
    """The record at this offset of `data`, if it is sound and has this key."""
    if fields := _fields(data[at : at + HEADER_BYTES]):
        payload = data[at + HEADER_BYTES : at + HEADER_BYTES + fields[3]]
        if fields[0] == key and crc32c(payload) == fields[4]:
            return Record(key, fields[1], fields[2], payload)
    return None


def read(folder: Folder, name: str, offset: int, key: int) -> Record | None:
    data = folder.read(name, offset, FIRST_READ_BYTES)
    if not (fields := _fields(data)) or HEADER_BYTES + fields[3] <= len(data):
        return parse(data, key)
    payload = folder.read(name, offset + HEADER_BYTES, fields[3])  # by itself, since a copy holds the GIL
    return (
        Record(key, fields[1], fields[2], payload)
        if (key, crc32c(payload)) == (fields[0], fields[4])
        else None
    )


def read_slice(folder: Folder, name: str, offset: int, key: int, start: int, size: int) -> Slice | None:
    if not (fields := _fields(folder.read(name, offset, HEADER_BYTES))) or fields[0] != key:
        return None
    return Slice(
        folder.read(name, offset + HEADER_BYTES + start, max(min(size, fields[3] - start), 0)), fields[4]
    )


def end_of(folder: Folder, name: str, offset: int) -> int:
    """Of the record there, or the offset itself if its header is bad."""
    fields = _fields(folder.read(name, offset, HEADER_BYTES))
    return offset + HEADER_BYTES + fields[3] if fields else offset


def _fields(data: bytes) -> tuple[int, ...] | None:
    sound = either_copy(data[:HEADER_BYTES]) if len(data) >= HEADER_BYTES else None
    return _HEADER.unpack(sound) if sound else None


def scan(folder: Folder, name: str, size: int, at_least: int) -> tuple[list[Row], int, bool]:
    """The rows of a segment, where they end, and whether every durable record is among them."""
    stored = either_copy(folder.read(name, 0, MARK_BYTES))
    durable = max(at_least, _MARK.unpack(stored)[0] if stored else 0)
    rows, at, is_whole = [], MARK_BYTES, durable > 0
    durable = durable or size
    while at < size:
        fields = _fields(folder.read(name, at, HEADER_BYTES))
        end = at + HEADER_BYTES + fields[3] if fields else size + 1
        if fields and end <= size and (end <= durable or read(folder, name, at, fields[0])):
            rows.append((fields[0], fields[1], fields[2], at, fields[3]))
            at = end
        elif at < durable:  # the other replicas may have damage too, so what follows is worth keeping
            at, is_whole = _next_header(folder, name, at + 1, size), False
        else:
            break
    return rows, at, is_whole and durable <= at


def gaps(rows: Iterable[Row], length: int) -> Iterator[range]:
    """The bytes of a segment that are in none of these records."""
    end = MARK_BYTES
    for at, size in sorted(row[3:] for row in rows):
        if at > end:
            yield range(end, at)
        end = max(end, at + HEADER_BYTES + size)
    if length > end:
        yield range(end, length)


def _next_header(folder: Folder, name: str, start: int, size: int) -> int:
    """The offset of the next sound header, or `size`. Headers are found by their two equal copies."""
    half = HEADER_BYTES // 2
    for first in range(start, size, SEARCH_BYTES):
        chunk = folder.read(name, first, SEARCH_BYTES + HEADER_BYTES).ljust(HEADER_BYTES, b"\0")
        data = np.frombuffer(chunk, np.uint8)
        differing = np.append(0, (data[:-half] != data[half:]).cumsum())
        nonzero = np.append(0, (data[:-half] != 0).cumsum())
        is_twice = (differing[half:] == differing[:-half]) & (nonzero[half:] > nonzero[:-half])
        for at in np.flatnonzero(is_twice).tolist():
            if verified(chunk[at : at + half]):
                return first + int(at)
    return size
