"""Pools sealed jobs, so that neither many small ones nor one heavy one holds up the event loop."""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial

from clippool.protocol.consensus.rounds import Round
from clippool.protocol.consensus.state import State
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
# A busy sibling answers an offer in about so much time, and lends about so much work.
OFFER_AT_S, MAX_LENT_S, MAX_JOBS = 0.02, 0.01, 4
MAX_LENT_BYTES = 8 * 2**20  # of one job, which is copied and encoded in one step


_Waiting = tuple[float, Round, Sealed]  # with when it came


def _weight(sealed: Sealed) -> int:
    return costs.weight_of(sealed.entry.spec, sealed.reports)


def _jobs_in(queue: deque[_Waiting], time_s: float) -> int:
    """How many jobs like its last take that long, from one up to `MAX_JOBS`."""
    each_s = costs.pooling_s((last := queue[-1][2]).entry.spec, _weight(last)) if queue else time_s
    return min(max(int(time_s / each_s), 1), MAX_JOBS)


def _may_lend(sealed: Sealed) -> bool:
    return sealed.reports.size_bytes <= MAX_LENT_BYTES


def _lean(sealed: Sealed) -> Sealed:
    """Without its rollouts' uris, which take longer to pass to a process than the job takes to pool."""
    spec, reports = sealed.entry.spec, sealed.reports.for_folding()
    has_many_sources = len(reports.names) > max(spec.shards, MAX_PASSED_SOURCES)
    return sealed._replace(reports=for_folding(spec, reports) if has_many_sources else reports)


class Pooler:
    """Light jobs are pooled on the event loop. The others run off it, from a short queue and a long one."""

    def __init__(
        self,
        on_pooled: Callable[[int, Sealed, Pooled], None],
        peers: Peers,
        ports: Ports,
        tasks: Tasks,
        state: State,
    ) -> None:
        self._lending = Lending(peers, ports.release, self._lend, self._conclude_borrowed, state)
        self._lent: set[int] = set()  # the keys of some that wait
        self._has_backlog = False  # since its last offer
        self._borrowed = 0  # short jobs that it has yet to pool
        self._on_pooled, self._ports, self._tasks = on_pooled, ports, tasks
        self._loop, self._now = asyncio.get_running_loop(), ports.clock.now
        self._waiting, self._short = deque[_Waiting](), deque[_Waiting]()
        self._turn_ended_at = 0.0
        self._short_thread, self._long_thread = asyncio.Lock(), asyncio.Lock()

    @property
    def delay_s(self) -> float:
        return self._now() - self._waiting[0][0] if self._waiting else 0

    def add(self, asker: Round, sealed: Sealed) -> None:
        spec, reports = sealed.entry.spec, _weight(sealed)
        if costs.is_light(spec, reports):
            if not self._waiting:
                self._loop.call_soon(self._take_turn)
            self._waiting.append((self._now(), asker, sealed))
        elif costs.pooling_s(spec, reports) > MIN_LONG_S:
            self._tasks.spawn(self._pool_long(asker, sealed))
        else:
            self._short.append((self._now(), asker, sealed))
            self._tasks.spawn(self._pool_short())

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
        self._offer_if_running_out()

    async def _pool_short(self) -> None:
        async with self._short_thread:
            _, asker, sealed = self._short.popleft()
            self._lent.discard(asker.job.key)
            self._offer_if_running_out()
            if asker.needs(sealed):
                self._on_pooled(asker.job.key, sealed, await self._conclude_beside(sealed))

    async def _pool_long(self, asker: Round, sealed: Sealed) -> None:
        async with self._long_thread:
            if asker.needs(sealed):
                self._on_pooled(asker.job.key, sealed, await self._conclude_beside(sealed))

    async def _conclude_beside(self, sealed: Sealed) -> Pooled:
        spec, now_ms = sealed.entry.spec, self._ports.clock.wall_ns() // 10**6
        try:
            work = costs.pooling_work(spec, _weight(sealed), conclude, sealed, now_ms)
            if isinstance(work, costs.Heavy):
                work = costs.Heavy(conclude, await self._ports.offload(partial(_lean, sealed)), now_ms)
            return await self._ports.offload(work)
        except Exception as error:
            return error

    # Lending

    def _offer_if_running_out(self) -> None:
        has_backlog = any(len(one) > _jobs_in(one, OFFER_AT_S) for one in (self._waiting, self._short))
        had_backlog, self._has_backlog = self._has_backlog, has_backlog or bool(self._lent)
        if had_backlog and not self._has_backlog:
            self._lending.offer()

    async def _conclude_borrowed(self, sealed: Sealed) -> Pooled:
        if costs.is_light(sealed.entry.spec, _weight(sealed)):
            self._tasks.once("offering to pool", self._offer_again)
            return self._conclude(sealed)
        self._borrowed += 1
        try:
            async with self._short_thread:
                if self._borrowed == 1:
                    self._tasks.once("offering to pool", self._offer_again)
                return await self._conclude_beside(sealed)
        finally:
            self._borrowed -= 1

    async def _offer_again(self) -> None:
        if not self._has_backlog:
            self._lending.offer()

    def _lend(self, sibling: str) -> None:
        """Only the last third of a queue, since other siblings may offer too."""
        for queue in self._waiting, self._short:
            own = [
                (asker, sealed)
                for _, asker, sealed in queue
                if asker.job.key not in self._lent and asker.needs(sealed) and _may_lend(sealed)
            ]
            for _ in range(min(len(own) // 3, _jobs_in(queue, MAX_LENT_S))):
                asker, sealed = own.pop()
                self._lent.add(asker.job.key)
                self._tasks.spawn(self._pool_at(sibling, asker, sealed))

    async def _pool_at(self, sibling: str, asker: Round, sealed: Sealed) -> None:
        closed = await self._lending.pooled_by(sibling, sealed, sibling in asker.placement.reducers)
        if asker.needs(sealed):
            self._on_pooled(asker.job.key, sealed, closed)
