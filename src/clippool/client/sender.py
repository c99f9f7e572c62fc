"""Empties an outbox, and accounts for every report in it. Runs on the event loop.

One batch is in flight at a time, so that reports gather behind it. But a job that cannot be saved must not
hold up the others: the next batch goes out once the last is overdue, and a report that the service turns away
for now waits in a queue of its own.
"""

import asyncio
import logging
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from clippool.client.channel import Channel, Outcome, Request
from clippool.client.errors import Undelivered, Unsaved, error_of, name_some
from clippool.client.failures import Failures
from clippool.client.outbox import Batch, Outbox
from clippool.client.plain import SLOWEST_BYTES_PER_S
from clippool.client.receipts import OnRecords, Receipts
from clippool.client.records import Source, by_job, each_record, pick, record_bytes, take_one
from clippool.client.unsent import Unsent, unsaved_at
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Invalid, Unauthorized, Unavailable
from clippool.model.report import Refusal
from clippool.model.result import Failure
from clippool.wire.stream import Answer, Records, Saved

MAX_BATCHES_IN_FLIGHT = 64
# A busy node saves in rounds, and answers early in one. A small batch sent at once would only wait there for
# the next round, and hold back later reports. So gather for part of the last receipt's time.
LINGER_SHARE, MAX_LINGER_S = 0.7, 0.012
BATCH_GAP_S = 0.05  # the wait for an answer before the next batch goes too, for each batch in flight
MAX_BATCH_GAP_S = 0.25
FIRST_RETRY_S = 0.01
MAX_RETRY_S = 1
LOG_GAP_S = 30
WITHDRAW_S = 0.5  # what a child has saved is first left to get its own answer here

log = logging.getLogger("clippool.reporter")


def _identity(report: Unsaved) -> str:
    """As text, since a NaN equals nothing."""
    return repr(report._replace(code="", detail=""))


def _never(_: str) -> bool:
    return False


class Sender:
    def __init__(
        self,
        channel: Channel,
        outbox: Outbox,
        on_records: OnRecords | None,
        timeout_s: float,
        wait_for_job_s: float,
    ) -> None:
        self.outbox = outbox
        self.saved = self.conflicting = 0
        self.late: list[Unsaved] = []
        self.keeps_rivals_of: int | None = None  # a job's key. The spool keeps them as it does late reports
        self.on_close: Callable[[Sender], object] = lambda _: None
        self.before_resending: Callable[[], None] = lambda: None  # which may withdraw reports
        self._channel = channel
        self.receipts = on_records and Receipts(on_records)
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
        self._raised_elsewhere: Counter[str] = Counter()  # since the last flush, by `_identity`
        self._saved_elsewhere: dict[Source, bytearray] = {}
        self._untold: list[tuple[Source, bytes]] = []  # refused reports that a parent process answers for
        self.failures = Failures(channel, timeout_s, wait_for_job_s, self._failure_done)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._changed: asyncio.Event | None = None
        self._waiters: list[tuple[int, int, threading.Lock]] = []  # with the counts that each waits for
        self._closers = 0
        self._left_at: tuple[int, int] | None = None  # the counts of reports and failures
        self._stopped = False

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

    def _send_now(self) -> None:
        if self._linger:
            self._linger.cancel()
            self._linger, self._next_at = None, 0
            self.send_next()

    def _send(self, batch: Batch) -> None:
        # A batch is never given up. The deadline only brings it back here, to be logged.
        deadline = time.monotonic() + LOG_GAP_S + len(batch.records) / SLOWEST_BYTES_PER_S
        worker, metrics, unscored_of, are_moved = batch.source
        message = Records(0, worker, batch.records, metrics, unscored_of, are_moved)
        request = self._requests[batch] = Request(message, deadline)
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
        if refused:
            records, refused = self._settle_in_part(batch, request, refused)
        else:
            self.saved += self.outbox.settle(batch)
        saved = self._tell_parent_of_refused(batch.source, records, refused)
        if not self.receipts:
            self._tell_parent_of_saved(batch.source, saved)
        if self._error and not self._retry_timer and not self._requests:
            self._forget_error()
        self.send_next()
        self._wake()
        if self.receipts:
            self.receipts.give(batch.source, records, refused)
            self._tell_parent_of_saved(batch.source, saved)  # or it gives them, if this process is ended

    def _forget_error(self) -> None:
        self._error, self._retry_s = None, 0
        self._unknown_since.clear()

    def _tell_parent_of_refused(self, source: Source, records: bytes, refused: list[Refusal]) -> bytes:
        """Returns the others."""
        if refused and self.outbox.parent:
            others = set(range(len(records) // record_bytes(source.metrics))).difference(
                one.index for one in refused
            )
            if raised := [one.index for one in refused if one.code != "closed"]:
                self._untold.append((source, pick(records, source.metrics, raised)))
            # A repeat of any other refused report is refused too. These could count in a later job.
            if unknown := [one for one in refused if one.code == "unknown_job"]:
                refused_records = pick(records, source.metrics, (one.index for one in unknown))
                self.outbox.parent.tell("unknown_job", source, "", refused_records)
            records = pick(records, source.metrics, others)
        return records

    def _tell_parent_of_saved(self, source: Source, records: bytes) -> None:
        if self.outbox.parent:
            self.outbox.parent.tell("saved", source, "", records)

    def tell_parent_of_raised(self) -> None:
        """The program has heard of the refusals so far, so its parent process need not raise them too.

        Nor should that go on sending what the program has given up, by closing.
        """
        while self._untold and self.outbox.parent:
            source, records = self._untold.pop()
            self.outbox.parent.tell("told", source, "", records)
        if self._stopped and self.outbox.parent:
            for batch in self.outbox.unsettled(math.inf):
                self.outbox.parent.tell("dropped", batch.source, "", batch.records)

    def take_over(self, source: Source, records: bytes) -> None:
        """Send a child's reports."""
        self.outbox.take_over(source, records)
        if self.receipts:
            self.receipts.note_taken_over(source, records)
        self.send_next()

    def withdraw(self, source: Source, records: bytes) -> bytes:
        """Stop sending reports that were taken over. Returns those that had had no answer here."""
        if self._stopped or not self.outbox.pending:
            return b""
        found, recalled = self.outbox.withdraw(source, records)
        for batch in recalled:
            self._channel.abandon(self._requests.pop(batch))
            if batch is self._newest:
                self._newest = None
        for record in each_record(found, source.metrics):
            self._unknown_since.pop(record, None)
        if self.receipts:
            self.receipts.note_withdrawn(source, found)
        if not self.outbox.pending:
            self._forget_error()
        if not self._retry_timer:
            self._retry()
        self.send_next()
        self._wake()
        return found

    def note_saved_elsewhere(self, source: Source, records: bytes) -> None:
        """A child has saved these after they were taken over. This process may be unable to."""
        if self.receipts:
            self.receipts.note_given_in_child(source, records)
        if not self._saved_elsewhere:
            asyncio.get_running_loop().call_later(WITHDRAW_S, self._withdraw_saved)
        self._saved_elsewhere.setdefault(source, bytearray()).extend(records)

    def _withdraw_saved(self) -> None:
        while self._saved_elsewhere:
            source, records = self._saved_elsewhere.popitem()
            self.saved += len(self.withdraw(source, bytes(records))) // record_bytes(source.metrics)

    def note_unknown_job(self, source: Source, records: bytes) -> None:
        """A child's reports were refused for that, and are not to be sent again."""
        batch, detail = Batch(source, records, 0), "there was no such job when a child process sent it"
        self._note_refusals(batch, [Refusal(at, "unknown_job", detail) for at in range(len(batch))])

    def note_raised_elsewhere(self, source: Source, records: bytes) -> None:
        """A child's caller has heard that these were refused, after they were taken over here."""
        batch = Batch(source, records, 0)
        self._raised_elsewhere.update(_identity(unsaved_at(batch, at, "", "")) for at in range(len(batch)))

    def _take_refused(self, is_anothers: Callable[[str], bool]) -> list[Unsaved]:
        refused, self._refused = self._refused, []
        raised, self._raised_elsewhere = self._raised_elsewhere, Counter()
        news = list[Unsaved]()
        for one in refused:
            if not (raised and take_one(raised, _identity(one))):
                (self._refused if is_anothers(one.job) else news).append(one)
        return news

    @property
    def is_done(self) -> bool:
        """Whether it has nothing to send or to raise."""
        return not (self.outbox.pending or self._refused) and self.failures.are_done_to(self.failures.added)

    def _failure_done(self, job: str, failure: Failure, tag: bytes) -> None:
        if self.outbox.parent:
            self.outbox.parent.tell("saved", None, job, tag + to_json(failure))
        self._wake()

    def _settle_in_part(
        self, batch: Batch, request: Request, refusals: list[Refusal]
    ) -> tuple[bytes, list[Refusal]]:
        """The records that are done with, and the refusals that index them."""
        metrics = batch.source.metrics
        again = {one.index: one for one in refusals if self._is_worth_repeating(batch, one)}
        final = [one for one in refusals if one.index not in again]
        self._note_refusals(batch, final)
        self.saved += self.outbox.settle(batch, to_retry=pick(batch.records, metrics, again)) - len(final)
        if not again:
            return batch.records, final
        first = next(iter(again.values()))
        error = Unavailable(str(unsaved_at(batch, first.index, first.code, first.detail)))
        if any(one.code == "unavailable" for one in again.values()):
            self._channel.turn_from(request, error)  # the node may be the one that is cut off
        self._retry_later(error, FIRST_RETRY_S)
        done = {index: at for at, index in enumerate(i for i in range(len(batch)) if i not in again)}
        return pick(batch.records, metrics, done), [Refusal(done[r.index], r.code, r.detail) for r in final]

    def _is_worth_repeating(self, batch: Batch, refusal: Refusal) -> bool:
        """Workers often start before `submit` has returned, so an unknown job gets some time to appear."""
        if refusal.code != "unknown_job":
            return refusal.code == "unavailable"
        record, now = pick(batch.records, batch.source.metrics, [refusal.index]), time.monotonic()
        return self.wait_for_job_s > 0 and (
            now - self._unknown_since.setdefault(record, now) < self.wait_for_job_s
        )

    def _retry_later(self, error: ClippoolError, least_s: float) -> None:
        self._error = error
        if self._retry_timer is None:
            self._retry_s = min(max(2 * self._retry_s, least_s), MAX_RETRY_S)
            self._retry_timer = asyncio.get_running_loop().call_later(self._retry_s, self._retry_when_due)
        if self._retry_s == MAX_RETRY_S and time.monotonic() - self._logged_at >= LOG_GAP_S:
            self._logged_at = time.monotonic()
            log.warning("reports are not saved yet, and will be sent again: %s", error)

    def _retry_when_due(self) -> None:
        """A process that has stood still meets its timers before the news that came meanwhile."""
        try:
            self.before_resending()
        finally:
            self._retry()

    def _retry(self) -> None:
        self._retry_timer = None
        while not self._stopped and (batch := self.outbox.take(self.outbox.to_retry)) is not None:
            self._send(batch)

    def _note_conflicts(self, batch: Batch, outcome: Saved) -> None:
        indexes = set(outcome.conflicting).difference(one.index for one in outcome.refused)
        if indexes and not self.conflicting:
            first = unsaved_at(batch, min(indexes), "", "")
            log.warning("%s shard %d already had another report, and only one counts", first.job, first.shard)
        self.conflicting += len(indexes)
        if (key := self.keeps_rivals_of) is not None and self.outbox.spool:
            metrics = batch.source.metrics
            if rivals := by_job(pick(batch.records, metrics, sorted(indexes)), metrics).get(key):
                self.outbox.spool.keep_refused(batch.source, key, "closed", bytes(rivals))
                self.saved -= len(rivals) // record_bytes(metrics)  # they count once they are sent on

    def _note_refusals(self, batch: Batch, refusals: list[Refusal]) -> None:
        unsaved = [unsaved_at(batch, one.index, one.code, one.detail) for one in refusals]
        kept = self._keep(batch, refusals)
        if late := [one for one in unsaved if one.code == "closed"]:
            self.late += late
            log.warning("%d report(s) came after the job closed: %s%s", len(late), name_some(late), kept)
        if refused := [one for one in unsaved if one.code != "closed"]:
            self._refused += refused
            log.error("%d report(s) were refused: %s%s", len(refused), name_some(refused), kept)

    def _keep(self, batch: Batch, refusals: list[Refusal]) -> str:
        """Put refused reports where the team can send them again, and say where that is."""
        if not (self.outbox.spool and refusals):
            return ""
        metrics = batch.source.metrics
        for code in dict.fromkeys(one.code for one in refusals):
            refused = pick(batch.records, metrics, [one.index for one in refusals if one.code == code])
            for key, records in by_job(refused, metrics).items():
                self.outbox.spool.keep_refused(batch.source, key, code, bytes(records))
        return f". To send them again: clippool resend {self.outbox.spool.folder}"

    def _wake(self) -> None:
        if self._changed:
            self._changed.set()
            self._changed = None
        while self._waiters and (self._stopped or self._is_answered_to(*self._waiters[0][:2])):
            self._waiters.pop(0)[2].release()

    def _is_answered_to(self, position: int, failures: int) -> bool:
        return self.outbox.is_settled_to(position) and self.failures.are_done_to(failures)

    def release_when_answered(self, lock: "threading.Lock") -> None:
        """For a thread that waits for all so far. It goes on before their receipts, which may wait for it."""
        self._waiters.append((self.outbox.position(), self.failures.added, lock))
        self.send_next()
        self._send_now()
        self._wake()

    async def flush(self, timeout_s: float | None, is_anothers: Callable[[str], bool] = _never) -> None:
        """The refusals of a job that `is_anothers` stay for a later flush."""
        try:
            position = await self.wait_for_answers(timeout_s)
        finally:
            if self.receipts:
                self.receipts.release()
        if self.outbox.spool and not self.outbox.is_settled_to(position):
            self.outbox.spool.syncer.catch_up()
        if error := self.undelivered(position, is_anothers=is_anothers):
            raise error

    async def wait_for_answers(self, timeout_s: float | None) -> int:
        """Returns the outbox's position that it waited for, which a time-out leaves unsettled."""
        self.send_next()
        position, failures = self.outbox.position(), self.failures.added
        has_backlog = self.outbox.has_backlog
        with suppress(TimeoutError):
            async with asyncio.timeout(self.timeout_s if timeout_s is None else timeout_s):
                while not self._is_answered_to(position, failures):
                    if self._stopped or isinstance(self._error, Unauthorized | Invalid):
                        break  # waiting will not help
                    self._changed = self._changed or asyncio.Event()
                    self._send_now()
                    await self._changed.wait()
                    if has_backlog:
                        position, has_backlog = self.outbox.position(), self.outbox.has_backlog
        if not self.outbox.is_settled_to(position):
            self._withdraw_saved()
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
            self.undelivered(math.inf)  # which logs them
            raise
        finally:
            self._closers -= 1
            if not self._closers:
                self._stop()

    def _stop(self) -> None:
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
        return self._left_at != (self.outbox.position(), self.failures.added)

    def leave(self) -> None:
        """Do what must be done before the process ends."""
        self._left_at = self.outbox.position(), self.failures.added
        self.failures.log_unsent()
        if self.outbox.spool:
            self.outbox.spool.backlog.clear()
            self.outbox.tend_spool()
            self.outbox.spool.close()

    def undelivered(
        self, position: float, held_up: str = "", is_anothers: Callable[[str], bool] = _never
    ) -> Undelivered | None:
        """The error for what is unsent, or newly refused. `held_up` is why the event loop stands still."""
        refused = self._take_refused(is_anothers)
        lines = [f"{len(refused):,} report(s) were refused: {name_some(refused)}"] if refused else []
        unsent: Sequence[Unsaved] = ()
        if batches := self.outbox.unsettled(position):
            unsent = self._unsent(batches, held_up)
            first, count, spool = unsent[0], sum(map(len, batches)), self.outbox.spool
            where = f"; they are kept in {spool.folder}" if spool else ""
            if spool and spool.is_failing:
                where = f"; {spool.folder} cannot be written, and may lack them"
            lines.append(
                f"{count:,} report(s) are not saved, from {first.job} shard {first.shard} on: "
                f"{first.detail}{where}"
            )
            log.error("%s", lines[-1])
        return Undelivered(". ".join(lines), refused, unsent) if lines else None

    def _unsent(self, batches: list[Batch], held_up: str) -> Sequence[Unsaved]:
        unanswered = (self._channel.why_unanswered(request) for request in list(self._requests.values()))
        why = str(held_up or self._error or next(unanswered, "no answer yet"))
        return Unsent(batches, why)
