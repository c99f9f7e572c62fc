"""When an attempt that gives no score is stopped. Nothing in it tells a hang from a long shard.

So it is judged by the shards that have finished. Before any has, one attempt is restarted while that costs
little, to see whether a fresh one does better.
"""

import math

from clippool.model.spec import Spec
from clippool.scheduler.attempts import Attempt, OpenShard
from clippool.scheduler.fleet import LEASE_S, Census
from clippool.scheduler.pace import Paces
from clippool.scheduler.shards import Shards
from clippool.scheduler.shared import PAIR_S, PATIENCE
from clippool.wire.work import MAX_BEAT_S

MIN_HANG_S = 10.0
HANG_SHARDS = 20
FEW_SHARDS = 3
RERUN_SLACK = 0.5  # of a typical shard
FIRST_RESTART_S = 60.0
RESTART_BUDGET = 0.05  # of the deadline: what trial restarts may lose together
TRIAL_RESTARTS = 2


class Hangs:
    def __init__(self, spec: Spec, shards: Shards, paces: Paces) -> None:
        self._spec, self._shards, self._paces = spec, shards, paces
        self._patience_s, self._budget_s = PATIENCE * spec.deadline_s, RESTART_BUDGET * spec.deadline_s
        self.deadline_at = math.inf
        self._earlier: tuple[int, float] | None = (
            None  # shards run under earlier schedulers, and in what time
        )
        self._wait_s = max(min(FIRST_RESTART_S, self._budget_s), MIN_HANG_S)
        self._restarted: list[str] = []  # by worker
        self._look_at = self._restarted_at = -math.inf
        self._tried_shard, self._lost_s = -1, 0.0  # by the latest restart
        self._hung_before = -math.inf  # attempts with no score since then are restarted too

    def note_earlier(self, shards_run: int, now: float) -> None:
        """An earlier scheduler ran these, and its timings are lost."""
        if shards_run > 0:
            self._earlier = shards_run, max(now - self.deadline_at + self._spec.deadline_s, 0)

    def note_finished(self, attempt: Attempt) -> None:
        """Only a restarted shard's own rerun shows that it had hung. Another shard may just be shorter."""
        is_rerun = self._shards.attempts[attempt].index == self._tried_shard
        if is_rerun and attempt.started_at >= self._restarted_at and 2 * attempt.elapsed_s < self._lost_s:
            self._hung_before = self._restarted_at

    # With no finished shard

    def to_restart(self, now: float) -> Attempt | None:
        """The attempt that has least to lose, once all have been without a score for a while."""
        attempts, budget_s = self._shards.attempts, self._budget_s
        if self._paces.finishes or self._earlier or now < self._look_at or not attempts:
            return None
        if budget_s < MIN_HANG_S or len(self._restarted) == TRIAL_RESTARTS:
            return None
        if (stalled_s := min(each.stalled_s for each in attempts)) < self._wait_s:
            self._look_at = now + self._wait_s - stalled_s
            return None
        if not (cheap := [each for each in attempts if self._lost_s + each.elapsed_s <= budget_s + LEASE_S]):
            self._look_at = now + self._wait_s / 4
            return None
        chosen = min(cheap, key=lambda each: (each.worker.name in self._restarted, each.elapsed_s))
        self._restarted.append(chosen.worker.name)
        self._restarted_at, self._lost_s, self._wait_s = now, chosen.elapsed_s, 2 * self._wait_s
        self._tried_shard = attempts[chosen].index
        return chosen

    def is_shown_hung(self, attempt: Attempt) -> bool:
        """It stalled with one whose rerun then took far less time, and has not much more to lose."""
        is_cheap = attempt.elapsed_s < 2 * (self._budget_s + LEASE_S)
        return attempt.stepped_at < self._hung_before and attempt.stalled_s > self._lost_s and is_cheap

    # By the shards that have finished

    def _known_s(self, attempt: Attempt) -> float:
        times_s = attempt.member.shard_s or 0, self._paces.slower_shard_s
        return max(each for each in times_s if each < math.inf)

    def limit_s(self, shard: OpenShard, attempt: Attempt, fleet: Census) -> float:
        """The shard may just be long. So the limit doubles with each try, and the last one is patient."""
        paces = self._paces
        if not (paces.finishes and paces.slowest_shard_s) and not self._earlier:
            return math.inf
        if known_s := self._known_s(attempt):
            limit_s = HANG_SHARDS * known_s
        elif paces.is_sound_pair:
            limit_s = max(HANG_SHARDS * paces.slowest_shard_s, PAIR_S)
        elif paces.slowest_shard_s:  # most have no score yet
            limit_s = max(HANG_SHARDS * paces.slowest_shard_s, self._patience_s)
        else:
            run, took_s = self._earlier or (0, 0)
            limit_s = max(FEW_SHARDS * took_s / max(run // max(fleet.slots, 1), 1), self._patience_s)
        limit_s = max(limit_s, MIN_HANG_S) * 2**attempt.hangs_before
        is_last_try = shard.failures >= self._spec.max_attempts - 1
        is_patient = is_last_try and (attempt.is_last_try or attempt.worker.shards)
        return max(limit_s, self._patience_s) if is_patient else float(limit_s)

    def is_last_call(self, shard: OpenShard, attempt: Attempt, fleet: Census, now: float) -> bool:
        """Any later, a rerun would not fit. A sound shard loses only if it needs the job's last wave."""
        shards, paces = self._shards, self._paces
        if self._spec.policy.kind != "none" and fleet.workers > 1:  # a backup stops nothing
            return False
        if paces.finishes < len(shards.open):
            return False
        shard_s = self._known_s(attempt) or paces.slowest_shard_s
        length_s = max(shard_s, paces.longest_s, attempt.stepped_at - attempt.started_at)
        if attempt.stalled_s <= FEW_SHARDS * length_s:
            return False
        if attempt.number + 1 < shard.next_attempt:  # it has had a backup
            return False
        waves = math.ceil((shards.undealt + len(shards.open)) / max(fleet.slots, 1))
        spare_s = self.deadline_at - now - waves * shard_s
        return shard_s > 0 and 0 < spare_s < RERUN_SLACK * shard_s + LEASE_S + 2 * MAX_BEAT_S
