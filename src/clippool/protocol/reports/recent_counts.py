"""How many rows each open job had a moment ago, by this replica's own monotonic clock."""

from collections import deque

import numpy as np
from numpy.typing import NDArray

STEP_S, STEPS = 0.01, 16  # together they must span `closing.DRAIN_QUIET_S`


class RecentCounts:
    """Keeps a copy of all jobs' counts from the start of each recent step in which some report came."""

    def __init__(self) -> None:
        self._steps = deque[tuple[float, NDArray[np.int64]]](maxlen=STEPS)  # each with its end

    def before_change(self, now: float, reports: NDArray[np.int64], draws: NDArray[np.int64]) -> None:
        if not self._steps or now >= self._steps[-1][0]:
            self._steps.append((now + STEP_S, reports + draws))

    def forget(self, handle: int) -> None:
        """Its job has closed, and the next to get this handle starts from nothing."""
        for _, counts in self._steps:
            counts[handle : handle + 1] = 0

    def since(self, handle: int, at: float) -> list[int]:
        """The job's earlier counts, from up to `STEP_S` before that time on."""
        return [int(counts[handle : handle + 1].sum()) for end, counts in self._steps if end > at]
