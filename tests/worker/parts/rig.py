"""A real worker with real processes, whose link leads to a `Leader` in this one."""

import asyncio
import contextlib
import textwrap
from pathlib import Path
from types import SimpleNamespace

from clippool.worker.agent import Worker
from tests.worker.parts.leader import Leader

PREAMBLE = "import asyncio, os, signal, subprocess, sys, threading, time, clippool\n"
PATIENCE_S = 60


class Link:
    def __init__(self, leaders, delay_s=0):
        self._leaders, self._delay_s, self._closed = leaders, delay_s, asyncio.Event()
        self.is_cut = self.is_clogged = False

    def channel(self, task, on_answer, on_reset):
        def send(frame):
            if not self.is_cut:
                later(self._delay_s, on_answer, self._leaders[task].hear(frame))

        later = asyncio.get_running_loop().call_later
        return SimpleNamespace(send=send)

    async def run(self):
        await self._closed.wait()

    def close(self):
        self._closed.set()


class Rig:
    def __init__(self, concurrency, processes, tasks):
        self.leaders = {task: Leader() for task in tasks}
        self.leader, self.link = self.leaders[tasks[0]], Link(self.leaders)
        self.add = self.leader.add
        self.worker = Worker(self.link, "w", tasks, "z", processes, concurrency)
        self.running = asyncio.create_task(self.worker.run())

    async def until(self, condition):
        async with asyncio.timeout(PATIENCE_S):
            while not condition():
                if self.running.done():
                    self.running.result()
                await asyncio.sleep(0.01)

    async def started(self, rows):
        await self.until(lambda: all(row.started_at is not None or row.kind for row in rows))
        return rows

    async def ended(self, rows):
        await self.until(lambda: all(row.kind for row in rows))
        return [row.outcome for row in rows]


@contextlib.asynccontextmanager
async def rig_of(source, concurrency=8, processes=1, tasks=("my_eval:run",)):
    """The source is written into the current folder."""
    Path("my_eval.py").write_text(PREAMBLE + textwrap.dedent(source))
    rig = Rig(concurrency, processes, tasks)
    try:
        yield rig
    finally:
        rig.running.cancel()
        await asyncio.wait([rig.running])
