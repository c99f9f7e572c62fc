"""In a burst, a reducer that is running out of jobs to pool takes some from its siblings.

A result is a pure function of its `Sealed` job, so any reducer of the same release may compute it. The lender
keeps the job in its own queue too, and so never waits for the other. See journal/3163.
"""

from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from clippool.model.errors import Unavailable
from clippool.protocol.job.outcome import Pooled, Sealed
from clippool.protocol.messages import Extension, encode
from clippool.protocol.reports.values import Closed
from clippool.reducer.peers import Peers

_decode_sealed = msgspec.msgpack.Decoder(Sealed).decode


class Lending:
    """`on_offer` gets a sibling that would pool some jobs."""

    def __init__(
        self,
        peers: Peers,
        release: str,
        on_offer: Callable[[str], None],
        conclude: Callable[[Sealed], Awaitable[Pooled]],
    ) -> None:
        self._peers, self._on_offer, self._conclude = peers, on_offer, conclude
        # No other release knows these names, so none takes part.
        self._offer_name, self._pool_name = f"offer to pool {release}", f"pool {release}"
        peers.handle_extension(self._offer_name, self._take_offer)
        peers.handle_extension(self._pool_name, self._pool)

    def offer(self) -> None:
        peers = self._peers
        offer = Extension(self._offer_name, peers.name.encode())
        if not peers.is_slow(peers.name):
            peers.tell_each((name, offer) for name in sorted(peers.siblings) if peers.is_live(name))

    async def _take_offer(self, body: bytes) -> bytes:
        self._on_offer(body.decode())
        return b""

    async def pooled_by(self, sibling: str, sealed: Sealed) -> Closed:
        """Raises `Unavailable`."""
        lean = sealed._replace(reports=replace(sealed.reports.for_folding(), uris=b""))
        body = await self._peers.call_extension(sibling, self._pool_name, encode(lean))
        return msgspec.msgpack.decode(body, type=Closed)

    async def _pool(self, body: bytes) -> bytes:
        if not isinstance(pooled := await self._conclude(_decode_sealed(body)), Closed):
            raise Unavailable("its lender must pool this job, and learn of its error")
        return encode(pooled)
