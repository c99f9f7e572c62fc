"""Lets a process answer for what its descendants report, since a pool ends them without warning.

A child sends its own reports, and logs each, and then its outcome, in the program's default spool. Each
ancestor reads those logs on a timer, and whenever it flushes. Once a child has ended, the ancestor sends what
is unsettled, and logs the outcomes in the child's place. For a living child that makes no progress it only
sends copies, and leaves the log to the child. A repeat is harmless. Failures go the same way as reports.

All of this runs on the event loop of the blocking clients, also for an `AsyncClient`.
"""

import asyncio
import os
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator
from contextlib import closing, suppress
from functools import partial
from io import FileIO
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

from clippool import program
from clippool.client.background import GRACE_S, HELD_UP, background, keep_untouched
from clippool.client.errors import Undelivered, Unsaved, error_of, raise_together
from clippool.client.names import job_key
from clippool.client.records import by_job
from clippool.client.reporting.child_logs import ChildsLog, ChildsReporter, names_of_logs
from clippool.client.reporting.outbox import Batch, Outbox
from clippool.client.reporting.sender import Sender, request_for, without
from clippool.client.reporting.unsent import Unsent, refused_in, undelivered, unsaved_failure
from clippool.client.spool.default_spool import lock_in_folder, remove, remove_log
from clippool.client.spool.locks import unlock
from clippool.client.spool.origins import Destination
from clippool.client.spool.report_log import Contents, Opened, Settled
from clippool.client.spool.synced import Spool
from clippool.client.transport.address import Access
from clippool.client.transport.channel import Channel, Outcome
from clippool.model.errors import ClippoolError, Invalid, Unavailable
from clippool.wire.stream import Answer, Saved

READ_GAP_S = 0.25
EAGER_READ_GAP_S = 0.01  # while a caller waits, or just after an answer
STALLED_S = 0.25  # a living child is helped once it has been seen to settle nothing for this long
RETRY_S = 0.5
BRIEF_WAIT_S = 2  # before a call on a job, so that children's reports arrive first
KEEP_S = 5  # a finished log stays this long for a nearer ancestor, which may have yet to read it
MAX_IN_FLIGHT = 256  # batches. A pool may have opened a reporter for each of its tasks

Covers = Callable[[Opened], bool]  # whether a caller answers for that reporter

# Finds this process's own copy of a child's reporter. `process` sets it.
counterpart: Callable[[Opened], Sender | None] = lambda _: None  # noqa: E731


class Duty(NamedTuple):
    """Which reporters a flush `covers`.

    The unsent reports of one that it `gives_up` are sent no more, and stay in the folder. The refusals of a
    job that `is_anothers` stay for a later flush.
    """

    covers: Covers
    gives_up: Covers
    is_anothers: Callable[[Opened, str], bool] = lambda *_: False


class Children:
    def __init__(self) -> None:
        self._logs: dict[str, ChildsLog] = {}
        self._finished: set[str] = set()  # the names of logs that another ancestor will delete
        self._unraised: list[ChildsReporter] = []  # of finished logs
        self._unread: OSError | None = None  # why the last look may have missed something
        self._sweeps: dict[asyncio.Task[None], Opened] = {}
        self._channels: dict[Access, Channel] = {}
        self._lock: FileIO | None = None  # tells other programs that the logs are no leftovers
        self._lock_name = f"reader-{program.lineage[-1]}.lock"
        self._timer: asyncio.TimerHandle | None = None
        self._is_exiting = False

    def _reporters(self) -> Iterator[ChildsReporter]:
        yield from self._unraised
        for file in self._logs.values():
            yield from file.reporters.values()

    @property
    def is_idle(self) -> bool:
        return not (self._logs or self._unraised or self._sweeps)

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
        self._unread = None
        self._find_logs()
        for name, file in list(self._logs.items()):
            try:
                file.read()
            except FileNotFoundError:  # if its process lives, that starts another
                file.contents = Contents()
                file.catch_up()
                self._forget(name)
            except OSError as error:
                self._unread = error
            else:
                file.catch_up()
                if file.ended_at is not None:
                    self._sweep_after(file)
                self._end_if_finished(name, file)
        self._send_all()
        self._release_idle()

    def _find_logs(self) -> None:
        try:
            names = names_of_logs()
        except OSError as error:
            self._unread = error
            return
        self._finished &= names
        if new := names - self._logs.keys() - self._finished:
            self._logs |= {name: ChildsLog(name, lambda one: counterpart(one.opened)) for name in new}
            with suppress(OSError):
                self._lock = self._lock or lock_in_folder(self._lock_name)

    def _sweep_after(self, file: ChildsLog) -> None:
        """Clear the named spools of an ended child's reporters, once all that they took has an answer."""
        alike: dict[tuple[bytes, Access], tuple[Opened, set[str]]] = {}
        for number, opened in list(file.contents.spooling.items()):
            if opened.spool and (
                (account := file.contents.accounts.get(number)) is None or account.is_settled
            ):
                del file.contents.spooling[number]
                folder, author = opened.spool
                alike.setdefault((folder, opened.access()), (opened, set()))[1].add(author)
        for (folder, _), (opened, authors) in alike.items():
            self._sweeps[task := asyncio.create_task(_sweep(opened, os.fsdecode(folder), authors))] = opened
            task.add_done_callback(self._sweeps.pop)

    def _end_if_finished(self, name: str, file: ChildsLog) -> None:
        """The eldest living ancestor deletes a log, once the nearer ones have had time to read it."""
        if file.ended_at is None or not all(one.is_settled for one in file.contents.accounts.values()):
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
        self._unraised += (one for one in self._logs[name].reporters.values() if one.refused)
        del self._logs[name]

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

    def _send_all(self) -> None:
        busy = [one for one in self._reporters() if not one.account.is_settled]
        room = MAX_IN_FLIGHT - sum(len(one.requests) + bool(one.failures) for one in busy)
        failing = {failed.job for one in busy if one.has_ended for failed in one.unanswered_failures()}
        for reporter in busy:
            room -= self._send(reporter, room, failing)

    def _send(self, reporter: ChildsReporter, room: int, failing: set[str]) -> int:
        """Send up to `room` batches of one reporter's, if they are due. Returns how many.

        A failure makes its shard's report a rerun, so the reports of a job that is `failing` wait.
        """
        if (sending := reporter.failures) and not sending.pending:
            reporter.failures = None
        elif sending and reporter.has_ended:
            sending.wait_for_job_s = reporter.account.opened.wait_for_job_s
        due = max(reporter.retry_at, 0 if reporter.has_ended else reporter.progress_at + STALLED_S)
        if room <= 0 or time.monotonic() < due:
            return 0
        batches = list(islice(_other_jobs(reporter.unanswered(is_first_only=True), failing), room))
        failures = [] if reporter.failures else reporter.unanswered_failures()
        if not (batches or failures):
            return 0
        try:
            channel = self._channel_for(reporter.account.opened)
        except Invalid as error:  # as when the file of its CA is gone
            reporter.error, reporter.retry_at = error, time.monotonic() + RETRY_S
            return 0
        if failures:
            reporter.send_failures(channel, failures)
        for batch in batches:
            reporter.requests[batch.source] = channel, (request := request_for(batch))
            channel.send(request, partial(self._answered, reporter, batch))
        return len(batches) + bool(failures)

    def _answered(self, reporter: ChildsReporter, batch: Batch, outcome: Outcome) -> None:
        (channel, request), now = reporter.requests.pop(batch.source), time.monotonic()
        self._read_in(EAGER_READ_GAP_S)
        if not isinstance(outcome, Saved):
            reporter.error = error_of(outcome) if isinstance(outcome, Answer) else outcome
            reporter.retry_at = now + RETRY_S
            return
        codes, opened = {one.code for one in outcome.refused}, reporter.account.opened
        passing = {"unavailable", "unknown_job"}
        if "unknown_job" in codes and reporter.has_ended:  # a living child decides for itself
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
            reporter.settle(Settled(opened.reporter, batch.source, records, refusals, is_by_ancestor=True))

    async def wait(self, timeout_s: float) -> None:
        """Wait for the answers to what has been logged since the last such wait: in an outage, only once."""
        for reporter in await self._wait(timeout_s, lambda one: not one.was_waited_for):
            reporter.was_waited_for = True

    async def _wait(self, timeout_s: float, covers: Callable[[ChildsReporter], bool]) -> list[ChildsReporter]:
        """Returns those that still lack answers. A child that goes on reporting does not prolong the wait."""
        self.read()
        deadline = time.monotonic() + timeout_s
        awaited = {one: owed for one in self._reporters() if (owed := one.owed()) and covers(one)}
        while not all(one.is_hopeless for one in awaited) and time.monotonic() < deadline:
            await asyncio.sleep(EAGER_READ_GAP_S)
            self.read()
            for one, owed in awaited.items():
                while owed and not one.lacks_answer(owed[-1]):
                    owed.pop()
            awaited = {one: owed for one, owed in awaited.items() if owed}
        return list(awaited)

    async def flush(self, timeout_s: float, duty: Duty) -> None:
        """Wait, and raise `Undelivered` as a reporter's flush does."""
        covers, gives_up, is_anothers = duty
        deadline = time.monotonic() + timeout_s
        awaited = await self._wait(timeout_s, lambda one: covers(one.account.opened))
        if sweeps := [task for task, opened in self._sweeps.items() if covers(opened)]:
            await asyncio.wait(sweeps, timeout=max(deadline - time.monotonic(), 0))
        refused = list[Unsaved]()
        for one in self._reporters():
            if covers(opened := one.account.opened):
                refused += one.take_refused(partial(is_anothers, opened))
        error = _undelivered(refused, awaited, awaited[0].why_unanswered() if awaited else "", self._unread)
        for one in awaited:
            if gives_up(one.account.opened):
                one.give_up()
        self._unraised = [one for one in self._unraised if one.refused]
        if error:
            raise error

    def undelivered(self, covers: Covers, held_up: str) -> Undelivered | None:
        """What `flush` would raise, for another thread while the event loop stands still."""
        lacking, known, unread = list[ChildsReporter](), list(self._reporters()), None
        try:
            for name in names_of_logs() - self._finished:
                seen = self._logs[name].reporters if name in self._logs else {}
                with suppress(FileNotFoundError):
                    (file := ChildsLog(name)).read()
                for number, account in file.contents.accounts.items():
                    if covers(account.opened):
                        lacking.append(one := ChildsReporter(file, account))
                        if earlier := seen.get(number):
                            one.noted, one.copied = earlier.noted, earlier.copied.copy()
                        one.catch_up(account)
        except OSError as error:
            unread = error
        reporters = (one for one in known + lacking if covers(one.account.opened))
        refused = [unsaved for one in reporters for unsaved in one.take_refused(lambda _: False)]
        return _undelivered(refused, lacking, held_up, unread)

    async def flush_for_exit(self) -> None:
        """Flush all of them, for as long as their own clients would."""
        self._is_exiting = True
        self.read()
        settings = [*(one.account.opened for one in self._reporters()), *self._sweeps.values()]
        timeout_s = max((opened.timeout_s for opened in settings), default=0)
        try:
            await self.flush(timeout_s, Duty(lambda _: True, lambda _: True))
        finally:
            self.read()


def _other_jobs(batches: Iterable[Batch], jobs: set[str]) -> Iterator[Batch]:
    """The batches, without the reports of these jobs."""
    for batch in batches:
        if keys := set(map(job_key, jobs)):
            split = by_job(batch.records, batch.source)
            batch.records = b"".join(records for key, records in split.items() if key not in keys)
        if batch.records:
            yield batch


def _undelivered(
    refused: list[Unsaved], lacking: list[ChildsReporter], why: str, unread: OSError | None
) -> Undelivered | None:
    batches = [batch for one in lacking for batch in one.unanswered()]
    entries = (entry for one in lacking for entry in one.unanswered_failures())
    failures = [unsaved_failure(one.job, one.failure, "unsent", why) for one in entries if one.failure]
    error = undelivered(refused, Unsent(batches, failures, why), f"; they are kept in {program.folder}")
    if unread and not error:
        return Undelivered(
            f"child processes may have unsaved reports, and their logs cannot be read: {unread}"
        )
    return error


async def _sweep(opened: Opened, folder: str, authors: set[str]) -> None:
    """Send these authors' files again, as the next reporter would. That leaves only what is refused."""
    if os.path.isdir(folder):
        with suppress(ClippoolError), closing(Channel(opened.access().addresses())) as channel:
            spool = Spool(folder, authors, Destination(opened.origin, lambda: channel.reached))
            await Sender(channel, Outbox("", spool), None, opened.timeout_s, 0).close(None)


_current: Children | None = None


def children() -> Children:
    global _current
    _current = _current or Children()
    return _current


def watch() -> None:
    """Start reading descendants' logs, if this process does not yet. Any thread may call this."""
    if _current is None:
        background().loop.call_soon_threadsafe(children().read)


def have_reported() -> bool:
    """False if there is surely nothing to answer for. Any thread may call this."""
    try:
        return bool(names_of_logs()) or not (_current is None or _current.is_idle)
    except OSError:
        return True


async def _from_any_loop(coroutine: Coroutine[Any, Any, None], timeout_s: float) -> bool:
    """False if it outlasts its own time-out, as when the thread is held up."""
    if (thread := background()).is_current:
        await coroutine
        return True
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s + GRACE_S):
            await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, thread.loop))
            return True
    return False


async def wait_from_any_loop(timeout_s: float) -> None:
    """Wait briefly for what descendants have reported so far, as when their pool has just ended."""
    if have_reported():
        await _from_any_loop(children().wait(timeout_s := min(timeout_s, BRIEF_WAIT_S)), timeout_s)


async def flush_from_any_loop(timeout_s: float, duty: Duty) -> None:
    if not await _from_any_loop(children().flush(timeout_s, duty), timeout_s):
        raise_together([children().undelivered(duty.covers, HELD_UP)])


def _forget_parent() -> None:
    global _current
    keep_untouched(_current)
    _current = None


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
