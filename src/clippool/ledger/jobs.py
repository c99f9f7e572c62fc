"""Jobs in the ledger.

    open/KEY            the job's `Entry`, from acceptance until it closes
    closed/KEY          its `Closed`, written once
    accepted/           an `Index` for listing
    done/               an `Index` of the reducers that hold each closed job's reports
    reducer/NAME        rewritten at each start; the write's revision is the process's incarnation

A job closes in one transaction that is guarded by the revision of its entry. So only one result is ever
stored, and none that was sealed by replicas which have since been restarted or replaced.
"""

from collections.abc import Container
from datetime import datetime
from functools import lru_cache

from msgspec.structs import replace

from clippool.ledger.index import ACCEPTED, DONE
from clippool.ledger.records import Closed, Entry, Slot
from clippool.ledger.store import PAST_ALL, Store, Stored, Txn
from clippool.ledger.values import dump, load

OPEN, CLOSED = b"open/", b"closed/"  # each is followed by the job's key, as 16 hex digits

Standing = Entry | Closed | None


def _open(key: int) -> bytes:
    return b"%b%016x" % (OPEN, key)


def _closed(key: int) -> bytes:
    return b"%b%016x" % (CLOSED, key)


def _accepted(key: int, accepted_ms: int) -> dict[bytes, bytes]:
    return {ACCEPTED.key(accepted_ms, key): b""}


def _done(key: int, closed: Closed) -> dict[bytes, bytes]:
    return {DONE.key(closed.closed_ms, key): dump(closed.reducers)}


@lru_cache(maxsize=4096)
def sealed_by(value: bytes) -> tuple[str, ...]:
    """The reducers in an entry of `DONE`."""
    return load(value, tuple[str, ...])


def index_entries(key: int, closed: Closed) -> dict[bytes, bytes]:
    """What accepting and closing this job wrote to the indexes."""
    accepted_ms = round(datetime.fromisoformat(closed.job.accepted_at).timestamp() * 1000)
    return _accepted(key, accepted_ms) | _done(key, closed)


def _standing(stored: list[Stored | None]) -> Standing:
    entry, closed = stored
    if closed:
        return replace(load(closed.value, Closed), revision=closed.revision)
    return replace(load(entry.value, Entry), revision=entry.revision) if entry else None


class JobLedger:
    """Each write returns the job as it stands afterwards, whoever's write won."""

    def __init__(self, store: Store) -> None:
        self.store = store

    async def look_up(self, key: int) -> Standing:
        return _standing(await self.store.read([_open(key), _closed(key)]))

    async def accept(self, key: int, entry: Entry) -> Standing:
        puts = {_open(key): dump(entry), **_accepted(key, entry.accepted_ms)}
        return await self._write(key, 0, puts)

    async def change(self, key: int, changed: Entry) -> Standing:
        """Store `changed`, unless the job has moved on from `changed.revision`."""
        return await self._write(key, changed.revision, {_open(key): dump(changed)})

    async def vacate(self, key: int, reducers: Container[str]) -> None:
        """Give up these reducers' disks for this job. One that comes back catches up as if it were empty."""
        standing = await self.look_up(key)
        while isinstance(standing, Entry):
            held = [
                slot.reducer for slot in standing.slots if slot.reducer in reducers and not slot.is_vacant
            ]
            if not held:
                return
            standing = await self.change(key, standing.with_slot(held[0], Slot(held[0], 0, blank=True)))

    async def close(self, key: int, entry: Entry, closed: Closed) -> Standing:
        puts = {_closed(key): dump(closed), **_done(key, closed)}
        return await self._write(key, entry.revision, puts, _open(key))

    async def _write(self, key: int, revision: int, puts: dict[bytes, bytes], *deletes: bytes) -> Standing:
        return _standing(await self.store.commit(Txn({_open(key): revision, _closed(key): 0}, puts, deletes)))

    async def open_revisions(self) -> dict[int, int]:
        """A hint at the open jobs, to be confirmed with `look_up`."""
        found = await self.store.scan(OPEN, OPEN + PAST_ALL, keys_only=True)
        return {int(stored.key[len(OPEN) :], 16): stored.revision for stored in found}

    async def new_incarnation(self, reducer: str, nonce: int) -> int:
        """A number higher than that of any earlier start of this reducer."""
        key, value, revision = b"reducer/" + reducer.encode(), dump(nonce), 0
        while True:
            [stored] = await self.store.commit(Txn({key: revision}, {key: value}))
            if stored and stored.value == value:
                return stored.revision
            revision = stored.revision if stored else 0
