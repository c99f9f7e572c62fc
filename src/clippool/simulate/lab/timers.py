"""Timers for tens of thousands of rollouts in one process."""

import asyncio
import math
import random
from collections.abc import Callable

GRAIN_S = 0.005


class CoarseTimers:
    """Those that are due within `GRAIN_S` share one wake-up. The wait counts as latency."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._phase = random.random()  # so that processes do not wake together
        self._due: dict[int, list[Callable[[], object]]] = {}

    def time(self) -> float:
        return self._loop.time()

    def call_at(self, when: float, callback: Callable[[], object]) -> None:
        if (tick := math.ceil(when / GRAIN_S - self._phase)) not in self._due:
            self._due[tick] = []
            self._loop.call_at((tick + self._phase) * GRAIN_S, self._fire, tick)
        self._due[tick].append(callback)

    def _fire(self, tick: int) -> None:
        for callback in self._due.pop(tick):
            callback()
