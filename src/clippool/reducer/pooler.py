"""Pools sealed jobs, so that neither many small ones nor one heavy one holds up the event loop."""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial

from clippool.protocol.consensus.rounds import Round
from clippool.protocol.job import costs
from clippool.protocol.job.outcome import Pooled, Sealed, conclude
from clippool.protocol.reports.fold import for_folding
from clippool.reducer.lending import Lending
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import Tasks

# Pooling gets this share of the time that other work has had since the last turn, within these limits.
# A submit takes a dozen turns of the loop, and its caller repeats it if they are long. With a smaller share,
# jobs that end together queue here, which admission takes for overload. See journal/2190 and 2851.
SHARE, MIN_TURN_S, MAX_TURN_S = 1 / 2, 0.005, 0.015
MIN_LONG_S = 0.5  # longer jobs queue apart, so that the others need not wait for them
MAX_PASSED_SOURCES = 20_000
OFFER_AT_JOBS, MAX_LENT_JOBS = 4, 4  # a busy sibling answers an offer in about the time that so many take


def _weight(sealed: Sealed) -> int:
    return costs.weight_of(sealed.entry.spec, sealed.reports)


class Pooler:
    """Light jobs are pooled on the event loop. The others run off it, from a short queue and a long one."""

    def __init__(
        self, on_pooled: Callable[[int, Sealed, Pooled], None], peers: Peers, ports: Ports, tasks: Tasks
    ) -> None:
        self._lending = Lending(peers, ports.release, self._lend, self._conclude_borrowed)
        self._lent: set[int] = set()  # the keys of some that wait
        self._has_backlog = False  # since its last offer
        self._on_pooled, self._ports, self._tasks = on_pooled, ports, tasks
        self._loop, self._now = asyncio.get_running_loop(), ports.clock.now
        self._waiting: deque[tuple[float, Round, Sealed]] = deque()
        self._turn_ended_at = 0.0
        self._short, self._long = asyncio.Lock(), asyncio.Lock()

    @property
    def delay_s(self) -> float:
        return self._now() - self._waiting[0][0] if self._waiting else 0

    def add(self, asker: Round, sealed: Sealed) -> None:
        spec, reports = sealed.entry.spec, _weight(sealed)
        if costs.is_light(spec, reports):
            if not self._waiting:
                self._loop.call_soon(self._take_turn)
            self._waiting.append((self._now(), asker, sealed))
        else:
            thread = self._long if costs.pooling_s(spec, reports) > MIN_LONG_S else self._short
            self._tasks.spawn(self._pool_in(thread, asker, sealed))

    def _conclude(self, sealed: Sealed) -> Pooled:
        try:
            return conclude(sealed, self._ports.clock.wall_ns() // 10**6)
        except Exception as error:
            return error

    def _take_turn(self) -> None:
        now = self._now()
        others_s = now - max(self._waiting[0][0], self._turn_ended_at)
        until = now + min(max(SHARE * others_s, MIN_TURN_S), MAX_TURN_S)
        while self._waiting and self._now() < until:
            _, asker, sealed = self._waiting.popleft()
            self._lent.discard(asker.job.key)
            if asker.needs(sealed):
                self._on_pooled(asker.job.key, sealed, self._conclude(sealed))
        self._turn_ended_at = self._now()
        if self._waiting:
            self._loop.call_soon(self._take_turn)
        had_backlog, self._has_backlog = self._has_backlog, len(self._waiting) > OFFER_AT_JOBS
        if had_backlog and not self._has_backlog and not self._lent:
            self._lending.offer()

    def _conclude_borrowed(self, sealed: Sealed) -> Pooled:
        self._tasks.once("offering to pool", self._offer_again)
        return self._conclude(sealed)

    async def _offer_again(self) -> None:
        if not self._has_backlog:
            self._lending.offer()

    def _lend(self, sibling: str) -> None:
        """Only the last third of the queue, since other siblings may offer too."""
        own = [
            (asker, sealed)
            for _, asker, sealed in self._waiting
            if asker.job.key not in self._lent and asker.needs(sealed)
        ]
        for _ in range(min(len(own) // 3, MAX_LENT_JOBS)):
            asker, sealed = own.pop()
            self._lent.add(asker.job.key)
            self._tasks.spawn(self._pool_at(sibling, asker, sealed))

    async def _pool_at(self, sibling: str, asker: Round, sealed: Sealed) -> None:
        closed = await self._lending.pooled_by(sibling, sealed)
        if asker.needs(sealed):
            self._on_pooled(asker.job.key, sealed, closed)

    async def _lean(self, sealed: Sealed) -> Sealed:
        """Without its rollouts' uris, which take longer to pass to a process than the job takes to pool."""
        spec = sealed.entry.spec
        if len(sealed.reports.names) <= max(spec.shards, MAX_PASSED_SOURCES):
            return sealed
        return sealed._replace(reports=await self._ports.offload(partial(for_folding, spec, sealed.reports)))

    async def _pool_in(self, thread: asyncio.Lock, asker: Round, sealed: Sealed) -> None:
        async with thread:
            if asker.needs(sealed):
                spec, now_ms = sealed.entry.spec, self._ports.clock.wall_ns() // 10**6
                try:
                    work = costs.pooling_work(
                        spec, _weight(sealed), conclude, await self._lean(sealed), now_ms
                    )
                    closed: Pooled = await self._ports.offload(work)
                except Exception as error:
                    closed = error
                self._on_pooled(asker.job.key, sealed, closed)
