"""Closed jobs by key: the `Closed`, its counted reports, and reports that came late, in a `Store` each.

Everything read is verified, and so is an absence. A copy that fails its check counts as lacking, for repair
to fetch again. If the archive may have lost track of a job, it calls `on_damage`, and opens as not `intact`.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Literal, Protocol, TypeVar

import numpy as np

from clippool.protocol.values import NO_REPORTS, Closed, Listed, Reports, Search, Unreadable
from clippool.storage.encoding import PackedJob, pack_closed, pack_reports, unpack_closed, unpack_reports
from clippool.storage.folder import DiskFolder, Folder
from clippool.storage.index import Index
from clippool.storage.late import LateReports, chunks_of
from clippool.storage.results import Results
from clippool.storage.segment import MARK_BYTES, Record
from clippool.storage.store import MAX_SEGMENT_RECORDS, Store, places

READER_THREADS = 3
SCRUB_STEP_PAUSE_S = 0.05  # 5 MB a second
SCRUB_FIRST_PAUSE_S = 5.0
SCRUB_PAUSE_S = 60.0

Kind = Literal["results", "counted", "late"]
Item = tuple[int, int, bytes]  # a key, when its job closed, and a packed value
T = TypeVar("T")

logger = logging.getLogger(__name__)


class Runner(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


class Archive:
    """The coroutines run beside the event loop, and raise `OSError` when the disk fails them.

    `write` must run one piece of work at a time. `read` may run several, beside it.
    """

    def __init__(
        self,
        folder_of: Callable[[Kind], Folder],
        on_damage: Callable[[], None],
        read: Runner,
        write: Runner,
        segment_records: int = MAX_SEGMENT_RECORDS,
    ) -> None:
        self._on_damage, self._reader, self._writer = on_damage, read, write
        self._results = Results(Store(folder_of("results"), segment_records))
        self._counted = Store(folder_of("counted"), segment_records)
        self._late = LateReports(Store(folder_of("late"), segment_records))
        self._expired_before_ms = 0
        self._unchecked: set[int] = set()  # segments whose jobs may lack their reports
        self._has_surveyed = False
        self.sequence = self._sequence()  # grows with each new result, so the log can tell an older archive

    def _sequence(self) -> int:
        return self._results.store.end - MARK_BYTES

    @property
    def intact(self) -> bool:
        """False if damage may have dropped a job, until `mark_intact`."""
        return self._results.store.intact

    async def mark_intact(self) -> None:
        if not self.intact:
            await self._write(lambda: self._results.store.set_intact(True))

    async def _read(self, work: Callable[[], T]) -> T:
        return await self._watched(self._reader(work))

    async def _write(self, work: Callable[[], T]) -> T:
        def then_count() -> T:
            done = work()
            self.sequence = self._sequence()
            return done

        return await self._watched(self._writer(then_count))

    async def _watched(self, work: Awaitable[T]) -> T:
        try:
            return await work
        except FileNotFoundError as error:
            logger.error("the archive has lost a file: %s", error)
            self._on_damage()
            raise

    def __len__(self) -> int:
        return len(self._results.store.index)

    def __bool__(self) -> bool:
        return True

    def __contains__(self, key: int) -> bool:
        """Reads nothing from the disk."""
        return self._results.store.index.get(key) is not None

    def lookup(self, key: int) -> Closed | None:
        """Runs on the event loop, for every new job. Raises `Unreadable`."""
        try:
            record = self._results.record(key)
        except OSError as error:
            raise Unreadable(str(error)) from error
        return unpack_closed(record.payload) if record else None

    async def put(self, jobs: Sequence[tuple[int, Closed, Reports | None]]) -> None:
        """Durably. With None, the counted reports are lacking until repair finds them. Safe to repeat."""

        def put() -> None:
            counted = {
                key: Record(key, closed.closed_ms, 0, pack_reports(reports))
                for key, closed, reports in jobs
                if reports and reports.rows and self._lacks_reports(key, closed.closed_ms)
            }
            self._counted.append(list(counted.values()))
            new = {key: closed for key, closed, _ in jobs if self._results.needs(key)}
            self._add_results([(key, closed, pack_closed(closed)) for key, closed in new.items()])

        await self._write(put)

    def _lacks_reports(self, key: int, closed_ms: int) -> bool:
        return closed_ms >= self._expired_before_ms and self._counted.index.get(key) is None

    def _add_results(self, jobs: list[tuple[int, Closed, bytes]]) -> None:
        self._results.add(jobs)
        if any(c.digest != NO_REPORTS and self._lacks_reports(key, c.closed_ms) for key, c, _ in jobs):
            self._unchecked.add(self._results.store.active)

    async def put_late(self, late: Sequence[tuple[int, Reports]]) -> None:
        """Durably. For each shard the first one stays. They expire with the counted reports."""

        def put() -> None:
            chunks = []
            for key, reports in late:
                closed_ms = self._closed_ms(key)
                chunks += [(chunk, closed_ms, part) for chunk, part in chunks_of(key, reports)]
            self._late.add(chunks)

        await self._write(put)

    def _closed_ms(self, key: int) -> int:
        """For a job that cannot be read, the newest time known."""
        with suppress(Unreadable):
            if closed := self.lookup(key):
                return closed.closed_ms
        return max([self._expired_before_ms, *(s.newest_ms for s in self._results.store.spans.values())])

    async def counted(self, key: int) -> Reports | None:
        """Only if they match the job's digest."""

        def read() -> Reports | None:
            with suppress(Unreadable):
                if (closed := self.lookup(key)) and closed.closed_ms >= self._expired_before_ms:
                    if closed.digest == NO_REPORTS:
                        return Reports()
                    if record := self._counted_record(key):
                        if (reports := unpack_reports(record.payload)).digest() == closed.digest:
                            return reports
                        self._forget_counted(key, self._counted.index.get(key) or 0)
            return None

        return await self._read(read)

    def _counted_record(self, key: int) -> Record | None:
        if (place := self._counted.index.get(key)) is None:
            return None
        if not (record := self._counted.read(key, place)):
            self._forget_counted(key, place)
        return record

    def _forget_counted(self, key: int, place: int) -> None:
        if self._counted.index.discard(key, place) and (at := self._results.store.index.get(key)):
            logger.error("the reports of job %016x are damaged, and will be copied from another replica", key)
            self._unchecked.add(at >> 32)

    async def late(self, key: int) -> Reports | None:
        return await self._read(lambda: self._late.of_job(key, self._expired_before_ms))

    async def search(self, search: Search) -> list[Listed]:
        try:
            return await self._read(lambda: self._results.search(search))
        except Unreadable as error:
            raise OSError(str(error)) from error

    async def expire(self, before_ms: int) -> None:
        """Drop the reports of jobs closed before then, and give their disk space back."""
        self._expired_before_ms = before_ms

        def expire_one(store: Store, remove: Callable[[int], object]) -> bool:
            for number, span in list(store.spans.items()):
                if span.newest_ms < before_ms:
                    remove(number)
                    return True
                if number == store.active and span.oldest_ms + span.newest_ms < 2 * before_ms:
                    store.seal()  # or a trickle of new jobs would keep it for good
            return False

        while await self._write(
            lambda: (
                expire_one(self._counted, self._counted.remove)
                or expire_one(self._late.store, self._late.remove)
            )
        ):
            pass

    async def drop(self, partitions: Sequence[int]) -> None:
        def drop() -> None:
            for store in (self._results.store, self._counted, self._late):
                store.drop(partitions)
            self._results.rotten.difference_update([key for key in self.rotten() if key not in self])

        await self._write(drop)

    # For repair and backups, which move values without unpacking them.

    def partitions(self) -> list[int]:
        """Those with any job here."""
        return self._results.store.index.partitions()

    def index(self, kind: Kind) -> Index:
        """To read only. The values are places, but those of late reports are digests."""
        if kind == "late":
            return self._late.digests
        return self._counted.index if kind == "counted" else self._results.store.index

    def rotten(self) -> list[int]:
        """The jobs whose `Closed` is known to be unreadable."""
        return sorted(self._results.rotten.copy())

    async def lacking(self, expired_before_ms: int) -> AsyncIterator[list[int]]:
        """The jobs whose counted reports should be here and are not, a segment at a time."""

        def check(number: int) -> list[int]:
            self._unchecked.discard(number)  # first, so that a put beside this call is not missed
            span = self._results.store.spans.get(number)
            if not span or span.newest_ms < expired_before_ms:
                return []
            try:
                keys = self._lacking_in(number, expired_before_ms)
            except OSError:
                self._unchecked.add(number)
                raise
            if keys:
                self._unchecked.add(number)
            return keys

        if not self._has_surveyed:
            self._unchecked.update(await self._read(self._segments_without_reports))
            self._has_surveyed = True
        for number in sorted(self._unchecked.copy(), reverse=True):
            if keys := await self._read(lambda: check(number)):  # noqa: B023
                yield keys

    def _segments_without_reports(self) -> set[int]:
        """From the indexes alone, so that a start does not go through every job."""
        numbers: set[int] = set()
        for partition in self.partitions():
            keys, places = self._results.store.index.entries(partition)
            lacking = ~np.isin(keys, self._counted.index.entries(partition)[0], assume_unique=True)
            numbers.update(np.flatnonzero(np.bincount((places[lacking] >> 32).astype(np.intp))).tolist())
        return numbers

    def _lacking_in(self, number: int, expired_before_ms: int) -> list[int]:
        table, keys = self._results.store.table(number), []
        table = table[table["closed_ms"] >= max(expired_before_ms, self._expired_before_ms)]
        for key, place in zip(table["key"].tolist(), places(number, table).tolist(), strict=True):
            if self._counted.index.get(key) is None and self._results.store.index.get(key) == place:
                with suppress(Unreadable):
                    if (closed := self.lookup(key)) and closed.digest != NO_REPORTS:
                        keys.append(key)
        return keys

    async def export(self, kind: Kind, keys: Sequence[int], max_bytes: int) -> tuple[list[Item], int]:
        """The readable values of the first keys, until they pass `max_bytes`, and how many keys that took."""
        stores = {"results": self._results.store, "counted": self._counted, "late": self._late.store}
        noting_rot = {
            "results": self._readable_result,
            "counted": self._counted_record,
            "late": self._late.chunk,
        }

        def export() -> tuple[list[Item], int]:
            items: list[Item] = []
            size = 0
            for done, (key, found) in enumerate(zip(keys, stores[kind].read_many(keys), strict=True), 1):
                if record := found or noting_rot[kind](key):
                    items.append((key, record.closed_ms, record.payload))
                    if (size := size + len(record.payload)) >= max_bytes:
                        return items, done
            return items, len(keys)

        return await self._read(export)

    async def export_jobs(self, keys: Sequence[int], max_bytes: int) -> list[PackedJob | None]:
        """The first of these jobs, until they pass `max_bytes`."""

        def export() -> list[PackedJob | None]:
            jobs: list[PackedJob | None] = []
            size, records = 0, (self._results.store.read_many(keys), self._counted.read_many(keys))
            for key, result, counted in zip(keys, *records, strict=True):
                jobs.append(job := self._packed(key, result or self._readable_result(key), counted))
                if (size := size + sum(len(value or b"") for value in job or ())) >= max_bytes:
                    break
            return jobs

        return await self._read(export)

    def _packed(self, key: int, result: Record | None, counted: Record | None) -> PackedJob | None:
        if not result or result.closed_ms < self._expired_before_ms:
            return PackedJob(result.payload, None, None) if result else None
        counted, late = counted or self._counted_record(key), self._late.of_job(key, self._expired_before_ms)
        return PackedJob(
            result.payload, counted.payload if counted else None, pack_reports(late) if late else None
        )

    def _readable_result(self, key: int) -> Record | None:
        with suppress(Unreadable):
            return self._results.record(key)
        return None

    async def absorb(self, kind: Kind, items: Sequence[Item]) -> None:
        """Durably add what another archive exported."""

        def absorb() -> None:
            if kind == "results":
                new = [(key, packed) for key, _, packed in items if self._results.needs(key)]
                self._add_results([(key, unpack_closed(packed), packed) for key, packed in new])
            elif kind == "counted":
                lacking = [item for item in items if self._lacks_reports(item[0], item[1])]
                self._counted.append([Record(key, at_ms, 0, packed) for key, at_ms, packed in lacking])
            else:
                kept = [item for item in items if item[1] >= self._expired_before_ms]
                self._late.add([(key, at_ms, unpack_reports(packed)) for key, at_ms, packed in kept])

        await self._write(absorb)

    async def scrub(self) -> AsyncIterator[None]:
        """Read everything once, so that rot is found while other copies are good. Yields after each step."""
        for store, on_rot in (
            (self._results.store, self._results.note_rot),
            (self._late.store, self._late.forget),
            (self._counted, self._forget_counted),
        ):
            for number in sorted({store.active, *store.spans.copy()}):
                await self._write(lambda: store.mend(number))  # noqa: B023
                steps: Iterator[list[tuple[int, int]]] = store.find_rot(number)
                while (bad := await self._read(lambda: next(steps, None))) is not None:  # noqa: B023
                    for key, place in bad:
                        on_rot(key, place)
                    yield


def _threads(count: int, name: str) -> tuple[ThreadPoolExecutor, Runner]:
    pool = ThreadPoolExecutor(count, name)
    return pool, lambda work: asyncio.get_running_loop().run_in_executor(pool, work)


class DiskArchive(Archive):
    """Only one process may use the folder. If it is opened on an event loop, it scrubs itself, slowly."""

    def __init__(self, folder: Path, on_damage: Callable[[], None], **sizes: int) -> None:
        self._readers, read = _threads(READER_THREADS, "archive-read")
        self._writers, write = _threads(1, "archive-write")
        super().__init__(lambda kind: DiskFolder(folder / kind), on_damage, read, write, **sizes)
        self._scrubbing: asyncio.Task[None] | None = None
        with suppress(RuntimeError):
            self._scrubbing = asyncio.get_running_loop().create_task(self._keep_scrubbing())

    async def _keep_scrubbing(self) -> None:
        await asyncio.sleep(SCRUB_FIRST_PAUSE_S)
        while True:
            try:
                async for _ in self.scrub():
                    await asyncio.sleep(SCRUB_STEP_PAUSE_S)
            except OSError as error:
                logger.warning("the archive's scrub was cut short: %s", error)
            await asyncio.sleep(SCRUB_PAUSE_S)

    def close(self) -> None:
        if self._scrubbing:
            self._scrubbing.cancel()
        self._readers.shutdown()
        self._writers.shutdown()
