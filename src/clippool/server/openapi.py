"""`/openapi.json`. Paths and roles come from the router, and schemas from the types that the routes use."""

import re
from collections.abc import Iterable, Mapping
from functools import cache
from http import HTTPStatus
from typing import Any, NamedTuple, get_args

import msgspec

import clippool
from clippool.analysis.ranking import Ranking
from clippool.model import limits
from clippool.model.amendments import Deadline, Deletion, LabelChanges, Labels, Version, Versions
from clippool.model.cluster import ClusterView
from clippool.model.codec import to_json
from clippool.model.fleet import WorkerChoice, WorkerList
from clippool.model.grants import JobTokens, TokenRequests
from clippool.model.job import Job, JobPage, Status
from clippool.model.named_limits import Limit, LimitChoice, Limits
from clippool.model.quotas import Quota, Quotas
from clippool.model.report import CountedReports, Receipt
from clippool.model.result import Redone
from clippool.model.rollouts import CountedRollouts
from clippool.model.shardset import ShardSet
from clippool.model.sharing import Shared
from clippool.model.spec import JOB_ID
from clippool.model.spending import MeterReading
from clippool.model.steering import CancelledJobs, CancelRequest, Priority, Queue, Running
from clippool.model.submission import SpecRequest
from clippool.model.traces import Logs
from clippool.model.views import (
    Close,
    DoubtedWorkers,
    Explanation,
    FailedAttempt,
    Noted,
    Peek,
    Redo,
    Wanted,
    WantedRollouts,
)
from clippool.server.answering import Compared, CompareRequest, RankRequest
from clippool.server.auth import any_of
from clippool.server.health import Health
from clippool.server.reports import Batch, Report, Unsaved
from clippool.server.rollouts import RolloutBatch, RolloutRequest
from clippool.server.routing import Problem, Request, Response, Route, Router

Json = dict[str, Any]


class Operation(NamedTuple):
    """An answer is the type of its JSON, or a media type. `errors` adds to those that any call may get."""

    name: str
    summary: str
    answers: Mapping[int, Any]
    body: Any = None  # a tuple if it has several forms
    errors: Mapping[int, str] = {}


_NO_JOB = {404: "No job has this id", 410: "The job was deleted"}
_NO_WORKER = {404: "No worker has this name"}
_CLOSED = {409: "The job is closed"}
_UNLIKE = _NO_JOB | {409: "A job is not final, or the jobs cannot be compared"}

OPERATIONS = {
    "PUT /v1/jobs/{id}": Operation(
        "submitJob",
        "Submit a job: 201 if it is new, 200 for the same spec again",
        {201: Job, 200: Job},
        SpecRequest,
        {409: "The id has another spec or owner", 410: "The reports of `from_job` have expired"},
    ),
    "GET /v1/jobs/{id}": Operation("getJob", "Read a job", {200: Job}, errors=_NO_JOB),
    "POST /v1/jobs/{id}/close": Operation(
        "closeJob", "Say that the map phase has ended", {202: Noted}, Close, _NO_JOB
    ),
    "POST /v1/jobs/{id}/cancel": Operation(
        "cancelJob", "Cancel a job, and read it as it stands, which may be final", {200: Job}, errors=_NO_JOB
    ),
    "POST /v1/jobs/{id}/redo": Operation(
        "redoShards", "Make some reports void, so that reruns count", {200: Redone}, Redo, _NO_JOB | _CLOSED
    ),
    "GET /v1/jobs/{id}/peek": Operation(
        "peekJob", "Read a running job's provisional figures", {200: Peek}, errors=_NO_JOB | _CLOSED
    ),
    "GET /v1/jobs/{id}/wanted": Operation(
        "getWanted", "Say which shards to run next", {200: Wanted}, errors=_NO_JOB
    ),
    "GET /v1/jobs/{id}/doubted": Operation(
        "getDoubted", "List the doubted and banned workers", {200: DoubtedWorkers}, errors=_NO_JOB
    ),
    "GET /v1/jobs/{id}/shards/{shard}": Operation(
        "explainShard", "Say what became of one shard", {200: Explanation}, errors=_NO_JOB
    ),
    "GET /v1/jobs/{id}/shards/{shard}/logs": Operation(
        "getLogs",
        "Read a page of a shard's failed draws, with their tracebacks and output",
        {200: Logs},
        errors=_NO_JOB | {410: "The rollouts have expired"},
    ),
    "GET /v1/jobs/{id}/shards": Operation(
        "explainTask", "Say what became of the shard with this name", {200: Explanation}, errors=_NO_JOB
    ),
    "GET /v1/jobs/{id}/rollouts": Operation(
        "getRollouts",
        "Read a page of the rollouts of a job, open or closed",
        {200: CountedRollouts},
        errors=_NO_JOB | {410: "The rollouts have expired"},
    ),
    "GET /v1/jobs/{id}/rollouts/packed": Operation(
        "getPackedRollouts",
        "For the SDK of 0.15: read a page of rollouts as packed rows",
        {200: "application/msgpack"},
        errors=_NO_JOB | {410: "The rollouts have expired"},
    ),
    "GET /v1/jobs/{id}/rollouts/columns": Operation(
        "getRolloutColumns",
        "For the SDK: read a page of rollouts as columns",
        {200: "application/msgpack"},
        errors=_NO_JOB | {410: "The rollouts have expired"},
    ),
    "GET /v1/jobs/{id}/reports/columns": Operation(
        "getReportColumns",
        "For the SDK: read the reports that a closed job counted, as columns",
        {200: "application/octet-stream"},
        errors=_NO_JOB | {409: "The job is still running", 410: "The reports have expired"},
    ),
    "GET /v1/jobs/{id}/rollouts/wanted": Operation(
        "getWantedRollouts", "Say which rollouts are still to run", {200: WantedRollouts}, errors=_NO_JOB
    ),
    "POST /v1/jobs/{id}/failures": Operation(
        "reportFailure", "Record why an attempt gave no report", {202: Noted}, FailedAttempt, _NO_JOB
    ),
    "POST /v1/jobs/{id}/spent": Operation(
        "recordSpent",
        "Say what a team's own rollouts have spent so far",
        {200: dict},
        MeterReading,
        _NO_JOB | {409: "The job has closed"},
    ),
    "GET /v1/jobs/{id}/reports": Operation(
        "getReports",
        "Read the reports that a closed job counted",
        {200: CountedReports},
        errors=_NO_JOB | {409: "The job is still running", 410: "The reports have expired"},
    ),
    "GET /v1/jobs/{id}/share": Operation(
        "getShare", "List the other teams that may read a job", {200: Shared}, errors=_NO_JOB
    ),
    "POST /v1/jobs/{id}/share": Operation(
        "shareJob", "Let these teams read a job, open or closed", {200: Shared}, Shared, _NO_JOB
    ),
    "POST /v1/jobs/{id}/unshare": Operation(
        "unshareJob", "Stop sharing a job with these teams", {200: Shared}, Shared, _NO_JOB
    ),
    "DELETE /v1/jobs/{id}": Operation(
        "deleteJob",
        "Delete a closed job for good",
        {200: Deletion},
        errors={404: _NO_JOB[404], 409: "The job is still running"},
    ),
    "GET /v1/jobs/{id}/labels": Operation("getLabels", "Read a job's labels", {200: Labels}, errors=_NO_JOB),
    "POST /v1/jobs/{id}/labels": Operation(
        "labelJob", "Set or remove labels of a job, open or closed", {200: Labels}, LabelChanges, _NO_JOB
    ),
    "POST /v1/jobs/{id}/versions": Operation(
        "allowVersion", "Let an open job count other code too", {200: Versions}, Version, _NO_JOB | _CLOSED
    ),
    "POST /v1/jobs/{id}/deadline": Operation(
        "extendJob", "Lengthen an open job's deadline", {200: Deadline}, Deadline, _NO_JOB | _CLOSED
    ),
    "GET /v1/quotas": Operation("listQuotas", "List the quotas that the token may see", {200: Quotas}),
    "POST /v1/teams/{team}/quota": Operation(
        "setQuota", "Replace a team's quota", {200: Quota}, Quota, {404: "No token has this name"}
    ),
    "POST /v1/jobs/{id}/tokens": Operation(
        "makeJobTokens",
        "Make tokens that can only report some shards, as one worker, until they expire",
        {200: JobTokens},
        TokenRequests,
        _NO_JOB,
    ),
    "GET /v1/jobs": Operation(
        "listJobs", "List the jobs that the token may read, newest first", {200: JobPage}
    ),
    "POST /v1/rank": Operation(
        "rankJobs", "Give the range of ranks of each final job", {200: Ranking}, RankRequest, _UNLIKE
    ),
    "POST /v1/compare": Operation(
        "compareJobs", "Give the second final job less the first", {200: Compared}, CompareRequest, _UNLIKE
    ),
    "POST /v1/reports": Operation(
        "saveReports",
        "Save reports of any jobs; a bad one is refused alone",
        {200: Receipt, 503: Unsaved},
        Batch[Report],
    ),
    "POST /v1/rollouts": Operation(
        "saveRollouts",
        "Save one rollout, or a batch of any jobs' in which a bad one is refused alone",
        {200: Receipt, 422: Unsaved, 503: Unsaved},
        (RolloutRequest, RolloutBatch),
    ),
    "POST /v1/records": Operation(
        "saveRecords", "For the SDK: save packed reports", {200: "application/msgpack"}, "application/msgpack"
    ),
    "POST /v1/work/{name}": Operation(
        "refuseOldWorker", "Tell a `clippool worker` before 0.16 to upgrade", {409: Problem}
    ),
    "POST /v1/fleet": Operation(
        "carryFrames",
        "For `clippool worker`: carry its frames through a proxy that passes no upgrade",
        {200: "application/msgpack"},
        "application/msgpack",
    ),
    "GET /v1/workers": Operation(
        "listWorkers", "List the workers, with speed and standing", {200: WorkerList}
    ),
    "POST /v1/workers/ban": Operation(
        "banWorker",
        "Give a worker no more shards, and redo its reports in open jobs",
        {200: dict},
        WorkerChoice,
    ),
    "POST /v1/workers/clear": Operation(
        "clearWorker", "Lift a ban or a conviction", {200: dict}, WorkerChoice
    ),
    "POST /v1/workers/drain": Operation(
        "drainWorker",
        "Let a worker finish what it runs, and give it no more",
        {200: dict},
        WorkerChoice,
        _NO_WORKER,
    ),
    "POST /v1/workers/undrain": Operation(
        "undrainWorker", "Give a drained worker work again", {200: dict}, WorkerChoice, _NO_WORKER
    ),
    "GET /v1/queue": Operation("getQueue", "Count queued and running rollouts, and slots", {200: Queue}),
    "GET /v1/ps": Operation(
        "listRunning", "List the running rollouts, the longest running first", {200: Running}, errors=_NO_JOB
    ),
    "GET /v1/jobs/{id}/priority": Operation(
        "getPriority", "Read a job's priority", {200: Priority}, errors=_NO_JOB
    ),
    "POST /v1/jobs/{id}/priority": Operation(
        "setPriority", "Change an open job's priority", {200: Priority}, Priority, _NO_JOB | _CLOSED
    ),
    "POST /v1/cancel": Operation(
        "cancelJobs",
        "Cancel a page of one owner's open jobs that have these labels",
        {200: CancelledJobs},
        CancelRequest,
        {404: "No job of that owner, open or closed, has these labels"},
    ),
    "GET /v1/limits": Operation("listLimits", "List the named limits", {200: Limits}),
    "POST /v1/limits/set": Operation(
        "setLimit", "Cap the running rollouts or the rate of all jobs that name it", {200: dict}, Limit
    ),
    "POST /v1/limits/remove": Operation(
        "removeLimit", "Lift a named limit", {200: dict}, LimitChoice, {404: "No limit ever had this name"}
    ),
    "GET /v1/cluster": Operation("getCluster", "Read the nodes and their health", {200: ClusterView}),
    "GET /healthz": Operation("getHealth", "200 if this node has caught up", {200: Health, 503: Health}),
    "GET /readyz": Operation("getReadiness", "200 if clients may be sent here", {200: Health, 503: Health}),
    "GET /livez": Operation("getLiveness", "200 while the process runs", {200: Health}),
    "GET /metrics": Operation("getMetrics", "This node's Prometheus metrics", {200: "text/plain"}),
    "GET /openapi.json": Operation("getOpenApi", "This document", {200: Json}),
    "GET /": Operation("getDashboard", "The dashboard", {200: "text/html"}),
    "GET /assets/{name}": Operation(
        "getAsset", "A file of the dashboard", {200: "text/*"}, errors={404: "No file has this name"}
    ),
}

_PARAMETERS: dict[str, Json] = {
    "id": {"type": "string", "pattern": f"^{JOB_ID.pattern}$"},
    "name": {"type": "string"},
    "team": {"type": "string"},
    "wait": {
        "type": "number",
        "minimum": 0,
        "description": f"Seconds to wait for the job to close. More than {limits.MAX_WAIT_S} means that.",
    },
    "progress": {"type": "integer", "description": "With 0, a running job comes without its `progress`."},
    "limit": {"type": "integer", "minimum": 1, "maximum": limits.MAX_PAGE_JOBS},
    "cursor": {"type": "string", "description": "The `next` of the page before."},
    "shard": {"type": "integer", "minimum": 0},
    "start": {"type": "integer", "minimum": 0, "description": "The `next` of the last answer."},
    "generation": {"type": "integer", "minimum": 0, "description": "The `generation` of the last answer."},
    "failed_by": {"type": "integer", "minimum": 0, "description": "The `failed_by` of the last answer."},
    "size": {"type": "integer", "minimum": 1, "maximum": limits.MAX_PAGE_ROLLOUTS},
    "count": {"type": "integer", "minimum": 1, "maximum": limits.MAX_WANTED_SHARDS},
    "label": {"type": "array", "items": {"type": "string"}, "description": "NAME=VALUE. All must match."},
    "status": {"enum": list(get_args(Status))},
    "since": {"type": "string", "format": "date-time", "description": "Accepted at or after this time."},
    "until": {"type": "string", "format": "date-time", "description": "Accepted before this time."},
    "search": {"type": "string", "description": "Part of the job's id, in any case."},
    "owner": {"type": "string", "description": "The name of the token that submitted the job."},
    "task": {"type": "string"},
    "job": {"type": "string", "description": "A job's id."},
    "jobs": {"type": "string", "description": "The ids of the jobs to list, with commas between them."},
    "worker": {"type": "string", "description": "A worker's name."},
    "unranked": {"type": "integer", "description": "With 1, say which of these jobs a ranking leaves out."},
}
_TOKEN_ERRORS = {
    401: "The token is missing, unknown or expired",
    403: "The token lacks the role, or the job is another's",
}
_BODY_ERRORS = {400: "The body is not JSON", 413: "The body is past a limit"}
_API_ERRORS = {422: "A value is invalid", 429: "Overloaded", 503: "No quorum can answer now"}
_RETRY_AFTER = {"Retry-After": {"description": "Seconds until a retry", "schema": {"type": "integer"}}}
_DESCRIPTION = (
    "Any node answers any call, and every call is safe to repeat. The admin role may do everything. "
    "The SDK makes the same calls over one connection, which it upgrades at `/v1/stream`."
)


def _schema_of_ours(kind: type) -> Json:
    if kind is not ShardSet:
        raise NotImplementedError
    pair = {"type": "array", "items": {"type": "integer", "minimum": 0}, "minItems": 2, "maxItems": 2}
    return {"type": "array", "items": pair, "description": "Shard ids, as sorted inclusive ranges."}


def _content(kind: Any, schemas: dict[Any, Json]) -> Json:
    if isinstance(kind, str):
        return {kind: {"schema": {"type": "string"}}}
    if isinstance(kind, tuple):
        return {"application/json": {"schema": {"anyOf": [schemas[one] for one in kind]}}}
    return {
        "application/problem+json" if kind in (Problem, Unsaved) else "application/json": {
            "schema": schemas[kind]
        }
    }


def _responses(route: Route, operation: Operation, schemas: dict[Any, Json]) -> Json:
    errors = {
        **(_TOKEN_ERRORS if route.role else {}),
        **(_BODY_ERRORS if operation.body else {}),
        **(_API_ERRORS if route.pattern.startswith("/v1/") else {}),
        **operation.errors,
    }
    kinds = {**dict.fromkeys(errors, Problem), **operation.answers}
    return {
        str(status): {"description": errors.get(status, HTTPStatus(status).phrase)}
        | {"content": _content(kinds[status], schemas)}
        | ({"headers": _RETRY_AFTER} if status in (429, 503) else {})
        for status in sorted(kinds)
    }


def _describe(route: Route, operation: Operation, schemas: dict[Any, Json]) -> Json:
    places = dict.fromkeys(re.findall(r"{(\w+)}", route.pattern), "path") | dict.fromkeys(
        route.query, "query"
    )
    described = {
        "operationId": operation.name,
        "summary": operation.summary,
        "security": [{"token": [role]} for role in any_of(route.role or ())],
        "parameters": [
            {"name": name, "in": place, "required": place == "path", "schema": _PARAMETERS[name]}
            for name, place in places.items()
        ],
        "responses": _responses(route, operation, schemas),
    }
    body = operation.body and {
        "requestBody": {"required": operation.body is not Close, "content": _content(operation.body, schemas)}
    }
    return described | (body or {})


def document(served: Iterable[Route]) -> Json:
    """Raises `KeyError` for a route that `OPERATIONS` lacks."""
    used = (kind for one in OPERATIONS.values() for kind in (one.body, *one.answers.values(), Problem))
    forms = (form for kind in used for form in (kind if isinstance(kind, tuple) else [kind]))
    kinds = list(dict.fromkeys(kind for kind in forms if kind and not isinstance(kind, str)))
    references, components = msgspec.json.schema_components(
        kinds, schema_hook=_schema_of_ours, ref_template="#/components/schemas/{name}"
    )
    schemas = dict(zip(kinds, references, strict=True))
    paths: dict[str, Json] = {}
    for route in served:
        operation = OPERATIONS[f"{route.method} {route.pattern}"]
        paths.setdefault(route.pattern, {})[route.method.lower()] = _describe(route, operation, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "clippool", "version": clippool.__version__, "description": _DESCRIPTION},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def routes(router: Router) -> list[Route]:
    rendered = cache(lambda: to_json(document(router.routes)))  # on first use, when all routes are mounted

    async def serve(_: Request) -> Response:
        return Response(rendered())

    return [Route("GET", "/openapi.json", None, serve)]
