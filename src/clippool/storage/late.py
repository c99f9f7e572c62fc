"""Reports that came after their job closed.

They trickle in, so they are appended as they come, and sorted when they are read. Each record has a job's
new rows, and the place of its previous record. The tag is a digest of the shards of all its rows so far,
repeats included, so two replicas whose tags agree hold the same. Where they differ, `merge` drops the
repeats.
"""

import heapq
from collections.abc import Callable, Iterable, Iterator, Sequence

import msgspec
import numpy as np

from clippool.model.rows import Rows
from clippool.protocol.late import Grouped, LateOfJob, LateRows, first_by_shard, grouped
from clippool.protocol.values import Reports
from clippool.storage.index import Index, Keys, mixed
from clippool.storage.segment import Record
from clippool.storage.store import SegmentStore

MAX_UNSORTED_BYTES = 16 * 2**20  # while a job's records are read, which may hold any number of repeats
MAX_READ_AHEAD_BYTES = 4 * 2**20


class ChainLink(msgspec.Struct, array_like=True, gc=False):
    previous: int  # a place, or 0
    rows: bytes  # in any order
    names: dict[int, str]
    metrics: int


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(ChainLink).decode


def _hashes(rows: Rows) -> Keys:
    hashes: Keys = mixed(rows["shard"].astype(np.uint64))
    return hashes


class LateReports:
    def __init__(self, store: SegmentStore, on_corrupt: Callable[[], None]) -> None:
        self.store, self._on_corrupt = store, on_corrupt
        self.digests = Index(shares_values=True)
        self.digests.load((t["key"].copy(), t["tag"].copy()) for t in map(store.table, sorted(store.spans)))
        for partition in self.digests.partitions():
            keys, digests = self.digests.entries(partition)
            void = ~np.isin(keys, store.index.entries(partition)[0])
            for key, digest in zip(keys[void].tolist(), digests[void].tolist(), strict=True):
                self.digests.discard(key, digest)

    def read(self, key: int) -> tuple[Record, Reports] | None:
        """The job's last record, and all its reports. If any record is corrupt, None until repair."""
        return self._read(key, {})

    def read_many(self, keys: Sequence[int]) -> Iterator[tuple[Record, Reports] | None]:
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

    def _read(self, key: int, ahead: dict[int, tuple[Record, ChainLink]]) -> tuple[Record, Reports] | None:
        if not (head := self.store.index.get(key)):
            return None
        place, last, parts, unsorted_bytes = head, None, list[Reports](), 0
        while place:
            if not (found := ahead.get(place) or self._link(key, place)):
                if self.store.index.discard(key, head):
                    self.digests.discard(key, self.digests.get(key) or 0)
                    self._on_corrupt()
                return None
            last, link = last or found[0], found[1]
            parts.append(Reports(link.rows, link.names, link.metrics))
            if (unsorted_bytes := unsorted_bytes + len(link.rows)) > MAX_UNSORTED_BYTES:
                parts, unsorted_bytes = [first_by_shard(parts[::-1])], 0
            place = link.previous
        return (last, first_by_shard(parts[::-1])) if last else None

    def note_corrupt(self, key: int, _place: int) -> None:
        """Reading the job drops its chain if the corrupt record is still part of it."""
        self.read(key)

    def add(self, batches: Iterable[LateRows]) -> None:
        """Append the batches, without reading from the disk."""
        for group in grouped(batches):
            if len(group.rows):
                digests = self.digests.get_many(group.keys) + np.add.reduceat(
                    _hashes(group.rows), group.starts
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
        names, metrics = group.names, group.metrics
        return [
            _encode(
                ChainLink(
                    previous,
                    rows[start * size : end * size],
                    names if len(names) <= end - start else {key: names[key] for key in workers[start:end]},
                    metrics,
                )
            )
            for previous, (start, end) in zip(
                self.store.index.get_many(group.keys).tolist(), group.spans(), strict=True
            )
        ]

    def merge(self, offered: Sequence[LateOfJob]) -> None:
        """Rewrite each job's chain as one record with the offered reports and no repeats, if that changes
        it."""
        records, held = [], self.read_many([key for key, _, _ in offered])
        for (key, closed_ms, reports), found in zip(offered, held, strict=True):
            both = first_by_shard([found[1], reports] if found else [reports])
            if (digest := int(_hashes(both.array).sum())) != (found[0].tag if found else 0):
                link = ChainLink(0, both.rows, both.names, both.metrics)
                records.append(Record(key, closed_ms, digest, _encode(link)))
        self._append(records)

    def _append(self, records: Iterable[Record]) -> None:
        table = self.store.append(list(records))
        self.digests.set_many(table["key"], table["tag"])

    def remove(self, number: int) -> None:
        for key, _, digest, _, _ in self.store.remove(number).tolist():
            self.digests.discard(key, digest)

    def drop(self, partitions: Sequence[int]) -> None:
        self.store.drop(partitions)
        for partition in partitions:
            self.digests.drop(partition)
