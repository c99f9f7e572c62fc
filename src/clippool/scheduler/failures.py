"""Whose fault a failure is. It counts against its shard unless it is part of a streak that shows otherwise.

A bad shard fails alone, and again on each retry. So only first tries are evidence of something wider: a
streak of them on one worker shows a broken worker, and a streak over all of a job's workers shows an outage.
"""

from dataclasses import dataclass, field

STREAK = 3  # first tries in a row
FIRST_RETRY_S, MAX_RETRY_S = 2.0, 8.0  # three tries outlast a fault of 5 s, even in a job of one shard
RETRIES_PER_DEADLINE = 30
MAX_PROBE_S = 300.0
FIRST_REST_S, MAX_REST_S = 0.025, 60.0


@dataclass(slots=True, eq=False)
class Strike:
    job: str
    shard: int
    worker: str
    is_first_try: bool
    counts: bool = True


@dataclass(slots=True)
class Streak:
    """The failures since the last success."""

    since: float = 0
    until: float = 0
    length: int = 0
    first_tries: int = 0
    _strikes: list[Strike] = field(default_factory=list)

    def add(self, strike: Strike, now: float) -> None:
        if not self.length:
            self.since = now
        self.until = now
        self.length += 1
        self.first_tries += strike.is_first_try
        self._strikes.append(strike)

    def end(self) -> None:
        if self.length:
            self.length = self.first_tries = 0
            self._strikes = []

    @property
    def is_wide(self) -> bool:
        return self.first_tries >= STREAK

    def excuse(self) -> list[Strike]:
        """Returns the strikes that counted until now."""
        excused, self._strikes = [strike for strike in self._strikes if strike.counts], []
        for strike in excused:
            strike.counts = False
        return excused


def retry_s(strikes: int, deadline_s: float) -> float:
    """How long a shard waits after a failure that counts."""
    return min(FIRST_RETRY_S * 2.0 ** min(strikes - 1, 16), MAX_RETRY_S, deadline_s / RETRIES_PER_DEADLINE)


def probe_s(outage_s: float, deadline_s: float) -> float:
    """How long a shard waits after failing in an outage. The waits double."""
    return min(max(outage_s, FIRST_RETRY_S), MAX_PROBE_S, deadline_s / RETRIES_PER_DEADLINE)


def rest_s(failures_in_a_row: int) -> float:
    """How long a worker waits. In an outage all rest, and their next shards are the probes."""
    return min(FIRST_REST_S * 2.0 ** min(failures_in_a_row, 16), MAX_REST_S) if failures_in_a_row > 1 else 0
