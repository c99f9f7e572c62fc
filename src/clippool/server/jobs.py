"""The routes under /v1/jobs."""

import hashlib
import math
import re
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from functools import partial

from msgspec.structs import replace

from clippool.analysis.packed import pack
from clippool.model import limits
from clippool.model.choosing import left_out
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Conflict, Expired, Invalid, Overloaded, Unavailable
from clippool.model.job import Job
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.model.views import Close, Noted, Redo
from clippool.protocol.job.outcome import running, scores_at_close, without_unused
from clippool.protocol.job.verdicts import teams_request
from clippool.protocol.reports.reruns import with_reruns
from clippool.protocol.reports.values import Closed, Entry
from clippool.reducer.jobs import owner_of
from clippool.reducer.listing import page_json
from clippool.reducer.process import Reducer
from clippool.reducer.sharing import SharedReads
from clippool.server import failures, rendering, rollout_reads
from clippool.server.access import Access
from clippool.server.auth import REPORTERS
from clippool.server.bodies import Body, LargeBody, Turns
from clippool.server.offload import work_on
from clippool.server.questions import Questions
from clippool.server.reading import JobReader, with_progress
from clippool.server.routing import Request, Response, Route
from clippool.server.searching import FILTERS, search_of
from clippool.server.wanted import MAX_POSITION, Loop

CLOSE_S = 1.0  # how long `wanted` waits for a job that should be closing
LARGE_VALUES = 20_000  # shards times metrics. Work on all of a larger job waits for its turn
ROLLOUTS_PER_VALUE = 10  # so many planned rollouts count as a shard, since they may come singly
HUGE_VALUES = 200_000  # the status of a larger job can take many slices, so it too waits for a turn


async def _body(job: Job | Closed) -> Body:
    return job.body if isinstance(job, Closed) else await rendering.running_job(job)


def _nonce(request: Request) -> int | None:
    """A hash of the nonce and the body, so that a submit with another spec never counts as a retry."""
    if not request.nonce:
        return None
    digest = hashlib.blake2b(ascii(request.nonce).encode() + request.body, digest_size=8).digest()
    return int.from_bytes(digest) >> 1


def _values(spec: Spec) -> int:
    return (spec.shards + Layout.of(spec).rollouts // ROLLOUTS_PER_VALUE) * (len(spec.metrics or ()) or 1)


def _is_large(spec: Spec) -> bool:
    return _values(spec) > LARGE_VALUES


def routes(reducer: Reducer, reading: JobReader, access: Access) -> list[Route]:
    jobs, turns, status_turns, statuses = reducer.jobs, Turns(), Turns(), SharedReads[Body]()

    async def status_of(job_id: str, job: Entry | Closed, has_waited: bool = False) -> Body:
        """However many ask about a large job, one copy of its reports and of the answer serves them.

        So it is with waits on any job, of which thousands may end together.
        """

        async def read() -> Body:
            async with status_turns if _values(job.spec) > HUGE_VALUES else nullcontext():
                return await _body(await reading.read(job_id))

        if isinstance(job, Closed):
            await jobs.check_may_show(job, only_result=True)
            return job.body
        return await (statuses.get(job_id, read) if has_waited or _is_large(job.spec) else read())

    async def owned(request: Request) -> str:
        """The id of a job that the caller may change."""
        job_id = request.params["id"]
        if "admin" not in request.caller.roles or key_of(job_id) in jobs.amendments.deleted:
            request.caller.check_owns(job_id, owner_of(await jobs.find(job_id)))
        return job_id

    async def turn_for(request: Request) -> AbstractAsyncContextManager[None]:
        return turns if _is_large((await jobs.find(request.params["id"])).spec) else nullcontext()

    async def submit(request: Request) -> Response:
        job_id, caller = request.params["id"], request.caller
        if job_id in (".", ".."):
            raise Invalid(
                f"a job's id cannot be {job_id!r}, which browsers and most clients take out of a URL"
            )
        asked = await work_on(request.body, partial(Submission.parse, request.body))
        began_ms = reducer.peers.clock.ms()
        taken = f"job {job_id} exists, and belongs to another token; choose another id"
        await access.check_sources(caller, job_id, asked.spec)
        room_for = partial(reducer.quotas.room_for, caller.name or "", caller.quota) if caller.quota else None
        try:
            created, job = await jobs.submit(
                job_id,
                asked,
                caller.name,
                _nonce(request),
                request.presence.thoroughly() if caller.has_had_quota else request.presence,
                is_first=request.is_first,
                room_for=room_for,
            )
        except (Conflict, Invalid):  # which would tell another team how its guess at the spec is wrong
            if (found := await jobs.with_key(key_of(job_id))) and not caller.owns(owner_of(found)):
                raise Conflict(taken) from None
            raise
        if not caller.owns(owner_of(job)):  # two teams would otherwise pool their reports unawares
            raise Conflict(taken)
        # An earlier try with the same nonce may have made the job long ago.
        if created and isinstance(job, Entry) and not job.spec.from_job and job.stamp_ms >= began_ms:
            return Response(await _body(with_progress(job, [])), 201)
        try:
            return Response(await status_of(job_id, job), 201 if created else 200)
        except Overloaded as error:  # which would say that there is no job
            raise Unavailable(str(error), error.retry_after_s) from None

    async def read(request: Request) -> Response:
        wait_s = min(request.number("wait", 0, 0, math.inf), limits.MAX_WAIT_S)
        job_id = request.params["id"]
        has_progress = request.number("progress", 1, 0, 1)
        job = (await jobs.wait(job_id, wait_s) if wait_s else None) or await jobs.find(job_id)
        if isinstance(job, Entry) and not has_progress:
            states = await jobs.look(key_of(job_id), "count")
            if isinstance(states, Closed):
                jobs.check_not_deleted(job := states)
            elif states[0].step:
                return Response(to_json(running(job)))
        return Response(await status_of(job_id, job, wait_s > 0))

    async def close(request: Request) -> Response:
        job_id, asked = await owned(request), from_json(request.body or b"{}", Close)
        later = await jobs.end_map(job_id, asked.expect, asked.generation, request.presence)
        return Response(to_json(Noted(later)), 202)

    async def cancel(request: Request) -> Response:
        job_id = await owned(request)
        return Response(await status_of(job_id, await jobs.cancel(job_id, request.presence)))

    async def redo(request: Request) -> Response:
        asked, job_id = from_json(request.body, Redo), await owned(request)
        done = await jobs.redo(
            job_id, asked.shards, asked.workers, teams_request(asked.request), request.presence
        )
        return Response(to_json(done))

    async def counted(request: Request) -> Response:
        closed = await reading.with_reports(job_id := request.params["id"])
        run = f"{job_id} {closed.closed_ms} {closed.digest.hex()}"  # a lost job's id can be used again

        async def render() -> LargeBody:
            stored = without_unused(closed, await jobs.counted(closed))
            reports = await reducer.ports.offload(partial(with_reruns, closed.spec, stored, closed.failed))
            return await LargeBody.of(rendering.reports(closed.spec, reports))

        return Response(await (turns.once(run, render) if _is_large(closed.spec) else render()))

    async def columns(request: Request) -> Response:
        closed = await reading.with_reports(job_id := request.params["id"])
        run = f"columns {job_id} {closed.closed_ms} {closed.digest.hex()}"

        async def render() -> LargeBody:
            fold = partial(scores_at_close, closed, await jobs.stored(closed))
            return await LargeBody.of(pack(*await reducer.ports.offload(fold)))

        body = await (turns.once(run, render) if _is_large(closed.spec) else render())
        return Response(body, content_type="application/octet-stream")

    async def peek(request: Request) -> Response:
        async with await turn_for(request):
            return Response(to_json(await reading.peek(request.params["id"])))

    async def wanted(request: Request) -> Response:
        start = int(request.number("start", 0, 0, MAX_POSITION))
        generation = int(request.number("generation", 0, 0, limits.MAX_ATTEMPT))
        loop = Loop.at(start, generation, int(request.number("failed_by", 0, 0, MAX_POSITION)))
        count = int(request.number("count", limits.MAX_WANTED_SHARDS, 1, limits.MAX_WANTED_SHARDS))
        async with await turn_for(request):
            answer = await reading.wanted(job_id := request.params["id"], loop, count, request.caller.team)
        if answer.done and (await jobs.find(job_id)).spec.close != "hold":
            await jobs.wait(job_id, CLOSE_S)
        return Response(to_json(answer))

    async def doubted(request: Request) -> Response:
        caller = request.caller
        team = caller.team or (None if caller.reads_all else caller.name)
        return Response(to_json(await reading.doubted(request.params["id"], team)))

    def shard_in(request: Request) -> int:
        if not re.fullmatch(r"[0-9]{1,9}", shard := request.params["shard"]):
            raise Invalid(f"shard must be a shard's id, not {shard[:40]!r}")
        return int(shard)

    async def explain(request: Request) -> Response:
        return await explained(request, shard_in(request))

    async def logs(request: Request) -> Response:
        shard, start = shard_in(request), int(request.number("start", 0, 0, limits.MAX_SINGLE_ROLLOUTS))
        async with await turn_for(request):
            return Response(to_json(await reducer.rollouts.logs(request.params["id"], shard, start)))

    async def explain_task(request: Request) -> Response:
        names = (await jobs.find(job_id := request.params["id"])).spec.shard_names or []
        if (name := request.query.get("name", "")) not in names:
            why = f"no task named {name[:200]!r}" if names else "no shard_names, so give the shard's id"
            raise Invalid(f"job {job_id} has {why}")
        return await explained(request, names.index(name))

    async def explained(request: Request, shard: int) -> Response:
        async with await turn_for(request):
            explanation = await reading.explain(request.params["id"], shard)
            with suppress(Expired):
                explanation = replace(explanation, logs=await reducer.rollouts.logs(explanation.job, shard))
            return Response(to_json(await rollout_reads.with_rollouts(reducer, explanation)))

    async def page(request: Request) -> Response:
        found = await access.page(request.caller, search_of(request))
        if request.number("unranked", 0, 0, 1):
            found = replace(found, unranked=dict(left_out(found.jobs)))
        return Response(await page_json(found))

    unguarded = [
        Route("GET", "/v1/jobs/{id}", ("read", "submit"), read, query=("wait", "progress")),
        Route("PUT", "/v1/jobs/{id}", "submit", submit),
        Route("POST", "/v1/jobs/{id}/close", "submit", close),
        Route("POST", "/v1/jobs/{id}/cancel", "submit", cancel),
        Route("POST", "/v1/jobs/{id}/redo", "submit", redo),
        Route("POST", "/v1/jobs/{id}/failures", REPORTERS, partial(failures.fail, reducer)),
        Route("GET", "/v1/jobs/{id}/reports", "read", counted, bulky=True),
        Route("GET", "/v1/jobs/{id}/reports/columns", "read", columns, bulky=True),
        Route("GET", "/v1/jobs/{id}/peek", ("read", "submit"), peek, bulky=True),
        Route(
            "GET",
            "/v1/jobs/{id}/wanted",
            ("read", "submit"),
            wanted,
            query=("start", "generation", "failed_by", "count"),
        ),
        Route("GET", "/v1/jobs/{id}/doubted", ("read", "submit"), doubted),
        Route("GET", "/v1/jobs/{id}/shards/{shard}", ("read", "submit"), explain, bulky=True),
        Route("GET", "/v1/jobs/{id}/shards", ("read", "submit"), explain_task, bulky=True, query=("name",)),
        Route(
            "GET", "/v1/jobs/{id}/shards/{shard}/logs", ("read", "submit"), logs, bulky=True, query=("start",)
        ),
        *rollout_reads.routes(reducer, reading),
        Route(
            "GET",
            "/v1/jobs",
            "read",
            page,
            bulky=True,
            query=("limit", "cursor", "status", *FILTERS, "unranked"),
        ),
        *access.routes(),
        *Questions(reducer, reading, access).routes(),
    ]
    return list(map(access.guard, unguarded))
