"""Under `max_samples`, or a `time_limit` that a queue would use up, a worker starts what Inspect would."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from typing import Any, ClassVar, cast
from weakref import WeakSet

from inspect_ai import Task
from inspect_ai._eval.task.run import create_sample_semaphore
from inspect_ai.log import EvalConfig
from inspect_ai.model import Model
from inspect_ai.model._model import model_concurrency_key
from inspect_ai.util._concurrency import DynamicSampleLimiter, adaptive_controllers

from clippool.model.errors import NotReady

RETRY_S = 1
WAITS_S = 5  # a job that was handed back asks again within this time
QUEUE_S = 2 * RETRY_S  # as long as a worker rests after a hand-back, so that no place is idle meanwhile


@asynccontextmanager
async def one_of(places: asyncio.Semaphore) -> AsyncIterator[None]:
    """A rollout that gets none soon is handed back, since another worker may have one."""
    try:
        async with asyncio.timeout(QUEUE_S):
            await places.acquire()
    except TimeoutError:
        raise NotReady(RETRY_S) from None
    try:
        yield
    finally:
        places.release()


class Turns:
    """Those of one task and model. Several may share a pool of connections."""

    _all: ClassVar[WeakSet["Turns"]] = WeakSet()

    def __init__(self, task: Task, max_samples: int | None) -> None:
        self._all.add(self)
        self._running, self._waits_until = 0, -math.inf
        api = cast(Model, task.model).api
        self._pool = model_concurrency_key(api)
        self._limiter: Any = create_sample_semaphore(EvalConfig(max_samples=max_samples), task.config, api)

    @property
    def _limit(self) -> int:
        """Each evaluation has a controller of its own, and the limiter outlasts them."""
        if isinstance(self._limiter, DynamicSampleLimiter):
            for controller in adaptive_controllers():
                if controller.key == self._pool:
                    return controller.concurrency + self._limiter.BUFFER
        return int(self._limiter.limit)

    @contextmanager
    def take(self) -> Iterator[None]:
        """A rollout that has no turn is handed back, since a wait would count toward its own time limit."""
        now, sharing = time.monotonic(), [one for one in self._all if one._pool == self._pool]
        # While one waits, all keep to its limit and take no more than it has, or it might never get a turn.
        rivals = [self, *(one for one in sharing if now < one._waits_until)]
        is_full = sum(one._running for one in sharing) >= min(one._limit for one in rivals)
        if is_full or self._running > min(one._running for one in rivals):
            self._waits_until = now + WAITS_S
            raise NotReady(RETRY_S)
        self._running, self._waits_until = self._running + 1, -math.inf
        try:
            yield
        finally:
            self._running -= 1
