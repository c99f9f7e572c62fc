"""When a job that keeps crashing its process may start again beside other jobs' rollouts.

A crash ends every rollout in the process, and does not say whose fault it was. So each job that is in two
crashes, with no score in between, waits before it joins other jobs there. It may always run alone.
"""

from dataclasses import dataclass
from random import Random

FIRST_WAIT_S, GROWTH = 10.0, 4
MAX_JOBS = 1_000


@dataclass(slots=True)
class _Streak:
    first_at: float
    crashes: int = 0
    waits_until: float = 0


class Crashes:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._streaks: dict[str, _Streak] = {}  # by job

    def note_crash(self, job: str, now: float) -> None:
        """The waits are random, or a job would always come back together with the one that crashed it."""
        streak = self._streaks.setdefault(job, _Streak(now))
        if streak.crashes:
            by_count_s = FIRST_WAIT_S * GROWTH ** min(streak.crashes - 1, 16)
            wait_s = min(by_count_s, FIRST_WAIT_S + GROWTH * (now - streak.first_at))
            streak.waits_until = now + wait_s * self._random.uniform(0.5, 1.5)
        streak.crashes += 1
        if len(self._streaks) > MAX_JOBS:
            del self._streaks[next(iter(self._streaks))]

    def note_score(self, job: str) -> None:
        self._streaks.pop(job, None)

    def must_run_alone(self, job: str, now: float) -> bool:
        return job in self._streaks and now < self._streaks[job].waits_until
