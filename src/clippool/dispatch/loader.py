"""Reads jobs from their replicas and loads them into their host, at a pace that leaves time for other work.

A lost zone hands each reducer dozens of jobs at once. If all their loads ran in every pass of the event loop,
the reducer would seem dead, and its jobs would move again. So only a few jobs are read at a time, and a pass
loads one slice of one job. The job with the least left to do goes first, since its result is due soonest.
"""

import asyncio
import heapq
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager
from functools import partial
from itertools import count

from clippool.dispatch.port import SchedulingPort
from clippool.model.errors import Unavailable
from clippool.scheduler.jobs import saving
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.outbox import Read

READS_AT_ONCE = 4
MAX_HOLD_S = 0.25  # so that a job whose replicas do not answer holds up no other for long


class Turnstile:
    """Lets `width` callers in at once, the lowest rank first, and at most one in a pass of the event loop."""

    def __init__(self, width: int) -> None:
        self._width, self._loop = width, asyncio.get_running_loop()
        self._waiting: list[tuple[int, int, asyncio.Future[None]]] = []
        self._inside: set[asyncio.Future[None]] = set()
        self._arrivals, self._is_due = count(), False

    @asynccontextmanager
    async def turn(self, rank: int) -> AsyncIterator[None]:
        """A caller that stays for over `MAX_HOLD_S` no longer counts."""
        heapq.heappush(self._waiting, (rank, next(self._arrivals), ticket := self._loop.create_future()))
        self._admit_soon()
        timer = None
        try:
            await ticket
            timer = self._loop.call_later(MAX_HOLD_S, self._leave, ticket)
            yield
        finally:
            self._leave(ticket)
            if timer:
                timer.cancel()

    def _leave(self, ticket: "asyncio.Future[None]") -> None:
        self._inside.discard(ticket)
        self._admit_soon()

    def _admit_soon(self) -> None:
        if self._waiting and len(self._inside) < self._width and not self._is_due:
            self._is_due = True
            self._loop.call_soon(self._admit)

    def _admit(self) -> None:
        self._is_due, ticket = False, heapq.heappop(self._waiting)[2]
        if not ticket.cancelled():
            self._inside.add(ticket)
            ticket.set_result(None)
        self._admit_soon()


class Loader:
    def __init__(self, port: SchedulingPort) -> None:
        self._port, self._reads, self._slices = port, Turnstile(READS_AT_ONCE), Turnstile(1)

    async def load(self, job: TaskJob, is_wanted: Callable[[], bool]) -> None:
        """Carry out a `Read`, unless the job leaves first. Raises `Conflict` or `NotFound` if it is gone."""
        port, rollouts = self._port, job.shards.rollouts
        try:
            async with self._reads.turn(job.spec.shards * rollouts):
                if not is_wanted():
                    return
                seen = await port.so_far(job.id)
        except Unavailable:
            job.outbox.failed(Read(), port.now())
            return
        work, is_done, read_at = None, False, port.now()
        while not is_done:
            async with self._slices.turn((job.spec.shards - len(seen.shards)) * rollouts):
                if not is_wanted():
                    return
                if not work:
                    work = saving.read(job, seen._replace(age_s=seen.age_s + port.now() - read_at), port.now)
                is_done = await port.in_turn(partial(_ends, work, is_wanted))


def _ends(slices: Iterator[object], is_wanted: Callable[[], bool]) -> bool:
    """Run one more slice, unless the job has left while that waited."""
    return not is_wanted() or next(slices, True) is True
