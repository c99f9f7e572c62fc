"""How much of a job one worker may win.

A broken worker often answers instantly, and no estimator can outvote a majority. So there is one rule: a
worker that has had its slots' share of a job waits until others vouch for its speed. If they do not within
`_wait_s`, it goes on, and the result lists it in `unvouched_workers`.

In a job with a `stop`, the share is of the look that is being dealt, since the job may end there.
"""

import math
from bisect import bisect_right

from clippool.model.spec import Spec, key_of
from clippool.scheduler.fleet import Census, Worker
from clippool.scheduler.pace import Member, Paces
from clippool.scheduler.shards import Shards
from clippool.scheduler.shared import PAIR_S, PATIENCE, Shared

HASTY = 8  # times faster than the workers that could vouch for it
INSTANT_S = 0.1  # a quicker shard is unlikely to have run its rollouts
IDLE_FLEET_S = 10.0
FIRST_SCORES_S = 1.0  # how long instant workers wait for the others to show that they are as quick


class Shares:
    def __init__(self, job: str, spec: Spec, shards: Shards, paces: Paces, shared: Shared) -> None:
        self.progress_at = -math.inf  # the last score from a worker that is within its share, or vouched for
        self._job, self._spec, self._shards, self._paces, self._shared = job, spec, shards, paces, shared
        # The largest that the fleet has been, so that a share does not grow when others fall silent.
        self._most_slots = self._most_workers = 0
        self._idle_at = -math.inf  # when no worker of the task was last found running anything
        self._shard_times: list[float] = []  # of the workers that are still heard from, ascending
        self._sorted_for = 0, 0
        self._began_at = -math.inf
        self._dealt_at = -math.inf  # to a worker within its share

    def is_past(self, worker: Worker, slots: int, member: Member, fleet: Census, now: float) -> bool:
        """Shares are rounded up, but not a hasty worker's: it would get a large part of every small job."""
        if not self._most_slots:
            self.progress_at = self._began_at = now
        self._most_slots = max(self._most_slots, fleet.slots, slots)
        self._most_workers = max(self._most_workers, fleet.workers)
        share = self._shards.deal_to * slots / self._most_slots
        if worker.is_hasty and 2 * fleet.hasty < fleet.workers:
            share = math.floor(share + key_of(f"{self._job} {worker.name}") / 2**64)
        return member.won + member.running >= share

    def note_dealt(self, is_past_share: bool, now: float) -> None:
        if not is_past_share:
            self._dealt_at = now

    def may_pass(self, worker: Worker, member: Member, fleet: Census, now: float) -> bool:
        """A look is too small to expose a quick liar, so it is left to others while they take shards."""
        if self._shards.deal_to < self._spec.shards and now - self._dealt_at < 2 * self._paces.shard_s:
            return False
        self._paces.refresh(now)
        is_early = now - self._began_at < FIRST_SCORES_S
        if is_early and self._paces.slow_shard_s == math.inf and self.is_disputed(member):
            return False
        return self.is_vouched_for(worker, member, fleet, now) or (
            now - self.progress_at >= self._wait_s(member, fleet, now)
        )

    def is_vouched_for(self, worker: Worker, member: Member, fleet: Census, now: float) -> bool:
        """In this job, or in an earlier one at about the same speed."""
        self._paces.refresh(now)
        return self._has_majority(member, fleet) or self._keeps_vouched_speed(worker, member)

    def is_disputed(self, member: Member) -> bool:
        """Instant workers may be the majority, and broken. If a fifth are far slower, the result says so."""
        own_s = member.shard_s or math.inf
        return own_s < INSTANT_S and self._paces.slow_shard_s > max(HASTY * own_s, 3 * INSTANT_S)

    def is_unwatched(self, worker: Worker, member: Member, fleet: Census) -> bool:
        """It is still instant, and the workers that showed it to be hasty have gone."""
        return worker.is_hasty and fleet.hasty == fleet.workers and (member.shard_s or math.inf) < INSTANT_S

    def _wait_s(self, member: Member, fleet: Census, now: float) -> float:
        """How long the job may go without progress while this worker waits for the others."""
        rest_are_down = 2 * self._as_fast(member, fleet) >= len(fleet.working) - 1
        if rest_are_down or self._has_too_few_peers(member, fleet):
            return 0
        if now - self.progress_at > IDLE_FLEET_S and not self._shared.running.total():
            self._idle_at = now
        may_be_instant = member.shard_s < INSTANT_S if member.shard_s else member.running > 0
        if self._idle_at > self.progress_at and not may_be_instant:
            return IDLE_FLEET_S
        if member.has_varied and fleet.workers <= 2:
            return min(PAIR_S, PATIENCE * self._spec.deadline_s)
        return PATIENCE * self._spec.deadline_s

    def judge(self, worker: Worker, member: Member, fleet: Census) -> None:
        """Note for other jobs what this one shows of a worker's speed."""
        if not (member.finished and member.shard_s) or self.is_unwatched(worker, member, fleet):
            return
        if self._has_majority(member, fleet):
            worker.is_hasty, worker.vouched_s = False, member.shard_s
        elif self._paces.slower_shard_s < math.inf:
            is_quick = HASTY * member.shard_s < self._paces.slower_shard_s
            worker.is_hasty = is_quick and not self._has_too_few_peers(member, fleet)
            worker.vouched_s *= not is_quick

    def judge_all(self, fleet: Census) -> None:
        """At the job's end. The quickest workers finished before there was anyone to compare them with."""
        for member in self._paces.members.values():
            if member.worker:
                self.judge(member.worker, member, fleet)

    def _as_fast(self, member: Member, fleet: Census) -> int:
        """How many other workers have done this job's shards about as fast."""
        if not member.shard_s:
            return 0
        if self._sorted_for != (state := (self._paces.recounts, len(fleet.heard))):
            members, self._sorted_for = self._paces.members.items(), state
            self._shard_times = sorted(
                [each.shard_s for name, each in members if each.shard_s and name in fleet.heard]
            )
        return max(bisect_right(self._shard_times, HASTY * member.shard_s) - 1, 0)

    def _has_majority(self, member: Member, fleet: Census) -> bool:
        return 2 * self._as_fast(member, fleet) >= max(self._most_workers, fleet.workers, 2) - 1

    def _keeps_vouched_speed(self, worker: Worker, member: Member) -> bool:
        """Whether it runs at the speed that was last vouched for, so that it need not wait for others."""
        if worker.vouched_s < INSTANT_S:
            return False
        if not member.shard_s:
            return not member.running
        typical_s = self._paces.shard_s or self._shards.longest_running_s()
        return member.shard_s >= INSTANT_S and HASTY * member.shard_s >= max(worker.vouched_s, typical_s)

    def _has_too_few_peers(self, member: Member, fleet: Census) -> bool:
        """Of two workers that differ in speed, the slower may be the broken one, unless the other is instant.

        A third that has taken no shard of the job may never take one, so it is not waited for.
        """
        voters = self._paces.voters
        return (member.shard_s or 0) >= INSTANT_S and voters <= 2 and fleet.workers - voters <= 1
