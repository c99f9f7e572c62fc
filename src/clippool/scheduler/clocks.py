"""How far a host's clock is ahead of each worker's, so that it can tell when an assignment arrived."""

from clippool.scheduler.jobs.watching import Run

MAX_RUNS = 50_000


class Clocks(dict[Run, float]):
    """Each is too large by the delay of its run's quickest message."""

    def hear(self, run: Run, clock_s: float, now: float) -> None:
        self[run] = min(self.pop(run, now - clock_s), now - clock_s)
        if len(self) > MAX_RUNS:
            del self[next(iter(self))]
