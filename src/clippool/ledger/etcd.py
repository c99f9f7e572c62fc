"""`Store` on etcd. An answer counts once two members have given it.

etcd checksums its log but not its database, so a member with one flipped bit silently serves a wrong key,
value or revision. Each member runs a transaction on its own database, and so can check another. Commits
are guarded, so sending one to several members changes the ledger once.
"""

import asyncio
import itertools
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from aetcd import rpc

from clippool.ledger.members import Member, members_known_to
from clippool.ledger.store import Stored, Txn
from clippool.model.cluster import Node, Tls
from clippool.model.errors import Unavailable

GIVE_UP_AFTER_S = 2.0
ASK_ANOTHER_AFTER_S = 0.1  # etcd drops what it is sent during an election, and says so only seconds later
AFTER_FAILURE_S = 0.02
ASK_THE_LOG_AFTER_S = 0.25
GLIMPSE_TIMEOUT_S = 0.5
MIN_SCAN_PAGE_KEYS, SCAN_PAGE_KEYS, SCAN_PAGE_BYTES = 16, 2000, 2**21
SEARCH_AFTER_S, SEARCH_TIMEOUT_S = 0.5, 1.0
SEARCHED_NODES = 16  # at a time

# Members are started with these limits.
MAX_TXN_OPS = 2048
MAX_REQUEST_BYTES = 10 * 2**20

# Deleting this key, which never exists, takes a read through the consensus log but stores nothing.
# etcd's own linearizable reads can be stale after a pause before 3.5.28, and hang after an election on 3.4.
FENCE_KEY = b"fence"

T = TypeVar("T")


class _Behind(Unavailable):
    """Some member has yet to reach a revision that this store has seen."""


class EtcdStore:
    """Build it inside a running loop. It asks the member on the node `prefer` first.

    A call costs both ends milliseconds, and several parts of a reducer poll keys that seldom change. So
    scans that find few keys are cached for `trust_s` after any such scan has found the ledger's revision
    unchanged. Such a scan also shows that it is recent: two members of five that are cut off together would
    agree on stale values for good.

    Spare nodes take the seats of silent members by themselves, so `nodes` may mark none of the present ones.
    A store that `searches` asks all the nodes who those are, whenever a call goes unanswered.
    """

    def __init__(
        self, nodes: list[Node], tls: Tls, prefer: str = "", trust_s: float = 0, *, searches: bool = False
    ) -> None:
        self._searches, self._searched = searches, 0
        self._search: asyncio.Task[None] | None = None
        self._trust_s, self._trusted_until, self._scanned_revision = trust_s, 0.0, 0
        self._scanned: dict[tuple[bytes, bytes], list[Stored]] = {}  # by range, as of that revision
        self.give_up_after_s = GIVE_UP_AFTER_S
        self.members: list[Member] = []
        self._tls, self._prefer = tls, prefer
        self._seen_revision, self._has_most, self._page_keys = 0, True, SCAN_PAGE_KEYS
        self._closing: set[asyncio.Task[None]] = set()
        self.set_nodes(nodes)

    def set_nodes(self, nodes: list[Node]) -> None:
        self._nodes = nodes
        self._set_members(node for node in nodes if node.ledger)

    def set_tls(self, tls: Tls) -> None:
        self._tls = tls
        self._set_members([])
        self.set_nodes(self._nodes)

    def _set_members(self, nodes: Iterable[Node]) -> None:
        wanted = {node.address(node.ledger_client_port): node for node in nodes}
        kept = [member for member in self.members if wanted.pop(member.address, None)]
        for gone in set(self.members) - set(kept):
            self._closing.add(task := asyncio.create_task(gone.close()))
            task.add_done_callback(self._closing.discard)
        new = sorted(wanted.values(), key=lambda node: node.name != self._prefer)
        self.members = kept + [Member(node, self._tls) for node in new]

    async def _find_members(self) -> None:
        async def voters_known_on(node: Node) -> list[Node]:
            member = connected.get(node.address(node.ledger_client_port)) or Member(node, self._tls)
            try:
                infos = await members_known_to(member, SEARCH_TIMEOUT_S)
                return [info.node for info in infos if not info.learner]
            except Unavailable:
                return []
            finally:
                if member.address not in connected:
                    await member.close()

        # Handshakes are most of what a starved member's supervisor would do, so none is made in vain.
        connected = {member.address: member for member in self.members}
        first = self._searched if self._searched < len(self._nodes) else 0
        self._searched = first + SEARCHED_NODES
        lists = await asyncio.gather(*map(voters_known_on, self._nodes[first : self._searched]))
        known, listed = {member.address for member in self.members}, list(itertools.chain(*lists))
        if any(node.address(node.ledger_client_port) not in known for node in listed):
            self._set_members(listed)
        await asyncio.sleep(SEARCH_AFTER_S)

    async def close(self) -> None:
        if self._search:
            self._search.cancel()
            await asyncio.wait([self._search])
        await asyncio.gather(*self._closing, *map(Member.close, self.members))

    async def commit(self, txn: Txn) -> list[Stored | None]:
        if not txn.puts.keys().isdisjoint(txn.deletes):
            raise ValueError("a commit may not both write and remove a key")
        writes = [{"request_put": {"key": key, "value": value}} for key, value in txn.puts.items()]
        writes += [{"request_delete_range": {"key": key}} for key in txn.deletes]
        guards = [{"key": key, "target": "MOD", "mod_revision": at} for key, at in txn.guards.items()]
        return await self._transact(guards, writes, list(txn.guards))

    async def read(self, keys: Sequence[bytes]) -> list[Stored | None]:
        return await self._transact([], [], keys)

    async def _transact(
        self, guards: list[Any], writes: list[Any], keys: Sequence[bytes]
    ) -> list[Stored | None]:
        fence = {"request_delete_range": {"key": FENCE_KEY}}
        reads = [{"request_range": {"key": key}} for key in keys]

        def found(response: Any) -> list[Stored | None]:
            parts = response.responses[len(response.responses) - len(keys) :]
            return [next(map(_stored, part.response_range.kvs), None) for part in parts]

        request = rpc.TxnRequest(compare=guards, success=[fence, *writes, *reads], failure=reads)
        answer, revisions = await self._agreed(request, found, 0, 2)
        self._seen_revision = min(revisions)
        return answer

    async def scan(
        self, start: bytes, end: bytes, *, limit: int = 0, keys_only: bool = False
    ) -> list[Stored]:
        found: list[Stored] = []
        now, is_one_key = asyncio.get_running_loop().time(), end == start + b"\0" and not keys_only
        is_trusted = now < self._trusted_until and self._scanned_revision >= self._seen_revision
        if (is_whole := not (limit or keys_only)) and is_trusted and (start, end) in self._scanned:
            return self._scanned[start, end][:]
        while True:
            wanted = min(self._page_keys, limit - len(found)) if limit else self._page_keys
            request = rpc.RangeRequest(
                key=start, range_end=end, limit=wanted, keys_only=keys_only, serializable=True
            )
            try:
                page, revisions = await (self._recent_page(request) if self._trust_s else self._page(request))
            except _Behind:  # revisions fall if the ledger is recovered from an older log, which a read shows
                await self.read([])
                raise
            except Unavailable:  # its values may be too large to come in time
                self._page_keys = self._page_keys if is_one_key else max(MIN_SCAN_PAGE_KEYS, wanted // 4)
                raise
            if len(page) == self._page_keys and 2 * sum(len(one.value) for one in page) < SCAN_PAGE_BYTES:
                self._page_keys = min(2 * len(page), SCAN_PAGE_KEYS)
            is_few = is_whole and not found and len(page) < MIN_SCAN_PAGE_KEYS
            found += page
            if is_few:
                # A member that is behind may agree on these keys, and must not vouch for the cached ones.
                if (revision := max(revisions)) != self._scanned_revision:
                    self._scanned, self._scanned_revision = {}, revision
                self._scanned[start, end], self._trusted_until = page, now + self._trust_s
            if len(page) < wanted or len(found) == limit:
                return found
            start = found[-1].key + b"\0"

    async def _page(self, request: Any, needed: int = 2) -> tuple[list[Stored], list[int]]:
        return await self._agreed(
            request, lambda page: list(map(_stored, page.kvs)), self._seen_revision, needed
        )

    async def _recent_page(self, request: Any) -> tuple[list[Stored], list[int]]:
        """From most of its nodes, or else from two that have applied a new entry of the consensus log.

        The second way costs a sync. But a node may have yet to join, or have been given up, so the ledger can
        have a quorum without most of the nodes that are marked for it.
        """
        if (most := len(self.members) // 2 + 1) <= 2:
            return await self._page(request)

        async def after_a_read() -> tuple[list[Stored], list[int]]:
            await asyncio.sleep(ASK_THE_LOG_AFTER_S if self._has_most else 0)
            await self.read([])
            return await self._page(request)

        ways = [asyncio.create_task(way) for way in (self._page(request, most), after_a_read())]
        try:
            done, _ = await asyncio.wait(ways, return_when=asyncio.FIRST_COMPLETED)
            self._has_most = ways[0] in done and not ways[0].exception()
            if self._has_most:
                return ways[0].result()
            with suppress(Unavailable):
                return await ways[1]
            return await ways[0]
        finally:
            abandon(ways)

    async def glimpse(self, key: bytes) -> list[Stored]:
        async def ask(member: Member) -> list[Stored]:
            with suppress(Unavailable):
                answer = await member.call(rpc.RangeRequest(key=key, serializable=True), GLIMPSE_TIMEOUT_S)
                return [_stored(pair) for pair in answer.kvs if pair.mod_revision <= answer.header.revision]
            return []

        return list(itertools.chain(*await asyncio.gather(*map(ask, self.members))))

    async def voters(self) -> list[str]:
        for member in self.members:
            with suppress(Unavailable):
                infos = await members_known_to(member, GLIMPSE_TIMEOUT_S)
                return [info.node.name for info in infos if not info.learner]
        raise Unavailable("no member of the ledger answers")

    async def size_bytes(self) -> int:
        """Free pages are left out: etcd fills them before it grows its file."""
        for member in self.members:
            if status := await member.status():
                return int(status.dbSizeInUse)
        raise Unavailable("no member of the ledger answers")

    async def _agreed(
        self, request: Any, meaning: Callable[[Any], T], not_before: int, needed: int
    ) -> tuple[T, list[int]]:
        """The answer that enough members agree on, and their revisions. A sole member is trusted."""
        members, now = self.members, asyncio.get_running_loop().time
        turns, needed = itertools.cycle(members), min(needed, len(members))
        give_up_at, trouble = now() + self.give_up_after_s, "the ledger is not answering"
        is_behind, search_at = False, now() + SEARCH_AFTER_S
        asking: dict[asyncio.Task[Any], Member] = {}
        answers: list[tuple[Member, T, int]] = []

        def ask() -> None:
            nonlocal members, turns
            if self._searches and now() > search_at:
                if not self._search or self._search.done():
                    self._search = asyncio.create_task(self._find_members())
                if set(self.members) - set(members):
                    members, turns = self.members, itertools.cycle(self.members)
            member = next(turns)
            asking[asyncio.create_task(member.call(request, self.give_up_after_s))] = member

        try:
            for _ in range(needed):
                ask()
            while members and (left_s := give_up_at - now()) > 0:
                # Back off as the silence lasts, so as not to add to a slow ledger's queue.
                wait_s = min(max(ASK_ANOTHER_AFTER_S, (self.give_up_after_s - left_s) / 4), left_s)
                done, _ = await asyncio.wait(asking, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                has_failed = False
                for task in done:
                    member = asking.pop(task)
                    try:
                        response = task.result()
                        if response.header.revision < not_before:
                            is_behind = True
                            raise Unavailable(f"the ledger on {member.name} is behind")
                    except Unavailable as error:
                        trouble, has_failed = str(error), True
                        continue
                    answers.append((member, said := meaning(response), response.header.revision))
                    alike = {one: revision for one, other, revision in answers if other == said}
                    if len(alike) >= needed:
                        self.members = sorted(self.members, key=lambda one: one not in alike)
                        return said, list(alike.values())
                    if len(alike) < len({one for one, _, _ in answers}):
                        trouble = "the ledger's members give different answers"
                if not done or not asking or has_failed:
                    await asyncio.sleep(AFTER_FAILURE_S if done else 0)
                    ask()
        finally:
            abandon(asking)
        raise (_Behind if is_behind else Unavailable)(trouble)


def abandon(tasks: Iterable[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda task: task.cancelled() or task.exception())


def _stored(pair: Any) -> Stored:
    return Stored(pair.key, pair.value, pair.mod_revision)
