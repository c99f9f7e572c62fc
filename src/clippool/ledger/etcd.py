"""`Store` on etcd.

Calls made in one turn of the event loop, or while `MAX_BATCHES_IN_FLIGHT` are out, share a transaction.
"""

import asyncio
from collections import deque
from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

from aetcd import rpc

from clippool.ledger.batch import MAX_CALL_BYTES, MAX_CALL_OPS, Batch, Found, size_bytes, stored
from clippool.ledger.exchange import Exchange
from clippool.ledger.members import Members
from clippool.ledger.store import Span, Stored, Txn
from clippool.model.cluster import Node, Tls
from clippool.model.errors import ClippoolError, TooLarge, Unavailable

GIVE_UP_AFTER_S = 2.0
MAX_BATCHES_IN_FLIGHT = 4
MAX_QUEUED_CALLS = 50_000
MAX_CLASHES_PER_BATCH = 256
SCAN_PAGE_KEYS = 2000


class _Call(NamedTuple):
    request: Txn | Sequence[bytes]
    answer: asyncio.Future[Found]
    give_up_at: float


class EtcdStore:
    """Build it inside a running loop. `prefer` names the member to use until the leader is known."""

    def __init__(self, nodes: list[Node], tls: Tls, prefer: str) -> None:
        self.give_up_after_s = GIVE_UP_AFTER_S
        self._loop = asyncio.get_running_loop()
        self._members = Members(nodes, tls, prefer)
        self._queue: deque[_Call] = deque()
        self._in_flight: dict[Batch, Exchange] = {}
        self._flush_due = False
        self._seen_revision = 0

    def set_nodes(self, nodes: list[Node]) -> None:
        self._members.set_nodes(nodes)

    async def close(self) -> None:
        _fail(self._queue, Unavailable("the ledger's connection is closed"))
        self._queue.clear()
        for exchange in list(self._in_flight.values()):
            exchange.end(Unavailable("the ledger's connection is closed"))
        self._members.close()

    async def commit(self, txn: Txn) -> list[Stored | None]:
        if (
            len(txn.guards) + len(txn.puts) + len(txn.deletes) >= MAX_CALL_OPS
            or size_bytes(txn) > MAX_CALL_BYTES
        ):
            raise TooLarge(f"a ledger commit takes under {MAX_CALL_OPS} keys and {MAX_CALL_BYTES} bytes")
        if not txn.puts.keys().isdisjoint(txn.deletes):
            raise ValueError("a commit may not both write and remove a key")
        return await self._enqueue(txn)

    async def read(self, keys: Sequence[bytes]) -> list[Stored | None]:
        if len(keys) >= MAX_CALL_OPS:
            raise TooLarge(f"a ledger read takes under {MAX_CALL_OPS} keys")
        return await self._enqueue(keys)

    async def scan(
        self, start: bytes, end: bytes, *, limit: int = 0, keys_only: bool = False
    ) -> list[Stored]:
        fence = await self._fence()
        request = rpc.RangeRequest(key=start, range_end=end, keys_only=keys_only, serializable=True)
        found: list[Stored] = []
        while True:
            request.limit = min(SCAN_PAGE_KEYS, limit - len(found)) if limit else SCAN_PAGE_KEYS
            page = await self._ask_after(fence, request)
            found += map(stored, page.kvs)
            if not page.more or len(found) == limit:
                return found
            request.key = found[-1].key + b"\0"
            request.revision = request.revision or page.header.revision

    async def scan_together(self, spans: Sequence[Span]) -> list[list[Stored]]:
        request = rpc.TxnRequest()
        for start, end, limit in spans:
            request.success.add(
                request_range=rpc.RangeRequest(key=start, range_end=end, limit=limit, serializable=True)
            )
        answer = await self._ask_after(await self._fence(), request)
        return [list(map(stored, part.response_range.kvs)) for part in answer.responses]

    async def size_bytes(self) -> int:
        """Free pages are left out: etcd fills them before it grows its file."""
        status = await self._ask(rpc.StatusRequest())
        return int(status.dbSizeInUse)

    def likely_leader(self) -> str:
        return self._members.route.member.name

    async def _fence(self) -> int:
        """A scan is fenced by a read through the log, and then served from the member's own store.

        On etcd 3.4, a linearizable range that meets an election blocks every later one for over 5 s.
        """
        await self.read([])
        return self._seen_revision

    async def _ask_after(self, fence: int, request: Any) -> Any:
        answer = await self._ask(request)
        if answer.header.revision < fence:
            raise Unavailable("the ledger's leader changed, and the member that answered is behind")
        return answer

    def _enqueue(self, request: Txn | Sequence[bytes]) -> asyncio.Future[Found]:
        if len(self._queue) >= MAX_QUEUED_CALLS:
            raise Unavailable("too many calls are waiting for the ledger")
        call = _Call(request, self._loop.create_future(), self._loop.time() + self.give_up_after_s)
        self._queue.append(call)
        if not self._flush_due:
            self._flush_due = True
            self._loop.call_soon(self._flush)
        return call.answer

    def _flush(self) -> None:
        self._flush_due = False
        while self._queue and len(self._in_flight) < MAX_BATCHES_IN_FLIGHT:
            batch, calls = self._take_batch()
            if calls:
                landed = partial(self._landed, batch, calls)
                self._in_flight[batch] = Exchange(self._members, batch.request, calls[-1].give_up_at, landed)

    def _landed(self, batch: Batch, calls: list[_Call], outcome: Any) -> None:
        del self._in_flight[batch]
        if isinstance(outcome, ClippoolError):
            _fail(calls, outcome)
        else:
            self._seen_revision = max(self._seen_revision, outcome.header.revision)
            for call, found in zip(calls, batch.unpack(outcome), strict=True):
                if not call.answer.done():
                    call.answer.set_result(found)
        self._flush()

    def _take_batch(self) -> tuple[Batch, list[_Call]]:
        batch, now = Batch(), self._loop.time()
        calls: list[_Call] = []
        clashes: list[_Call] = []
        while self._queue and not batch.full and len(clashes) < MAX_CLASHES_PER_BATCH:
            call = self._queue.popleft()
            if now >= call.give_up_at:
                _fail([call], Unavailable("the ledger is not answering"))
            elif not call.answer.done():
                (calls if batch.add(call.request) else clashes).append(call)
        self._queue.extendleft(reversed(clashes))
        return batch, calls

    async def _ask(self, request: Any) -> Any:
        answer: asyncio.Future[Any] = self._loop.create_future()
        exchange = Exchange(
            self._members, request, self._loop.time() + self.give_up_after_s, answer.set_result
        )
        try:
            outcome = await asyncio.shield(answer)
        finally:
            if not answer.done():
                exchange.end(None)
        if isinstance(outcome, ClippoolError):
            raise outcome
        return outcome


def _fail(calls: Sequence[_Call], error: Exception) -> None:
    for call in calls:
        if not call.answer.done():
            call.answer.set_exception(error)
