"""The routes for workers and about them."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from clippool.dispatch.drains import Drains
from clippool.dispatch.scheduling import Scheduling
from clippool.model.codec import to_json
from clippool.model.errors import Conflict
from clippool.model.presence import Presence
from clippool.record.listing import with_doubts
from clippool.reducer.process import Reducer
from clippool.server import limits
from clippool.server.access import Access
from clippool.server.routing import Request, Response, Route


def routes(scheduling: Scheduling, reducer: Reducer, access: Access, drains: Drains) -> list[Route]:
    async def workers(request: Request) -> Response:
        fleet = await scheduling.workers()
        listed = with_doubts(fleet.workers, reducer.state.doubts.findings.values())
        fleet = replace(fleet, workers=listed, drained=sorted(drains.names))
        return Response(to_json((await access.workers(request.caller, fleet)).with_slots()))

    return [
        Route("POST", "/v1/work/{name}", "report", _refuse),
        Route("GET", "/v1/workers", "read", workers, bulky=True),
        Route("POST", "/v1/workers/ban", "admin", _handler(scheduling.ban)),
        Route("POST", "/v1/workers/clear", "admin", _handler(scheduling.clear)),
        *limits.routes(reducer),
    ]


def _refuse(_request: Request) -> Awaitable[Response]:
    raise Conflict("this worker is older than 0.16, and its cluster is not: upgrade clippool on its machine")


def _handler(
    call: Callable[[bytes, str, Presence], Awaitable[bytes]],
) -> Callable[[Request], Awaitable[Response]]:
    async def handle(request: Request) -> Response:
        return Response(await call(request.body, request.nonce, request.presence))

    return handle
