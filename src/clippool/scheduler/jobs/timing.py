"""What the passing of time means for a job: silent attempts, hangs, stragglers and races.

A sweep looks at every live attempt. It comes no more often than their heartbeats do, so it adds a constant to
the cost of each.
"""

import math
from collections import Counter
from itertools import chain, takewhile

from clippool.model.provenance import LossCause
from clippool.scheduler.jobs import hangs, hearing, retries
from clippool.scheduler.jobs.attempts import Attempt
from clippool.scheduler.jobs.state import JobState
from clippool.scheduler.jobs.stragglers import Stragglers
from clippool.scheduler.messages import LEASE_S, PATIENCE, SLOW_EVIDENCE, Census, Fate, Paces, Silent
from clippool.wire.work import DEFAULT_CLEANUP_S, MAX_BEAT_S

SWEEP_S_PER_DRAW = 1e-5  # the least pause between sweeps, for each draw that one looks at
SWEEPS_PER_DRAW = 16
MAX_SWEEP_S = 5.0
MIN_LAST_CALL_S, LAST_CALL_S = 1.0, 2 * MAX_SWEEP_S


class Timer:
    def __init__(self, job: JobState) -> None:
        self._job = job
        self._stragglers = Stragglers(job.spec, job.shards, job.lengths, job.members, job.width)
        self._silent: dict[str, list[Attempt]] = {}  # by worker, until its home has said what became of it
        self._sweep_at, self._lease_s = -math.inf, LEASE_S
        self._probed: set[int] = set()  # groups

    def tick(self, fleet: Census, has_backlog: bool, now: float) -> None:
        job, shards = self._job, self._job.shards
        shards.release_retries(now)
        self._lease_s = fleet.lease_s
        self._find_silent(now)
        if now < self._sweep_at:
            return
        for worker in [worker for worker, trial in job.trials.items() if now - trial.heard_at > LEASE_S]:
            if (trial := job.trials.pop(worker)).expected:
                job.seeding.to_check.append((trial.shard, trial.expected))
        if job.lengths.is_due(now):
            self._compare_workers()
        self._stop_hung(now)
        self._stragglers.review(fleet, job.seeding.holds, now)
        job.settle(now)
        last_call_at = job.deadline_at - min(max(job.spec.deadline_s / 50, MIN_LAST_CALL_S), LAST_CALL_S)
        is_last_call = now >= last_call_at
        if is_last_call:
            self._report_short(now)
            self._save_running_as_lost(now)
        if shards.deck and not shards.undealt:
            if job.seeding.allows_races or is_last_call:
                self._take_stand_ins(now)
            if shards.deal_to == job.spec.shards and job.spec.close != "hold":
                for attempt in self._stragglers.give_up_overdue(job.closing, now):
                    job.note_failure(attempt, f"overdue: no score for {attempt.age_s:.0f} s")
        job.beat_s = self._beat_s(has_backlog)
        pause_s = min(max(job.lengths.mean_s / SWEEPS_PER_DRAW, fleet.lease_s - LEASE_S), MAX_SWEEP_S)
        self._sweep_at = now + max(
            job.beat_s, pause_s, SWEEP_S_PER_DRAW * (len(job.lengths) + len(shards.live))
        )
        if not is_last_call:
            self._sweep_at = min(self._sweep_at, last_call_at)

    def _beat_s(self, has_backlog: bool) -> float:
        """Heartbeats are most of the traffic, so they are frequent only while a laggard delays the job."""
        shards, mean_s = self._job.shards, self._job.lengths.mean_s
        if has_backlog:
            return MAX_BEAT_S
        if mean_s:
            wanted_s = (
                mean_s * max(shards.rollouts / 20, 0.25) if shards.is_last_wave else mean_s * shards.rollouts
            )
        else:
            wanted_s = max(next((each.elapsed_s for each in shards.live), 0), MAX_BEAT_S) / 4
        wanted_s = max(wanted_s, min((each.age_s for each in shards.live), default=0) / 10)
        return min(max(wanted_s, hearing.MIN_BEAT_S, 5 * SWEEP_S_PER_DRAW * len(shards.live)), MAX_BEAT_S)

    def _find_silent(self, now: float) -> None:
        self._silent = {}
        for attempt in takewhile(lambda each: now - each.heard_at > self._lease_s, self._job.shards.live):
            own = self._silent.setdefault(attempt.worker.id, [])
            if not own or attempt.worker.info.run_id == own[0].worker.info.run_id:  # one process at a time
                own.append(attempt)
        for worker, (attempt, *_) in self._silent.items():
            self._job.mail.append(Silent(worker, attempt.worker.info.run_id, attempt.heard_at))
        if self._silent:  # a death takes the worker's other attempts too, though they were heard of later
            for attempt in self._job.shards.live:
                if (
                    own := self._silent.get(attempt.worker.id, [])
                ) and now - attempt.heard_at <= self._lease_s:
                    own += [attempt] * (attempt.worker.info.run_id == own[0].worker.info.run_id)

    def lose(self, fate: Fate, now: float) -> None:
        """Give up a worker's silent attempts.

        A draw may have killed a worker that died alone, so one of its draws keeps the full allowance. That is
        as wide for any of them, so it goes to the youngest, whose age would have said least.
        """
        job, live = self._job, self._job.shards.live
        attempts = [each for each in self._silent.pop(fate.worker, ()) if each in live]
        if fate.kind == "alive":
            attempts = [each for each in attempts if now - each.heard_at > self._lease_s]
        for attempt in attempts:
            if listed := attempt.listed:  # this scheduler never heard of it, so it cannot say how it ended
                if fate.kind != "alive" or listed.has_started:
                    job.shards.lose(live[attempt], attempt, "unaccounted", 0)
                job.shards.move(live[attempt], attempt, "fall_silent")
        attempts = [each for each in attempts if not each.listed]
        counting = [each for each in attempts if next(live[each].awaited(each), math.inf) < each.started]
        blamed = min(counting, key=lambda each: each.age_s, default=None) if fate.kind == "died" else None
        for shard in {live[each]: None for each in attempts if fate.kind == "died"}:
            job.retries.note_death(shard, fate.worker)
        if blamed:
            job.blame(blamed, f"the worker was not heard from for {LEASE_S:.0f} s", now)
        for attempt in attempts:
            shard = live[attempt]
            if fate.kind != "alive" or attempt.state != "dealt":  # or else the assignment never arrived
                cause: LossCause = "crashed" if attempt is blamed or fate.kind == "alive" else "preempted"
                age_s = attempt.age_at(fate.watched_until - fate.round_trip_s * (attempt.state == "dealt"))
                job.shards.lose(shard, attempt, cause, age_s / job.members[fate.worker].slowness)
                job.note_failure(attempt, f"the worker was not heard from for {LEASE_S:.0f} s")
                if fate.kind == "alive":
                    job.retries.note_death(shard, fate.worker)
            job.shards.move(shard, attempt, "fall_silent")
        if fate.kind != "alive" and not (member := job.members[fate.worker]).draws:
            member.first_dealt_at = None  # it will vouch for nobody
        if any(each.worker.info.form == "record" for each in attempts):
            job.outbox.must_read = True  # it may have reported with its ticket, past the scheduler

    def _compare_workers(self) -> None:
        job = self._job
        running = [
            job.lengths.timing(
                attempt.age_s / job.width(attempt), shard.group, shard.index, attempt.worker.id
            )
            for attempt, shard in job.shards.live.items()
            if attempt.age_s
        ]
        if paces := job.lengths.review(running):
            job.mail.append(Paces(paces))
        for worker, pace in paces.items():
            if pace.evidence > SLOW_EVIDENCE:
                job.members[worker].slowness = pace.slowness

    def _stop_hung(self, now: float) -> None:
        job, spec = self._job, self._job.spec
        patience_s, past_limit = PATIENCE * spec.deadline_s, []
        for attempt, shard in [each for each in job.shards.live.items() if each[0].age_s > LEASE_S]:
            if limit_s := hangs.declared_limit_s(spec, job.group_names[shard.group]):
                if (
                    attempt.age_s
                    > limit_s * job.width(attempt) + (spec.cleanup_s or DEFAULT_CLEANUP_S) + LEASE_S
                ):
                    self._time_out(attempt, now)  # its worker should have
            elif usual := job.lengths.usual.get(shard.group):
                failures = len(retries.failures_of(shard, attempt))
                limit_s = hangs.learnt_limit_s(spec, usual, job.width(attempt), failures)
                if not job.members[attempt.worker.id].draws:
                    limit_s = min(limit_s, hangs.unproven_limit_s(spec, usual, job.width(attempt)))
                if attempt.age_s > limit_s:
                    past_limit.append((attempt, shard.group))
            elif attempt.age_s > max(patience_s, hangs.MIN_LIMIT_S) and self._may_probe(shard.group):
                job.shards.stop(attempt, "timeout", now)
            is_long = attempt.age_s > max(2 * patience_s, 2 * job.longest_attempt_s, hangs.MIN_LIMIT_S)
            if is_long and attempt.state == "running" and not attempt.is_noted:
                attempt.is_noted = True
                job.note_failure(attempt, f"may be hung: no score for {attempt.age_s:.0f} s")
            if attempt.is_noted and attempt.state == "running" and shard.group in job.lengths.usual:
                self._stragglers.prepare_stand_in(shard, attempt)
        outlasting = self._outlasting() if past_limit else Counter()
        for attempt, group in past_limit:
            is_odd = hangs.are_few(
                outlasting[group], job.lengths.usual[group]
            ) and job.shares.half_have_scored(now)
            if is_odd or attempt.age_s > patience_s:
                self._time_out(attempt, now)

    def _outlasting(self) -> Counter[int]:
        """By group, how many running draws are far older than the finished ones."""
        job, usual = self._job, self._job.lengths.usual
        return Counter(
            shard.group
            for attempt, shard in job.shards.live.items()
            if shard.group in usual and attempt.age_s > 2 * usual[shard.group].p99_s * job.width(attempt)
        )

    def _may_probe(self, group: int) -> bool:
        """A group with no finished draw has no limit. One draw is restarted, in case its rerun gives one."""
        is_first = group not in self._probed
        self._probed.add(group)
        return is_first and self._job.spec.max_attempts > 1

    def _time_out(self, attempt: Attempt, now: float) -> None:
        shard = self._job.shards.live[attempt]
        self._job.shards.stop(attempt, None, now)
        hearing.fail(self._job, shard, attempt, "timeout", f"hung: no score for {attempt.age_s:.0f} s", now)

    def _take_stand_ins(self, now: float) -> None:
        """In a seeded job, or at the deadline, a shard with every score does not wait for its first draws."""
        for attempt in [attempt for attempt, shard in self._job.shards.live.items() if shard.has_all_scores]:
            if attempt.steps < attempt.started:
                self._job.shards.stop(attempt, "overdue", now)
        self._job.settle(now)

    def _save_running_as_lost(self, now: float) -> None:
        """The saved scores of open shards count at the deadline. They are the quick ones."""
        for shard in self._job.shards.open.values():
            running = (shard.running_as_lost(each, "overdue", each.age_at(now)) for each in shard.live)
            self._job.save_losses(shard, [*shard.losses(), *chain.from_iterable(running)])

    def _report_short(self, now: float) -> None:
        """At the deadline, report the open shards' scores so far, if only that reaches `min_coverage`."""
        spec, shards = self._job.spec, self._job.shards
        partial = [shard for shard in shards.open.values() if shard.earliest and spec.planned_rollouts]
        coverage = len(shards.done) + sum(len(shard.earliest) / shard.size for shard in partial)
        if not len(shards.done) < spec.min_coverage * spec.shards <= coverage:
            return
        for shard in partial:
            for attempt in list(shard.live):
                shards.stop(attempt, "overdue", now)
            shard.given_up.update(range(shard.size))
            shards.touch(shard)
        self._job.settle(now)
