"""The routes under /v1/jobs."""

import math
import re

import numpy as np

from clippool.ledger.records import Closed
from clippool.model import limits
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Invalid
from clippool.model.job import Failure, Job
from clippool.model.report import CountedReport
from clippool.model.submission import Submission
from clippool.model.views import Close
from clippool.reducer.desk import Desk
from clippool.reducer.messages import Reports
from clippool.reducer.narrow import unfold
from clippool.reducer.ports import Offload
from clippool.reducer.table import CONFLICTING, ROW
from clippool.server.routing import Request, Response, Route

DEFAULT_PAGE_JOBS = 50
RENDER_AT_ONCE = 2_000  # reports; the encoder holds the interpreter's lock until it is done
_CURSOR = re.compile(r"([0-9a-f]{28})?")


def _job(job: Job | Closed, status: int = 200) -> Response:
    return Response(job.body if isinstance(job, Closed) else to_json(job), status)


def _render(reports: Reports) -> bytes:
    rows, names, parts = np.frombuffer(reports.rows, ROW), reports.names, []
    for at in range(0, len(rows), RENDER_AT_ONCE):
        some = rows[at : at + RENDER_AT_ONCE]
        counts = (column.tolist() for column in unfold(some["n"]))
        counted = [
            CountedReport(
                shard, attempt % CONFLICTING, x, None if p == math.inf else p, int(n), names[worker], unscored
            )
            for (shard, attempt, x, p, _, worker), n, unscored in zip(some.tolist(), *counts, strict=True)
        ]
        parts.append(to_json(counted)[1:-1])
    return b'{"reports":[%b]}' % b",".join(parts)


def routes(desk: Desk, offload: Offload) -> list[Route]:
    async def submit(request: Request) -> Response:
        created, job = await desk.submit(request.params["id"], Submission.parse(request.body))
        return _job(job, 201 if created else 200)

    async def read(request: Request) -> Response:
        wait_s = min(request.number("wait", 0, 0, math.inf), limits.MAX_WAIT_S)
        return _job(await desk.read(request.params["id"], wait_s))

    async def close(request: Request) -> Response:
        await desk.end_map(request.params["id"], from_json(request.body or b"{}", Close).expect)
        return Response(b"{}", 202)

    async def cancel(request: Request) -> Response:
        return _job(await desk.cancel(request.params["id"]))

    async def fail(request: Request) -> Response:
        await desk.record_failure(request.params["id"], from_json(request.body, Failure))
        return Response(b"{}", 202)

    async def counted(request: Request) -> Response:
        reports = await desk.counted(request.params["id"])
        return Response(await offload(lambda: _render(reports)))

    async def page(request: Request) -> Response:
        limit = int(request.number("limit", DEFAULT_PAGE_JOBS, 1, limits.MAX_PAGE_JOBS))
        if not _CURSOR.fullmatch(cursor := request.query.get("cursor", "")):
            raise Invalid("cursor must be the `next` of an earlier page")
        return Response(to_json(await desk.page(cursor, limit)))

    return [
        Route("GET", "/v1/jobs/{id}", ("read", "submit"), read),
        Route("PUT", "/v1/jobs/{id}", "submit", submit),
        Route("POST", "/v1/jobs/{id}/close", "submit", close),
        Route("POST", "/v1/jobs/{id}/cancel", "submit", cancel),
        Route("POST", "/v1/jobs/{id}/failures", "report", fail),
        Route("GET", "/v1/jobs/{id}/reports", "read", counted, bulky=True),
        Route("GET", "/v1/jobs", "read", page, bulky=True),
    ]
