"""The routes for workers and about them."""

from collections.abc import Awaitable, Callable, Iterable
from functools import partial

import msgspec

from clippool.dispatch.cells import Cells
from clippool.dispatch.credentials import Credentials
from clippool.dispatch.scheduling import Scheduling
from clippool.model.codec import from_json, to_json
from clippool.model.errors import Forbidden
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


def routes(scheduling: Scheduling | Cells, reducer: Reducer, access: Access) -> list[Route]:
    handlers: Iterable[Callable[[Request], Awaitable[Response]]] = [_refuse] * 3
    if isinstance(scheduling, Scheduling):
        calls = scheduling.take, scheduling.tell, scheduling.parity_peers
        handlers = map(partial(_for_worker, Credentials(reducer)), calls)
    take, tell, mates = handlers

    async def workers(request: Request) -> Response:
        fleet = msgspec.json.decode(await scheduling.workers(), type=WorkerList)
        fleet = WorkerList(with_doubts(fleet.workers, reducer.state.doubts.findings.values()), fleet.partial)
        return Response(to_json(await access.workers(request.caller, fleet)))

    return [
        Route("POST", "/v1/work/take", "report", take),
        Route("POST", "/v1/work/tell", "report", tell),
        Route("POST", "/v1/work/mates", "report", mates),
        Route("GET", "/v1/workers", "read", workers, bulky=True),
        Route("POST", "/v1/workers/ban", "admin", _handler(scheduling.ban)),
        Route("POST", "/v1/workers/clear", "admin", _handler(scheduling.clear)),
        *limits.routes(reducer),
    ]


def _refuse(_request: Request) -> Awaitable[Response]:
    raise Forbidden(
        "this cluster schedules in cells, and this worker does not: upgrade clippool on its machine, "
        "and set CLIPPOOL_CELLS=1 there"
    )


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
