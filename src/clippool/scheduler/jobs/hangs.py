"""The time limit on a draw. Nothing tells a hang from a long draw, so a learnt limit is generous."""

import math
from collections import deque

from clippool.model.spec import Spec
from clippool.scheduler.jobs.lengths import Usual
from clippool.scheduler.messages import PATIENCE

MIN_LIMIT_S = 60.0
TIMES_P99, TIMES_P99_WITH_NO_RANGE = 30, 100  # with no range, an unknown draw has no bound
UNPROVEN_TIMES_P99 = 10
FEW_DRAWS, FEW_SHARE = 2, 0.1
MIN_STREAK = 4


class Stopped:
    """A group's draws that got the declared score at the learnt limit. They are no finished draws."""

    def __init__(self) -> None:
        self._was_waited_for = False  # one had the patient limit, and did not end either
        self._finished = 0  # since the first was stopped
        self._marks = deque[int]()  # `_finished` as each was stopped
        self._streak, self._streak_at = 0, math.inf  # since a draw last finished: how many, and from when

    def add(self, spec: Spec, age_s: float, now: float) -> None:
        self._was_waited_for |= age_s > PATIENCE * spec.deadline_s
        self._marks.append(self._finished)
        self._streak, self._streak_at = self._streak + 1, min(self._streak_at, now)

    def note_finished(self, draws: int) -> None:
        self._finished += draws
        self._streak, self._streak_at = 0, math.inf

    def show_slowing(self, began_at: float) -> bool:
        """If none finishes, and even one that began since is stopped, the limit is too short for all."""
        return self._streak >= MIN_STREAK and began_at >= self._streak_at

    def among(self, usual: Usual) -> int:
        """How many were stopped while those recent draws finished, and may have been only slow."""
        while self._marks and self._finished - self._marks[0] > usual.draws:
            self._marks.popleft()
        return 0 if self._was_waited_for else len(self._marks)


def declared_limit_s(spec: Spec, group: object) -> float | None:
    limit = spec.rollout_timeout_s
    return limit.get(str(group)) if isinstance(limit, dict) else limit


def learnt_limit_s(spec: Spec, usual: Usual, rollouts: int, failures: int) -> float:
    """For a draw of so many `rollouts` at once. It doubles with each failure, and the last try is patient."""
    times = TIMES_P99 if spec.first_range else TIMES_P99_WITH_NO_RANGE
    limit_s = max(times * usual.p99_s * rollouts, MIN_LIMIT_S) * 2.0 ** min(failures, 30)
    return max(limit_s, PATIENCE * spec.deadline_s) if failures >= spec.max_attempts - 1 else limit_s


def unproven_limit_s(spec: Spec, usual: Usual, rollouts: int) -> float:
    """The most for a worker that has finished no draw of the job, so that a rerun still fits the deadline."""
    return max(PATIENCE * spec.deadline_s, UNPROVEN_TIMES_P99 * usual.p99_s * rollouts, MIN_LIMIT_S)


def are_few(past_limit: int, usual: Usual) -> bool:
    """If many draws pass the limit, they are likely a slow kind of outcome that has not yet been seen."""
    return past_limit <= max(FEW_DRAWS, FEW_SHARE * usual.draws)
