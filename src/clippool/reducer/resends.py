"""Holds a frame whose jobs are all closing or closed, until they have closed. The protocol sees only a delay.

When a node dies in a burst, its clients resend reports whose jobs are sealed by then. A replica can only
answer "not yet", and judging each new try takes the time in which it would close them. See journal/3161.
"""

import asyncio
from collections.abc import Callable

import numpy as np

from clippool.model.rows import report_dtype
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Append
from clippool.protocol.reports.names import distinct
from clippool.protocol.timing import FAILURE_TIMEOUT_S, RETRY_S
from clippool.reducer.tasks import Tasks

MIN_ROWS, MIN_SEALED_JOBS = 32, 3  # for fewer, another try costs little
MAX_HELD_S = 2 * FAILURE_TIMEOUT_S  # a sender waits four times as long for an answer
MAX_HELD_BYTES = 16 * 2**20


class Resends:
    def __init__(self, state: State, tasks: Tasks, now: Callable[[], float]) -> None:
        self._state, self._tasks, self._now, self._held_bytes = state, tasks, now, 0

    def hold(self, frame: Append, then: Callable[[], None]) -> bool:
        """Whether it holds the frame, and so will call `then`."""
        if not (sealed := self._sealed_jobs(frame)) or self._held_bytes > MAX_HELD_BYTES:
            return False
        self._held_bytes += len(frame.rows)
        self._tasks.spawn(self._wait(sealed, len(frame.rows), then))
        return True

    def _sealed_jobs(self, frame: Append) -> list[int]:
        """Empty if an open job may be waiting for some of its rows."""
        jobs = self._state.jobs
        first = jobs.get(int.from_bytes(frame.rows[:8], "little"))
        if (first and not first.is_sealed) or len(frame.workers) < 8 * MIN_ROWS:
            return []
        keys = distinct(np.frombuffer(frame.rows, report_dtype(len(frame.metrics) or 1))["job"]).tolist()
        sealed = []
        for job in filter(None, map(jobs.get, keys)):
            if not (job.entry and job.is_sealed):
                return []
            sealed.append(job.key)
        return sealed if len(sealed) >= MIN_SEALED_JOBS else []

    async def _wait(self, sealed: list[int], size_bytes: int, then: Callable[[], None]) -> None:
        until = self._now() + MAX_HELD_S
        for key in sealed:
            while (job := self._state.jobs.get(key)) and job.is_sealed and self._now() < until:
                await asyncio.sleep(2 * RETRY_S)
        self._held_bytes -= size_bytes
        then()
