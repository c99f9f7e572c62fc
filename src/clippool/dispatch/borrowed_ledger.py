"""The ledger, as another reducer reaches it.

An answer needs two members. Behind a cut link to the ledger's leader, a node of three reaches only one.
"""

from collections.abc import Sequence

import msgspec

from clippool.ledger.store import Stored, Transacts, Txn
from clippool.reducer.peers import Peers


class _Call(msgspec.Struct):
    keys: Sequence[bytes] = ()
    txn: Txn | None = None


def lend_ledger(peers: Peers, store: Transacts) -> None:
    async def answer(body: bytes) -> bytes:
        call = msgspec.msgpack.decode(body, type=_Call)
        return msgspec.msgpack.encode(await (store.commit(call.txn) if call.txn else store.read(call.keys)))

    peers.handle_extension("ledger", answer)


class BorrowedLedger:
    def __init__(self, peers: Peers, lender: str) -> None:
        self._peers, self._lender = peers, lender

    async def commit(self, txn: Txn) -> list[Stored | None]:
        return await self._ask(_Call(txn=txn))

    async def read(self, keys: Sequence[bytes]) -> list[Stored | None]:
        return await self._ask(_Call(keys))

    async def _ask(self, call: _Call) -> list[Stored | None]:
        answer = await self._peers.call_extension(self._lender, "ledger", msgspec.msgpack.encode(call))
        return msgspec.msgpack.decode(answer, type=list[Stored | None])
