"""Checksums a large table, or copies and digests a sealed one, a slice at a time between other jobs' work.

A message that needs either waits for it, which the protocol sees only as a delay.
"""

import asyncio
from collections.abc import Callable

from clippool.protocol.consensus.state import State
from clippool.protocol.job.job import JobReplica
from clippool.reducer.fillings import REST_S
from clippool.reducer.tasks import Tasks


class Snapshots:
    def __init__(self, state: State, tasks: Tasks) -> None:
        self._state, self._tasks = state, tasks
        self._waiting: dict[int, list[Callable[[], None]]] = {}
        self._summing: dict[int, list[Callable[[], None]]] = {}

    def when_summed(self, key: int, then: Callable[[], None]) -> None:
        """Call `then` once the table's checksum is ready, or a report has changed the table meanwhile."""
        job = self._state.jobs.get(key)
        if key in self._summing:
            self._summing[key].append(then)
        elif job and job.entry and not job.table.has_quick_checksum:
            self._summing[key] = [then]
            self._tasks.spawn(self._sum(job))
        else:
            then()

    async def _sum(self, job: JobReplica) -> None:
        slices = job.table.checksum_in_slices()
        while self._state.jobs.get(job.key) is job and next(slices, False) is None:
            await asyncio.sleep(REST_S)
        for then in self._summing.pop(job.key):
            then()

    def when_ready(self, key: int, then: Callable[[], None]) -> None:
        """Call `then` once the job's snapshot is ready, which for most jobs is at once.

        A replica that missed the seal tries once, since its table may go on changing.
        """
        job = self._state.jobs.get(key)
        if key in self._waiting:
            self._waiting[key].append(then)
        elif job and job.entry and not job.table.has_quick_snapshot:
            self._waiting[key] = [then]
            self._tasks.spawn(self._take(job, job.is_sealed))
        else:
            then()

    async def _take(self, job: JobReplica, was_sealed: bool) -> None:
        def is_wanted() -> bool:
            return self._state.jobs.get(job.key) is job and (job.is_sealed or not was_sealed)

        while is_wanted() and not job.table.has_quick_snapshot:  # a merge makes it start again
            for _ in job.table.snapshot_in_slices(self._state.names):
                await asyncio.sleep(REST_S)
                if not is_wanted():
                    break
            if not job.is_sealed:
                break
        for then in self._waiting.pop(job.key):
            then()
