"""Moves closed jobs from the log to the archive, and frees the log's old segments."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterable, Iterator
from itertools import takewhile

from clippool.model.errors import Unavailable
from clippool.model.files import why_unwritable
from clippool.protocol.consensus.burst import Patience
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import Ages, Checkpoint, Copy, encode
from clippool.protocol.placement.recovery import DiskHistory
from clippool.protocol.reports import values
from clippool.protocol.reports.tables import WHOLE
from clippool.protocol.timing import RETRY_S, SLOW_TICK_S
from clippool.reducer.driver import Driver
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import PAUSE_S, Tasks, resolve, sweep

MAX_PUT_BYTES = 16 * 2**20
MAX_UNARCHIVED_BYTES = 128 * 2**20  # past this, the reducer reports that its disk is too slow
PUT_OFF_SHARE = 1 / 4  # of the memory for open jobs: what closed ones may hold while they wait for a burst
SPARE_SEGMENTS = 8  # the log may keep this many, plus three times what its open jobs need
SEGMENT_BYTES, CELL_BYTES = 16 * 2**20, 64  # about what a segment holds, and what one score takes of it
GATHER_S = SLOW_TICK_S
STUCK_AFTER_S = 2 * SLOW_TICK_S  # of one write to the archive
REST_S_PER_JOB = 3e-5  # after a look at which segments the open jobs need
COPY_OVERHEAD_BYTES = 5_000  # a job's fixed cost, counted against a slice's size

logger = logging.getLogger(__name__)


class Archiver:
    def __init__(self, driver: Driver, history: DiskHistory, ports: Ports, tasks: Tasks) -> None:
        self._driver, self._state, self._history = driver, driver.replica.state, history
        self._log, self._archive, self._now = ports.log, ports.archive, ports.clock.now
        self._tasks, self._turn = tasks, asyncio.Lock()
        self._writing_since = self._due_at = math.inf
        self._archiving, self._reclaiming = Patience(self._state.burst), Patience(self._state.burst)
        self._put_off_bytes = 0  # that waited for a burst, and not for the disk
        self._rewritten_bytes: dict[int, int] = {}  # by key: what a job's last rewrite took
        self._problem: str | None = None
        self.first_sound_segment = 0  # those before it are damaged, and must go soon
        self._first_clean_segment = 0  # those before it may hold a deleted job
        # Gets the jobs that were archived without their reports: their keys, and when each closed.
        self.on_bare: Callable[[Iterable[tuple[int, int]]], None] = lambda jobs: None

    @property
    def problem(self) -> str | None:
        return self._problem or self._archive.problem

    def is_backed_up(self) -> bool:
        """One large job's reports are no sign of a slow disk, so the largest is left out."""
        return self._waiting_bytes(but_largest=True) > MAX_UNARCHIVED_BYTES + self._put_off_bytes

    def _waiting_bytes(self, *, but_largest: bool = False) -> int:
        sizes = [one.size_bytes for one in self._state.unarchived.values()]
        late = sum(one.size_bytes for one in self._state.late)
        return sum(sizes) + late - but_largest * max(sizes, default=0)

    def _portions(self) -> Iterator[list[int]]:
        portion, size = [], 0
        for key, one in list(self._state.unarchived.items()):
            portion.append(key)
            size += len(one.closed.body) + one.size_bytes
            if size > MAX_PUT_BYTES:
                yield portion
                portion, size = [], 0
        if portion:
            yield portion

    async def archive_if_due(self) -> None:
        """Closed jobs wait `GATHER_S`, so that they share their syncs, and then for a burst to end."""
        state, now = self._state, self._now()
        state.take_up_mended()
        is_busy, waiting_bytes = self._archiving.waits(now), self._waiting_bytes()
        if not state.unarchived and not state.late:
            self._due_at, self._put_off_bytes = math.inf, 0
        elif now < self._due_at and waiting_bytes <= MAX_PUT_BYTES:
            self._due_at = min(self._due_at, now + GATHER_S)
        elif is_busy and waiting_bytes <= PUT_OFF_SHARE * state.most_cells * CELL_BYTES:
            self._put_off_bytes = waiting_bytes
        else:
            self._due_at = math.inf
            await self.archive()
            self._put_off_bytes = 0

    async def archive(self) -> None:
        """On return, the archive has every job that was closed here when the call began."""
        state = self._state
        async with self._turn:
            state.take_up_mended()
            late, late_segment = state.late[:], self._log.segment  # their jobs go first
            for keys in self._portions():
                jobs = [(k, state.unarchived[k].closed, state.unarchived[k].reports) for k in keys]
                await self._write(self._archive.put(jobs))
                self.on_bare(
                    (key, closed.closed_ms)
                    for key, closed, reports in jobs
                    if closed.digest != values.NO_REPORTS and (not reports or reports.is_empty)
                )
                for key in keys:
                    del state.unarchived[key]
            if late:
                await self._write(self._archive.put_late(late))
                state.forget_late(len(late), late_segment)

    async def mend_archive(self) -> None:
        """Mark the archive intact again. Call only once the log records that this disk needs refilling."""
        while not self._archive.intact:
            try:
                await self._write(self._archive.mark_intact())
            except Unavailable:
                await asyncio.sleep(SLOW_TICK_S)

    async def _write(self, write: Awaitable[None]) -> None:
        self._writing_since = self._now()
        try:
            await write
        except OSError as error:
            if not self._problem:
                logger.error("the archive cannot be written: %s", error)
            self._problem = why_unwritable(error)
            raise Unavailable(f"the archive cannot be written: {error}") from None
        else:
            self._problem = None
        finally:
            self._writing_since = math.inf

    async def archive_unless_stuck(self) -> None:
        """Archive what has closed, before answering a peer. Gives up on a full or hung disk."""
        ended: asyncio.Future[bool] = asyncio.get_running_loop().create_future()

        async def archive() -> None:
            try:
                await self.archive()
            finally:
                resolve(ended, True)

        def left_s() -> float:
            return min(self._writing_since - self._now(), 0) + STUCK_AFTER_S

        if (self._state.unarchived or self._state.late) and left_s() > 0:
            self._tasks.spawn(archive())
            while left_s() > 0 and not ended.done():
                await asyncio.wait([ended], timeout=left_s() + RETRY_S)

    async def checkpoint(self) -> None:
        replica = self._driver.replica
        self._history.archive_sequence = self._archive.sequence
        self._history.partition_map = replica.map if replica.map.version else self._history.partition_map
        replica.out.records.append(Checkpoint(self._history))
        await self._driver.durable()

    async def renew_log(self) -> None:
        """Have `reclaim` drop all that the log holds now, once it has written the open jobs again."""
        self._log.start_afresh()
        await self.checkpoint()
        self._first_clean_segment = self._log.segment

    async def log_ages(self) -> None:
        async for keys in sweep(self._state.jobs):
            now, jobs = self._now(), filter(None, map(self._state.jobs.get, keys))
            if ages_s := {job.key: job.age_s(now) for job in jobs if job.entry}:
                self._driver.replica.out.records.append(Ages(ages_s))
                self._driver.flush_soon()

    def _copies(self, job: JobReplica) -> Iterator[Copy]:
        """The job's slices, for the log. A replay opens the job at the first, so it misses no later
        change."""
        self._driver.flush()
        if self._state.jobs.get(job.key) is not job:  # it has closed meanwhile, and its table is freed
            return
        segment, parts = self._log.segment, job.table.slices_to_copy() if job.entry else [WHOLE]
        for part in parts:
            if self._state.jobs.get(job.key) is not job:
                return
            if is_last := part is parts[-1]:
                job.segment = segment
            yield job.copy(self._state.names, self._now(), part=part, whole=is_last, with_outranked=True)

    def _copies_aside(self, key: int) -> Iterator[Copy]:
        """The same for a job that is set aside. It may never be mended, so it must not pin the log."""
        self._driver.flush()
        segment = self._log.segment
        if kept := self._state.aside.get(key):
            yield from takewhile(lambda _: self._state.aside.get(key) is kept, kept.copies)
            kept.segment = segment

    def _needed_bytes(self) -> int:
        """What a rewrite of every open job would take.

        It is never less than their last rewrites took, whatever was large in them. So rewrites alone cannot
        make another one due.
        """
        state = self._state
        self._rewritten_bytes = {
            key: size
            for key, size in self._rewritten_bytes.items()
            if key in state.jobs or key in state.aside
        }
        scores = sum(int(tables.count.sum()) * tables.metrics for tables in state.tables.values())
        return max(
            scores * CELL_BYTES + state.draw_bytes,
            state.blobs.logged_bytes,
            sum(self._rewritten_bytes.values()),
        )

    async def reclaim_if_due(self) -> None:
        """It waits for a burst, whose jobs it would write in vain, unless some segments must go soon."""
        is_urgent = self._log.oldest_segment < max(self.first_sound_segment, self._first_clean_segment)
        if not self._reclaiming.waits(self._now()) or is_urgent:
            await self.reclaim()

    async def reclaim(self) -> None:
        """Rewrite long-open jobs to the log's end, and drop the segments that no job needs."""
        state, log = self._state, self._log
        for _ in state.prune_names_in_steps():
            await asyncio.sleep(PAUSE_S)
        if log.problem:
            return
        kept = SPARE_SEGMENTS + 3 * self._needed_bytes() // SEGMENT_BYTES
        keep_from = max(log.segment - kept, self.first_sound_segment, self._first_clean_segment)
        size = 0
        due = [(key, self._copies(job)) for key, job in state.jobs.items() if job.segment < keep_from]
        due += [(key, self._copies_aside(key)) for key, one in state.aside.items() if one.segment < keep_from]
        for key, copies in due:
            self._rewritten_bytes[key] = 0
            for copy in copies:
                self._driver.replica.out.records.append(copy)
                self._rewritten_bytes[key] += (copy_bytes := len(encode(copy)))
                if (size := size + copy_bytes + COPY_OVERHEAD_BYTES) > values.SLICE_BYTES:
                    size = 0
                    await self._driver.durable()
        self._driver.flush()
        if (needed := state.oldest_needed_segment()) > log.oldest_segment:
            await self.checkpoint()
            log.drop_before(int(needed))
        await asyncio.sleep(len(state.jobs) * REST_S_PER_JOB)
