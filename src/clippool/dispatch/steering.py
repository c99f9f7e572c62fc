"""Gathers the queue and the running draws from all leaders, and passes changes on to those here."""

import asyncio
import heapq
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, islice
from typing import TypeVar

import msgspec

from clippool.dispatch.drains import Drains
from clippool.dispatch.leader import Leader
from clippool.dispatch.port import SchedulingPort
from clippool.dispatch.scheduling import SETTLE_S, Scheduling
from clippool.dispatch.slices import Slices
from clippool.model.amendments import JobPlace
from clippool.model.errors import Unavailable
from clippool.model.steering import Queue, Running
from clippool.reducer import contained
from clippool.reducer.process import Reducer
from clippool.scheduler.census import Asked

T = TypeVar("T", Queue, Running)

TIMEOUT_S = 2.0


class Steering:
    def __init__(self, reducer: Reducer, port: SchedulingPort, scheduling: Scheduling) -> None:
        self._peers, self._port, self._scheduling = reducer.peers, port, scheduling
        self.drains = Drains(reducer, lambda: scheduling.set_drained(self.drains.names))
        scheduling.before_return.append(self.drains.catch_up)
        reducer.state.amendments.on_priority = self._on_priority
        self._peers.handle_extension("queue", partial(self._on_asked, self._queue_here))
        self._peers.handle_extension("ps", partial(self._on_asked, self._running_here))

    def _on_priority(self, job: JobPlace, priority: int) -> None:
        for leader in list(self._scheduling.leaders.values()):
            leader.set_priority(job, priority)

    async def _from_leaders(
        self, asked: Asked, read: Callable[[str, Leader, list[int]], T]
    ) -> tuple[list[T], bool]:
        """And whether any is left out."""
        found, is_partial, slices = list[T](), not self._port.places.reducers, Slices(self._port)
        for task, leader in list(self._scheduling.leaders.items()):
            await slices.pause()
            if asked.task not in (None, task) or self._scheduling.leaders.get(task) is not leader:
                continue
            if self._scheduling.is_settled(task):
                tokens = [leader.jobs.token_of(job) or 0 for job in asked.jobs or ()]
                with contained.reading(f"a read of task {task}"):
                    found.append(read(task, leader, tokens))
                    continue
            is_partial = True
        return found, is_partial

    async def _queue_here(self, asked: Asked) -> Queue:
        found = await self._from_leaders(
            asked, lambda task, one, jobs: one.scheduler.queue(task, asked, jobs)
        )
        return _queue_of(asked, *found)

    async def _running_here(self, asked: Asked) -> Running:
        found = await self._from_leaders(
            asked, lambda task, one, jobs: one.scheduler.ps(task, asked, jobs, self._port.now())
        )
        return _running_of(asked, *found)

    async def _on_asked(self, read: Callable[[Asked], Awaitable[object]], body: bytes) -> bytes:
        return msgspec.msgpack.encode(await read(msgspec.msgpack.decode(body, type=Asked)))

    async def _gather(
        self, name: str, kind: type[T], asked: Asked, reducers: Sequence[str]
    ) -> tuple[list[T], bool]:
        async def ask(reducer: str) -> T:
            with suppress(Unavailable):
                body = await self._peers.call_extension(
                    reducer, name, msgspec.msgpack.encode(asked), TIMEOUT_S
                )
                return msgspec.msgpack.decode(body, type=kind)
            return kind(partial=True)

        places = self._port.places
        found = await asyncio.gather(*map(ask, reducers))
        return found, not reducers or self._port.now() < places.moved_at + SETTLE_S

    def _leading(self, asked: Asked) -> Sequence[str]:
        if asked.task is None:
            return self._port.live_reducers()
        return list(filter(None, [self._port.scheduler_of(asked.task)]))

    async def queue(self, asked: Asked, reducers: Sequence[str] | None = None) -> Queue:
        """Of the tasks that these reducers lead, or of all."""
        return _queue_of(asked, *await self._gather("queue", Queue, asked, reducers or self._leading(asked)))

    async def running(self, asked: Asked) -> Running:
        return _running_of(asked, *await self._gather("ps", Running, asked, self._leading(asked)))


def _is_partial(parts: Iterable[Queue | Running]) -> bool:
    return any(one.partial for one in parts)


def _queue_of(asked: Asked, parts: list[Queue], is_partial: bool) -> Queue:
    pools = chain.from_iterable(one.pools for one in parts)
    jobs = heapq.merge(*(one.jobs for one in parts), key=lambda job: (-job.priority, job.accepted_ms))
    return Queue(
        sorted(pools, key=lambda one: (one.task, one.version, one.need)),
        list(islice(jobs, asked.limit)),
        sum(one.total_jobs for one in parts),
        is_partial or _is_partial(parts),
    )


def _running_of(asked: Asked, parts: list[Running], is_partial: bool) -> Running:
    rollouts = heapq.merge(*(one.rollouts for one in parts), key=lambda one: -one.seconds)
    total = sum(one.total for one in parts)
    return Running(list(islice(rollouts, asked.limit)), total, is_partial or _is_partial(parts))
