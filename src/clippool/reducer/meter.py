"""How busy a reducer is, from one tick to the next."""

from clippool.protocol.admission import Usage
from clippool.protocol.timing import SLOW_TICK_S, TICK_S
from clippool.reducer.ports import Ports

# A log that syncs in groups is always writing, so its use shows only in how long a record waits. As in an
# M/M/1 queue, it is half busy when that is twice the time of one write, which is taken to be slow.
HALF_BUSY_DISK_WAIT_S = 0.04


class Meter:
    def __init__(self, ports: Ports) -> None:
        self._clock, self._processor, self._log = ports.clock, ports.processor, ports.log
        self.stall_s = 0.0  # how late the last tick was
        self.lag_s = 0.0  # how late ticks have lately been
        self.idle_share = 1.0  # of a core, lately
        self._totals = self._read()
        self._disk_wait_s = 0.0
        self._disk_asked_at: float | None = None

    def _read(self) -> tuple[float, float, float, int]:
        clock, processor = self._clock, self._processor
        return clock.now(), clock.busy_s(), processor.waited_s(), processor.system_calls()

    def tick(self, queued_s: float) -> Usage:
        """`queued_s`: how long jobs and reports wait in this process, beside the event loop's lag."""
        before, self._totals = self._totals, self._read()
        elapsed_s, busy_s, waited_s, calls = (
            new - old for new, old in zip(self._totals, before, strict=True)
        )
        elapsed_s = max(elapsed_s, TICK_S)
        self.stall_s = elapsed_s - TICK_S
        lag_s = min(self.stall_s, SLOW_TICK_S + 2 * self.lag_s)  # one long pause is no queue
        self.lag_s += (lag_s - self.lag_s) * min(elapsed_s / SLOW_TICK_S, 0.3)
        self.idle_share += (1 - busy_s / elapsed_s - self.idle_share) * TICK_S / SLOW_TICK_S
        disk_s = max(self._time_disk() - self.lag_s, 0)
        busy_share = max((busy_s + waited_s) / elapsed_s, disk_s / (disk_s + HALF_BUSY_DISK_WAIT_S))
        return Usage(elapsed_s, busy_share, int(calls), self.lag_s + queued_s + disk_s)

    def _time_disk(self) -> float:
        now = self._clock.now()
        if self._disk_asked_at is None:
            self._disk_asked_at = now
            self._log.when_durable(self._on_durable)
            return self._disk_wait_s
        return max(self._disk_wait_s, now - self._disk_asked_at)

    def _on_durable(self) -> None:
        self._disk_wait_s, self._disk_asked_at = self._clock.now() - (self._disk_asked_at or 0), None
