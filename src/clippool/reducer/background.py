"""Runs work that takes whatever time is left, such as scheduling, so that votes and closes go first.

A vote takes several passes of the event loop in each process: one to read it, one to log it and one to send
its answer. If every pass had a slice of background work, each of those would wait for one. So the slices run
one at a time, and a few passes with none follow each.
"""

import asyncio
from collections import deque
from collections.abc import Callable

SHORT_S = 0.001  # so much work may run in one pass
FREE_PASSES = 5  # after that. They end early once they have taken as long, which is the background's share


class Background:
    def __init__(self, now: Callable[[], float], busy_s: Callable[[], float]) -> None:
        self._now, self._busy_s, self._loop = now, busy_s, asyncio.get_running_loop()
        self._waiting = deque[Callable[[], None]]()
        self._is_due = False
        self.spent_s = 0.0  # of processor time, so far

    def soon(self, work: Callable[[], None]) -> None:
        """Queue one slice, which should take a few milliseconds at most."""
        self._waiting.append(work)
        if not self._is_due:
            self._is_due = True
            self._loop.call_soon(self._run)

    def _run(self) -> None:
        began_at, busy_s = self._now(), self._busy_s()
        for _ in range(len(self._waiting)):
            self._waiting.popleft()()
            if self._now() - began_at > SHORT_S:
                break
        self.spent_s += self._busy_s() - busy_s
        took_s = (now := self._now()) - began_at
        self._rest(FREE_PASSES if took_s > SHORT_S else 0, now + took_s)

    def _rest(self, passes: int, until: float) -> None:
        if passes and self._now() < until:
            self._loop.call_soon(self._rest, passes - 1, until)
        elif self._waiting:
            self._loop.call_soon(self._run)
        else:
            self._is_due = False
