"""Asks a job's replicas until a quorum of one epoch agrees, or one of them knows the job's result."""

import asyncio
from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import Any

from clippool.model.errors import Unavailable
from clippool.protocol.messages import Decide, Message, Nothing, Reconcile, Watch
from clippool.protocol.placement.health import IMPATIENT_TRIES, has_lost_quorum, needed_among, succession
from clippool.protocol.placement.partitions import Placement, partition_of
from clippool.protocol.reports.values import Closed
from clippool.protocol.timing import (
    CALL_TIMEOUT_S,
    FAILURE_TIMEOUT_S,
    SLOW_TICK_S,
    TICK_S,
    backoff_s,
)
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock
from clippool.reducer.tasks import PAUSE_S, resolve, within

WATCH_AGAIN_S = 4 * SLOW_TICK_S
RECONCILE_FROM_TRY = 2
QUEUED_SHARE = 3 / 4  # of a patient call's time
LAGS_PER_TRIP = 8  # a request and its answer each wait for several turns of a loop
TRIPS_IN_TURN = 3  # the one replica that is asked then asks the others, twice
WOKEN_AT_ONCE = 500


def _wake(waiting: "list[asyncio.Future[Closed | None]]", closed: Closed) -> None:
    """Some at a time, since each then writes its answer."""
    for future in waiting[:WOKEN_AT_ONCE]:
        resolve(future, closed)
    if rest := waiting[WOKEN_AT_ONCE:]:
        asyncio.get_running_loop().call_later(PAUSE_S, _wake, rest, closed)


class Quorum:
    def __init__(self, peers: Peers, maps: Maps, clock: Clock) -> None:
        self.peers, self.maps, self.now = peers, maps, clock.now
        self._waiting: dict[int, list[asyncio.Future[Closed | None]]] = {}

    def placement(self, key: int) -> Placement:
        if not self.maps.current.version:
            raise Unavailable("this node is waiting for the partition map")
        return self.maps.current.placement_of(key)

    def in_turn(self, key: int) -> list[str]:
        """The order in which a job's replicas are offered its submit.

        The second is not the heir that will close the job, whose seal could overtake its own news of the job.
        """
        return sorted(
            succession(self.placement(key).reducers, key + 1),
            key=lambda name: (not self.peers.is_able(name, partition_of(key)), self.peers.is_slow(name)),
        )

    def unavailable(self, key: int) -> Unavailable:
        return Unavailable(f"fewer than {self.placement(key).quorum} of the job's replicas can answer now")

    async def ask(
        self,
        key: int,
        request: Callable[[int], Message],
        alike: Callable[[Any], Hashable] = type,
        *,
        by_rows: bool = False,
    ) -> Closed | list[Any]:
        """`request` makes the message for a version of the map. Answers agree if `alike` gives the same.

        If that goes `by_rows`, replicas that keep differing are told to copy each other's.
        """
        call, agreeing = Call(self, key, request), dict[Hashable, list[Any]]()
        call.reconcile.with_rows = by_rows
        while True:
            answer = await call.answer()
            if isinstance(answer, Decide) and isinstance(answer.value, Closed):
                return answer.value
            same = agreeing.setdefault((call.tries, alike(answer)), [])
            same.append(answer)
            if len(same) >= call.placement.quorum:
                return same
            call.is_split |= len(same) < call.answers

    async def wait_closed(self, key: int, wait_s: float) -> Closed | None:
        future: asyncio.Future[Closed | None] = asyncio.get_running_loop().create_future()
        waiting = self._waiting.setdefault(key, [])
        waiting.append(future)
        try:
            if len(waiting) == 1:
                self._watch([key])
            closed: Closed | None = await within(wait_s, future)
            return closed
        finally:
            waiting.remove(future)
            if not waiting and self._waiting.get(key) is waiting:
                del self._waiting[key]

    def on_result(self, key: int, closed: Closed) -> None:
        if waiting := self._waiting.pop(key, None):
            _wake(waiting[:], closed)

    def end_waits(self) -> None:
        """End every wait for a result now, as if its time were up."""
        for waiting in self._waiting.values():
            for future in waiting:
                resolve(future, None)

    def watch_again(self) -> None:
        """Renew every watch, since replicas forget their watchers, and partitions move.

        A wait ends if its job's quorum is lost, since the job may close where this reducer cannot hear.
        """
        for key, waiting in self._waiting.items():
            for future in waiting if has_lost_quorum(self.peers, self.placement(key).reducers) else ():
                resolve(future, None)
        self._watch(list(self._waiting))

    def _watch(self, keys: list[int]) -> None:
        by_reducer: dict[str, list[int]] = {}
        for key in keys:
            for reducer in self.placement(key).reducers:
                by_reducer.setdefault(reducer, []).append(key)
        for reducer, some in by_reducer.items():
            self.peers.tell(reducer, Watch(some))


class Call:
    """One request to a job's replicas, retried until its caller stops asking for answers or time is up.

    They are asked at once, or `in_turn`: the first that can vote, and the next whenever one declines or is
    silent for long. `size_s` is the time that the request takes to travel. In a surge, a live replica's
    silence is its queue, so a call that `is_patient` asks no other for a while: that would add to theirs.
    Any call is patient with replicas that say that they lag, but for a slow one that it can do without.
    """

    def __init__(
        self,
        quorum: Quorum,
        key: int,
        request: Callable[[int], Message],
        *,
        in_turn: bool = False,
        size_s: float = 0,
        is_patient: bool = False,
    ) -> None:
        self._quorum, self._peers, self._now = quorum, quorum.peers, quorum.now
        self._key, self._request, self._in_turn, self._size_s = key, request, in_turn, size_s
        self._started_at, self.tries = self._now(), 0
        self._is_patient, self._lag_s = is_patient, 0.0
        self.may_have_acted = False  # a replica that never answered may have acted on the request
        self.reconcile = Reconcile([key])
        self._try()

    def _try(self) -> None:
        self.placement, self.version = self._quorum.placement(self._key), self._quorum.maps.current.version
        self.unasked = list(reducers := self.placement.reducers)
        self.tries, self.answers = self.tries + 1, 0
        self.is_split = False  # the replicas disagree, so retry without waiting for a silent one
        lag_s = max(map(self._peers.lag_s, self._needed()))
        self.silence_s = FAILURE_TIMEOUT_S + self._size_s + 3 * lag_s
        self._patient_until = self._now() + self.tries * self.silence_s
        self._message = self._request(self.version)
        self.poll = self._peers.poll((), self._message)
        if self._in_turn:
            self.unasked = self._quorum.in_turn(self._key)
            if self._must_give_up():  # fail before sending, so that no half-accepted job is left behind
                raise self._quorum.unavailable(self._key)
        for _ in range(1 if self._in_turn else len(reducers)):
            self.poll.ask(self.unasked.pop(0), self._message)

    def _needed(self) -> Sequence[str]:
        if self.tries > IMPATIENT_TRIES:
            return self.placement.reducers
        return needed_among(self._peers, self.placement.reducers, partition_of(self._key))

    def _allowed_s(self) -> float:
        """The time for the whole call. It grows with the live replicas' queues, which are no failure."""
        live = filter(self._peers.is_live, self._needed())
        self._lag_s = max([self._lag_s, *map(self._peers.lag_s, live)])
        lags = LAGS_PER_TRIP * (TRIPS_IN_TURN if self._in_turn else 1)
        return CALL_TIMEOUT_S + 2 * self._size_s + lags * self._lag_s

    def _must_give_up(self) -> bool:
        """Even with no quorum, one replica that is still to answer may have the job's result."""
        may_answer = not self._in_turn and not all(map(self._peers.is_lost, self.poll.awaited))
        is_hopeless = not may_answer and has_lost_quorum(self._peers, self.placement.reducers)
        return is_hopeless or self._now() >= self._started_at + self._allowed_s()

    def _is_stuck(self) -> bool:
        """Whether this try is unlikely to succeed. A busy replica gets time to answer: a new try drops the
        answers to this one and adds to its queue, so short tries would never end."""
        awaited = self.poll.awaited.intersection(self._needed())
        is_busy = self._now() < self._patient_until and any(map(self._peers.is_live, awaited))
        return not self.poll.awaited or (self.is_split and not is_busy)

    def is_queued_at(self, reducers: Iterable[str]) -> bool:
        """Whether to go on waiting for them."""
        has_time = self._now() < self._started_at + QUEUED_SHARE * self._allowed_s()
        is_patient = self._is_patient or self._lag_s > FAILURE_TIMEOUT_S
        return (
            is_patient
            and has_time
            and all(self._peers.is_live(one) and not self._peers.is_slow(one) for one in reducers)
        )

    def _has_new_epoch(self) -> bool:
        return self._quorum.maps.current.epoch(self._quorum.placement(self._key)) > self.version

    async def answer(self) -> Any:
        """The next answer other than `Nothing`. Raises `Unavailable`."""
        while True:
            self.poll.until = self._started_at + self._allowed_s()
            if is_answered := await self.poll.wait(self.silence_s if self.unasked else TICK_S):
                answer = await anext(self.poll)
                if answer is not None and not isinstance(answer, Nothing):
                    self.answers += 1
                    return answer
                self.may_have_acted |= answer is None
                self.is_split |= not self._in_turn
            elif self.unasked and self.poll.awaited and self.is_queued_at(self.poll.awaited):
                continue
            if self.unasked and not self.poll.awaited and self._has_new_epoch():
                await self._try_again()  # the others would decline the old epoch's request too
            elif self.unasked:
                self.poll.ask(self.unasked.pop(0), self._message)
            elif not is_answered and (self._is_stuck() or self._must_give_up() or self._has_new_epoch()):
                await self._try_again()

    async def _try_again(self) -> None:
        if self._must_give_up():
            raise self._quorum.unavailable(self._key)
        self.may_have_acted |= bool(self.poll.awaited)
        if self.tries >= RECONCILE_FROM_TRY and not self._in_turn:
            for reducer in self.placement.reducers:
                self._peers.tell(reducer, self.reconcile)
        await asyncio.sleep(backoff_s(self.tries))
        self._try()
