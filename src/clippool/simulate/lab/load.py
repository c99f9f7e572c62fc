"""What the processes of the load have in common: where they connect, and whether they kept up."""

import asyncio
import time
from collections.abc import Coroutine, Iterable, Sequence
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

from clippool.simulate.processes import receive
from clippool.simulate.strain import BusyMeter, histogram, percentiles_in

PROBE_EVERY_S = 0.02


class Strain(NamedTuple):
    """Of one process."""

    busy: float  # as `BusyMeter` gives it
    late_s: (
        float  # the 99th percentile of its timers' lateness, until the hold ended or after, if that is more
    )
    cores: float  # that it used during the hold
    receipts: Sequence[int] = ()  # a `histogram` of how long its single rollouts took to be saved
    frame_bytes: int = 0  # of its workers' frames and their answers


class Clock:
    """Seconds from the start of the run. It also measures the strain on its process."""

    def __init__(self, start: float, hold: tuple[float, float]) -> None:
        self.start, self._hold = start, hold
        self._busy = BusyMeter()
        self._late_s: tuple[list[float], list[float]] = [0], [0]
        self._cpu_s = [0.0, 0.0]  # at each end of the hold
        self._probing = asyncio.create_task(self._probe())

    def now(self) -> float:
        return time.monotonic() - self.start

    async def until(self, at: float) -> None:
        while (left_s := at - self.now()) > 0:
            await asyncio.sleep(min(max(left_s, 0.001), 3600))

    def stop(self) -> Strain:
        self._probing.cancel()
        late_s = max(percentiles_in(histogram(each))["p99_s"] for each in self._late_s)
        cores = (self._cpu_s[1] - self._cpu_s[0]) / (self._hold[1] - self._hold[0])
        return Strain(self._busy.stop(), late_s, cores)

    async def _probe(self) -> None:
        """Probes are due at fixed times, so a stall makes as many of them late as it lasts for."""
        at = 0.0
        while True:
            await self.until(at)
            self._late_s[at > self._hold[1]].append(self.now() - at)
            for end, end_at in enumerate(self._hold):
                if at <= end_at:
                    self._cpu_s[end] = time.process_time()
            at += PROBE_EVERY_S


async def first_of(*work: Coroutine[Any, Any, Any]) -> None:
    """Run all until one of them ends or raises, and then cancel the rest."""
    tasks = [asyncio.create_task(each) for each in work]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    for task in done:
        task.result()


async def until_told(parent: Connection, work: Iterable[Coroutine[Any, Any, None]]) -> None:
    """Run all until the parent speaks, or one of them raises."""

    async def then_wait(each: Coroutine[Any, Any, None]) -> None:
        await each
        await asyncio.Event().wait()

    await first_of(receive(parent), *map(then_wait, work))
