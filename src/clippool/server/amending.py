"""The routes that lengthen a job's deadline, allow it other code, change its labels, and delete it."""

from contextlib import suppress

from clippool.model.amendments import (
    MAX_LABELS_BYTES,
    Amendment,
    Deadline,
    Deletion,
    LabelChanges,
    Labels,
    Version,
    Versions,
    check_labels,
    with_changes,
)
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Conflict, Deleted, Invalid, Unavailable
from clippool.model.job import JobPage
from clippool.model.limits import MAX_PAGE_JOBS
from clippool.model.spec import key_of
from clippool.protocol.reports.values import Closed, Entry, Search
from clippool.reducer.jobs import owner_of, place_of
from clippool.reducer.process import Reducer
from clippool.server.access import Access
from clippool.server.nonces import once
from clippool.server.routing import Request, Response, Route


def routes(reducer: Reducer) -> list[Route]:
    jobs, access = reducer.jobs, Access(reducer)

    async def owned(request: Request) -> Entry | Closed:
        job = await jobs.find(job_id := request.params["id"])
        request.caller.check_owns(job_id, owner_of(job))
        return job

    async def lengthen(request: Request) -> Response:
        await owned(request)
        asked = from_json(request.body, Deadline)
        deadline_s = await jobs.lengthen(request.params["id"], asked.deadline_s, request.presence)
        return Response(to_json(Deadline(deadline_s)))

    async def allow_version(request: Request) -> Response:
        await owned(request)
        version = from_json(request.body, Version).version
        versions = await jobs.allow_version(request.params["id"], version, request.presence)
        return Response(to_json(Versions(versions)))

    async def read_labels(request: Request) -> Response:
        jobs.amendments.check_read()
        job = await jobs.find(request.params["id"])
        return Response(to_json(Labels(jobs.amendments.labels_of(place_of(job), job.spec.labels) or {})))

    async def relabel(request: Request) -> Response:
        job, asked = await owned(request), from_json(request.body, LabelChanges).labels

        def change(before: Amendment) -> Amendment:
            if before.is_deleted:
                raise Deleted(f"job {request.params['id']} was deleted")
            labels = with_changes(old := before.labels_over(job.spec.labels) or {}, asked)
            check_labels(labels, old)
            if (size := len(to_json(labels))) > max(MAX_LABELS_BYTES, len(to_json(old))):
                raise Invalid(f"labels: a change may bring them to {MAX_LABELS_BYTES:,} bytes, not {size:,}")
            return before.labelled(labels, reducer.ports.clock.wall_ns() // 10**6, job.spec.labels or {})

        after = await reducer.amender.amend(place_of(job), once(change, request), request.presence)
        return Response(to_json(Labels(after.labels_over(job.spec.labels) or {})))

    async def delete(request: Request) -> Response:
        job = await jobs.find_even_deleted(job_id := request.params["id"])
        request.caller.check_owns(job_id, owner_of(job))
        if not isinstance(job, Closed) and not isinstance(await jobs.look(key_of(job_id), "count"), Closed):
            raise Conflict(f"job {job_id} is still running; cancel it first")
        await reducer.amender.delete(place_of(job), request.presence)
        is_being_copied = await jobs.copies.may_be_coming(job_id)
        search = Search(MAX_PAGE_JOBS, from_job=job_id)
        every = readable = JobPage([], None, partial=True)
        with suppress(Unavailable):
            every = await reducer.listing.page(search)
            readable = await access.page(request.caller, search) if every.jobs else every
        copies, is_partial = (
            [one.id for one in readable.jobs],
            is_being_copied or bool(every.next) or every.partial or readable.partial,
        )
        return Response(to_json(Deletion(job_id, copies, max(len(every.jobs) - len(copies), 0), is_partial)))

    return [
        Route("DELETE", "/v1/jobs/{id}", "submit", delete),
        Route("GET", "/v1/jobs/{id}/labels", ("read", "submit"), read_labels),
        Route("POST", "/v1/jobs/{id}/labels", "submit", relabel),
        Route("POST", "/v1/jobs/{id}/deadline", "submit", lengthen),
        Route("POST", "/v1/jobs/{id}/versions", "submit", allow_version),
    ]
