"""Calls from workers and about them, as JSON. Any reducer takes one, and is then the worker's home.

While a node of release 0.9 remains, a call goes whole to the reducer that has all of its task's scheduler.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import starmap, zip_longest
from random import Random
from typing import TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from clippool.dispatch.operators import Operators
from clippool.dispatch.port import FleetView, OpenJob, SchedulingPort
from clippool.dispatch.schedulers import Schedulers
from clippool.model.codec import from_json
from clippool.model.errors import BY_CODE, ClippoolError, Overloaded, Unavailable
from clippool.model.spec import Spec, key_of
from clippool.scheduler.backlog import Backlog
from clippool.wire.work import MAX_POLL_S, Order, Take, Tell, WorkerInfo, encode

ASK_TIMEOUT_S = 1.0
FLEET_TIMEOUT_S = 0.25
MOVE_S = 1.0  # how long a call waits for a scheduler that is moving
SAVE_TIMEOUT_S = 3.0
RETRY_S = 0.02
GATHER_S_PER_TELL, MAX_GATHER_S = 0.002, 0.01
MAX_BATCH_TELLS = 100
# Long, because a repeated message would be dealt shards twice. Heartbeats find a dead reducer sooner.
TELLS_TIMEOUT_S = 5.0
MAX_QUEUED_BYTES = 8 * 2**20

T = TypeVar("T")


class _Message(Struct, tag=True, array_like=True):
    """From one reducer to another."""


class _Tells(_Message):
    bodies: list[bytes]
    teams: list[str | None] = []  # of each one's token. Release 0.4.0 sends none
    tokens: list[str] = []  # the names of those tokens. Release 0.9 sends none


class _Take(_Message):
    worker: WorkerInfo
    number: int = 0


class _ParityPeers(_Message):
    worker: WorkerInfo


class _Fleet(_Message):
    task: str
    version: str | None
    job: str
    shard: int | None = None


class _Backlog(_Message):
    task: str
    job: str


class _Statuses(_Message):
    pass


class _Answer(Struct, array_like=True):
    """JSON for the caller, or an error's code and detail."""

    body: bytes = b""
    code: str = ""
    detail: str = ""

    def unwrap(self) -> bytes:
        if self.code:
            raise BY_CODE.get(self.code, ClippoolError)(self.detail)
        return self.body


_QueuedTell = tuple[bytes, tuple[str | None, str], asyncio.Future[_Answer]]  # with its team and token

_pack = msgspec.msgpack.Encoder().encode
_message = msgspec.msgpack.Decoder(_Tells | _Take | _ParityPeers | _Fleet | _Backlog | _Statuses).decode
_answers = msgspec.msgpack.Decoder(list[_Answer]).decode


class Scheduling(Operators):
    """Make it inside a running event loop."""

    def __init__(self, port: SchedulingPort, secret: str, random: Random | None = None) -> None:
        super().__init__(port, random or Random())
        self._schedulers = Schedulers(port, secret, self._random)
        self._queues: dict[str, list[_QueuedTell]] = {}  # by reducer
        self._queued_bytes = 0
        port.listen(self)

    def on_job(self, job: OpenJob) -> None:
        self._schedulers.hosts.on_job(job)

    def on_closed(self, job: str) -> None:
        self._schedulers.hosts.on_closed(job)

    def on_moved(self) -> None:
        self._schedulers.on_moved()

    def on_letters(self, sender: str, frame: bytes) -> None:
        self._schedulers.office.receive(sender, frame)

    async def fleet(self, job: str, spec: Spec, shard: int | None) -> FleetView:
        with suppress(Unavailable):
            if reducer := self._port.places.host_of(task := spec.task or "", key_of(job)):
                answer = await self._ask(
                    reducer, _Fleet(task, spec.task_version, job, shard), FLEET_TIMEOUT_S
                )
                return msgspec.json.decode(answer, type=FleetView)
        return FleetView()

    async def backlog(self, task: str, job: str) -> Backlog | None:
        """None if the task's matcher does not answer, or may be of release 0.9."""
        with suppress(Unavailable):
            if self._port.places.is_split and (reducer := self._port.places.owner_of(task)):
                answer = await self._ask(reducer, _Backlog(task, job), FLEET_TIMEOUT_S)
                found: Backlog | None = msgspec.json.decode(answer, type=Backlog | None)
                return found
        return None

    async def on_ask(self, body: bytes) -> bytes:
        message = _message(body)
        if isinstance(message, _Tells):
            return _pack(await self._hear_all(message))
        try:
            return _pack([_Answer(await self._serve(message))])
        except ClippoolError as error:
            return _pack([_Answer(b"", error.code, str(error))])

    async def _hear_all(self, tells: _Tells) -> list[_Answer]:
        return await asyncio.gather(
            *starmap(self._hear, zip_longest(tells.bodies, tells.teams, tells.tokens))
        )

    async def _hear(self, body: bytes, team: str | None, token: str | None) -> _Answer:
        try:
            return _Answer(encode(await self._schedulers.tell(_tell_in(body, team, token or ""))))
        except ClippoolError as error:
            return _Answer(b"", error.code, str(error))

    async def _serve(self, message: _Message) -> bytes:
        if isinstance(message, _Take):
            return encode(await self._schedulers.take(Take(message.worker, message.number)))
        if isinstance(message, _ParityPeers):
            return encode(self._schedulers.matchers.parity_peers(message.worker))
        if isinstance(message, _Backlog):
            return encode(self._schedulers.matchers.backlog(message.task, message.job))
        if isinstance(message, _Fleet):
            return encode(
                self._schedulers.hosts.fleet(message.task, message.version, message.job, message.shard)
            )
        return encode(self._schedulers.matchers.statuses())

    async def _ask(self, reducer: str, message: _Message, timeout_s: float = ASK_TIMEOUT_S) -> bytes:
        if reducer == self._port.name:
            return await self._serve(message)
        return _answers(await self._port.ask(reducer, _pack(message), timeout_s))[0].unwrap()

    async def _ask_all(self, message: _Message) -> list[bytes | None]:
        async def ask(reducer: str) -> bytes | None:
            with suppress(Unavailable):
                return await self._ask(reducer, message)
            return None

        return await asyncio.gather(*map(ask, self._port.live_reducers()))

    async def _to_scheduler(self, task: str, call: Callable[[str], Awaitable[T]]) -> T:
        """A call that waits here reaches the next scheduler sooner than its worker's retry would."""
        give_up_at = None
        while reducer := self._port.places.owner_of(task):
            try:
                return await call(reducer)
            except Unavailable as error:
                give_up_at = give_up_at or self._port.now() + MOVE_S
                if isinstance(error, Overloaded) or self._port.now() > give_up_at:
                    raise
            await asyncio.sleep(RETRY_S)
        raise Unavailable("this reducer cannot reach the others")

    async def take(self, body: bytes, team: str | None = None, token: str = "", token_id: str = "") -> bytes:
        asked = from_json(body, Take)
        asked.worker = replace(asked.worker, team=team, token=token, token_id=token_id)
        if self._port.places.is_split:
            return encode(await self._schedulers.take(asked))
        take, timeout_s = _Take(asked.worker, asked.number), MAX_POLL_S + ASK_TIMEOUT_S
        return await self._to_scheduler(take.worker.task, lambda to: self._ask(to, take, timeout_s))

    async def parity_peers(
        self, body: bytes, team: str | None = None, token: str = "", token_id: str = ""
    ) -> bytes:
        message = _ParityPeers(
            replace(from_json(body, WorkerInfo), team=team, token=token, token_id=token_id)
        )
        return await self._to_scheduler(message.worker.task, lambda to: self._ask(to, message))

    async def tell(self, body: bytes, team: str | None = None, token: str = "", token_id: str = "") -> bytes:
        tell, give_up_at = _tell_in(body, team, token, token_id), self._port.now() + SAVE_TIMEOUT_S
        while True:
            if self._port.places.is_split:
                answer = encode(await self._schedulers.tell(tell))
            else:
                answer = await self._to_scheduler(
                    tell.worker.task, lambda to: self._pass_on(to, body, team, token)
                )
            if tell.wants is not None or not _has_unsaved(tell, answer):
                return answer
            if self._port.now() > give_up_at:
                raise Unavailable("a record is not saved yet")
            await asyncio.sleep(RETRY_S)

    async def _pass_on(self, reducer: str, body: bytes, team: str | None, token: str) -> bytes:
        """Queue a worker's message for its scheduler, even if that is in this process.

        If local messages skipped the queue, under load they would crowd out the other reducers' workers,
        which would then seem lost.
        """
        if self._queued_bytes > MAX_QUEUED_BYTES:
            raise Overloaded("too many workers' messages are waiting for their scheduler")
        if reducer not in self._queues:
            self._queues[reducer] = []
            self._port.spawn(self._send(reducer))
        answer: asyncio.Future[_Answer] = asyncio.get_running_loop().create_future()
        self._queues[reducer].append((body, (team, token), answer))
        self._queued_bytes += len(body)
        return (await answer).unwrap()

    async def _send(self, reducer: str) -> None:
        """One batch is in flight at a time, and a pause follows a large one, so they grow with the load."""
        queue = self._queues[reducer]
        while batch := queue[:MAX_BATCH_TELLS]:
            del queue[:MAX_BATCH_TELLS]
            tells = _Tells(
                [body for body, _, _ in batch],
                [team for _, (team, _), _ in batch],
                [token for _, (_, token), _ in batch],
            )
            try:
                if reducer == self._port.name:
                    answers = await self._hear_all(tells)
                else:
                    answers = _answers(await self._port.ask(reducer, _pack(tells), TELLS_TIMEOUT_S))
            except Unavailable as error:
                batch += queue
                queue.clear()
                answers = [_Answer(b"", Unavailable.code, str(error))] * len(batch)
            self._queued_bytes -= sum(len(body) for body, _, _ in batch)
            for (_, _, future), answer in zip(batch, answers, strict=True):
                if not future.done():
                    future.set_result(answer)
            if 1 < len(batch) < MAX_BATCH_TELLS:
                await asyncio.sleep(min(len(batch) * GATHER_S_PER_TELL, MAX_GATHER_S))
        del self._queues[reducer]

    async def _statuses(self) -> list[bytes | None]:
        return await self._ask_all(_Statuses())


def _tell_in(body: bytes, team: str | None, token: str, token_id: str = "") -> Tell:
    tell = from_json(body, Tell)
    tell.worker = replace(tell.worker, team=team, token=token, token_id=token_id)
    return tell


def _has_unsaved(tell: Tell, orders: bytes) -> bool:
    finished = {(news.job, news.shard, news.attempt) for news in tell.news if news.record}
    waiting = msgspec.json.decode(orders, type=list[Order])
    return any(order.beat_s and (order.job, order.shard, order.attempt) in finished for order in waiting)
