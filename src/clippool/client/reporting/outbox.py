"""The reports that a reporter has taken and the service has not yet saved or refused for good."""

import threading
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from clippool.client.names import job_id_of, job_key, plain
from clippool.client.records import Source, by_job, record_bytes, take_one
from clippool.client.spool.default_spool import ReporterLog
from clippool.client.spool.failed import Failed
from clippool.client.spool.failing import Failing
from clippool.client.spool.synced import Spool
from clippool.model.errors import ClippoolError, Overloaded

MAX_PENDING_REPORTS = 2_000_000  # of one metric: 112 MB
MAX_BATCH_BYTES = 1_000_000  # nginx refuses a body over 1 MiB by default
SMALL_BATCH_BYTES = 8_000
MAX_SEARCHED_BYTES = 100_000
WAKE_EVERY = 4096  # arrivals, which take more memory than the same reports in a batch

_MAX_PENDING_BYTES = MAX_PENDING_REPORTS * record_bytes(())


class Batch(msgspec.Struct, eq=False):
    """`start` is the outbox's position before the oldest of these reports was added."""

    source: Source
    records: bytes
    start: int

    def __len__(self) -> int:
        return len(self.records) // self.source.record_bytes


def records_per_batch(source: Source) -> int:
    return max(MAX_BATCH_BYTES // source.record_bytes, 1)


def entries_of(batches: Iterable[Batch]) -> Iterator[tuple[Source, str, bytes]]:
    """As a spool takes them: each job's records apart, with its id."""
    for batch in batches:
        for key, records in by_job(batch.records, batch.source).items():
            yield batch.source, job_id_of(key) or "", bytes(records)


class Batcher:
    """Gathers records by source, and hands them out in batches, oldest first."""

    def __init__(self) -> None:
        self._open: dict[Source, tuple[int, bytearray]] = {}
        self._cut: deque[Batch] = deque()

    def __bool__(self) -> bool:
        return bool(self._open or self._cut)

    def add(self, source: Source, records: bytes, start: int) -> None:
        if (gathered := self._open.get(source)) is None:
            self._open[source] = start, bytearray(records)
            return
        gathered[1].extend(records)
        if start < gathered[0]:
            self._open[source] = start, gathered[1]

    def take(self) -> Batch | None:
        if not self._cut and self._open:
            source = next(iter(self._open))
            start, records = self._open.pop(source)
            if len(records) <= MAX_BATCH_BYTES:
                return Batch(source, bytes(records), start)
            step = records_per_batch(source) * source.record_bytes
            parts = (bytes(records[at : at + step]) for at in range(0, len(records), step))
            self._cut.extend(Batch(source, part, start) for part in parts)
        return self._cut.popleft() if self._cut else None

    def starts(self) -> list[int]:
        return [*(batch.start for batch in self._cut), *(start for start, _ in self._open.values())]

    def contents(self) -> list[Batch]:
        gathered = (
            Batch(source, bytes(records), start) for source, (start, records) in list(self._open.items())
        )
        return [*self._cut, *gathered]


class _Arrival(NamedTuple):
    source: Source
    records: bytes
    follows_failures: bool
    # The totals of the arrivals up to this one. They lack those of a signal's handler that interrupted it.
    added: int
    added_bytes: int


class Outbox:
    """Any thread may `add`; the rest is for the sender. A position counts the reports gathered so far.

    A report arrives, is gathered among the fresh ones, is in flight, and then is either settled or waiting to
    be sent again. Its arrival is one step, and the sender alone keeps the counts. So a caller may be
    interrupted anywhere, as by Ctrl-C or a signal's handler, and the sender never waits for one.
    """

    def __init__(self, worker: str, spool: Spool | None) -> None:
        self.worker = worker
        self.settled = 0
        self.closed = False
        self.spool = spool
        self.log: ReporterLog | None = None  # in the default spool
        self.failing: Failing | None = None
        self.is_logged = False  # whether that has the latest report
        self.fresh = Batcher()
        self.in_flight: list[Batch] = []
        self.to_retry = Batcher()
        self.earlier_failures: list[tuple[Path, Failed]] = []  # that other reporters left in the spool
        # A failure makes its shard's report a rerun. So reports left with it must not close its job first.
        self._failing = Counter[int]()  # how many of those each job's key has unanswered
        self._expected = deque[int]()  # the keys of further ones, which arrive as reports do
        self._held: dict[int, list[Batch]] = {}
        self._plain = Source(worker, ())
        self._arrivals: deque[_Arrival] = deque()
        self._arriving = threading.RLock()  # among callers only
        self._added = self._added_bytes = self._settled_bytes = 0
        self._gathered = 0, 0  # the totals of the last arrival that was gathered
        self._uncounted = self._uncounted_bytes = (
            0  # what those totals lack, such as ended reporters' reports
        )
        self._is_idle = True
        if spool is not None:
            self.earlier_failures += spool.earlier_failures()
            self._failing.update(job_key(one.job) for _, one in self.earlier_failures)
            self.tend_spool()

    def _totals(self) -> tuple[int, int]:
        try:
            return self._arrivals[-1][3:]
        except IndexError:
            return self._gathered

    @property
    def pending(self) -> int:
        settled = self.settled
        return self._totals()[0] + self._uncounted - settled

    @property
    def _bytes(self) -> int:
        return self._added_bytes - self._settled_bytes

    @property
    def has_backlog(self) -> bool:
        """Whether ended reporters left more in the spool than fits in memory so far."""
        return bool(self.spool and self.spool.backlog)

    def tend_spool(self) -> None:
        """Take over what ended reporters left, as far as it fits, and trim what is settled."""
        if (spool := self.spool) is None:
            return
        while spool.backlog and self._bytes < _MAX_PENDING_BYTES // 2:
            if taken := spool.take(spool.backlog.popleft()):
                for entry in taken[1]:
                    if entry.job:
                        job_key(entry.job)
                    self.take_over(entry.source, entry.records)
                spool.hand_over(taken[0])
                self.position()
        position = self.position()
        spool.release(self._settled_before(), lambda: not self._arrivals and self.settled == self._added)
        if spool.is_mostly_settled(self._bytes):
            batches = self.unsettled(position)
            if any(batch.source.are_moved for batch in batches):  # a segment cannot say so
                return
            spool.copy_out(entries_of(batches), position)

    def check_room(self, size: int, source: Source) -> None:
        """Raises unless it would take this many bytes of records."""
        if self.closed:
            raise ClippoolError("the reporter is closed, and did not take this report")
        if self._totals()[1] + self._uncounted_bytes - self._settled_bytes + size > _MAX_PENDING_BYTES:
            most = _MAX_PENDING_BYTES // source.record_bytes
            raise Overloaded(
                f"a reporter holds at most {most:,} unsaved reports, and did not take these: "
                "call flush() first"
            )

    def add(self, job: str, records: bytes, source: Source | None = None) -> bool:
        """True if the caller must wake the sender. No `source` is this worker's one unnamed metric."""
        source, job = source or self._plain, plain(job)
        self.check_room(len(records), source)
        if not records:
            return False
        if self.failing:
            records = self.failing.as_reruns(records, source)
        if self.log:  # before the sender can settle them
            self.is_logged = self.log.take(source, job, records)
        self.arrive(job, records, source)
        if self._is_idle:
            self._is_idle = False
            return True
        return len(self._arrivals) % WAKE_EVERY == WAKE_EVERY - 1

    def arrive(self, job: str, records: bytes, source: Source, follows_failures: bool = False) -> bool:
        """Add reports, whatever the limit. True if the spool has them. The caller wakes the sender."""
        count = len(records) // source.record_bytes
        with self._arriving:
            added, added_bytes = self._totals()
            totals = added + count, added_bytes + len(records)
            self._arrivals.append(_Arrival(source, records, follows_failures, *totals))
        is_spooled = (
            self.spool is not None and not source.are_moved and self.spool.append(source, job, records)
        )
        if self.closed:  # so its last flush may have missed them
            raise ClippoolError("the reporter was closed during this report, which may not be saved")
        return is_spooled

    def take_over(self, source: Source, records: bytes) -> None:
        """Add reports that an ended reporter has left in the spool."""
        self._uncounted += len(records) // source.record_bytes
        self._uncounted_bytes += len(records)
        self._follow_failures(source, records)

    def _follow_failures(self, source: Source, records: bytes) -> None:
        if not self._failing:
            self._make_fresh(source, records)
            return
        for key, own in by_job(records, source).items():
            if key in self._failing:
                self._held.setdefault(key, []).append(Batch(source, bytes(own), self._added))
                self._count(source, len(own))
            else:
                self._make_fresh(source, bytes(own))

    def expect_earlier_failure(self, job: str) -> None:
        """Any thread may call this. The job's reports that `follow_failures` then wait for it."""
        self._expected.append(job_key(job))

    def end_earlier_failure(self, job: str) -> bool:
        """True if that was the last that some reports waited for. They are then in `to_retry`."""
        self.position()
        take_one(self._failing, key := job_key(job))
        batches = [] if key in self._failing else self._held.pop(key, [])
        for batch in batches:
            self.to_retry.add(batch.source, batch.records, batch.start)
        return bool(batches)

    def _make_fresh(self, source: Source, records: bytes) -> None:
        if records:
            self.fresh.add(source, records, self._added)
            self._count(source, len(records))

    def _count(self, source: Source, size: int) -> None:
        self._added += size // source.record_bytes
        self._added_bytes += size

    def _gather(self) -> int:
        count = len(self._arrivals)
        while self._expected:
            self._failing[self._expected.popleft()] += 1
        for _ in range(count):
            source, records, follows_failures, added, added_bytes = self._arrivals[0]
            (self._follow_failures if follows_failures else self._make_fresh)(source, records)
            self._uncounted, self._uncounted_bytes = self._added - added, self._added_bytes - added_bytes
            self._gathered = added, added_bytes
            self._arrivals.popleft()  # only now, so that `pending` never misses it
        return self._added

    def position(self) -> int:
        """Gather what has arrived, and return the position after it."""
        if self.spool:
            self.spool.collect(self._gather)
            return self._added
        return self._gather()

    def is_worth_gathering(self) -> bool:
        """Whether there are fresh reports, and so few that more could join their batch."""
        return bool(self.fresh) and self._bytes < SMALL_BATCH_BYTES

    @property
    def is_quick_to_search(self) -> bool:
        return self._bytes <= MAX_SEARCHED_BYTES and not self.has_backlog

    def take(self, queue: Batcher) -> Batch | None:
        """Put that queue's next batch in flight. With no fresh one, the sender counts as idle."""
        if queue is self.fresh:
            self._is_idle = True  # before the last look, so that any later arrival wakes it
            self.position()
        if (batch := queue.take()) is not None:
            self.in_flight.append(batch)
            if queue is self.fresh:
                self._is_idle = False
        return batch

    def settle(self, batch: Batch, to_retry: bytes = b"") -> int:
        """Note the batch's answer. Returns how many reports are settled: all but those of `to_retry`."""
        self.in_flight.remove(batch)
        if to_retry:
            self.to_retry.add(batch.source, to_retry, batch.start)
        size = len(batch.records) - len(to_retry)
        self._settled_bytes += size
        self.settled += (count := size // batch.source.record_bytes)
        self.tend_spool()
        return count

    def is_settled_to(self, position: float) -> bool:
        return self._settled_before() >= position

    def _settled_before(self) -> int:
        if self.settled == self._added:
            return self._added
        batches = [*self.in_flight, *(held[0] for held in self._held.values())]
        return min(*self.fresh.starts(), *self.to_retry.starts(), *(b.start for b in batches), self._added)

    def unsettled(self, position: float) -> list[Batch]:
        """The batches that hold a report from before this position, oldest first."""
        batches = [*self.to_retry.contents(), *self.in_flight, *self.fresh.contents()]
        batches += (batch for held in list(self._held.values()) for batch in held)
        batches += (Batch(one.source, one.records, self._added) for one in list(self._arrivals))
        return sorted((batch for batch in batches if batch.start < position), key=lambda batch: batch.start)
