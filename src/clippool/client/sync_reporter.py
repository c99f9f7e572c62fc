"""The blocking reporter. A forked child starts with it empty, and `relay` has a child's parent answer too."""

import math
import os
import threading
from collections.abc import Coroutine
from typing import Any

from clippool import lineage
from clippool.client import process
from clippool.client.background import Stuck, background
from clippool.client.blocks import ClosesOnExit
from clippool.client.errors import Undelivered, raise_together
from clippool.client.failures import TAG_BYTES
from clippool.client.records import Source
from clippool.client.reporter import Reporting
from clippool.model.codec import to_json
from clippool.model.result import Failure

# By process and its client's settings. Each is locked until a report that was late is answered.
_overdue: dict[tuple[int, str], threading.Lock] = {}


class Reporter(process.ReporterInProcess, Reporting, ClosesOnExit):  # type: ignore[override]
    """From `Client.reporter`. One that is left open is flushed when the process exits.

    From then on nothing else will flush it, so each report waits for its answer. So does one in a child,
    which may get no exit hook. In an outage, a child leaves that to an ancestor, if it has one.
    """

    def _queue(self, job: str, records: bytes, source: Source | None = None) -> None:
        sender, is_told = self._sender, False

        def announce(source: Source, job: str, records: bytes) -> None:
            nonlocal is_told
            is_told = self._parent.tell("taken", source, job, records)

        try:
            if sender.outbox.add(job, records, source, announce if lineage.lines else None):
                self._loop.call_soon_threadsafe(sender.send_next)
        except BaseException:  # Ctrl-C may have come between the two
            self._wake()
            raise
        if spool := sender.outbox.spool:
            spool.syncer.cover_call()
        if records:
            self._see_through(is_told)

    def _queue_failure(self, job: str, failure: Failure) -> None:
        sender, tag = self._sender, os.urandom(TAG_BYTES)
        is_told = self._parent.tell("taken", None, job, tag + to_json(failure))
        self._loop.call_soon_threadsafe(sender.failures.add, job, failure, tag)
        self._see_through(is_told)

    def _see_through(self, is_told: bool) -> None:
        """Wait for what nothing would send if the process ended now."""
        if not (self._is_late or lineage.is_forked or lineage.is_child()) or background().is_current:
            return
        spool = self._sender.outbox.spool
        if self._is_late:
            self._wait(process.flush_for_exit(self._sender), None)
        elif spool and not spool.is_failing:
            # What a spool has is safe. But a pool's worker is always ended, and should leave nothing there.
            if not is_told and lineage.is_pools_worker():
                self._wait_briefly()
        elif not is_told and lineage.is_child():
            self._wait(self._wait_for_answers(), None)
        else:  # one signal may end it and all of its ancestors
            self._wait_briefly()

    def _wait_briefly(self) -> None:
        """Once a report is overdue, none of this process waits until that one has its answer."""
        cluster = os.getpid(), self._owner.settings
        if (overdue := _overdue.get(cluster)) and overdue.locked():
            return
        (answered := threading.Lock()).acquire()
        self._loop.call_soon_threadsafe(self._sender.release_when_answered, answered)
        if not background().wait_for(answered, min(process.CHILDS_WAIT_S, self._client._timeout)):
            _overdue[cluster] = answered

    async def _wait_for_answers(self) -> None:
        """As `flush`, but refusals are left for that."""
        sender = self._sender
        if not sender.outbox.is_settled_to(position := await sender.wait_for_answers(None)):
            raise_together([sender.undelivered(position)])

    def flush(self, timeout: float | None = None) -> None:
        """As `AsyncReporter.flush`. It also waits for what forked children have reported with it."""
        self._wait(self._sender.flush(timeout), timeout)

    def close(self, timeout: float | None = None) -> None:
        """As `AsyncReporter.close`."""
        try:
            self._wait(self._sender.close(timeout), timeout)
        finally:
            self._forget_if_closed()

    def _wait(self, coroutine: Coroutine[Any, Any, None], timeout: float | None) -> None:
        try:
            try:
                self._client._run(process.with_children(coroutine), timeout)
            except Stuck as error:
                raise_together([self._sender.undelivered(math.inf, str(error))])
        except Undelivered:
            self._sender.tell_parent_of_raised()
            raise
        finally:
            if background().is_current:  # it was refused unstarted
                coroutine.close()
