"""Finds a ledger member whose database is corrupt, by comparing it with the others'."""

from clippool.ledger import admin
from clippool.ledger.membership import UNCHECKED, pack_membership, unpack_membership
from clippool.ledger.store import MEMBERSHIP_KEY, PAST_ALL, Store, Stored, Txn
from clippool.model.cluster import Node, Tls

PAGE_KEYS, PAGES_A_ROUND = 2_000, 5  # etcd counts every later key of a range for each page
PAGE_TIMEOUT_S = 10
_AFTER_AMENDMENTS = b"amended0"  # the keys from here on are few, and matter to every job


class Scrub:
    """Each round goes on where the last one stopped, so a large ledger costs no more, and is seen whole."""

    def __init__(self) -> None:
        self._ranges = (_AFTER_AMENDMENTS, PAST_ALL * 2), (b"\0", _AFTER_AMENDMENTS)
        self._next = {end: first for first, end in self._ranges}

    async def differs_from_the_rest(self, node: Node, voters: list[Node], tls: Tls) -> bool:
        """Raises `Unavailable` unless two other members agree. A page that changes meanwhile is skipped."""
        others = [voter for voter in voters if voter.name != node.name]
        if len(others) < 2:
            return False
        async with admin.connect(others, tls) as rest, admin.connect([node], tls) as own:
            rest.give_up_after_s = own.give_up_after_s = PAGE_TIMEOUT_S
            for first, end in self._ranges:
                for _ in range(PAGES_A_ROUND):
                    before, mine, after = [
                        await _page(one, self._next[end], end) for one in (rest, own, rest)
                    ]
                    if before == after != mine:
                        return True
                    if before == after:
                        await _add_checksum(rest, mine)
                    self._next[end] = after[-1].key + b"\0" if len(after) == PAGE_KEYS else first
                    if self._next[end] == first:
                        break
        return False


async def _page(store: Store, start: bytes, end: bytes) -> list[Stored]:
    await store.read([])
    return await store.scan(start, end, limit=PAGE_KEYS)


async def _add_checksum(store: Store, contents: list[Stored]) -> None:
    for key, value, revision in contents:
        if key == MEMBERSHIP_KEY and value.startswith(UNCHECKED):
            await store.commit(Txn({key: revision}, {key: pack_membership(unpack_membership(value))}))
