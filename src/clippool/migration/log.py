"""Reads release 0.3's log: the reports of open jobs, and of closed ones that it had not archived yet."""

import struct
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
from google_crc32c import value as crc32c

from clippool.migration.values import OldReports, OldSlot
from clippool.model.job import Failure
from clippool.model.ranges import Ranges
from clippool.protocol.reports.values import CONFLICTING
from clippool.storage.old_rows import ROW
from clippool.wire.frames import LENGTH

MAGIC = b"\xc1\x1bPL\x00\x01"
HEADER = struct.Struct("<6sII")  # the magic, the payload's size and its checksum

# A squeezed row is its shard with these bits, its estimate and precision, and then whichever of its attempt,
# n and worker differ from the row before.
HAS_ATTEMPT, HAS_N, HAS_WORKER = 1 << 31, 1 << 30, 1 << 29
_HEAD, _DOUBLE, _KEY = struct.Struct("<Idd"), struct.Struct("<d"), struct.Struct("<Q")


class Record(msgspec.Struct, array_like=True, tag=True):
    """Their class names are their tags on disk."""


class Append(Record):
    stamp: int  # of each run's first report
    keys: list[int]
    runs: list[bytes]
    names: dict[int, str]


class Note(Record):
    key: int
    map_ended: bool = False
    inherited: bool = False  # it has the reports of its `from_job`
    failures: list[Failure] = []
    expect: int | Ranges | None = None


class Choose(Record):
    key: int
    reports: OldReports


class Copy(Record):
    reports: OldReports
    note: Note
    age_s: float


class Started(Record):
    vouchers: dict[int, str]  # by incarnation


class CaughtUp(Record):
    key: int
    since: int


class Ages(Record):
    ages_s: dict[int, float]


_decode = msgspec.msgpack.Decoder(Append | Note | Choose | Copy | Started | CaughtUp | Ages).decode


def _unsqueezed(runs: Sequence[tuple[int, bytes]], names: dict[int, str]) -> OldReports:
    rows: list[tuple[int, int, float, float, float, int]] = []
    stamps: list[int] = []
    for stamp, run in runs:
        at = attempt = n = worker = 0
        while at < len(run):
            head, estimate, precision = _HEAD.unpack_from(run, at)
            at += _HEAD.size
            if head & HAS_ATTEMPT:
                [attempt], at = LENGTH.unpack_from(run, at), at + LENGTH.size
            if head & HAS_N:
                [n], at = _DOUBLE.unpack_from(run, at), at + _DOUBLE.size
            if head & HAS_WORKER:
                [worker], at = _KEY.unpack_from(run, at), at + _KEY.size
            rows.append((head & HAS_WORKER - 1, attempt, estimate, precision, n, worker))
        stamps += range(stamp, stamp + len(rows) - len(stamps))
    used = {worker: names[worker] for worker in {row[-1] for row in rows}}
    return OldReports(np.array(rows, ROW).tobytes(), used, np.array(stamps, np.uint64).tobytes())


def merged(parts: Sequence[OldReports]) -> OldReports:
    """As 0.3 merged: the lowest attempt, then the earliest stamp, flagged if the shard's reports differ."""
    rows = np.frombuffer(b"".join(part.rows for part in parts), ROW)
    stamps = np.frombuffer(b"".join(part.stamps for part in parts), np.uint64)
    ties = [rows[name] for name in ("worker", "n", "precision", "estimate")]
    order = np.lexsort((*ties, stamps, rows["attempt"] & CONFLICTING - 1, rows["shard"]))
    rows, stamps = rows[order], stamps[order]
    _, firsts, place = np.unique(rows["shard"], return_index=True, return_inverse=True)
    winners, differs = rows[firsts], rows["attempt"] >= CONFLICTING
    for name in ("estimate", "precision", "n"):
        differs |= rows[name] != winners[name][place]
    winners["attempt"][place[differs]] |= CONFLICTING
    names = {worker: name for part in parts for worker, name in part.names.items()}
    used = {worker: names[worker] for worker in np.unique(winners["worker"]).tolist()}
    return OldReports(winners.tobytes(), used, stamps[firsts].tobytes())


@dataclass
class Logged:
    runs: list[tuple[int, bytes]] = field(default_factory=list)
    copies: list[OldReports] = field(default_factory=list)
    chosen: list[OldReports] = field(default_factory=list)
    notes: list[Note] = field(default_factory=list)
    age_s: float = 0
    caught_up_since: int = 0


class OldLog:
    def __init__(self, folder: Path) -> None:
        self.jobs: dict[int, Logged] = defaultdict(Logged)
        self._names: dict[int, str] = {}
        self._incarnations: set[int] = set()
        paths = sorted(folder.glob("[0-9]*.log"))
        self._intact = bool(paths) and int(paths[-1].stem) - int(paths[0].stem) + 1 == len(paths)
        for path in paths:
            for record in self._records(path.read_bytes()):
                self._take(_decode(record))

    def _records(self, data: bytes) -> Iterator[bytes]:
        expected_at, at = 0, data.find(MAGIC)
        while 0 <= at <= len(data) - HEADER.size:
            _, size, checksum = HEADER.unpack_from(data, at)
            start, end = at + HEADER.size, at + HEADER.size + size
            if end > len(data) or crc32c(data[start:end]) != checksum:
                at = data.find(MAGIC, at + 1)
                continue
            self._intact &= at == expected_at
            while start < end:
                (length,) = LENGTH.unpack_from(data, start)
                yield data[start + LENGTH.size : (start := start + LENGTH.size + length)]
            expected_at, at = end, data.find(MAGIC, end)

    def _take(self, record: Record) -> None:
        match record:
            case Append():
                self._names.update(record.names)
                for key, run in zip(record.keys, record.runs, strict=True):
                    self.jobs[key].runs.append((record.stamp, run))
            case Note():
                self.jobs[record.key].notes.append(record)
            case Choose():
                self.jobs[record.key].chosen.append(record.reports)
            case Copy():
                self._names.update(record.reports.names)
                self.jobs[record.note.key].copies.append(record.reports)
                self._take(record.note)
                self._take(Ages({record.note.key: record.age_s}))
            case Started():
                self._incarnations = set(record.vouchers)
            case CaughtUp():
                self.jobs[record.key].caught_up_since = record.since
            case Ages():
                for key, age_s in record.ages_s.items():
                    self.jobs[key].age_s = max(self.jobs[key].age_s, age_s)

    def reports(self, key: int) -> OldReports:
        job = self.jobs[key]
        return merged([_unsqueezed(job.runs, self._names), *job.copies])

    def is_whole(self, key: int, slot: OldSlot) -> bool:
        """False if this disk is known to lack reports that were saved under the slot."""
        if not slot.incarnation:
            return not slot.blank
        has_run = self._intact and slot.incarnation in self._incarnations
        return has_run and (self.jobs[key].caught_up_since >= slot.since or not slot.blank)
