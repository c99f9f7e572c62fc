"""The blocking reporter. A forked child starts with it empty, and `relay` has its parent answer too."""

import math
from collections.abc import Coroutine
from typing import Any

from clippool.client import process
from clippool.client.background import Stuck, background
from clippool.client.blocks import ClosesOnExit
from clippool.client.errors import Undelivered, raise_together
from clippool.client.records import Source
from clippool.client.reporter import Reporting
from clippool.model.codec import to_json
from clippool.model.result import Failure


class Reporter(process.ReporterInProcess, Reporting, ClosesOnExit):  # type: ignore[override]
    """From `Client.reporter`. One that is left open is flushed when the process exits.

    From then on nothing else will flush it, so each report waits for its answer.
    """

    def _queue(self, job: str, records: bytes, source: Source | None = None) -> None:
        sender = self._sender
        try:
            if sender.outbox.add(job, records, source):
                self._loop.call_soon_threadsafe(sender.send_next)
        except BaseException:  # Ctrl-C may have come between the two
            self._wake()
            raise
        if self._is_late:
            self._flush_late()

    def _queue_failure(self, job: str, failure: Failure) -> None:
        sender = self._sender
        if sender.outbox.parent:
            sender.outbox.parent.tell("taken", None, job, to_json(failure))
        self._loop.call_soon_threadsafe(sender.failures.add, job, failure)
        if self._is_late:
            self._flush_late()

    def _flush_late(self) -> None:
        if not background().is_current:
            self._wait(process.flush_for_exit(self._sender), None)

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
