"""The routes that show the queue and what runs, drain a worker, change a priority, and cancel by label."""

import asyncio
import hashlib
import re
from functools import partial

from msgspec.structs import replace

from clippool.dispatch.operators import Operators
from clippool.dispatch.steering import Steering
from clippool.model.amendments import Amendment
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Conflict, Forbidden, Invalid, NotFound, Unavailable
from clippool.model.fleet import WorkerChoice
from clippool.model.spec import key_of
from clippool.model.steering import DEFAULT_ROWS, MAX_ROWS, CancelledJobs, CancelRequest, Priority
from clippool.model.tokens import Caller
from clippool.protocol.reports.values import Closed, Reader, Search
from clippool.reducer.jobs import owner_of, place_of
from clippool.reducer.process import Reducer
from clippool.scheduler.census import Asked
from clippool.server.access import Access
from clippool.server.nonces import once
from clippool.server.routing import Request, Response, Route
from clippool.server.searching import from_cursor

CANCELS_A_CALL = 100


def teams_of(caller: Caller) -> tuple[str, ...] | None:
    """For `Asked`."""
    return None if caller.reads_all else caller.reads_as


def _asked(request: Request) -> Asked:
    limit = int(request.number("limit", DEFAULT_ROWS, 1, MAX_ROWS))
    return Asked(teams_of(request.caller), limit, request.query.get("task"))


def routes(reducer: Reducer, steering: Steering, operators: Operators, access: Access) -> list[Route]:
    jobs = reducer.jobs

    async def queue(request: Request) -> Response:
        ids = request.query["jobs"].split(",") if "jobs" in request.query else None
        return Response(to_json(await steering.queue(_asked(request)._replace(jobs=ids))))

    async def ps(request: Request) -> Response:
        asked = _asked(request)._replace(worker=request.query.get("worker"))
        if job_id := request.query.get("job"):
            await access.check_reads(request.caller, job := await jobs.find(job_id))
            asked = asked._replace(jobs=[job_id], is_shared=True, task=asked.task or job.spec.task)
        return Response(to_json(await steering.running(asked)))

    async def drain(is_drained: bool, request: Request) -> Response:
        name = from_json(request.body, WorkerChoice).worker
        if name not in steering.drains.names:
            listed, is_partial = await operators.statuses()
            if not (
                any(one.name == name for one in listed)
                or is_partial
                or (await steering.queue(Asked(limit=0))).partial
            ):
                raise NotFound(f"no worker is named {name!r}: see `clippool workers`")
        call = ascii((name, is_drained, request.nonce or reducer.ports.random.getrandbits(128))).encode()
        await steering.drains.change(
            name, is_drained, hashlib.sha256(call).hexdigest()[:16], request.presence
        )
        return Response(b"{}")

    async def read_priority(request: Request) -> Response:
        job = await jobs.find(request.params["id"])
        await reducer.amender.catch_up()
        return Response(
            to_json(Priority(jobs.amendments.priorities.get(place_of(job), (0, job.spec.priority))[1]))
        )

    async def set_priority(request: Request) -> Response:
        job = await jobs.find(job_id := request.params["id"])
        request.caller.check_owns(job_id, owner_of(job))
        priority = from_json(request.body, Priority).priority
        if not job.spec.task:
            raise Invalid(f"job {job_id} has no task, so it waits for no worker")
        if isinstance(job, Closed) or isinstance(await jobs.look(key_of(job_id), "count"), Closed):
            raise Conflict(f"job {job_id} is closed, so it waits for no worker")
        change = partial(
            Amendment.with_priority, priority=priority, now_ms=reducer.ports.clock.wall_ns() // 10**6
        )
        after = await reducer.amender.amend(place_of(job), once(change, request), request.presence)
        return Response(to_json(Priority(priority if after.priority is None else after.priority)))

    async def cancel(request: Request) -> Response:
        asked, caller = from_json(request.body, CancelRequest), request.caller
        if not asked.labels or "" in asked.labels:
            raise Invalid("labels: name at least one, with a key that is not empty")
        if asked.cursor is not None and not re.fullmatch("[0-9a-f]{28}", asked.cursor):
            raise Invalid("cursor must be the `next` of an earlier answer")
        if asked.owner == "":
            raise Invalid("owner cannot be empty")
        if not caller.owns(owner := asked.owner or caller.name):
            raise Forbidden("only an admin may cancel another team's jobs")
        search = Search(
            CANCELS_A_CALL, labels=dict(asked.labels), owner=owner, reader=None if owner else Reader(())
        )
        await reducer.amender.catch_up()  # a cancel cannot be undone, so no label may be an old one
        page = await reducer.listing.page(from_cursor(replace(search, status="running"), asked.cursor))
        if page.partial:
            raise Unavailable("part of the cluster did not answer, so some of these jobs may not be found")
        ids = [one.id for one in page.jobs if one.owner == owner]
        if not (ids or page.next or asked.cursor):  # a repeated call finds the jobs that it has cancelled
            ever = await reducer.listing.page(search)
            if not (ever.partial or ever.next or any(one.owner == owner for one in ever.jobs)):
                whose = f"of {owner}" if owner else "of the cluster's own tokens"
                hint = ". For a team's jobs, name the owner" * (not asked.owner and "admin" in caller.roles)
                raise NotFound(f"no job {whose} has all of these labels, so nothing was cancelled{hint}")
        if not asked.dry_run:
            closed = await asyncio.gather(*(jobs.cancel(job_id, request.presence) for job_id in ids))
            ids = [one.summary.id for one in closed if one.summary.status == "cancelled"]
        return Response(to_json(CancelledJobs(ids, page.next)))

    return [
        Route("GET", "/v1/queue", "read", queue, bulky=True, query=("task", "jobs", "limit")),
        Route("GET", "/v1/ps", "read", ps, bulky=True, query=("task", "job", "worker", "limit")),
        Route("POST", "/v1/workers/drain", "admin", partial(drain, True)),
        Route("POST", "/v1/workers/undrain", "admin", partial(drain, False)),
        Route("POST", "/v1/cancel", "submit", cancel),
        access.guard(Route("GET", "/v1/jobs/{id}/priority", ("read", "submit"), read_priority)),
        access.guard(Route("POST", "/v1/jobs/{id}/priority", "submit", set_priority)),
    ]
