"""The work that reads every running draw. It comes less often as the fleet grows.

A job that ends during a turn waits for the rest of it. So a large fleet's review takes one step a turn.
"""

from collections import deque
from collections.abc import Callable

from clippool.scheduler import (
    backups,
    hangs,
    hasty,
    lagging,
    lengths,
    resting,
    retries,
    run_ends,
    slow,
    trials,
)
from clippool.scheduler.judge import Judge
from clippool.scheduler.lengths import Running
from clippool.scheduler.silence import Silence
from clippool.scheduler.state import State

MIN_PAUSE_S, PAUSE_S_PER_DRAW, PAUSE_S_PER_GROUP = 0.25, 2.5e-6, 1e-4
DRAWS_AT_ONCE = 100_000


class Reviews:
    def __init__(self, state: State, silence: Silence, judge: Judge, now: float) -> None:
        self._state, self._silence, self._judge = state, silence, judge
        self._steps = deque[tuple[Callable[[Running, float], None], ...]]()  # that are left of this review
        self.began_at = self.due_at = now
        self._groups, self.may_tidy = 0, False

    def advance(self, now: float) -> bool:
        """Call it once it is due. Returns whether that ended a review."""
        if not self._steps:
            resting.review(self._state, now)
            self._silence.review(now)
            self.began_at = now
            if self._state.draws.count > DRAWS_AT_ONCE:
                # A job may be loaded between two steps, and has no time limits until its lengths are read.
                self._steps += (self._time, self._find_stuck), (self._find_slow,), (self._weigh,)
                return False
            self._steps.append((self._time, self._find_slow, self._find_stuck, self._weigh))
        running = Running.of(self._state)
        for part in self._steps.popleft():
            part(running, now)
        if not self._steps:
            pause_s = max(PAUSE_S_PER_DRAW * len(running.rows), PAUSE_S_PER_GROUP * self._groups)
            self.due_at = self.began_at + max(pause_s, MIN_PAUSE_S)
        return not self._steps

    def _time(self, running: Running, _now: float) -> None:
        hasty.review(self._state, running)
        self._groups = lengths.review(self._state, running) if len(running.rows) else 0

    def _find_slow(self, running: Running, now: float) -> None:
        if self._state.jobs.count:
            slow.review(self._state, running, now)

    def _find_stuck(self, running: Running, now: float) -> None:
        if (state := self._state).jobs.count:
            hangs.review(state, running, now)
            if state.has_shard_workers:
                run_ends.review(state, now)
                lagging.review(state, running, now)
            backups.review(state, running, now)
            retries.widen_windows(state, now)
            trials.review(state, now)

    def _weigh(self, running: Running, now: float) -> None:
        self.may_tidy |= self._judge.review(running, now)
