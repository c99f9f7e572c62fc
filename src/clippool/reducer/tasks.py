"""Background tasks that stop together, and whose bugs are never swallowed."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextlib import suppress
from typing import Any

from clippool.model.errors import Unavailable
from clippool.protocol.timing import CALM_S, TICK_S

MAX_DRIFT_S = TICK_S / 15
SWEPT_JOBS, SWEEP_REST_S = 500, 2 * TICK_S
PAUSE_AFTER_BYTES, PAUSE_S = 2**18, 0.001


class Tasks:
    def __init__(self, wall_ns: Callable[[], int] = lambda: 0) -> None:
        self._wall_ns = wall_ns
        self._running: dict[object, asyncio.Task[Any]] = {}
        self.failed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._now = asyncio.get_running_loop().time
        self._calm_from, self._resting = self._now() + CALM_S, dict[asyncio.Future[None], None]()

    @property
    def is_calm(self) -> bool:
        return self._now() > self._calm_from

    def stir(self) -> None:
        """The cluster has changed, or some part of it is in trouble. Work that rests goes on at once."""
        self._calm_from = self._now() + CALM_S
        for resting in self._resting:
            resolve(resting)

    def spawn(self, work: Coroutine[Any, Any, Any], name: object = None) -> None:
        """`Unavailable` just ends a task. Any other error fails `self.failed`, which stops the process."""
        name = name or object()
        task = self._running[name] = asyncio.get_running_loop().create_task(work)
        task.add_done_callback(lambda _: self._ended(name))

    def once(self, name: object, work: Callable[..., Coroutine[Any, Any, Any]], *args: Any) -> None:
        """Start `work`, unless a task of this name is still running."""
        if name not in self._running:
            self.spawn(work(*args), name)

    def every(self, period_s: float, work: Callable[[], Awaitable[float | None]], calm_s: float = 0) -> None:
        """Repeat `work`, which may return its next period. While the cluster is calm, `calm_s` is the period.

        Waking is costly, so all periodic work drifts to the same wall-clock ticks.
        """

        async def repeat() -> None:
            while True:
                wait_s = period_s
                with suppress(Unavailable):
                    wait_s = await work() or period_s
                if calm_s and self.is_calm:
                    await self._rest(self._to_tick_s(calm_s))
                else:
                    await asyncio.sleep(self._to_tick_s(wait_s))

        self.spawn(repeat())

    def _to_tick_s(self, period_s: float) -> float:
        grid_s = min(period_s, 2 * TICK_S)
        late_s = (self._wall_ns() / 1e9 + grid_s / 2) % grid_s - grid_s / 2
        return period_s - min(max(late_s, -MAX_DRIFT_S), MAX_DRIFT_S)

    async def _rest(self, most_s: float) -> None:
        self._resting[resting := asyncio.get_running_loop().create_future()] = None
        try:
            await within(most_s, resting)
        finally:
            del self._resting[resting]

    def _ended(self, name: object) -> None:
        task = self._running.pop(name)
        error = None if task.cancelled() else task.exception()
        if error and not isinstance(error, Unavailable):
            self.fail(error)

    def fail(self, error: BaseException) -> None:
        if not self.failed.done():
            self.failed.set_exception(error)

    def cancel(self) -> None:
        for task in self._running.values():
            task.cancel()


async def sweep(keys: Iterable[int], rest_s: float = SWEEP_REST_S) -> AsyncIterator[list[int]]:
    """Jobs' keys, a few at a time. However many are open, work on each takes a small share of the loop."""
    listed = list(keys)
    for start in range(0, len(listed), SWEPT_JOBS):
        if start:
            await asyncio.sleep(rest_s)
        yield listed[start : start + SWEPT_JOBS]


class Pauses:
    """Lets other work run after each slice of a long task."""

    def __init__(self) -> None:
        self._done_bytes = 0

    async def after(self, size_bytes: int) -> None:
        self._done_bytes += size_bytes
        if self._done_bytes > PAUSE_AFTER_BYTES:
            self._done_bytes = 0
            await asyncio.sleep(PAUSE_S)


def resolve(future: "asyncio.Future[Any]", value: Any = None) -> None:
    if not future.done():
        future.set_result(value)


async def within(timeout_s: float, future: "asyncio.Future[Any]") -> Any:
    """The future's value, or None on a time-out, which also resolves the future."""
    timer = future.get_loop().call_later(timeout_s, resolve, future)
    try:
        return await future
    finally:
        timer.cancel()
