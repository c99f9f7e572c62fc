"""A worker's home is whichever reducer it calls. That passes each part of the call to whoever decides it."""

import math
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from statistics import median_low

from msgspec.structs import replace

from clippool.scheduler import letters
from clippool.scheduler.heartbeats import Heartbeats
from clippool.scheduler.identities import id_of
from clippool.scheduler.jobs.hearing import RESEND_S
from clippool.scheduler.letters import CALL_S, Beat, LotGrant, LotOrder, Post, Told, ToldReplays, Want
from clippool.scheduler.lots import LOT_S, SAMPLE_S, WAIT_S, Stock
from clippool.scheduler.messages import FIRST_REPLAY, LEASE_S, Profile
from clippool.scheduler.tickets import order_for
from clippool.wire.work import MAX_BEAT_S, MAX_POLL_S, Order, Take, Tell

BEATS_S_PER_WORKER, MAX_BEATS_S = 0.005, 0.5  # how long signs of life wait, to go to the matcher together
GAPS_KEPT_S = 2 * MAX_BEAT_S
FORGET_S = 60.0
LATE_S, LATE_FACTOR = 0.6, 4  # a host is late if it takes this long, and so many times as long as most

Answer = Callable[[list[Order] | None], None]  # None if this reducer is cut off
_Question = Told | Want | LotOrder | LotGrant


@dataclass(slots=True)
class _Guest:
    beat: Beat
    heard_at: float = -math.inf
    told_at: float = 0  # when its latest `Tell` came
    known_for_s: float = 0  # up to `GAPS_KEPT_S`
    quiet_s: float = 0
    pokes: list[Order] = field(default_factory=list)
    is_too_fast: bool | None = None
    number: int = 0  # of its latest request for work
    unheard_since: dict[str, float] = field(default_factory=dict)  # as in a `Beat`

    def hear(self, round_trip_s: float, now: float) -> None:
        gap_s, self.heard_at = now - self.heard_at, now
        if 0 < gap_s < LEASE_S:
            self.known_for_s = min(self.known_for_s + gap_s, GAPS_KEPT_S)
            quiet_s = max(gap_s - round_trip_s**2 / gap_s, 0) / 2
            self.quiet_s += (quiet_s - self.quiet_s) * min(gap_s / self.known_for_s, 1)


@dataclass(slots=True)
class _Call:
    answer: Answer
    began_at: float = 0  # of a `Tell`
    awaited: int = 0
    orders: list[Order] = field(default_factory=list)
    starts: list[Order] = field(default_factory=list)
    want: Want | None = None  # if it may wait for lots again, should a host refuse some
    on_answer: Callable[[bool], None] = lambda _has_starts: None


@dataclass(slots=True)
class _Part:
    call: _Call
    letter: _Question
    reducer: str | None  # None for a `Want` that waits for lots
    ends_at: float


class Home:
    """It keeps nothing that matters, so a worker may call another reducer at any time."""

    def __init__(self, post: Post, first_call: int = 0) -> None:
        self._post, self._calls = post, first_call
        self._guests: OrderedDict[str, _Guest] = OrderedDict()  # the longest silent first
        self._unreported: dict[str, _Guest] = {}
        self._parts: dict[int, _Part] = {}
        self._beats_at = self._sweep_at = -math.inf
        self._grace_s, self._heartbeats = 0.0, Heartbeats()
        self._stocks = defaultdict[tuple[str | None, str | None], Stock](Stock)  # by version and team
        self._unusual: frozenset[str] | None = None  # as in the `View`
        self._sample_at = -math.inf
        self._took_s: dict[str | None, float] = {}  # by host: to answer the latest news

    @property
    def is_idle(self) -> bool:
        return not (self._parts or self._unreported)

    def tell(self, tell: Tell, answer: Answer, now: float) -> None:
        """Its tickets must have been checked. `answer` is called once."""
        info, wants, call = tell.worker, tell.wants or 0, _Call(answer, now)
        id = id_of(info.name, info.team)
        beat = Beat(info, max(tell.free, wants), tell.round_trip_s, 0, tell.leaving, 0, tell.clock_s)
        guest = self._greet(id, beat, now)
        guest.told_at = now
        if tell.clock_s:
            self._heartbeats.hear(id)
            call.on_answer = partial(self._heartbeats.note_answer, id, True, tell.free < info.slots)
        if guest.pokes and tell.clock_s:  # the answer to an express message is ignored
            told = {news.ticket for news in tell.news}  # their hosts will give newer orders
            call.orders, guest.pokes = [order for order in guest.pokes if order.ticket not in told], []
        if tell.news or tell.fragments or tell.lacks:
            self._pass_on(call, tell, now + CALL_S + self._grace_s)
        self._unreported[id] = guest
        if wants or tell.leaving:
            want = Want(0, guest.beat, tell.number, 0 if tell.leaving else wants, False)
            self._want(call, id, guest, want, now)
        if not call.awaited:
            call.on_answer(False)
            answer(call.orders)

    def _want(self, call: _Call, id: str, guest: _Guest, want: Want, now: float) -> None:
        info, is_repeat, guest.number = want.beat.worker, want.number <= guest.number, want.number
        is_ordinary = self._unusual is not None and id not in self._unusual and info.can_be_quiet
        if is_ordinary and want.slots and not is_repeat:
            if now >= self._sample_at:
                self._sample_at = now + SAMPLE_S
            elif now >= self._stocks[info.task_version, info.team].opens_at:
                self._unreported[id], call.want = guest, want
                self._wait_for_lots(call, want, now)
                return
        self._unreported.pop(id, None)
        self._ask(call, self._post.matcher(), want, now + self._patience_s(want))

    def _patience_s(self, want: Want) -> float:
        return MAX_POLL_S + CALL_S / 2 if want.may_wait else CALL_S + self._grace_s

    def take(self, take: Take, answer: Answer, now: float) -> int:
        """`answer` gets one start, none, or questions. Returns a number for `withdraw`."""
        id = id_of(take.worker.name, take.worker.team)
        beat = Beat(take.worker, 1, 0, 0)
        if (known := self._guests.get(id)) and known.beat.worker.run_id == take.worker.run_id:
            beat.round_trip_s, beat.clock_s = known.beat.round_trip_s, known.beat.clock_s
            beat.since_tell_s = now - known.told_at
        guest = self._greet(id, beat, now)
        call = _Call(answer, on_answer=partial(self._heartbeats.note_answer, id, False, False))
        if take.takes_questions and (questions := [order for order in guest.pokes if order.asks]):
            # An idle worker sends no `Tell`, whose answer could carry them.
            guest.pokes, self._unreported[id] = [order for order in guest.pokes if not order.asks], guest
            answer(questions)
            return -1
        self._want(call, id, guest, want := Want(0, guest.beat, take.number, 1, True), now)
        return want.call

    def withdraw(self, number: int) -> None:
        if part := self._parts.pop(number, None):
            self._forget(number)
            self._post.send(part.reducer, letters.Withdrawn(number))

    def _greet(self, id: str, beat: Beat, now: float) -> _Guest:
        if guest := self._guests.get(id):
            self._guests.move_to_end(id)
        else:
            guest = self._guests[id] = _Guest(beat)
        if now - guest.heard_at > LEASE_S or guest.beat.worker.run_id != beat.worker.run_id:
            self._beats_at, guest.unheard_since = now, {}
        guest.hear(beat.round_trip_s, now)
        guest.beat, beat.quiet_s, beat.unheard_since = beat, guest.quiet_s, dict(guest.unheard_since)
        return guest

    def _pass_on(self, call: _Call, tell: Tell | Told, ends_at: float) -> None:
        host_of, by_host = self._post.host_of, dict[str | None, Told]()

        def told_to(host: str | None) -> Told:
            return by_host.get(host) or by_host.setdefault(
                host, Told(0, tell.worker, [], [], tell.clock_s, tell.round_trip_s)
            )

        replays = []
        for news in tell.news:
            if news.attempt < FIRST_REPLAY:
                told_to(host_of(news.job)).news.append(news)
            else:
                replays.append(news)
        for fragment in tell.fragments:
            told_to(host_of(fragment.job)).fragments.append(fragment)
        for denied in tell.lacks:
            told_to(host_of(denied.job)).lacks.append(denied)
        for host, told in by_host.items():
            if told.news or told.fragments:
                self._ask(call, host, told, ends_at)
            else:  # a denial gets no order, so a slow host need not hold up the call
                self._post.send(host, told)
        if replays:
            self._ask(call, self._post.matcher(), ToldReplays(0, tell.worker, replays, []), ends_at)

    def _ask(self, call: _Call, reducer: str | None, letter: _Question, ends_at: float) -> None:
        self._calls += 1
        if isinstance(letter, LotGrant):
            letter.grant = self._calls
        else:
            letter.call = self._calls
        call.awaited += 1
        self._parts[self._calls] = _Part(call, letter, reducer, ends_at)
        if reducer:
            self._post.send(reducer, letter)

    def receive(self, letter: letters.ToHome | letters.View, now: float) -> None:
        if isinstance(letter, letters.Orders):
            if part := self._parts.pop(letter.call, None):
                self._note_delivery(part, is_answered=True)
                self._add_orders(part, letter.orders, now)
                self._settle(part.call)
        elif isinstance(letter, letters.Work):
            if part := self._parts.pop(letter.call, None):
                self._note_work(part, letter, now)
                for one in letter.assignments:
                    start = replace(one, params=letters.unwrap_params(one.params))
                    part.call.starts.append(Order(one.job, one.shard, one.attempt, one.beat_s, start))
                self._settle(part.call)
        elif isinstance(letter, letters.Pokes):
            for worker, order in letter.pokes:
                if guest := self._guests.get(worker):
                    guest.pokes.append(order)
        else:
            self._grace_s = min(letter.lease_s - LEASE_S, CALL_S)
            self._note_unusual(letter.unusual, now)

    def _note_delivery(self, part: _Part, *, is_answered: bool) -> None:
        """A host that may lack a worker's news must not take its heartbeats to mean that its draws run on."""
        if not (part.reducer and isinstance(told := part.letter, Told) and told.clock_s):
            return
        guest = self._guests.get(id_of(told.worker.name, told.worker.team))
        if guest and is_answered:
            guest.unheard_since.pop(part.reducer, None)
        elif guest:
            guest.unheard_since.setdefault(part.reducer, told.clock_s)

    def _add_orders(self, part: _Part, orders: list[Order], now: float) -> None:
        """A call is answered as a whole. So its worker is told which jobs would hold up its others."""
        self._took_s[part.reducer] = took_s = now - part.call.began_at
        if took_s > LATE_S:
            others = [each for host, each in self._took_s.items() if host != part.reducer]
            if others and took_s > LATE_FACTOR * median_low(others):
                orders = [replace(order, is_late=True) for order in orders]
        part.call.orders += orders

    def _note_work(self, part: _Part, work: letters.Work, now: float) -> None:
        letter = part.letter
        if isinstance(letter, LotOrder):
            stock = self._stocks[kind := (letter.version, letter.team)]
            stock.add(work.lots or [], now)
            self._fill(kind, now)
            if work.lots is None:
                self._close_stock(stock, now + LOT_S, now)
        elif isinstance(letter, Want):
            if guest := self._guests.get(id_of(letter.beat.worker.name, letter.beat.worker.team)):
                guest.is_too_fast = work.is_too_fast
        elif isinstance(letter, LotGrant) and (refused := letter.slots - len(work.assignments)):
            info, call = letter.worker.info, part.call
            self._stocks[info.task_version, info.team].drop(letter.job)
            if (want := call.want) and not want.may_wait and self._unusual is not None:
                call.want = None
                self._wait_for_lots(call, replace(want, slots=refused), now)

    # Lots

    def _wait_for_lots(self, call: _Call, want: Want, now: float) -> None:
        want.number = 0  # it may reach the matcher in parts, and those are no repeats
        self._ask(call, None, want, now + (MAX_POLL_S - RESEND_S if want.may_wait else WAIT_S))
        self._stocks[kind := (want.beat.worker.task_version, want.beat.worker.team)].wait(want, now)
        self._fill(kind, now)

    def _fill(self, kind: tuple[str | None, str | None], now: float) -> None:
        """Grant the lots in stock to the requests that wait, and order more."""
        stock = self._stocks[kind]
        for want, lot, slots in stock.serve(now):
            call, info = self._parts[want.call].call, want.beat.worker
            guest = self._guests.get(id := id_of(info.name, info.team))
            profile = Profile(id, info, 1, guest.is_too_fast if guest else None)
            grant = LotGrant(0, lot.job, profile, slots, lot.fleet, lot.keeps_last)
            self._ask(call, self._post.host_of(lot.job), grant, now + letters.GRANT_S)
            if not want.slots:
                self._settle(self._parts.pop(want.call).call)
        if self._unusual is not None and (slots := stock.order(now)):
            self._ask(_Call(lambda _: None), self._post.matcher(), LotOrder(0, *kind, slots), now + CALL_S)

    def _forget(self, number: int) -> None:
        for stock in self._stocks.values():
            stock.forget(number)

    def _note_unusual(self, unusual: list[str] | None, now: float) -> None:
        self._unusual = None if unusual is None else frozenset(unusual)
        for stock in self._stocks.values() if unusual is None else ():
            self._close_stock(stock, now, now)

    def _close_stock(self, stock: Stock, until: float, now: float) -> None:
        """Its waiting requests go to the matcher."""
        for want in stock.close(until):
            part = self._parts[want.call]
            part.reducer, part.ends_at = self._post.matcher(), now + self._patience_s(want)
            self._post.send(part.reducer, want)

    # Answers and time

    def _settle(self, call: _Call) -> None:
        call.awaited -= 1
        if not call.awaited:
            call.on_answer(bool(call.starts))
            call.answer(call.orders + call.starts if call.starts or self._post.matcher() else None)

    def _give_up(self, number: int, now: float) -> None:
        """News that gets no order counts as saved, so the worker is told to send it again."""
        part = self._parts.pop(number)
        if isinstance(part.letter, Told):
            self._note_delivery(part, is_answered=False)
            self._add_orders(part, [order_for(news, RESEND_S) for news in part.letter.news], now)
        elif isinstance(part.letter, LotOrder):
            self._stocks[part.letter.version, part.letter.team].add([], -math.inf)
        elif not part.reducer:
            self._forget(number)
        self._settle(part.call)

    def reroute(self, now: float) -> None:
        """The places have changed. A call that goes on from here arrives sooner than its worker's retry."""
        post = self._post
        self._note_unusual(None, now)
        for number, part in list(self._parts.items()):
            letter = part.letter
            if not post.matcher() or isinstance(letter, LotOrder):
                self._give_up(number, now)
                continue
            if isinstance(letter, LotGrant):
                if part.reducer != post.host_of(letter.job):
                    self._give_up(number, now)
                continue
            if isinstance(letter, Want | ToldReplays):
                if part.reducer != post.matcher():
                    part.reducer = post.matcher()
                    post.send(part.reducer, letter)
                continue
            jobs = [one.job for one in letter.news] + [one.job for one in letter.fragments]
            if any(post.host_of(job) != part.reducer for job in jobs):
                del self._parts[number]
                self._pass_on(part.call, letter, part.ends_at)
                self._settle(part.call)
        self._unreported |= {id: one for id, one in self._guests.items() if now - one.heard_at < LEASE_S}
        self._beats_at = now

    def tick(self, now: float) -> None:
        self._heartbeats.tick(self._grace_s, now)
        for kind in self._stocks if self._unusual is not None else ():
            self._fill(kind, now)
        if now < self._sweep_at:
            return
        self._sweep_at = now + RESEND_S
        for number in [number for number, part in self._parts.items() if now > part.ends_at]:
            self._give_up(number, now)
        while self._guests and now - next(iter(self._guests.values())).heard_at > FORGET_S:
            self._guests.popitem(last=False)

    def flush(self, now: float) -> None:
        if (self._unreported or self._heartbeats.missed) and now >= self._beats_at:
            beats = [replace(one.beat, ago_s=now - one.heard_at) for one in self._unreported.values()]
            self._post.send(self._post.matcher(), letters.Beats(beats, list(self._heartbeats.missed)))
            self._unreported, self._heartbeats.missed = {}, {}
            self._beats_at = now + min(BEATS_S_PER_WORKER * len(self._guests), MAX_BEATS_S)
