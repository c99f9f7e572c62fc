"""The blocking client: `aio` on a background thread. Safe in notebooks, from many threads and after a fork.

A forked child gets its own connection and an empty reporter on first use. The parent sends what it queued.
"""

import os
import threading
import weakref
from collections.abc import Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar

from clippool.client.address import Access
from clippool.client.aio import DEFAULT_TIMEOUT_S, AsyncClient, AsyncJobHandle, OnReceipt
from clippool.client.arguments import Moment, Shards
from clippool.client.background import background, keep_untouched
from clippool.client.blocks import ClosesOnExit
from clippool.client.errors import Undelivered
from clippool.client.records import Source
from clippool.client.reporter import Reporting
from clippool.client.sender import OnRecords, Sender
from clippool.client.tables import ReportList
from clippool.client.wanted import Batch
from clippool.model import limits
from clippool.model.cluster import ClusterView
from clippool.model.fleet import WorkerList
from clippool.model.job import Job, JobPage, Status
from clippool.model.result import Failure, Redone, Result
from clippool.model.views import Explanation, Peek
from clippool.wire.stream import Answer

if TYPE_CHECKING:
    from clippool.client.compare import Comparison

T = TypeVar("T")

_lock = threading.RLock()
_clients: "weakref.WeakSet[Client]" = weakref.WeakSet()
_reporters: "set[Reporter]" = set()  # open ones, which must outlive the caller's last reference


def _run(coroutine: Coroutine[Any, Any, T]) -> T:
    return background().run(coroutine)


def _disconnect(client: AsyncClient, pid: int, loop: Any) -> None:
    if pid == os.getpid():
        loop.call_soon_threadsafe(client._channel.close)


class Client(ClosesOnExit):
    """A cluster's API. The arguments and methods are those of `AsyncClient`."""

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        self._access = Access.of(url, token, ca)
        self._timeout = timeout
        self._started: AsyncClient | None = None
        self._start()
        _clients.add(self)

    def _start(self) -> AsyncClient:
        with _lock:
            if self._started is None:
                urls, token, ca = self._access
                self._started = AsyncClient(urls, token, ca=ca, timeout=self._timeout)
                weakref.finalize(
                    self, _disconnect, self._started, os.getpid(), background().loop
                ).atexit = False
            return self._started

    def __reduce__(self) -> tuple[Any, ...]:
        urls, token, ca = self._access
        return partial(Client, ca=ca, timeout=self._timeout), (urls, token)

    def connect(self, timeout: float | None = None) -> None:
        _run(self._start().connect(timeout))

    def call(self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None) -> Answer:
        return _run(self._start().call(method, target, body, timeout=timeout))

    def submit(
        self, id: str, *, exist_ok: bool = False, timeout: float | None = None, **spec: Any
    ) -> "JobHandle":
        _run(self._start().submit(id, exist_ok=exist_ok, timeout=timeout, **spec))
        return self.job(id)

    def job(self, id: str) -> "JobHandle":
        return JobHandle(self, id)

    def compare(self, a: str, b: str, *, paired: bool = True) -> "Comparison":
        return _run(self._start().compare(a, b, paired=paired))

    def jobs(
        self,
        limit: int = 50,
        cursor: str | None = None,
        *,
        labels: Mapping[str, str] | None = None,
        status: Status | None = None,
        since: Moment | None = None,
        until: Moment | None = None,
        search: str | None = None,
        owner: str | None = None,
    ) -> JobPage:
        return _run(
            self._start().jobs(
                limit,
                cursor,
                labels=labels,
                status=status,
                since=since,
                until=until,
                search=search,
                owner=owner,
            )
        )

    def cluster(self) -> ClusterView:
        return _run(self._start().cluster())

    def workers(self) -> WorkerList:
        return _run(self._start().workers())

    def ban(self, worker: str) -> None:
        _run(self._start().ban(worker))

    def clear(self, worker: str) -> None:
        _run(self._start().clear(worker))

    def reporter(
        self,
        worker: str | None = None,
        *,
        spool: str | os.PathLike[str] | None = None,
        wait_for_job_s: float | None = None,
        on_receipt: OnReceipt | None = None,
        on_records: OnRecords | None = None,
    ) -> "Reporter":
        return Reporter(self, worker, spool, wait_for_job_s, on_receipt, on_records)

    def close(self, timeout: float | None = None) -> None:
        try:
            _run(self._start().close(timeout))
        finally:
            for reporter in [one for one in list(_reporters) if one._client is self]:
                reporter._forget()


class JobHandle:
    """The methods are those of `AsyncJobHandle`."""

    def __init__(self, client: Client, id: str) -> None:
        self._client = client
        self.id = client._start().job(id).id

    def __repr__(self) -> str:
        return f"<job {self.id}>"

    def _handle(self) -> AsyncJobHandle:
        return self._client._start().job(self.id)

    def status(self, wait: float = 0) -> Job:
        return _run(self._handle().status(wait))

    def wait(self, timeout: float | None = None) -> Job:
        return _run(self._handle().wait(timeout))

    def result(self, timeout: float | None = None) -> Result:
        return _run(self._handle().result(timeout))

    def close(self, expect: int | Shards | None = None) -> None:
        _run(self._handle().close(expect))

    def redo(self, shards: Shards = (), workers: Iterable[str] = ()) -> int:
        return _run(self._handle().redo(shards, workers))

    def make_void(self, shards: Shards = (), workers: Iterable[str] = ()) -> Redone:
        return _run(self._handle().make_void(shards, workers))

    def peek(self) -> Peek:
        return _run(self._handle().peek())

    def wanted(self, count: int = limits.MAX_WANTED_SHARDS) -> Iterator[Batch]:
        batches = self._handle().wanted(count)

        async def next_batch() -> Batch | None:
            return await anext(batches, None)

        while batch := _run(next_batch()):
            yield batch

    def explain(self, shard: int) -> Explanation:
        return _run(self._handle().explain(shard))

    def cancel(self) -> Job:
        return _run(self._handle().cancel())

    def reports(self) -> ReportList:
        return _run(self._handle().reports())


class Reporter(Reporting, ClosesOnExit):
    """From `Client.reporter`. One that is left open is flushed when the process exits."""

    def __init__(
        self,
        client: Client,
        worker: str | None,
        spool: str | os.PathLike[str] | None,
        wait_for_job_s: float | None,
        on_receipt: OnReceipt | None,
        on_records: OnRecords | None,
    ) -> None:
        self._client = client
        self._arguments = (worker, spool, wait_for_job_s, on_receipt, on_records)
        self._started: Sender | None = None
        self._start()

    def _start(self) -> Sender:
        # Unlike atexit, this also runs when a multiprocessing child ends.
        from multiprocessing.util import Finalize

        with _lock:
            if self._started is None:
                self._loop = background().loop
                self._started = self._client._start()._new_sender(*self._arguments)
                self._at_exit = Finalize(None, self._close_at_exit, exitpriority=0)
                _reporters.add(self)
                if self._started.outbox.added:
                    self._loop.call_soon_threadsafe(self._started.send_next)
            return self._started

    @property
    def _sender(self) -> Sender:  # type: ignore[override]
        return self._started or self._start()

    def _queue(self, job: str, records: bytes, source: Source | None = None) -> None:
        sender = self._sender
        if sender.outbox.add(job, records, source):
            self._loop.call_soon_threadsafe(sender.send_next)

    def _queue_failure(self, job: str, failure: Failure) -> None:
        sender = self._sender
        self._loop.call_soon_threadsafe(sender.failures.add, job, failure)

    def flush(self, timeout: float | None = None) -> None:
        """As `AsyncReporter.flush`."""
        _run(self._sender.flush(timeout))

    def close(self, timeout: float | None = None) -> None:
        """As `AsyncReporter.close`."""
        try:
            _run(self._sender.close(timeout))
        finally:
            self._forget()

    def _forget(self) -> None:
        self._at_exit.cancel()
        _reporters.discard(self)

    def _close_at_exit(self) -> None:
        with suppress(Undelivered):  # which is logged
            self.close()


def _forget_parent() -> None:
    global _lock
    _lock = threading.RLock()
    for client in _clients:
        keep_untouched(client._started)
        client._started = None
    for reporter in _reporters:
        if reporter._started and reporter._started.outbox.spool:
            reporter._started.outbox.spool.disown()
        reporter._started = None
    _reporters.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
