"""When an attempt deserves a backup, and which of two racing attempts should stop.

Lag alone cannot tell a slow worker from a long shard. The backup can: it replays the same seeds, so it
overtakes a slow worker within a few rollouts, and on a long shard it soon shows that it cannot win.
"""

from clippool.scheduler.attempts import Attempt, OpenShard
from clippool.scheduler.pace import Paces
from clippool.wire.work import MAX_BEAT_S

BEHIND = 2  # times the typical time for the steps done
HEAD_START_STEPS = 2
STALLED_STEPS = 8
MIN_LAG_S = 0.1
MISSED_BEATS = 2
LATENESS_MARGIN = 8
LATENESS_BEATS = 64
MAX_ALLOWANCE_S = 30.0
MAX_BACKUPS = 4
MAX_RACERS = 3


class Lateness:
    """When everyone's news runs late, the fault is not one worker's, and backups would add load."""

    def __init__(self) -> None:
        self._mean_s = 0.0

    def note(self, attempt: Attempt, now: float) -> None:
        """Average in how late this news is. A cap limits a few slow links, and rises with the average."""
        late_s = min(max(now - attempt.heard_at - attempt.beat_s, 0), max(MAX_BEAT_S / 2, 2 * self._mean_s))
        self._mean_s += (late_s - self._mean_s) / LATENESS_BEATS

    @property
    def allowance_s(self) -> float:
        return min(LATENESS_MARGIN * self._mean_s, MAX_ALLOWANCE_S)

    def is_silent(self, attempt: Attempt, now: float) -> bool:
        return now - attempt.heard_at > MISSED_BEATS * attempt.beat_s + MIN_LAG_S + self.allowance_s


def _is_stalled(attempt: Attempt, paces: Paces, leeway: float = 1) -> bool:
    return attempt.stalled_s > leeway * max(STALLED_STEPS * paces.step_s, paces.longest_pause_s, MIN_LAG_S)


def _time_left_s(attempt: Attempt, paces: Paces) -> float:
    """The latest step counts too: the mean flatters a worker that has only just turned slow."""
    step_s = max(attempt.mean_step_s, attempt.last_step_s, paces.step_s)
    return max(paces.steps_per_shard - attempt.steps, 1) * step_s


def _is_stuck(attempt: Attempt, paces: Paces) -> bool:
    """It is stalled even by the measure of its own earlier steps, so it may never finish."""
    own_step_s = (attempt.stepped_at - attempt.started_at) / attempt.steps
    return _is_stalled(attempt, paces) and attempt.stalled_s > BEHIND * own_step_s


def _is_proven(attempt: Attempt) -> bool:
    """Its worker has finished a shard of this job, and goes at an ordinary speed."""
    return attempt.member.finished > 0 and not attempt.worker.is_slow


def lags(attempt: Attempt, paces: Paces, leeway: float = 1) -> bool:
    """It is well behind the typical worker, and a fresh start elsewhere should finish sooner."""
    if not paces.step_s:
        return False
    allowed_steps = BEHIND * (attempt.steps + 1) + min(HEAD_START_STEPS, paces.steps_per_shard / 10)
    behind = attempt.elapsed_s > leeway * max(allowed_steps * paces.step_s, MIN_LAG_S)
    behind &= attempt.elapsed_s > paces.longest_pause_s  # a function may give all its scores at its end
    return _is_stalled(attempt, paces, leeway) or (behind and _time_left_s(attempt, paces) > paces.shard_s)


def needs_backup(shard: OpenShard, paces: Paces, lateness: Lateness, now: float) -> bool:
    if shard.backups >= MAX_BACKUPS:
        return False
    heard = [attempt for attempt in shard.live if not lateness.is_silent(attempt, now)]
    if not heard:
        return True
    if lateness.allowance_s > max(paces.shard_s, MIN_LAG_S):  # the lag is in the scheduler's own queue
        return False
    if len(heard) >= MAX_RACERS or not all(lags(attempt, paces, shard.leeway) for attempt in heard):
        return False
    return not any(map(_is_proven, heard[1:]))


def _cannot_catch(backup: Attempt, rival: Attempt, paces: Paces) -> bool:
    if rival.steps <= backup.steps or _is_stuck(rival, paces):
        return False
    return _time_left_s(backup, paces) >= _time_left_s(rival, paces)


def has_lost(attempt: Attempt, shard: OpenShard, paces: Paces, lateness: Lateness, now: float) -> bool:
    """Judge the attempt that has just spoken, and note what its defeat shows. The others' news may be old."""
    for rival in shard.live:
        if rival is attempt or lateness.is_silent(rival, now):
            continue
        if rival.started_at > attempt.started_at:
            if rival.steps > attempt.steps:
                attempt.worker.overtaken = True
                return True
        elif _cannot_catch(attempt, rival, paces):
            if _is_proven(attempt) and paces.step_s:
                shard.leeway *= 2 * max(attempt.mean_step_s / paces.step_s, 1)
            return True
    return False
