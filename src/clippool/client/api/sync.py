"""The blocking client: `aio` on a background thread. Safe in notebooks, from many threads and after a fork.

A forked child gets its own connection on first use.
"""

import math
import os
from collections.abc import Coroutine, Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from clippool.client.api import process
from clippool.client.api.aio import DEFAULT_TIMEOUT_S, AsyncJobHandle, OnReceipt, SpoolOption
from clippool.client.api.arguments import Moment, Shards
from clippool.client.api.sync_reporter import Reporter
from clippool.client.api.tables import ReportList
from clippool.client.api.wanted import Batch, RolloutBatch
from clippool.client.background import Stuck
from clippool.client.errors import raise_together
from clippool.client.reporting.blocks import ClosesOnExit
from clippool.client.reporting.sender import OnRecords, OnRollouts
from clippool.client.transport.address import Access
from clippool.model import limits
from clippool.model.amendments import Deletion
from clippool.model.cluster import ClusterView
from clippool.model.fleet import WorkerList
from clippool.model.job import Job, JobPage, Status
from clippool.model.quotas import Quota
from clippool.model.result import Redone, Result
from clippool.model.views import Explanation, Peek
from clippool.wire.stream import Answer

if TYPE_CHECKING:
    from clippool.analysis.compare import Comparison, Difference
    from clippool.analysis.evaluation import Evaluation
    from clippool.analysis.figures import Figure
    from clippool.analysis.plan import Plan
    from clippool.analysis.rank import Ranking
    from clippool.analysis.regressed import Regressions
    from clippool.client.api.rollout_table import RolloutTable

T = TypeVar("T")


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
        self._claim((job := self.job(id)).id, 2)
        return job

    def job(self, id: str) -> "JobHandle":
        return JobHandle(self, id)

    def compare(self, a: str, b: str, *, paired: bool = True) -> "Comparison":
        return self._run(self._start().compare(a, b, paired=paired))

    def regressed(self, a: str, b: str, **options: Any) -> "Regressions":
        return self._run(self._start().regressed(a, b, **options))

    def figures(self, job: str, *names: str, **options: Any) -> "dict[str, Figure]":
        return self._run(self._start().figures(job, *names, **options))

    def compare_figures(self, a: str, b: str, *names: str, **options: Any) -> "dict[str, Difference]":
        return self._run(self._start().compare_figures(a, b, *names, **options))

    def plan(self, a: str, b: str | None = None, **options: Any) -> "Plan":
        return self._run(self._start().plan(a, b, **options))

    def evaluations(self, jobs: Iterable[str] = (), **options: Any) -> "list[Evaluation]":
        return self._run(self._start().evaluations(jobs, **options))

    def rank(self, jobs: Iterable[str] = (), **options: Any) -> "Ranking":
        return self._run(self._start().rank(jobs, **options))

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
        return self._run(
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
        return self._run(self._start().cluster())

    def workers(self) -> WorkerList:
        return self._run(self._start().workers())

    def ban(self, worker: str) -> None:
        self._run(self._start().ban(worker))

    def clear(self, worker: str) -> None:
        self._run(self._start().clear(worker))

    def limits(self) -> dict[str, int]:
        return self._run(self._start().limits())

    def set_limit(self, name: str, max_running: int) -> None:
        self._run(self._start().set_limit(name, max_running))

    def quotas(self) -> dict[str, Quota]:
        return self._run(self._start().quotas())

    def set_quota(self, team: str, *, open_jobs: int | None = None, open_shards: int | None = None) -> None:
        self._run(self._start().set_quota(team, open_jobs=open_jobs, open_shards=open_shards))

    def remove_limit(self, name: str) -> None:
        self._run(self._start().remove_limit(name))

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
        client = self._start()
        try:
            self._run(self._close(self._timeout if timeout is None else timeout), timeout)
        except Stuck as error:
            raise_together([one.undelivered(math.inf, str(error)) for one in list(client._senders)])
        finally:
            for reporter in list(process.reporters.values()):
                if reporter._client is self:
                    reporter._forget_if_closed()


class JobHandle:
    """The methods are those of `AsyncJobHandle`."""

    def __init__(self, client: Client, id: str) -> None:
        self._client = client
        self.id = client._start().job(id).id
        client._claim(self.id, 1)

    def __repr__(self) -> str:
        return f"<job {self.id}>"

    def _handle(self) -> AsyncJobHandle:
        return self._client._start().job(self.id)

    def _run(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return self._client._run(process.after_children(coroutine, self._client._timeout))

    def status(self, wait: float = 0) -> Job:
        return self._run(self._handle().status(wait))

    def wait(self, timeout: float | None = None) -> Job:
        return self._client._run(self._handle().wait(timeout), math.inf if timeout is None else timeout)

    def result(self, timeout: float | None = None) -> Result:
        return self._client._run(self._handle().result(timeout), math.inf if timeout is None else timeout)

    def close(self, expect: int | Shards | None = None) -> None:
        self._run(self._handle().close(expect))

    def redo(self, shards: Shards = (), workers: Iterable[str] = ()) -> int:
        return self._run(self._handle().redo(shards, workers))

    def make_void(self, shards: Shards = (), workers: Iterable[str] = ()) -> Redone:
        return self._run(self._handle().make_void(shards, workers))

    def peek(self) -> Peek:
        return self._run(self._handle().peek())

    def wanted(
        self, count: int = limits.MAX_WANTED_SHARDS, *, patience_s: float | None = None
    ) -> Iterator[Batch]:
        batches = self._handle().wanted(count, patience_s=patience_s)

        async def next_batch() -> Batch | None:
            return await anext(batches, None)

        while batch := self._client._run(next_batch()):
            yield batch

    def wanted_rollouts(self, shards: Iterable[int] | None = None) -> RolloutBatch:
        return self._run(self._handle().wanted_rollouts(shards))

    def explain(self, shard: int | str) -> Explanation:
        return self._run(self._handle().explain(shard))

    def share(self, *teams: str) -> list[str]:
        return self._client._run(self._handle().share(*teams))

    def unshare(self, *teams: str) -> list[str]:
        return self._client._run(self._handle().unshare(*teams))

    def labels(self) -> dict[str, str]:
        return self._client._run(self._handle().labels())

    def label(self, changes: Mapping[str, str | None]) -> dict[str, str]:
        return self._client._run(self._handle().label(changes))

    def delete(self) -> Deletion:
        return self._client._run(self._handle().delete())

    def extend(self, *, deadline_s: float) -> float:
        return self._client._run(self._handle().extend(deadline_s=deadline_s))

    def shared_with(self) -> list[str]:
        return self._client._run(self._handle().shared_with())

    def token(self, *, shards: Shards, worker: str, ttl_s: float) -> str:
        return self._client._run(self._handle().token(shards=shards, worker=worker, ttl_s=ttl_s))

    def tokens(self, shards: Mapping[str, Shards], *, ttl_s: float) -> dict[str, str]:
        return self._client._run(self._handle().tokens(shards, ttl_s=ttl_s))

    def cancel(self) -> Job:
        return self._run(self._handle().cancel())

    def reports(self) -> ReportList:
        return self._client._run(self._handle().reports())

    def rollouts(self) -> "RolloutTable":
        return self._run(self._handle().rollouts())
