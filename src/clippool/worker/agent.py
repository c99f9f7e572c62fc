"""Runs a worker's state machine in real time, against a cluster and child processes."""

import asyncio
import logging
import math
import os
import socket
import time
from collections.abc import Callable, Sequence
from functools import partial
from random import Random

from clippool.client.fleet_link import FleetLink
from clippool.wire.work import WorkerInfo
from clippool.worker.children import Children
from clippool.worker.machine import Send, WorkerMachine
from clippool.worker.parity_peers import ParityPeers
from clippool.worker.printer import Printer
from clippool.worker.witness import Witness

LAST_WORDS_S = 1.0  # for the last frames and the last output to go
LOOK_S = 1.0  # between its looks at its processes at most, whatever the beat


class Worker:
    def __init__(
        self,
        link: FleetLink,
        name: str,
        tasks: Sequence[str],
        zone: str,
        processes: int,
        concurrency: int,
        task_version: str | None = None,
        peers: ParityPeers | None = None,
        has: Sequence[str] = (),
    ) -> None:
        self._peers, mailbox = peers, peers.mailbox if peers else None
        info = partial(WorkerInfo, run_id=os.urandom(4).hex(), zone_is_host=zone == socket.gethostname())
        info = partial(info, has=tuple(sorted(set(has))))
        infos = [info(name, task, zone, processes * concurrency, mailbox, task_version) for task in tasks]
        self._machine = machine = WorkerMachine(infos, processes, concurrency, Random())
        self._loop, self._link, self._printer = asyncio.get_running_loop(), link, Printer()
        self._children = Children(tasks, concurrency, self._wake, self._printer)
        self._channels = {
            task: link.channel(
                task, partial(self._feed, machine.answered, task), partial(self._feed, machine.reset, task)
            )
            for task in tasks
        }
        if peers:
            for channel in self._channels.values():
                peers.serve(channel, name, zone)
        self._ended: asyncio.Future[None] = self._loop.create_future()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at, self._is_woken = math.inf, False
        self._unsignalled_at = -math.inf  # no signal had come to every process by then
        self._told_at = -math.inf  # when the worker itself last got one

    async def run(self) -> None:
        """Run until drained, through any outage. Raises on a refused token, or a task that cannot load."""
        root, self._witness = logging.getLogger(), Witness()
        handlers, root.handlers = root.handlers, [self._printer]
        self._printer.setFormatter(handlers[0].formatter if handlers else None)
        linked = asyncio.create_task(self._link.run())
        self._wake()
        try:
            for done in (await asyncio.wait([linked, self._ended], return_when=asyncio.FIRST_COMPLETED))[0]:
                done.result()
            self._link.close()
            await asyncio.wait([linked], timeout=LAST_WORDS_S)
        except Exception:
            await self._clean_up()
            raise
        finally:
            self._ended.cancel()
            linked.cancel()
            self._children.close()
            self._witness.close()
            self._printer.finish(LAST_WORDS_S)
            root.handlers = handlers

    async def _clean_up(self) -> None:
        """The cluster has refused this worker, but its rollouts may still have sandboxes to remove."""
        self.abandon()
        while self._machine.is_busy and not self._ended.done():
            await asyncio.wait([self._ended], timeout=0.1)

    def drain(self) -> None:
        """Start no more, and end once what is running has been handed in."""
        self._told_at = time.monotonic()
        self._feed(self._machine.drain)

    def abandon(self) -> None:
        """Drain, but stop what is running."""
        self._told_at = time.monotonic()
        self._hear(self._told_at)  # what has ended already stands
        self._feed(self._machine.abandon)

    def _feed(self, take: Callable[..., None], *arguments: object) -> None:
        """Events that come together get one `poll`."""
        take(*arguments, time.monotonic())
        self._wake()

    def _wake(self) -> None:
        if not self._is_woken:
            self._is_woken = True
            self._loop.call_soon(self._on_wake)

    def _on_timer(self) -> None:
        self._timer_at = math.inf
        self._on_wake()

    def _on_wake(self) -> None:
        self._is_woken = False
        if not self._ended.done():
            try:
                self._act(time.monotonic())
            except Exception as error:
                self._ended.set_exception(error)

    def _hear(self, now: float) -> None:
        for process, events in self._children.events(now):
            self._machine.hear(process, events, now)

    def _tend_peers(self, task: str, now: float) -> None:
        if self._peers and (code := self._machine.parity(task)):
            if self._link.is_down:
                self._peers.share(task, code, partial(self._machine.whole_frame, task, now), now)
            else:
                self._peers.regroup(task, code, now)

    def _act(self, now: float) -> None:
        self._hear(now)
        if self._machine.frames_at <= now and self._told_at > -math.inf:  # a signal to all comes here too
            if self._witness.take():
                self._machine.signalled(max(self._unsignalled_at, self._told_at), now)
            self._unsignalled_at = now
        for instruction in self._machine.poll(now, is_clogged=self._link.is_clogged):
            if isinstance(instruction, Send):
                self._channels[instruction.task].send(instruction.frame)
                self._tend_peers(instruction.task, now)
            else:
                self._children.obey(instruction)
        if self._machine.has_left:
            self._ended.set_result(None)
        elif (at := min(self._machine.wake_at, now + LOOK_S)) < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at, self._timer = at, self._loop.call_later(at - time.monotonic(), self._on_timer)
