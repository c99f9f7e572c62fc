"""Reports that came after their job closed.

They trickle in, so they are appended as they come, and sorted when they are read. Each record has a job's
new rows, and the place of its previous record. The tag is a digest of all its rows so far, with
their stamps and repeats, so two replicas whose tags agree hold the same. Where they differ, `merge` drops
the repeats.

A chain with a hole stays broken until a whole copy is merged into it. That copy may lack rows that the hole
had, so the job stays in doubt until a copy with the same tag is found, or every other replica has given
its own. Damage that is found at a start may hide any job's records, and puts them all in doubt. A chain of
which no replica has a whole copy is made whole if a quorum can vouch for the job without it.
"""

import heapq
import logging
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from clippool.model.rows import Rows
from clippool.protocol.late import Grouped, LateOfJob, LateRows, grouped, ranked, stamps_of
from clippool.protocol.values import Reports
from clippool.storage.index import Index, Keys, mixed, row_hashes
from clippool.storage.segment import Record
from clippool.storage.store import SegmentStore

MAX_UNSORTED_BYTES = 16 * 2**20  # while a job's records are read, which may hold any number of repeats
MAX_READ_AHEAD_BYTES = 4 * 2**20
NOWHERE = 1  # a place that no record can have

logger = logging.getLogger(__name__)


class ChainLink(msgspec.Struct, array_like=True, gc=False):
    previous: int  # a place, or 0
    rows: bytes  # in any order
    names: dict[int, str]
    metrics: int
    stamps: bytes = b""


class Chain(NamedTuple):
    """What can be read of a job's late reports."""

    key: int
    closed_ms: int
    reports: Reports
    is_whole: bool


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(ChainLink).decode


class Doubts(NamedTuple):
    of_all: bool
    keys: frozenset[int]


def _hashes(rows: Rows, stamps: Keys) -> Keys:
    hashes: Keys = mixed(row_hashes(rows) ^ stamps)
    return hashes


def _came_again(tag: int, first: Reports, parts: Sequence[Reports]) -> bool:
    """Whether the `parts` after a hole begin with all that came before it, as when the log still had that.

    `first` is the record after the hole, and has this tag.
    """
    before = (tag - int(_hashes(first.array, stamps_of([first])).sum())) % 2**64
    hashes = np.concatenate([_hashes(part.array, stamps_of([part])) for part in parts])
    return bool((hashes.cumsum() == np.uint64(before)).any())


class LateReports:
    def __init__(self, store: SegmentStore, on_corrupt: Callable[[], None]) -> None:
        self.store, self._on_corrupt = store, on_corrupt
        self.expired_before_ms = 0
        self._broken: dict[int, int] = {}  # by key, when the job closed
        self._doubts_all = not store.intact
        self._doubted: dict[int, int] = {}  # by key, the tag that its chain had with the hole
        self.digests = Index(shares_values=True)
        self.digests.load((t["key"].copy(), t["tag"].copy()) for t in map(store.table, sorted(store.spans)))
        for partition in self.digests.partitions():
            keys, digests = self.digests.entries(partition)
            void = ~np.isin(keys, store.index.entries(partition)[0]) | (digests == 0)
            for key, digest in zip(keys[void].tolist(), digests[void].tolist(), strict=True):
                self.digests.discard(key, digest)

    @property
    def is_in_doubt(self) -> bool:
        return self._doubts_all or bool(self._doubted)

    def doubts(self, key: int) -> bool:
        return self._doubts_all or key in self._doubted

    def all_doubts(self) -> Doubts:
        return Doubts(self._doubts_all, frozenset(self._doubted.copy()))

    def settle(self, doubts: Doubts) -> None:
        """Call once all other replicas have been copied from, with the doubts that there were before that."""
        self._doubts_all &= not doubts.of_all
        for key in doubts.keys:
            self._doubted.pop(key, None)
        if not self.is_in_doubt and not self.store.intact:
            self.store.set_intact(True)

    def note_merged(self, tags: Mapping[int, int]) -> None:
        """Whole chains with these tags have been merged. One with the tag of a broken chain had all of it."""
        same = (key for key, tag in tags.items() if self._doubted.get(key) == tag and key not in self._broken)
        self.settle(Doubts(False, frozenset(same)))

    def broken(self) -> dict[int, int]:
        broken = self._broken.copy().items()
        return {key: ms for key, ms in broken if ms >= self.expired_before_ms and self.store.index.get(key)}

    def read(self, key: int) -> Chain | None:
        """None if the job has no late reports here, or they have expired."""
        return self._read(key, {})

    def read_many(self, keys: Sequence[int]) -> Iterator[Chain | None]:
        """Quick for neighbouring keys, whose records lie side by side in each batch.

        So their chains are followed together, newest record first. A system call for each record would hand
        the GIL to the event loop and back.
        """
        heads = [(-place, key) for key in keys if (place := self.store.index.get(key))]
        heapq.heapify(heads)
        read, ahead, size = self.store.backward_reader(), dict[int, tuple[Record, ChainLink]](), 0
        while heads and size < MAX_READ_AHEAD_BYTES:
            place, key = heapq.heappop(heads)
            if record := read(key, -place):
                ahead[-place] = record, (link := _decode(record.payload))
                size += len(record.payload)
                if link.previous:
                    heapq.heappush(heads, (-link.previous, key))
        return (self._read(key, ahead) for key in keys)

    def _link(self, key: int, place: int) -> tuple[Record, ChainLink] | None:
        return (record, _decode(record.payload)) if (record := self.store.read(key, place)) else None

    def _read(self, key: int, ahead: dict[int, tuple[Record, ChainLink]]) -> Chain | None:
        if not (head := self.store.index.get(key)):
            return None
        place, closed_ms, parts, unsorted_bytes = head, None, list[Reports](), 0
        oldest = None
        while place and (found := ahead.get(place) or self._link(key, place)):
            closed_ms, link = found[0].closed_ms, found[1]
            parts.append(Reports(link.rows, link.names, link.metrics, link.stamps))
            oldest = found[0].tag, parts[-1]
            if (unsorted_bytes := unsorted_bytes + len(link.rows)) > MAX_UNSORTED_BYTES:
                parts, unsorted_bytes = [ranked(parts[::-1])], 0
            place = link.previous
        if closed_ms is None:
            closed_ms = int(self.store.row_at(head)["closed_ms"].max(initial=0))
        if place and self.store.index.get(key) != head:  # it was mended or dropped meanwhile
            return self._read(key, {})
        if closed_ms < self.expired_before_ms:
            return None
        if is_whole := not place or bool(oldest and _came_again(*oldest, parts[::-1])):
            self._broken.pop(key, None)
        elif key not in self._broken:
            logger.error("the late reports of job %016x are damaged, and will be copied again", key)
            self._broken[key] = closed_ms
            self._doubted.setdefault(key, self.digests.get(key) or 0)
            self._on_corrupt()
        return Chain(key, closed_ms, ranked(parts[::-1]), is_whole)

    def note_corrupt(self, key: int, _place: int) -> None:
        """Reading the job shows whether the corrupt record is still part of its chain."""
        self.read(key)

    def add(self, batches: Iterable[LateRows]) -> None:
        """Append the batches, without reading from the disk."""
        for group in grouped(batches):
            if len(group.rows):
                digests = self.digests.get_many(group.keys) + np.add.reduceat(
                    _hashes(group.rows, group.stamps), group.starts
                )
                self._append(
                    map(
                        Record,
                        group.keys.tolist(),
                        group.closed_ms.tolist(),
                        digests.tolist(),
                        self._links(group),
                    )
                )

    def _links(self, group: Grouped) -> list[bytes]:
        """A record may name more workers than its rows have, but never more than it has rows."""
        rows, size, workers = group.rows.tobytes(), group.rows.itemsize, group.rows["worker"].copy().data
        names, metrics, stamps = group.names, group.metrics, group.stamps.tobytes()
        return [
            _encode(
                ChainLink(
                    previous,
                    rows[start * size : end * size],
                    names if len(names) <= end - start else {key: names[key] for key in workers[start:end]},
                    metrics,
                    stamps[start * 8 : end * 8],
                )
            )
            for previous, (start, end) in zip(
                self.store.index.get_many(group.keys).tolist(), group.spans(), strict=True
            )
        ]

    def merge(self, offered: Sequence[LateOfJob]) -> None:
        """Rewrite each job's chain as one record with the offered reports and no repeats, if that changes
        or mends it."""
        records, held = list[Record](), self.read_many([key for key, _, _ in offered])
        for (key, closed_ms, reports), found in zip(offered, held, strict=True):
            both = ranked([found.reports, reports] if found else [reports])
            digest = int(_hashes(both.array, stamps_of([both])).sum())
            if digest != (self.digests.get(key) or 0) or (found and not found.is_whole):
                if found and not found.is_whole:
                    self._doubted[key] = self.digests.get(key) or 0
                link = ChainLink(0, both.rows, both.names, both.metrics, both.stamps)
                records.append(Record(key, closed_ms, digest, _encode(link)))
        if self.is_in_doubt and self.store.intact:  # one replica's copy hides the hole, but may not fill it
            self.store.set_intact(False)
        self._append(records)
        for record in records:
            self._broken.pop(record.key, None)
        self.note_merged({record.key: record.tag for record in records})

    def make_whole(self, job: LateOfJob) -> None:
        """`job` has every late report that was saved, which may be none."""
        self.merge([job])
        self.settle(Doubts(False, frozenset([job[0]])))

    def note_lost(self, jobs: Sequence[tuple[int, int, int]]) -> None:
        """Another replica had late reports of these jobs, and cannot read them. Having none is no answer."""
        link = _encode(ChainLink(NOWHERE, b"", {}, 1))
        unknown = [job for job in jobs if not self.store.index.get(job[0])]
        self._append(Record(*job, link) for job in unknown)
        for key, _, _ in unknown:
            self.read(key)

    def _append(self, records: Iterable[Record]) -> None:
        table = self.store.append([one for one in records if one.closed_ms >= self.expired_before_ms])
        self.digests.set_many(table["key"], table["tag"])
        for key in table["key"][table["tag"] == 0].tolist():  # it has no rows
            self.digests.discard(key, 0)

    def remove(self, number: int) -> None:
        for key, _, digest, _, _ in self.store.remove(number).tolist():
            self.digests.discard(key, digest)

    def drop(self, partitions: Sequence[int]) -> None:
        self.store.drop(partitions)
        for partition in partitions:
            self.digests.drop(partition)
