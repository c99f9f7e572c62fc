"""Work that no result needs, such as archiving, waits while many jobs close. See journal/5031."""

import math

MIN_JOBS = 2  # that are sealed and not yet decided
LULL_S = 0.25  # a burst may pause for so long, while proposers seal their next jobs
MAX_WAIT_S = 5.0


class Burst:
    """Whether jobs are queueing to close at one replica."""

    def __init__(self) -> None:
        self._sealed: set[int] = set()
        self._seen_at = -math.inf

    def __len__(self) -> int:
        return len(self._sealed)

    def note_sealed(self, key: int, now: float) -> None:
        self._sealed.add(key)
        self.is_on(now)

    def note_decided(self, key: int, now: float) -> None:
        self.is_on(now)
        self.forget(key)

    def forget(self, key: int) -> None:
        self._sealed.discard(key)

    def is_on(self, now: float) -> bool:
        if len(self._sealed) >= MIN_JOBS:
            self._seen_at = now
        return now - self._seen_at < LULL_S


class Patience:
    """One kind of work's. It waits `MAX_WAIT_S` at most, and then not again until it has seen the burst end.

    So under a load that never pauses, the work falls behind once, and then runs as if it had never waited.
    """

    def __init__(self, burst: Burst) -> None:
        self._burst, self._until = burst, math.inf

    def waits(self, now: float) -> bool:
        """Call whenever the work is due, and do it unless this is true."""
        if not self._burst.is_on(now):
            self._until = math.inf
            return False
        self._until = min(self._until, now + MAX_WAIT_S)
        return now < self._until
