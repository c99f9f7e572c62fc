"""The scheduler of one task. Feed it jobs, workers' messages and ticks, and carry out its `steps`."""

import math
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable, Iterator
from functools import cache, partial
from random import Random

from clippool.model.fleet import Exhibit, Verdict
from clippool.model.spec import Spec
from clippool.model.tokens import may_report
from clippool.record.doubts import Doubts
from clippool.scheduler.homes.fleet import Fleet, Worker
from clippool.scheduler.homes.standing import RECORD_SHARDS, Standings
from clippool.scheduler.identities import id_of
from clippool.scheduler.jobs.dealing import Dealt
from clippool.scheduler.jobs.hearing import RESEND_S, Reply, hear
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.outbox import Step
from clippool.scheduler.jobs.parity import Assemblies
from clippool.scheduler.jobs.state import why_unfit
from clippool.scheduler.messages import (
    FIRST_REPLAY,
    FIRST_TRIAL,
    Busy,
    Census,
    Eligibility,
    Profile,
    ScoredBlock,
    Silent,
    Stopping,
)
from clippool.scheduler.order import JobQueue
from clippool.scheduler.tickets import generation_of
from clippool.wire.work import MAX_BEAT_S, MAX_POLL_S, Assignment, Fragment, News, Order, Tell, WorkerInfo

TICK_S = 0.025
LISTEN_S = 1.2 * MAX_BEAT_S  # by then every running attempt has spoken
STALL_S = 0.5
REVIEW_S = 0.5
FLUSH_S = 0.1  # no slot waits for a save, and a batch costs about as much as one report
MATCH_S = 0.1
FIRST_RECHECK_S, MAX_RECHECK_S = 2.0, 60.0
MAX_HOLD_SHARDS = 300  # for each worker of the fleet
BACKLOG_JOBS = 3
MAX_CLOSED_JOBS = 10_000


class TaskScheduler:
    def __init__(self, task: str, secret: str, random: Random, now: float, run_id: int = 0) -> None:
        self.jobs: dict[str, TaskJob] = {}
        self.fleet = Fleet()
        self.standings = Standings(task, self.fleet, random)
        self.doubts = Doubts()  # the reducer's, which it keeps current
        self.unknown_jobs: dict[str, float] = {}  # that workers speak of, with when one last did
        self._secret = secret
        self._order = JobQueue()
        self._random, self._run_id = random, run_id
        self._crews: dict[tuple[int, Eligibility], Eligibility] = {}  # until the next review
        self._assemblies = Assemblies(secret)
        self._closed: OrderedDict[str, None] = OrderedDict()
        self._unread: dict[str, TaskJob] = {}  # no worker could run them yet, so they cost nothing
        self._active: dict[str, TaskJob] = {}  # with something to time
        self._owing: dict[str, TaskJob] = {}  # with a step to take, perhaps
        self._urgent: dict[str, TaskJob] = {}  # of those, the ones that should not wait for the next flush
        self._held: dict[str, tuple[TaskJob, int]] = {}  # with the number of deals when the hold began
        self._recheck: dict[str, tuple[float, float]] = {}  # by settled job: since, and when next
        self._exhibited: dict[str, TaskJob | None] = {}  # to deal replays of. None: no such job is stored
        self._parked: dict[Hashable, tuple[WorkerInfo, int, float]] = {}  # with its number, and its end
        self._opens_at, self._ticked_at, self._review_at, self._match_at = now + LISTEN_S, now, now, now
        self._flush_at, self._full_pass_at, self._deals = now, now, 0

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
        self._exhibited[id] = TaskJob(id, spec, 0, owner, self._random, self._run_id, now) if spec else None

    def open(
        self,
        id: str,
        spec: Spec,
        accepted_ms: int,
        owner: str | None,
        generation: int,
        now: float,
        doubted: tuple[str, ...] = (),
    ) -> None:
        if id in self._closed:
            return
        if job := self.jobs.get(id):
            if generation > job.generation:
                self._read_again(job, now)
            return
        job = self.jobs[id] = TaskJob(id, spec, accepted_ms, owner, self._random, self._run_id, now)
        job.opens_at = self.unknown_jobs.pop(id, -math.inf) + LISTEN_S
        job.bar(self.standings.barred_from(owner))
        if doubted and job.adviser:
            job.adviser.inherit_doubts(doubted)
        self._unread[id] = job
        self.standings.reputation.judge_on(job.judged)
        if self.fleet.census(job.eligibility, now).workers:
            self._changed(job, now)

    def close(self, id: str) -> None:
        self.unknown_jobs.pop(id, None)
        if job := self.jobs.pop(id, None):
            job.close(self._ticked_at)
            self._deliver(job, self._ticked_at)
            self._order.file(job, is_ready=False)
        for by_job in (self._unread, self._active, self._owing, self._held, self._recheck):
            by_job.pop(id, None)
        self._closed[id] = None
        if len(self._closed) > MAX_CLOSED_JOBS:
            self._closed.popitem(last=False)

    def set_verdicts(self, verdicts: Iterable[Verdict], now: float) -> None:
        self.standings.set_verdicts(verdicts, now)
        self._follow_up(now)

    def _crew(self, job: TaskJob) -> Eligibility:
        """The job's eligible workers, less those that the record avoids, unless those are half of them.

        One that is suspect after only a few shards stays in. A few more convict it, which voids its reports.
        """
        if not self.doubts.edition:
            return job.eligibility
        if (key := (self.doubts.edition, job.eligibility)) not in self._crews:
            able = self.fleet.able(job.eligibility)
            out = [
                (worker.name, worker.team)
                for worker, _ in able
                if worker.name in self.doubts.avoided(job.owner, worker.team)
                and not (worker.is_suspect and worker.shards < RECORD_SHARDS)
            ]
            without = job.eligibility.without.union(out if 2 * len(out) < len(able) else ())
            self._crews[key] = job.eligibility._replace(without=without)
        return self._crews[key]

    def _census(self, job: TaskJob, now: float) -> Census:
        return self.fleet.census(self._crew(job), now)

    def _deliver(self, job: TaskJob, now: float) -> None:
        """Carry a job's messages to the homes, and their answers back."""
        for message in job.mail:  # an answer may add to it
            if isinstance(message, Silent):
                job.lose(self.fleet.fate(message, now), now)
            elif isinstance(message, Stopping):
                self.fleet.by_id(message.worker).stopping.append(job.id)
            elif isinstance(message, ScoredBlock):
                self.standings.score(job.id, message, now)
                if job.id in self.wanted_specs:
                    self.recall(job.id, job.spec, job.owner, now)
            else:
                if isinstance(message, Busy):
                    self._order.running[job.owner] += message.change
                self.fleet.hear(job.id, message)
        job.mail.clear()

    def _changed(self, job: TaskJob, now: float) -> None:
        self._unread.pop(job.id, None)
        self._active[job.id] = self._owing[job.id] = job
        job.review(self._census(job, now), now)
        self._deliver(job, now)
        if (
            job.shards.is_settled
            or job.outbox.must_read
            or job.outbox.checkpoints.is_awaited
            or job.policy.kind == "parity"
        ):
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
        was_live, worker.round_trip_s = worker.id in self.fleet.live, tell.round_trip_s
        if tell.leaving:
            self.standings.apply_to(worker)
            self.fleet.leave(worker, now)
        if tell.leaving and was_live:
            self._parked = {
                key: (who, number, until * (self._worker(who) is not worker))
                for key, (who, number, until) in self._parked.items()
            }
        profile, heard = worker.profile(info), {news.job: None for news in tell.news}
        self._note_free_slots(worker, info, max(tell.free, tell.wants or 0), now)
        orders = [order for news in tell.news if (order := self._hear(worker, profile, news, now))]
        for job in filter(None, map(self.jobs.get, heard)):
            if job.mail or job.shards.wanting or job.id not in self._active:
                self._changed(job, now)
        for fragment in tell.fragments:
            self._assemble(fragment, now)
        self._follow_up(now)
        dealt = self._answer(info, tell.number, 0 if tell.leaving else tell.wants or 0, now, is_last=True)
        return orders + [Order(one.job, one.shard, one.attempt, one.beat_s, one) for one in dealt or ()]

    def _note_free_slots(self, worker: Worker, info: WorkerInfo, free: int, now: float) -> None:
        """If every other slot has a live attempt, none is still cleaning up after one that was stopped."""
        if worker.stopping and free + worker.running.total() >= info.slots:
            stopping, worker.stopping = worker.stopping, []
            for job in filter(None, map(self.jobs.get, stopping)):
                job.note_stopped(worker.id, now)
                self._changed(job, now)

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

    def when_listed(self, dealt: Iterable[Assignment], then: Callable[[set[str]], None]) -> None:
        """Call back once these may go to their worker, with the jobs whose checkpoints could not be saved."""
        awaited, failed = {each.job for each in dealt if each.job in self.jobs}, set[str]()

        def note(id: str, is_saved: bool) -> None:
            awaited.remove(id)
            failed.update(() if is_saved else [id])
            if not awaited:
                then(failed)

        if not awaited:
            then(failed)
        for id in sorted(awaited):
            self.jobs[id].outbox.checkpoints.after_saved(partial(note, id))

    def park(self, key: Hashable, info: WorkerInfo, now: float, number: int = 0) -> Assignment | None:
        """A `Take`. If there is no shard for it now, `match` answers it later."""
        self._notice_stall(now)
        self._note_free_slots(self._greet(info, now), info, 1, now)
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
        answers, is_full_pass = [], now >= self._full_pass_at
        for key, (info, number, until) in self._parked.items():
            if not (self._order or is_full_pass):
                break
            wants = int(bool(self._order) and now < until)
            if (dealt := self._answer(info, number, wants, now, is_last=now >= until)) is not None:
                answers.append((key, dealt[0] if dealt else None))
        for key, given in answers:
            del self._parked[key]
            yield key, given
        if is_full_pass:
            self._full_pass_at = now + MATCH_S
        self._match_at = now + MATCH_S

    def _deal(self, worker: Worker, info: WorkerInfo, now: float) -> Assignment | None:
        if now < self._opens_at:
            return None
        probation, profile = self.standings.probation, worker.profile(info)
        if worker.verdict:
            return self._deal_replay(probation.due(worker.id, now), info, now) if self.jobs else None
        is_trusted = worker.is_sound and not (worker.is_hasty or worker.is_suspect)
        if is_trusted and (control := self._deal_replay(probation.due_controls(now), info, now)):
            return control
        for job, may_finish in self._offers(info):
            if self._crew(job).excludes(worker.name, worker.team):
                continue
            keep_last = not may_finish and self._keeps_last(job, now)
            if dealt := job.deal(profile, self._census(job, now), now, keep_last):
                break
        else:
            return None
        self._deals += 1
        self._order.note_deal(job)
        probation.note_deal()
        self._urgent[job.id] = job  # the slot waits for its checkpoint
        self._changed(job, now)
        return job.assignment(dealt, worker.name, self._secret)

    def _offers(self, info: WorkerInfo) -> Iterator[tuple[TaskJob, bool]]:
        """Each job, and whether it may be dealt its last shard. None is kept back from an idle worker."""
        kept = []
        for job, may_finish in self._order.candidates(info.task_version, info.team):
            yield job, may_finish
            if not may_finish and job.shards.undealt == 1:
                kept.append(job)
        if not self._worker(info).is_hasty:
            yield from ((job, True) for job in kept)

    def _deal_replay(self, due: list[tuple[str, Exhibit]], info: WorkerInfo, now: float) -> Assignment | None:
        for convict, exhibit in due:
            job = self._exhibited.get(exhibit.job)
            if job and job.params_digest == exhibit.params and job.invited.admits(info):
                replay = self.standings.probation.deal(convict, now)
                return job.assignment(Dealt(replay.shard, replay.attempt), info.name, self._secret)
        return None

    def _hear(self, worker: Worker, profile: Profile, news: News, now: float) -> Order | None:
        job, is_running, reply = self.jobs.get(news.job), news.state == "running", Reply()
        if news.attempt >= FIRST_REPLAY:
            reply = self._hear_replay(worker, news, now)
        elif worker.verdict or news.job in self._closed:
            pass
        elif not job:
            self.unknown_jobs[news.job] = now
            reply = Reply(RESEND_S)
        elif job.eligibility.excludes(worker.name, worker.team):
            pass
        elif news.shard < job.spec.shards and may_report(worker.team, job.owner):
            reply = hear(job, profile, news, now)
        if not (is_running or reply.beat_s):
            return None
        ticket = news.ticket if generation_of(news.ticket) else None
        return Order(news.job, news.shard, news.attempt, reply.beat_s, None, ticket, reply.have, reply.end)

    def _hear_replay(self, worker: Worker, news: News, now: float) -> Reply:
        replay = self.standings.probation.find(worker.id, news.attempt)
        if not replay or not (job := self._exhibited.get(replay.job)):
            return Reply()
        if news.state == "running" and news.elapsed_s < job.spec.deadline_s:
            replay.heard_at = now
            return Reply(MAX_BEAT_S, news.steps)
        values, score = news.record.values(job.metrics) if news.record else (), None
        if values and not why_unfit(job.spec, values) and replay.metric in job.judged:
            estimate, _, n = values[3 * job.judged[replay.metric] :][:3]
            score = estimate if n else None
        self.standings.end_replay(replay.convict, score, now)
        return Reply()

    def _assemble(self, fragment: Fragment, now: float) -> None:
        job = self.jobs.get(fragment.job) if fragment.attempt < FIRST_TRIAL else None
        if not job or not (news := self._assemblies.add(job, fragment)):
            return
        shard, id = job.shards.get(news.shard), (news.attempt, generation_of(news.ticket), fragment.worker)
        if shard and id in shard.attempts:
            info = shard.attempts[id].worker.info
        else:
            team = job.owner if id_of(fragment.worker, job.owner) in self.fleet.known else None
            info = WorkerInfo(fragment.worker, job.spec.task or "", fragment.worker, team=team)
        self.standings.apply_to(worker := self._worker(info))
        self._hear(worker, worker.profile(info), news, now)
        self._changed(job, now)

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
            for attempt in job.shards.live:
                attempt.heard_at += late_s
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
        if now >= self._review_at:
            self._review(now)
        for job in list(self._active.values()):
            if now >= job.tick_at:
                wanting = len(job.shards.wanting)
                job.tick(self._census(job, now), len(self._order) > BACKLOG_JOBS, now)
                self._changed(job, now)
                if len(job.shards.wanting) > wanting:
                    self._match_at = now
                if not (job.has_timers or now < job.opens_at):
                    del self._active[job.id]
        self._follow_up(now)

    def _review(self, now: float) -> None:
        self._review_at = now + REVIEW_S
        self._crews = {}
        for job in self.jobs.values() if self.doubts.edition else ():
            if job.id not in self._unread and (adviser := job.adviser):
                adviser.doubt(self.doubts.in_job(job.owner, adviser.sources, adviser.inherited))
                if adviser.is_stale:
                    self._changed(job, now)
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
        """What to ask of jobs' replicas now. Call `stepped` after each."""
        self._follow_up(now)
        if now >= self._flush_at:
            self._flush_at, owing = now + FLUSH_S, list(self._owing.values())
        else:
            owing = [job for job in self._urgent.values() if job.id in self._owing]
        self._urgent = {}
        for job in owing:
            del self._owing[job.id]
        return [(job, step) for job in owing for step in iter(partial(job.outbox.next_step, now), None)]

    def stepped(self, job: TaskJob, now: float) -> None:
        """The job has been told how its step ended."""
        if self.jobs.get(job.id) is job:
            self._changed(job, now)

    def validate(self) -> None:
        """Raises if an invariant is broken. Tests call it after every event."""
        for job in self.jobs.values():
            job.shards.validate()
            if len(job.shards.live) != sum(each.running.get(job.id, 0) for each in self.fleet.known.values()):
                raise AssertionError(f"the homes and job {job.id} disagree on how many attempts are running")
