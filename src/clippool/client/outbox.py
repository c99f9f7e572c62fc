"""The reports that a reporter has taken and the service has not yet saved or refused for good."""

import os
import threading
from collections import deque
from dataclasses import dataclass
from typing import TYPE_CHECKING

from clippool.client.names import job_key
from clippool.client.records import Source, record_bytes
from clippool.model.errors import ClippoolError, Invalid, Overloaded

if TYPE_CHECKING:
    from clippool.client.spool import Spool

MAX_PENDING_REPORTS = 2_000_000  # of one metric: 112 MB
MAX_BATCH_BYTES = 1_000_000  # nginx refuses a body over 1 MiB by default
SMALL_BATCH_BYTES = 8_000

_MAX_PENDING_BYTES = MAX_PENDING_REPORTS * record_bytes(())


@dataclass(slots=True, eq=False)
class Batch:
    """`start` is the outbox's position before the oldest of these reports was added."""

    source: Source
    records: bytes
    start: int

    def __len__(self) -> int:
        return len(self.records) // record_bytes(self.source.metrics)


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
            step = MAX_BATCH_BYTES - MAX_BATCH_BYTES % record_bytes(source.metrics)
            parts = (bytes(records[at : at + step]) for at in range(0, len(records), step))
            self._cut.extend(Batch(source, part, start) for part in parts)
        return self._cut.popleft() if self._cut else None

    def starts(self) -> list[int]:
        return [*(batch.start for batch in self._cut), *(start for start, _ in self._open.values())]

    def contents(self) -> list[Batch]:
        gathered = (Batch(source, bytes(records), start) for source, (start, records) in self._open.items())
        return [*self._cut, *gathered]


class Outbox:
    """Any thread may `add`; the rest is for the sender. A position counts the reports added so far.

    A report is fresh, then in flight, and then either settled or waiting to be sent again.
    """

    def __init__(self, worker: str, spool: str | os.PathLike[str] | None) -> None:
        self.worker = worker
        self.added = 0
        self.settled = 0
        self.closed = False
        self.spool: Spool | None = None
        self.lock = threading.Lock()
        self.fresh = Batcher()
        self.in_flight: list[Batch] = []
        self.to_retry = Batcher()
        self._plain = Source(worker, ())
        self._bytes = 0
        self._sending = False
        if spool is not None:
            self._open_spool(spool)

    @property
    def pending(self) -> int:
        return self.added - self.settled

    def _open_spool(self, folder: str | os.PathLike[str]) -> None:
        try:
            from clippool.client.spool import Spool
        except ModuleNotFoundError as error:  # the rest of the client needs no `fcntl`
            raise Invalid(f"a spool needs the file locks of Linux or macOS: {error}") from None

        self.spool = Spool(folder)
        for entry in self.spool.adopt(_MAX_PENDING_BYTES // 2):
            if entry.job:
                job_key(entry.job)
            self._queue(entry.source, entry.records)
        self.spool.release(0)

    def _queue(self, source: Source, records: bytes) -> None:
        self.fresh.add(source, records, self.added)
        self.added += len(records) // record_bytes(source.metrics)
        self._bytes += len(records)

    def add(self, job: str, records: bytes, source: Source | None = None) -> bool:
        """True if the sender was idle, so that the caller must start it. No `source` is this worker's, with
        the one unnamed metric."""
        source = source or self._plain
        with self.lock:
            if self.closed:
                raise ClippoolError("the reporter is closed, and did not take this report")
            if self._bytes + len(records) > _MAX_PENDING_BYTES:
                most = _MAX_PENDING_BYTES // record_bytes(source.metrics)
                raise Overloaded(
                    f"a reporter holds at most {most:,} unsaved reports, and did not take these: "
                    "call flush() first"
                )
            if not records:
                return False
            self._queue(source, records)
            if self.spool:
                self.spool.append(source, job, records, self.added)
            idle, self._sending = not self._sending, True
            return idle

    def is_worth_gathering(self) -> bool:
        """Whether there are fresh reports, and so few that more could join their batch."""
        return bool(self.fresh) and self._bytes < SMALL_BATCH_BYTES

    def take(self, queue: Batcher) -> Batch | None:
        """Put that queue's next batch in flight. With no fresh one, the sender counts as idle."""
        with self.lock:
            batch = queue.take()
            if batch is not None:
                self.in_flight.append(batch)
            if queue is self.fresh:
                self._sending = batch is not None
            return batch

    def settle(self, batch: Batch, to_retry: bytes = b"") -> int:
        """Note the batch's answer. Returns how many reports are settled: all but those of `to_retry`."""
        with self.lock:
            self.in_flight.remove(batch)
            if to_retry:
                self.to_retry.add(batch.source, to_retry, batch.start)
            size = len(batch.records) - len(to_retry)
            self._bytes -= size
            self.settled += (count := size // record_bytes(batch.source.metrics))
            if self.spool:
                self.spool.release(self._settled_before())
            return count

    def is_settled_to(self, position: int) -> bool:
        with self.lock:
            return self._settled_before() >= position

    def _settled_before(self) -> int:
        if self.settled == self.added:
            return self.added
        return min(
            *self.fresh.starts(), *self.to_retry.starts(), *(b.start for b in self.in_flight), self.added
        )

    def unsettled(self, position: int) -> list[Batch]:
        """The batches that hold a report from before this position, oldest first."""
        with self.lock:
            batches = [*self.to_retry.contents(), *self.in_flight, *self.fresh.contents()]
        return sorted((batch for batch in batches if batch.start < position), key=lambda batch: batch.start)

    def refuse_more(self) -> None:
        with self.lock:
            self.closed = True
