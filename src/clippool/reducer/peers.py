"""Calls between reducers, and who is alive.

An envelope is (number, message). A positive number asks for an answer, which carries its negative.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Sequence
from functools import partial
from typing import Any

from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.reducer.messages import Extension, Heartbeat, Message, Nothing, decode_envelope, encode
from clippool.reducer.placement import reducers_of
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import Tasks, resolve, within

SILENT_AFTER_S = 0.4
LONG_SILENCE_S = 2.0
CALL_TIMEOUT_S = 1.0
FORGET_CALL_AFTER_S = 10.0

Reply = Callable[[Any], None]
Handler = Callable[[str, Any, Reply], None]


def _ignore(_: Message) -> None:
    pass


class Peers:
    def __init__(self, name: str, ports: Ports, tasks: Tasks) -> None:
        self.name = name
        self.nodes: Sequence[Node] = ()
        self.everyone: list[str] = []
        self.heartbeats: dict[str, Heartbeat] = {name: Heartbeat()}
        self.on_death: Callable[[], None] = lambda: None
        self.on_change: Callable[[], None] = lambda: None  # a reducer came back, or began or ceased to vote
        self.on_reunion: Callable[[], None] = lambda: None  # the same process is back from a long silence
        self._network, self._now, self._tasks = ports.network, ports.clock.now, tasks
        self._heard_at: dict[str, float] = {}
        self._live = {name}
        self._handlers: dict[type, Handler] = {Heartbeat: self._on_heartbeat}
        self._extensions: dict[str, Callable[[bytes], Awaitable[bytes]]] = {}
        self._calls: dict[int, tuple[str, Reply, float]] = {}
        self._number = ports.random.getrandbits(62) + 1  # so that an answer to an earlier run matches nothing
        self.answer(Extension, self._on_extension)
        self._network.listen(self._on_frame, self._on_lost)

    def set_nodes(self, nodes: Sequence[Node]) -> None:
        self.nodes, self.everyone = nodes, list(reducers_of(nodes))
        for reducer in self.everyone:
            self._heard_at.setdefault(reducer, self._now())
        self._network.set_nodes(nodes)

    def handle(self, kind: type, handler: Handler) -> None:
        self._handlers[kind] = handler

    def answer(self, kind: type, handler: Callable[[str, Any], Coroutine[Any, Any, Message | None]]) -> None:
        async def run(sender: str, message: Message, reply: Reply) -> None:
            try:
                reply(await handler(sender, message) or Nothing())
            except Unavailable:
                reply(Nothing())

        self.handle(kind, lambda *args: self._tasks.spawn(run(*args)))

    def tell(self, reducers: Iterable[str], message: Message) -> None:
        frame = encode((0, message))
        for reducer in reducers:
            if reducer != self.name:
                self._network.send(reducer, frame)

    def ask(self, reducer: str, message: Message, reply: Reply) -> None:
        """`reply` is called once, with None if no answer will come."""
        if reducer == self.name:
            self._handlers[type(message)](reducer, message, reply)
            return
        self._number += 1
        if self._network.send(reducer, encode((self._number, message))):
            self._calls[self._number] = reducer, reply, self._now()
        else:
            reply(None)

    async def call(self, reducer: str, message: Message, timeout_s: float = CALL_TIMEOUT_S) -> Any:
        """The answer, or None."""
        future = asyncio.get_running_loop().create_future()
        self.ask(reducer, message, partial(resolve, future))
        return await within(timeout_s, future)

    def poll(self, reducers: Sequence[str], message: Message, timeout_s: float = CALL_TIMEOUT_S) -> "Poll":
        """Ask several reducers now. Iterate to get the answers as they come."""
        poll = Poll(len(reducers), self._now() + timeout_s, self._now)
        for reducer in reducers:
            self.ask(reducer, message, poll.add)
        return poll

    def handle_extension(self, name: str, handler: Callable[[bytes], Awaitable[bytes]]) -> None:
        self._extensions[name] = handler

    async def call_extension(
        self, reducer: str, name: str, body: bytes, timeout_s: float = CALL_TIMEOUT_S
    ) -> bytes:
        answer = await self.call(reducer, Extension(name, body), timeout_s)
        if not isinstance(answer, Extension):
            raise Unavailable(f"reducer {reducer} did not answer")
        return answer.body

    async def _on_extension(self, _sender: str, call: Extension) -> Extension | None:
        handler = self._extensions.get(call.name)
        return Extension(call.name, await handler(call.body)) if handler else None

    def _on_frame(self, sender: str, frame: memoryview) -> None:
        number, message = decode_envelope(frame)
        if sender in self._live:  # a busy peer's heartbeats may be far down its queue
            self._heard_at[sender] = self._now()
        if number >= 0:
            reply = partial(self._send_answer, sender, -number) if number else _ignore
            self._handlers[type(message)](sender, message, reply)
        elif call := self._calls.pop(-number, None):
            call[1](message)

    def _send_answer(self, reducer: str, number: int, message: Message) -> None:
        self._network.send(reducer, encode((number, message)))

    def is_live(self, reducer: str) -> bool:
        return reducer in self._live

    def is_started(self, reducer: str) -> bool:
        return reducer in self._live and self.heartbeats[reducer].incarnation > 0

    def is_voting(self, reducer: str) -> bool:
        return reducer in self._live and self.heartbeats[reducer].voting

    def all_know(self, format: int) -> bool:
        """Whether every node can handle this format, by its last heartbeat."""
        return all(
            name in self.heartbeats and self.heartbeats[name].format >= format for name in self.everyone
        )

    def silent_for_s(self, reducer: str) -> float:
        return 0 if reducer in self._live else self._now() - self._heard_at.get(reducer, -math.inf)

    def beat(self, heartbeat: Heartbeat, stalled: bool) -> None:
        """`stalled`: this process has not been listening, so others' silence means nothing yet."""
        self._on_heartbeat(self.name, heartbeat, _ignore)
        self.tell(self.everyone, heartbeat)
        now = self._now()
        for reducer in sorted(self._live):
            if not stalled and now - self._heard_at[reducer] > SILENT_AFTER_S:
                self._live.remove(reducer)
                self.on_death()
        self._give_up([n for n, (_, _, at) in self._calls.items() if now - at > FORGET_CALL_AFTER_S])

    def _on_heartbeat(self, sender: str, heartbeat: Heartbeat, _reply: Reply) -> None:
        changed = sender not in self._live or self.heartbeats[sender].voting != heartbeat.voting
        last = self.heartbeats.get(sender)
        if last and last.incarnation == heartbeat.incarnation and self.silent_for_s(sender) > LONG_SILENCE_S:
            self.on_reunion()
        self.heartbeats[sender], self._heard_at[sender] = heartbeat, self._now()
        self._live.add(sender)
        if changed:
            self.on_change()

    def _on_lost(self, reducer: str) -> None:
        self._give_up([number for number, call in self._calls.items() if call[0] == reducer])
        if reducer in self._live:
            self._live.remove(reducer)
            self.on_death()

    def _give_up(self, numbers: list[int]) -> None:
        for number in numbers:
            self._calls.pop(number)[1](None)


class Poll(AsyncIterator[Any]):
    """Answers in order of arrival. It ends when all are in, or the time is up."""

    def __init__(self, asked: int, until: float, now: Callable[[], float]) -> None:
        self._left, self._until, self._now = asked, until, now
        self._answers: list[Any] = []
        self._arrived: asyncio.Future[None] | None = None

    def add(self, answer: Any) -> None:
        self._answers.append(answer)
        if self._arrived:
            resolve(self._arrived)

    async def __anext__(self) -> Any:
        if self._left and not self._answers:
            self._arrived = asyncio.get_running_loop().create_future()
            await within(max(self._until - self._now(), 0), self._arrived)
        if not self._answers:
            raise StopAsyncIteration
        self._left -= 1
        return self._answers.pop(0)

    async def quorum(self, vote_of: Callable[[Any], int]) -> tuple[Any, Any] | None:
        """The first two answers that vote in the same epoch."""
        earlier: dict[int, Any] = {}
        async for answer in self:
            if answer is None or isinstance(answer, Nothing) or (vote := vote_of(answer)) < 0:
                continue
            if vote in earlier:
                return earlier[vote], answer
            earlier[vote] = answer
        return None
