"""The routes of named limits."""

import hashlib

from clippool.ledger.limits import change_limit, read_limits
from clippool.model.codec import from_json, to_json
from clippool.model.errors import NotFound, TooLarge
from clippool.model.named_limits import MAX_LIMITS, Limit, LimitChoice, Limits
from clippool.reducer.process import Reducer
from clippool.server.routing import Request, Response, Route


def routes(reducer: Reducer) -> list[Route]:
    ports = reducer.ports

    async def in_force() -> dict[str, Limit]:
        return {name: one for name, one in (await read_limits(ports.store)).items() if one}

    async def change(request: Request, name: str, size: int | None, per_s: float | None) -> Response:
        call = ascii((size, per_s, request.nonce or ports.random.getrandbits(128))).encode()
        nonce, at_ms = hashlib.sha256(call).hexdigest()[:16], ports.clock.wall_ns() // 10**6
        await change_limit(ports.store, name, size, at_ms, nonce, request.presence, per_s)
        return Response(b"{}")

    async def list_limits(_request: Request) -> Response:
        found = (await in_force()).values()
        rates = {one.name: one.per_s for one in found if one.per_s}
        return Response(to_json(Limits({one.name: one.max_running for one in found}, rates)))

    async def set_limit(request: Request) -> Response:
        limit = from_json(request.body, Limit)
        if len((await in_force()).keys() | {limit.name}) > MAX_LIMITS:
            raise TooLarge(f"a cluster may have {MAX_LIMITS:,} limits; remove one first")
        return await change(request, limit.name, limit.max_running, limit.per_s)

    async def remove_limit(request: Request) -> Response:
        if (name := from_json(request.body, LimitChoice).name) not in await read_limits(ports.store):
            raise NotFound(f"no limit is named {name}")
        return await change(request, name, None, None)

    return [
        Route("GET", "/v1/limits", "read", list_limits),
        Route("POST", "/v1/limits/set", "admin", set_limit),
        Route("POST", "/v1/limits/remove", "admin", remove_limit),
    ]
