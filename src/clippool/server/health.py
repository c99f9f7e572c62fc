"""`/v1/cluster`, and the three health checks.

`/livez` says that the process runs, `/readyz` that clients may be sent here, and `/healthz` that the node has
caught up, so that the next one may be restarted.
"""

import asyncio
import time
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from clippool.model.cluster import WAITING_FILE
from clippool.model.codec import to_json
from clippool.model.errors import Unavailable
from clippool.model.files import LACK_OF_ROOM, why_unwritable
from clippool.protocol.placement.partitions import node_of
from clippool.reducer.process import Reducer
from clippool.reducer.status import STOPPING
from clippool.server.routing import Request, Response, Route, Router

LEDGER_TIMEOUT_S = 0.5  # the status must come quickly when the ledger has no quorum


class Health(msgspec.Struct):
    status: Literal["ok", "waiting"]
    waiting_for: str | None


def _answer(waiting_for: str | None) -> Response:
    if waiting_for:
        return Response(to_json(Health("waiting", waiting_for)), 503, retry_after_s=1)
    return Response(to_json(Health("ok", None)))


def routes(reducer: Reducer, node_dir: Path, router: Router) -> list[Route]:
    def waiting_for() -> str | None:
        """Why any reducer of this node is not ready. They share a port, so each answers for all."""
        try:
            return (node_dir / WAITING_FILE).read_text().strip() or LACK_OF_ROOM
        except FileNotFoundError:
            pass
        except OSError as error:
            return why_unwritable(error)
        peers = reducer.peers
        for name in peers.everyone:
            if name != reducer.name and node_of(name) == node_of(reducer.name):
                if not peers.is_live(name):
                    return f"reducer {name} to start"
                if reason := peers.heartbeats[name].waiting_for:
                    return reason
        return None

    def failing_disk() -> str | None:
        """It is the cause of whatever else waits. The supervisor tells of a full disk itself."""
        problem = reducer.ports.log.problem or reducer.archiver.problem
        return problem if problem and not problem.startswith(LACK_OF_ROOM) else None

    async def health(_: Request) -> Response:
        stopping = STOPPING if reducer.status.is_stopping else None
        return _answer(stopping or failing_disk() or waiting_for() or reducer.status.waiting_for())

    async def readiness(_: Request) -> Response:
        router.readiness_asked_at = time.monotonic()
        return _answer(reducer.status.why_unready())

    async def liveness(_: Request) -> Response:
        return _answer(None)

    async def cluster(_: Request) -> Response:
        ledger_bytes, voters = 0, None
        with suppress(Unavailable):
            ledger_bytes = await reducer.ports.store.size_bytes()
            voters = await reducer.ports.store.voters()
        with suppress(Unavailable, TimeoutError):  # so that a node which was just removed is not shown
            async with asyncio.timeout(LEDGER_TIMEOUT_S):
                await reducer.maps.hear_ledger()
        view = msgspec.structs.replace(reducer.status.view(), ledger_bytes=ledger_bytes, voters=voters)
        return Response(to_json(view))

    return [
        Route("GET", "/healthz", None, health),
        Route("GET", "/readyz", None, readiness),
        Route("GET", "/livez", None, liveness),
        Route("GET", "/v1/cluster", "read", cluster),
    ]
