"""What the passing of time means for a job: silent attempts, hangs, stragglers and races.

A sweep looks at every live attempt. It comes no more often than their heartbeats do, so it adds a constant to
the cost of each. A large job's sweep takes a slice at each tick.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence, Set
from functools import partial
from itertools import chain, islice, takewhile

from clippool.model.provenance import LossCause
from clippool.scheduler.jobs import accounting, hangs, hearing, retries
from clippool.scheduler.jobs.attempts import Attempt, Ending, Listed
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.lengths import Floats
from clippool.scheduler.jobs.slices import SLICE, Work, in_slices
from clippool.scheduler.jobs.state import JobState
from clippool.scheduler.jobs.stragglers import Running, Stragglers
from clippool.scheduler.jobs.watching import allowed_error_s, run_of
from clippool.scheduler.messages import (
    LEASE_S,
    PATIENCE,
    SLOW_EVIDENCE,
    VOUCH_S,
    Census,
    Fate,
    Pace,
    Paces,
    Silent,
)
from clippool.wire.work import DEFAULT_CLEANUP_S, MAX_BEAT_S

SWEEP_S_PER_DRAW = 1e-5  # the least pause between sweeps, for each draw that one looks at
SWEEPS_PER_DRAW, UNHURRIED_SWEEPS_PER_DRAW = 16, 3  # the second while other jobs keep the slots busy
LAST_ATTEMPTS = 48  # a job with no more left may soon close
SWEPT, UNHURRIED_SWEPT = 5_000, 1_000  # attempts at a tick
FEW_DRAWS = 256  # among no more, even the longest draw is weak evidence
MAX_SWEEP_S = 5.0
ASK_AGAIN_S = 0.4  # of a silent worker. The matcher forgets a question that is not repeated in a second
DENIAL_S = LEASE_S  # how long a living worker is asked whether it ever got an attempt
LATE_NEWS_S = 0.3  # past its `beat_s`, an attempt's news is lost or held up
MIN_LAST_CALL_S, LAST_CALL_S = 1.0, 2 * MAX_SWEEP_S


def _is_news(pace: Pace, told: Pace | None) -> bool:
    """Most workers are sound, and a small change in their paces is not worth a message."""
    if not told or max(pace.evidence, told.evidence) > 0:
        return True
    return pace.evidence < 2 * told.evidence - 1 or not 2 / 3 < pace.slowness / told.slowness < 3 / 2


class Timer:
    def __init__(self, job: JobState) -> None:
        self._job, self._watch_at = job, -math.inf
        self._stragglers = Stragglers(job.spec, job.shards, job.lengths, job.members, job.width)
        self._silent: dict[str, list[Attempt]] = {}  # by worker, until its home has said what became of it
        self._asked_at: dict[str, float] = {}  # of the same workers
        self._blamed_hosts: dict[str, float] = {}  # when a draw was last blamed for the death of each
        self._sweep_at, self._lease_s, self._swept = -math.inf, LEASE_S, SWEPT
        self._probed: set[int] = set()  # groups
        self._paces: dict[str, Pace] = {}  # as last told, by worker
        self.sweep: Work | None = None  # under way
        self._now, self._fleet = 0.0, Census(0, 0, 0, 0, 0, 0)  # at the latest tick

    def tick(self, fleet: Census, has_backlog: bool, now: float) -> None:
        self._job.shards.release_retries(now)
        self._now, self._fleet, self._lease_s = now, fleet, fleet.lease_s
        self._find_silent(now)
        if not has_backlog and len(self._job.shards.live) > SWEPT and self._job.shards.is_last_wave:
            self._stragglers.copy_late_workers(now)
            self._job.settle(now)
        if not self.sweep and now >= self._sweep_at and self._job.shards.is_loaded:
            self.sweep = self._sweep(has_backlog)
        if self.sweep and next(self.sweep, True):
            self.sweep = None

    def watch(self, heard_until: float, missing: Set[str], now: float) -> None:
        """Until some score is saved no outcome is favoured, so a draw's age is not worth a write."""
        job, outbox = self._job, self._job.outbox
        if not job.shards.is_loaded:
            return
        is_saving = outbox.unsaved or outbox.unsaved_rollouts
        job.watcher.until = max(job.watcher.until, min(heard_until, outbox.saved_until if is_saving else now))
        if now >= self._watch_at:
            self._watch_at = now + (error_s := allowed_error_s(job.lengths.mean_s))
            # A worker that has started again under its name is not missing, but its last run is silent.
            lag_s = (self._lease_s - LEASE_S) * job.has_quiet
            told_by = now - lag_s - job.beat_s - LATE_NEWS_S
            since = now - lag_s - VOUCH_S if job.has_quiet else told_by
            old = takewhile(lambda one: one.listed or one.heard_at < told_by, job.shards.live)
            oldest = [one for one in old if one.heard_at < since or one.listed or not one.is_delivered]
            unheard = [one for one in oldest if one.listed or one.heard_at < since]
            overdue = {run_of(one.worker) for one in unheard if now > self._due_at(one)}
            job.watcher.unarrived = frozenset(
                (one.shard, one.number) for one in oldest if self._has_not_arrived(one)
            )
            job.watcher.has_quiet = job.has_quiet
            job.watcher.review(job.shards.of_worker.get, lambda run: run[0] in missing or run in overdue)
            if outbox.saved_until > -math.inf:
                outbox.checkpoints.save_watch(unless_since=now - error_s / 2)

    def give_up_overdue(self, now: float) -> float:
        """Close without the job's last draws if it can. Returns when to try again, if no news comes."""
        job, shards = self._job, self._job.shards
        if (
            shards.undealt
            or not shards.is_loaded
            or shards.deal_to < job.spec.shards
            or job.spec.close == "hold"
        ):
            return math.inf
        for attempt in self._stragglers.give_up_overdue(job.closing, now):
            job.note_failure(attempt, f"overdue: no score for {attempt.age_at(now):.0f} s")
        job.settle(now)
        return self._stragglers.overdue_at

    def _each_live(self, act: Callable[[Running], object]) -> Work:
        """It goes by shard, since even copying a large job's list of attempts takes too long."""
        shards, some = self._job.shards.open, list[tuple[Attempt, OpenShard]]()
        for index in list(shards):
            if shard := shards.get(index):
                for attempt in shard.live:
                    some.append((attempt, shard))
            if len(some) >= self._swept:
                act(some)
                some = []
                yield
        act(some)

    def _sweep(self, has_backlog: bool) -> Work:
        job, shards = self._job, self._job.shards
        self._swept = UNHURRIED_SWEPT if has_backlog else SWEPT
        for worker in [
            worker for worker, trial in job.trials.items() if self._now - trial.heard_at > LEASE_S
        ]:
            if (trial := job.trials.pop(worker)).expected:
                job.seeding.to_check.append((trial.shard, trial.expected))
        job.lengths.update(self._now)
        if job.lengths.is_due(self._now, is_urgent=shards.is_last_wave and not has_backlog):
            yield from self._compare_workers()
        yield from self._stop_hung()
        if shards.is_last_wave and self._fleet.slots > 1:
            self._stragglers.begin_review()
            yield from self._each_live(
                lambda some: self._stragglers.review(some, self._fleet, job.seeding.holds, self._now)
            )
        job.settle(self._now)
        last_call_at = job.deadline_at - min(max(job.spec.deadline_s / 50, MIN_LAST_CALL_S), LAST_CALL_S)
        if is_last_call := self._now >= last_call_at:
            yield from self._call_last()
        if not shards.undealt and (job.seeding.allows_races or is_last_call):
            yield from self._each_live(self._take_stand_ins)
        job.beat_s = self._beat_s(has_backlog)
        is_unhurried = has_backlog and len(shards.live) > LAST_ATTEMPTS
        sweeps = UNHURRIED_SWEEPS_PER_DRAW if is_unhurried else SWEEPS_PER_DRAW
        pause_s = min(max(job.lengths.mean_s / sweeps, self._lease_s - LEASE_S), MAX_SWEEP_S)
        self._sweep_at = self._now + max(
            job.beat_s, pause_s, SWEEP_S_PER_DRAW * (len(job.lengths) + len(shards.live))
        )
        if not is_last_call:
            self._sweep_at = min(self._sweep_at, last_call_at)

    def _beat_s(self, has_backlog: bool) -> float:
        """Heartbeats are most of the traffic, so they are frequent only while a laggard delays the job."""
        shards, mean_s = self._job.shards, self._job.lengths.mean_s
        if has_backlog or (least_s := 5 * SWEEP_S_PER_DRAW * len(shards.live)) >= MAX_BEAT_S:
            return MAX_BEAT_S
        if mean_s:
            wanted_s = (
                mean_s * max(shards.rollouts / 20, 0.25) if shards.is_last_wave else mean_s * shards.rollouts
            )
        else:
            wanted_s = max(next((each.elapsed_s for each in shards.live), 0), MAX_BEAT_S) / 4
        wanted_s = max(wanted_s, min((each.age_s for each in shards.live), default=0) / 10)
        return min(max(wanted_s, hearing.MIN_BEAT_S, least_s), MAX_BEAT_S)

    def _find_silent(self, now: float) -> None:
        """A death takes all of a process's attempts, also those that were heard of later."""
        shards, self._silent, found = self._job.shards, {}, 0
        self._asked_at = {worker: at for worker, at in self._asked_at.items() if now - at < ASK_AGAIN_S}
        for first in takewhile(lambda each: now - each.heard_at > self._lease_s, shards.live):
            if (worker := first.worker.id) not in self._silent:
                run_id = first.worker.info.run_id
                own = (each for shard in shards.of_worker[worker] for each in shard.live)
                self._silent[worker] = [
                    each for each in own if each.worker.id == worker and each.worker.info.run_id == run_id
                ]
                if worker not in self._asked_at:
                    self._asked_at[worker] = now
                    self._job.mail.append(Silent(worker, run_id, first.heard_at))
                if (found := found + len(self._silent[worker])) >= SLICE:
                    break

    def lose(self, fate: Fate, now: float) -> None:
        """Give up a worker's silent attempts."""
        job, live = self._job, self._job.shards.live
        attempts = [each for each in self._silent.pop(fate.worker, ()) if each in live]
        if fate.kind == "alive":
            attempts = [
                each
                for each in attempts
                if now - each.heard_at > self._lease_s + DENIAL_S * (not each.is_delivered)
            ]
        elif self._has_outlived(fate, attempts, now):
            return
        unheard_s = self._unheard_s(attempts)
        for attempt in attempts:
            if attempt.listed:
                attempt.ending = self._ending_of_unheard(attempt, attempt.listed, fate, unheard_s)
                job.shards.move(live[attempt], attempt, "fall_silent")
        attempts = [each for each in attempts if not each.listed]
        has_died, blamed = fate.kind == "died", self._blamed(fate, attempts, now)
        for shard in {live[each]: None for each in attempts if fate.may_be_own_fault}:
            job.retries.note_death(shard, fate.worker)
        if blamed and has_died:
            job.blame(blamed, f"the worker was not heard from for {LEASE_S:.0f} s", now)
        for attempt in attempts:
            shard = live[attempt]
            if fate.kind != "alive" or attempt.is_delivered:
                has_crashed = (has_died and attempt is blamed) or fate.kind == "alive"
                cause: LossCause = "crashed" if has_crashed else "preempted"
                suspect = fate.suspicion if attempt is blamed else None
                began_late = attempt.state == "dealt" or attempt.starts_on_answer
                age_s = attempt.age_at(
                    self._watched_until(attempt, fate, unheard_s) - fate.round_trip_s * began_late
                )
                is_cut_short = has_died and job.shares_shards  # or no report could name its worker
                attempt.ending = Ending(
                    cause, age_s / job.members[fate.worker].slowness, is_cut_short, suspect
                )
                job.note_failure(attempt, f"the worker was not heard from for {LEASE_S:.0f} s")
                if fate.kind == "alive":
                    job.retries.note_death(shard, fate.worker)
            job.shards.move(shard, attempt, "fall_silent")
        if fate.kind != "alive" and not (member := job.members[fate.worker]).draws:
            member.first_dealt_at = None  # it will vouch for nobody
        if any(each.worker.info.form == "record" for each in attempts):
            job.outbox.must_read = True  # it may have reported with its ticket, past the scheduler

    def _unheard_s(self, attempts: Sequence[Attempt]) -> float:
        """Their worker is taken to have lived in silence until one of them would likely have ended."""
        job = self._job
        if not (attempts and job.lengths.mean_s):
            return math.inf
        return (
            job.lengths.mean_s
            * job.slowness(attempts[0].worker.id)
            / sum(1 / job.width(one) for one in attempts)
        )

    def _watched_until(self, attempt: Attempt, fate: Fate, unheard_s: float) -> float:
        """A worker may live while its news is lost, so only what reached this job shows how far that was."""
        if self._has_not_arrived(attempt):
            return -math.inf
        until, due_at = (
            max(self._job.watcher.heard_at(attempt.worker), attempt.heard_at),
            self._due_at(attempt),
        )
        if fate.watched_until > -math.inf:
            is_overdue = fate.watched_until - fate.quiet_s > due_at
            until = min(until if is_overdue else until + unheard_s, fate.watched_until)
        return until if self._job.has_quiet and attempt.is_delivered else min(until, due_at)

    def _due_at(self, attempt: Attempt) -> float:
        """When its next news should have come."""
        if self._job.has_quiet and attempt.is_delivered:
            return attempt.heard_at + VOUCH_S + self._lease_s - LEASE_S
        return attempt.heard_at + attempt.beat_s + LATE_NEWS_S

    def _has_not_arrived(self, attempt: Attempt) -> bool:
        """Its worker has told this job of other things since its first news was due."""
        watcher = self._job.watcher
        if attempt.listed:
            return attempt.listed.is_live and watcher.has_told_all(attempt.worker)
        return not attempt.is_delivered and watcher.heard_at(attempt.worker) > self._due_at(attempt)

    def _has_outlived(self, fate: Fate, attempts: Sequence[Attempt], now: float) -> bool:
        """Whether fresh news came well after the supposed death, as when the matcher's letters are lost."""
        since = max(fate.watched_until + 2 * MAX_BEAT_S, now - self._lease_s)
        return any(each.state == "running" and each.heard_at > since for each in attempts)

    def _blamed(self, fate: Fate, attempts: Sequence[Attempt], now: float) -> Attempt | None:
        """A draw may have killed a worker that died alone, so one of its draws keeps the full allowance.

        That is as wide for any that has a say, so it goes to the youngest, whose age would have said least.
        If all were replays, one is taken to have reached a rollout that counts before its worker could tell.
        A wave that may be none has such a draw too, on each machine.
        """
        live, host = self._job.shards.live, attempts[0].worker.info.zone if attempts else ""
        self._blamed_hosts = {own: at for own, at in self._blamed_hosts.items() if now - at < LEASE_S}
        if fate.kind in ("alive", "preempted") or (fate.kind == "host" and host in self._blamed_hosts):
            return None
        reach = {each: at + 1 for each in attempts for at in islice(live[each].awaited(each), 1)}

        def rank(one: Attempt) -> tuple[int, bool, float]:
            has_say = live[one].has_say(reach[one] - 1, one.age_s)
            return max(reach[one] - one.started, 0), not has_say, one.age_s

        if blamed := min(reach, key=rank, default=None):
            blamed.started = max(blamed.started, reach[blamed])
            if fate.kind == "host":
                self._blamed_hosts[host] = now
        return blamed

    def _ending_of_unheard(
        self, attempt: Attempt, listed: Listed, fate: Fate, unheard_s: float
    ) -> Ending | None:
        """An earlier scheduler's attempt, of which this one never heard.

        If its worker has gone, the draw after its saved ones ran until then, or for as long as that scheduler
        would have saved its score. It stays unknown if the worker died alone.
        """
        job, shard = self._job, self._job.shards.live[attempt]
        until = job.watcher.of_unheard(attempt, listed)
        if fate.watched_until > -math.inf:
            until = min(until, fate.watched_until - max(fate.quiet_s - unheard_s, 0))
        until_s = until - job.outbox.checkpoints.accepted_at
        age_s = accounting.age_of_unseen(shard, listed, job.shards.saves_singly, until_s)
        if not age_s or fate.kind == "alive":
            return None
        if fate.kind == "died":
            return Ending("unaccounted", age_s, cut_short=True)
        return Ending("preempted", age_s, suspect=fate.suspicion if fate.may_be_own_fault else None)

    def _compare_workers(self) -> Work:
        job, running = self._job, list[Floats]()
        yield from self._each_live(
            lambda some: running.append(
                job.lengths.running(
                    (each.age_s / job.width(each), shard.group, shard.index, each.worker.id, each.elapsed_s)
                    for each, shard in some
                    if each.age_s
                )
            )
        )
        if paces := (yield from job.lengths.review(running)):
            news = {worker: pace for worker, pace in paces.items() if _is_news(pace, self._paces.get(worker))}
            self._paces |= news
            job.mail.extend([Paces(news)] if news else [])
            planned = job.spec.shards * (1 if job.starts_in_batches else job.shards.rollouts)
            if max(planned, len(job.lengths)) <= FEW_DRAWS:
                job.mail.append(job.lengths.listed(running))
        for worker, pace in paces.items():
            if pace.evidence > SLOW_EVIDENCE:
                job.members[worker].slowness = pace.slowness

    def _stop_hung(self) -> Work:
        job, past_limit, outlasting = self._job, list[Attempt](), Counter[int]()
        yield from self._each_live(partial(self._check_limits, past_limit, outlasting))
        for group in outlasting.keys() & job.stopped.keys():
            outlasting[group] += job.stopped[group].among(job.lengths.usual[group])
        for attempt in past_limit:
            group = job.shards.group_of[attempt.shard]
            is_odd = hangs.are_few(
                outlasting[group], job.lengths.usual[group]
            ) and job.shares.half_have_scored(self._now)
            if (is_odd or attempt.age_s > PATIENCE * job.spec.deadline_s) and self._is_past_limit(attempt):
                hearing.time_out(job, job.shards.live[attempt], attempt, self._now)

    def _is_past_limit(self, attempt: Attempt) -> bool:
        """Whether it is running a draw that has passed its group's learnt limit."""
        job = self._job
        if attempt.age_s <= hangs.MIN_LIMIT_S or not (shard := job.shards.live.get(attempt)):
            return False
        usual, width = job.lengths.usual[shard.group], job.width(attempt)
        limit_s = hangs.learnt_limit_s(job.spec, usual, width, len(retries.failures_of(shard, attempt)))
        if not job.members[attempt.worker.id].draws:
            limit_s = min(limit_s, hangs.unproven_limit_s(job.spec, usual, width))
        return attempt.age_s > limit_s

    def _check_limits(self, past_limit: list[Attempt], outlasting: Counter[int], running: Running) -> None:
        """`outlasting` counts by group the running draws that are far older than the finished ones."""
        job, spec, now = self._job, self._job.spec, self._now
        patience_s = PATIENCE * spec.deadline_s
        for attempt, shard in running:
            usual = job.lengths.usual.get(shard.group)
            if is_outlasting := usual and attempt.age_s > 2 * usual.p99_s * job.width(attempt):
                outlasting[shard.group] += 1
            if attempt.age_s <= LEASE_S:
                continue
            if limit_s := hangs.declared_limit_s(spec, job.group_names[shard.group]):
                # Our own worker gives a rollout's set-up as long again, and its age includes that.
                limit_s = limit_s * job.width(attempt) + (spec.cleanup_s or DEFAULT_CLEANUP_S)
                if attempt.age_s > limit_s * (2 if attempt.worker.info.can_be_quiet else 1) + LEASE_S:
                    hearing.time_out(job, shard, attempt, now)  # its worker should have
            elif usual:
                if is_outlasting and self._is_past_limit(attempt):
                    past_limit.append(attempt)
            elif attempt.age_s > max(patience_s, hangs.MIN_LIMIT_S) and self._may_probe(shard.group):
                job.shards.stop(attempt, "timeout", now)
            is_long = attempt.age_s > max(2 * patience_s, 2 * job.longest_attempt_s, hangs.MIN_LIMIT_S)
            if is_long and attempt.state == "running" and not attempt.is_noted:
                attempt.is_noted = True
                job.note_failure(attempt, f"may be hung: no score for {attempt.age_s:.0f} s")
            if attempt.is_noted and attempt.state == "running" and shard.group in job.lengths.usual:
                self._stragglers.prepare_stand_in(shard, attempt)

    def _may_probe(self, group: int) -> bool:
        """A group with no finished draw has no limit. One draw is restarted, in case its rerun gives one."""
        is_first = group not in self._probed
        self._probed.add(group)
        return is_first and self._job.spec.max_attempts > 1

    def _take_stand_ins(self, running: Running) -> None:
        """In a seeded job, or at the deadline, a shard with every score does not wait for its first draws."""
        for attempt, shard in running:
            if shard.has_all_scores and attempt.steps < attempt.started:
                self._job.shards.stop(attempt, "overdue", self._now)
        self._job.settle(self._now)

    def _call_last(self) -> Work:
        """At the deadline, report the open shards' scores so far, if only that reaches `min_coverage`."""
        spec, shards = self._job.spec, self._job.shards
        begun = [shard for shard in shards.open.values() if shard.earliest]
        coverage = len(shards.done) + sum(len(shard.earliest) / shard.size for shard in begun)
        is_needed = spec.planned_rollouts and len(shards.done) < spec.min_coverage * spec.shards <= coverage
        return in_slices(
            begun, self._report_short if is_needed else self._save_running_as_lost, shards.rollouts
        )

    def _report_short(self, some: Sequence[OpenShard]) -> None:
        """A shard whose scores are all saved stays open, so that a `from_job` would run the rest."""
        shards = self._job.shards
        for shard in (each for each in some if shards.open.get(each.index) is each):
            for attempt in list(shard.live) if shard.uncounted and shards.saves_singly else ():
                if not shard.uncounted.isdisjoint(shard.awaited(attempt)):  # so a finished copy stands in
                    shards.stop(attempt, "overdue", self._now)
            self._job.count(shard)
            if not (shard.uncounted or shard.whole):
                self._save_running_as_lost([shard])
                continue
            for attempt in list(shard.live):
                shards.stop(attempt, "overdue", self._now)
            shard.given_up.update(range(shard.size))
            shards.touch(shard)
        self._job.settle(self._now)

    def _save_running_as_lost(self, some: Sequence[OpenShard]) -> None:
        """The saved scores of open shards count at the deadline all the same, and they are the quick ones."""
        for shard in some:
            running = (
                accounting.running_as_lost(shard, each, Ending("overdue", each.age_at(self._now)))
                for each in shard.live
            )
            self._job.save_losses(shard, [*shard.losses(), *chain.from_iterable(running)])
