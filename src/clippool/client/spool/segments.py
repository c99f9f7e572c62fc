"""The format of the spool's files.

A file is `MAGIC`, then entries: the length and CRC-32 of a payload, as two little-endian 32-bit numbers, then
the payload, a msgpack `Entry`. Version 1 had no `metrics`, and held reports as `model.report.PACKED`.
Version 2 had no `unscored_of`, and version 3 no `provenance_bytes` or `are_rollouts`.
An entry with no records has an `Origin` as JSON in place of its worker: the cluster that the file is for.
"""

import struct
import zlib
from collections.abc import Callable, Iterator
from io import FileIO
from pathlib import Path

import msgspec

from clippool.client.records import Metrics, Source, records_of_rows
from clippool.client.spool.origins import Origin
from clippool.model.codec import from_json, to_json

MAGIC = b"clippool spool 4\n"
OLDER_MAGICS = b"clippool spool 1\n", b"clippool spool 2\n", b"clippool spool 3\n"

_HEAD = struct.Struct("<II")
_STARTS = (b"\x93", b"\x94", b"\x95", b"\x97")  # of each version's payload: in msgpack, an array of 3 to 7


class Entry(msgspec.Struct, array_like=True, gc=False):
    """`job` is the id of the records' job, if that is known."""

    worker: str
    job: str
    records: bytes
    metrics: Metrics = ()
    unscored_of: str = ""
    provenance_bytes: int = 0
    are_rollouts: bool = False

    @property
    def source(self) -> Source:
        return Source(
            self.worker, self.metrics, self.unscored_of, False, self.provenance_bytes, self.are_rollouts
        )


def pack_entry(source: Source, job: str, records: bytes) -> bytes:
    layout = source.metrics, source.unscored_of, source.provenance_bytes, source.are_rollouts
    payload = msgspec.msgpack.encode(Entry(source.worker, job, records, *layout))
    return _HEAD.pack(len(payload), zlib.crc32(payload)) + payload


def pack_origin(origin: Origin | None) -> bytes:
    return pack_entry(Source(to_json(origin).decode(), ()), "", b"") if origin else b""


def write_all(file: FileIO, data: bytes) -> None:
    while data:
        data = data[file.write(data) :]


def is_readable(data: bytes) -> bool:
    return any(magic.startswith(data[: len(magic)]) for magic in (MAGIC, *OLDER_MAGICS))


def read_entries(
    data: bytes,
    path: Path,
    warn: Callable[[str], None] = lambda _: None,
    on_origin: Callable[[Origin], None] = lambda _: None,
) -> Iterator[Entry]:
    """Each intact entry of reports. A file with any other bytes is also copied aside, for a person to see."""
    at, skipped = len(MAGIC), 0
    while at < len(data):
        payload = _payload_at(data, at)
        if payload is None:
            at, skipped = at + 1, skipped + 1
            continue
        entry = msgspec.msgpack.decode(payload, type=Entry)
        # Tell the version by the payload, since no checksum covers `MAGIC`.
        if payload[:1] == _STARTS[0]:
            entry.records = records_of_rows(entry.records)
        if entry.records:
            yield entry
        elif entry.worker.startswith("[["):
            on_origin(from_json(entry.worker.encode(), Origin))
        at += _HEAD.size + len(payload)
    if skipped:
        copy = path.with_suffix(".damaged")
        try:
            copy.write_bytes(data)
            kept = f"a copy is in {copy}"
        except OSError as error:  # a full disk must not hold up the intact entries
            kept = f"no copy could be kept ({error.strerror})"
        warn(f"{path} has {skipped} torn or damaged bytes: the rest is sent, and {kept}")


def _payload_at(data: bytes, at: int) -> memoryview | None:
    start = at + _HEAD.size
    if data[start : start + 1] not in _STARTS:
        return None
    length, crc = _HEAD.unpack_from(data, at)
    payload = memoryview(data)[start : start + length]
    return payload if 0 < length == len(payload) and zlib.crc32(payload) == crc else None
