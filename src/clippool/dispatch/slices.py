"""Lets a long read of schedulers make way for their turns."""

import asyncio
from functools import partial

from clippool.dispatch.port import SchedulingPort
from clippool.reducer.tasks import resolve

SLICE_S = 0.002


class Slices:
    def __init__(self, port: SchedulingPort) -> None:
        self._port, self._began_at = port, port.now()

    async def pause(self) -> None:
        """If this slice has had its time, it goes on after the turns that are due."""
        if self._port.now() > self._began_at + SLICE_S:
            resumed = asyncio.get_running_loop().create_future()
            self._port.soon(partial(resolve, resumed))
            await resumed
            self._began_at = self._port.now()
