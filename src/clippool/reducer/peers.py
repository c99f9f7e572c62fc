"""Calls between reducers, and who is alive.

An envelope is (number, the sender's map version, message). A positive number asks for an answer, which
carries its negative.
"""

import asyncio
import logging
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Sequence
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.protocol.consensus.shared_clock import SharedClock
from clippool.protocol.messages import (
    Extension,
    GetMap,
    Heartbeat,
    Message,
    Nothing,
    WithBlob,
    decode_envelope,
    encode,
)
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import OLDEST_PEER_FORMAT
from clippool.protocol.timing import CALL_TIMEOUT_S, FAILURE_TIMEOUT_S, SLOW_TICK_S, TICK_S
from clippool.reducer.links import Links
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import Tasks, resolve, within

MAX_BEATS_PER_SLOW_TICK = 48  # to reducers that are not siblings, unless the heartbeat has changed
HEARD_WITHIN_S = 8  # of this process's start, if a peer runs at all
RETURNS_WITHIN_S = 20  # a peer that has run since then, and has crashed
FORGET_CALL_AFTER_S = 30 * CALL_TIMEOUT_S
MAX_ARRIVING_S = 10 * FORGET_CALL_AFTER_S  # the longest that a call waits on a slow link
# Clients are asked to wait so many lags before they ping or move, or pings would outnumber batches.
PATIENCE_LAGS, MAX_PATIENCE_S = 8, 0.5

Reply = Callable[[Any], None]
Handler = Callable[[str, Any, Reply], None]

logger = logging.getLogger(__name__)


def _ignore(_: Message) -> None:
    pass


def _not_yet(_sender: str, _message: Message, reply: Reply) -> None:
    """The handler for any message while this process is starting."""
    reply(Nothing())


class Peers:
    """Siblings are the reducers that share a partition with this one. They exchange heartbeats more often,
    so their failures are noticed sooner."""

    def __init__(self, name: str, ports: Ports, tasks: Tasks, on_change: Callable[[str], None]) -> None:
        self.name, self._release = name, ports.release
        self.nodes: Sequence[Node] = ()
        self.everyone: list[str] = []
        self.siblings: set[str] = set()
        self.version = self.known_format = 0
        self.links = Links()
        self.patience_s = 0.0  # that this reducer asks of its clients
        self.pins, self.leads_share = dict[str, tuple[int, str]](), 0.0  # for its heartbeats
        self.heartbeats: dict[str, Heartbeat] = {name: Heartbeat(format=FORMAT)}
        self.on_newer_map: Callable[[str], None] = lambda sender: None
        # For large proposals. `unwrap` calls back with the whole message, or with None if it cannot get that.
        self.wrap: Callable[[Message], Message] = lambda message: message
        self.unwrap: Callable[[str, WithBlob, Reply], None] = lambda sender, message, then: then(None)
        self.on_heartbeat: Callable[[str, Heartbeat], None] = lambda sender, heartbeat: None
        self.clock = SharedClock(ports.clock.now, ports.clock.wall_ns())
        self._on_change = on_change  # gets a reducer that came, went, or votes in other partitions
        self._network, self._now, self._tasks = ports.network, ports.clock.now, tasks
        self._heard_at: dict[str, float] = {}
        self._beat_at: dict[str, float] = {}  # when its last heartbeat came
        self._live_at: dict[str, float] = {}
        self._arriving: dict[
            str, tuple[int, float]
        ] = {}  # the bytes of a part of a frame, and when it last grew
        self._watched_since: dict[str, float] = {}
        self._versions: dict[str, int] = {}  # of the map, in each reducer's last frame
        self._heard, self._live = {name}, {name}
        self._slow: set[str] = set()
        self._hung_up: set[str] = set()  # since they were last live
        self._slow_beats = 0
        self._told_everyone: object = None
        self._abstains: dict[str, int] = {}
        self._handlers: dict[type, Handler] = {Heartbeat: self._on_heartbeat}
        self._extensions: dict[str, Callable[[bytes], Awaitable[bytes]]] = {}
        self._calls: dict[int, tuple[str, Reply, float]] = {}
        self._number = ports.random.getrandbits(62) + 1  # so that an answer to an earlier run matches nothing
        self.answer(Extension, self._on_extension)
        self._network.listen(self._on_frame, self._on_lost)

    def set_nodes(self, nodes: Sequence[Node]) -> None:
        self.nodes, self.everyone = nodes, list(reducers_of(nodes))
        for reducer in self.everyone:
            self._live_at.setdefault(reducer, self._now())
        self._network.set_nodes(nodes)
        self._tasks.stir()

    def set_siblings(self, siblings: set[str]) -> None:
        self._watched_since |= dict.fromkeys(siblings - self.siblings, self._now())
        self.siblings = siblings

    # Calls

    def handle(self, kind: type, handler: Handler) -> None:
        self._handlers[kind] = handler

    def answer(self, kind: type, handler: Callable[[str, Any], Coroutine[Any, Any, Message | None]]) -> None:
        async def run(sender: str, message: Message, reply: Reply) -> None:
            try:
                reply(await handler(sender, message) or Nothing())
            except Unavailable:
                reply(Nothing())

        self.handle(kind, lambda *args: self._tasks.spawn(run(*args)))

    def _frame(self, number: int, message: Message) -> bytes:
        return encode((number, self.version, self.wrap(message)))

    def tell(self, reducer: str, message: Message) -> None:
        if reducer == self.name:
            self._handlers.get(type(message), _not_yet)(reducer, message, _ignore)
        else:
            self._network.send(reducer, self._frame(0, message))

    def flush(self) -> None:
        """Send now what would go at the end of this pass of the loop."""
        self._network.flush()

    def tell_each(self, letters: Iterable[tuple[str, Message]]) -> None:
        """A message that goes to several reducers in a row is encoded once."""
        encoded, frame = None, b""
        for reducer, message in letters:
            if reducer == self.name:
                self.tell(reducer, message)
                continue
            if message is not encoded:
                encoded, frame = message, self._frame(0, message)
            self._network.send(reducer, frame)

    def ask(self, reducer: str, message: Message, reply: Reply) -> None:
        """`reply` is called once, with None if no answer will come."""
        if reducer == self.name:
            self._dispatch(reducer, reply, self.wrap(message))
            return
        self._number += 1
        if self._network.send(reducer, self._frame(self._number, message)):
            self._calls[self._number] = reducer, reply, self._now()
        else:
            reply(None)

    async def call(self, reducer: str, message: Message, timeout_s: float = CALL_TIMEOUT_S) -> Any:
        """The answer, or None."""
        future = asyncio.get_running_loop().create_future()
        self.ask(reducer, message, partial(resolve, future))
        return await within(timeout_s, future)

    async def call_patiently(self, reducer: str, message: Message, timeout_s: float) -> Any:
        """For copies, which nobody waits for. On a slow link, asking again would only send the same again."""
        future = asyncio.get_running_loop().create_future()
        self.ask(reducer, message, partial(resolve, future))
        await asyncio.wait([future], timeout=timeout_s)
        while not future.done() and self._is_arriving(reducer):
            await asyncio.wait([future], timeout=SLOW_TICK_S)
        return future.result() if future.done() else None

    def poll(self, reducers: Iterable[str], message: Message, timeout_s: float = CALL_TIMEOUT_S) -> "Poll":
        """Ask several reducers now. Iterate to get the answers as they come."""
        poll = Poll(self, self._now() + timeout_s, self._now)
        for reducer in reducers:
            poll.ask(reducer, message)
        return poll

    def handle_extension(self, name: str, handler: Callable[[bytes], Awaitable[bytes]]) -> None:
        self._extensions[name] = handler

    async def call_extension(
        self,
        reducer: str,
        name: str,
        body: bytes,
        timeout_s: float = CALL_TIMEOUT_S,
        *,
        is_copy: bool = False,
    ) -> bytes:
        answer = await (self.call_patiently if is_copy else self.call)(
            reducer, Extension(name, body), timeout_s
        )
        if not isinstance(answer, Extension):
            raise Unavailable(f"reducer {reducer} did not answer")
        return answer.body

    async def _on_extension(self, _sender: str, call: Extension) -> Extension | None:
        handler = self._extensions.get(call.name)
        return Extension(call.name, await handler(call.body)) if handler else None

    def _on_frame(self, sender: str, frame: memoryview) -> None:
        try:
            number, version, message = decode_envelope(frame)
        except msgspec.ValidationError as error:
            logger.warning("ignored a message from %s, which may run a later release: %s", sender, error)
            return
        self._heard_at[sender] = self._now()  # any frame shows life: a busy peer's heartbeats may be queued
        self._versions[sender] = version
        if version > self.version:
            self.on_newer_map(sender)
        if number < 0:
            self._on_answer(sender, -number, message)
        else:
            self._dispatch(
                sender, partial(self._send_answer, sender, -number) if number else _ignore, message
            )

    def _on_answer(self, sender: str, number: int, message: Message | None) -> None:
        if isinstance(message, WithBlob):
            self.unwrap(sender, message, partial(self._on_answer, sender, number))
        elif call := self._calls.pop(number, None):
            call[1](message)

    def _dispatch(self, sender: str, reply: Reply, message: Any) -> None:
        if self._is_too_old(sender) and not isinstance(message, Heartbeat | GetMap):
            reply(Nothing())
        elif isinstance(message, WithBlob):
            self.unwrap(sender, message, partial(self._dispatch, sender, reply))
        else:
            self._handlers.get(type(message), _not_yet)(sender, message, reply)

    def _is_too_old(self, reducer: str) -> bool:
        """Even with no claim, such a process would act for its clients, by the rules of its release."""
        heartbeat = self.heartbeats.get(reducer)
        return heartbeat is not None and heartbeat.format < max(self.known_format, OLDEST_PEER_FORMAT)

    def running_too_old(self) -> list[str]:
        return [
            one for one in self.everyone if self._is_too_old(one) and self.unheard_s(one) < HEARD_WITHIN_S
        ]

    def _send_answer(self, reducer: str, number: int, message: Message) -> None:
        self._network.send(reducer, self._frame(number, message))

    # Who is alive

    def is_live(self, reducer: str) -> bool:
        """Whether it and this process hear each other."""
        return reducer in self._live

    def is_started(self, reducer: str) -> bool:
        return reducer in self._live and self.heartbeats[reducer].run_id > 0

    def is_able(self, reducer: str, partition: int) -> bool:
        return self.is_started(reducer) and not self._abstains[reducer] >> partition & 1

    def is_lost(self, reducer: str) -> bool:
        """Whether it has been silent long enough to fail calls, which a short stall is not."""
        return self.silent_for_s(reducer) > SLOW_TICK_S

    def may_be_stalled(self, reducer: str, for_s: float) -> bool:
        """Whether it was live within this time, and its connection has stayed open."""
        silent_s = max(self.unheard_s(reducer), self.silent_for_s(reducer))
        return silent_s < for_s and reducer not in self._hung_up

    def is_missed(self, reducer: str, for_s: float) -> bool:
        """Whether it has been unheard for so long, and a peer that times it more closely agrees."""
        return self.unheard_s(reducer) > max(for_s, 2 * self._turns * SLOW_TICK_S) and any(
            reducer in (self.heartbeats[name].unheard or ()) for name in self._live
        )

    def may_be_gone(self, reducer: str) -> bool:
        """Whether it has been silent for longer than one that its supervisor keeps restarting."""
        return self.silent_for_s(reducer) > (
            RETURNS_WITHIN_S if reducer in self.heartbeats else HEARD_WITHIN_S
        )

    def is_any_sibling_late(self) -> bool:
        """Whether one has missed a heartbeat."""
        due_at = self._now() - 3 * TICK_S
        return any(self._heard_at.get(name, -math.inf) < due_at for name in self.siblings)

    def unheard_s(self, reducer: str) -> float:
        return 0 if reducer == self.name else self._now() - self._heard_at.get(reducer, -math.inf)

    def silent_for_s(self, reducer: str) -> float:
        return 0 if reducer in self._live else self._now() - self._live_at.get(reducer, -math.inf)

    def is_slow(self, reducer: str) -> bool:
        return reducer in self._slow

    def lag_s(self, reducer: str) -> float:
        heartbeat = self.heartbeats.get(reducer)
        return heartbeat.lag_s if heartbeat else 0

    def delay_s(self, reducer: str) -> float:
        heartbeat = self.heartbeats.get(reducer)
        return heartbeat.delay_s if heartbeat else 0

    def beat(self, heartbeat: Heartbeat, lag_s: float, *, to_everyone: bool) -> None:
        """Send heartbeats, and `time_out` silent peers."""
        now, turns = self._now(), self._turns
        unheard = [name for name in self.everyone if name not in self._live]
        witnesses = [self.heartbeats[name] for name in self.siblings & self._live] if unheard else []
        self.links.review(unheard, witnesses, (3 * turns + 1) * SLOW_TICK_S, now)
        heartbeat = replace(
            heartbeat,
            unheard=unheard,
            broken_links=len(self.links.broken),
            clock_ms=self.clock.ms(),
            release=self._release,
            pins=self.pins,
            leads_share=self.leads_share,
        )
        self._on_heartbeat(self.name, heartbeat, _ignore)
        # A client gains by leaving a reducer that lags alone, so only the lag that a sibling shares counts.
        shared_lag_s = min(heartbeat.lag_s, max(map(self.lag_s, self.siblings & self._live), default=0))
        self.patience_s = min(PATIENCE_LAGS * shared_lag_s, MAX_PATIENCE_S)
        self.time_out(lag_s, everyone=to_everyone)
        frames = [encode((0, self.version, replace(heartbeat, hears_you=hears))) for hears in (False, True)]
        for reducer in self._next_to_tell(heartbeat, turns) if to_everyone else sorted(self.siblings):
            if reducer != self.name:
                self._network.send(reducer, frames[reducer in self._heard])
        if to_everyone:
            self._give_up(self._is_hopeless)

    @property
    def _turns(self) -> int:
        return math.ceil(len(self.everyone) / MAX_BEATS_PER_SLOW_TICK)

    def time_out(self, lag_s: float, *, everyone: bool) -> None:
        """Take silent siblings, or any silent peers, for dead.

        This process was stalled for `lag_s` and could hear nobody, so that time does not count against them.
        """
        now = self._now()
        for reducer in self.everyone if everyone else self.siblings:
            self._note_arriving(reducer, now)
        for reducer in sorted(self._heard - {self.name} if everyone else self._heard & self.siblings):
            if lag_s > FAILURE_TIMEOUT_S / 2:
                for times in self._heard_at, self._beat_at:
                    times[reducer] = min(times[reducer] + lag_s, now)
            # A new sibling sends frequent heartbeats only once it too has the map.
            is_watched = reducer in self.siblings and (
                now - self._watched_since[reducer] > 2 * SLOW_TICK_S
                or self._versions.get(reducer) == self.version
            )
            heartbeat = self.heartbeats[reducer]
            # It owed nothing in the tick after a heartbeat.
            silent_since = max(self._heard_at[reducer], self._beat_at[reducer] + TICK_S)
            timeout_s = FAILURE_TIMEOUT_S if is_watched else 3 * self._turns * SLOW_TICK_S
            if now - silent_since > timeout_s + 2 * heartbeat.lag_s + lag_s:
                self._heard.remove(reducer)
                self._set_live(reducer, False)

    def _note_arriving(self, reducer: str, now: float) -> None:
        """A peer whose bytes keep coming is alive, though its heartbeats wait behind them."""
        size = self._network.arriving_bytes(reducer)
        if size and size != self._arriving.get(reducer, (0, 0))[0]:
            self._arriving[reducer] = size, now
            if reducer in self.heartbeats:
                self._heard_at[reducer] = now
                self._on_heartbeat(reducer, self.heartbeats[reducer], _ignore)

    def _is_arriving(self, reducer: str) -> bool:
        return self._now() - self._arriving.get(reducer, (0, -math.inf))[1] < CALL_TIMEOUT_S

    def _next_to_tell(self, heartbeat: Heartbeat, turns: int) -> list[str]:
        """Who gets this heartbeat. In a large cluster, non-siblings take turns, which bounds the traffic."""
        news = (
            heartbeat.run_id,
            heartbeat.abstains,
            heartbeat.waiting_for,
            heartbeat.short_of,
            heartbeat.broken_links,
            heartbeat.is_slow,
            heartbeat.stays_slow,
            heartbeat.pins,
        )
        if news != self._told_everyone:
            self._told_everyone, turns = news, 1
        self._slow_beats += 1
        numbered = enumerate(self.everyone, self._slow_beats)
        return [name for at, name in numbered if at % turns == 0 or name in self.siblings]

    def _is_hopeless(self, reducer: str, asked_at: float) -> bool:
        waited_s = self._now() - asked_at
        if self._is_arriving(reducer):
            return waited_s > MAX_ARRIVING_S
        return waited_s > (SLOW_TICK_S if self.is_lost(reducer) else FORGET_CALL_AFTER_S)

    def _on_heartbeat(self, sender: str, heartbeat: Heartbeat, _reply: Reply) -> None:
        last = self.heartbeats.get(sender) if sender in self._abstains else None
        self.heartbeats[sender], self._beat_at[sender] = heartbeat, self._now()
        if self._is_too_old(sender) and (not last or last.format != heartbeat.format):
            logger.warning("%s runs a release that is too old for this one: stop it, and upgrade it", sender)
        if heartbeat.unheard or heartbeat.waiting_for or heartbeat.is_busy or heartbeat.sheds_schedulers:
            self._tasks.stir()
        if last and last.pins != heartbeat.pins:
            self._tasks.stir()
        self.clock.hear(heartbeat.clock_ms)
        self.on_heartbeat(sender, heartbeat)
        if sender not in self._heard:  # answer at once, so that it learns that the link works
            self._heard.add(sender)
            self.tell(sender, self.heartbeats[self.name])
        if not last or (last.abstains, last.run_id) != (heartbeat.abstains, heartbeat.run_id):
            self._abstains[sender] = int.from_bytes(heartbeat.abstains, "little")
            self._on_change(sender)
        if heartbeat.is_slow != (sender in self._slow):
            self._slow ^= {sender}
            self._on_change(sender)
        self._set_live(sender, heartbeat.hears_you and heartbeat.format >= OLDEST_PEER_FORMAT)

    def _set_live(self, reducer: str, is_live: bool) -> None:
        if is_live != (reducer in self._live):
            (self._live.add if is_live else self._live.remove)(reducer)
            self._live_at[reducer] = self._now()
            self._hung_up.discard(reducer)
            self._on_change(reducer)

    def _on_lost(self, reducer: str) -> None:
        self._heard.discard(reducer)
        self._set_live(reducer, False)
        self._hung_up.add(reducer)
        self._give_up(lambda asked, _: asked == reducer)

    def _give_up(self, is_abandoned: Callable[[str, float], bool]) -> None:
        for number in [number for number, call in self._calls.items() if is_abandoned(call[0], call[2])]:
            if call := self._calls.pop(number, None):
                call[1](None)


class Poll(AsyncIterator[Any]):
    """Answers in order of arrival, with None for each that will not come."""

    def __init__(self, peers: Peers, until: float, now: Callable[[], float]) -> None:
        self._peers, self.until, self._now = peers, until, now
        self.awaited: set[str] = set()
        self._answers: list[Any] = []
        self._arrived: asyncio.Future[None] | None = None

    def ask(self, reducer: str, message: Message) -> None:
        self.awaited.add(reducer)
        self._peers.ask(reducer, message, partial(self._add, reducer))

    def _add(self, reducer: str, answer: Any) -> None:
        self.awaited.discard(reducer)
        self._answers.append(answer)
        if self._arrived:
            resolve(self._arrived)

    def has_time(self) -> bool:
        return self._now() < self.until

    async def wait(self, timeout_s: float) -> bool:
        """Whether an answer is ready within that time."""
        if self.awaited and not self._answers and timeout_s > 0:
            self._arrived = asyncio.get_running_loop().create_future()
            await within(max(min(timeout_s, self.until - self._now()), 0), self._arrived)
        return bool(self._answers)

    async def __anext__(self) -> Any:
        if not await self.wait(math.inf):
            raise StopAsyncIteration
        return self._answers.pop(0)
