"""The migration's progress. It is stored where release 0.3 looks for open jobs, in a format that 0.3
refuses.

So from the first write on, an old reducer exits with "needs a later release" before it touches its files.
"""

from collections.abc import Callable
from typing import Literal

import msgspec

from clippool.ledger.store import Store, Stored, Txn
from clippool.migration.ledger import OPEN, job_key
from clippool.model.errors import Unavailable
from clippool.storage.folder import either_copy, twice

KEY = job_key(OPEN, 0)
FORMAT = b"\x02"


class MigrationState(msgspec.Struct, frozen=True):
    stage: Literal["copying", "verified", "freed"]
    # One cut-off for all reducers, so that replicas agree on which reports have expired.
    expired_before_ms: int = 0
    verified_by: list[str] = []  # the reducers that have read their own copy back


def _unpacked(stored: Stored | None) -> MigrationState | None:
    if not stored:
        return None
    if not (data := either_copy(stored.value[len(FORMAT) :])):
        raise Unavailable(f"a sound copy of the ledger's key {KEY.decode()}")
    return msgspec.msgpack.decode(data, type=MigrationState)


async def change_state(
    store: Store, change: Callable[[MigrationState | None], MigrationState | None]
) -> MigrationState | None:
    """Apply `change` until it returns None or changes nothing. Returns the state."""
    [stored] = await store.read([KEY])
    while (changed := change(state := _unpacked(stored))) and changed != state:
        value = FORMAT + twice(msgspec.msgpack.encode(changed))
        [stored] = await store.commit(Txn({KEY: stored.revision if stored else 0}, {KEY: value}))
    return state
