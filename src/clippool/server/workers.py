"""The routes for workers and about them."""

from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from clippool.dispatch.credentials import Credentials
from clippool.dispatch.scheduling import Scheduling
from clippool.model.codec import from_json, to_json
from clippool.model.fleet import WorkerList
from clippool.model.presence import Presence
from clippool.record.listing import with_doubts
from clippool.reducer.process import Reducer
from clippool.server import limits
from clippool.server.access import Access
from clippool.server.auth import token_id
from clippool.server.routing import Request, Response, Route
from clippool.wire.work import Name


class _Named(msgspec.Struct):
    name: Name


class _FromWorker(msgspec.Struct):
    worker: _Named | None = None
    name: Name | None = None  # in a call for mates


def routes(scheduling: Scheduling, reducer: Reducer, access: Access) -> list[Route]:
    for_worker = partial(_for_worker, Credentials(reducer))

    async def workers(request: Request) -> Response:
        fleet = msgspec.json.decode(await scheduling.workers(), type=WorkerList)
        fleet = WorkerList(with_doubts(fleet.workers, reducer.state.doubts.findings.values()), fleet.partial)
        return Response(to_json(await access.workers(request.caller, fleet)))

    return [
        Route("POST", "/v1/work/take", "report", for_worker(scheduling.take)),
        Route("POST", "/v1/work/tell", "report", for_worker(scheduling.tell)),
        Route("POST", "/v1/work/mates", "report", for_worker(scheduling.parity_peers)),
        Route("GET", "/v1/workers", "read", workers, bulky=True),
        Route("POST", "/v1/workers/ban", "admin", _handler(scheduling.ban)),
        Route("POST", "/v1/workers/clear", "admin", _handler(scheduling.clear)),
        *limits.routes(reducer),
    ]


def _for_worker(
    credentials: Credentials,
    call: Callable[[bytes, str | None, str, str], Awaitable[bytes]],
) -> Callable[[Request], Awaitable[Response]]:
    async def handle(request: Request) -> Response:
        if not credentials.is_shared((caller := request.caller).stamp):
            sender = from_json(request.body, _FromWorker)
            if name := (sender.worker or sender).name:
                await credentials.admit(caller.stamp, caller.team, name)
        return Response(await call(request.body, caller.team, caller.stamp, token_id(caller.sha256)))

    return handle


def _handler(
    call: Callable[[bytes, str, Presence], Awaitable[bytes]],
) -> Callable[[Request], Awaitable[Response]]:
    async def handle(request: Request) -> Response:
        return Response(await call(request.body, request.nonce, request.presence))

    return handle
