"""Fills the table of a large `from_job` a slice at a time, before the job opens.

A message that would open the job waits for that, which the protocol sees only as a delay.
"""

import asyncio
from collections.abc import Callable

from clippool.protocol.consensus.state import State
from clippool.reducer.tasks import Tasks

REST_S = 0.001  # after each slice, in which other work may take many turns of the loop


class Fillings:
    def __init__(self, state: State, tasks: Tasks, now: Callable[[], float]) -> None:
        self._state, self._tasks, self._now = state, tasks, now
        self._waiting: dict[int, list[Callable[[], None]]] = {}

    def start(self, key: int) -> None:
        if key not in self._waiting and self._state.fill_ahead(key, self._now()):
            self._waiting[key] = []
            self._tasks.spawn(self._fill(key))

    def when_ready(self, key: int, then: Callable[[], None]) -> None:
        """Call `then` once the job can open quickly, which for most jobs is at once."""
        self.start(key)
        if key in self._waiting:
            self._waiting[key].append(then)
        else:
            then()

    async def _fill(self, key: int) -> None:
        while self._state.fill_ahead(key, self._now()):
            await asyncio.sleep(REST_S)
        for then in self._waiting.pop(key):
            then()
