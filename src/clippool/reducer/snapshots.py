"""Copies and digests a large sealed table a slice at a time, with other jobs' work in between.

A message that needs the copy waits for it, which the protocol sees only as a delay.
"""

import asyncio
from collections.abc import Callable

from clippool.protocol.job import JobReplica
from clippool.protocol.state import State
from clippool.reducer.tasks import Tasks


class Snapshots:
    def __init__(self, state: State, tasks: Tasks) -> None:
        self._state, self._tasks = state, tasks
        self._waiting: dict[int, list[Callable[[], None]]] = {}

    def when_ready(self, key: int, then: Callable[[], None]) -> None:
        """Call `then` once the job's snapshot is ready, which for most jobs is at once."""
        job = self._state.jobs.get(key)
        if key in self._waiting:
            self._waiting[key].append(then)
        elif job and job.entry and job.is_sealed and not job.table.has_quick_snapshot:
            self._waiting[key] = [then]
            self._tasks.spawn(self._take(job))
        else:
            then()

    async def _take(self, job: JobReplica) -> None:
        def is_wanted() -> bool:
            return self._state.jobs.get(job.key) is job and job.is_sealed

        while is_wanted() and not job.table.has_quick_snapshot:  # a merge makes it start again
            for _ in job.table.snapshot_in_slices(self._state.names):
                await asyncio.sleep(0)
                if not is_wanted():
                    break
        for then in self._waiting.pop(job.key):
            then()
