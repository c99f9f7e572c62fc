"""A worker's connection to the cluster, which carries the frames of all its tasks."""

import asyncio
from collections.abc import Callable

from clippool.client.transport.address import Access


class Channel:
    """One task's part of the connection."""

    def __init__(self, task: str, on_answer: Callable[[bytes], None], on_reset: Callable[[], None]) -> None:
        self.task, self.on_answer, self.on_reset = task, on_answer, on_reset

    def send(self, frame: bytes) -> None:
        """Never blocks or raises. A frame that cannot go now is dropped, and `on_reset` follows later."""


class FleetLink:
    """`on_reset` means that frames may have been lost: send one now that names no leader.

    It is called at each connection, the first included, and whenever the task's leader has moved.
    """

    def __init__(self, access: Access) -> None:
        self._access, self._closed = access, asyncio.Event()
        self.problem: str | None = None  # why it has no connection now

    def channel(self, task: str, on_answer: Callable[[bytes], None], on_reset: Callable[[], None]) -> Channel:
        return Channel(task, on_answer, on_reset)

    async def run(self) -> None:
        """Stay connected until `close`. Raises a `ClippoolError` for a refusal that no retry would change."""
        await self._closed.wait()

    def close(self) -> None:
        """What has been sent is still delivered, if the connection lasts."""
        self._closed.set()
