"""The names of the workers that an operator has drained, under one key."""

import msgspec

from clippool.ledger.store import Store, Stored, Txn
from clippool.model.errors import TooLarge
from clippool.model.presence import Presence

DRAINED = b"scheduling/drained"
MAX_DRAINED, KEPT_NONCES = 2_000, 64


class Drained(msgspec.Struct, frozen=True):
    names: frozenset[str] = frozenset()
    nonces: list[str] = []  # of the latest changes, so that a try that was held up cannot undo a later one


def _unpack(stored: Stored | None) -> Drained:
    return msgspec.json.decode(stored.value, type=Drained) if stored else Drained()


async def read_drained(store: Store, *, is_fresh: bool) -> frozenset[str]:
    found = await (store.read([DRAINED]) if is_fresh else store.scan(DRAINED, DRAINED + b"\0"))
    return _unpack(found[0] if found else None).names


async def change_drained(store: Store, name: str, is_drained: bool, nonce: str, presence: Presence) -> None:
    (stored,) = await store.read([DRAINED])
    while nonce not in (old := _unpack(stored)).nonces:
        names = old.names | {name} if is_drained else old.names - {name}
        if len(names) > MAX_DRAINED:
            raise TooLarge(f"{MAX_DRAINED:,} workers are drained; undrain those that are gone first")
        await presence.confirm()
        record = msgspec.json.encode(Drained(names, [*old.nonces, nonce][-KEPT_NONCES:]))
        (stored,) = await store.commit(Txn({DRAINED: stored.revision if stored else 0}, {DRAINED: record}))
