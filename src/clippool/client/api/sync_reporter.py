"""The blocking reporter. A forked child starts with it empty, and its parent answers for it too."""

import os
import threading
from collections.abc import Coroutine
from typing import Any

from clippool import program
from clippool.client.api import process
from clippool.client.background import Stuck, background
from clippool.client.errors import raise_together
from clippool.client.records import Source
from clippool.client.reporting.blocks import ClosesOnExit
from clippool.client.reporting.reporter import Reporting
from clippool.client.spool import default_spool
from clippool.client.transport.address import Access
from clippool.model.result import Failure

# By process and its client's settings. Each is locked until a report that was late is answered.
_overdue: dict[tuple[int, Access], threading.Lock] = {}


class Reporter(process.ReporterInProcess, Reporting, ClosesOnExit):  # type: ignore[override]
    """From `Client.reporter`. One that is left open is flushed when the process exits.

    From then on nothing else will flush it, so each report waits for its answer. So does one in a child,
    which may get no exit hook. In an outage, a child leaves that to an ancestor, if it has one.
    """

    def _queue(self, job: str, records: bytes, source: Source | None = None) -> None:
        sender = self._sender
        try:
            if sender.outbox.add(job, records, source):
                self._loop.call_soon_threadsafe(sender.send_next)
        except BaseException:  # Ctrl-C may have come between the two
            self._wake()
            raise
        if spool := sender.outbox.spool:
            spool.syncer.cover_call()
        if records:
            self._see_through(sender.outbox.is_logged)

    def _queue_failure(self, job: str, failure: Failure) -> None:
        try:
            is_logged = self._sender.take_failure(job, failure)
        finally:
            self._wake()
        self._see_through(is_logged)

    def _see_through(self, is_logged: bool) -> None:
        """Wait for what nothing would send if the process ended now."""
        if not (self._is_late or program.is_forked or program.is_child()) or background().is_current:
            return
        spool, has_ancestor = self._sender.outbox.spool, program.has_living_ancestor()
        is_covered = is_logged and has_ancestor
        if self._is_late:
            self._wait(process.flush_for_exit(self._sender, is_heard=True), None)
        elif spool and not spool.is_failing:
            # What a spool has is safe. But a pool's worker is always ended, and should leave nothing there.
            if not is_covered and program.is_pools_worker():
                self._wait_briefly()
        elif has_ancestor and not is_logged:  # which would not hear of a refusal either
            self._wait(self._sender.flush(None), None)
        elif not is_covered and program.is_child():
            self._wait(self._wait_for_answers(), None)
        else:  # one signal may end it and all of its ancestors
            self._wait_briefly()
        if not has_ancestor:
            default_spool.remove_if_spent()

    def _wait_briefly(self) -> None:
        """Once a report is overdue, none of this process waits until that one has its answer."""
        cluster = os.getpid(), self._client._access
        if (overdue := _overdue.get(cluster)) and overdue.locked():
            return
        (answered := threading.Lock()).acquire()
        self._loop.call_soon_threadsafe(self._sender.call_when_answered, answered.release)
        if not background().wait_for(answered, min(process.CHILDS_WAIT_S, self._client._timeout)):
            _overdue[cluster] = answered

    async def _wait_for_answers(self) -> None:
        """As `flush`, but refusals are left for that."""
        sender = self._sender
        if not sender.is_settled_to(position := await sender.wait_for_answers(None)):
            raise_together([sender.undelivered(position)])

    def flush(self, timeout: float | None = None) -> None:
        """As `AsyncReporter.flush`. It also waits for what child processes have reported with it."""
        self._wait(self._flush(timeout, is_closing=False), timeout)

    def close(self, timeout: float | None = None) -> None:
        """As `AsyncReporter.close`."""
        try:
            self._wait(self._flush(timeout, is_closing=True), timeout)
        finally:
            self._forget_if_closed()

    def _wait(self, coroutine: Coroutine[Any, Any, None], timeout: float | None) -> None:
        try:
            self._client._run(coroutine, timeout)
        except Stuck as error:
            process.raise_undelivered([self._sender], self._covers, error)
