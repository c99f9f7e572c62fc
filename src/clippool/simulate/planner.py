"""Tells a team when each job's map phase will end. Working that out costs more than the job's requests."""

import asyncio
import os
from collections import deque
from multiprocessing.connection import Connection

from clippool.simulate.processes import Child
from clippool.simulate.schedule import MapPhase, map_phase
from clippool.simulate.workload import Workload

MAX_PLANNED_FIRST = 2000
MAX_ASKED = 64  # so that neither side of the pipe ever blocks the team


class Planner:
    """Plans the first jobs before the clock starts, and the rest in a process of its own, once accepted."""

    def __init__(self, load: Workload, jobs: range) -> None:
        first = jobs[:MAX_PLANNED_FIRST] if load.map_s else jobs
        self._child = Child(_plan, load) if len(first) < len(jobs) else None
        self._planned = {job: map_phase(load, job) for job in first}
        self._asked, self._room = deque[asyncio.Future[MapPhase]](), asyncio.Semaphore(MAX_ASKED)
        if self._child:
            asyncio.get_running_loop().add_reader(self._child.pipe.fileno(), self._answered, self._child)
            os.set_blocking(self._child.pipe.fileno(), True)  # watching it made it non-blocking

    async def phase_of(self, job: int) -> MapPhase:
        if job in self._planned or not self._child:
            return self._planned.pop(job)
        async with self._room:
            self._asked.append(answer := asyncio.Future[MapPhase]())
            self._child.pipe.send(job)
            return await answer

    def _answered(self, child: Child) -> None:
        self._asked.popleft().set_result(child.receive())

    def close(self) -> None:
        if self._child:
            asyncio.get_running_loop().remove_reader(self._child.pipe.fileno())
            self._child.close()


async def _plan(team: Connection, load: Workload) -> None:
    while True:
        team.send(map_phase(load, team.recv()))
