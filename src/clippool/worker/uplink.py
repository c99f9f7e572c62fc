"""What a worker has yet to tell one task's scheduler, and when. It does no I/O."""

import heapq
import itertools
import math
from collections import OrderedDict
from collections.abc import Iterator

from clippool.wire.work import (
    EVERY_SHARD,
    MAX_BEAT_S,
    Assignment,
    AttemptRef,
    Fragment,
    Mailbox,
    News,
    Order,
    Tell,
    WorkerInfo,
)
from clippool.worker.attempt import Attempt, room_for_news

RESEND_S = 0.25
GATHER_S = 0.005  # news waits this long, so that a request for work can carry it
EARLY_S = 0.2  # a message also carries the news that would be due this soon
REGROUP_S = 2.0
HELD_UP_S = 0.03  # a `Tell` that takes longer may be waiting for a busy host
MAX_ROUND_TRIP_S = 60.0
MAX_NEWS, MAX_DRAWS, MAX_FRAGMENT_BYTES = 1024, 4096, 2**19  # in one message
MAX_EXPRESS = 32
APART_S, MAX_APART = 10.0, 16  # how long a late order sets its job apart, and such messages in flight
DROPPED_PER_SLOT = 64  # unfinished attempts that are remembered

Told = list[tuple[Attempt, News]]


class Uplink:
    """At most one `Tell` is in flight, so news arrives in order, and a busy scheduler gets larger batches.

    Its answer waits for the slowest of its jobs' hosts, and another job's result may be waiting for a score.
    So a copy of that score goes ahead, in an *express* `Tell`, whose answer is ignored.

    The news of a job whose host is late goes *apart*, in a `Tell` that nothing waits for. It is not held back
    for an earlier one, or the worker's heartbeats would vouch for draws that have ended.
    """

    def __init__(self, info: WorkerInfo) -> None:
        self.info = info
        self.numbers = itertools.count(1)  # of its requests for work
        self.attempts: dict[int, Attempt] = {}  # all but the dropped
        self.busy_slots = 0
        self.has_work = True  # as far as is known. If not, a `Take` waits for some
        self.take_at = -math.inf  # the earliest time for a `Take`, or inf while one is in flight
        self.group = ParityGroup()
        self.told: Told | None = None  # in the `Tell` that is in flight
        self.unanswered_since = math.inf
        self.express: Tell | None = None  # in flight
        self.apart: list[tuple[Tell, Told]] = []  # in flight
        self._apart_until: dict[str, float] = {}  # by job
        self._held_up: list[Attempt] = []  # that have ended since `told` was sent
        self._by_key: dict[tuple[str, int, int], list[Attempt]] = {}
        self._due: list[tuple[float, int]] = []  # a heap of (due_at, id), with stale entries
        self._lazy: list[tuple[float, int]] = []  # and another, of news that waits for a message to carry it
        self._dropped: OrderedDict[str, None] = OrderedDict()  # tickets of attempts that ended unfinished
        self._lacks: dict[AttemptRef, None] = {}  # for the next `Tell`. If that is lost, it is asked again
        self._denied: set[str] = set()  # tickets that the `Take` in flight must not start
        self._fragments: list[Fragment] = []
        self._fragment_bytes = 0
        self._beat_at, self._quiet_until = math.inf, -math.inf
        self._round_trip_s = 0.0

    def may_start(self, given: Assignment) -> bool:
        """Two runs of one attempt would race, and the quicker outcome would count."""
        return not self._has(given) and given.ticket not in self._denied

    def deny_if_lacking(self, asked: AttemptRef, now: float) -> None:
        """Only a request from before the question can bring the assignment, and only a `Take` is open."""
        if not self._has(asked) and asked.ticket not in self._dropped:
            self._lacks[asked] = None
            if self.take_at == math.inf:
                self._denied.add(asked.ticket)
            self.beat_by(now)

    def _has(self, given: Assignment | AttemptRef) -> bool:
        namesakes = self._by_key.get((given.job, given.shard, given.attempt), ())
        return any(each.given.ticket == given.ticket for each in namesakes)

    def add(self, attempt: Attempt) -> None:
        self.attempts[attempt.id] = attempt
        self._by_key.setdefault(attempt.key, []).append(attempt)
        if attempt.given.parity:
            self.group.attempts[attempt.id] = attempt

    def remove(self, attempt: Attempt) -> None:
        del self.attempts[attempt.id]
        if attempt.drawn < attempt.end:
            self._dropped[attempt.given.ticket] = None
            if len(self._dropped) > DROPPED_PER_SLOT * self.info.slots:
                self._dropped.popitem(last=False)
        self.group.attempts.pop(attempt.id, None)
        self._by_key[attempt.key].remove(attempt)
        if not self._by_key[attempt.key]:
            del self._by_key[attempt.key]

    def tell_by(self, attempt: Attempt, at: float) -> None:
        if at < attempt.due_at:
            attempt.due_at = at
            heapq.heappush(self._lazy if attempt.lazy_s else self._due, (at, attempt.id))

    def tell_now(self, attempt: Attempt, now: float) -> None:
        self.tell_by(attempt, now)
        self.beat_by(now)

    def beat_by(self, at: float) -> None:
        self._beat_at = min(self._beat_at, at)

    def pass_on(self, fragment: Fragment, now: float) -> None:
        """Carry another worker's piece. One that does not fit is dropped, since its worker repeats it."""
        if len(self._fragments) < MAX_NEWS and self._fragment_bytes < MAX_FRAGMENT_BYTES:
            self._fragments.append(fragment)
            self._fragment_bytes += len(fragment.piece)
            self.beat_by(now + GATHER_S)

    def _next_due(self, heap: list[tuple[float, int]]) -> float:
        while heap:
            at, id = heap[0]
            if id in self.attempts and self.attempts[id].due_at == at:
                return at
            heapq.heappop(heap)
        return math.inf

    @property
    def tell_at(self) -> float:
        if self.told is not None:
            return math.inf
        return max(min(self._next_due(self._due), self._beat_at), self._quiet_until)

    def note_end(self, attempt: Attempt, now: float) -> None:
        self.tell_by(attempt, now + GATHER_S)
        if self.told is None or attempt.lazy_s or attempt.outcome.error or attempt.given.parity:
            return
        if self.told and all(news.job != attempt.given.job for _, news in self.told):
            self._held_up.append(attempt)

    @property
    def express_at(self) -> float:
        return self.unanswered_since + HELD_UP_S if self._held_up and not self.express else math.inf

    def tell_express(self, now: float, is_leaving: bool) -> Tell:
        """It has no clock, since that would speak for the news that it may overtake."""
        held_up, self._held_up = self._held_up[:MAX_EXPRESS], []
        news = [each.news(now, each.have, MAX_DRAWS // MAX_EXPRESS) for each in held_up]
        self.express = Tell(self.info, news, [], is_leaving, 0, round_trip_s=self._round_trip_by(now))
        return self.express

    def _round_trip_by(self, now: float) -> float:
        return round(min(max(self._round_trip_s, now - self.unanswered_since), MAX_ROUND_TRIP_S), 3)

    def note_take(self, now: float) -> None:
        """A `Take` shows that an idle worker lives, as a heartbeat would."""
        self.take_at = math.inf
        self._denied.clear()
        if not (self.attempts or self._fragments or self._lacks):
            self._beat_at = now + 2 * MAX_BEAT_S + RESEND_S

    def tell(self, now: float, wants: int, free: int, is_leaving: bool) -> list[Tell]:
        """The message, and then any that goes apart."""
        self.told, room = [], MAX_DRAWS
        for heap in self._due, self._lazy:
            while self._next_due(heap) <= now + EARLY_S and len(self.told) < MAX_NEWS and room > 0:
                attempt = self.attempts[heapq.heappop(heap)[1]]
                attempt.due_at, attempt.told_at = math.inf, now
                self.told.append((attempt, news := attempt.news(now, attempt.have, room)))
                room -= room_for_news(news)
        fragments, self._fragments, self._fragment_bytes = self._fragments, [], 0
        self._beat_at = now + MAX_BEAT_S * (1 if self.attempts or wants else 2)
        lacks = list(itertools.islice(self._lacks, MAX_NEWS))
        for each in lacks:
            del self._lacks[each]
        if self._lacks or self._next_due(self._lazy) <= now:  # this message is full
            self._beat_at = now
        self.unanswered_since = min(self.unanswered_since, now)
        number = next(self.numbers) if wants else 0
        late, round_trip_s = [] if is_leaving else self._take_late(now), self._round_trip_by(now)
        told, clock_s = [news for _, news in self.told], round(now, 4)
        tells = [
            Tell(self.info, told, fragments, is_leaving, wants, number, free, round_trip_s, clock_s, lacks)
        ]
        if late:
            told = [news for _, news in late]
            tells.append(Tell(self.info, told, [], False, 0, 0, free, round_trip_s, clock_s))
            self.apart.append((tells[-1], late))
        return tells

    def _take_late(self, now: float) -> Told:
        """Out of `told`, if there is another job that they would hold up."""
        self._apart_until = jobs = {job: until for job, until in self._apart_until.items() if now < until}
        if not jobs or len(self.apart) >= MAX_APART or all(job in jobs for job, _, _ in self._by_key):
            return []
        told = self.told or []
        self.told = [each for each in told if each[1].job not in jobs]
        return [each for each in told if each[1].job in jobs]

    def told_in(self, tell: Tell) -> Told:
        """Of a message that is in flight. An attempt may have been dropped by the answer to another."""
        told = next((told for each, told in self.apart if each is tell), self.told or [])
        return [each for each in told if each[0].id in self.attempts]

    def is_apart(self, tell: Tell) -> bool:
        return any(each is tell for each, _ in self.apart)

    def _end_flight(self, tell: Tell) -> Told:
        told = self.told_in(tell)
        if self.is_apart(tell):
            self.apart = [each for each in self.apart if each[0] is not tell]
        else:
            self.told, self._held_up = None, []
        return told

    def unanswered(self, tell: Tell, now: float) -> None:
        if not self.is_apart(tell):
            self._quiet_until = now + RESEND_S
        for attempt, _ in self._end_flight(tell):
            self.tell_now(attempt, now + RESEND_S)

    def answered(
        self, tell: Tell, orders: list[Order], now: float
    ) -> Iterator[tuple[Attempt, News | None, Order | None]]:
        """Each attempt that was told of or has an order, with that news and that order."""
        if not self.is_apart(tell):
            self._round_trip_s, self.unanswered_since = now - self.unanswered_since, math.inf
        told = dict(self._end_flight(tell))
        self._apart_until |= {order.job: now + APART_S for order in orders if order.is_late}
        order_of: dict[Attempt, Order] = {}
        for order in orders:
            # After a redo, attempts' numbers repeat. The order for the newer one then has its ticket.
            namesakes = self._by_key.get((order.job, order.shard, order.attempt), [])
            for attempt in namesakes:
                if order.ticket == attempt.given.ticket:
                    order_of[attempt] = order
                elif order.ticket is None and (attempt in told or len(namesakes) == 1):
                    order_of.setdefault(attempt, order)
        for attempt in told | order_of:
            yield attempt, told.get(attempt), order_of.get(attempt)
        if jobs := {order.job for order in orders if order.shard == EVERY_SHARD}:
            for attempt in self.attempts.values():
                if attempt.given.job in jobs:
                    self.tell_now(attempt, now)

    @property
    def share_at(self) -> float:
        """When to send news through the parity peers. They are used only while the scheduler is silent."""
        if not (self.group.attempts and self.group.peers):
            return math.inf
        return max(self.unanswered_since, self.group.shared_at) + RESEND_S


class ParityGroup:
    """The peers that carry the news of a task's `parity` jobs. They come and go, so the list is refreshed."""

    MAX_DRAWS = 48  # in one message, so that a piece fits a datagram

    def __init__(self) -> None:
        self.attempts: dict[int, Attempt] = {}
        self.peers: list[Mailbox] = []
        self.shared_at = self._ask_at = -math.inf
        self._wait_s = RESEND_S

    @property
    def ask_at(self) -> float:
        return self._ask_at if self.attempts else math.inf

    def note_asked(self) -> None:
        self._ask_at = math.inf

    def answered(self, peers: list[Mailbox], now: float) -> None:
        """Too small a group is refreshed sooner, with back-off: the fleet may be starting, or just small."""
        has_changed, self.peers = len(peers) != len(self.peers), peers
        self._wait_s = RESEND_S if has_changed else min(2 * self._wait_s, REGROUP_S)
        wanted = max((sum(each.given.parity or ()) - 1 for each in self.attempts.values()), default=0)
        self._ask_at = now + (self._wait_s if len(peers) < wanted else REGROUP_S)

    def news(self, now: float) -> Iterator[tuple[News, tuple[int, int]]]:
        """The news that is due, each with its code's K and M.

        Nothing confirms a piece. So each heartbeat starts again from the last draw that the scheduler has.
        """
        self.shared_at = now
        for attempt in self.attempts.values():
            if attempt.share_at <= now and attempt.given.parity:
                start = max(attempt.shared, attempt.have)
                news = attempt.news(now, start, self.MAX_DRAWS)
                yield news, attempt.given.parity
                if start + len(news.draws) < attempt.drawn:
                    attempt.shared = start + len(news.draws)
                else:
                    attempt.shared, attempt.share_at = attempt.given.first, now + MAX_BEAT_S - RESEND_S
