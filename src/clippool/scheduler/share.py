"""How much of a job one worker may win. A broken worker often answers at once, and no estimator can outvote a
majority. So a worker gets more than its slots' share only while others vouch for its speed.
"""

import math
from bisect import bisect_right

from clippool.model.spec import key_of
from clippool.scheduler.fleet import Census, Fleet, Worker
from clippool.scheduler.pace import Member, Paces

HASTY = 8  # times faster than the workers that could vouch for it
AT_ONCE_S = 0.1


class Shares:
    def __init__(self, job: str, shards: int, paces: Paces, fleet: Fleet) -> None:
        self._job, self._shards, self._paces, self._fleet = job, shards, paces, fleet
        self._most_slots = self._most_workers = 0  # since the job began: others' silence earns nothing
        self._witnesses: list[float] = []  # the shard times of workers that still work, ascending
        self._basis: tuple[int, Census | None] = 0, None

    def is_past(self, worker: Worker, slots: int, member: Member, fleet: Census) -> bool:
        """Shares are rounded up, but not a hasty worker's: it would get a large part of every small job."""
        self._most_slots = max(self._most_slots, fleet.slots, slots)
        self._most_workers = max(self._most_workers, fleet.workers)
        share = self._shards * slots / self._most_slots
        if worker.is_hasty and 2 * fleet.hasty < fleet.workers:
            share = math.floor(share + key_of(f"{self._job} {worker.name}") / 2**64)
        return member.won + member.running >= share

    def is_vouched_for(self, member: Member, fleet: Census, now: float) -> bool:
        """Half of the other workers have shown that this job's shards can be done about as fast."""
        return 2 * self._agreeing(member, fleet, now) >= max(self._most_workers, fleet.workers, 2) - 1

    def is_typical_of_the_rest(self, member: Member, fleet: Census, now: float) -> bool:
        """The same, among those that still work. Only broken ones may be left."""
        return 2 * self._agreeing(member, fleet, now) >= fleet.workers - fleet.written_off - 1

    def _agreeing(self, member: Member, fleet: Census, now: float) -> int:
        if not member.shard_s:
            return 0
        if self._basis != (basis := (self._paces.recounts, fleet)):
            self._basis, live = basis, self._fleet.live
            self._witnesses = sorted(
                each.shard_s
                for name, each in self._paces.members.items()
                if each.shard_s and name in live and not live[name].is_written_off(now)
            )
        return max(bisect_right(self._witnesses, HASTY * member.shard_s) - 1, 0)

    def is_true_to_form(self, worker: Worker, member: Member, longest_running_s: float) -> bool:
        """It goes about as fast as when others last vouched for it, and nothing in this job says otherwise.

        That lets it carry on while they are busy elsewhere, and under a new scheduler.
        """
        if worker.vouched_s < AT_ONCE_S:
            return False
        if not member.shard_s:
            return not member.running
        typical_s = self._paces.shard_s or longest_running_s
        return member.shard_s >= AT_ONCE_S and HASTY * member.shard_s >= max(worker.vouched_s, typical_s)

    def cannot_be_outvoted(self, member: Member, fleet: Census) -> bool:
        """One other voter may simply be slow or hung, and one more that has yet to come may never do so.

        That is no excuse for a worker that answers at once.
        """
        voters = self._paces.voters
        return (member.shard_s or 0) >= AT_ONCE_S and voters <= 2 and fleet.workers - voters <= 1

    def judge(self, worker: Worker, member: Member, fleet: Census, now: float) -> None:
        """Note for other jobs what this one shows of a worker's speed."""
        if not (member.finished and member.shard_s):
            return
        if self.is_vouched_for(member, fleet, now):
            worker.is_hasty, worker.vouched_s = False, member.shard_s
        elif self._paces.slower_shard_s < math.inf:
            is_quick = HASTY * member.shard_s < self._paces.slower_shard_s
            worker.is_hasty = is_quick and not self.cannot_be_outvoted(member, fleet)
            worker.vouched_s *= not is_quick
