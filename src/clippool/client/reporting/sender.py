"""Empties an outbox, and accounts for every report in it. Runs on the event loop.

One batch is in flight at a time, so that reports gather behind it. But a job that cannot be saved must not
hold up the others: the next batch goes out once the last is overdue, and a report that the service turns away
for now waits in a queue of its own.
"""

import asyncio
import itertools
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Container
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from clippool import program
from clippool.client.background import as_the_program
from clippool.client.errors import Undelivered, Unsaved, error_of
from clippool.client.names import job_key
from clippool.client.records import Metrics, Source, by_job, message_of, pick, rollouts_in, without_provenance
from clippool.client.reporting.failures import Failures, Listener, Queued
from clippool.client.reporting.outbox import Batch, Outbox, entries_of
from clippool.client.reporting.unsent import Unsent, refused_in, summary_of_refused, undelivered, unsaved_at
from clippool.client.spool import default_spool, failing
from clippool.client.spool.failed import Failed
from clippool.client.transport.channel import Channel, Outcome, Request
from clippool.client.transport.plain import SLOWEST_BYTES_PER_S
from clippool.model.errors import ClippoolError, Invalid, Unauthorized, Unavailable
from clippool.model.report import Refusal
from clippool.model.result import Failure
from clippool.model.rollouts import ReportedRollout
from clippool.wire.stream import Answer, Saved

MAX_BATCHES_IN_FLIGHT = 64
# A busy node saves in rounds, and answers early in one. A small batch sent at once would only wait there for
# the next round, and hold back later reports. So gather for part of the last receipt's time.
LINGER_SHARE, MAX_LINGER_S = 0.7, 0.012
BATCH_GAP_S = 0.05  # the wait for an answer before the next batch goes too, for each batch in flight
MAX_BATCH_GAP_S = 0.25
FIRST_RETRY_S = 0.01
MAX_RETRY_S = 1
LOG_GAP_S = 30

OnRecords = Callable[[bytes, Metrics, list[Refusal]], object]
OnRollouts = Callable[[list[ReportedRollout], list[Refusal]], object]

log = logging.getLogger("clippool.reporter")


class Position(NamedTuple):
    """How many of each a reporter had taken at some moment. By default, all that it ever takes."""

    reports: float = math.inf
    failures: float = math.inf


def request_for(batch: Batch) -> Request:
    # A batch is never given up. The deadline only brings it back to its sender, to be logged.
    deadline = time.monotonic() + LOG_GAP_S + len(batch.records) / SLOWEST_BYTES_PER_S
    return Request(message_of(batch.records, batch.source), deadline)


def without(batch: Batch, refusals: list[Refusal], indexes: Container[int]) -> tuple[bytes, list[Refusal]]:
    """The batch's other records, and the refusals that index them."""
    places = {index: at for at, index in enumerate(i for i in range(len(batch)) if i not in indexes)}
    kept = [Refusal(places[one.index], one.code, one.detail) for one in refusals if one.index in places]
    return pick(batch.records, batch.source, places), kept


def _has_any(batches: list[Batch], marks: list[bytes]) -> bool:
    return any(mark in batch.records for batch in batches for mark in marks)


class Sender:
    def __init__(
        self,
        channel: Channel,
        outbox: Outbox,
        on_records: OnRecords | None,
        timeout_s: float,
        wait_for_job_s: float,
        on_rollouts: OnRollouts | None = None,
    ) -> None:
        self.outbox = outbox
        self.saved = self.conflicting = self.saved_failures = 0
        self.late: list[Unsaved] = []
        # The key of a closed job that another replaces. The spool keeps all that it answers for, as if late.
        self.replaced_job: int | None = None
        self.on_close: Callable[[Sender], object] = lambda _: None
        self._channel = channel
        self._on_records, self._on_rollouts = on_records, on_rollouts
        self.timeout_s = timeout_s
        self.wait_for_job_s = wait_for_job_s
        self._requests: dict[Batch, Request] = {}
        self._newest: Batch | None = None  # the last fresh batch, while it is in flight
        self._retry_timer: asyncio.TimerHandle | None = None
        self._retry_s = self._sent_at = self._next_at = 0.0
        self._linger: asyncio.TimerHandle | None = None
        self._unknown_since: dict[bytes, float] = {}  # by record, while its job is waited for
        self._error: ClippoolError | None = None  # why some reports are being sent again
        self._logged_at = -math.inf
        self._refused: list[Unsaved] = []
        self._tags = itertools.count()
        listener = Listener(self._log_generation, self._settle_failure, self._wake)
        self.failures = Failures(channel, timeout_s, wait_for_job_s, listener)
        self._failure_files: dict[int, Path] = {}  # in the named spool, by tag
        for path, one in outbox.earlier_failures:
            self.adopt_failure(path, one)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._changed: asyncio.Event | None = None
        self._waiters: deque[tuple[Position, Callable[[], object]]] = deque()
        self._closers = 0
        self._left_at: Position | None = None
        self._stopped = False
        channel.holders.append(self.holds)

    def holds(self, marks: list[bytes]) -> bool:
        """Whether it may have an unsaved report with one of these bytes. It sends such reports at once."""
        outbox = self.outbox
        outbox.position()
        if self.failures.pending or not outbox.is_quick_to_search:
            return True
        if not outbox.pending or not _has_any(outbox.unsettled(math.inf), marks):
            return False
        while len(self._requests) < MAX_BATCHES_IN_FLIGHT and _has_any(outbox.fresh.contents(), marks):
            self._newest, self._next_at = None, 0
            self.send_next()
        return True

    def _follow(self, loop: asyncio.AbstractEventLoop) -> None:
        """Go on in this event loop. The timers of the last one ended with it."""
        self._channel.bind(loop)
        self._loop, self._linger, self._changed = loop, None, None
        if self._retry_timer:
            self._retry_timer = loop.call_later(0, self._retry)

    def send_next(self) -> None:
        if self._stopped:
            return
        if (loop := asyncio.get_running_loop()) is not self._loop:
            self._follow(loop)
        self.failures.send_next()
        self.outbox.position()
        if self._newest is None:
            now = time.monotonic()
            if (
                now < self._next_at
                and self.outbox.is_worth_gathering()
                and not (self._changed or self._waiters)
            ):
                self._linger = self._linger or loop.call_later(self._next_at - now, self._send_now)
                return
            self._newest = batch = self.outbox.take(self.outbox.fresh)
            if batch is not None:
                self._sent_at = now
                self._send(batch)

    def move_to(self, channel: Channel) -> None:
        old, self._channel = self._channel, channel
        old.holders.remove(self.holds)
        channel.holders.append(self.holds)
        for batch, request in list(self._requests.items()):
            old.abandon(request)
            self._send(batch)
        self.failures.move_to(channel)

    def _send_now(self) -> None:
        if self._linger:
            self._linger.cancel()
            self._linger, self._next_at = None, 0
            self.send_next()

    def _send(self, batch: Batch) -> None:
        request = self._requests[batch] = request_for(batch)
        request.on_overdue = self._overdue
        self._channel.send(request, partial(self._answered, batch))

    def _overdue(self, request: Request, waited_s: float) -> None:
        count = len(self._requests)
        if self._newest is None or self._requests[self._newest] is not request:
            return
        gap_s = max(count * BATCH_GAP_S, self._channel.late_after_s)  # a busy node needs fewer messages
        if count < MAX_BATCHES_IN_FLIGHT and waited_s > min(gap_s, MAX_BATCH_GAP_S):
            self._newest = None
            self.send_next()

    def _answered(self, batch: Batch, outcome: Outcome) -> None:
        request = self._requests.pop(batch)
        if batch is self._newest:
            self._newest, now = None, time.monotonic()
            self._next_at = now + min(LINGER_SHARE * (now - self._sent_at), MAX_LINGER_S)
        if not isinstance(outcome, Saved):
            self.outbox.settle(batch, to_retry=batch.records)
            self._retry_later(error_of(outcome) if isinstance(outcome, Answer) else outcome, MAX_RETRY_S)
            self._wake()
            asyncio.get_running_loop().call_later(MAX_RETRY_S, self.send_next)
            return
        records, refused = batch.records, outcome.refused
        if outcome.conflicting:
            self._note_conflicts(batch, outcome)
        if self.replaced_job is not None:
            self._keep_replaced(batch, refused, self.replaced_job)
        if refused:
            records, refused = self._settle_in_part(batch, request, refused)
        else:
            self.saved += self.outbox.settle(batch)
        if not (has_receipt := self._on_rollouts if batch.source.are_rollouts else self._on_records):
            self._log_settled(batch.source, records, refused)
        if self._error and not self._retry_timer and not self._requests:
            self._forget_error()
        self.send_next()
        self._wake()
        if has_receipt:
            self.give_receipt(batch.source, records, refused)
            self._log_settled(
                batch.source, records, refused
            )  # if this process ends first, its parent gives it

    def _log_settled(self, source: Source, records: bytes, refused: list[Refusal]) -> None:
        if self.outbox.log and records:
            self.outbox.log.settle(source, records, refused)

    def give_receipt(self, source: Source, records: bytes, refused: list[Refusal]) -> None:
        try:
            if source.are_rollouts:
                if self._on_rollouts and records:
                    with as_the_program():
                        self._on_rollouts(rollouts_in(records, source), refused)
            elif self._on_records and records:
                with as_the_program():
                    self._on_records(without_provenance(records, source), source.metrics, refused)
        except Exception:
            log.exception("on_receipt raised")

    def _forget_error(self) -> None:
        self._error, self._retry_s = None, 0
        self._unknown_since.clear()

    def take_failure(self, job: str, failure: Failure) -> bool:
        """Any thread may call this, and then wakes the sender. Returns whether the default spool has it."""
        outbox, tag = self.outbox, next(self._tags)
        if outbox.closed:
            raise ClippoolError("the reporter is closed, and did not take this failure")
        self.failures.check_room()
        self._spool_failure(queued := Queued(job, failure, tag, at_ms=time.time_ns() // 10**6))
        is_logged = bool(outbox.log and outbox.log.fail(tag, job, failure, queued.at_ms))
        if outbox.failing:  # before the sender can settle it
            outbox.failing.add(job, failure.shard)
        self.failures.add(queued)
        if outbox.closed:  # so its last flush may have missed it
            raise ClippoolError("the reporter was closed during this failure, which may not be saved")
        return is_logged

    def _spool_failure(self, one: Queued) -> None:
        spool = self.outbox.spool
        if spool and (path := spool.keep_failure(Failed.of(one.job, one.failure, one.generation, one.at_ms))):
            self._failure_files[one.tag] = path

    def adopt_failure(self, path: Path, one: Failed) -> None:
        """Add one from the named spool. It gets a negative tag, and is not in the default spool."""
        self._failure_files[tag := ~next(self._tags)] = path
        self.failures.remember(job_key(one.job), one.failure)
        self.failures.add(
            Queued(one.job, one.failure, tag, None if one.at_ms else one.generation, one.at_ms, True)
        )

    def _log_generation(self, one: Queued) -> None:
        if self.outbox.log and one.tag >= 0:
            self.outbox.log.note_generation(one.tag, one.generation)

    def _settle_failure(self, one: Queued, refusal: Unsaved | None) -> None:
        outbox, path = self.outbox, self._failure_files.pop(one.tag, None)
        code = refusal.code if refusal else "closed" if job_key(one.job) == self.replaced_job else ""
        self.saved_failures += not code
        if refusal:
            self._note_refused([refusal])
        if outbox.spool and path:
            outbox.spool.settle_failure(path, one.job, code)
        if one.tag < 0:
            if outbox.end_earlier_failure(one.job):
                self._send_retries()
        elif outbox.log:
            outbox.log.settle_failure(one.tag, (refusal.code, refusal.detail) if refusal else None)
        self._wake()

    def _settle_in_part(
        self, batch: Batch, request: Request, refusals: list[Refusal]
    ) -> tuple[bytes, list[Refusal]]:
        """The records that are done with, and the refusals that index them."""
        again = {one.index: one for one in refusals if self._is_worth_repeating(batch, one)}
        final = [one for one in refusals if one.index not in again]
        self._note_refusals(batch, final)
        self.saved += self.outbox.settle(batch, to_retry=pick(batch.records, batch.source, again)) - len(
            final
        )
        if not again:
            return batch.records, final
        first = next(iter(again.values()))
        error = Unavailable(str(unsaved_at(batch, first.index, first.code, first.detail)))
        if any(one.code == "unavailable" for one in again.values()):
            self._channel.turn_from(request, error)  # the node may be the one that is cut off
        self._retry_later(error, FIRST_RETRY_S)
        return without(batch, final, again)

    def _is_worth_repeating(self, batch: Batch, refusal: Refusal) -> bool:
        """Workers often start before `submit` has returned, so an unknown job gets some time to appear."""
        if refusal.code != "unknown_job":
            return refusal.code == "unavailable"
        record, now = pick(batch.records, batch.source, [refusal.index]), time.monotonic()
        return self.wait_for_job_s > 0 and (
            now - self._unknown_since.setdefault(record, now) < self.wait_for_job_s
        )

    def _retry_later(self, error: ClippoolError, least_s: float) -> None:
        self._error = error
        if self._retry_timer is None:
            self._retry_s = min(max(2 * self._retry_s, least_s), MAX_RETRY_S)
            self._retry_timer = asyncio.get_running_loop().call_later(self._retry_s, self._retry)
        if self._retry_s == MAX_RETRY_S and time.monotonic() - self._logged_at >= LOG_GAP_S:
            self._logged_at = time.monotonic()
            log.warning("reports are not saved yet, and will be sent again: %s", error)

    def _retry(self) -> None:
        self._retry_timer = None
        self._send_retries()

    def _send_retries(self) -> None:
        while not self._stopped and (batch := self.outbox.take(self.outbox.to_retry)) is not None:
            self._send(batch)

    def _note_conflicts(self, batch: Batch, outcome: Saved) -> None:
        indexes = set(outcome.conflicting).difference(one.index for one in outcome.refused)
        if indexes and not self.conflicting:
            first = unsaved_at(batch, min(indexes), "", "")
            log.warning("%s already had another report, and only one counts", first.place)
        self.conflicting += len(indexes)

    def _keep_replaced(self, batch: Batch, refusals: list[Refusal], key: int) -> None:
        """A closed job calls a report saved though it counted another, which its successor may leave out."""
        saved, _ = without(batch, [], {one.index for one in refusals})
        if self.outbox.spool and (records := by_job(saved, batch.source).get(key)):
            self.outbox.spool.keep_refused(batch.source, key, "closed", bytes(records))
            self.saved -= len(records) // batch.source.record_bytes  # they count once they are sent on

    def _note_refusals(self, batch: Batch, refusals: list[Refusal]) -> None:
        """Also puts the reports where the team can send them again."""
        for code in dict.fromkeys(one.code for one in refusals) if self.outbox.spool else ():
            refused = pick(batch.records, batch.source, [one.index for one in refusals if one.code == code])
            for key, records in by_job(refused, batch.source).items():
                assert self.outbox.spool
                self.outbox.spool.keep_refused(batch.source, key, code, bytes(records))
        self._note_refused(refused_in(batch, refusals))

    def _note_refused(self, unsaved: list[Unsaved]) -> None:
        spool = self.outbox.spool
        kept = f". To send them again: clippool resend {spool.folder}" if spool else ""
        self.late += (late := [one for one in unsaved if one.code == "closed"])
        self._refused += (refused := [one for one in unsaved if one.code != "closed"])
        if late:
            log.warning("%s%s", summary_of_refused(late, "came after the job closed"), kept)
        if refused:
            log.error("%s%s", summary_of_refused(refused), kept)

    def _wake(self) -> None:
        if self._channel.checks:
            self._channel.answer_checks()
        if self._changed:
            self._changed.set()
            self._changed = None
        while self._waiters and (self._stopped or self.is_settled_to(self._waiters[0][0])):
            self._waiters.popleft()[1]()

    def position(self) -> Position:
        return Position(self.outbox.position(), self.failures.position())

    def is_settled_to(self, position: Position) -> bool:
        return self.outbox.is_settled_to(position.reports) and self.failures.is_settled_to(position.failures)

    @property
    def has_unsettled(self) -> bool:
        return bool(self.outbox.pending or self.failures.pending)

    def call_when_answered(self, callback: Callable[[], object]) -> None:
        """Once all so far is settled. That is before its receipts, which may wait for the same thread."""
        self._waiters.append((self.position(), callback))
        self.send_next()
        self._send_now()
        self._wake()

    async def flush(self, timeout_s: float | None, is_heard: bool = True) -> None:
        """An ancestor process raises the refusals too, unless the error `is_heard` by the program."""
        position = await self.wait_for_answers(timeout_s)
        if self.outbox.spool and not self.is_settled_to(position):
            self.outbox.spool.syncer.catch_up()
            self._make_spool_whole()
        if error := self.undelivered(position):
            if error.refused and is_heard and self.outbox.log:
                self.outbox.log.note_raised()
            raise error

    def _make_spool_whole(self) -> None:
        if (spool := self.outbox.spool) and spool.lacks_some and self.has_unsettled:
            end = self.outbox.position()
            batches = (one for one in self.outbox.unsettled(math.inf) if not one.source.are_moved)
            spool.make_whole(
                entries_of(batches), end
            )  # moved ones are still in the files that they came from
            for one in self.failures.unsettled(math.inf):
                if one.tag not in self._failure_files:
                    self._spool_failure(one)

    async def wait_for_answers(self, timeout_s: float | None) -> Position:
        """Returns the position that it waited for, which a time-out leaves unsettled."""
        self.send_next()
        position, has_backlog = self.position(), self.outbox.has_backlog
        with suppress(TimeoutError):
            async with asyncio.timeout(self.timeout_s if timeout_s is None else timeout_s):
                while not self.is_settled_to(position):
                    errors = self._error, self.failures.error
                    if self._stopped or any(isinstance(one, Unauthorized | Invalid) for one in errors):
                        break  # waiting will not help
                    self._changed = self._changed or asyncio.Event()
                    self._send_now()
                    await self._changed.wait()
                    if has_backlog:
                        position, has_backlog = self.position(), self.outbox.has_backlog
        return position

    async def close(self, timeout_s: float | None) -> None:
        """A second call waits for the reports too, unless the first has ended."""
        if self._stopped:
            return
        self.outbox.closed = True
        self._closers += 1
        try:
            await self.flush(timeout_s)
        except asyncio.CancelledError:
            self.undelivered(Position())  # which logs them
            raise
        finally:
            self._closers -= 1
            if not self._closers:
                self._stop()

    def retire(self) -> None:
        """End one that has all its answers. With a refusal, it stays for its client's `close` to raise."""
        if not self.outbox.closed:
            self.leave() if self._refused else self._stop()

    def _stop(self) -> None:
        if not self._stopped:
            self._channel.holders.remove(self.holds)
        self._stopped = True
        self.on_close(self)
        self._wake()
        for request in self._requests.values():
            self._channel.abandon(request)
        self.leave()
        self.failures.stop()

    @property
    def has_news(self) -> bool:
        """False if it has taken nothing since `leave`."""
        return self._left_at != self.position()

    def leave(self) -> None:
        """Do what must be done before the process ends."""
        self._left_at = self.position()
        if self._stopped or not program.has_living_ancestor():
            for one in self.failures.unsettled(math.inf):
                failing.discard(one.job, one.failure.shard)
        if self.outbox.spool:
            self._make_spool_whole()
            paths = list(self._failure_files.values())
            self.outbox.spool.left += (f"{path} has a failure that is left unsent" for path in paths)
            self.outbox.spool.backlog.clear()
            self.outbox.tend_spool()
            self.outbox.spool.close()
        if reports := self.outbox.log:
            is_done = not self.has_unsettled
            unsent = [(one.source, one.records) for one in self.outbox.unsettled(math.inf)]
            # What a close has raised as unsent is given up. After an exit, an ancestor goes on sending.
            is_given_up = self._stopped or not (reports.is_whole or self.outbox.spool)
            if is_done or (is_given_up and (self.outbox.spool or reports.set_aside(unsent))):
                reports.close()
            default_spool.remove_if_spent()

    def undelivered(self, position: Position, held_up: str = "") -> Undelivered | None:
        """The error for what is unsent, or newly refused. `held_up` is why the event loop stands still."""
        refused, self._refused = self._refused, []
        unanswered = map(self._channel.why_unanswered, list(self._requests.values()))
        why = str(
            held_up or self._error or next(unanswered, self.failures.why_unanswered()) or "no answer yet"
        )
        unsent = Unsent(
            self.outbox.unsettled(position.reports), self.failures.unsent(position.failures, why), why
        )
        return undelivered(refused, unsent, self._where_kept())

    def _where_kept(self) -> str:
        if (spool := self.outbox.spool) is None:
            return (
                f"; they are kept in {program.folder}" if self.outbox.log and self.outbox.log.is_whole else ""
            )
        if spool.lacks_some:
            return f"; {spool.folder} cannot be written, and may lack them"
        return f"; they are kept in {spool.folder}"
