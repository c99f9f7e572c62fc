"""In a burst, a reducer takes jobs to pool from the siblings that have more left than it has.

A result is a pure function of its `Sealed` job, so any reducer of the same release may compute it. The lender
keeps the job in its own queue too, and so never waits for the other. See journal/3163 and 5562.
"""

from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from clippool.model.errors import Unavailable
from clippool.model.spec import key_of
from clippool.protocol.consensus.state import State
from clippool.protocol.job.outcome import Pooled, Sealed
from clippool.protocol.messages import Extension, encode
from clippool.protocol.reports.draws.sealed import shown_ages
from clippool.protocol.reports.values import NO_REPORTS, Closed, Reports
from clippool.reducer.peers import Peers

_decode_sealed = msgspec.msgpack.Decoder(Sealed).decode


class Lending:
    """`on_offer` gets a sibling that would pool some jobs, and the seconds of pooling that it has left."""

    def __init__(
        self,
        peers: Peers,
        release: str,
        on_offer: Callable[[str, float], None],
        conclude: Callable[[Sealed], Awaitable[Pooled]],
        state: State,
    ) -> None:
        self._state = state
        self._peers, self._on_offer, self._conclude = peers, on_offer, conclude
        # No other release knows these names, so none takes part.
        self._offer_name, self._pool_name = f"offer to pool {release}", f"pool {release}"
        peers.handle_extension(self._offer_name, self._take_offer)
        peers.handle_extension(self._pool_name, self._pool)

    def offer(self, left_s: float) -> None:
        peers = self._peers
        offer = Extension(self._offer_name, encode((peers.name, left_s)))
        if not peers.is_slow(peers.name):
            peers.tell_each((name, offer) for name in sorted(peers.siblings) if peers.is_live(name))

    async def _take_offer(self, body: bytes) -> bytes:
        self._on_offer(*msgspec.msgpack.decode(body))
        return b""

    async def pooled_by(self, sibling: str, sealed: Sealed, is_replica: bool) -> Closed:
        """Raises `Unavailable`. A replica of the job has its draws, unless they show the proposer's ages."""
        if is_replica and sealed.reports.draws.count and not shown_ages(sealed.reports.draws):
            lean = sealed._replace(reports=Reports())
        else:
            lean = sealed._replace(reports=replace(sealed.reports.for_folding(), uris=b""))
        body = await self._peers.call_extension(sibling, self._pool_name, encode(lean))
        return msgspec.msgpack.decode(body, type=Closed)

    async def _pool(self, body: bytes) -> bytes:
        sealed = _decode_sealed(body)
        if sealed.reports.is_empty and sealed.digest != NO_REPORTS:
            sealed = sealed._replace(reports=self._own_reports(sealed))
        if not isinstance(pooled := await self._conclude(sealed), Closed):
            raise Unavailable("its lender must pool this job, and learn of its error")
        return encode(pooled)

    def _own_reports(self, sealed: Sealed) -> Reports:
        job = self._state.jobs.get(key_of(sealed.entry.id))
        if job and job.entry and job.is_sealed and job.table.has_quick_snapshot:
            reports, digest = job.table.snapshot(self._state.names)
            if digest == sealed.digest:
                return reports
        raise Unavailable("this replica has other reports, so its lender must pool this job")
