"""The routes for teams' quotas. A quota is kept with its team's token, so every node follows it."""

import asyncio

from msgspec.structs import replace

from clippool.ledger.tokens import Tokens, change_tokens, latest_tokens
from clippool.model.codec import from_json, to_json
from clippool.model.errors import NotFound
from clippool.model.quotas import Quota, Quotas
from clippool.model.tokens import NamedToken
from clippool.reducer.process import Reducer
from clippool.server.auth import COMPLETE_FOR_S
from clippool.server.nonces import once
from clippool.server.routing import Request, Response, Route


def routes(reducer: Reducer) -> list[Route]:
    async def read(request: Request) -> Response:
        tokens, caller = await latest_tokens(reducer.ports.store), request.caller
        shown = sorted(tokens if caller.reads_all else tokens.keys() & caller.reads_as)
        return Response(to_json(Quotas({name: quota for name in shown if (quota := tokens[name].quota)})))

    async def change(request: Request) -> Response:
        team, quota = request.params["team"], from_json(request.body, Quota)
        reducer.quorum.placement(0)  # raises until there is a map

        def limited(token: NamedToken) -> NamedToken:
            if token.quota == (new := None if quota == Quota() else quota):
                return token
            at_ms = max(reducer.ports.clock.wall_ns() // 10**6, token.quota_ms + 1)
            return replace(token, quota=new, quota_ms=at_ms)

        async def with_it(tokens: Tokens) -> Tokens:
            if team not in tokens:
                raise NotFound(f"no token is named {team[:80]!r}")
            await request.presence.confirm()
            return tokens | {team: once(limited, request)(tokens[team])}

        await change_tokens(reducer.ports.store, with_it)
        await asyncio.sleep(COMPLETE_FOR_S)  # for the other nodes to read it
        return Response(to_json(quota))

    return [
        Route("GET", "/v1/quotas", ("read", "submit"), read),
        Route("POST", "/v1/teams/{team}/quota", "admin", change),
    ]
