"""Reports that arrived after their job closed. They are kept as they came, and sorted when read.

Every rival for a shard is kept, since which one counts depends on the job that takes them over. A late
rollout's `uri` is kept in its source.
"""

import io
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import pairwise

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import Source
from clippool.model.rows import Rows
from clippool.protocol.reports import values
from clippool.protocol.reports.uris import uris_at
from clippool.protocol.reports.values import CONFLICTING, Closed, Reports, row_dtype

RANKED_SLICES = 4  # that are put in order at a time

LateOfJob = tuple[int, int, Reports]  # a job's key, when it closed, and reports


class LateRows(msgspec.Struct, array_like=True, gc=False, frozen=True, tag=60):
    """Late rows of any jobs with this number of metrics, in any order, with any repeats. A log record."""

    jobs: bytes  # the key of each row's job, as uint64
    closed_ms: bytes  # when that closed, as uint64
    rows: bytes  # as `row_dtype(metrics)`
    names: dict[int, Source]  # at least its rows' sources
    metrics: int
    stamps: bytes = b""  # of each row, as uint64. Releases before 0.6 kept none

    @classmethod
    def of(cls, key: int, closed_ms: int, reports: Reports) -> "LateRows":
        count, reports = len(reports.array), reports.with_uris_in_sources()
        jobs, times = key.to_bytes(8, "little") * count, closed_ms.to_bytes(8, "little") * count
        return cls(jobs, times, reports.rows, dict(reports.names), reports.metrics, reports.stamps)

    @property
    def size_bytes(self) -> int:
        return Reports(self.rows, self.names).size_bytes


class LateGaps(msgspec.Struct, array_like=True, gc=False):
    """Which late reports a replica cannot vouch for. One that is rebuilt from it cannot either."""

    partitions: list[int] = []  # any of their jobs is in doubt
    tags: dict[int, int] = {}  # by key, for a job in doubt: the tag of a copy that would end the doubt
    from_ms: int = 0  # those of jobs that closed before then may have expired
    counted_from_ms: int = 0  # the same for counted reports


class Grouped:
    """Late rows of one number of metrics, by job. A job's rows stay in the order in which they came."""

    def __init__(self, batches: Sequence[LateRows], wanted: int | None = None) -> None:
        jobs = np.frombuffer(b"".join([one.jobs for one in batches]), np.uint64)
        order = jobs.argsort(kind="stable") if wanted is None else (jobs == np.uint64(wanted)).nonzero()[0]
        jobs, self.metrics = jobs.take(order), batches[0].metrics
        self.rows = _taken(b"".join([one.rows for one in batches]), order, self.metrics)
        self.stamps = stamps_of(batches).take(order)
        self.starts = np.append(True, jobs[1:] != jobs[:-1])[: len(jobs)].nonzero()[0]  # of each job's rows
        self.keys = jobs.take(self.starts)
        times = np.frombuffer(b"".join([one.closed_ms for one in batches]), np.uint64)
        self.closed_ms = times.take(order.take(self.starts))
        self.names: dict[int, Source] = {}
        for one in batches:
            self.names |= one.names

    def keep(self, is_kept: NDArray[np.bool_]) -> None:
        """Drop the other rows, and the jobs that are left with none."""
        if not is_kept.all():
            counts, places = np.add.reduceat(is_kept, self.starts, dtype=np.intp), is_kept.nonzero()[0]
            self.rows, self.stamps = (
                _taken(self.rows.tobytes(), places, self.metrics),
                self.stamps.take(places),
            )
            self.starts = (counts.cumsum() - counts)[counts > 0]
            self.keys, self.closed_ms = self.keys[counts > 0], self.closed_ms[counts > 0]

    def reports(self, start: int, end: int) -> Reports:
        rows, stamps = self.rows[start:end].tobytes(), self.stamps[start:end].tobytes()
        return Reports(rows, self.names, self.metrics, stamps)

    def spans(self) -> Iterable[tuple[int, int]]:
        return pairwise([*self.starts.tolist(), len(self.rows)])


def grouped(batches: Iterable[LateRows], wanted: int | None = None) -> list[Grouped]:
    """With `wanted`, only that job's rows."""
    by_metrics: dict[int, list[LateRows]] = {}
    for batch in batches:
        by_metrics.setdefault(batch.metrics, []).append(batch)
    return [Grouped(some, wanted) for some in by_metrics.values()]


def by_job(
    batches: Iterable[LateRows], wanted: int | None = None, where: Callable[[int], bool] = lambda key: True
) -> list[LateOfJob]:
    return [
        (
            key,
            closed_ms,
            ranked([group.reports(start, end)]),
        )
        for group in grouped(batches, wanted)
        for key, closed_ms, (start, end) in zip(
            group.keys.tolist(), group.closed_ms.tolist(), group.spans(), strict=True
        )
        if where(key)
    ]


def ranked(parts: Sequence[Reports]) -> Reports:
    """One job's late rows without exact repeats: by shard, then the lowest attempt, then the earliest."""
    if not (parts := [part for part in parts if part.rows]):
        return Reports()
    metrics, size = parts[0].metrics, sum(len(part.rows) for part in parts)
    packed = io.BytesIO(bytes(size))  # it takes memory as it is written, and `getvalue` will not copy it
    kept_stamps, workers = [], set[int]()
    for rows, stamps in _in_order(parts):
        if (is_next_alike := rows["shard"][1:] == rows["shard"][:-1]).any():
            is_kept = ~(np.append(is_next_alike, False) | np.append(False, is_next_alike))
            contested, whole = (~is_kept).nonzero()[0], rows.view((np.void, rows.itemsize))
            is_kept[contested.take(np.unique(whole.take(contested), return_index=True)[1])] = True
            rows, stamps = whole.compress(is_kept).view(rows.dtype), stamps.compress(is_kept)
        packed.write(rows.view(np.uint8).data)
        kept_stamps.append(stamps)
        workers.update(rows["worker"].tolist())
    packed.truncate()
    stamps = np.concatenate(kept_stamps)
    names = {worker: part.names[worker] for part in parts for worker in part.names.keys() & workers}
    return Reports(packed.getvalue(), names, metrics, stamps.tobytes() if stamps.any() else b"")


def _in_order(parts: Sequence[Reports]) -> Iterator[tuple[Rows, NDArray[np.uint64]]]:
    """The rows by rank, with their stamps, a few slices at a time. A shard's rows stay together."""
    dtype, stamps = row_dtype(parts[0].metrics), stamps_of(parts)
    blocks = [np.frombuffer(block, dtype) for block in _blocks(parts)]
    if len(stamps) == 1:
        yield blocks[0], stamps
        return
    shards, attempts = (np.concatenate([block[name] for block in blocks]) for name in ("shard", "attempt"))
    order = np.lexsort((stamps, attempts & (CONFLICTING - 1), shards))
    shards, whole = shards.take(order), np.dtype((np.void, dtype.itemsize))
    start, step = 0, max(values.SLICE_BYTES // dtype.itemsize, 1) * RANKED_SLICES
    while start < len(order):
        end = int(shards.searchsorted(shards[min(start + step, len(order)) - 1], "right"))
        places, rows, first = order[start:end], np.empty(end - start, whole), 0
        for block in blocks:
            if len(at := ((first <= places) & (places < first + len(block))).nonzero()[0]):
                rows[at] = block.view(whole).take(places.take(at) - first)
            first += len(block)
        yield rows.view(dtype), stamps.take(places)
        start = end


def _blocks(parts: Sequence[Reports]) -> Iterator[bytes]:
    """The parts' rows, with small neighbours joined. A large part is not copied."""
    runs, size = list[list[bytes]](), 0
    for part in parts:
        if not runs or size + len(part.rows) > RANKED_SLICES * values.SLICE_BYTES:
            runs.append([])
            size = 0
        runs[-1].append(part.rows)
        size += len(part.rows)
    return (b"".join(run) if run[1:] else run[0] for run in runs)


def of_shards(late: Reports, shards: Collection[int] | None) -> Reports:
    """The rows of those shards, or of all for None, and the earliest row, which `are_awaited` needs."""
    if shards is None or not late.rows:
        return late
    is_kept = are_of(late, shards)
    is_kept[stamps_of([late]).argmin()] = True
    return where(late, is_kept)


def are_of(late: Reports, shards: Collection[int]) -> NDArray[np.bool_]:
    own = late.array["shard"]
    if isinstance(shards, range) and shards.step == 1:
        return (shards.start <= own) & (own < shards.stop)
    return np.isin(own, list(shards))


def where(late: Reports, is_kept: NDArray[np.bool_]) -> Reports:
    """Some of the rows, with their stamps, sources and uris."""
    stamps, rows = stamps_of([late]), _taken(late.rows, is_kept.nonzero()[0], late.metrics)
    uris = uris_at(late.array, late.uris, is_kept)
    names = {key: late.names[key] for key in late.names.keys() & set(rows["worker"].tolist())}
    return Reports(rows.tobytes(), names, late.metrics, stamps.compress(is_kept).tobytes(), uris=uris)


def awaiting(closed: Closed, earliest: int | None) -> Closed:
    """The job as a restore decides it, before it stores its late reports. Those with this stamp go last."""
    return closed if earliest is None else msgspec.structs.replace(closed, late_before_ns=earliest + 1)


def are_awaited(before_ns: int, late: Reports) -> bool:
    """Whether these late reports lack those of the backup that a job with this `late_before_ns` came from."""
    return bool(before_ns) and not (stamps_of([late]) < before_ns).any()


def stamps_of(parts: Sequence[Reports | LateRows]) -> NDArray[np.uint64]:
    """Rows with no stamps count as the earliest."""
    stamps = [one.stamps or bytes(len(one.rows) // row_dtype(one.metrics).itemsize * 8) for one in parts]
    return np.frombuffer(b"".join(stamps), np.uint64)


def _taken(packed: bytes, places: NDArray[np.intp], metrics: int) -> Rows:
    """The rows at `places`. They are copied as items with no fields, which numpy does far faster."""
    dtype = row_dtype(metrics)
    return np.frombuffer(packed, np.dtype((np.void, dtype.itemsize))).take(places).view(dtype)
