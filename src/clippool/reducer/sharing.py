"""Lets callers who ask the same thing at the same time share one read."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

T = TypeVar("T")


class SharedReads(Generic[T]):
    """One read of each name runs at a time. A caller gets one that begins after its call, so never a stale
    answer."""

    def __init__(self) -> None:
        self._latest: dict[Hashable, asyncio.Task[T]] = {}
        self._waiting: set[asyncio.Task[T]] = set()  # those that have not begun

    async def get(self, name: Hashable, read: Callable[[], Awaitable[T]]) -> T:
        async def run(before: asyncio.Task[T] | None) -> T:
            if before:
                await asyncio.wait([before])
            before = None  # or each would keep the answers of all before it
            self._waiting.discard(task)
            return await read()

        def forget(ended: asyncio.Task[T]) -> None:
            self._waiting.discard(ended)
            if self._latest.get(name) is ended:
                del self._latest[name]
            if not ended.cancelled():
                ended.exception()  # its callers may all have gone

        if (latest := self._latest.get(name)) and latest in self._waiting:
            return await asyncio.shield(latest)
        task = self._latest[name] = asyncio.get_running_loop().create_task(run(latest))
        del latest
        self._waiting.add(task)
        task.add_done_callback(forget)
        return await asyncio.shield(task)
