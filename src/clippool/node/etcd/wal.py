"""Reads how far an etcd member's write-ahead log goes, without starting the member.

A segment is a run of frames: 8 bytes of length and padding, then a protobuf record of (type, CRC, data).
The CRC rolls over all data so far. The format is the same in etcd 3.4 and 3.5.
"""

import errno
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

from clippool.model.files import open_to_read

METADATA, ENTRY, STATE, CRC, SNAPSHOT = 1, 2, 3, 4, 5
SECTOR_BYTES, SEGMENT_BYTES = 512, 64 * 10**6
FILE_TIME_STEP_S = 1
NOTHING = (0, 0)

_ZEROS = bytes(2**16)
_ENTRY_FRAME = re.compile(rb"\0\0\0\0[\0\x81-\x87]\x08\x02\x10")


class Log(NamedTuple):
    position: tuple[int, int] = NOTHING  # the term and index of the last readable entry
    member_id: int = 0
    damaged: bool = False  # entries that may have been acknowledged are unreadable
    bad_tail: tuple[Path, int] | None = None  # the segment and offset from which nothing is readable
    # The type of a sound record that this module does not know; it must not be cut as torn.
    unknown_type: int = 0
    committed: int = 0  # the last index that it gives as committed
    ledger_id: int = 0  # etcd's id of its cluster, which differs for each founding


class End(NamedTuple):
    """A log's last record. Its CRC stands for all the records before it too."""

    segment: str
    start: int
    stop: int
    crc_before: int | None
    crc: int


def read(folder: Path) -> Log:
    """`folder` is etcd's data folder. Safe while etcd runs, though the tail may then look torn."""
    log = Log()
    try:
        for path in reversed(_segments(folder)):
            older, has_entries = _read_segment(path)
            log = Log(
                max(log.position, older.position),
                older.member_id,
                log.damaged or older.damaged,
                older.bad_tail or log.bad_tail,
                log.unknown_type or older.unknown_type,
                max(log.committed, older.committed),
                older.ledger_id,
            )
            if has_entries:
                break
    except (OSError, DecodeError, TypeError):  # the CRC leaves out a record's type
        return Log(damaged=True)
    return log


def _is_unwritten(path: str, at: int) -> bool:
    """Whether the record's length there is still zero. Every message that etcd sends asks, so it is quick."""
    descriptor = open_to_read(path, os.O_RDONLY)
    try:
        return os.pread(descriptor, 8, at) == bytes(8)
    finally:
        os.close(descriptor)


def end_after(folder: Path, end: End | None) -> End | None:
    """The log's present end. Only what follows an earlier `end` is read. Safe while etcd runs."""
    if end and _is_unwritten(f"{folder}/member/wal/{end.segment}", end.stop):
        return end
    paths = [folder / "member" / "wal" / end.segment] if end else _segments(folder)[-1:]
    while paths:
        path = paths.pop(0)
        at, crc = (end.stop, end.crc) if end and end.segment == path.name else (0, None)
        with open(path, "rb", opener=open_to_read) as file:
            for _, _, size, after in _records(file, at, crc):
                end, at, crc = End(path.name, at, at + size, crc, after), at + size, after
            if at == os.fstat(file.fileno()).st_size:  # etcd cuts a segment to size before it starts the next
                paths = [later for later in _segments(folder) if later > path]
    return end


def reaches(folder: Path, log: Log, end: End) -> bool:
    """Whether `log`, as read from `folder`, is whole up to an end that it once had."""
    path = folder / "member" / "wal" / end.segment
    if log.damaged or (log.bad_tail and log.bad_tail < (path, end.stop)):
        return False
    try:
        with open(path, "rb", opener=open_to_read) as file:
            return next((crc for *_, crc in _records(file, end.start, end.crc_before)), None) == end.crc
    except OSError:
        return False


def version(folder: Path) -> object | None:
    """A value that changes with the log. None if the last change is too recent for file times to tell."""
    try:
        times = {path: path.stat().st_ctime for path in _segments(folder)}
    except OSError:
        return None
    return None if any(abs(time.time() - changed) < FILE_TIME_STEP_S for changed in times.values()) else times


def cut_bad_tail(log: Log) -> None:
    """Cut off a torn tail, since etcd repairs only some of them, and refuses to start on others."""
    if log.bad_tail:
        path, offset = log.bad_tail
        for later in path.parent.glob("*.wal"):
            if later > path or (later == path and not offset):
                later.unlink()
        if offset:
            with open(path, "r+b") as file:
                file.truncate(offset)
                os.fsync(file.fileno())


def _segments(folder: Path) -> list[Path]:
    try:
        descriptor = open_to_read(logs := folder / "member" / "wal")
    except FileNotFoundError:
        return []
    try:
        return sorted(logs / name for name in os.listdir(descriptor) if name.endswith(".wal"))
    finally:
        os.close(descriptor)


def _read_segment(path: Path) -> tuple[Log, bool]:
    entry, metadata, unknown_type, end, state = b"", b"", 0, 0, b""
    snapshot = received = NOTHING
    with open(path, "rb", opener=open_to_read) as file:
        for kind, data, size, _ in _records(file):
            end += size
            state = data if kind == STATE else state
            if kind == ENTRY:
                entry = data
            elif kind == METADATA:
                metadata = data
            elif kind == SNAPSHOT:
                fields = _fields(data)
                received = (fields.get(2, 0), fields.get(1, 0))
            elif kind == STATE and received > snapshot and _fields(data).get(3, 0) >= received[1]:
                snapshot = received  # etcd ignores a snapshot until its commit index has reached it
            elif kind > SNAPSHOT:
                unknown_type = kind
        rest = _written_after(file, end)
    fields = _fields(entry)
    position = max(snapshot, (fields.get(2, 0), fields.get(3, 0)))
    damaged = bool(unknown_type or (rest and _is_damaged(rest, end)))
    ids, bad_tail, committed = _fields(metadata), (path, end) if rest else None, _fields(state).get(3, 0)
    log = Log(position, ids.get(1, 0), damaged, bad_tail, unknown_type, committed, ids.get(2, 0))
    return log, bool(entry)


def _records(file: BinaryIO, at: int = 0, crc: int | None = None) -> Iterator[tuple[int, bytes, int, int]]:
    """The type, data, frame size and CRC of each record from `at` to the first frame that fails its checks.

    `crc` is that of the records before `at`. A segment's first record gives it.
    """
    left = os.fstat(file.fileno()).st_size - file.seek(at)
    while len(header := file.read(8)) == 8:
        size = int.from_bytes(header[:7], "little")
        padded = size + (header[7] & 7)
        left -= 8 + padded
        if padded % 8 or left < 0:
            return
        try:
            fields = _fields(file.read(padded)[:size])
        except DecodeError:
            return
        kind, claimed, data = fields.pop(1, 0), fields.pop(2, None), fields.pop(3, b"")
        if fields or not (kind and type(kind) is type(claimed) is int and isinstance(data, bytes)):
            return
        crc = claimed if crc is None and kind == CRC else google_crc32c.extend(crc or 0, data)
        if crc != claimed or crc >> 32:
            return
        yield kind, data, 8 + padded, crc


def _written_after(file: BinaryIO, offset: int) -> bytes:
    """A segment is preallocated, so most of what follows its last record is zeros or a hole."""
    descriptor, at, end = file.fileno(), offset, offset
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)  # reading ahead would turn the hole into data
    try:
        while chunk := os.pread(descriptor, len(_ZEROS), at := os.lseek(descriptor, at, os.SEEK_DATA)):
            at += len(chunk)
            if not _ZEROS.startswith(chunk):
                end = at
    except OSError as error:
        if error.errno != errno.ENXIO:  # no more data
            raise
    return os.pread(descriptor, end - offset, offset)


def _is_damaged(rest: bytes, offset: int) -> bool:
    """A power cut spoils the last write, or leaves some of its sectors unwritten. Other holes are damage."""
    later = _ENTRY_FRAME.search(rest, 8)
    if later is None:
        return not offset
    sectors = range(-(offset % SECTOR_BYTES), later.start(), SECTOR_BYTES)
    return all(any(rest[max(start, 0) : start + SECTOR_BYTES]) for start in sectors)


def _fields(message: bytes) -> dict[int, Any]:
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
