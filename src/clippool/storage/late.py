"""Reports that came after their job closed.

They trickle in, so a job's are kept in chunks of neighbouring shards, and a new one rewrites only its chunk.
A chunk's tag is a digest of its shards, by which two replicas see whether they hold the same.
"""

import hashlib
from collections.abc import Iterator, Sequence

import numpy as np

from clippool.model import limits
from clippool.model.rows import Rows
from clippool.protocol.values import Reports
from clippool.storage.encoding import pack_reports, unpack_reports
from clippool.storage.index import PARTITION_SHIFT, Index
from clippool.storage.segment import Record
from clippool.storage.store import Store

CHUNK_SHARDS = 128
MAX_CHUNKS = limits.MAX_SHARDS // CHUNK_SHARDS + 1


def _hash(data: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(data, digest_size=8).digest(), "little")


def _first_chunk(job: int) -> int:
    """The key of the job's chunk 0. All of its chunks fall in its own partition."""
    within = _hash(job.to_bytes(8, "little")) % ((1 << PARTITION_SHIFT) - MAX_CHUNKS)
    return job >> PARTITION_SHIFT << PARTITION_SHIFT | within


def _with_names(rows: Rows, names: dict[int, str], metrics: int) -> Reports:
    used = {worker: names[worker] for worker in np.unique(rows["worker"]).tolist() if worker in names}
    return Reports(rows.tobytes(), used, metrics)


def _merged(parts: Sequence[Reports]) -> Reports:
    """For each shard, the first."""
    rows = np.concatenate([part.array for part in parts])
    names = {worker: name for part in parts for worker, name in part.names.items()}
    return _with_names(rows[np.unique(rows["shard"], return_index=True)[1]], names, parts[0].metrics)


def chunks_of(job: int, reports: Reports) -> Iterator[tuple[int, Reports]]:
    rows, first = _merged([reports]).array, _first_chunk(job)
    numbers, starts = np.unique(rows["shard"] // CHUNK_SHARDS, return_index=True)
    for number, part in zip(numbers.tolist(), np.split(rows, starts[1:]), strict=False):
        yield first + number, _with_names(part, reports.names, reports.metrics)


class LateReports:
    def __init__(self, store: Store) -> None:
        self.store = store
        self.digests = Index(shares_values=True)  # by chunk
        self.digests.load((t["key"].copy(), t["tag"].copy()) for t in map(store.table, sorted(store.spans)))
        for partition in self.digests.partitions():
            keys, digests = self.digests.entries(partition)
            void = ~np.isin(keys, store.index.entries(partition)[0])
            for key, digest in zip(keys[void].tolist(), digests[void].tolist(), strict=True):
                self.digests.discard(key, digest)

    def chunk(self, key: int) -> Record | None:
        if (place := self.store.index.get(key)) is None:
            return None
        if not (record := self.store.read(key, place)):
            self.forget(key, place)
        return record

    def forget(self, key: int, place: int) -> None:
        if self.store.index.discard(key, place):
            self.digests.discard(key, self.digests.get(key) or 0)

    def add(self, chunks: Sequence[tuple[int, int, Reports]]) -> None:
        """Each is a chunk's key, when its job closed, and reports of its shards."""
        changed: dict[int, tuple[int, Reports]] = {}
        for key, closed_ms, reports in chunks:
            if key in changed:
                changed[key] = closed_ms, _merged([changed[key][1], reports])
            elif not (record := self.chunk(key)):
                changed[key] = closed_ms, reports
            else:
                held = unpack_reports(record.payload)
                if len((both := _merged([held, reports])).rows) > len(held.rows):
                    changed[key] = closed_ms, both
        records = [
            Record(key, closed_ms, _hash(reports.array["shard"].tobytes()), pack_reports(reports))
            for key, (closed_ms, reports) in changed.items()
        ]
        self.store.append(records)
        for record in records:
            self.digests.set(record.key, record.tag)

    def of_job(self, job: int, expired_before_ms: int) -> Reports | None:
        first = _first_chunk(job)
        records = map(self.chunk, self.store.index.keys_between(first, first + MAX_CHUNKS))
        parts = [unpack_reports(r.payload) for r in records if r and r.closed_ms >= expired_before_ms]
        return _merged(parts) if parts else None

    def remove(self, number: int) -> None:
        for key, _, digest, _, _ in self.store.remove(number).tolist():
            self.digests.discard(key, digest)

    def drop(self, partitions: Sequence[int]) -> None:
        self.store.drop(partitions)
        for partition in partitions:
            self.digests.drop(partition)
