"""What reducers need of a replicated key-value store. `etcd.EtcdStore` is the real one.

Every call raises `Unavailable` when no quorum answers in time. A transaction that raised may still commit,
and one may be sent several times, so each is guarded and callers judge it by what is stored afterwards.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

MEMBERSHIP_KEY = b"membership"  # holds `model.cluster.Membership` as JSON
PAST_ALL = b"\xff"  # after a prefix, it ends the range of that prefix's keys
MAX_SCAN_AGE_S = 0.9  # a reducer's store may answer a scan from its cache for this long


class Stored(NamedTuple):
    key: bytes
    value: bytes
    revision: int  # of the last write to this key


class Txn(NamedTuple):
    """If each key of `guards` is at that revision (0: absent), write `puts` and remove `deletes`."""

    guards: Mapping[bytes, int]
    puts: Mapping[bytes, bytes]
    deletes: Sequence[bytes] = ()


class Transacts(Protocol):
    async def commit(self, txn: Txn) -> list[Stored | None]:
        """What each key of `txn.guards` holds after the transaction, whether or not the guards held."""

    async def read(self, keys: Sequence[bytes]) -> list[Stored | None]:
        """A few keys at one instant. Never stale, even after a pause: it goes through the consensus log."""


class Store(Transacts, Protocol):
    async def scan(
        self, start: bytes, end: bytes, *, limit: int = 0, keys_only: bool = False
    ) -> list[Stored]:
        """The keys from `start` up to but not including `end`, ascending.

        It may be slightly stale, but is never older than this store's last `read` or `commit`.
        """

    async def glimpse(self, key: bytes) -> list[Stored]:
        """What each member that answers holds. It needs no quorum, so any may be stale or damaged."""

    async def voters(self) -> list[str]:
        """The nodes whose members vote, as the first member that answers has them."""

    async def size_bytes(self) -> int:
        """How much of its quota the store uses."""
