"""The partition map in the ledger: one checksummed value, changed by compare-and-swap."""

import zlib
from collections.abc import Callable, Iterable

import msgspec

from clippool.ledger.store import PAST_ALL, Store, Stored, Txn
from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.protocol.placement.partitions import PartitionMap

MAP_KEY = b"partitions"
_GONE = b"gone/"  # the reducers that an operator gave up while there was no map to say so in


def pack_map(partition_map: PartitionMap) -> bytes:
    """The first byte is the format. An older release refuses a later one, and so cannot claim a slot."""
    packed = zlib.compress(msgspec.msgpack.encode(partition_map), 1)  # zlib's format has a checksum
    return bytes([partition_map.known_format - 1]) + packed


def unpack_map(stored: Stored | None) -> PartitionMap | None:
    if not stored:
        return None
    if not 1 <= int.from_bytes(stored.value[:1]) < FORMAT:
        raise Unavailable("the ledger's partition map is damaged, or from a later release")
    try:
        return msgspec.msgpack.decode(zlib.decompress(stored.value[1:]), type=PartitionMap)
    except (zlib.error, msgspec.DecodeError):
        raise Unavailable("the ledger's partition map is damaged") from None


async def read_stored_map(store: Store, *, fresh: bool) -> Stored | None:
    """Unless `fresh`, it may be slightly stale."""
    return next(iter(await (store.read([MAP_KEY]) if fresh else store.scan(MAP_KEY, MAP_KEY + b"\0"))), None)


async def read_map(store: Store, *, fresh: bool = True) -> PartitionMap | None:
    return unpack_map(await read_stored_map(store, fresh=fresh))


async def swap_map(store: Store, old: Stored | None, new: PartitionMap) -> Stored | None:
    """Write `new` if the ledger still has `old`. Gives what it has afterwards."""
    return (await store.commit(Txn({MAP_KEY: old.revision if old else 0}, {MAP_KEY: pack_map(new)})))[0]


async def note_gone(store: Store, reducers: Iterable[str]) -> None:
    """Lets the others write a map without these. It does nothing once there is one."""
    await store.commit(Txn({MAP_KEY: 0}, {_GONE + name.encode(): b"" for name in reducers}))


async def read_gone(store: Store) -> list[str]:
    return [one.key.removeprefix(_GONE).decode() for one in await store.scan(_GONE, _GONE + PAST_ALL)]


async def change_map(store: Store, change: Callable[[PartitionMap], PartitionMap | None]) -> PartitionMap:
    """Apply `change` to the latest map, unless it returns None. It may be applied again if an answer is
    lost."""
    stored = await read_stored_map(store, fresh=True)
    while current := unpack_map(stored):
        if not (changed := change(current)):
            return current
        stored = await swap_map(store, stored, changed)
        if unpack_map(stored) == changed:
            return changed
    raise Unavailable("no reducer has started yet, so the cluster has no partition map")
