"""What one job gives a free slot: open rollouts first, then a copy, then a new shard, or else a trial."""

from itertools import islice
from typing import Literal, NamedTuple

from clippool.scheduler.jobs import accounting, clearance
from clippool.scheduler.jobs.attempts import OPEN_END, Attempt, Grant
from clippool.scheduler.jobs.draws import OpenShard, Range
from clippool.scheduler.jobs.members import Member
from clippool.scheduler.jobs.retries import may_kill
from clippool.scheduler.jobs.state import JobState
from clippool.scheduler.jobs.trials import Outcomes, Trial
from clippool.scheduler.messages import FIRST_TRIAL, MAX_SCAN, Census, Profile
from clippool.wire.work import MAX_BEAT_S

UNSERVED_S = 10.0  # a job that no fit worker has served for so long takes any worker
TRIAL_BUDGET, MIN_TRIALS = 0.005, 3  # the share of a job's rollouts that may go on trials of slow workers
# One slot in so many is about to come free, so a job's last rollouts need not queue behind each other. The
# cap is there because an attempt costs the scheduler as much as a score does.
SOON_FREE, MAX_SOON_FREE = 16, 64


class Dealt(NamedTuple):
    shard: int
    attempt: int
    first: int = 0
    end: int = OPEN_END
    needs_draws: bool = False
    reach: int | None = None


class Dealer:
    def __init__(self, job: JobState) -> None:
        self._job = job
        self._refused_since: float | None = None  # while no fit worker has held or taken any of the job
        self._stopgaps: set[str] = set()  # the unfit workers that have been dealt to since
        self._trial_budget = max(TRIAL_BUDGET * job.spec.shards * job.shards.rollouts, MIN_TRIALS)

    def deal(self, worker: Profile, fleet: Census, now: float, keep_last: bool) -> Dealt | None:
        job, member, worker = self._job, self._job.members[worker.id], self._job.profile_of(worker)
        member.slowness, member.was_vouched_for = worker.slowness, worker.is_too_fast is False
        if now < member.rest_until:
            return None
        if member.is_failing:
            return self._trial(worker, "failing", self._sound_shard(), now)
        if job.seeding.to_check and worker.slowness == 1 and worker.id not in job.trials:
            index, expected = job.seeding.to_check.pop()
            return self._trial(worker, "seeded", index, now, expected)
        if dealt := self._deal(worker, member, fleet, now, keep_last, is_choosy=True):
            self._refused_since = None
            self._stopgaps.clear()
        elif self._is_unserved(worker, now):
            if dealt := self._deal(worker, member, fleet, now, keep_last, is_choosy=False):
                self._stopgaps.add(worker.id)
        elif worker.slowness > 1 and self._trial_budget > 0 and job.shards.done:
            return self._trial(worker, "slow", self._sound_shard(), now)
        return dealt

    def _is_unserved(self, worker: Profile, now: float) -> bool:
        running = (attempt.worker.id for attempt in islice(self._job.shards.live, MAX_SCAN))
        if self._refused_since is None or any(id != worker.id and id not in self._stopgaps for id in running):
            self._refused_since = now
        return now - self._refused_since >= min(UNSERVED_S, self._job.retries.longest_wait_s)

    def _deal(
        self, worker: Profile, member: Member, fleet: Census, now: float, keep_last: bool, *, is_choosy: bool
    ) -> Dealt | None:
        job, shards = self._job, self._job.shards
        # The shards that the fleet takes while this worker runs one. Its own slots are as slow as it is.
        meanwhile = worker.slowness * max(fleet.slots - worker.info.slots, 0) + worker.info.slots
        if is_choosy and worker.slowness > 1 and fleet.sound and shards.undealt < 2 * meanwhile:
            return None  # its shard might outlast the job's queue
        if is_choosy and 2 * member.overtaken > worker.info.slots and shards.is_last_wave:
            return None
        if is_choosy and shards.waiting_rollouts < (job.lengths.lagging.get(worker.id, 1) - 2) * len(
            shards.live
        ):
            return None  # the others would reach these rollouts and finish them first
        is_past_share = job.shares.is_past(worker, member, fleet)
        may_wait = (
            is_choosy
            or job.shares.is_instant(member)
            or (member.draws and 2 * fleet.idle_slots < fleet.slots)
        )
        is_held = may_wait and is_past_share and not job.shares.may_pass(member, fleet, now)
        if is_held and (member.draws or worker.is_too_fast):
            return None
        for shard in islice(shards.wanting.values(), MAX_SCAN):
            if rollouts := self._offer(shard, worker, member, fleet, now, is_choosy):
                member.taken += job.shares.is_instant(member)  # or it would win what the others leave
                break
        else:
            if is_held or not shards.deck or shards.undealt <= keep_last:
                return None
            if is_choosy and job.spec.top_ups and self._would_replace_scores(worker):
                return None
            shard = shards.opened(
                shards.deck.draw(4 * max(fleet.slots - worker.info.slots, 0) + 1, job.random)
            )
            shards.file(shard)
            if not shard.gaps:  # all of its rollouts are saved, and none has a score
                shards.touch(shard)
                return None
            rollouts = shard.gaps[0]
            member.taken, member.copies = member.taken + 1, 0
            job.blocks.note_dealt(shard.index, worker.id, fleet.workers)
            if shards.undealt <= keep_last:
                job.blocks.note_all_dealt()
        member.is_past_share = is_past_share
        self._list_if_unvouched(worker, member, fleet, now)
        return self._start(shard, rollouts, worker, fleet, now)

    def _would_replace_scores(self, worker: Profile) -> bool:
        """A worker of release 0.9 gives one record for a shard, though others could add to its scores."""
        job = self._job
        return worker.info.form == "record" and (job.spec.top_ups > 0 or not job.starts_in_batches)

    def _offer(
        self, shard: OpenShard, worker: Profile, member: Member, fleet: Census, now: float, is_choosy: bool
    ) -> Range | None:
        """The rollouts of an open shard that this worker may run.

        They escape the test of its scores, so a suspect gets only those of its own shards.
        """
        is_own = any(attempt.worker.id == worker.id for attempt in shard.live)
        if is_choosy and worker.is_suspect and not is_own:
            return None
        has_draws = shard.earliest or not all(each.is_batch for each in shard.live)
        if has_draws and (is_choosy or not shard.gaps) and self._would_replace_scores(worker):
            return None
        has_failed = shard.has_failed or shard.died_on
        if is_choosy and has_failed and not self._job.retries.allows(shard, worker.id, member, fleet, now):
            return None
        if shard.gaps:
            return shard.gaps[0]
        first, end = shard.wanted_copies[-1]
        holders = (each for each in shard.valid() if each.state in ("dealt", "running", "finished"))
        rivals = [each.worker for each in holders if each.first < end and first < each.end]
        zones = {rival.info.zone for rival in rivals}
        if self._job.policy.copies > 1 and worker.info.zone in zones and len(zones) < fleet.zones:
            return None
        may_be_hung = any(attempt.is_noted for attempt in shard.live)
        if worker.is_too_fast or (may_be_hung and not member.draws):
            return None
        if any(rival.id == worker.id for rival in rivals) and not (may_be_hung and fleet.workers == 1):
            return None
        shards, copies = self._job.shards, self._job.policy.copies
        if copies > 1 and shards.undealt > 1 and member.copies >= copies * (copies - 1) * shards.rollouts:
            return None  # only shards from the deck test a worker, and the others against it
        member.copies += min(end, shards.rollouts) - first
        return shard.wanted_copies.pop()

    def _start(self, shard: OpenShard, rollouts: Range, worker: Profile, fleet: Census, now: float) -> Dealt:
        """A range is cut short if other slots would be idle. A shard function always runs from the start."""
        job, member, (first, end) = self._job, self._job.members[worker.id], rollouts
        if worker.info.form != "rollout":
            first, end = 0, shard.size
        elif shard.most == OPEN_END:
            shard.most = shard.size = 1
        elif shard.gaps:
            waiting = job.shards.waiting_rollouts * job.policy.copies
            slots = max(fleet.idle_slots, min(fleet.slots // SOON_FREE, MAX_SOON_FREE), 1)
            end = min(end, first + max(waiting // slots, 1))
        if job.policy.copies > 1 and job.shards.has_lost_a_worker(shard.index):
            shard.carry(accounting.forgotten_copies(shard, job.shards.rollouts))
        if shard.gaps and fleet.workers > 1:
            shard.wanted_copies += [(first, end)] * (min(job.policy.copies, fleet.workers) - 1)
        end = OPEN_END if end >= job.shards.rollouts or worker.info.form != "rollout" else end
        attempt = Attempt(
            shard.index, shard.next_attempt, job.generation, worker, first, end, now, now, first + 1
        )
        if worker.info.form == "record" or (worker.info.form == "shard" and job.starts_in_batches):
            attempt.is_batch, attempt.started = True, job.shards.rollouts
        attempt.may_be_batch = attempt.is_batch or (worker.info.form == "shard" and not job.has_heard_draws)
        window = clearance.window_for(job, worker)
        attempt.grant = attempt.saved_grant = Grant(window, clearance.held_to(job, shard, attempt))
        attempt.reach = first + window if window else 0
        attempt.ignores_reach = clearance.may_ignore_reach(job, worker)
        attempt.clock_lead_s = member.clock_lead_s
        attempt.beat_s = job.beat_s + MAX_BEAT_S * bool(job.lazy_s)
        job.outbox.rollouts += 1
        member.attempts += 1
        if member.first_dealt_at is None:
            member.first_dealt_at = now
        if may_kill(shard):
            member.suspect_shards.add(shard.index)
        job.shares.note_change(member, now)
        job.shards.start(shard, attempt)
        needs_draws = bool(shard.counted) and worker.info.form == "shard"
        return Dealt(shard.index, attempt.number, first, end, needs_draws, attempt.reach or None)

    def _list_if_unvouched(self, worker: Profile, member: Member, fleet: Census, now: float) -> None:
        shares = self._job.shares
        is_unwatched = worker.is_too_fast and fleet.too_fast == fleet.workers and shares.is_instant(member)
        is_doubted = (
            member.is_past_share
            and member.draws > 0
            and (
                not shares.is_vouched_for(member, fleet, now)
                or shares.is_disputed(member, now)
                or shares.outruns_the_only_other(member, fleet, now)
            )
        )
        if (is_unwatched or is_doubted) and not member.is_listed:
            member.is_listed = True
            self._job.outbox.note.unvouched_workers.append(worker.info.name)

    def _sound_shard(self) -> int:
        """A shard for a trial: one that has a report if there is any, or else one that is not running."""
        job = self._job
        if job.shards.done:
            return job.random.choice(list(islice(job.shards.done, MAX_SCAN)))
        picks = [job.random.randrange(job.spec.shards) for _ in range(8)]
        return min(
            picks, key=lambda index: (bool(shard := job.shards.get(index)), bool(shard and shard.live))
        )

    def _trial(
        self,
        worker: Profile,
        purpose: Literal["slow", "failing", "seeded"],
        shard: int,
        now: float,
        expected: Outcomes | None = None,
    ) -> Dealt | None:
        """A worker runs one trial at a time."""
        job, form = self._job, worker.info.form
        if worker.id in job.trials:
            return None
        is_whole = form == "record" or (form == "shard" and job.starts_in_batches)
        wanted = expected or [job.retries.sound_rollout(shard) if form == "rollout" else 0]
        first = min(wanted) if form == "rollout" else 0
        end = job.shards.rollouts if is_whole else max(wanted) + 1
        rollouts = end - first
        job.trials[worker.id] = trial = Trial(
            purpose, shard, FIRST_TRIAL + job.random.getrandbits(29), now, expected
        )
        job.outbox.rollouts += 1 if purpose == "failing" else rollouts
        self._trial_budget -= rollouts * (purpose == "slow")
        needs_draws = any(len(each) == (len(job.metrics) or 1) for each in (expected or {}).values())
        return Dealt(shard, trial.number, first, end if end < job.shards.rollouts else OPEN_END, needs_draws)
