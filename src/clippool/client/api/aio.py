"""The client, on asyncio. `sync` runs this same code on a background thread."""

import asyncio
import logging
import math
import os
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from numbers import Real
from typing import TYPE_CHECKING, Any, Literal
from urllib.parse import quote, urlencode

from msgspec import msgpack

from clippool import program
from clippool.client.api.arguments import (
    Moment,
    Shards,
    as_body,
    as_expected,
    as_id,
    as_names,
    as_ranges,
    as_spec,
    as_time,
    fields_beside,
    inherited_from,
)
from clippool.client.api.meters import Meters
from clippool.client.api.submits import check_is_open
from clippool.client.api.tables import ReportList
from clippool.client.api.wanted import FIRST_POLL_S, MAX_POLL_S, Batch, RolloutBatch
from clippool.client.errors import StillRunning, body_of, raise_together
from clippool.client.names import job_key, plain
from clippool.client.records import Metrics, rows_of_records
from clippool.client.reporting import children
from clippool.client.reporting.blocks import AsyncClosesOnExit
from clippool.client.reporting.guardians import HAS_HANDLE, HAS_SUBMITTED, Guardian
from clippool.client.reporting.outbox import Outbox
from clippool.client.reporting.reporter import AsyncReporter, worker_name
from clippool.client.reporting.sender import OnRecords, OnRollouts, Sender
from clippool.client.spool import leftovers
from clippool.client.spool.default_spool import ReporterLog
from clippool.client.spool.failing import Failing
from clippool.client.spool.locks import HAS_LOCKS
from clippool.client.spool.origins import Destination, Origin
from clippool.client.spool.report_log import Identity, Opened, new_number
from clippool.client.spool.synced import Spool
from clippool.client.transport.address import Access
from clippool.client.transport.channel import Channel, Outcome, Request
from clippool.client.transport.waits import HeldRequest, Waits
from clippool.model import labels_filter, limits
from clippool.model.amendments import Deadline, Deletion, Labels, Versions
from clippool.model.cluster import ClusterView
from clippool.model.codec import from_json, to_json
from clippool.model.errors import (
    ClippoolError,
    Conflict,
    Deleted,
    Forbidden,
    Invalid,
    NotFound,
    TooLarge,
    Unavailable,
)
from clippool.model.fleet import WorkerList
from clippool.model.grants import MAX_TOKENS_PER_CALL, JobTokens
from clippool.model.job import Job, JobPage, Status
from clippool.model.named_limits import Limits
from clippool.model.no_result import Cancelled, Incomplete
from clippool.model.quotas import Quota, Quotas
from clippool.model.report import CountedReports, Refusal
from clippool.model.result import Redone, Result
from clippool.model.rollouts import Layout
from clippool.model.sharing import Shared
from clippool.model.spending import checked
from clippool.model.steering import DEFAULT_ROWS, CancelledJobs, CancelRequest, Priority, Queue, Running
from clippool.model.traces import FailedDraw, Logs
from clippool.model.views import Close, Explanation, Peek, Redo, Wanted, WantedRollouts
from clippool.wire.rollouts import COLUMN_ROLLOUTS, PAGES_AT_ONCE, RolloutColumns
from clippool.wire.stream import Answer, Call, Ping

if TYPE_CHECKING:
    from clippool.analysis.compare import Comparison, Difference
    from clippool.analysis.evaluation import Evaluation
    from clippool.analysis.figures import Figure
    from clippool.analysis.plan import Plan
    from clippool.analysis.ranking import Ranking
    from clippool.analysis.regressed import Regressions
    from clippool.client.api.rollout_table import RolloutTable
    from clippool.model.job import JobSummary

DEFAULT_TIMEOUT_S = 30.0
LAST_ANSWER_S = 2  # how long past a wait's end its answer may come

log = logging.getLogger("clippool.client")

OnReceipt = Callable[[bytes, list[Refusal]], object]
SpoolOption = str | os.PathLike[str] | Literal[False] | None


def _call(method: str, target: str, body: bytes, nonce: str = "") -> Call:
    if len(body) > limits.MAX_BODY_BYTES:
        raise TooLarge(f"the body has {len(body):,} bytes, and the limit is {limits.MAX_BODY_BYTES:,}")
    return Call(0, method, target, body, nonce)


def _as_rows(on_receipt: OnReceipt) -> OnRecords:
    def on_records(records: bytes, metrics: Metrics, refused: list[Refusal]) -> None:
        on_receipt(rows_of_records(records, metrics), refused)

    return on_records


def _resume(senders: set[Sender]) -> None:
    for sender in list(senders):
        asyncio.get_running_loop().call_soon(sender.send_next)


class AsyncClient(AsyncClosesOnExit):
    """A cluster's API. `url`, `token` and `ca` default to CLIPPOOL_URL, CLIPPOOL_TOKEN and CLIPPOOL_CA.

    Each call fails over between the URLs, and retries for up to `timeout` seconds.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        self.timeout = timeout
        access = Access.of(url, token, ca)
        self._channel = Channel(access.addresses())
        self._access = access._replace(ca=access.ca and os.path.abspath(access.ca))
        self._senders: set[Sender] = set()
        self._takes_any_spool = False  # as for `clippool resend --any-cluster`
        self._next_attempts = OrderedDict[tuple[int, int], int]()
        self._channel.on_new_loop = partial(_resume, self._senders)
        self._waits, self._meters = Waits(), Meters()
        self._guardian = Guardian(access)
        leftovers.warn_of_others()
        children.watch()

    async def _ask(self, request: Request) -> Answer:
        future: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        needs_hang_up = request.is_unfenced or request.is_submit
        channel = self._channel.aside() if needs_hang_up and self._senders else self._channel
        channel.send(request, lambda outcome: None if future.done() else future.set_result(outcome))
        try:
            outcome = await future
        finally:
            channel.abandon(request)
        if isinstance(outcome, Answer):
            return outcome
        raise (
            outcome if isinstance(outcome, ClippoolError) else ClippoolError("a call was answered as reports")
        )

    def _deadline(self, timeout: float | None) -> float:
        return time.monotonic() + (self.timeout if timeout is None else timeout)

    async def connect(self, timeout: float | None = None) -> None:
        """Open the connection now, to a node that can serve. Otherwise the first call does."""
        body_of(await self._ask(Request(Ping(0), self._deadline(timeout))))

    async def call(
        self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None, usual_s: float = 0
    ) -> Answer:
        """Any call of the HTTP API. Error answers are returned, but for 429 and 503.

        Those are retried, and raise `Overloaded` or `Unavailable` if `timeout` is too short for that.
        The node is not checked on until the call has taken `usual_s`.
        """
        return await self._ask(Request(_call(method, target, body), self._deadline(timeout), usual_s))

    async def submit(
        self, id: str, *, exist_ok: bool = False, timeout: float | None = None, **spec: Any
    ) -> "AsyncJobHandle":
        """Submit a job with these spec fields. The same id and spec again is the same job.

        Raises `Conflict` if that job had closed before this call, unless `exist_ok`.
        With `from_job`, that job's spec supplies the fields that are not given.
        """
        handle, spec = self.job(id), as_spec(spec)
        if spec.get("from_job") is not None:
            spec = await self._inherited(handle, spec) | spec
        call = _call("PUT", handle._path, as_body(spec), os.urandom(8).hex())
        answer = await self._ask(Request(call, self._deadline(timeout)))
        body = body_of(answer)
        if answer.status != HTTPStatus.CREATED and not exist_ok:
            check_is_open(id, body)
        self._guardian.claim(handle.id, HAS_SUBMITTED)
        return handle

    async def _inherited(self, handle: "AsyncJobHandle", given: dict[str, Any]) -> dict[str, Any]:
        """If the source can no longer be read, the submit may be a repeat, whose job has those fields."""
        try:
            return inherited_from(await self.job(given["from_job"]).status(), given)
        except (Deleted, Forbidden):
            with suppress(NotFound, Forbidden):
                if (made := (await handle.status()).spec).from_job == given["from_job"]:
                    return fields_beside(made, given)
            raise

    def job(self, id: str) -> "AsyncJobHandle":
        """A handle on a job. This makes no call."""
        return AsyncJobHandle(self, id)

    async def compare(self, a: str, b: str, *, paired: bool = True) -> "Comparison":
        """Job `b` less job `a`, for each metric and group. Both must be final. Loads numpy.

        It is paired where the jobs ran the same tasks, and their counted reports have not expired. Then it
        also allows for the workers that have come under doubt since the jobs closed.
        """
        from clippool.analysis.compare import compare
        from clippool.client.api.questions import evaluations

        first, second = await evaluations(self, (a, b))
        return await asyncio.to_thread(compare, first, second, paired=paired)

    async def regressed(self, /, a: str, b: str, **options: Any) -> "Regressions":
        """Which tasks got worse from job `a` to job `b`. The options are those of `clippool.regressed`."""
        from clippool.analysis.regressed import regressed
        from clippool.client.api.questions import evaluations

        first, second = await evaluations(self, (a, b), with_rollouts=True)
        return await asyncio.to_thread(regressed, first, second, **options)

    async def figures(self, /, job: str, *names: str, **options: Any) -> "dict[str, Figure]":
        """Such as "pass@5", "cost/pass" and "p95(seconds)". The options are those of `clippool.figures`."""
        from clippool.analysis.figures import figures

        [found] = await self.evaluations([job], with_rollouts=bool(names))
        return await asyncio.to_thread(figures, found, *names, **options)

    async def compare_figures(
        self, /, a: str, b: str, *names: str, **options: Any
    ) -> "dict[str, Difference]":
        """As `figures`, for job `b` less job `a`."""
        from clippool.analysis.figures import compare_figures
        from clippool.client.api.questions import evaluations

        first, second = await evaluations(self, (a, b), with_rollouts=bool(names))
        return await asyncio.to_thread(compare_figures, first, second, *names, **options)

    async def plan(self, /, a: str, b: str | None = None, **options: Any) -> "Plan":
        """What would show a `difference`, going by these jobs. The options are those of `clippool.plan`."""
        from clippool.analysis.plan import plan

        return await asyncio.to_thread(plan, *await self.evaluations([a, b or a]), **options)

    async def evaluations(
        self,
        jobs: Iterable[str] = (),
        *,
        labels: Mapping[str, str] | None = None,
        with_reports: bool = True,
        with_rollouts: bool = False,
    ) -> "list[Evaluation]":
        """These final jobs, and those with these `labels`, as `clippool.compare` takes them. Loads numpy.

        Quantiles and links to transcripts need them `with_rollouts`.
        """
        from clippool.client.api.questions import evaluations, with_chosen

        ids = with_chosen(jobs, await self.jobs_to_rank(labels))
        return await evaluations(self, ids, with_reports, with_rollouts)

    async def jobs_to_rank(self, labels: Mapping[str, str] | None) -> "list[JobSummary]":
        """The jobs of any status that have these labels, as `clippool.rank` takes them in `found`."""
        from clippool.client.api.questions import search

        return await search(self, labels)

    async def rank(
        self,
        jobs: Iterable[str] = (),
        *,
        labels: Mapping[str, str] | None = None,
        metric: str | None = None,
        lower_is_better: bool = False,
        within: str | None = None,
        paired: bool = True,
    ) -> "Ranking":
        """The range of ranks of these jobs, and of every final job with these `labels`. Loads numpy.

        With `within`, the jobs for each value of that label are ranked apart.
        If `labels` alone give the jobs, its default is `benchmark`.
        """
        from clippool.analysis.rank import rank
        from clippool.client.api.questions import evaluations, with_chosen

        found = await self.jobs_to_rank(labels)
        return await asyncio.to_thread(
            rank,
            await evaluations(self, with_chosen(jobs, found)),
            metric=metric,
            lower_is_better=lower_is_better,
            within=within,
            paired=paired,
            found=found,
        )

    async def jobs(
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
        """One page of the jobs that pass every filter, newest first. Its `next` is the next one's `cursor`.

        `since` and `until` bound the time of acceptance, and `search` is part of an id.
        """
        times = {"since": since, "until": until}
        query = [
            *{"limit": limit, "cursor": cursor, "status": status, "search": search, "owner": owner}.items(),
            *((name, as_time(name, moment)) for name, moment in times.items() if moment is not None),
            *(("label", labels_filter.text(name, value)) for name, value in (labels or {}).items()),
        ]
        given = urlencode([(name, value) for name, value in query if value not in (None, "")])
        return from_json(body_of(await self.call("GET", f"/v1/jobs?{given}")), JobPage)

    async def cluster(self) -> ClusterView:
        return from_json(body_of(await self.call("GET", "/v1/cluster")), ClusterView)

    async def workers(self) -> WorkerList:
        """The workers of every task, with their speed and standing."""
        return from_json(body_of(await self.call("GET", "/v1/workers")), WorkerList)

    async def ban(self, worker: str) -> None:
        """Give this worker no more shards, and have others redo its reports in open jobs."""
        await self._rule("workers/ban", worker=worker)

    async def clear(self, worker: str) -> None:
        """Lift a worker's ban or conviction."""
        await self._rule("workers/clear", worker=worker)

    async def drain(self, worker: str) -> None:
        """Let the worker of this name finish what it runs, and give it no more until `undrain`."""
        await self._rule("workers/drain", worker=worker)

    async def undrain(self, worker: str) -> None:
        await self._rule("workers/undrain", worker=worker)

    async def queue(self, *, task: str | None = None, limit: int = DEFAULT_ROWS) -> Queue:
        """Each task's queued and running rollouts and its slots, and the first open jobs by priority."""
        return from_json(await self._filtered("queue", task=task, limit=limit), Queue)

    async def ps(
        self,
        *,
        job: str | None = None,
        worker: str | None = None,
        task: str | None = None,
        limit: int = DEFAULT_ROWS,
    ) -> Running:
        """The running rollouts that pass every filter, the longest running first."""
        return from_json(await self._filtered("ps", job=job, worker=worker, task=task, limit=limit), Running)

    async def _filtered(self, path: str, **filters: object) -> bytes:
        query = urlencode({name: value for name, value in filters.items() if value is not None})
        return body_of(await self.call("GET", f"/v1/{path}?{query}"))

    async def cancel(
        self, *, labels: Mapping[str, str], owner: str | None = None, dry_run: bool = False
    ) -> list[str]:
        """Cancel your open jobs with all these labels, and return their ids. Admins may name an `owner`.

        Raises `NotFound` if none of that owner's jobs has them, open or closed. `dry_run` only lists them.
        """
        ids, page = list[str](), None
        while page is None or page.next:
            body = as_body(CancelRequest(labels, owner, dry_run, page.next if page else None))
            page = from_json(body_of(await self.call("POST", "/v1/cancel", body)), CancelledJobs)
            ids += page.jobs
        return ids

    async def limits(self) -> dict[str, int | None]:
        """Each named limit, with how many rollouts it lets run at once, or None if it has only a rate."""
        return from_json(body_of(await self.call("GET", "/v1/limits")), Limits).limits

    async def rates(self) -> dict[str, float]:
        """Each named limit that has a rate, with how many rollouts it lets start in a second."""
        return from_json(body_of(await self.call("GET", "/v1/limits")), Limits).per_s

    async def set_limit(
        self, name: str, max_running: int | None = None, *, per_s: float | None = None
    ) -> None:
        """For all jobs with this name in their `limits`: cap the running rollouts, the starts, or both."""
        if isinstance(per_s, float) and not math.isfinite(per_s):  # JSON would have it as null
            raise Invalid(f"per_s must be a number of starts a second, not {per_s}")
        await self._rule("limits/set", name=name, max_running=max_running, per_s=per_s)

    async def remove_limit(self, name: str) -> None:
        """The jobs that name it go on without a cap."""
        await self._rule("limits/remove", name=name)

    async def quotas(self) -> dict[str, Quota]:
        """By team. A team's token gets only its own, and a team with no quota is left out."""
        return from_json(body_of(await self.call("GET", "/v1/quotas")), Quotas).quotas

    async def set_quota(
        self, team: str, *, open_jobs: int | None = None, open_shards: int | None = None
    ) -> None:
        """Limit a team's open jobs, and the shards in them. What is left out has no limit any more."""
        await self._rule(f"teams/{quote(team, safe='')}/quota", open_jobs=open_jobs, open_shards=open_shards)

    async def _rule(self, path: str, **body: object) -> None:
        """The nonce keeps a try that was held up on some node from undoing a later call."""
        call = _call("POST", f"/v1/{path}", as_body(body), os.urandom(16).hex())
        body_of(await self._ask(Request(call, self._deadline(None))))

    def reporter(
        self,
        worker: str | None = None,
        *,
        spool: SpoolOption = None,
        wait_for_job_s: float | None = None,
        on_receipt: OnReceipt | None = None,
        on_records: OnRecords | None = None,
        on_rollouts: OnRollouts | None = None,
    ) -> AsyncReporter:
        """A reporter that sends as `worker`, by default the host's name and the process id.

        Unsaved reports outlive this process in the program's default spool, unless `spool` is False. In a
        `spool` folder of your own they are synced too, and the next reporter on that folder sends them.
        A report to an unknown job is sent again for `wait_for_job_s`, by default half of `timeout`.
        `on_records(records, metrics, refused)` gets reports once they are saved or refused for good, packed
        as `report_records` takes them, with the refusals that index them. `on_receipt(rows, refused)` is the
        same for the rows of `report_rows`. Single rollouts go only to `on_rollouts(rollouts, refused)`.
        """
        sender = self._new_sender(worker, spool, wait_for_job_s, on_receipt, on_records, on_rollouts)
        if sender.has_unsettled:
            sender.send_next()
        return AsyncReporter(sender)

    def _new_sender(
        self,
        worker: str | None,
        spool: SpoolOption,
        wait_for_job_s: float | None,
        on_receipt: OnReceipt | None,
        on_records: OnRecords | None,
        on_rollouts: OnRollouts | None = None,
        *,
        identity: Identity | None = None,
    ) -> Sender:
        if self._channel.closed:
            raise ClippoolError("the client is closed")
        if on_receipt and on_records:
            raise Invalid("give on_receipt or on_records, not both")
        origin, channel = Origin.of(self._access), self._channel
        to = Destination(origin, lambda: channel.reached, self._takes_any_spool)
        sender = Sender(
            self._channel,
            Outbox(worker_name(worker), None if spool is None or spool is False else Spool(spool, to=to)),
            _as_rows(on_receipt) if on_receipt else on_records,
            self.timeout,
            self.timeout / 2 if wait_for_job_s is None else wait_for_job_s,
            on_rollouts,
        )
        # A driver may have a reporter for each worker, and rerun one's failed shard on another.
        self._next_attempts.update(sender.failures.next_attempts)
        sender.failures.next_attempts = self._next_attempts
        if HAS_LOCKS and spool is not False:
            sender.outbox.failing = Failing(origin)
        # Beside a named spool, the default one only lets an ancestor answer for this process.
        if HAS_LOCKS and spool is not False and (spool is None or program.has_living_ancestor()):
            identity = identity or Identity(new_number())
            opened = Opened.of(identity, self._access, sender.wait_for_job_s, self.timeout)
            if named := sender.outbox.spool:
                opened.spool = os.fsencode(named.folder), named.author
            sender.outbox.log = ReporterLog(opened)
        self._senders.add(sender)
        sender.on_close = self._senders.discard
        return sender

    async def close(self, timeout: float | None = None) -> None:
        """Close this client's reporters, and then its connections.

        It raises `Undelivered` for what they have not saved, or child processes with the same cluster.
        """
        closing = [sender.close(timeout) for sender in list(self._senders)]
        if children.have_reported():
            timeout_s = self.timeout if timeout is None else timeout
            closing.append(children.flush_from_any_loop(timeout_s, self._guardian.duty_at_close()))
        self._guardian.is_open = False
        try:
            raise_together(await asyncio.gather(*closing, return_exceptions=True))
        finally:
            self._channel.close()


class AsyncJobHandle:
    def __init__(self, client: AsyncClient, id: str) -> None:
        job_key(id)
        self.id = id = plain(id)
        self._client = client
        self._path = f"/v1/jobs/{id}"
        client._guardian.claim(id, HAS_HANDLE)

    def __repr__(self) -> str:
        return f"<job {self.id}>"

    async def _after_children(self, method: str, rest: str, body: bytes = b"") -> bytes:
        """A call on the job that must first see what child processes have left unsent."""
        await children.wait_from_any_loop(self._client.timeout)
        return body_of(await self._client.call(method, self._path + rest, body))

    async def _read(self, began: float, held_until: float, deadline: float) -> Job:
        request = HeldRequest(self._path, self._client._waits.hold_until(began, held_until), deadline)
        try:
            job = from_json(body_of(await self._client._ask(request)), Job)
            if job.result:
                self._client._channel.note_result(self._path)
            return job
        except asyncio.CancelledError:
            self._client._waits.note_cancelled(request)
            raise

    async def _wait(self, wait_s: float, grace_s: float) -> Job:
        if not wait_s >= 0:
            raise Invalid(f"the time to wait must be 0 or more seconds, not {wait_s}")
        began, has_warned = time.monotonic(), False
        held_until = began + wait_s
        while True:
            try:
                job = await self._read(began, held_until, held_until + grace_s)
            except Unavailable as error:
                # A wrong URL looks like an outage. So the wait goes on, and says what it has found.
                if self._client._channel.reached or time.monotonic() >= held_until:
                    raise
                if not has_warned:
                    has_warned = True
                    log.warning("still waiting for job %s, though no node has answered: %s", self.id, error)
                continue
            if job.status != "running" or (job.progress and time.monotonic() >= held_until - 0.001):
                return job

    async def status(self, wait: float = 0) -> Job:
        """The job as it stands, once it has closed or `wait` seconds have passed."""
        await children.wait_from_any_loop(self._client.timeout)
        return await self._wait(wait, self._client.timeout)

    async def wait(self, timeout: float | None = None) -> Job:
        """As `status`, but with no `timeout` it waits until the job closes, through any outage."""
        return await self._wait(math.inf if timeout is None else timeout, LAST_ANSWER_S)

    async def result(self, timeout: float | None = None) -> Result:
        """Wait for the final result. It is never a partial one.

        Raises `Incomplete`, or its subclass `Cancelled`, if the job closed with no estimate, and
        `StillRunning`, a `TimeoutError`, if it has not closed after `timeout` seconds.
        """
        job = await self.wait(timeout)
        if job.result is None:
            raise StillRunning.after(timeout or 0, job)
        if job.status == "final":
            return job.result
        counted = f"{len(job.result.counted):,} of {job.spec.shards:,} shards"
        if job.status == "cancelled":
            raise Cancelled(f"job {job.id} was cancelled with {counted} counted", job)
        why = f"{counted} counted, {job.spec.min_shards:,} needed"
        if len(job.result.counted) >= job.spec.min_shards and job.result.rollout_coverage is not None:
            why = (
                f"{counted} counted, but only {job.result.rollout_coverage:.2%} of rollouts have a score, "
                f"and {job.spec.min_coverage:.2%} must"
            )
            scored = [
                job.result.rollout_coverage,
                *(one.rollout_coverage for one in job.result.metrics.values()),
            ]
            if min(scored) >= job.spec.min_coverage:
                why = f"{counted} counted, but every score for its first metric was cut"
        if job.result.closed_by == "budget":
            why = f"its budget was spent with {why}. A from_job with a larger budget carries it on"
        raise Incomplete(f"job {job.id} is incomplete: {why}", job)

    async def close(self, expect: int | Shards | None = None) -> None:
        """Say that the map phase has ended. Under `min_coverage`, the job runs on.

        `expect` is the shards that were computed, or their count. The job closes as soon as their reports are
        in, and waits 2 s at most for any that are still on their way.
        """
        expected = None if expect is None else as_expected(expect)
        # Every try names the same generation, so none can undo a redo that comes after another has acted.
        progress = (await self.status()).progress
        close = Close(expected, progress.generation if progress else 0)
        body_of(await self._client.call("POST", f"{self._path}/close", as_body(close)))

    async def redo(self, shards: Shards = (), workers: Iterable[str] = ()) -> int:
        """Void the reports of these shards and workers. Returns the `generation` that reruns report with.

        The job must be open. Afterwards, `status().progress.missing` has the shards to run again.
        """
        return (await self.make_void(shards, workers)).generation

    async def make_void(self, shards: Shards = (), workers: Iterable[str] = ()) -> Redone:
        """As `redo`, but it also returns which shards those are."""
        # The id lets the service tell this call's resends from another redo.
        redo = Redo(as_ranges("shards", shards), as_names("workers", workers), os.urandom(16).hex())
        return from_json(await self._after_children("POST", "/redo", as_body(redo)), Redone)

    async def peek(self) -> Peek:
        """Provisional figures, suspects and the time left. Later reports will change them."""
        return from_json(await self._after_children("GET", "/peek"), Peek)

    async def wanted(
        self, count: int = limits.MAX_WANTED_SHARDS, *, patience_s: float | None = None
    ) -> AsyncIterator[Batch]:
        """Yields the shards to run next, up to `count` at a time, and each once unless it is redone.

        It waits for their reports when the job may stop on them, so call `Reporter.fail` for a shard that
        will have none. It ends once the job has closed, or wants nothing more. With `patience_s`, it also
        ends once no shard has been handed out, reported or failed for that long.
        """
        if patience_s is not None and not (isinstance(patience_s, Real) and patience_s > 0):
            raise Invalid(f"patience_s must be a number of seconds above 0, not {patience_s!r}")
        last, poll_s, moved_at = Wanted(), FIRST_POLL_S, time.monotonic()
        while not last.done:
            cursor = {"start": last.next, "generation": last.generation, "count": count}
            query, awaited = (
                urlencode(cursor | ({"failed_by": last.failed_by} if last.failed_by else {})),
                last.awaited,
            )
            last = from_json(body_of(await self._client.call("GET", f"{self._path}/wanted?{query}")), Wanted)
            if last.shards:
                yield Batch(last.shards, last.generation, last.avoid)
                poll_s, moved_at = FIRST_POLL_S, time.monotonic()
            elif not last.done:
                if last.awaited != awaited:
                    moved_at = time.monotonic()
                elif patience_s and time.monotonic() - moved_at > patience_s:
                    return
                await asyncio.sleep(poll_s := min(1.5 * poll_s, MAX_POLL_S))

    async def wanted_rollouts(self, shards: Iterable[int] | None = None) -> RolloutBatch:
        """The rollouts that the job still lacks, so that a resumed run repeats none. A closed job lacks none.

        With `shards`, such as a batch of `wanted`, it has only theirs, in that order.
        """
        wanted = from_json(await self._after_children("GET", "/rollouts/wanted"), WantedRollouts)
        numbers: Iterable[int] = wanted.rollouts
        if shards is not None:
            firsts = [as_id("shards", shard) * wanted.per_shard for shard in shards]
            numbers = (
                n for first in firsts for n in range(first, first + wanted.per_shard) if n in wanted.rollouts
            )
        return RolloutBatch((divmod(number, wanted.per_shard) for number in numbers), wanted.generation)

    async def explain(self, shard: int | str) -> Explanation:
        """Why a shard counted, was clipped, or is missing, with its rollouts. Text is its task's name."""
        which = (
            f"?{urlencode({'name': plain(shard)})}" if isinstance(shard, str) else f"/{as_id('shard', shard)}"
        )
        return from_json(await self._after_children("GET", f"/shards{which}"), Explanation)

    async def logs(self, shard: int | str) -> list[FailedDraw]:
        """A shard's failed draws, with their links, tracebacks and output. Text is its task's name."""
        shard = (await self.explain(shard)).shard if isinstance(shard, str) else as_id("shard", shard)
        found, page = list[FailedDraw](), Logs(next=0)
        while page.next is not None:
            page = from_json(
                await self._after_children("GET", f"/shards/{shard}/logs?start={page.next}"), Logs
            )
            found += page.draws
        return found

    async def share(self, *teams: str) -> list[str]:
        """Let these teams read the job, open or closed. "*" is every team. Returns all that now may."""
        return await self._share("POST", "share", as_body({"teams": teams}))

    async def unshare(self, *teams: str) -> list[str]:
        """Stop sharing the job with these teams, even if its spec names them. Returns those that are left."""
        return await self._share("POST", "unshare", as_body({"teams": teams}))

    async def shared_with(self) -> list[str]:
        """The other teams that may now read the job."""
        return await self._share("GET", "share", b"")

    async def _share(self, method: str, verb: str, body: bytes) -> list[str]:
        return from_json(body_of(await self._client.call(method, f"{self._path}/{verb}", body)), Shared).teams

    async def labels(self) -> dict[str, str]:
        """The job's labels as they are now. Its spec keeps those that it was submitted with."""
        return from_json(body_of(await self._client.call("GET", f"{self._path}/labels")), Labels).labels

    async def label(self, changes: Mapping[str, str | None]) -> dict[str, str]:
        """Set these labels, and remove those that are None. Returns all that the job then has."""
        answer = await self._client.call("POST", f"{self._path}/labels", as_body({"labels": dict(changes)}))
        return from_json(body_of(answer), Labels).labels

    async def delete(self) -> Deletion:
        """Delete the closed job for good. Jobs that copied it with `from_job` stay, and are returned."""
        with suppress(Deleted):  # a try that is sent while the job runs could be read after it has closed
            if (await self.status()).progress:
                raise Conflict(f"job {self.id} is still running; cancel it first")
        return from_json(body_of(await self._client.call("DELETE", self._path)), Deletion)

    async def extend(self, *, deadline_s: float) -> float:
        """Move the deadline to `deadline_s` after the job's acceptance, unless it is later. Returns it."""
        body = as_body({"deadline_s": deadline_s})
        answer = await self._client.call("POST", f"{self._path}/deadline", body)
        return from_json(body_of(answer), Deadline).deadline_s

    async def priority(self) -> int:
        """The job's priority as it is now. Its spec keeps the one that it was submitted with."""
        return from_json(body_of(await self._client.call("GET", f"{self._path}/priority")), Priority).priority

    async def set_priority(self, priority: int) -> int:
        """Change the open job's priority. Returns it."""
        answer = await self._client.call("POST", f"{self._path}/priority", as_body({"priority": priority}))
        return from_json(body_of(answer), Priority).priority

    async def allow_version(self, version: str) -> list[str]:
        """Let workers with this version of the task's code run it too. Returns all that were allowed."""
        answer = await self._client.call("POST", f"{self._path}/versions", as_body({"version": version}))
        return from_json(body_of(answer), Versions).versions

    async def spend(self, /, **amounts: float | None) -> None:
        """Add to what the rollouts that you run yourself have spent. Call it before you report them.

        Do not repeat a call that failed on its way. This client's next, even an empty one, has it too.
        """
        reading = self._client._meters.add(self.id, checked(amounts))
        body_of(await self._client.call("POST", f"{self._path}/spent", to_json(reading)))

    async def token(self, *, shards: Shards, worker: str, ttl_s: float) -> str:
        """A token for a sandbox. It can only report these shards of this job, as `worker`, for `ttl_s`."""
        return (await self.tokens({worker: shards}, ttl_s=ttl_s))[worker]

    async def tokens(self, shards: Mapping[str, Shards], *, ttl_s: float) -> dict[str, str]:
        """A `token` for each worker that `shards` names. This is much faster than making each alone."""
        asked = [
            {"shards": as_ranges("shards", some), "worker": worker, "ttl_s": ttl_s}
            for worker, some in shards.items()
        ]
        made: list[str] = []
        for start in range(0, len(asked), MAX_TOKENS_PER_CALL):
            body = as_body({"tokens": asked[start : start + MAX_TOKENS_PER_CALL]})
            made += from_json(
                body_of(await self._client.call("POST", f"{self._path}/tokens", body)), JobTokens
            ).tokens
        return dict(zip(shards, made, strict=True))

    async def cancel(self) -> Job:
        """The job as it then stands, which is final if it got there first."""
        return from_json(await self._after_children("POST", "/cancel"), Job)

    async def reports(self) -> ReportList:
        """The reports that a closed job counted."""
        answer = await self._client.call("GET", f"{self._path}/reports")
        return ReportList(from_json(body_of(answer), CountedReports).reports)

    async def rollouts(self) -> "RolloutTable":
        """The job's rollouts. A running job's include all that were saved before this call. Loads numpy."""
        from clippool.client.api.rollout_table import RolloutTable

        async def pages_of(start: int, end: int) -> list[RolloutColumns]:
            found = list[RolloutColumns]()
            async with turn:
                while start < end:
                    path = f"{self._path}/rollouts/columns?start={start}&size={end - start}"
                    body = body_of(await self._client.call("GET", path))
                    found.append(msgpack.decode(body, type=RolloutColumns))
                    start = found[-1].end
            return found

        spec, turn = (await self.status()).spec, asyncio.Semaphore(PAGES_AT_ONCE)
        planned = Layout.of(spec).rollouts or 1  # the node says why a job has none
        starts = range(0, planned, COLUMN_ROLLOUTS)
        pages = [asyncio.create_task(pages_of(at, min(at + COLUMN_ROLLOUTS, planned))) for at in starts]
        try:
            return RolloutTable(spec, [page for some in await asyncio.gather(*pages) for page in some])
        finally:
            for one in pages:
                one.cancel()
