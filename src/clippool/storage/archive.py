"""Closed jobs by key: the `Closed`, its counted reports, and its late reports, in a `SegmentStore` each.

Everything read is verified, and so is an absence. A copy that fails its check counts as lacking, for repair
to fetch again. If the archive may have lost track of a job, it calls `on_damage`, and opens as not `intact`.
"""

import asyncio
import logging
import time
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Container,
    Iterator,
    Mapping,
    Sequence,
)
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import Literal, Protocol, TypeVar, get_args

import numpy as np
from msgspec.structs import replace

from clippool.model.files import is_for_lack_of_room, why_unwritable
from clippool.model.rows import Rows
from clippool.protocol.job.amendments import Amendments, tombstone
from clippool.protocol.reports import values
from clippool.protocol.reports.crowding import Crowded
from clippool.protocol.reports.late import LateGaps, LateOfJob, LateRows
from clippool.protocol.reports.values import NO_REPORTS, Closed, Reports, Search, Unreadable
from clippool.storage import late_parts
from clippool.storage.counted import Counted
from clippool.storage.encoding import (
    PackedJob,
    pack_closed,
    pack_reports,
    split_slices,
    unpack_closed,
    unpack_reports,
)
from clippool.storage.folder import DiskFolder, Folder
from clippool.storage.index import Index, Keys
from clippool.storage.late import Chain, Doubts, LateReports, Skimmed
from clippool.storage.late_owed import Debt
from clippool.storage.late_packed import earliest_in, pages_of
from clippool.storage.late_parts import Digests, EarlyLast, Outline, digests_in
from clippool.storage.old_rows import have_digest
from clippool.storage.results import LostResult, Matches, Remains, Results
from clippool.storage.segment import MARK_BYTES, TABLE, Record, Slice
from clippool.storage.store import MAX_SEGMENT_RECORDS, SegmentStore
from clippool.storage.witness import Witness

READER_THREADS = 3
LATE_SEGMENT_FACTOR = 4  # their records are small and many
CHECKED_AT_START_BYTES = 8 * 2**20  # at the end of each store's last two segments
CHECKED_CHAINS = 128  # of late reports, in one step
CHECK_FILES_EVERY_S = 0.5
SCRUB_STEP_PAUSE_S = 0.05  # 5 MB a second
SCRUB_BUSY_PAUSE_S = 1.0  # it gives way to jobs, but never stops
SCRUB_FIRST_PAUSE_S = 2.0
SCRUB_PAUSE_S = 60.0

Kind = Literal["results", "counted", "late"]
Item = tuple[int, int, bytes]  # a key, when its job closed, and a packed value
T = TypeVar("T")

logger = logging.getLogger(__name__)


class Runner(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


_timings = ContextVar[list[float] | None]("timings", default=None)


@contextmanager
def timing() -> Iterator[list[float]]:
    """Lists the processor time of each piece of work that a `DiskArchive`'s threads do for this task."""
    token = _timings.set(timings := list[float]())
    try:
        yield timings
    finally:
        with suppress(ValueError):  # an abandoned task is closed in another context
            _timings.reset(token)


def _unpacked(items: Sequence[Item]) -> list[LateOfJob]:
    return [(key, closed_ms, unpack_reports(packed)) for key, closed_ms, packed in items]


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
        *,
        parity_folder_of: Callable[[Kind], Folder | None] = lambda kind: None,
    ) -> None:
        def store(kind: Kind) -> SegmentStore:
            folder, parity = folder_of(kind), parity_folder_of(kind)
            return SegmentStore(
                folder, segment_records, parity_folder=parity, keeps_checksums=kind == "results"
            )

        self._on_damage, self._reader, self._writer = on_damage, read, write
        self.problem: str | None = None  # why the last check of its files failed
        # Called from any thread, once for each corrupt record found.
        self.on_corrupt: Callable[[], None] = lambda: None
        self._results = Results(store("results"), lambda: self.on_corrupt())
        self._counted = Counted(store("counted"), self._results, lambda: self.on_corrupt())
        witness = Witness(
            self._results.store.folder
        )  # which cannot vanish unnoticed, since the log counts it
        late = SegmentStore(
            folder_of("late"),
            LATE_SEGMENT_FACTOR * segment_records,
            must_exist=len(self) > 0,
            witness=witness,
            parity_folder=parity_folder_of("late"),
        )
        self._exporting_late = asyncio.Lock()  # each export holds two copies of a job's late reports
        self._late = LateReports(late, self._results.store, lambda: self.on_corrupt())
        self._may_hide_holes = not late.intact  # in chains of late reports, where the scrub would not look
        self.amendments, self._late.is_deleted = Amendments(), self._is_deleted
        self._parts = self._results, self._late, self._counted
        self._expired_before_ms = 0
        self._has_surveyed = False
        # Grows with each new result, so the log can detect an old copy of the archive.
        self.sequence = self._sequence()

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
        """Store jobs durably. With None for reports, repair fetches them later. Safe to repeat."""

        def put() -> None:
            counted = {
                key: Record(key, closed.closed_ms, 0, pack_reports(reports))
                for key, closed, reports in jobs
                if reports and not reports.is_empty and self._lacks_reports(key, closed.closed_ms, closed)
            }
            self._counted.store.append(list(counted.values()))
            new = {key: closed for key, closed, _ in jobs if self._results.needs(key)}
            self._add_results([(key, closed, pack_closed(closed)) for key, closed in new.items()])

        await self._write(put)

    def _lacks_reports(self, key: int, closed_ms: int, closed: Closed | None = None) -> bool:
        """`closed` is the job's result, if that may not be stored yet."""
        is_deleted = self.amendments.is_deleted(key, closed) if closed else self._is_deleted(key)
        is_kept = closed_ms >= self._expired_before_ms and not is_deleted
        return is_kept and self._counted.store.index.get(key) is None

    def _is_deleted(self, key: int) -> bool:
        """False if another job has had the id since, as after a loss."""
        if key not in self.amendments.deleted:
            return False
        with suppress(Unreadable):
            return not (closed := self.lookup(key)) or self.amendments.is_deleted(key, closed)
        return False

    def _screened(self, key: int, closed: Closed, packed: bytes) -> tuple[int, Closed, bytes]:
        if (kept := self.amendments.screened(key, closed)) is closed:
            return key, closed, packed
        self.amendments.unerased.add(key)  # it may have come through the log
        return key, kept, pack_closed(kept)

    async def erase(self, deleted: Sequence[int]) -> set[int]:
        """Leave nothing of these jobs but their tombstones. Returns those that must wait for a repair."""
        keys, unreadable = list[int](), set[int]()

        def bury(some: Sequence[int]) -> None:
            new = dict[int, Closed]()
            for key in some:
                try:
                    closed = self.lookup(key)
                except Unreadable:
                    unreadable.add(key)
                    continue
                if not closed or self.amendments.is_deleted(key, closed):
                    keys.append(key)
                    new |= {key: tombstone(closed)} if closed and not closed.is_deleted else {}
            self._results.add([(key, closed, pack_closed(closed)) for key, closed in new.items()])

        for at in range(0, len(deleted), CHECKED_CHAINS):
            await self._write(partial(bury, deleted[at : at + CHECKED_CHAINS]))
        wanted = np.array(keys, np.uint64)
        results, late, counted = [
            await self._read(partial(one.store.places_of, wanted)) for one in self._parts
        ]

        def erase() -> None:
            self._counted.store.erase(counted)
            self._late.erase(keys, late)
            self._results.erase(
                sorted(set(results).difference(self.index("results").get_many(wanted).tolist()))
            )
            for part in self._parts:
                part.store.erase_gaps(set(keys))

        await self._write(erase)
        return unreadable

    def _add_results(self, jobs: list[tuple[int, Closed, bytes]]) -> None:
        self._results.add(jobs := [self._screened(*job) for job in jobs])
        if any(c.digest != NO_REPORTS and self._lacks_reports(key, c.closed_ms) for key, c, _ in jobs):
            self._counted.unchecked.add(self._results.store.active)

    async def put_late(self, late: Sequence[LateRows]) -> None:
        """Store late reports durably. They expire with the counted reports."""
        await self._write(lambda: self._late.add(late))

    async def counted(self, key: int) -> Reports | None:
        """The job's counted reports, if they are here and match its digest."""

        def read() -> Reports | None:
            with suppress(Unreadable):
                if (closed := self.lookup(key)) and closed.closed_ms >= self._expired_before_ms:
                    if closed.digest == NO_REPORTS:
                        return Reports()
                    if record := self._counted.record(key):
                        if have_digest(reports := unpack_reports(record.payload), closed.digest):
                            return reports
                        self._counted.note_corrupt(key, self._counted.store.index.get(key) or 0)
            return None

        return await self._read(read)

    async def has_counted(self, key: int) -> bool:
        """Whether a copy of the job's counted reports is here, and passes its checksum."""
        return await self._read(lambda: self.can_read_counted(key))

    def can_read_counted(self, key: int) -> bool:
        """The same, but it blocks."""
        return self._counted.record(key) is not None

    async def late(self, key: int, shards: Collection[int] | None = None) -> Reports | None:
        """The job's late reports, `ranked`. Raises `Unreadable`. Some may be missing while `doubts_late`.

        `shards` is as in `of_shards`.
        """
        found = await self._read(lambda: self._late.read(key, shards))
        if found and not found.is_whole:
            raise Unreadable(f"the late reports of job {key:016x} are damaged")
        return found.reports if found else None

    @property
    def doubts_late(self) -> bool:
        """Whether damage may have cost late reports that other replicas have."""
        return self._late.is_in_doubt

    def doubts_late_of(self, key: int) -> bool:
        return self._late.doubts(key)

    @property
    def late_from_ms(self) -> int:
        """Late reports of jobs that closed before then may have expired, whatever the setting is now."""
        return self._late.from_ms

    def late_gaps(self, partitions: Sequence[int]) -> LateGaps:
        gaps = self._late.gaps(partitions)
        gaps.counted_from_ms = self._results.store.counted_from_ms
        return gaps

    async def inherit_late_gaps(self, gaps: Sequence[LateGaps], *, is_rebuilt: bool) -> None:
        await self._write(lambda: self._late.inherit(gaps, is_rebuilt=is_rebuilt))
        if from_ms := min((one.counted_from_ms for one in gaps), default=0):
            await self._write(partial(self._results.store.raise_counted_from, from_ms))

    def doubted_late(self) -> frozenset[int]:
        """The jobs whose late reports are in doubt for damage of their own."""
        return self._late.all_doubts().keys

    async def note_merged_late(self, tags: Mapping[int, int]) -> None:
        """Whole copies of these jobs' late reports were absorbed, which had these digests at their donor."""
        await self._write(lambda: self._late.note_merged(tags))

    async def survey_late(self) -> Doubts:
        """Find the damaged late reports. Returns what `settle_late` needs."""
        for keys in self._late_keys() if self._may_hide_holes else ():
            await self._read(partial(self._read_chains, keys))
        self._may_hide_holes = False
        return self._late.all_doubts()

    async def renew_late_tags(self) -> AsyncIterator[None]:
        """Rewrite the chains that a backup could not mend. Yields after each step."""
        for keys in self._late_keys():
            await self.drop_late_repeats(keys)
            yield

    async def drop_late_repeats(self, keys: Sequence[int]) -> None:
        """Then replicas with the same rows have the same tag."""
        if old := await self._read(partial(self._late.with_old_tags, keys)):
            await self._write(partial(self._late.renew_tags, old))

    def _late_keys(self) -> Iterator[list[int]]:
        for partition in self._late.digests.partitions():
            keys = self._late.digests.entries(partition)[0].tolist()
            for at in range(0, len(keys), CHECKED_CHAINS):
                yield keys[at : at + CHECKED_CHAINS]

    def _read_chains(self, keys: Sequence[int]) -> list[Chain | None]:
        return list(self._late.read_many(keys))

    async def settle_late(self, doubts: Doubts) -> None:
        """Call once every other replica's late reports have been copied since `survey_late`."""
        await self._write(lambda: self._late.settle(doubts))

    def broken_late(self) -> dict[int, int]:
        """The jobs whose late reports are known to be damaged, and when each closed."""
        return self._late.broken()

    async def late_losses(self, keys: Sequence[int]) -> list[tuple[int, int, int]]:
        return await self._read(lambda: self._late.losses(keys))

    async def note_lost_late(self, jobs: Sequence[tuple[int, int, int]]) -> None:
        """`jobs` is another archive's `broken_late`, each with its digest there."""
        await self._write(lambda: self._late.note_lost(jobs))

    async def make_late_whole(self, key: int, closed_ms: int, reports: Reports) -> None:
        """Mend a job's late reports with all those of a quorum."""
        await self._write(lambda: self._late.make_whole((key, closed_ms, reports)))

    async def restored_late(self) -> list[int]:
        return await self._read(self._late.restored)

    @property
    def crowded(self) -> Crowded:
        return self._late.crowded

    def take_offered_late(self) -> set[int]:
        return self._late.take_offered()

    def _packed_late(
        self, keys: Sequence[int], restored: list[int], outlines: dict[int, Outline] | None = None
    ) -> Iterator[Record | None]:
        chains = self._late.read_many(keys) if outlines is None else self._outlined(keys, outlines)
        for found in chains:
            if found and found.is_whole and (found.reports.rows or found.is_restored):
                restored += [found.key] * found.is_restored
                yield Record(found.key, found.closed_ms, 0, pack_reports(found.reports, with_stamps=True))
            else:
                yield None

    def _outlined(self, keys: Sequence[int], outlines: dict[int, Outline]) -> Iterator[Chain | None]:
        for key, found in zip(keys, self._late.skim_many(keys), strict=True):
            if not isinstance(found, Skimmed):
                yield found
            elif (
                self._keeps_late_of(found.closed_ms) and (before_ns := self._late_before_ns(key)) is not None
            ):
                outlines[key] = replace(found.outline(), before_ns=before_ns)
                yield None
            else:
                yield self._late.read(key)

    def _keeps_late_of(self, closed_ms: int) -> bool:
        return closed_ms >= max(self._expired_before_ms, self.late_from_ms)

    def _late_before_ns(self, key: int) -> int | None:
        """For `EarlyLast`. It is 0 only for a job that came from no backup, and None if that is unknown."""
        with suppress(Unreadable):
            if closed := self.lookup(key):
                return max(closed.late_before_ns, closed.is_from_backup)
        return None

    async def held_late_parts(self, key: int, closed_ms: int) -> Digests | None:
        """None if this job's late reports may only be copied here whole."""
        return (
            await self._read(partial(self._late.held_parts, key)) if self._keeps_late_of(closed_ms) else None
        )

    async def export_late_parts(self, key: int, tag: int, parts: Collection[int]) -> bytes:
        """As `LateReports.read_parts`, but packed, and with no rows in place of None."""

        def export() -> bytes:
            return pack_reports(self._late.read_parts(key, tag, parts) or Reports(), with_stamps=True)

        async with self._exporting_late:
            return await self._read(export)

    async def absorb_late_parts(self, item: Item, digests: Digests, early: EarlyLast) -> bool:
        """Append the rows that are new, unless they are not the parts with these digests."""
        key, closed_ms, packed = item

        def checked() -> LateRows | None:
            reports = unpack_reports(packed)
            return (
                LateRows.of(key, closed_ms, early.rest_of(reports))
                if digests_in(reports) == digests
                else None
            )

        if rows := await self._read(checked):
            await self.put_late([rows])
        return rows is not None

    async def end_late_parts(self, key: int, closed_ms: int, early: EarlyLast) -> bool:
        """Call once all pages are stored. Returns False if damage has been found meanwhile."""
        if early.held:
            await self.put_late([LateRows.of(key, closed_ms, one) for one in early.held])
        await self.drop_late_repeats([key])
        return not self.doubts_late_of(key)

    async def search(self, search: Search) -> Matches:
        return await self._read(lambda: self._results.search(search, self.amendments))

    def note_expired(self, before_ms: int) -> None:
        """Reports of jobs closed before then are not served, and their absence is no damage."""
        self._expired_before_ms = self._late.expired_before_ms = before_ms

    async def has_late_expired(self, key: int, closed: Closed) -> bool:
        if closed.closed_ms < self._expired_before_ms:
            return True
        was_dropped = closed.closed_ms < self.late_from_ms

        def is_short() -> bool:
            if was_dropped and not ((found := self._late.read(key, ())) and found.is_restored):
                return True
            debts = self._late.owed.of(np.array([key], np.uint64))
            return bool(self._late.unpaid([debt for debt in debts if debt[1] == closed.closed_ms]))

        return (was_dropped or closed.is_from_backup) and await self._read(is_short)

    async def unpaid_late(self, keys: Keys) -> list[Debt]:
        """The tags by which `has_late_expired` holds for these jobs.

        They do not bind a job whose late reports were always here, since a donor's clock may have been ahead.
        """

        def binds(debt: Debt) -> bool:
            if debt[1] >= max(self._expired_before_ms, self.late_from_ms):
                with suppress(Unreadable):
                    return bool((closed := self.lookup(debt[0])) and closed.is_from_backup)
            return True

        return await self._read(lambda: self._late.unpaid(list(filter(binds, self._late.owed.of(keys)))))

    async def late_debts(self, jobs: Sequence[tuple[int, int]]) -> list[Debt]:
        """What another archive must `owe_late` before it absorbs these jobs: keys, and when each closed."""
        return await self._read(lambda: self._late.debts_of(jobs))

    @property
    def has_lost_debts(self) -> bool:
        return self._late.owed.is_damaged

    async def settle_debts(self) -> None:
        """Call once it owes all that the other replicas do."""
        await self._write(self._late.owed.rewrite)

    async def all_jobs(self) -> AsyncIterator[list[tuple[int, int]]]:
        """Their keys and when they closed, a segment at a time."""
        for number in sorted(self._results.store.spans.copy()):
            table = await self._read(partial(self._results.store.table, number))
            yield table[["key", "closed_ms"]].tolist()

    async def owe_late(self, debts: Sequence[Debt]) -> None:
        if debts:
            await self._write(lambda: self._late.owed.add(debts))

    async def restore_late(self, items: Sequence[Item], tags: Mapping[int, Sequence[int]]) -> None:
        """Each item is all of a job's late reports, as a backup has them. `tags` is as in `merge`."""
        rest = [item for item in items if not await self._restore_in_pages(*item)]
        await self._write(lambda: self._late.merge(_unpacked(rest), backup_tags=tags))

    async def _restore_in_pages(self, key: int, closed_ms: int, packed: bytes) -> bool:
        """False unless they are many, and their chain is plain. Only a whole copy can mend a hole."""
        if (
            len(split_slices(packed)) <= late_parts.PAGE_SLICES
            or await self.held_late_parts(key, closed_ms) is None
        ):
            return False
        earliest, before_ns = await self._read(lambda: (earliest_in(packed), self._late_before_ns(key)))
        early = EarlyLast(max((earliest or 0) + 1, before_ns or 0))
        pages = (LateRows.of(key, closed_ms, early.rest_of(page)) for page in pages_of(packed))
        while rows := await self._read(lambda: next(pages, None)):
            await self.put_late([rows])
        return await self.end_late_parts(key, closed_ms, early)

    async def expire(self, before_ms: int) -> None:
        """Drop the reports of jobs closed before then, and give their disk space back."""
        self.note_expired(before_ms)

        def expire_one(store: SegmentStore, remove: Callable[[int], object]) -> bool:
            for number, span in list(store.spans.items()):
                if span.newest_ms < before_ms:
                    try:
                        remove(number)
                    except OSError as error:
                        if not is_for_lack_of_room(error):
                            raise
                        store.free(number)
                        remove(number)
                    return True
                if number == store.active and span.oldest_ms < before_ms:
                    with suppress(OSError):
                        store.seal()  # or a trickle of new jobs would keep this segment from ever expiring
            return False

        def expire_next(debts: Mapping[int, list[Debt]]) -> bool:
            return expire_one(self._counted.store, self._counted.remove) or expire_one(
                self._late.store, partial(self._late.remove, debts)
            )

        while await self._write(partial(expire_next, await self._next_debts(before_ms))):
            pass

    async def _next_debts(self, before_ms: int) -> dict[int, list[Debt]]:
        """Of the segment that expires next. It is read in steps, so that no write waits for that."""

        def due(store: SegmentStore) -> list[int]:
            return [number for number, span in store.spans.copy().items() if span.newest_ms < before_ms]

        debts = dict[int, list[Debt]]()
        for number in [] if due(self._counted.store) else due(self._late.store)[:1]:
            keys = await self._read(partial(self._late.keys_in, number))
            for at in range(0, len(keys), CHECKED_CHAINS):
                debts |= await self._read(partial(self._late.debts_by_head, keys[at : at + CHECKED_CHAINS]))
        return debts

    async def drop(self, partitions: Sequence[int]) -> None:
        def drop() -> None:
            for store in (self._results.store, self._counted.store, self._late):
                store.drop(partitions)
            self._results.corrupt_keys.difference_update(
                [key for key in self.corrupt_keys() if key not in self]
            )

        await self._write(drop)

    # For repair and backups, which move values without unpacking them.

    def partitions(self) -> list[int]:
        """The partitions with any job here."""
        return self._results.store.index.partitions()

    def index(self, kind: Kind) -> Index:
        """An index, for reading only. Its values are places, or for late reports digests."""
        if kind == "late":
            return self._late.digests
        return self._counted.store.index if kind == "counted" else self._results.store.index

    def needs(self, kind: Kind, key: int) -> bool:
        """Whether no good copy is known to be here."""
        return self._results.needs(key) if kind == "results" else self.index(kind).get(key) is None

    @property
    def added(self) -> int:
        """How many results were stored since the archive was opened."""
        return self._results.added

    def added_since(self, position: int) -> tuple[int, list[int] | None]:
        """`added`, and the keys stored since it was `position`, or None if that is too long ago."""
        return self._results.added_since(position)

    async def records_after(
        self, kind: Kind, read: Mapping[int, int], limit: int
    ) -> tuple[Rows, dict[int, int]]:
        """Table rows of the records that are new since the call that returned `read`, the latest first.

        It ends with the segment that reaches `limit`. `read` counts each segment's rows, or is -1 for all.
        """
        store = {"results": self._results.store, "counted": self._counted.store, "late": self._late.store}[
            kind
        ]

        def find() -> tuple[Rows, dict[int, int]]:
            active, found = store.active, [np.zeros(0, TABLE)]
            counts = {number: read.get(number, 0) for number in sorted(store.spans.copy(), reverse=True)}
            for number, count in counts.items():
                if count >= 0 and sum(map(len, found)) < limit:
                    found.append((table := store.table(number))[count:][::-1])
                    counts[number] = -1 if number < active else len(table)
            return np.concatenate(found), counts

        return await self._read(find)

    async def lacking_among(self, keys: Sequence[int]) -> list[int]:
        """Those of these jobs whose counted reports should be here and are not."""
        return await self._read(lambda: list(filter(self._counted.lacks, keys)))

    async def still_kept_among(self, keys: list[int]) -> list[int]:
        """Those of these jobs whose reports can have neither expired nor been deleted."""
        may_have_expired, is_deleted = self._counted.may_have_expired, self._is_deleted
        return keys and await self._read(
            lambda: [key for key in keys if not (may_have_expired(key) or is_deleted(key))]
        )

    def note_gone(self, keys: Sequence[int]) -> None:
        """Every holder of these jobs has said that it lacks their counted reports."""
        self._counted.gone.set_many(np.array(keys, np.uint64), np.ones(len(keys), np.uint64))

    def is_gone(self, key: int) -> bool:
        return self._counted.gone.get(key) is not None

    async def is_lost_copy_of(self, key: int, closed: Closed) -> bool:
        """Whether `closed` is this job's corrupt result, so that a backup may repair it but not replace
        it."""
        return await self._read(lambda: self._results.is_lost_copy_of(key, closed))

    async def times_of(self, keys: Sequence[int]) -> list[LostResult]:
        """What is still known of these jobs, whose results cannot be read."""
        return await self._read(lambda: self._results.times_of(keys))

    async def remains_of(self, keys: Sequence[int]) -> list[Remains]:
        """Of those of these jobs whose results are known to be unreadable."""
        rotten = [key for key in keys if key in self._results.corrupt_keys]
        return await self._read(lambda: self._results.remains_of(rotten)) if rotten else []

    async def note_lost_results(self, jobs: Sequence[LostResult]) -> None:
        await self._write(lambda: self._results.note_lost(jobs))

    def corrupt_keys(self) -> list[int]:
        """The jobs whose `Closed` is known to be unreadable."""
        return sorted(self._results.corrupt_keys.copy())

    async def lacking(self, expired_before_ms: int) -> AsyncIterator[list[int]]:
        """The jobs whose counted reports should be here and are not, a segment at a time."""

        if not self._has_surveyed:
            await self._read(self._check_newest)
            await self._read(self._counted.survey)
            self._has_surveyed = True
        since_ms = max(expired_before_ms, self._expired_before_ms)
        for number in sorted(self._counted.unchecked.copy(), reverse=True):
            if keys := await self._read(partial(self._counted.lacking_in, number, since_ms)):
                yield keys

    def _check_newest(self) -> None:
        """Verify the newest records now, not at the scrub, since their jobs may have only two copies yet."""
        self._late.owed.check()
        for part in self._parts:
            for number in sorted(part.store.spans.copy())[-2:]:
                for bad in part.store.find_corrupt(number, CHECKED_AT_START_BYTES):
                    for key, place in bad:
                        part.note_corrupt(key, place)

    async def export(
        self,
        kind: Kind,
        keys: Sequence[int],
        max_bytes: int,
        restored: list[int] | None = None,
        outlines: dict[int, Outline] | None = None,
    ) -> tuple[list[Item], int]:
        """The readable values of the first keys, until they pass `max_bytes`, and how many keys that took.

        `restored` gets the keys of the late reports that a backup gave back after they had expired.
        With `outlines`, a large job's late reports are outlined there instead, and end the page.
        """

        def records() -> Iterator[Record | None]:
            if kind == "late":
                return self._packed_late(keys, [] if restored is None else restored, outlines)
            part, again = (
                (self._counted, self._counted.record)
                if kind == "counted"
                else (self._results, self._readable_result)
            )
            return (found or again(key) for key, found in zip(keys, part.store.read_many(keys), strict=True))

        def export() -> tuple[list[Item], int]:
            items: list[Item] = []
            size = 0
            for done, record in enumerate(records(), 1):
                if record:
                    items.append((record.key, record.closed_ms, record.payload))
                    if (size := size + len(record.payload)) >= max_bytes:
                        return items, done
                elif outlines:
                    return items, done
            return items, len(keys)

        async with self._exporting_late if kind == "late" else nullcontext():
            return await self._read(export)

    async def export_slice(self, key: int, start: int) -> Slice | None:
        """A slice of a job's packed counted reports. The receiver verifies the whole."""

        def read() -> Slice | None:
            place = self._counted.store.index.get(key)
            return self._counted.store.read_slice(key, place, start, values.SLICE_BYTES) if place else None

        return await self._read(read)

    async def export_jobs(
        self, keys: Sequence[int], max_bytes: int, only_late: Container[int] = ()
    ) -> list[PackedJob | None]:
        """The first of these jobs, until they pass `max_bytes`.

        A job of `only_late` that has both kinds of reports here gets empty bytes for its counted ones.
        """

        def late() -> Iterator[bytes | None]:
            for at in range(0, len(keys), CHECKED_CHAINS):
                kept = [key for key in keys[at : at + CHECKED_CHAINS] if not self._is_deleted(key)]
                found, is_kept = self._late.packed_many(kept), set(kept)
                yield from (next(found) if key in is_kept else None for key in keys[at : at + CHECKED_CHAINS])

        def export() -> list[PackedJob | None]:
            jobs: list[PackedJob | None] = []
            size, counted = 0, self._counted.store.read_many(key for key in keys if key not in only_late)
            for key, result, own_late in zip(keys, self._results.store.read_many(keys), late(), strict=True):
                result, own = (
                    result or self._readable_result(key),
                    None if key in only_late else next(counted),
                )
                jobs.append(job := self._packed(key, result, own, own_late, key in only_late))
                if (size := size + sum(len(value or b"") for value in job or ())) >= max_bytes:
                    break
            return jobs

        return await self._read(export)

    async def export_broken_late(
        self, keys: list[int], max_bytes: int
    ) -> list[tuple[int, bytes, list[Debt]]]:
        return await self._read(lambda: self._late.packed_broken(keys, max_bytes))

    def _packed(
        self, key: int, result: Record | None, counted: Record | None, late: bytes | None, only_late: bool
    ) -> PackedJob | None:
        if result and self._is_deleted(key):
            return PackedJob(pack_closed(tombstone(unpack_closed(result.payload))), None, None)
        if not result or result.closed_ms < self._expired_before_ms:
            return PackedJob(result.payload, None, None) if result else None
        if only_late and late and not self.needs("counted", key):
            return PackedJob(result.payload, b"", late)
        counted = counted or self._counted.record(key)
        return PackedJob(result.payload, counted.payload if counted else None, late)

    def _readable_result(self, key: int) -> Record | None:
        with suppress(Unreadable):
            return self._results.record(key)
        return None

    async def absorb(self, kind: Kind, items: Sequence[Item], restored: Container[int] = ()) -> None:
        """Durably add what another archive exported. `restored` is as in `export`."""

        def absorb() -> None:
            if kind == "results":
                new = [(key, packed) for key, _, packed in items if self._results.needs(key)]
                self._add_results([(key, unpack_closed(packed), packed) for key, packed in new])
            elif kind == "counted":
                lacking = [item for item in items if self._lacks_reports(item[0], item[1])]
                self._counted.store.append([Record(key, at_ms, 0, packed) for key, at_ms, packed in lacking])
            else:
                self._late.merge(_unpacked(items), restored)

        await self._write(absorb)

    async def scrub(self) -> AsyncIterator[None]:
        """Read everything once, to find corruption while other copies are good. Yields after each step."""

        def mend(store: SegmentStore, number: int) -> None:
            store.mend(number)
            if store is self._results.store and number == store.active:
                self._late.owed.check()

        for part in self._parts:
            for number in sorted({part.store.active, *part.store.spans.copy()}):
                await self._write(partial(mend, part.store, number))
                steps = part.store.find_corrupt(number)

                def step() -> bool:
                    bad = next(steps, None)  # noqa: B023
                    for key, place in bad or ():
                        part.note_corrupt(key, place)  # noqa: B023
                    return bad is not None

                while await self._read(step):
                    yield

    async def check_files(self) -> None:
        """Notice a deleted folder, which an idle reducer would otherwise not touch."""
        try:
            await self._write(self._check_files)
        except OSError as error:
            self.problem = why_unwritable(error)
            raise
        self.problem = None

    def _check_files(self) -> None:
        for part in self._parts:
            part.store.check_files()


def _timed(work: Callable[[], T], timings: list[float]) -> T:
    began = time.thread_time()
    done = work()
    timings.append(time.thread_time() - began)
    return done


def _threads(count: int, name: str) -> tuple[ThreadPoolExecutor, Runner]:
    pool = ThreadPoolExecutor(count, name)

    def run(work: Callable[[], T]) -> Awaitable[T]:
        if (timings := _timings.get()) is not None:
            work = partial(_timed, work, timings)
        return asyncio.get_running_loop().run_in_executor(pool, work)

    return pool, run


class DiskArchive(Archive):
    """Only one process may use the folder. If it is opened on an event loop, it scrubs itself, slowly."""

    def __init__(self, folder: Path, on_damage: Callable[[], None], **sizes: int) -> None:
        self._readers, read = _threads(READER_THREADS, "archive-read")
        self._writers, write = _threads(1, "archive-write")
        self._folders = {kind: DiskFolder(folder / kind) for kind in get_args(Kind)}
        self._parity_path = folder / "parity"
        parity = {kind: DiskFolder(self._parity_path / kind) for kind in get_args(Kind)}
        super().__init__(
            self._folders.__getitem__, on_damage, read, write, parity_folder_of=parity.get, **sizes
        )
        self._tasks: list[asyncio.Task[None]] = []
        self.is_reducer_busy: Callable[[], bool] = lambda: False
        with suppress(RuntimeError):
            loop = asyncio.get_running_loop()
            self._tasks = [loop.create_task(self._keep_scrubbing()), loop.create_task(self._keep_checking())]

    def _check_files(self) -> None:
        for folder in self._folders.values():
            folder.require_sound()
        super()._check_files()

    async def scrub(self) -> AsyncIterator[None]:
        await self._write(self._make_parity_folders)
        async for _ in super().scrub():
            yield

    def _make_parity_folders(self) -> None:
        """Never the archive's own, whose loss must be noticed."""
        with suppress(OSError):
            for path in self._parity_path, *(self._parity_path / kind for kind in get_args(Kind)):
                path.mkdir(exist_ok=True)

    async def _keep_checking(self) -> None:
        while True:
            await asyncio.sleep(CHECK_FILES_EVERY_S)
            with suppress(OSError):
                await self.check_files()

    async def _keep_scrubbing(self) -> None:
        await asyncio.sleep(SCRUB_FIRST_PAUSE_S)
        while True:
            try:
                async for _ in self.scrub():
                    await asyncio.sleep(SCRUB_BUSY_PAUSE_S if self.is_reducer_busy() else SCRUB_STEP_PAUSE_S)
            except OSError as error:
                logger.warning("the archive's scrub was cut short: %s", error)
            await asyncio.sleep(SCRUB_PAUSE_S)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._readers.shutdown()
        self._writers.shutdown()
