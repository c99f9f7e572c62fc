"""Asks a large fleet for fewer frames while its leader cannot keep up with them.

Frames come by the clock, so a leader that only grants less would fall ever further behind, and its fleet
would run dry. Longer beats are a last resort, since they date deaths less well: a wave of preemption may then
pass for single deaths, which widens intervals.
"""

from clippool.wire.work import MAX_BEAT_S

BEHIND_S = 0.5  # a leader that reads frames later than this fills no spare seats, and grants ever less
LASTING_S = 2.0  # which one stall does not reach
MIN_WORKERS = 1000  # fewer cost a leader little in frames
MAX_TIMES, DOUBLING_S, HALVING_S = 4.0, 1.0, 15.0
MAX_EXTRA_S = (MAX_TIMES - 1) * MAX_BEAT_S


class Stretch:
    def __init__(self, now: float) -> None:
        self.times = 1.0  # the usual beat
        self._at, self._behind_s = now, 0.0

    def review(self, lag_s: float, workers: int, now: float) -> bool:
        """Call as frames are heard. Returns whether beats are stretched."""
        passed_s, self._at = min(now - self._at, DOUBLING_S), now
        self._behind_s = self._behind_s + passed_s if lag_s > BEHIND_S and workers >= MIN_WORKERS else 0
        if self._behind_s > LASTING_S:
            self.times = min(self.times * 2 ** (passed_s / DOUBLING_S), MAX_TIMES)
        elif not self._behind_s:
            self.times = max(self.times / 2 ** (passed_s / HALVING_S), 1)
        return self.times > 1
