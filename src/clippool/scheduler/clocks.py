"""How far a host's clock is ahead of each worker's, so that a message's delay adds nothing to its times."""

import math

from clippool.scheduler.jobs.watching import Run

MAX_RUNS = 50_000
MAX_DRIFT = 1e-3  # between two clocks' rates


class Clocks:
    def __init__(self) -> None:
        self._leads: dict[Run, tuple[float, float]] = {}  # each with when its run was last heard

    def lead_s(self, run: Run) -> float | None:
        """It is too large by the delay of the run's quickest recent message."""
        return self._leads[run][0] if run in self._leads else None

    def hear(self, run: Run, clock_s: float, now: float) -> float:
        """Returns when a message with this `clock_s` was sent."""
        lead_s, at = self._leads.pop(run, (math.inf, now))
        lead_s = min(lead_s + MAX_DRIFT * (now - at), now - clock_s)
        self._leads[run] = lead_s, now
        if len(self._leads) > MAX_RUNS:
            del self._leads[next(iter(self._leads))]
        return clock_s + lead_s
