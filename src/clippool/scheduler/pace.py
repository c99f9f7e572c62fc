"""How fast one job's workers go.

Each worker has one vote, however many shards it answers. Only a score is evidence of speed: a worker with
none may be hung or on a long shard, so it counts as slower than all that have one.
"""

import math
from dataclasses import dataclass

from clippool.scheduler.fleet import Worker

MIN_SHARD_S = 0.002  # below this, timings are noise
RECENT_SHARDS = 4
MAX_STALE_S = 1.0


@dataclass(slots=True)
class Member:
    """One worker's record in one job."""

    worker: Worker | None = None  # the latest to run a shard under this name
    won: int = 0
    running: int = 0
    finished: int = 0
    shard_s: float | None = None
    failures_in_a_row: int = 0
    rest_until: float = 0
    suspect_shard: int = -1  # the latest that it was dealt of those that may take a worker down
    first_estimate: float | None = None
    has_varied: bool = False  # its estimates are not all the same, as they are if no rollout really runs
    is_listed: bool = False  # in `unvouched_workers`
    is_held_up: bool = False  # it is dealt nothing, since so many of its records wait for their rivals

    def note_won(self, estimate: float) -> None:
        self.won += 1
        if self.first_estimate is None:
            self.first_estimate = estimate
        self.has_varied |= estimate != self.first_estimate


class Paces:
    """A step is one rollout, or a whole shard if its function yields none."""

    def __init__(self, planned_steps: int) -> None:
        self.members: dict[str, Member] = {}
        self.steps_per_shard = self._planned_steps = planned_steps
        self.shard_s = 0.0  # the lower median, or 0 while most have no score
        self.step_s = 0.0
        self.slower_shard_s = math.inf  # the upper median
        self.slow_shard_s = math.inf  # a fifth of the workers take this long or more
        self.slowest_shard_s = 0.0  # of the workers that have a score
        self.longest_pause_s = 0.0  # between two scores, in a shard that then finished in ordinary time
        self.longest_s = 0.0  # of the shards that have finished
        self.finishes = 0
        self.voters = self.recounts = 0
        self._steps = self._changes = 0
        self._refreshed_at = -math.inf

    def member(self, worker: str) -> Member:
        return self.members.get(worker) or self.members.setdefault(worker, Member())

    @property
    def is_sound_pair(self) -> bool:
        """There are two workers at most, and one gives scores that look real."""
        return self.voters <= 2 and any(each.has_varied for each in self.members.values())

    def note_change(self) -> None:
        self._changes += 1

    def note_steps(self, member: Member, steps: int, elapsed_s: float) -> None:
        """For a worker that has finished no shard of the job."""
        self._changes += not member.shard_s
        whole = max(self.steps_per_shard, self._planned_steps, steps)
        member.shard_s = max(elapsed_s / steps * whole, MIN_SHARD_S)

    def note_finished(self, member: Member, steps: int, elapsed_s: float, pause_s: float) -> None:
        member.finished += 1
        mean_s = member.shard_s or 0
        member.shard_s = max(mean_s + (elapsed_s - mean_s) / min(member.finished, RECENT_SHARDS), MIN_SHARD_S)
        if pause_s > self.longest_pause_s and elapsed_s < 3 * (self.shard_s or math.inf):
            self.longest_pause_s = pause_s
        self.longest_s = max(self.longest_s, elapsed_s, MIN_SHARD_S)
        self.finishes += 1
        self._steps += max(steps, 1)
        self.steps_per_shard = round(self._steps / self.finishes)
        self._changes += 1

    def refresh(self, now: float) -> None:
        """Votes are recounted once a quarter of them may have changed, and in any case now and then."""
        if 4 * self._changes < max(len(self.members), 1) and now - self._refreshed_at < MAX_STALE_S:
            return
        self._changes, self._refreshed_at = 0, now
        members = self.members.values()
        self.recounts += 1
        times = sorted([each.shard_s for each in members if each.shard_s])
        self.voters = len(times) + len([each for each in members if each.running and not each.shard_s])
        lower, upper = (self.voters - 1) // 2, self.voters // 2
        self.shard_s = times[lower] if 0 <= lower < len(times) else 0
        self.slower_shard_s = times[upper] if upper < len(times) else math.inf
        slow = self.voters - max(math.ceil(self.voters / 5), 1)
        self.slow_shard_s = times[slow] if 0 <= slow < len(times) else math.inf
        self.slowest_shard_s = times[-1] if times else 0
        self.step_s = self.shard_s / self.steps_per_shard
