"""Keeps down the memory that etcd gives to its log.

etcd holds its last 5,000 to 15,000 entries in memory, whatever their size. So the leader follows large
entries with empty ones, which push them out.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from aetcd import rpc

from clippool.ledger.etcd import FENCE_KEY
from clippool.ledger.members import Member
from clippool.model.errors import Unavailable

BYTES_PER_ENTRY = 4096  # on average
EVERY_S = 0.5
MAX_AT_ONCE, MAX_OWED = 100, 15_000


async def pad_log(own: Member, leading_at: Callable[[], int | None], logged_bytes: Callable[[], int]) -> None:
    """`leading_at` gives the last entry that its `own` member has applied, or None unless it leads."""
    before, owed, empty = None, 0, rpc.DeleteRangeRequest(key=FENCE_KEY)
    while True:
        await asyncio.sleep(EVERY_S)
        index, due = leading_at(), logged_bytes() // BYTES_PER_ENTRY
        if index is None or not due:
            before, owed = None, 0
            continue
        # Small entries earn little credit, since they leave the memory before later ones do.
        owed = min(max(owed + due - index - before, -MAX_AT_ONCE), MAX_OWED) if before is not None else 0
        before, until = due - index, asyncio.get_running_loop().time() + EVERY_S
        with suppress(Unavailable):
            for sent in range(0, owed, MAX_AT_ONCE):
                await asyncio.gather(*(own.call(empty) for _ in range(min(owed - sent, MAX_AT_ONCE))))
                if asyncio.get_running_loop().time() > until:
                    break
