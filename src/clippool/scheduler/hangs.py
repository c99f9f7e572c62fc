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
FEW_SHARDS, PAST_LONGEST = 3, 1.5  # near the deadline: times the typical shard, and the longest pause
FIRST_RESTART_S = 60.0
RESTART_BUDGET = 0.05  # of the deadline: what restarts may cost a job that could finish without them
EARLY_RESTARTS = 2


class Hangs:
    def __init__(self, spec: Spec, shards: Shards, paces: Paces) -> None:
        self._spec, self._shards, self._paces = spec, shards, paces
        self._patience_s, self._budget_s = PATIENCE * spec.deadline_s, RESTART_BUDGET * spec.deadline_s
        self.deadline_at = math.inf
        self._earlier: tuple[int, float] | None = (
            None  # shards run under earlier schedulers, and in what time
        )
        self._longest_pause_s = 0.0  # without a score, in an attempt that finished
        self._wait_s = min(FIRST_RESTART_S, max(self._budget_s, min(MIN_HANG_S, 2 * self._budget_s)))
        self._restarted: list[str] = []  # by worker
        self._look_at = self._restarted_at = -math.inf
        self._lost_s = 0.0  # by the latest restart
        self._is_overtaken = False  # the first attempt to finish began after a restart
        self._hung_before = -math.inf  # attempts with no score since then are restarted too

    def note_earlier(self, shards_run: int, now: float) -> None:
        """An earlier scheduler ran these, and its timings are lost."""
        if shards_run > 0:
            self._earlier = shards_run, max(now - self.deadline_at + self._spec.deadline_s, 0)

    def note_finished(self, attempt: Attempt) -> None:
        """Call it before the paces hear."""
        self._longest_pause_s = max(self._longest_pause_s, attempt.longest_pause_s)
        if self._restarted and not self._paces.finishes and attempt.started_at >= self._restarted_at:
            self._is_overtaken = True
            if 2 * attempt.elapsed_s < self._lost_s:
                self._hung_before = self._restarted_at

    # With no finished shard

    def to_restart(self, fleet: Census, now: float) -> Attempt | None:
        """The attempt that has least to lose, once all have been without a score for a while."""
        attempts = self._shards.attempts
        if self._paces.finishes or self._earlier or now < self._look_at or not attempts:
            return None
        if (stalled_s := min(each.stalled_s for each in attempts)) < self._wait_s:
            self._look_at = now + self._wait_s - stalled_s
            return None
        youngest = min(attempts, key=lambda each: each.elapsed_s)
        is_hopeless = self._is_hopeless(stalled_s, fleet, now)
        may_lose_s = math.inf if is_hopeless else max(self._budget_s, self._wait_s) + 2 * LEASE_S
        is_early = len(self._restarted) < EARLY_RESTARTS
        cheap = [each for each in attempts if each.elapsed_s <= may_lose_s]
        if not (is_hopeless or (is_early and cheap and self._is_within_budget(youngest))):
            self._look_at = now + self._wait_s / 4
            return None
        chosen = min(cheap, key=lambda each: (self._restarted.count(each.worker.name), each.elapsed_s))
        self._restarted.append(chosen.worker.name)
        self._restarted_at, self._lost_s, self._wait_s = now, chosen.elapsed_s, 2 * self._wait_s
        return chosen

    def _is_within_budget(self, attempt: Attempt) -> bool:
        return not self._restarted or self._lost_s + attempt.elapsed_s <= self._budget_s + LEASE_S

    def _is_hopeless(self, shard_s: float, fleet: Census, now: float) -> bool:
        """If shards really take this long, the job cannot finish, so a restart has nothing to lose."""
        needed = min(self._spec.min_shards, self._shards.deal_to) - len(self._shards.done)
        return (math.ceil(needed / max(fleet.slots, 1)) - 1) * shard_s > max(self.deadline_at - now, 0)

    def is_shown_hung(self, attempt: Attempt) -> bool:
        """It stalled with one that was restarted, and a fresh attempt then finished in far less time."""
        return attempt.stepped_at < self._hung_before and attempt.stalled_s > self._lost_s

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
        if paces.is_mostly_hollow and not attempt.member.is_hollow:
            limit_s = max(limit_s, min(PAIR_S, self._patience_s))
        limit_s = max(limit_s, MIN_HANG_S) * 2**attempt.hangs_before
        is_last_try = shard.failures >= self._spec.max_attempts - 1
        is_patient = is_last_try and (attempt.is_last_try or attempt.worker.shards)
        return max(limit_s, self._patience_s) if is_patient else float(limit_s)

    def is_last_call(self, shard: OpenShard, attempt: Attempt, fleet: Census, now: float) -> bool:
        """Any later, a rerun would not fit. A sound shard loses only if it needs the job's last minutes."""
        shards, paces = self._shards, self._paces
        if paces.finishes < len(shards.open) and not self._is_overtaken:
            return False
        shard_s = self._known_s(attempt) or paces.slowest_shard_s
        usual_s = min(FEW_SHARDS * shard_s, HANG_SHARDS * shard_s / paces.steps_per_shard)
        if attempt.stalled_s <= max(usual_s, PAST_LONGEST * self._longest_pause_s):
            return False
        if attempt.number + 1 < shard.next_attempt:  # it has had a backup
            return False
        waves = math.ceil((shards.undealt + len(shards.open)) / max(fleet.slots, 1))
        spare_s = self.deadline_at - now - waves * shard_s
        return shard_s > 0 and 0 < spare_s < max(shard_s, self._longest_pause_s) + LEASE_S + 2 * MAX_BEAT_S
