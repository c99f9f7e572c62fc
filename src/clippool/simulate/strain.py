"""Whether the load kept up. A run in which it did not says nothing about the service."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from clippool.simulate.rollouts import Floats
from clippool.simulate.workload import Ints

LATENESS_EDGES_S = np.geomspace(1e-5, 1e3, 401)
WINDOW_S = 5
MAX_BUSY = 0.9
MAX_LATE_S = 0.5


def histogram(times_s: Floats | Sequence[float]) -> Ints:
    return np.bincount(np.searchsorted(LATENESS_EDGES_S, times_s), minlength=len(LATENESS_EDGES_S) + 1)


def percentiles_in(counts: Ints) -> dict[str, float]:
    """Each is rounded up by at most 5%."""
    shares = {"p50_s": 0.5, "p99_s": 0.99, "max_s": 1}
    at = np.searchsorted(np.cumsum(counts), np.array(list(shares.values())) * counts.sum())
    return dict(zip(shares, LATENESS_EDGES_S.take(at, mode="clip").tolist(), strict=True))


class BusyMeter:
    """The largest share of any `WINDOW_S` in which this process ran, or its event loop waited for a core.

    Python runs one thread at a time, so a share near 1 leaves the process no room to catch up.
    """

    def __init__(self) -> None:
        self._samples = [self._sample()]
        self._task = asyncio.create_task(self._keep_sampling())

    def stop(self) -> float:
        """A run shorter than the window counts as idle for the rest of it."""
        self._task.cancel()
        at_s, busy_s = np.array([*self._samples, self._sample()]).T
        return float((busy_s - np.interp(at_s - WINDOW_S, at_s, busy_s)).max() / WINDOW_S)

    async def _keep_sampling(self) -> None:
        while True:
            await asyncio.sleep(1)
            self._samples.append(self._sample())

    @staticmethod
    def _sample() -> tuple[float, float]:
        waited_ns = 0
        with contextlib.suppress(FileNotFoundError):  # a kernel may be built without it
            waited_ns = int(Path("/proc/self/schedstat").read_text().split()[1])
        return time.monotonic(), time.process_time() + waited_ns / 1e9


def why_starved(who: str, busy: float, late_s: float) -> str | None:
    if busy > MAX_BUSY:
        return f"a process of {who} was {busy:.0%} busy for {WINDOW_S} s"
    return f"{who} ran {late_s:.1f} s late" if late_s > MAX_LATE_S else None
