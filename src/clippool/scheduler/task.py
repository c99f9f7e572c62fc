"""The scheduler of one task. Feed it jobs, workers' messages and ticks, and carry out its `steps`."""

import math
from collections import OrderedDict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from functools import cache
from random import Random

from msgspec import UNSET, UnsetType

from clippool.model import limits
from clippool.model.fleet import Verdict
from clippool.model.report import Refusal
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.tokens import may_report
from clippool.scheduler import tickets
from clippool.scheduler.blocks import BlockEntry, comparable
from clippool.scheduler.fleet import Fleet, Worker
from clippool.scheduler.identities import id_of
from clippool.scheduler.job import TaskJob
from clippool.scheduler.news import RESEND_S, hear, why_unfit
from clippool.scheduler.order import JobQueue
from clippool.scheduler.outbox import Save, Step
from clippool.scheduler.parity import Assemblies
from clippool.scheduler.probation import FIRST_ATTEMPT
from clippool.scheduler.shared import Shared
from clippool.scheduler.standing import Standings
from clippool.scheduler.witnesses import Witnesses
from clippool.wire.work import MAX_BEAT_S, MAX_POLL_S, Assignment, Fragment, News, Order, Tell, WorkerInfo

TICK_S = 0.025
LISTEN_S = 1.2 * MAX_BEAT_S  # by then every running attempt has spoken
STALL_S = 0.5
REVIEW_S = 0.5
FLUSH_S = 0.1  # no slot waits for a save, and a batch costs about as much as one report
MATCH_S = 0.1
FIRST_RECHECK_S, MAX_RECHECK_S = 2.0, 60.0
MAX_HOLD_SHARDS = 300  # for each worker of the fleet
MAX_HOLD = 0.5  # of the deadline
BACKLOG_JOBS = 3
MAX_CLOSED_JOBS = 10_000
MAX_REFERENCES = 16
MIN_REFERENCE_SHARDS = 12  # in a block that is still filling


class TaskScheduler:
    def __init__(self, task: str, secret: str, random: Random, now: float, run_id: int = 0) -> None:
        self.jobs: dict[str, TaskJob] = {}
        self.fleet = Fleet()
        self.standings = Standings(task, self.fleet, random)
        self.unknown_jobs: dict[str, float] = {}  # that workers speak of, with when one last did
        self._secret = secret
        self._order = JobQueue()
        self._shared = Shared(self.fleet, random, self._order.running, run_id)
        self._witnesses = Witnesses()
        self._assemblies = Assemblies(secret)
        self._closed: OrderedDict[str, None] = OrderedDict()
        self._unread: dict[str, TaskJob] = {}  # no worker could run them yet, so they cost nothing
        self._active: dict[str, TaskJob] = {}  # with something to time
        self._owing: dict[str, TaskJob] = {}  # with a step to take, perhaps
        self._urgent: dict[str, TaskJob] = {}  # of those, the ones that should not wait for the next flush
        self._held: dict[str, tuple[TaskJob, int]] = {}  # with the number of deals when the hold began
        self._recheck: dict[str, tuple[float, float]] = {}  # by settled job: since, and when next
        # A scored block for trials, by job, and by group if a probation needs that one.
        self._references: dict[tuple[str, str | UnsetType], list[BlockEntry]] = {}
        self._exhibited: dict[str, TaskJob | None] = {}  # to deal replays of. None: no such job is stored
        self._parked: dict[Hashable, tuple[WorkerInfo, int, float]] = {}  # with its number, and its end
        self._opens_at, self._ticked_at, self._review_at, self._match_at = now + LISTEN_S, now, now, now
        self._flush_at, self._deals = now, 0

    @property
    def is_idle(self) -> bool:
        """Nothing will happen until a worker comes, so ticks may be rare."""
        return not (self.fleet.live or self._active or self._owing or self._parked)

    @property
    def parked(self) -> list[Hashable]:
        return list(self._parked)

    @property
    def wanted_specs(self) -> set[str]:
        """Jobs that may have closed. Answer each with `recall`."""
        return self.standings.probation.exhibited_jobs() - self._exhibited.keys()

    # Jobs

    def recall(self, id: str, spec: Spec | None, owner: str | None, now: float) -> None:
        self._exhibited[id] = TaskJob(id, spec, 0, owner, self._shared, now) if spec else None

    def open(
        self,
        id: str,
        spec: Spec,
        accepted_ms: int,
        owner: str | None,
        generation: int,
        now: float,
        taken_over: int = 0,
    ) -> None:
        if id in self._closed:
            return
        if job := self.jobs.get(id):
            if generation > job.generation:
                self._read_again(job, now)
            return
        job = self.jobs[id] = TaskJob(id, spec, accepted_ms, owner, self._shared, now)
        job.opens_at = self.unknown_jobs.pop(id, -math.inf) + LISTEN_S
        job.taken_over = taken_over
        job.bar(self.standings.barred_from(owner))
        self._unread[id] = job
        self.standings.reputation.judge_on(job.judged)
        if self.fleet.census(job.eligibility, now).workers:
            self._changed(job, now)

    def close(self, id: str) -> None:
        self.unknown_jobs.pop(id, None)
        if job := self.jobs.pop(id, None):
            job.shards.close()
            if job.shards.deck:
                job.blocks.await_no_retries()
                self._score(job, self._ticked_at)
            if not job.shards.is_settled:
                self._witnesses.stop(id)
            self._order.file(job, is_ready=False)
        for by_job in (self._unread, self._active, self._owing, self._held, self._recheck):
            by_job.pop(id, None)
        self._references = {key: block for key, block in self._references.items() if key[0] != id}
        self._closed[id] = None
        if len(self._closed) > MAX_CLOSED_JOBS:
            self._closed.popitem(last=False)

    def set_verdicts(
        self, verdicts: Iterable[Verdict], now: float, of_unknown_team: Iterable[str] = ()
    ) -> None:
        self.standings.of_unknown_team = frozenset(of_unknown_team)
        self.standings.set_verdicts(verdicts, now)
        self._follow_up(now)

    def _changed(self, job: TaskJob, now: float) -> None:
        self._unread.pop(job.id, None)
        self._active[job.id] = self._owing[job.id] = job
        self._witnesses.adopt(job, now)
        if job.spec.stop and job.shards.is_last_wave:
            job.blocks.await_no_retries(lambda shard, workers: job.can_retry(shard, workers, now))
        self._score(job, now)
        job.review(now)
        if job.shards.is_settled or job.outbox.must_read or job.policy.kind == "parity":
            self._urgent[job.id] = job
        if job.shards.is_settled:
            self._recheck.setdefault(job.id, (now, now + FIRST_RECHECK_S))
        is_held = self._keeps_last(job, now) and job.shards.undealt == 1 and not job.shards.wanting
        if is_held:
            self._held.setdefault(job.id, (job, self._deals))
        if self._order.file(job, job.is_ready(now), is_held):
            self._match_at = now

    def _keeps_last(self, job: TaskJob, now: float) -> bool:
        """A closed job cannot be redone, so it stays open while some worker may soon be convicted."""
        return self.standings.is_in_doubt and now < job.hold_until

    def _follow_up(self, now: float) -> None:
        """Spread to other jobs what one has learned of a worker."""
        while self._shared.excused:
            strike = self._shared.excused.pop()
            if job := self.jobs.get(strike.job):
                job.shards.review(strike.shard, now)
                self._changed(job, now)
        while self.standings.has_changed:
            self.standings.has_changed, self.fleet.has_grown = False, True
            barred_from = cache(self.standings.barred_from)
            for job in self.jobs.values():
                if job.bar(barred_from(job.owner)) and job.id not in self._unread:
                    job.drop_kept_out(now)
                    self._changed(job, now)

    # Workers

    def _worker(self, info: WorkerInfo) -> Worker:
        return self.fleet.named(info.name, info.team)

    def _greet(self, info: WorkerInfo, now: float) -> Worker:
        worker = self._worker(info)
        if is_news := worker.id not in self.fleet.live or worker.info != info:
            if not self.fleet.live and now > self._opens_at:
                self._opens_at = now + LISTEN_S  # so that shares are of the whole fleet
            self._review_at = min(self._review_at, now + MATCH_S)
        self.fleet.greet(worker, info, now)
        if is_news:
            self.standings.apply_to(worker)
        return worker

    def tell(self, tell: Tell, now: float) -> list[Order]:
        """Its tickets must have been checked."""
        self._notice_stall(now)
        info = tell.worker
        worker = self._worker(info) if tell.leaving else self._greet(info, now)
        if tell.leaving:
            self.standings.apply_to(worker)
            self.fleet.leave(worker)
            self._parked = {
                key: (who, number, until * (self._worker(who) is not worker))
                for key, (who, number, until) in self._parked.items()
            }
        orders = [order for news in tell.news if (order := self._hear(worker, info, news, now))]
        for fragment in tell.fragments:
            self._assemble(fragment, now)
        self._follow_up(now)
        dealt = self._answer(info, tell.number, 0 if tell.leaving else tell.wants or 0, now, is_last=True)
        return orders + [Order(one.job, one.shard, one.attempt, one.beat_s, one) for one in dealt or ()]

    def _answer(
        self, info: WorkerInfo, number: int, wants: int, now: float, *, is_last: bool
    ) -> list[Assignment] | None:
        """Shards for a request, or None if it should wait for some."""
        worker = self._worker(info)
        if (dealt := worker.repeats.answer_to(info, number)) is not None:
            return dealt
        dealt = []
        while len(dealt) < wants and (given := self._deal(worker, info, now)):
            dealt.append(given)
        if not (dealt or is_last):
            return None
        worker.repeats.note(info, number, dealt)
        return dealt

    def park(self, key: Hashable, info: WorkerInfo, now: float, number: int = 0) -> Assignment | None:
        """A `Take`. If there is no shard for it now, `match` answers it later."""
        self._notice_stall(now)
        self._greet(info, now)
        if dealt := self._answer(info, number, 1, now, is_last=False):
            return dealt[0]
        self._parked[key] = info, number, now + MAX_POLL_S
        return None

    def unpark(self, key: Hashable) -> None:
        self._parked.pop(key, None)

    def match(self, now: float) -> Iterator[tuple[Hashable, Assignment | None]]:
        """Answers to parked takes, the longest waiting first."""
        if now < self._match_at:
            return
        for key, (info, number, until) in list(self._parked.items()):
            wants = int(bool(self._order) and now < until)
            if (dealt := self._answer(info, number, wants, now, is_last=now >= until)) is not None:
                del self._parked[key]
                yield key, dealt[0] if dealt else None
        self._match_at = now + MATCH_S

    def _deal(self, worker: Worker, info: WorkerInfo, now: float) -> Assignment | None:
        if now < self._opens_at or now < worker.rest_until:
            return None
        if worker.verdict:
            return self._deal_trial(worker, info, now)
        if control := self._deal_control(worker, info, now):
            return control
        for job, may_finish in self._offers(info):
            if dealt := job.deal(worker, info, now, keep_last=not may_finish and self._keeps_last(job, now)):
                break
        else:
            return None
        self._deals += 1
        self._order.note_deal(job)
        self.standings.probation.note_deal()
        self._changed(job, now)
        return self._assignment(job, dealt[0], dealt[1].number, worker.name, dealt[1].beat_s)

    def _offers(self, info: WorkerInfo) -> Iterator[tuple[TaskJob, bool]]:
        """Each job, and whether it may be dealt its last shard. None is kept back from an idle worker."""
        kept = []
        for job, may_finish in self._order.candidates(info.task_version, info.team):
            yield job, may_finish
            if not may_finish and job.shards.undealt == 1:
                kept.append(job)
        if not self._worker(info).is_hasty:
            yield from ((job, True) for job in kept)

    def _deal_trial(self, worker: Worker, info: WorkerInfo, now: float) -> Assignment | None:
        probation, convict = self.standings.probation, self.standings.tried_as(worker)
        if not (worker.verdict and probation.is_due(convict, now)):
            return None
        if not probation.needs_only_replay(convict):
            for id, block in self._blocks_for_trials(worker.verdict.group):
                job = self.jobs[id]
                is_fit = worker.verdict.metric in job.judged and job.invited.admits(info)
                if is_fit and job.shards.undealt > 1 and (sound := comparable(block)):
                    trial = probation.deal(convict, job, sound, now)
                    return self._assignment(job, trial.shard, trial.attempt, worker.name, MAX_BEAT_S)
            if not (self._order and probation.may_replay_alone(convict, now)):
                return None
        return self._deal_replay(worker, worker.verdict, info, now)

    def _deal_replay(
        self, worker: Worker, verdict: Verdict, info: WorkerInfo, now: float
    ) -> Assignment | None:
        """If the exhibit's job is lost, or has no sound worker any more, the trials of open jobs decide."""
        probation, convict = self.standings.probation, self.standings.tried_as(worker)
        if not (exhibit := verdict.exhibit) or exhibit.job not in self._exhibited:
            return None
        job = self._exhibited[exhibit.job]
        is_same = job and job.params_digest == exhibit.params and verdict.metric in job.judged
        if job and is_same and job.invited.admits(info) and self.fleet.census(job.invited, now).workers:
            if probation.awaits_control(convict):
                return None
            trial = probation.deal_replay(convict, job, exhibit, now)
            return self._assignment(job, trial.shard, trial.attempt, worker.name, MAX_BEAT_S)
        if probation.needs_only_replay(convict):
            self.standings.acquit(worker, now)
        return None

    def _deal_control(self, worker: Worker, info: WorkerInfo, now: float) -> Assignment | None:
        if worker.is_hasty or worker.is_suspect or worker.is_slow or worker.streak.is_wide:
            return None
        for verdict in (probation := self.standings.probation).wanting_controls(now):
            exhibit = verdict.exhibit
            if exhibit and (job := self._exhibited.get(exhibit.job)) and job.invited.admits(info):
                trial = probation.deal_replay(id_of(verdict.worker, verdict.team), job, exhibit, now)
                return self._assignment(job, trial.shard, trial.attempt, worker.name, MAX_BEAT_S)
        return None

    def _blocks_for_trials(self, group: str | UnsetType) -> Iterator[tuple[str, list[BlockEntry]]]:
        """Each with its job. They are of the group that convicted, since a worker may run others well."""
        for (id, of_group), block in reversed(self._references.items()):
            if group in (UNSET, of_group):
                yield id, block
        for id, _ in reversed(self._references):
            if group in (job := self.jobs[id]).group_names:
                block = job.blocks.filling(job.group_names.index(group))
                if len(comparable(block)) >= MIN_REFERENCE_SHARDS:
                    yield id, block

    def _assignment(self, job: TaskJob, shard: int, attempt: int, worker: str, beat_s: float) -> Assignment:
        spec, policy = job.spec, job.policy
        return Assignment(
            job=job.id,
            shard=shard,
            attempt=attempt,
            ticket=tickets.sign(self._secret, job.key, shard, attempt, worker, job.generation),
            seed=spec.seed or 0,
            rollouts=spec.rollouts_per_shard or 1,
            params=job.params,
            beat_s=beat_s,
            parity=(policy.data, policy.parity) if policy.kind == "parity" else None,
            metrics=job.metrics,
        )

    def _hear(self, worker: Worker, info: WorkerInfo, news: News, now: float) -> Order | None:
        job, is_running = self.jobs.get(news.job), news.state == "running"
        beat_s: float | None = None
        if news.attempt >= FIRST_ATTEMPT:
            beat_s = self._hear_trial(worker, job, news, now)
        elif worker.verdict or (job and worker.name in job.eligibility.without):
            pass
        elif self._hear_witness(worker, news, now):
            beat_s = MAX_BEAT_S
        elif news.job in self._closed:
            pass
        elif not job:
            self.unknown_jobs[news.job] = now
            beat_s = RESEND_S if is_running or news.record else None
        elif news.shard < job.spec.shards and may_report(info.team, job.owner):
            beat_s = hear(job, worker, info.zone, news, now)
            if not (is_running and beat_s) or job.shards.wanting or job.id not in self._active:
                self._changed(job, now)
        if not (is_running or beat_s):
            return None
        ticket = news.ticket if tickets.generation_of(news.ticket) else None
        return Order(news.job, news.shard, news.attempt, beat_s, ticket=ticket)

    def _hear_witness(self, worker: Worker, news: News, now: float) -> bool:
        """Returns whether this is a witness that runs on. Its last news is also that of any loser."""
        if not (witness := self._witnesses.hear(worker.name, news, now)):
            return False
        job = witness.job
        job.usage.note_news(news, worker.name)
        if news.state == "running":
            return True
        if news.record and not why_unfit(job.spec, values := news.record.values(job.metrics)):
            job.hear_witness(witness.lost_to, worker, values)
        job.blocks.note_outcome(news.shard)
        self._score(job, now)
        return False

    def _hear_trial(self, worker: Worker, job: TaskJob | None, news: News, now: float) -> float | None:
        if not (found := self.standings.probation.trial(self.standings.tried_as(worker), news.attempt)):
            return None
        convict, trial = found
        if not (job := self._exhibited.get(trial.job) if trial.is_replay else job):
            return None
        if news.state == "running" and now < trial.until:
            trial.heard_at = now
            return MAX_BEAT_S
        values = news.record.values(job.metrics) if news.record else None
        is_unfit = values and why_unfit(job.spec, values)
        self.standings.end_trial(convict, trial, None if is_unfit else values, now)
        return None

    def _assemble(self, fragment: Fragment, now: float) -> None:
        job = self.jobs.get(fragment.job) if fragment.attempt < FIRST_ATTEMPT else None
        if not job or not (report := self._assemblies.add(job, fragment)):
            return
        attempt = job.shards.attempt(report.shard, (report.attempt, report.generation, report.worker))
        team = job.owner if id_of(report.worker, job.owner) in self.fleet.known else None
        worker = attempt.worker if attempt else self.fleet.named(report.worker, team)
        self.standings.apply_to(worker)
        if not (
            worker.verdict or worker.name in job.eligibility.without or why_unfit(job.spec, report.values)
        ):
            job.accept(worker, attempt, report, now)
            self._changed(job, now)

    def _score(self, job: TaskJob, now: float) -> None:
        for block in job.blocks.to_score(now):
            group = job.group_names[block.group]
            self.standings.score(block.entries, group, job, now)
            if job.id in self.wanted_specs:
                self.recall(job.id, job.spec, job.owner, now)
            if self.jobs.get(job.id) is not job:
                continue
            key = job.id, group if self.standings.probation.needs(group) else UNSET
            self._references.pop(key, None)
            self._references[key] = block.entries
            if len(self._references) > MAX_REFERENCES:
                del self._references[next(iter(self._references))]

    # Time, and the replicas

    def _notice_stall(self, now: float) -> None:
        """If this process stalled, its workers only seem silent, so their time-outs are extended.

        After a long stall another scheduler may have had the task, so the jobs are read again.
        """
        late_s, self._ticked_at = now - self._ticked_at, now
        if late_s < STALL_S or self.is_idle:
            return
        for worker in self.fleet.live.values():
            worker.heard_at += late_s
        for job in self._active.values():
            for attempt in job.shards.attempts:
                attempt.heard_at += late_s
                attempt.stepped_at += late_s
        if late_s > LISTEN_S:
            self._opens_at = now + LISTEN_S
            for job in [job for job in self.jobs.values() if job.id not in self._unread]:
                self._read_again(job, now)

    def _read_again(self, job: TaskJob, now: float) -> None:
        job.outbox.must_read = True
        self._changed(job, now)

    def tick(self, now: float) -> None:
        """Call it every `TICK_S`, unless the scheduler is idle."""
        self._notice_stall(now)
        self._shared.has_backlog = len(self._order) > BACKLOG_JOBS
        if now >= self._review_at:
            self._review(now)
        for job in list(self._active.values()):
            if now >= job.tick_at:
                wanting = len(job.shards.wanting)
                job.tick(now)
                self._changed(job, now)
                if len(job.shards.wanting) > wanting:
                    self._match_at = now
                if not (job.has_timers or now < job.opens_at):
                    del self._active[job.id]
        self._follow_up(now)

    def _review(self, now: float) -> None:
        self._review_at = now + REVIEW_S
        for witness in self._witnesses.expire(now):
            witness.job.blocks.note_outcome(witness.lost_to.shard)
            self._score(witness.job, now)
        for id in self._exhibited.keys() - self.standings.probation.exhibited_jobs():
            del self._exhibited[id]
        was_in_doubt = self.standings.is_in_doubt
        self.standings.review(now)
        if self.standings.is_in_doubt and not was_in_doubt:
            for job in [job for job in self.jobs.values() if job.shards.undealt == 1]:
                self._changed(job, now)
        for id, (job, deals) in list(self._held.items()):
            if self._deals - deals > MAX_HOLD_SHARDS * len(self.fleet.live):
                job.hold_until = now
            if not self._keeps_last(job, now):
                del self._held[id]
                self._changed(job, now)
        for id, (since, at) in list(self._recheck.items()):
            if now >= at:  # it should have closed. A report that was read from one replica may be lost
                self._recheck[id] = since, now + min(now - since, MAX_RECHECK_S)
                self._read_again(self.jobs[id], now)
        if self.fleet.has_grown:
            self.fleet.has_grown = False
            for job in list(self._unread.values()):
                if self.fleet.census(job.eligibility, now).workers:
                    self._changed(job, now)

    def steps(self, now: float) -> list[tuple[TaskJob, Step]]:
        """What to ask of jobs' replicas now. Answer each with `done`, `saved`, `read` or `failed`."""
        self._follow_up(now)
        if now >= self._flush_at:
            self._flush_at, owing = now + FLUSH_S, list(self._owing.values())
        else:
            owing = [job for job in self._urgent.values() if job.id in self._owing]
        self._urgent = {}
        for job in owing:
            del self._owing[job.id]
        return [(job, step) for job in owing if (step := job.outbox.next_step(now)) is not None]

    def done(self, job: TaskJob, now: float) -> None:
        job.outbox.done()
        if self.jobs.get(job.id) is job:
            self._changed(job, now)

    def failed(self, job: TaskJob, step: Step, now: float) -> None:
        job.outbox.failed(step, now)
        if self.jobs.get(job.id) is job:
            self._changed(job, now)

    def saved(self, job: TaskJob, step: Save, refused: Sequence[Refusal], now: float) -> None:
        for report in step.reports:
            if job.outbox.unsaved.get(report.shard) is report:
                del job.outbox.unsaved[report.shard]
        for refusal in refused:
            if refusal.code == "void":
                job.outbox.must_read = True
            else:
                job.give_up(step.reports[refusal.index], refusal.detail[: limits.MAX_FAILURE_CHARS], now)
        self.done(job, now)

    def read(
        self,
        job: TaskJob,
        generation: int,
        shards: Sequence[int],
        workers: Sequence[str],
        age_s: float,
        now: float,
        rows: Rows | None = None,
    ) -> None:
        """`age_s` is the replicas', which close the job. It leaves out the time that they were down."""
        if self.jobs.get(job.id) is job:
            job.hangs.deadline_at = now - age_s + job.spec.deadline_s
            if not job.shards.deck:
                job.hold_until = now - age_s + MAX_HOLD * job.spec.deadline_s
            job.reconcile(generation, shards, workers, rows, now)
            job.drop_kept_out(now)
        self.done(job, now)
