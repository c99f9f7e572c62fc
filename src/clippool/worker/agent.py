"""Runs a worker's state machine in real time, against a cluster, a runner and parity peers."""

import asyncio
import logging
import math
import os
import socket
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from typing import Any, Protocol

import msgspec

from clippool.client.errors import body_of, error_of, is_proxys_refusal
from clippool.model.errors import ClippoolError, Forbidden, Unauthorized, Unavailable
from clippool.wire.stream import Answer
from clippool.wire.work import MAX_POLL_S, Mailbox, Order, Take, Taken, Tell, WorkerInfo, encode
from clippool.worker.commands import Command, Event
from clippool.worker.machine import Call, Share, WorkerMachine
from clippool.worker.parity_peers import ParityPeers

CALL_TIMEOUT_S = 5.0
USUAL_S = 0.4  # the node is pinged only once a call has taken so much longer than it may be held

log = logging.getLogger(__name__)

# For each kind of message: its path, how long the scheduler may hold it, and the decoder of its answer.
ROUTES: dict[type, tuple[str, float, Callable[[bytes], Any]]] = {
    Tell: ("/v1/work/tell", 0, msgspec.json.Decoder(list[Order]).decode),
    Take: ("/v1/work/take", MAX_POLL_S, msgspec.json.Decoder(Taken).decode),
    WorkerInfo: ("/v1/work/mates", 0, msgspec.json.Decoder(list[Mailbox]).decode),
}


class ApiClient(Protocol):
    """What a worker needs of `AsyncClient`."""

    async def call(
        self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None, usual_s: float = 0
    ) -> Answer: ...


class Runner(Protocol):
    """Runs attempts: in child processes for a real worker, or as timers in a simulation."""

    slots: int

    async def run(self, hear: Callable[[Event], None]) -> None:
        """Load the tasks, and pass events to `hear` until cancelled."""

    def obey(self, command: Command) -> None: ...


class Worker:
    def __init__(
        self,
        client: ApiClient,
        name: str,
        tasks: Sequence[str],
        zone: str,
        runner: Runner,
        peers: ParityPeers,
        task_version: str | None = None,
    ) -> None:
        self._client, self._runner, self._peers, run_id = client, runner, peers, os.urandom(4).hex()
        about = zone, runner.slots, peers.mailbox, task_version
        info = partial(WorkerInfo, run_id=run_id, zone_is_host=zone == socket.gethostname())
        self._machine = WorkerMachine([info(name, task, *about) for task in tasks])
        self._loop = asyncio.get_running_loop()
        self._ended: asyncio.Future[None] = self._loop.create_future()
        self._background: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._is_failing = False
        peers.pass_on = lambda task, fragment: self._feed(self._machine.pass_on, task, fragment)

    async def run(self) -> None:
        """Run until drained, through any outage. Raises on a refused token, or a task that cannot load."""
        try:
            self._spawn(self._runner.run(lambda event: self._feed(self._machine.hear, event)))
            await self._ended
        finally:
            self._peers.close()
            for task in self._background:
                task.cancel()
            await asyncio.gather(*self._background, return_exceptions=True)

    def drain(self) -> None:
        """Start no more, and end once what is running has been handed in."""
        self._feed(self._machine.drain)

    def abandon(self) -> None:
        """Drain, but interrupt what is running."""
        self._feed(self._machine.abandon)

    def _feed(self, take: Callable[..., None], *arguments: object) -> None:
        """Events that come together get one `poll`."""
        take(*arguments, now := self._loop.time())
        self._wake_by(now)

    def _wake_by(self, at: float) -> None:
        if at < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at, self._timer = at, self._loop.call_at(at, self._on_timer)

    def _on_timer(self) -> None:
        self._timer_at = math.inf
        try:
            self._act()
        except Exception as error:
            self._ended.set_exception(error)

    def _act(self) -> None:
        if self._ended.done():
            return
        for instruction in self._machine.poll(now := self._loop.time()):
            if isinstance(instruction, Call):
                self._spawn(self._call(instruction))
            elif isinstance(instruction, Share):
                self._peers.share(*instruction)
            else:
                self._runner.obey(instruction)
        self._wake_by(max(self._machine.wake_at, now))
        if self._machine.is_done(now):
            self._ended.set_result(None)

    async def _call(self, call: Call) -> None:
        path, held_s, decode = ROUTES[type(message := call.message)]
        try:
            answer = decode(await self._post(path, encode(message), held_s))
        except ClippoolError as error:
            is_shut_out = isinstance(error, Unauthorized) and not isinstance(error, Forbidden)
            if isinstance(error, Unavailable) or isinstance(message, WorkerInfo):
                self._machine.unanswered(call, self._loop.time())
            elif isinstance(message, Tell) and message.news and not is_shut_out:
                log.warning("the cluster refused the news of %d attempts: %s", len(message.news), error)
                self._machine.refused(call, self._loop.time())
            elif isinstance(message, Tell) and message.fragments and not is_shut_out:
                self._machine.unanswered(call, self._loop.time())
            else:
                raise
        else:
            self._machine.answered(call, answer, self._loop.time())
        self._act()  # at once, while the slots that the machine has just filled are still there

    async def _post(self, path: str, body: bytes, held_s: float) -> bytes:
        try:
            answer = await self._client.call(
                "POST", path, body, timeout=held_s + CALL_TIMEOUT_S, usual_s=held_s + USUAL_S
            )
            if is_proxys_refusal(answer):
                raise Unavailable(str(error_of(answer)))
        except Unavailable as error:
            if not self._is_failing:
                log.warning("the cluster is not answering, still trying: %s", error)
            self._is_failing = True
            raise
        if self._is_failing:
            log.warning("the cluster is answering again")
            self._is_failing = False
        if answer.status >= 500:
            raise Unavailable(answer.body.decode(errors="replace"))
        return body_of(answer)

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._background.add(task)
        task.add_done_callback(self._on_done)

    def _on_done(self, task: asyncio.Task[None]) -> None:
        self._background.remove(task)
        if not task.cancelled() and (error := task.exception()) and not self._ended.done():
            self._ended.set_exception(error)
