"""Named limits, as the ledger holds them. A removed one keeps its record, so no restore revives it."""

import msgspec

from clippool.ledger.store import PAST_ALL, Store, Stored, Txn
from clippool.model.named_limits import Limit
from clippool.model.presence import Presence

LIMITS = b"scheduling/limits/"  # followed by the limit's name
KEPT_NONCES = 16


class _Record(msgspec.Struct, frozen=True):
    max_running: int | None = None  # like `per_s`, it is None once the limit is removed
    at_ms: int = 0
    nonces: list[str] = []  # of the latest changes, so that a try that was held up cannot undo a later one
    per_s: float | None = None

    def limit(self, name: str) -> Limit | None:
        return None if self.max_running is self.per_s is None else Limit(name, self.max_running, self.per_s)


_decode = msgspec.json.Decoder(_Record).decode


def _unpack(stored: Stored | None) -> _Record:
    return _decode(stored.value) if stored else _Record()


async def _replace(store: Store, key: bytes, stored: Stored | None, record: _Record) -> Stored | None:
    guards = {key: stored.revision if stored else 0}
    return (await store.commit(Txn(guards, {key: msgspec.json.encode(record)})))[0]


async def read_limits(store: Store, *, is_fresh: bool = True) -> dict[str, Limit | None]:
    """Each limit that has ever been set, with None if it has been removed."""
    if is_fresh:
        await store.read([])  # no scan is older than this
    found = await store.scan(LIMITS, LIMITS + PAST_ALL)
    return {(name := one.key[len(LIMITS) :].decode()): _unpack(one).limit(name) for one in found}


async def change_limit(
    store: Store,
    name: str,
    max_running: int | None,
    at_ms: int,
    nonce: str,
    presence: Presence,
    per_s: float | None = None,
) -> None:
    (stored,) = await store.read([key := LIMITS + name.encode()])
    while nonce not in (old := _unpack(stored)).nonces:
        await presence.confirm()
        record = _Record(max_running, max(at_ms, old.at_ms + 1), [*old.nonces, nonce][-KEPT_NONCES:], per_s)
        stored = await _replace(store, key, stored, record)


async def restore_limit(store: Store, key: bytes, value: bytes) -> None:
    """Keeps the later of the stored record and a backup's."""
    saved, (stored,) = _decode(value), await store.read([key])
    while _unpack(stored).at_ms < saved.at_ms:
        stored = await _replace(store, key, stored, saved)
