"""How late and how busy a reducer is."""

from collections import deque
from operator import sub

from clippool.protocol.admission.capacity import Usage
from clippool.protocol.consensus.state import State
from clippool.protocol.timing import SLOW_TICK_S, TICK_S
from clippool.reducer.ports import Ports

# A log that syncs in groups is always writing. Its bandwidth runs short when writing a group takes longer
# than syncing it, which is at about this size.
HALF_BUSY_LOG_BYTES = 2**19
STANDSTILL_S = 1.0
PAUSE_S = STANDSTILL_S / 2  # a shorter gap between ticks may be only load, which must not stop every change


class Meter:
    def __init__(self, state: State, ports: Ports) -> None:
        self._state, self._clock, self._processor, self._log = state, ports.clock, ports.processor, ports.log
        self._background = ports.background
        self.stall_s = 0.0  # how late the last tick was
        self.lag_s = 0.0  # how late ticks have lately been
        self._ticked_at = self._read_at = ports.clock.now()
        self._pauses = deque[tuple[float, float]](
            maxlen=2
        )  # the last ones, from and to. Two are a standstill
        self._totals = self._read()

    def has_stood_still(self, in_last_s: float) -> bool:
        """For `STANDSTILL_S` of that time, in all. The tick that ends a pause may be yet to come."""
        since = (now := self._clock.now()) - in_last_s
        pauses = (
            (start, end) for start, end in (*self._pauses, (self._ticked_at, now)) if end - start > PAUSE_S
        )
        return sum(max(end - max(start, since), 0) for start, end in pauses) > STANDSTILL_S

    def tick(self, now: float, due_s: float = TICK_S) -> None:
        """`due_s` is how long after the last one it was due."""
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        self.stall_s = max(elapsed_s - due_s, 0)
        if elapsed_s > PAUSE_S:
            self._pauses.append((now - elapsed_s, now))
        lag_s = min(self.stall_s, SLOW_TICK_S + 2 * self.lag_s)  # one long pause is no queue
        self.lag_s += (lag_s - self.lag_s) * min(elapsed_s / SLOW_TICK_S, 0.3)

    def _read(self) -> tuple[float, ...]:
        processor = self._processor
        times_s = self._clock.busy_s(), self._background.spent_s, processor.waited_s(), processor.threads_s()
        return self._state.work_done(), processor.system_calls(), *times_s

    def usage(self, queued_s: float) -> Usage:
        """Since the last call. `queued_s` is how long jobs and reports wait here, beside the loop's lag."""
        before, self._totals, now = self._totals, self._read(), self._clock.now()
        elapsed_s, self._read_at = max(now - self._read_at, TICK_S), now
        work, calls, ran_s, background_s, waited_s, threads_s = map(sub, self._totals, before)
        # Count only on this reducer's own part of the machine. One that is down will want its part back.
        busy_s = max(ran_s + waited_s, (ran_s + threads_s) / self._processor.cores)
        if ran_s > 0:  # background work gives way to jobs, so its time is theirs to take
            busy_s *= max(1 - background_s / ran_s, 0)
        disk_share = self._log.backlog_bytes / (self._log.backlog_bytes + HALF_BUSY_LOG_BYTES)
        busy_share = max(busy_s / elapsed_s, disk_share)
        return Usage(elapsed_s, max(work, 0), busy_share, int(calls), self.lag_s + queued_s)
