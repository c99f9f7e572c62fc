"""Keeps the ledger's keys and old revisions few, as each slows scans and restarts."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Any

from aetcd import rpc

from clippool.ledger.index import ACCEPTED, DONE
from clippool.ledger.members import Member
from clippool.ledger.store import Store
from clippool.model.errors import Unavailable

FOLD_EVERY_S = 1
COMPACT_EVERY_S = 5
KEEP_S = 5  # a scan reads all of its pages at one revision
COMPACT_AT_GROWTH = 1 / 16
COMPACTION_TIMEOUT_S = 3600


async def fold_while_leading(
    member: Member, store: Store, all_read_pages: Callable[[], Awaitable[bool]]
) -> None:
    """Nodes are upgraded in turn, so the first page waits until every node can read it."""
    folded, has_pages = 0, False
    while True:
        status = await _next_status_as_leader(member, FOLD_EVERY_S)
        if status.header.revision > folded:
            with contextlib.suppress(Unavailable):
                has_pages = has_pages or await ACCEPTED.has_pages(store)
                if has_pages or await all_read_pages():  # asked afresh, as a node may have been rolled back
                    moved = [await index.fold(store) for index in (ACCEPTED, DONE)]
                    folded = folded if any(moved) else status.header.revision


async def compact_while_leading(member: Member) -> None:
    """A compaction walks every key, and slows commits meanwhile. Going by growth fixes its cost per job."""
    compacted_bytes = 0
    while True:
        status = await _next_status_as_leader(member, COMPACT_EVERY_S)
        if status.dbSizeInUse > compacted_bytes * (1 + COMPACT_AT_GROWTH):
            await asyncio.sleep(KEEP_S)
            request = rpc.CompactionRequest(revision=status.header.revision, physical=True)
            with contextlib.suppress(Unavailable):
                before = await member.call(rpc.StatusRequest())
                await member.call(request, COMPACTION_TIMEOUT_S)
                after = await member.call(rpc.StatusRequest())
                compacted_bytes = status.dbSizeInUse - max(0, before.dbSizeInUse - after.dbSizeInUse)


async def _next_status_as_leader(member: Member, every_s: float) -> Any:
    while True:
        await asyncio.sleep(every_s)
        if (status := await member.status()) and status.leader == status.header.member_id:
            return status
