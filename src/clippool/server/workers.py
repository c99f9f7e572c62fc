"""The routes for workers and about them."""

from collections.abc import Awaitable, Callable

from clippool.dispatch.scheduling import Scheduling
from clippool.model.presence import Presence
from clippool.server.routing import Request, Response, Route


def routes(scheduling: Scheduling) -> list[Route]:
    return [
        Route("POST", "/v1/work/take", "report", _for_worker(scheduling.take)),
        Route("POST", "/v1/work/tell", "report", _for_worker(scheduling.tell)),
        Route("POST", "/v1/work/mates", "report", _for_worker(scheduling.parity_peers)),
        Route("GET", "/v1/workers", "read", _handler(lambda *_: scheduling.workers()), bulky=True),
        Route("POST", "/v1/workers/ban", "admin", _handler(scheduling.ban)),
        Route("POST", "/v1/workers/clear", "admin", _handler(scheduling.clear)),
    ]


def _for_worker(
    call: Callable[[bytes, str | None], Awaitable[bytes]],
) -> Callable[[Request], Awaitable[Response]]:
    async def handle(request: Request) -> Response:
        return Response(await call(request.body, request.caller.team))

    return handle


def _handler(
    call: Callable[[bytes, str, Presence], Awaitable[bytes]],
) -> Callable[[Request], Awaitable[Response]]:
    async def handle(request: Request) -> Response:
        return Response(await call(request.body, request.nonce, request.presence))

    return handle
