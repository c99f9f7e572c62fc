"""What this process knows of its descendants' reports and failures, from their logs in the default spool."""

import math
import os
import time
from collections.abc import Callable, Iterator
from io import FileIO
from itertools import islice
from pathlib import Path

import msgspec

from clippool import program
from clippool.client.errors import Unsaved
from clippool.client.records import Source, each_record
from clippool.client.reporting.failures import Failures, Listener, Queued
from clippool.client.reporting.outbox import Batch, records_per_batch
from clippool.client.reporting.sender import Sender, log
from clippool.client.reporting.unsent import refused_in, summary_of_refused, unsaved_failure
from clippool.client.spool import failing
from clippool.client.spool.default_spool import append_to, is_private
from clippool.client.spool.locks import is_locked
from clippool.client.spool.report_log import START_BYTES, SUFFIX, Account, Contents, Failed, Settled, pack
from clippool.client.transport.channel import Channel, Request
from clippool.model.errors import ClippoolError, Invalid, Unauthorized

Item = tuple[Source, bytes] | int  # a report, or a failure's number


def names_of_logs() -> set[str]:
    """Raises `OSError` if there may be some that it cannot see."""
    own = f"{program.lineage[-1]}-"
    try:
        names = {name for name in os.listdir(program.folder) if name.endswith(SUFFIX) and own in name}
        return names if names and is_private(program.folder) else set()
    except (FileNotFoundError, NotADirectoryError, PermissionError):  # so no child has written there
        return set()


class ChildsLog:
    """One descendant's file, as far as it has been read."""

    def __init__(self, name: str, counterpart: Callable[[Account], Sender | None] = lambda _: None) -> None:
        self.path = Path(program.folder, name)
        self.counterpart = counterpart  # finds this process's own copy of one of its reporters
        self.contents = Contents()
        self.reporters: dict[int, ChildsReporter] = {}
        self.ended_at: float | None = None  # when its process was seen to have ended
        self._start, self._read_to = b"", 0

    def read(self) -> None:
        has_ended = self.ended_at is not None or not is_locked(self.path.with_suffix(".lock"))
        with FileIO(self.path) as file:
            if (start := file.read(START_BYTES)) != self._start:
                self.contents, self._start, self._read_to = Contents(), start, 0
            file.seek(self._read_to)
            self._read_to += self.contents.read(file.readall())
        if has_ended:
            self.ended_at = self.ended_at or time.monotonic()

    def append(self, entry: Settled | Failed) -> None:
        try:
            append_to(os.fsencode(self.path), pack(entry))
            self.read()
        except OSError:  # other ancestors then find out for themselves
            self.contents.apply(entry)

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

    file: ChildsLog
    account: Account
    saved: int = 0  # as far as the counterpart has been told
    noted: int = 0  # how many of the account's refusals have been looked at
    # Refusals that are yet to be raised here, each with its place among the account's, if it has one.
    refused: dict[Item, tuple[float, Unsaved]] = {}
    # Items of a living child whose copies have had an answer here, and whether that was a saved report.
    copied: dict[Item, bool] = {}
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

    @property
    def has_ended(self) -> bool:
        return self.file.ended_at is not None

    def _holds(self, item: Item) -> bool:
        if isinstance(item, int):
            return item in self.account.failures
        return item[1] in self.account.unsettled.get(item[0], ())

    def _is_wanted(self, item: Item) -> bool:
        return not self.is_given_up and (self.has_ended or item not in self.copied)

    def lacks_answer(self, item: Item) -> bool:
        return self._is_wanted(item) and self._holds(item)

    def unanswered(self, is_first_only: bool = False) -> Iterator[Batch]:
        """For each source, all of its reports that lack an answer, or as many as can be sent at once."""
        for source, held in () if self.is_given_up else self.account.unsettled.items():
            if not (is_first_only and source in self.requests):
                each = (one for one in held if self._is_wanted((source, one))) if self.copied else held
                if records := b"".join(islice(each, records_per_batch(source) if is_first_only else None)):
                    yield Batch(source, records, 0)

    def unanswered_failures(self) -> list[Failed]:
        return [one for number, one in self.account.failures.items() if self._is_wanted(number)]

    def owed(self) -> list[Item]:
        batches = self.unanswered()
        reports = ((one.source, record) for one in batches for record in each_record(one.records, one.source))
        return [*(one.number for one in self.unanswered_failures()), *reports]

    @property
    def is_hopeless(self) -> bool:
        return isinstance(self.error or (self.failures and self.failures.error), Unauthorized | Invalid)

    def why_unanswered(self) -> str:
        reasons = (channel.why_unanswered(request) for channel, request in self.requests.values())
        of_failures = self.failures and self.failures.why_unanswered()
        return str(self.error or next(reasons, of_failures) or "no answer yet")

    def recall(self) -> None:
        while self.requests:
            channel, request = self.requests.popitem()[1]
            channel.abandon(request)
        if self.failures:
            self.failures.stop()
            self.failures = None

    def give_up(self) -> None:
        self.is_given_up = True
        for one in self.account.failures.values() if self.has_ended else ():
            assert one.failure
            failing.discard(one.job, one.failure.shard)
        self.recall()

    def catch_up(self, account: Account) -> None:
        """Take in what the log now says."""
        has_progressed = account is not self.account or account.removals != self.removals
        if account is not self.account or account.additions != self.additions:
            self.is_given_up = self.was_waited_for = False
        self.account, self.additions, self.removals = account, account.additions, account.removals
        for place in range(self.noted, len(account.refused)):
            self._note_refusals(account.refused[place], place)
        if has_progressed:
            self.recall()  # they may have reports that the child has given up
            self.progress_at, self.error = time.monotonic(), None
            self.copied = {item: is_saved for item, is_saved in self.copied.items() if self._holds(item)}
        self.noted, saved = len(account.refused), account.saved + sum(self.copied.values())
        if saved > self.saved and (sender := self.file.counterpart(account)):
            sender.saved, self.saved = sender.saved + saved - self.saved, saved

    def _note_refusals(self, entry: Settled | Failed, place: float) -> None:
        for item, unsaved in _outcomes(entry):
            if not unsaved or (item in self.copied and item not in self.refused):  # or it was passed on
                continue
            if unsaved.code != "closed":
                self.refused[item] = place, unsaved
            elif sender := self.file.counterpart(self.account):
                sender.late.append(unsaved)

    def take_refused(self, is_anothers: Callable[[str], bool]) -> list[Unsaved]:
        """The refusals that neither the child nor this process has raised."""
        taken = [
            self.refused.pop(key) for key, one in list(self.refused.items()) if not is_anothers(one[1].job)
        ]
        return [unsaved for place, unsaved in taken if place >= self.account.raised]

    def send_failures(self, channel: Channel, entries: list[Failed]) -> None:
        opened, listener = self.account.opened, Listener(self._log_generation, self._settle_failure)
        # A living child decides for itself how long a job may take to appear, and learns its own generation.
        wait_for_job_s = opened.wait_for_job_s if self.has_ended else math.inf
        self.failures = Failures(channel, opened.timeout_s, wait_for_job_s, listener)
        for one in entries:
            assert one.failure
            generation = one.generation if self.has_ended else one.generation or 0
            self.failures.add(Queued(one.job, one.failure, one.number, generation))
        self.failures.send_next()

    def _log_generation(self, one: Queued) -> None:
        self.file.append(Failed(self.account.opened.reporter, one.tag, one.job, one.failure, one.generation))

    def _settle_failure(self, one: Queued, refusal: Unsaved | None) -> None:
        why = (refusal.code, refusal.detail) if refusal else None
        self.settle(Failed(self.account.opened.reporter, one.tag, one.job, why and one.failure, None, why))

    def settle(self, entry: Settled | Failed) -> None:
        """Take in the answer for what this process has sent."""
        outcomes = _outcomes(entry)
        if refused := [unsaved for _, unsaved in outcomes if unsaved]:
            log.warning("from a child process, %s", summary_of_refused(refused))
        if not self.has_ended:
            self._note_refusals(entry, math.inf)
            self.copied |= {item: isinstance(entry, Settled) and not unsaved for item, unsaved in outcomes}
            return
        self.file.append(entry)
        self.removals = self.account.removals  # its other requests stay in flight
        self.copied |= {item: False for item, _ in outcomes if item in self.copied}  # the log counts them now
        if isinstance(entry, Settled) and (sender := self.file.counterpart(self.account)):
            sender.give_receipt(entry.source, entry.records, entry.refusals)


def _outcomes(entry: Settled | Failed) -> list[tuple[Item, Unsaved | None]]:
    """Each item that the entry settles, with its refusal if it has one."""
    if isinstance(entry, Failed):
        failure, why = entry.failure, entry.refusal
        return [(entry.number, unsaved_failure(entry.job, failure, *why) if failure and why else None)]
    unsaved = refused_in(Batch(entry.source, entry.records, 0), entry.refusals)
    refused = dict(zip((one.index for one in entry.refusals), unsaved, strict=True))
    records = each_record(entry.records, entry.source)
    return [((entry.source, record), refused.get(index)) for index, record in enumerate(records)]
