"""Reports that came after their job closed.

They trickle in one at a time, so nothing is rewritten: each record has a job's new ones, and the place of its
record before. The tag is a digest of all its shards so far, by which two replicas see if they hold the same.
"""

import struct
from array import array
from collections.abc import Callable, Iterable, Sequence
from functools import cache
from typing import NamedTuple

import msgspec
import numpy as np

from clippool.protocol.values import Reports, row_dtype
from clippool.storage.index import MASK, Index, mixed
from clippool.storage.segment import Record
from clippool.storage.store import Store

MAX_CACHED_SHARDS = 3_000_000  # in each of two generations
JOB_WEIGHT_SHARDS = 70  # what a cached job takes beside its shards

Late = tuple[int, int, Reports]  # a job's key, when it closed, and reports


class ChainLink(msgspec.Struct, array_like=True, gc=False):
    previous: int  # a place, or 0
    rows: bytes  # in any order
    names: dict[int, str]
    metrics: int


class Chain(NamedTuple):
    place: int
    digest: int
    shards: "array[int]"


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(ChainLink).decode


@cache
def _shard_of_row(metrics: int) -> struct.Struct:
    row = row_dtype(metrics)
    offset = row["worker"].itemsize  # the shard comes next
    return struct.Struct(f"<{offset}xI{row.itemsize - offset - 4}x")


class LateReports:
    def __init__(self, store: Store, on_rot: Callable[[], None]) -> None:
        self.store, self._on_rot = store, on_rot
        self.digests = Index(shares_values=True)
        self.digests.load((t["key"].copy(), t["tag"].copy()) for t in map(store.table, sorted(store.spans)))
        for partition in self.digests.partitions():
            keys, digests = self.digests.entries(partition)
            void = ~np.isin(keys, store.index.entries(partition)[0])
            for key, digest in zip(keys[void].tolist(), digests[void].tolist(), strict=True):
                self.digests.discard(key, digest)
        self._recent: dict[int, Chain] = {}  # so that a repeat is told from a new report with no read
        self._older: dict[int, Chain] = {}
        self._recent_shards = 0

    def read(self, key: int) -> tuple[Record, Reports] | None:
        """The job's last record, and all its reports. With any record bad, it has none until repair."""
        if not (head := self.store.index.get(key)):
            return None
        place, records, links = head, [], []
        while place:
            if not (record := self.store.read(key, place)):
                if self.store.index.discard(key, head):
                    self.digests.discard(key, self.digests.get(key) or 0)
                    self._on_rot()
                return None
            records.append(record)
            links.append(_decode(record.payload))
            place = links[-1].previous
        rows = np.frombuffer(b"".join(link.rows for link in links), row_dtype(links[0].metrics))
        names = {worker: name for link in links for worker, name in link.names.items()}
        used = {worker: names[worker] for worker in np.unique(rows["worker"]).tolist() if worker in names}
        return records[0], Reports(rows.take(rows["shard"].argsort()).tobytes(), used, links[0].metrics)

    def note_rot(self, key: int, _place: int) -> None:
        """Reading tells whether that record is still in the job's chain."""
        self.read(key)

    def _chain(self, key: int) -> Chain:
        if place := self.store.index.get(key):
            if (chain := self._recent.get(key) or self._older.get(key)) and chain.place == place:
                return chain
            if found := self.read(key):
                chain = Chain(place, found[0].tag, array("I", found[1].array["shard"].tobytes()))
                self._remember(key, chain)
                return chain
        return Chain(0, 0, array("I"))

    def _remember(self, key: int, chain: Chain) -> None:
        if key not in self._recent:
            self._recent_shards += JOB_WEIGHT_SHARDS + len(chain.shards)
            if self._recent_shards > MAX_CACHED_SHARDS:
                self._recent, self._older, self._recent_shards = {}, self._recent, len(chain.shards)
        self._recent[key] = chain

    def add(self, late: Iterable[Late]) -> None:
        """For each shard the first one stays."""
        by_job: dict[int, list[Late]] = {}
        for one in late:
            by_job.setdefault(one[0], []).append(one)
        records, shards = [], []
        for key, parts in by_job.items():
            chain = self._chain(key)
            new, link = _new_in(parts, chain)
            if new:
                records.append(
                    Record(key, parts[0][1], sum(map(mixed, new), chain.digest) & MASK, _encode(link))
                )
                shards.append(chain.shards + array("I", new))
        for record, place, held in zip(records, self.store.append(records), shards, strict=True):
            self.digests.set(record.key, record.tag)
            self._remember(record.key, Chain(place, record.tag, held))

    def remove(self, number: int) -> None:
        for key, _, digest, _, _ in self.store.remove(number).tolist():
            self.digests.discard(key, digest)

    def drop(self, partitions: Sequence[int]) -> None:
        self.store.drop(partitions)
        for partition in partitions:
            self.digests.drop(partition)


def _new_in(parts: list[Late], chain: Chain) -> tuple[Sequence[int], ChainLink]:
    first = parts[0][2]
    row = _shard_of_row(first.metrics)
    if len(parts) == 1 and len(first.rows) == row.size:  # the usual case
        shard = row.unpack(first.rows)
        return () if shard[0] in chain.shards else shard, ChainLink(
            chain.place, first.rows, first.names, first.metrics
        )
    held, names = set(chain.shards), dict[int, str]()
    new: dict[int, bytes] = {}
    for _, _, reports in parts:
        names |= reports.names
        for at, (one,) in enumerate(row.iter_unpack(reports.rows)):
            if one not in held and one not in new:
                new[one] = reports.rows[at * row.size : (at + 1) * row.size]
    return list(new), ChainLink(chain.place, b"".join(new.values()), names, first.metrics)
