"""A series' newest late reports. A *tail* has the records that the archives gained in a round, as stored.

A job's late reports trickle in for minutes, and copying the job each time would cost more than the rest of
a backup. So it is copied once its oldest tail is `KEPT_ROUNDS` old, and a tail goes when all its jobs have
been. A record's tag stands for all its job's rows so far, so one record for each tag is enough, from any
replica. Only a restore looks inside a record.
"""

import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.node.backup.parts import marks_of, no_marks
from clippool.node.backup.series import TAILS, Series, number_of
from clippool.protocol.reports.late import ranked
from clippool.protocol.reports.values import NO_REPORTS
from clippool.storage import segment
from clippool.storage.encoding import CheckedJob, unpack_reports
from clippool.storage.folder import either_copy, twice
from clippool.storage.index import Keys, mixed
from clippool.storage.late import ChainLink
from clippool.storage.late_packed import pack_pieces, union
from clippool.storage.late_tags import unfound

KEPT_ROUNDS, MAX_KEPT_S = 30, 300
TAILS_FORMAT = 10  # an earlier release can neither restore a series with tails, nor carry it on

_decode_link = msgspec.msgpack.Decoder(ChainLink).decode


class Tail(NamedTuple):
    table: Rows = np.zeros(0, segment.TABLE)  # oldest first. Its offsets are those of some archive
    data: bytes = b""  # the records, end to end. Each has its own checksum

    @property
    def lengths(self) -> NDArray[np.int64]:
        return self.table["size"].astype(np.int64) + segment.HEADER_BYTES

    def where(self, is_kept: NDArray[np.bool_]) -> "Tail":
        data = np.frombuffer(self.data, np.uint8)[is_kept.repeat(self.lengths)]
        return Tail(self.table.compress(is_kept), data.tobytes())

    def packed(self) -> bytes:
        return msgspec.msgpack.encode((twice(self.table.tobytes()), self.data))

    @classmethod
    def unpacked(cls, packed: bytes) -> "Tail":
        """It is empty if damage hides whose records it had."""
        with suppress(msgspec.DecodeError):
            table, data = msgspec.msgpack.decode(packed, type=tuple[bytes, bytes])
            tail = cls(np.frombuffer(either_copy(table) or b"", segment.TABLE), data)
            if tail.lengths.sum() == len(data):
                return tail
        return cls()


def joined(tails: Iterable[Tail], without: Keys) -> Tail:
    """With one record for each tag, and none of those jobs."""
    kept, marks = [Tail()], no_marks()["mark"]
    for tail in tails:
        own = marks_of("late", tail.table)["mark"]
        is_kept = ~np.isin(own, marks) & ~np.isin(tail.table["key"], without)
        kept.append(tail.where(is_kept))
        marks = np.append(marks, own[is_kept])
    return Tail(np.concatenate([one.table for one in kept]), b"".join(one.data for one in kept))


@dataclass
class _Held:
    marks: Rows  # of all its records
    needed: Rows  # of those whose jobs have not been copied since
    due_at: float


class TailSaver:
    def __init__(self, series: Series, every_s: float) -> None:
        self._series, self._kept_s = series, min(KEPT_ROUNDS * every_s, MAX_KEPT_S)
        self._held: dict[str, _Held] = {}

    def _hold(self, name: str, tail: Tail) -> None:
        age_s, marks = max(time.time() - number_of(name) / 1000, 0), marks_of("late", tail.table)
        self._held[name] = _Held(marks, marks, time.monotonic() + self._kept_s - age_s)

    def add(self, tail: Tail, at_ms: int = 0) -> None:
        if len(tail.table):
            self._series.shut_out_earlier_releases()
            self._hold(self._series.add(TAILS, at_ms or time.time_ns() // 10**6, tail.packed()), tail)

    def survey(self) -> bool:
        """Take on other writers' tails. Returns whether any is lost, which makes all the rest due."""
        names = self._series.sizes(TAILS).keys()
        for name in sorted(new := names - self._held.keys()):
            self._hold(name, self._read(name))
        is_any_lost = bool(self._held.keys() - names) or not all(len(self._held[one].marks) for one in new)
        self._held = {name: self._held[name] for name in names}
        for held in self._held.values() if is_any_lost else ():
            held.due_at = 0
        return is_any_lost

    def _read(self, name: str) -> Tail:
        with suppress(FileNotFoundError):
            return Tail.unpacked(self._series.get(TAILS, name))
        return Tail()

    def needed(self) -> Rows:
        """The marks that only tails have, oldest first."""
        return np.concatenate([no_marks(), *(held.needed for held in self._held.values())])

    def take_due(self) -> Rows:
        """Marks for the jobs to copy now. If the cluster cannot give one, it is due again as much later.

        Each job gets a random mark, which no earlier copy can have, and that of its newest record.
        """
        now = time.monotonic()
        if not (due := [held for held in self._held.values() if held.due_at <= now]):
            return no_marks()
        for held in due:
            held.due_at = now + self._kept_s
        marks = self.needed()
        marks = marks.compress(np.isin(marks["key"], np.concatenate([one.needed["key"] for one in due])))[
            ::-1
        ]
        forced = (newest := marks.take(np.unique(marks["key"], return_index=True)[1])).copy()
        forced["mark"] = mixed(forced["key"] ^ np.random.default_rng().integers(2**64, dtype=np.uint64))
        return np.append(newest, forced)

    def note_copied(self, keys: Keys) -> None:
        """A part now has all that a quorum has of these jobs."""
        for held in self._held.values():
            held.needed = held.needed.compress(~np.isin(held.needed["key"], keys))

    def tidy(self, expired_before_ms: float, deleted: Keys, *, has_caught_up: bool) -> None:
        """A damaged tail stays until the series `has_caught_up`, so that a restore would count it."""
        for name, held in list(self._held.items()):
            is_kept = (held.marks["closed_ms"] >= expired_before_ms) & ~np.isin(held.marks["key"], deleted)
            if len(held.needed) and not is_kept.all():
                if not len((tail := self._read(name)).table):
                    del self._held[name]  # the next survey finds the damage
                    continue
                self.add(
                    tail.where(is_kept & np.isin(held.marks["key"], held.needed["key"])), number_of(name)
                )
            elif len(held.needed) or not (len(held.marks) or has_caught_up):
                continue
            self._series.delete(TAILS, name)
            del self._held[name]


def read(series: Series) -> list[Tail]:
    """Call it before any part is read, since a running cluster deletes a tail once parts have its jobs."""
    return [Tail.unpacked(data) for _, data in series.each(TAILS)]


def added_to(jobs: Iterable[CheckedJob | None], tails: Sequence[Tail]) -> Iterator[CheckedJob | None]:
    """The jobs of `parts.read` with the tails' reports, and a None for each tail that cannot be read."""
    places = defaultdict[tuple[int, int], list[tuple[bytes, int, int]]](list)
    for tail in tails:
        starts = (tail.lengths.cumsum() - tail.lengths).tolist()
        for (key, closed_ms, tag, *_), start in zip(tail.table.tolist(), starts, strict=True):
            places[key, closed_ms].append((tail.data, start, tag))
        if not starts:
            yield None
    for job in jobs:
        own = job and places and places.get((job.closed.key, job.closed.closed_ms))
        has_reports = job and (job.packed.counted is not None or job.closed.digest == NO_REPORTS)
        yield _with(job, own) if job and own and has_reports and not job.closed.is_deleted else job


def _with(job: CheckedJob, places: list[tuple[bytes, int, int]]) -> CheckedJob:
    key, late = job.closed.key, job.packed.late
    records = [(segment.parse(data, key, start), tag) for data, start, tag in places]
    if sound := [_decode_link(record.payload).reports for record, _ in records if record]:
        late = union(late, pack_pieces(sound))
    lost = [tag for record, tag in records if not record]
    if lost := lost and unfound(lost, [ranked([unpack_reports(late)])] if late else []):
        job = job._replace(lacks_late=True, late_tags=(*job.late_tags * job.lacks_late, *lost))
    return job._replace(packed=job.packed._replace(late=late))
