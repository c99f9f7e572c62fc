"""The rule for a worker that is too fast.

A broken worker often answers instantly, and no estimator can outvote a majority. So a worker that has had its
slots' share of a job gets more only while the median worker takes at most `TOO_FAST` times as long. If the
job stands still for `_wait_s`, the worker goes on, and the result lists it in `unvouched_workers`.

In a job with a `stop`, the share is of the look that is being dealt, since the job may end there.
"""

import math
from collections.abc import Mapping

from clippool.model.spec import Spec, key_of
from clippool.scheduler.jobs.members import Member
from clippool.scheduler.jobs.shards import Shards
from clippool.scheduler.messages import MIN_WORKERS, PATIENCE, Census, Profile

TOO_FAST = 8
INSTANT_S = 0.1  # a quicker shard is unlikely to have run its rollouts
MIN_SHARD_S = 0.002  # below this, timings are noise
FIRST_SCORES_S = 1.0  # by then an instant worker has answered
PAIR_S = 30.0  # how long a worker whose scores look real waits for the only other
MAX_STALE_S = 0.25


class Shares:
    def __init__(self, job: str, spec: Spec, shards: Shards, members: Mapping[str, Member]) -> None:
        self.progress_at = -math.inf  # when a worker within its share last took a shard or gave a score
        self._job, self._spec, self._shards, self._members = job, spec, shards, members
        self._most_slots = 0  # so that a share does not grow when others fall silent
        self._times: list[float] = []  # each worker's for a shard, ascending. With no score yet, it is inf
        self._unable = 0  # workers that are failing, and have given no score
        self._sorted_at, self._changes = -math.inf, 0

    def note_change(self, member: Member, now: float) -> None:
        self._changes += 1
        if not (member.is_past_share or member.failed_shards):
            self.progress_at = now

    def is_past(self, worker: Profile, member: Member, fleet: Census) -> bool:
        """Shares are rounded up, but not that of a worker that is too fast: it would win small jobs."""
        self._most_slots = max(self._most_slots, fleet.slots, worker.info.slots)
        share = self._shards.deal_to * worker.info.slots / self._most_slots
        if worker.is_too_fast and 2 * fleet.too_fast < fleet.workers:
            share = math.floor(share + key_of(f"{self._job} {worker.info.name}") / 2**64)
        return member.taken >= share

    def is_vouched_for(self, member: Member, fleet: Census, now: float) -> bool:
        if not member.draws:
            return member.first_dealt_at is not None and now - member.first_dealt_at > FIRST_SCORES_S
        times, own_s = self._sorted(now), self._shard_s(member)
        is_pair = len(times) < MIN_WORKERS and fleet.sound <= len(times) + 1
        if is_pair and own_s >= INSTANT_S:  # the slower of two may be the broken one
            return True
        voters = max(fleet.workers if own_s < INSTANT_S else fleet.sound, 2)
        if member.was_vouched_for and own_s >= INSTANT_S:  # the rest may be busy with other jobs
            voters = min(voters, len(times))
        return voters // 2 < len(times) and times[voters // 2] <= TOO_FAST * own_s

    def is_too_fast(self, member: Member, fleet: Census, now: float) -> bool | None:
        """None if too few workers have a score to tell."""
        times = self._sorted(now)
        if not member.draws or len(times) < 2 or times[len(times) // 2] == math.inf:
            return None
        if fleet.too_fast == fleet.workers and self.is_instant(member):
            return None
        is_quick = TOO_FAST * self._shard_s(member) < times[len(times) // 2]
        return False if self.is_vouched_for(member, fleet, now) else is_quick or None

    def half_have_scored(self, now: float) -> bool:
        """Until then, the finished draws may all be those of workers that are too fast."""
        if not (times := self._sorted(now)):  # all are failing
            return any(member.draws for member in self._members.values())
        return times[(len(times) - 1) // 2] < math.inf

    def is_instant(self, member: Member) -> bool:
        return self._shard_s(member) < INSTANT_S

    def is_disputed(self, member: Member, now: float) -> bool:
        """Instant workers may be the majority, and broken. If a fifth are far slower, the result says so."""
        if not self.is_instant(member) or not (times := self._sorted(now)):
            return False
        return times[-math.ceil(len(times) / 5)] > max(TOO_FAST * self._shard_s(member), 3 * INSTANT_S)

    def outruns_the_only_other(self, member: Member, fleet: Census, now: float) -> bool:
        """Of two workers, either may be the broken one. The quicker goes on, and the result says so."""
        if fleet.workers != 2 or len(self._sorted(now)) != 2:
            return False
        shard_s = (
            self._shard_s(each) if each.draws else now - each.first_dealt_at
            for each in self._members.values()
            if each.first_dealt_at is not None and not each.is_failing
        )
        return max(shard_s, default=0) > TOO_FAST * self._shard_s(member)

    def may_pass(self, member: Member, fleet: Census, now: float) -> bool:
        is_new = member.first_dealt_at is not None and now - member.first_dealt_at < FIRST_SCORES_S
        if is_new and self.is_disputed(member, now):  # the others may be about to prove as quick
            return False
        if self.is_vouched_for(member, fleet, now):
            # A look is too small to expose a quick liar, so it is left to the others while they take shards.
            is_look = self._shards.deal_to < self._spec.shards and self._shards.undealt and member.draws
            return not is_look or now - self.progress_at > min(2 * self._times[len(self._times) // 2], PAIR_S)
        return member.draws > 0 and now - self.progress_at >= self._wait_s(member, fleet, now)

    def _is_usual_among_the_able(self, member: Member, fleet: Census, now: float) -> bool:
        """Workers that have only ever failed the job may never vouch for anyone."""
        times = self._sorted(now)
        middle = max(fleet.workers - self._unable, 2) // 2
        return self._unable > 0 and middle < len(times) and times[middle] <= TOO_FAST * self._shard_s(member)

    def _wait_s(self, member: Member, fleet: Census, now: float) -> float:
        if fleet.sound <= 1 or (member.has_varied and self._is_usual_among_the_able(member, fleet, now)):
            return 0
        patience_s = PATIENCE * self._spec.deadline_s
        return min(PAIR_S, patience_s) if member.has_varied and fleet.workers < MIN_WORKERS else patience_s

    def _shard_s(self, member: Member) -> float:
        return max(member.draw_s * self._shards.rollouts, MIN_SHARD_S) if member.draws else math.inf

    def _sorted(self, now: float) -> list[float]:
        is_stale = now - self._sorted_at > MAX_STALE_S
        if is_stale or 4 * self._changes >= len(self._members):
            voters = (each for each in self._members.values() if each.first_dealt_at is not None)
            self._times = sorted([self._shard_s(each) for each in voters if not each.is_failing])
            self._unable = sum(each.is_failing and not each.draws for each in self._members.values())
            self._sorted_at, self._changes = now, 0
        return self._times
