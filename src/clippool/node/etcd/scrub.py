"""Finds a ledger member whose database is corrupt, by comparing it with the others'."""

from clippool.ledger import admin
from clippool.ledger.membership import UNCHECKED, pack_membership, unpack_membership
from clippool.ledger.store import MEMBERSHIP_KEY, PAST_ALL, Store, Stored, Txn
from clippool.model.cluster import Node, Tls

PAGE_KEYS = 1_000


async def differs_from_the_rest(node: Node, voters: list[Node], tls: Tls) -> bool:
    """Raises `Unavailable` unless two other members agree. A page that changes meanwhile is skipped."""
    others = [voter for voter in voters if voter.name != node.name]
    if len(others) < 2:
        return False
    async with admin.connect(others, tls) as rest, admin.connect([node], tls) as own:
        start = b"\0"
        while True:
            before, mine, after = [await _page(store, start) for store in (rest, own, rest)]
            if before == after != mine:
                return True
            if before == after:
                await _add_checksum(rest, mine)
            if len(after) < PAGE_KEYS:
                return False
            start = after[-1].key + b"\0"


async def _page(store: Store, start: bytes) -> list[Stored]:
    await store.read([])
    return await store.scan(start, PAST_ALL * 2, limit=PAGE_KEYS)


async def _add_checksum(store: Store, contents: list[Stored]) -> None:
    for key, value, revision in contents:
        if key == MEMBERSHIP_KEY and value.startswith(UNCHECKED):
            await store.commit(Txn({key: revision}, {key: pack_membership(unpack_membership(value))}))
