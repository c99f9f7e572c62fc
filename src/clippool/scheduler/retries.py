"""One job's failures: which of them count, who rests, and when and where a shard is tried again."""

import math

from clippool.model.spec import Spec
from clippool.scheduler import failures
from clippool.scheduler.attempts import Attempt, OpenShard
from clippool.scheduler.failures import Streak, Strike
from clippool.scheduler.fleet import LEASE_S, Census, Eligibility, Worker
from clippool.scheduler.hangs import MIN_HANG_S
from clippool.scheduler.pace import Member, Paces
from clippool.scheduler.shards import Shards
from clippool.scheduler.shared import PATIENCE, Shared

MIN_BEAT_S = 0.05
SUSPECT_LOSSES = 2  # one is most often a pause of the worker
OTHERS_FIRST_S = 1.0  # a worker leaves the retry of its own failure to others for this long
LAST_OUTAGE_S = 10.0  # how long a job that could close without them waits for its last shards
MAX_REST_FROM_ALL_S = 1.0


class Retries:
    def __init__(self, job: str, spec: Spec, shards: Shards, paces: Paces, shared: Shared) -> None:
        self._job, self._spec, self._shards, self._paces, self._shared = job, spec, shards, paces, shared
        self._patience_s = PATIENCE * spec.deadline_s
        self._streak = Streak()
        self._recovered_at = -math.inf  # from an outage
        self.wants_probe = False  # a new shard, which would show whether there is an outage
        self._probe_at = -math.inf

    def allows(self, shard: OpenShard, worker: Worker, fleet: Census, now: float) -> bool:
        """A worker that may be broken must not use up a shard's tries."""
        waited_s = now - max(shard.retry_at, shard.failed_at)
        is_out_of_patience = waited_s > self._patience_s
        is_last_try = shard.failures and shard.failures + len(shard.live) >= self._spec.max_attempts - 1
        if (is_last_try or shard.hangs) and not worker.is_proven and not is_out_of_patience:
            if fleet.seasoned and not worker.shards:
                return False
            # A proven worker that is free and has not taken it by now may never do so.
            if fleet.proven and (fleet.busy_proven or waited_s < MIN_HANG_S):
                return False
        own = [strike for strike in shard.strikes if strike.worker == worker.name]
        if not own or len({strike.worker for strike in shard.strikes}) >= fleet.workers:
            return True
        if shard.live or now < shard.retry_at + OTHERS_FIRST_S:
            return False
        has_succeeded = self._paces.member(worker.name).finished > 0
        return has_succeeded or is_out_of_patience or not any(strike.counts for strike in own)

    def needs_new_shards(self, now: float) -> bool:
        """Nothing succeeds, and only a shard that has not failed yet can tell bad shards from an outage."""
        return self._streak.length > 0 and now - self._streak.since > failures.FIRST_RETRY_S

    def allows_after_loss(self, shard: OpenShard, worker: Worker, now: float) -> bool:
        """A worker leaves a shard that it keeps losing to any other that is free.

        It also runs only one such shard at a time, so that a shard that kills it takes no other along.
        """
        if len(shard.lost_on) < SUSPECT_LOSSES:
            return True
        other = self._shards.open.get(self._paces.member(worker.name).suspect_shard)
        if other and any(attempt.worker is worker for attempt in other.live):
            return False
        return worker.name not in shard.lost_on or now >= shard.lost_at + LEASE_S + OTHERS_FIRST_S

    def note_loss(self, shard: OpenShard, attempt: Attempt, fleet: Census, now: float) -> None:
        """One machine that keeps dying cannot use up a shard, while there are others that could try it."""
        if len(shard.lost_on) == 0:
            shard.first_lost_at = now
        is_untried = attempt.worker.name in shard.lost_on and not fleet.working <= set(shard.lost_on)
        shard.losses += not is_untried or now - shard.first_lost_at > self._patience_s
        shard.lost_on.append(attempt.worker.name)
        shard.lost_at = attempt.heard_at + MIN_BEAT_S

    def rest(self, member: Member, now: float) -> None:
        """A worker's slots fail together, and should not double its rest once each."""
        if now >= member.rest_until:
            member.failures_in_a_row += 1
            member.rest_until = now + failures.rest_s(member.failures_in_a_row)

    def note_success(self, worker: Worker, member: Member, fleet: Census, now: float) -> None:
        if self._is_outage(fleet, now):
            self._recovered_at = now
            for each in self._paces.members.values():
                each.failures_in_a_row, each.rest_until = 0, 0
        self._streak.end()
        if worker.streak.is_wide:
            self._shared.fleet.recount()
        worker.streak.end()
        member.failures_in_a_row, member.rest_until, worker.rest_until = 0, 0, 0

    def note_failure(self, shard: OpenShard, attempt: Attempt, eligibility: Eligibility, now: float) -> None:
        worker, deadline_s = attempt.worker, self._spec.deadline_s
        # Copies that ran together are one try, and so is whatever an outage left running.
        counts = attempt.started_at > shard.failed_at and attempt.started_at >= self._recovered_at
        strike = Strike(self._job, shard.index, worker.name, not shard.strikes, counts)
        shard.strikes = [each for each in shard.strikes if each.counts or each.worker != worker.name]
        shard.strikes.append(strike)
        self._streak.add(strike, now)
        self._blame(worker, strike, now)
        fleet = self._shared.fleet.census(eligibility, now)
        is_outage = self._is_outage(fleet, now)
        # A bad shard's repeated failure says nothing about a worker, and must not delay the next one's.
        is_broken = worker.streak.is_wide and not self._is_futile(fleet, now)
        if strike.is_first_try or is_outage or is_broken:
            self.rest(attempt.member, now)
        if is_outage:
            self._shared.excused += self._streak.excuse()
            probe_at = now + failures.probe_s(now - self._streak.since, deadline_s)
            shard.retry_at = max(shard.retry_at, probe_at)
            if now >= self._probe_at:
                self.wants_probe, self._probe_at = True, probe_at
        elif is_broken and fleet.failing < fleet.workers:
            self._shared.excused += worker.streak.excuse()
        elif counts:
            shard.failed_at = now
            shard.retry_at = max(shard.retry_at, now + failures.retry_s(shard.failures, deadline_s))

    def _blame(self, worker: Worker, strike: Strike, now: float) -> None:
        """It rests from all jobs only if it fails in several: one bad job must not keep it from the rest."""
        worker.streak.add(strike, now)
        worker.failures += 1
        if strike.is_first_try and worker.streak.first_tries == failures.STREAK:
            self._shared.fleet.recount()
        if worker.streak.is_wide and worker.failed_job != self._job:
            worker.rest_until = now + min(failures.rest_s(worker.streak.length), MAX_REST_FROM_ALL_S)
        worker.failed_job = self._job

    def _is_outage(self, fleet: Census, now: float) -> bool:
        """Nothing succeeds, and more shards have failed than are still running.

        The last few bad shards look the same, so a job that can close without them does not wait long.
        """
        streak, shards = self._streak, self._shards
        is_shared = streak.is_wide and streak.first_tries >= len(shards.attempts)
        if not streak.length or not (is_shared or fleet.failing == fleet.workers):
            return False
        return not self._can_do_without(now)

    def _can_do_without(self, now: float) -> bool:
        """Nothing has succeeded for a while, and the job can close without the shards that are left."""
        is_needed = self._shards.undealt > 0 or len(self._shards.done) < self._spec.min_shards
        return not is_needed and now - self._streak.since >= LAST_OUTAGE_S

    def _is_futile(self, fleet: Census, now: float) -> bool:
        """Bad shards make every worker that tries them look broken, and no better one may ever come."""
        return self._can_do_without(now) and not fleet.busy_proven
