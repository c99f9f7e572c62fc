"""Pools sealed jobs, so that neither many small ones nor one heavy one holds up the event loop."""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import chain
from operator import itemgetter

from clippool.model.errors import Unavailable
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
PAUSED_PASSES, MAX_PAUSE_S = 6, 0.003  # of the loop, between two turns
MIN_LONG_S = 0.5  # longer jobs queue apart, so that the others need not wait for them
MIN_CROWD = 4  # with more sealed jobs, a thread that pools keeps to the loop's core. See journal/5820
MAX_PASSED_SOURCES = 20_000
# A reducer offers at most this often, and only while so many of its siblings' jobs are sealed.
OFFER_EVERY_S, MIN_OTHERS = 0.005, 2
OFFER_EVERY_SHARE = 1 / 8  # of the work that it had left at its last offer, if that is longer
MAX_LENT_S, MAX_JOBS = 0.005, 4  # for one offer
# A sibling that owes so much gets no more. As a burst begins, it may only have yet to seal its own jobs.
MAX_OWED_S = 0.03
MIN_LEAD = 1.5  # times the borrower's work. Where all are equally far behind, loans would only add to it
# A loan is overdue after so many times its work, and this long for the loans and turns that are ahead of it.
LOAN_TIMES, LOAN_QUEUE_S = 6, 0.25
MAX_LENT_BYTES = 8 * 2**20  # of one job, which is copied and encoded in one step
# A plain job of draws takes nearly as long to send as to pool, so only its other replicas borrow it.
SENDING_S_PER_BYTE, MAX_SENDING_SHARE = 2e-9, 1 / 3


@dataclass(eq=False)
class _Waiting:
    since: float
    asker: Round
    sealed: Sealed
    work_s: float

    @property
    def key(self) -> int:
        return self.asker.job.key

    @property
    def is_needed(self) -> bool:
        return self.asker.needs(self.sealed)

    @cached_property
    def _size_bytes(self) -> int:
        return self.sealed.reports.size_bytes

    def is_held_by(self, sibling: str) -> bool:
        return sibling in self.asker.placement.reducers

    def may_go_to(self, sibling: str) -> bool:
        is_worth_sending = self._size_bytes * SENDING_S_PER_BYTE <= MAX_SENDING_SHARE * self.work_s
        return self._size_bytes <= MAX_LENT_BYTES and (is_worth_sending or self.is_held_by(sibling))


def _weight(sealed: Sealed) -> int:
    return costs.weight_of(sealed.entry.spec, sealed.reports)


def _pooling_s(sealed: Sealed) -> float:
    return costs.pooling_s(sealed.entry.spec, _weight(sealed))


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
        count_unsealed: Callable[[], int] = int,
    ) -> None:
        self._lending = Lending(peers, ports.release, self._on_offer, self._conclude_borrowed, state)
        self._peers, self._state, self._count_unsealed = peers, state, count_unsealed
        self._lent: dict[int, float] = {}  # of some that wait, by key: when the loan is overdue
        self._offers: dict[str, float] = {}  # that it has yet to answer
        self._next_offer_at = -math.inf
        self._owed_s = defaultdict[str, float](
            float
        )  # by sibling: the loans that its offers may not count yet
        self._beside: list[float] = []  # the work of each short job that it has begun or borrowed
        self._on_pooled, self._ports, self._tasks = on_pooled, ports, tasks
        self._loop, self._now = asyncio.get_running_loop(), ports.clock.now
        self._waiting, self._short = deque[_Waiting](), deque[_Waiting]()
        self._turn_ended_at = 0.0
        self._short_thread, self._long_thread = asyncio.Lock(), asyncio.Lock()
        self._own_turn = asyncio.Lock()  # its own short jobs queue here, so that a borrowed one passes them

    @property
    def delay_s(self) -> float:
        return self._now() - self._waiting[0].since if self._waiting else 0

    def add(self, asker: Round, sealed: Sealed) -> None:
        waiting = _Waiting(self._now(), asker, sealed, _pooling_s(sealed))
        if waiting.work_s <= costs.MAX_LIGHT_S:
            if not self._waiting:
                self._loop.call_soon(self._take_turn)
            self._waiting.append(waiting)
        elif waiting.work_s > MIN_LONG_S:
            self._tasks.spawn(self._pool_long(asker, sealed))
        else:
            self._short.append(waiting)
            self._tasks.spawn(self._pool_short())

    def _conclude(self, sealed: Sealed) -> Pooled:
        self._peers.flush()  # or the last job's result might wait for this one's pooling
        try:
            return conclude(sealed, self._ports.clock.wall_ns() // 10**6)
        except Exception as error:
            return error

    def _next_of(self, queue: deque[_Waiting]) -> _Waiting:
        """One that it has lent goes last, unless the loan is overdue."""
        now, lent = self._now(), self._lent
        one = next((one for one in queue if lent.get(one.key, now) <= now), queue[0])
        queue.remove(one)
        lent.pop(one.key, None)
        return one

    def _take_turn(self) -> None:
        now = self._now()
        others_s = now - max(self._waiting[0].since, self._turn_ended_at)
        until = now + min(max(SHARE * others_s, MIN_TURN_S), MAX_TURN_S)
        while self._waiting and self._now() < until:
            if (one := self._next_of(self._waiting)).is_needed:
                self._on_pooled(one.key, one.sealed, self._conclude(one.sealed))
        self._turn_ended_at = self._now()
        if self._waiting:
            self._loop.call_soon(self._pause, PAUSED_PASSES)

    def _pause(self, passes: int) -> None:
        """A call takes several passes of the loop, and would otherwise wait for a job's pooling in each."""
        if passes and self._now() < self._turn_ended_at + MAX_PAUSE_S:
            self._loop.call_soon(self._pause, passes - 1)
        else:
            self._take_turn()

    async def _pool_short(self) -> None:
        async with self._own_turn, self._short_thread:
            if (one := self._next_of(self._short)).is_needed:
                with self._counting(one.work_s):
                    self._on_pooled(one.key, one.sealed, await self._conclude_beside(one.sealed))

    @contextmanager
    def _counting(self, work_s: float) -> Iterator[None]:
        self._beside.append(work_s)
        try:
            yield
        finally:
            self._beside.remove(work_s)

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
            elif len(self._state.burst) > MIN_CROWD:
                work = costs.Crowded(work)
            return await self._ports.offload(work)
        except Exception as error:
            return error

    # Lending

    def _own(self) -> list[_Waiting]:
        """Those that wait, and that it has not lent."""
        waiting = chain(self._waiting, self._short)
        return [one for one in waiting if one.key not in self._lent and one.is_needed]

    def _left_s(self, own: list[_Waiting]) -> float:
        """The jobs that wait to be sealed are taken to be like these."""
        unsealed_s = self._count_unsealed() * own[-1].work_s if own else 0
        return sum(one.work_s for one in own) + sum(self._beside) + unsealed_s

    def offer_if_others_wait(self) -> None:
        others = len(self._state.burst) - len(self._waiting) - len(self._short) - len(self._beside)
        if others >= MIN_OTHERS and self._now() > self._next_offer_at:
            left_s = self._left_s(self._own())
            self._next_offer_at = self._now() + max(OFFER_EVERY_S, OFFER_EVERY_SHARE * left_s)
            self._lending.offer(left_s)

    async def _conclude_borrowed(self, sealed: Sealed) -> Pooled:
        try:
            if (work_s := _pooling_s(sealed)) <= costs.MAX_LIGHT_S:
                return self._conclude(sealed)
            with self._counting(work_s):
                async with self._short_thread:
                    return await self._conclude_beside(sealed)
        finally:
            self._loop.call_soon(self.offer_if_others_wait)

    def _on_offer(self, sibling: str, left_s: float) -> None:
        """A sibling's latest offer replaces any that came while this loop was busy."""
        if not self._offers:
            self._loop.call_soon(self._lend)
        self._offers[sibling] = left_s

    def _lend(self) -> None:
        """To the idlest first, for as long as that brings the later of their two ends sooner."""
        offers, self._offers, own = self._offers, {}, self._own()
        left_s = self._left_s(own)
        for sibling, their_s in sorted(offers.items(), key=itemgetter(1)):
            spare = [one for one in own[1:] if one.key not in self._lent and one.may_go_to(sibling)]
            spare.sort(key=lambda one: one.is_held_by(sibling))  # those need not travel
            lent_s, their_s = 0.0, their_s + self._owed_s[sibling]
            for _ in range(min(len(spare), MAX_JOBS) if self._owed_s[sibling] < MAX_OWED_S else 0):
                work_s = spare[-1].work_s
                if lent_s >= MAX_LENT_S or left_s <= MIN_LEAD * (their_s + lent_s) + 1.5 * work_s:
                    break
                one, left_s, lent_s = spare.pop(), left_s - work_s, lent_s + work_s
                self._lent[one.key] = self._now() + LOAN_TIMES * work_s + LOAN_QUEUE_S
                self._owed_s[sibling] += work_s
                self._tasks.spawn(self._pool_at(sibling, one))

    async def _pool_at(self, sibling: str, one: _Waiting) -> None:
        try:
            closed = await self._lending.pooled_by(sibling, one.sealed, one.is_held_by(sibling))
        except Unavailable:
            if one.key in self._lent:
                self._lent[one.key] = -math.inf
            return
        finally:
            self._owed_s[sibling] -= one.work_s
        if one.is_needed:
            self._on_pooled(one.key, one.sealed, closed)
