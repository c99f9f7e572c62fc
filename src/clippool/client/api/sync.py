"""The blocking client: `aio` on a background thread. Safe in notebooks, from many threads and after a fork.

A forked child gets its own connection on first use.
"""

import math
import os
from collections.abc import Callable, Coroutine, Iterator, Sequence
from functools import partial, update_wrapper
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

from clippool.client.api import process
from clippool.client.api.aio import DEFAULT_TIMEOUT_S, AsyncClient, AsyncJobHandle, OnReceipt, SpoolOption
from clippool.client.api.sync_reporter import Reporter
from clippool.client.api.wanted import Batch
from clippool.client.reporting.blocks import ClosesOnExit
from clippool.client.reporting.guardians import alive
from clippool.client.reporting.sender import OnRecords, OnRollouts
from clippool.client.transport.address import Access
from clippool.model import limits
from clippool.model.job import Job
from clippool.model.result import Result
from clippool.wire.stream import Answer

P = ParamSpec("P")
T = TypeVar("T")
Async = TypeVar("Async")
Blocking = TypeVar("Blocking", bound=Callable[..., Any])
Method = Callable[Concatenate[Async, P], Coroutine[Any, Any, T]]


def _on_client(method: Method[AsyncClient, P, T]) -> "Callable[Concatenate[Client, P], T]":
    """The blocking form of a method of `AsyncClient`."""

    def blocking(self: "Client", /, *args: P.args, **options: P.kwargs) -> T:
        return self._run(method(self._start(), *args, **options))

    return _described_as(method, blocking)


def _on_job(method: Method[AsyncJobHandle, P, T]) -> "Callable[Concatenate[JobHandle, P], T]":
    """The blocking form of a method of `AsyncJobHandle`."""

    def blocking(self: "JobHandle", /, *args: P.args, **options: P.kwargs) -> T:
        return self._client._run(method(self._handle(), *args, **options))

    return _described_as(method, blocking)


def _described_as(method: Callable[..., Any], blocking: Blocking) -> Blocking:
    """`help` shows the method's signature and text, and `pickle` finds the blocking form by its name."""
    update_wrapper(blocking, method, ("__name__", "__doc__", "__annotations__"))
    blocking.__qualname__ = method.__qualname__.removeprefix("Async")
    return blocking


class Client(process.ClientInProcess, ClosesOnExit):
    """A cluster's API. The arguments and methods are those of `AsyncClient`."""

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(Access.of(url, token, ca), timeout)

    def __reduce__(self) -> tuple[Any, ...]:
        urls, token, ca = self._access
        return partial(Client, ca=ca, timeout=self._timeout), (urls, token)

    def connect(self, timeout: float | None = None) -> None:
        self._run(self._start().connect(timeout), timeout)

    def call(self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None) -> Answer:
        return self._run(self._start().call(method, target, body, timeout=timeout), timeout)

    def submit(
        self, id: str, *, exist_ok: bool = False, timeout: float | None = None, **spec: Any
    ) -> "JobHandle":
        self._run(self._start().submit(id, exist_ok=exist_ok, timeout=timeout, **spec), timeout)
        return self.job(id)

    def job(self, id: str) -> "JobHandle":
        return JobHandle(self, id)

    compare = _on_client(AsyncClient.compare)
    regressed = _on_client(AsyncClient.regressed)
    figures = _on_client(AsyncClient.figures)
    compare_figures = _on_client(AsyncClient.compare_figures)
    plan = _on_client(AsyncClient.plan)
    evaluations = _on_client(AsyncClient.evaluations)
    jobs_to_rank = _on_client(AsyncClient.jobs_to_rank)
    rank = _on_client(AsyncClient.rank)
    jobs = _on_client(AsyncClient.jobs)
    cluster = _on_client(AsyncClient.cluster)
    workers = _on_client(AsyncClient.workers)
    ban = _on_client(AsyncClient.ban)
    clear = _on_client(AsyncClient.clear)
    drain = _on_client(AsyncClient.drain)
    undrain = _on_client(AsyncClient.undrain)
    queue = _on_client(AsyncClient.queue)
    ps = _on_client(AsyncClient.ps)
    cancel = _on_client(AsyncClient.cancel)
    limits = _on_client(AsyncClient.limits)
    rates = _on_client(AsyncClient.rates)
    set_limit = _on_client(AsyncClient.set_limit)
    remove_limit = _on_client(AsyncClient.remove_limit)
    quotas = _on_client(AsyncClient.quotas)
    set_quota = _on_client(AsyncClient.set_quota)

    def reporter(
        self,
        worker: str | None = None,
        *,
        spool: SpoolOption = None,
        wait_for_job_s: float | None = None,
        on_receipt: OnReceipt | None = None,
        on_records: OnRecords | None = None,
        on_rollouts: OnRollouts | None = None,
    ) -> "Reporter":
        spool = (
            spool if spool is None or spool is False else Path(spool).absolute()
        )  # a child may work elsewhere
        return Reporter(self, worker, spool, wait_for_job_s, on_receipt, on_records, on_rollouts)

    def close(self, timeout: float | None = None) -> None:
        try:
            self._close(self._timeout if timeout is None else timeout)
        finally:
            for reporter in alive(process.reporters):
                if reporter._client is self:
                    reporter._forget_if_closed()


class JobHandle:
    """The methods are those of `AsyncJobHandle`."""

    def __init__(self, client: Client, id: str) -> None:
        self._client = client
        self.id = client._start().job(id).id

    def __repr__(self) -> str:
        return f"<job {self.id}>"

    def _handle(self) -> AsyncJobHandle:
        return self._client._start().job(self.id)

    def wait(self, timeout: float | None = None) -> Job:
        return self._client._run(self._handle().wait(timeout), math.inf if timeout is None else timeout)

    def result(self, timeout: float | None = None) -> Result:
        return self._client._run(self._handle().result(timeout), math.inf if timeout is None else timeout)

    def wanted(
        self, count: int = limits.MAX_WANTED_SHARDS, *, patience_s: float | None = None
    ) -> Iterator[Batch]:
        batches = self._handle().wanted(count, patience_s=patience_s)

        async def next_batch() -> Batch | None:
            return await anext(batches, None)

        while batch := self._client._run(next_batch()):
            yield batch

    _wait = _on_job(AsyncJobHandle._wait)
    status = _on_job(AsyncJobHandle.status)
    close = _on_job(AsyncJobHandle.close)
    redo = _on_job(AsyncJobHandle.redo)
    make_void = _on_job(AsyncJobHandle.make_void)
    peek = _on_job(AsyncJobHandle.peek)
    wanted_rollouts = _on_job(AsyncJobHandle.wanted_rollouts)
    explain = _on_job(AsyncJobHandle.explain)
    logs = _on_job(AsyncJobHandle.logs)
    cancel = _on_job(AsyncJobHandle.cancel)
    rollouts = _on_job(AsyncJobHandle.rollouts)
    reports = _on_job(AsyncJobHandle.reports)
    share = _on_job(AsyncJobHandle.share)
    unshare = _on_job(AsyncJobHandle.unshare)
    shared_with = _on_job(AsyncJobHandle.shared_with)
    labels = _on_job(AsyncJobHandle.labels)
    label = _on_job(AsyncJobHandle.label)
    delete = _on_job(AsyncJobHandle.delete)
    extend = _on_job(AsyncJobHandle.extend)
    priority = _on_job(AsyncJobHandle.priority)
    set_priority = _on_job(AsyncJobHandle.set_priority)
    allow_version = _on_job(AsyncJobHandle.allow_version)
    spend = _on_job(AsyncJobHandle.spend)
    token = _on_job(AsyncJobHandle.token)
    tokens = _on_job(AsyncJobHandle.tokens)
