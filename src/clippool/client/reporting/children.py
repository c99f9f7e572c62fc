"""Lets a process answer for what its descendants report, since a pool ends them without warning.

A child sends its own reports, and logs each, and then its outcome, in the program's default spool. Each
ancestor reads those logs on a timer, and whenever it flushes. Once a child has ended, the ancestor sends what
is unsettled, and logs the outcomes in the child's place. For a living child that makes no progress it only
sends copies, and leaves the log to the child. A repeat is harmless.

All of this runs on the event loop of the blocking clients.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from io import FileIO
from pathlib import Path

import msgspec

from clippool import program
from clippool.client.background import background, keep_untouched
from clippool.client.errors import Undelivered, Unsaved, error_of, name_some
from clippool.client.records import Source, each_record
from clippool.client.reporting.failures import Failures
from clippool.client.reporting.outbox import MAX_BATCH_BYTES, Batch
from clippool.client.reporting.sender import Sender, request_for, without
from clippool.client.reporting.unsent import Unsent, refused_in
from clippool.client.spool.default_spool import append_to, is_private, lock_in_folder, remove, remove_log
from clippool.client.spool.locks import is_locked, unlock
from clippool.client.spool.report_log import (
    START_BYTES,
    SUFFIX,
    Account,
    Contents,
    Entry,
    Failed,
    Opened,
    Settled,
    pack,
)
from clippool.client.transport.address import Access
from clippool.client.transport.channel import Channel, Outcome, Request
from clippool.model.errors import ClippoolError, Invalid, Unauthorized, Unavailable
from clippool.model.result import Failure
from clippool.wire.stream import Answer, Saved

READ_GAP_S = 0.25
EAGER_READ_GAP_S = 0.01  # while a caller waits, or just after an answer
STALLED_S = 0.25  # a living child is helped once it has been seen to settle nothing for this long
RETRY_S = 0.5
BRIEF_WAIT_S = 2  # before a call on a job, so that children's reports arrive first
KEEP_S = 5  # a finished log stays this long for a nearer ancestor, which may have yet to read it
MAX_IN_FLIGHT = 256  # batches. A pool may have opened a reporter for each of its tasks

log = logging.getLogger("clippool.reporter")


# Finds this process's own copy of a child's reporter. `process` sets it.
counterpart: Callable[[Opened], Sender | None] = lambda _: None  # noqa: E731


class _Log:
    """One descendant's file, as far as it has been read."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.contents = Contents()
        self.reporters: dict[int, ChildsReporter] = {}
        self.ended_at: float | None = None  # when its process was seen to have ended
        self._start, self._read_to = b"", 0

    def read(self) -> None:
        if self.ended_at is None and not is_locked(self.path.with_suffix(".lock")):
            self.ended_at = time.monotonic()
        with FileIO(self.path) as file:
            if (start := file.read(START_BYTES)) != self._start:
                self.contents, self._start, self._read_to = Contents(), start, 0
            file.seek(self._read_to)
            self._read_to += self.contents.read(file.readall())

    def append(self, entry: Entry) -> None:
        self.contents.apply(entry)
        with suppress(OSError):  # other ancestors then find out for themselves
            append_to(os.fsencode(self.path), pack(entry))

    def catch_up(self) -> None:
        accounts = self.contents.accounts
        for number in accounts.keys() - self.reporters.keys():
            self.reporters[number] = ChildsReporter(self, accounts[number])
        for number, reporter in list(self.reporters.items()):
            reporter.catch_up(accounts.get(number) or Account(reporter.account.opened))
            if number not in accounts and not reporter.refused:
                del self.reporters[number]


class ChildsReporter(msgspec.Struct, eq=False):
    """What this process has done about one reporter of a descendant."""

    file: _Log
    account: Account
    saved: int = 0  # as far as the counterpart has been told
    noted: int = 0  # how many of the account's refusals have been looked at
    # Refusals that are yet to be raised here, each with its place among the account's, if it has one.
    refused: dict[tuple[Source, bytes], tuple[float, Unsaved]] = {}
    # Reports of a living child whose copies have had an answer here, and whether that was "saved".
    copied: dict[tuple[Source, bytes], bool] = {}
    requests: dict[Source, tuple[Channel, Request]] = {}
    failures: Failures | None = None
    error: ClippoolError | None = None  # why the last try failed
    is_given_up: bool = False  # this and the next hold until the child reports more
    was_waited_for: bool = False
    additions: int = 0
    removals: int = -1
    progress_at: float = 0
    retry_at: float = 0
    unknown_since: float | None = None

    def unanswered(self) -> list[Batch]:
        batches = []
        for source, held in () if self.is_given_up else self.account.unsettled.items():
            records = bytes(held)
            if self.copied and self.file.ended_at is None:
                each = each_record(records, source)
                records = b"".join(one for one in each if (source, one) not in self.copied)
            if records:
                batches.append(Batch(source, records, 0))
        return batches

    @property
    def is_worth_waiting_for(self) -> bool:
        is_hopeless = self.is_given_up or isinstance(self.error, Unauthorized | Invalid)
        return not is_hopeless and bool(self.account.failures or self.unanswered())

    def recall(self) -> None:
        while self.requests:
            channel, request = self.requests.popitem()[1]
            channel.abandon(request)

    def give_up(self) -> None:
        self.is_given_up = True
        self.recall()
        if self.failures:
            self.failures.log_unsent()
            self.failures.stop()

    def catch_up(self, account: Account) -> None:
        """Take in what the log now says."""
        if account is not self.account or account.removals != self.removals:
            self.recall()  # they may have reports that the child has given up
            self.progress_at, self.error = time.monotonic(), None
        if account is not self.account or account.additions != self.additions:
            self.is_given_up = self.was_waited_for = False
        self.account, self.additions, self.removals = account, account.additions, account.removals
        for place in range(self.noted, len(account.refused)):
            self.note_refusals(account.refused[place], place)
        self.noted, saved = len(account.refused), account.saved
        if self.copied:
            held = account.unsettled.items()
            reports = ((source, one) for source, many in held for one in each_record(bytes(many), source))
            self.copied = {report: self.copied[report] for report in reports if report in self.copied}
            saved += sum(self.copied.values())
        if saved > self.saved and (sender := counterpart(account.opened)):
            sender.saved, self.saved = sender.saved + saved - self.saved, saved

    def note_refusals(self, entry: Settled, place: float) -> None:
        records, batch = (
            each_record(entry.records, entry.source),
            Batch(entry.source, entry.records, 0),
        )
        for refusal, unsaved in zip(entry.refusals, refused_in(batch, entry.refusals), strict=True):
            report = entry.source, records[refusal.index]
            if report in self.copied and report not in self.refused:  # its copy's refusal has been passed on
                continue
            if unsaved.code != "closed":
                self.refused[report] = place, unsaved
            elif sender := counterpart(self.account.opened):
                sender.late.append(unsaved)

    def take_refused(self, is_anothers: Callable[[str], bool]) -> list[Unsaved]:
        """The refusals that neither the child nor this process has raised."""
        taken = [
            self.refused.pop(key) for key, one in list(self.refused.items()) if not is_anothers(one[1].job)
        ]
        return [unsaved for place, unsaved in taken if place >= self.account.raised]


class Children:
    def __init__(self) -> None:
        self._logs: dict[str, _Log] = {}
        self._finished: set[str] = set()  # the names of logs that another ancestor will delete
        self._unraised: list[ChildsReporter] = []  # of finished logs
        self._channels: dict[Access, Channel] = {}
        self._lock: FileIO | None = None  # tells other programs that the logs are no leftovers
        self._lock_name = f"reader-{program.lineage[-1]}.lock"
        self._timer: asyncio.TimerHandle | None = None
        self._is_exiting = False

    def _reporters(self) -> Iterator[ChildsReporter]:
        yield from self._unraised
        for file in self._logs.values():
            yield from file.reporters.values()

    def _read_in(self, delay_s: float) -> None:
        loop = asyncio.get_running_loop()
        if self._timer is None or self._timer.when() > loop.time() + delay_s:
            if self._timer:
                self._timer.cancel()
            self._timer = loop.call_later(delay_s, self._read_when_due)

    def _read_when_due(self) -> None:
        self._timer = None
        self.read()

    def read(self) -> None:
        """Read what descendants have logged, and send what is due. From now on, a timer does so too."""
        self._read_in(READ_GAP_S)
        self._find_logs()
        for name, file in list(self._logs.items()):
            try:
                file.read()
            except FileNotFoundError:  # if its process lives, that starts another
                file.contents = Contents()
                file.catch_up()
                self._forget(name)
            except OSError:
                continue
            else:
                file.catch_up()
                self._end_if_finished(name, file)
        room = MAX_IN_FLIGHT - sum(len(one.requests) for one in self._reporters())
        for reporter in self._reporters():
            room -= self._send(reporter, room)
        self._release_idle()

    def _find_logs(self) -> None:
        with suppress(OSError):
            own = f"{program.lineage[-1]}-"
            names = {name for name in os.listdir(program.folder) if name.endswith(SUFFIX) and own in name}
            self._finished &= names
            if (new := names - self._logs.keys() - self._finished) and is_private(program.folder):
                self._logs |= {name: _Log(Path(program.folder, name)) for name in new}
                self._lock = self._lock or lock_in_folder(self._lock_name)

    def _end_if_finished(self, name: str, file: _Log) -> None:
        """The eldest living ancestor deletes a log, once the nearer ones have had time to read it."""
        reporters = file.reporters.values()
        if file.ended_at is None or any(
            one.account.unsettled or one.is_worth_waiting_for for one in reporters
        ):
            return
        nearer = file.path.stem.split("-")[len(program.lineage) : -1]
        is_recent = not self._is_exiting and time.monotonic() < file.ended_at + KEEP_S
        if program.has_living_ancestor():
            self._finished.add(name)
            self._forget(name)
        elif not (is_recent and any(map(program.is_running, nearer))):
            remove_log(file.path)
            self._forget(name)

    def _forget(self, name: str) -> None:
        self._unraised += (one for one in self._logs.pop(name).reporters.values() if one.refused)

    def _release_idle(self) -> None:
        """Each task may have a token of its own, so a connection stays only while it has work."""
        if self._channels:
            busy = (one for one in self._reporters() if one.requests or one.error or one.account.failures)
            for access in self._channels.keys() - {one.account.opened.access() for one in busy}:
                self._channels.pop(access).close()
        if self._lock and (self._is_exiting or not self._logs):
            remove(Path(program.folder, self._lock_name))
            unlock(self._lock)
            self._lock = None

    def _channel_for(self, opened: Opened) -> Channel:
        if (access := opened.access()) not in self._channels:
            self._channels[access] = Channel(access.addresses())
        return self._channels[access]

    def _send(self, reporter: ChildsReporter, room: int) -> int:
        """Send up to `room` batches of one reporter's, if they are due. Returns how many."""
        account, has_ended = reporter.account, reporter.file.ended_at is not None
        due = max(reporter.retry_at, 0 if has_ended else reporter.progress_at + STALLED_S)
        if room <= 0 or reporter.is_given_up or time.monotonic() < due:
            return 0
        batches = [one for one in reporter.unanswered() if one.source not in reporter.requests][:room]
        has_failures = has_ended and account.failures and not reporter.failures
        if not (batches or has_failures):
            return 0
        try:
            channel = self._channel_for(account.opened)
        except Invalid as error:  # as when the file of its CA is gone
            reporter.error, reporter.retry_at = error, time.monotonic() + RETRY_S
            return 0
        if has_failures:
            self._send_failures(reporter, channel)
        for batch in batches:
            batch.records = batch.records[: MAX_BATCH_BYTES - MAX_BATCH_BYTES % batch.source.record_bytes]
            reporter.requests[batch.source] = channel, (request := request_for(batch))
            channel.send(request, partial(self._answered, reporter, batch))
        return len(batches)

    def _send_failures(self, reporter: ChildsReporter, channel: Channel) -> None:
        opened = reporter.account.opened

        def update(number: int, job: str, failure: Failure | None, generation: int | None) -> None:
            reporter.file.append(Failed(opened.reporter, number, job, failure, generation))

        reporter.failures = Failures(channel, opened.timeout_s, opened.wait_for_job_s, update)
        for one in list(reporter.account.failures.values()):
            assert one.failure
            reporter.failures.add(one.job, one.failure, one.number, one.generation)

    def _answered(self, reporter: ChildsReporter, batch: Batch, outcome: Outcome) -> None:
        (channel, request), now = reporter.requests.pop(batch.source), time.monotonic()
        self._read_in(EAGER_READ_GAP_S)
        if not isinstance(outcome, Saved):
            reporter.error = error_of(outcome) if isinstance(outcome, Answer) else outcome
            reporter.retry_at = now + RETRY_S
            return
        codes, opened = {one.code for one in outcome.refused}, reporter.account.opened
        passing = {"unavailable", "unknown_job"}
        if "unknown_job" in codes and reporter.file.ended_at is not None:  # a living child decides for itself
            reporter.unknown_since = reporter.unknown_since or now
            if now - reporter.unknown_since >= opened.wait_for_job_s:
                passing.remove("unknown_job")
        again, reporter.error = [one for one in outcome.refused if one.code in passing], None
        if again:
            reporter.error = Unavailable(str(refused_in(batch, again[:1])[0]))
            reporter.retry_at = now + RETRY_S
            if "unavailable" in codes:
                channel.turn_from(request, reporter.error)
        records, refusals = without(batch, outcome.refused, {one.index for one in again})
        if records:
            _settle(reporter, Settled(opened.reporter, batch.source, records, refusals, is_by_ancestor=True))

    async def wait(self, timeout_s: float) -> None:
        """Wait for the answers to what has been logged since the last such wait: in an outage, only once."""
        for reporter in await self._wait(timeout_s, lambda one: not one.was_waited_for):
            reporter.was_waited_for = True

    async def _wait(self, timeout_s: float, covers: Callable[[ChildsReporter], bool]) -> list[ChildsReporter]:
        """Returns those that still lack answers. A child that goes on reporting does not prolong the wait."""
        self.read()
        deadline = time.monotonic() + timeout_s
        awaited = {one: owed for one in self._reporters() if (owed := _owed(one)) and covers(one)}
        while any(one.is_worth_waiting_for for one in awaited) and time.monotonic() < deadline:
            await asyncio.sleep(EAGER_READ_GAP_S)
            self.read()
            awaited = {one: still for one, owed in awaited.items() if (still := owed & _owed(one))}
        return list(awaited)

    async def flush(
        self,
        timeout_s: float,
        covers: Callable[[Opened], bool],
        gives_up: Callable[[Opened], bool] = lambda _: False,
        is_anothers: Callable[[Opened, str], bool] = lambda *_: False,
    ) -> None:
        """Wait, and raise `Undelivered` as a reporter's flush does.

        The refusals of a job that `is_anothers` stay for a later flush. The unsent reports of a reporter that
        it `gives_up` are sent no more, and stay in the folder.
        """
        awaited = await self._wait(timeout_s, lambda one: covers(one.account.opened))
        lacking = [one for one in awaited if one.unanswered()]
        batches = [batch for one in lacking for batch in one.unanswered()]
        why, refused = _why_unanswered(lacking[0]) if lacking else "", list[Unsaved]()
        for one in self._reporters():
            if covers(opened := one.account.opened):
                refused += one.take_refused(partial(is_anothers, opened))
        for one in awaited:
            if gives_up(one.account.opened):
                one.give_up()
        self._unraised = [one for one in self._unraised if one.refused]
        lines = [f"{len(refused):,} report(s) were refused: {name_some(refused)}"] if refused else []
        if unsent := Unsent(batches, why):
            lines.append(unsent.summary(f"; they are kept in {program.folder}"))
            log.error("%s", lines[-1])
        if lines:
            raise Undelivered(". ".join(lines), refused, unsent)

    async def flush_for_exit(self) -> None:
        """Flush all of them, for as long as their own clients would."""
        self._is_exiting = True
        self.read()
        timeout_s = max((one.account.opened.timeout_s for one in self._reporters()), default=0)
        try:
            await self.flush(timeout_s, lambda _: True, lambda _: True)
        finally:
            self.read()


def _owed(reporter: ChildsReporter) -> set[bytes | int]:
    """Its reports that have no answer, and the numbers of its failures that have none."""
    records = (one for batch in reporter.unanswered() for one in each_record(batch.records, batch.source))
    return set() if reporter.is_given_up else {*records, *reporter.account.failures}


def _why_unanswered(reporter: ChildsReporter) -> str:
    reasons = (channel.why_unanswered(request) for channel, request in reporter.requests.values())
    return str(reporter.error or next(reasons, "no answer yet"))


def _settle(reporter: ChildsReporter, entry: Settled) -> None:
    """Take in the answer for reports that this process has sent."""
    if entry.refusals:
        refused = refused_in(Batch(entry.source, entry.records, 0), entry.refusals)
        log.warning("%d report(s) of a child process were refused: %s", len(refused), name_some(refused))
    if reporter.file.ended_at is None:
        reporter.note_refusals(entry, math.inf)
        indexes = {one.index for one in entry.refusals}
        for index, record in enumerate(each_record(entry.records, entry.source)):
            reporter.copied[entry.source, record] = index not in indexes
        return
    reporter.file.append(entry)
    reporter.removals = reporter.account.removals  # its other batches stay in flight
    if sender := counterpart(reporter.account.opened):
        sender.give_receipt(entry.source, entry.records, entry.refusals)


_current: Children | None = None


def children() -> Children:
    global _current
    _current = _current or Children()
    return _current


def watch() -> None:
    """Start reading descendants' logs, if this process does not yet. Any thread may call this."""
    if _current is None:
        background().loop.call_soon_threadsafe(children().read)


async def wait_from_any_loop(timeout_s: float) -> None:
    """Wait briefly for what descendants have reported so far."""
    if os.path.isdir(program.folder) and not background().is_current:
        waiting = children().wait(min(timeout_s, BRIEF_WAIT_S))
        with suppress(TimeoutError):
            async with asyncio.timeout(2 * BRIEF_WAIT_S):
                await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(waiting, background().loop))


def _forget_parent() -> None:
    global _current
    keep_untouched(_current)
    _current = None


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
