"""How much of a job one worker may win. A broken worker often answers at once, and no estimator can outvote a
majority. So a worker gets more than its slots' share only while others vouch for its speed.
"""

import math
from bisect import bisect_right

from clippool.model.spec import Spec, key_of
from clippool.scheduler.fleet import Census, Worker
from clippool.scheduler.pace import Member, Paces
from clippool.scheduler.shards import Shards
from clippool.scheduler.shared import PATIENCE, Shared

HASTY = 8  # times faster than the workers that could vouch for it
AT_ONCE_S = 0.1
STANDSTILL_S = 10.0


class Shares:
    def __init__(self, job: str, spec: Spec, shards: Shards, paces: Paces, shared: Shared) -> None:
        self.moved_at = -math.inf  # when a worker that is within its share, or has backing, last gave a score
        self._job, self._spec, self._shards, self._paces, self._shared = job, spec, shards, paces, shared
        self._most_slots = self._most_workers = 0  # since the job began: others' silence earns nothing
        self._stood_still_at = -math.inf
        self._witnesses: list[float] = []  # the shard times of workers that still work, ascending
        self._basis = 0, 0

    def is_past(self, worker: Worker, slots: int, member: Member, fleet: Census, now: float) -> bool:
        """Shares are rounded up, but not a hasty worker's: it would get a large part of every small job."""
        if not self._most_slots:
            self.moved_at = now
        self._most_slots = max(self._most_slots, fleet.slots, slots)
        self._most_workers = max(self._most_workers, fleet.workers)
        share = self._spec.shards * slots / self._most_slots
        if worker.is_hasty and 2 * fleet.hasty < fleet.workers:
            share = math.floor(share + key_of(f"{self._job} {worker.name}") / 2**64)
        return member.won + member.running >= share

    def has_backing(self, worker: Worker, member: Member, fleet: Census, now: float) -> bool:
        self._paces.refresh(now)
        return self._is_vouched_for(member, fleet) or self._is_true_to_form(worker, member)

    def may_pass(self, worker: Worker, member: Member, fleet: Census, now: float) -> bool:
        """With no backing it may still go on when none can come, and the result then names it."""
        if self.has_backing(worker, member, fleet, now):
            return True
        if 2 * self._agreeing(member, fleet) >= len(fleet.working) - 1:  # the rest are silent or failing
            return True
        waited_s = now - self.moved_at
        if waited_s > STANDSTILL_S and not self._shared.running.total():
            self._stood_still_at = now  # those with room in their shares are not taking any
        does_work = member.shard_s >= AT_ONCE_S if member.shard_s else not member.running
        if does_work and self._stood_still_at > self.moved_at:
            return True
        return self._cannot_be_outvoted(member, fleet) or waited_s > PATIENCE * self._spec.deadline_s

    def judge(self, worker: Worker, member: Member, fleet: Census) -> None:
        """Note for other jobs what this one shows of a worker's speed."""
        if not (member.finished and member.shard_s):
            return
        if self._is_vouched_for(member, fleet):
            worker.is_hasty, worker.vouched_s = False, member.shard_s
        elif self._paces.slower_shard_s < math.inf:
            is_quick = HASTY * member.shard_s < self._paces.slower_shard_s
            worker.is_hasty = is_quick and not self._cannot_be_outvoted(member, fleet)
            worker.vouched_s *= not is_quick

    def judge_all(self, fleet: Census) -> None:
        """At the job's end. The quickest workers finished before there was anyone to compare them with."""
        for name, member in self._paces.members.items():
            self.judge(self._shared.fleet.named(name), member, fleet)

    def _agreeing(self, member: Member, fleet: Census) -> int:
        """How many other workers have shown that this job's shards can be done about as fast."""
        if not member.shard_s:
            return 0
        if self._basis != (basis := (self._paces.recounts, len(fleet.working))):
            members, self._basis = self._paces.members.items(), basis
            self._witnesses = sorted(
                [each.shard_s for name, each in members if each.shard_s and name in fleet.working]
            )
        return max(bisect_right(self._witnesses, HASTY * member.shard_s) - 1, 0)

    def _is_vouched_for(self, member: Member, fleet: Census) -> bool:
        return 2 * self._agreeing(member, fleet) >= max(self._most_workers, fleet.workers, 2) - 1

    def _is_true_to_form(self, worker: Worker, member: Member) -> bool:
        """It goes about as fast as when others last vouched for it, and nothing in this job says otherwise.

        That lets it carry on while they are busy elsewhere, and under a new scheduler.
        """
        if worker.vouched_s < AT_ONCE_S:
            return False
        if not member.shard_s:
            return not member.running
        typical_s = self._paces.shard_s or self._shards.longest_running_s()
        return member.shard_s >= AT_ONCE_S and HASTY * member.shard_s >= max(worker.vouched_s, typical_s)

    def _cannot_be_outvoted(self, member: Member, fleet: Census) -> bool:
        """One other voter may simply be slow or hung, and one more that has yet to come may never do so.

        That is no excuse for a worker that answers at once.
        """
        voters = self._paces.voters
        return (member.shard_s or 0) >= AT_ONCE_S and voters <= 2 and fleet.workers - voters <= 1
