"""`Store` on a dict, so that the ledger's rules can be applied to a backup's copy of its keys."""

from collections.abc import Mapping, Sequence

from clippool.ledger.store import Stored, Txn


class MemoryStore:
    def __init__(self, values: Mapping[bytes, bytes]) -> None:
        self._revision = 1
        self._stored = {key: Stored(key, value, self._revision) for key, value in values.items()}

    async def commit(self, txn: Txn) -> list[Stored | None]:
        found = await self.read(list(txn.guards))
        if [one.revision if one else 0 for one in found] == list(txn.guards.values()):
            self._revision += 1
            self._stored |= {key: Stored(key, value, self._revision) for key, value in txn.puts.items()}
            for key in txn.deletes:
                self._stored.pop(key, None)
        return await self.read(list(txn.guards))

    async def read(self, keys: Sequence[bytes]) -> list[Stored | None]:
        return list(map(self._stored.get, keys))

    async def scan(
        self, start: bytes, end: bytes, *, limit: int = 0, keys_only: bool = False
    ) -> list[Stored]:
        return sorted(one for key, one in self._stored.items() if start <= key < end)[: limit or None]

    async def glimpse(self, key: bytes) -> list[Stored]:
        return list(filter(None, await self.read([key])))

    async def voters(self) -> list[str]:
        return []

    async def size_bytes(self) -> int:
        return sum(len(one.key) + len(one.value) for one in self._stored.values())
