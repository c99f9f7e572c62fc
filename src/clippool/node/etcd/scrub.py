"""Finds a ledger member whose database is corrupt, by comparing it with the others'."""

from clippool.ledger import admin
from clippool.ledger.membership import UNCHECKED, pack_membership, unpack_membership
from clippool.ledger.store import MEMBERSHIP_KEY, PAST_ALL, Store, Stored, Txn
from clippool.model.cluster import Node, Tls

MAX_KEYS = 5_000  # far more than a ledger has, but for an older release's jobs before they are migrated


async def differs_from_the_rest(node: Node, voters: list[Node], tls: Tls) -> bool:
    """Raises `Unavailable` unless two other members agree, and the ledger did not change meanwhile."""
    others = [voter for voter in voters if voter.name != node.name]
    if len(others) < 2:
        return False
    async with admin.connect(others, tls) as rest, admin.connect([node], tls) as own:
        before, mine, after = [await _contents(store) for store in (rest, own, rest)]
        if before == mine == after:
            await _add_checksum(rest, mine)
        return before == after != mine


async def _contents(store: Store) -> list[Stored]:
    await store.read([])
    return await store.scan(b"\0", PAST_ALL * 2, limit=MAX_KEYS)


async def _add_checksum(store: Store, contents: list[Stored]) -> None:
    for key, value, revision in contents:
        if key == MEMBERSHIP_KEY and value.startswith(UNCHECKED):
            await store.commit(Txn({key: revision}, {key: pack_membership(unpack_membership(value))}))
