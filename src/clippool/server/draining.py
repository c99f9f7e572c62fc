"""How a reducer stops at SIGTERM: it sends clients elsewhere, and answers the calls that it has."""

import asyncio
import time

from clippool.reducer.process import Reducer
from clippool.server.routing import Router

NOTICE_S = 5  # for a load balancer to see `/readyz` fail, during which new calls are still served
BALANCED_WITHIN_S = 60  # nobody needs that notice if `/readyz` has not been asked for this long
FINISH_S = 3
POLL_S = 0.01


async def drain(reducer: Reducer, router: Router, clients: asyncio.AbstractServer) -> None:
    reducer.status.is_stopping = router.is_closing = True
    if time.monotonic() < router.readiness_asked_at + BALANCED_WITHIN_S:
        await asyncio.sleep(NOTICE_S)
    clients.close()
    router.is_finishing = True
    give_up_at, quiet_polls = time.monotonic() + FINISH_S, 0
    # Several polls in a row, since a request may be on its way in, or an answer on its way out.
    while quiet_polls < 5 and time.monotonic() < give_up_at:
        reducer.quorum.end_waits()
        await asyncio.sleep(POLL_S)
        is_saving = reducer.ingest.backlog_bytes or router.arriving.held_bytes
        quiet_polls = 0 if is_saving or router.calls.count or router.unread.held_bytes else quiet_polls + 1
    while reducer.ports.log.backlog_bytes and time.monotonic() < give_up_at:
        await asyncio.sleep(POLL_S)
