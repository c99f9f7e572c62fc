"""The host of some of one task's jobs. Feed it jobs, letters and ticks, then call `steps` and `flush`."""

import math
from collections import OrderedDict
from collections.abc import Callable, Iterable
from functools import cache, partial, wraps
from itertools import islice
from random import Random
from typing import Concatenate, ParamSpec, TypeVar

from msgspec.structs import replace

from clippool.model import scopes
from clippool.model.fleet import Subject, Verdict
from clippool.model.spec import Spec
from clippool.model.tokens import may_report
from clippool.record.doubts import Doubts
from clippool.scheduler import letters, quiet
from clippool.scheduler.answers import HOLD_S, Answer, HeldAnswers
from clippool.scheduler.clocks import Clocks
from clippool.scheduler.handover import Handover
from clippool.scheduler.identities import id_of
from clippool.scheduler.jobs import delivery
from clippool.scheduler.jobs.hearing import RESEND_S, Reply, hear
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.outbox import Step
from clippool.scheduler.jobs.parity import Assemblies
from clippool.scheduler.jobs.watching import run_of
from clippool.scheduler.letters import CALL_S, Grant, Post, Supply, Told, View
from clippool.scheduler.messages import (
    FIRST_TRIAL,
    KEEPS_JOBS_S,
    LEASE_S,
    LISTEN_S,
    MAX_SCAN,
    STALL_S,
    Census,
    Eligibility,
    Profile,
)
from clippool.scheduler.offering import Offering
from clippool.scheduler.stops import Stops, needs_stops
from clippool.scheduler.tickets import generation_of, order_for
from clippool.wire.work import MAX_BEAT_S, Assignment, Fragment, News, Order, WorkerInfo

REVIEW_S = 0.5
FLUSH_S = 0.1  # a batch costs about as much as one report. Only a lazy attempt's start waits for it
FIRST_RECHECK_S, MAX_RECHECK_S = 2.0, 60.0
VERY_LAST_ATTEMPTS = 16  # a job with no more left may close at its next score
HEAD_START_S = 1.0  # in the queue for ticks, of a job whose last draws may have become overdue
REST_S = 2.0  # after an error in its scheduler, before a job is read again
MAX_CLOSED_JOBS = 10_000
NOBODY = Census(0, 0, 0, 0, 0, 0)

ToHost = (
    Told | Grant | View | letters.Fates | letters.Judged | letters.Resync | letters.Reload | letters.Alive
)


P = ParamSpec("P")
T = TypeVar("T")
_OnJob = Callable[Concatenate["Host", TaskJob, P], T]


def _contained(work: _OnJob[P, T]) -> _OnJob[P, T | None]:
    """Work on one job, whose error holds up that job alone. It is skipped for a job that has left."""

    @wraps(work)
    def guarded(host: "Host", job: TaskJob, /, *args: P.args, **kwargs: P.kwargs) -> T | None:
        try:
            return work(host, job, *args, **kwargs) if host.jobs.get(job.id) is job else None
        except Exception as error:
            host.fail(job, error)
            return None

    return guarded


class Host:
    def __init__(
        self,
        secret: str,
        post: Post,
        doubts: Doubts,
        random: Random,
        now: float,
        run_id: int,
        on_error: Callable[[str, Exception], None],
        knows_token: Callable[[str], bool] = lambda _: True,
    ) -> None:
        self.knows_token = knows_token
        self.jobs: dict[str, TaskJob] = {}
        self.unknown_jobs: dict[str, float] = {}  # that workers speak of, with when one last did
        self._secret, self._post, self._doubts = secret, post, doubts
        self._random, self._run_id, self._on_error = random, run_id, on_error
        self._resting: dict[str, tuple[TaskJob, float]] = {}  # the jobs that have failed, with until when
        self._offering = Offering(post, run_id // 2, partial(delivery.question, secret))
        self._quiet, self._load = quiet.QuietAttempts(), quiet.Load(now)
        self._assemblies, self._held = Assemblies(secret), HeldAnswers(post)
        self._view, self._viewed_at = View(-1, [], {}, LEASE_S), now
        self._handover, self._clocks = Handover(), Clocks()
        self._missing = frozenset[str]()  # as in the view
        self._censuses: dict[Eligibility, Census] = {}
        self._verdicts: list[Subject] = []
        self._convicted: dict[Subject, float] = {}  # by the matcher, until the verdict has come the usual way
        self._closed: OrderedDict[str, None] = OrderedDict()
        self._unread: dict[str, TaskJob] = {}  # no worker could run them yet, so they cost nothing
        self._active: dict[str, TaskJob] = {}  # with something to time
        self._lazy: dict[str, TaskJob] = {}  # that may have lazy attempts
        self._owing: dict[str, TaskJob] = {}  # with a step to take, perhaps
        self._urgent: dict[str, TaskJob] = {}  # of those, the ones that should not wait for the next flush
        self._recheck: dict[str, tuple[float, float]] = {}  # by settled job: since, and when next
        self._stops: dict[str, Stops] = {}  # of the jobs that must know when a stopped attempt has ended
        self._running = 0  # attempts, at the last tick
        self._repeated_by = -math.inf  # when workers will have sent again all news that was skipped
        self._read_until = self._ticked_at = self._review_at = self._flush_at = now

    @property
    def is_idle(self) -> bool:
        """Nothing will happen until a letter or a job comes, so ticks may be rare."""
        return not (self._active or self._owing or self._held)

    # Jobs

    def open(
        self,
        id: str,
        spec: Spec,
        accepted_ms: int,
        owner: str | None,
        generation: int,
        now: float,
        doubted: tuple[str, ...] = (),
        moved_at: float = -math.inf,
    ) -> None:
        """`moved_at` is the last time at which another host may have had the job."""
        if id in self._closed or id in self._resting:
            return
        if job := self.jobs.get(id):
            if generation > job.generation:
                self._read_again(job, now)
            return
        self._run_id += 1  # the replicas add up the rollouts that each tenure has counted
        job = self.jobs[id] = TaskJob(id, spec, accepted_ms, owner, self._random, self._run_id, now)
        job.bar(self._barred_from(owner))
        job.opens_at = self.unknown_jobs.pop(id, -math.inf) + LISTEN_S
        if needs_stops(job):  # no checkpoint lists trials and stopped attempts, so it listens for them
            self._stops[id], job.opens_at = Stops(job), max(job.opens_at, moved_at + LEASE_S)
        if doubted and job.adviser:
            job.adviser.inherit_doubts(doubted)
        self._offering.add(job, self._run_id)
        self._unread[id] = job
        if self._censuses.get(job.invited, NOBODY).workers:
            self._changed(job, now)

    def close(self, id: str) -> None:
        self.unknown_jobs.pop(id, None)
        if job := self.jobs.get(id):
            self._close(job)
        self._resting.pop(id, None)
        self._closed[id] = None
        if len(self._closed) > MAX_CLOSED_JOBS:
            self._closed.popitem(last=False)

    @_contained
    def _close(self, job: TaskJob) -> None:
        job.close(self._ticked_at)
        self._offering.note(job, None, self._ticked_at)
        self._remove(job, is_closed=True)

    def fail(self, job: TaskJob, error: Exception) -> None:
        """Its state is in doubt. So it is dropped, and soon taken up again as if from another host."""
        self._on_error(f"the scheduler of job {job.id}", error)
        if self.jobs.get(job.id) is job:
            self.drop(job.id)
            self._resting[job.id] = job, self._ticked_at + REST_S

    def drop(self, id: str) -> None:
        """Another reducer should have the job."""
        self._resting.pop(id, None)
        if job := self.jobs.get(id):
            self._remove(job, is_closed=False)

    def _remove(self, job: TaskJob, *, is_closed: bool) -> None:
        job.outbox.checkpoints.abandon()
        self._lazy.pop(job.id, None)
        self._held.forget(job.id)
        self._offering.remove(job.id, is_closed=is_closed)
        for by_job in (
            self.jobs,
            self._unread,
            self._active,
            self._owing,
            self._recheck,
            self._stops,
        ):
            by_job.pop(job.id, None)

    def _read_again(self, job: TaskJob, now: float) -> None:
        job.outbox.must_read = True
        self._changed(job, now)

    def _reload(self, job: TaskJob, now: float) -> None:
        """Another host may have had the job meanwhile, so what this one knows of it is out of date."""
        self.drop(job.id)
        self.unknown_jobs[job.id], doubted = now, tuple(job.adviser.inherited if job.adviser else ())
        self.open(job.id, job.spec, job.accepted_ms, job.owner, job.generation, now, doubted, now)

    def census(self, invited: Eligibility, now: float) -> Census:
        """The lease grows while the matcher is silent, or this host is late to vouch for quiet attempts."""
        census = self._censuses.get(invited) or self._censuses.get(Eligibility(invited.version), NOBODY)
        unheard_s = max(now - self._viewed_at - MAX_BEAT_S, self._quiet.late_s(now))
        return census._replace(lease_s=census.lease_s + unheard_s) if unheard_s > 0 else census

    def awaited_limit(self, job: TaskJob, now: float) -> str | None:
        """The limit that keeps the job from starting more, if any. Its own `max_running` has the name ''."""
        if not (job.shards.undealt or job.shards.wanting) or not self.census(job.invited, now).workers:
            return None
        if (most := job.spec.max_running) and self._count(job) >= most:
            return ""
        return next((name for name in job.spec.limits or () if name in self._view.full_limits), None)

    @_contained
    def _changed(self, job: TaskJob, now: float, speaker: str | None = None) -> None:
        self._unread.pop(job.id, None)
        self._active[job.id] = self._owing[job.id] = job
        if (stops := self._stops.get(job.id)) is not None:
            stops.review(now)
        job.review(self.census(job.invited, now), now)
        self._offering.note(job, speaker, now)
        is_settled, outbox = job.shards.is_settled, job.outbox
        is_awaited = outbox.checkpoints.is_awaited and not self._lazy_s(job)
        if is_settled or outbox.must_read or is_awaited or job.policy.kind == "parity":
            self._urgent[job.id] = job
        if is_settled:
            self._recheck.setdefault(job.id, (now, now + FIRST_RECHECK_S))

    @_contained
    def _change(
        self, job: TaskJob, change: Callable[[float], None], now: float, speaker: str | None = None
    ) -> None:
        change(now)
        self._changed(job, now, speaker)

    # Verdicts

    def set_verdicts(self, verdicts: Iterable[Verdict], now: float) -> None:
        self._verdicts = [(one.worker, one.team) for one in verdicts]
        self._convicted = {who: until for who, until in self._convicted.items() if who not in self._verdicts}
        self._bar(now)

    def _barred_from(self, owner: str | None) -> frozenset[Subject]:
        return scopes.barred_from(owner, (*self._verdicts, *self._convicted))

    def _bar(self, now: float) -> None:
        barred_from = cache(self._barred_from)
        for job in list(self.jobs.values()):
            if job.bar(barred_from(job.owner)) and job.id not in self._unread:
                self._change(job, job.drop_kept_out, now)

    # Letters

    def has_last_scores(self, told: Told) -> bool:
        for news in told.news:
            job = self.jobs.get(news.job) if news.draws or news.record else None
            if job and len(job.shards.live) <= VERY_LAST_ATTEMPTS and not job.shards.undealt:
                return True
        return False

    def receive(self, sender: str, letter: ToHost, now: float) -> None:
        self._notice_stall(now)
        if isinstance(letter, Told):
            self._told(sender, letter, now)
        elif isinstance(letter, letters.LotGrant):
            letter.worker = letter.worker._replace(slowness=self._view.slow.get(letter.worker.id, 1))
            self._grant(letter, partial(self._answer_home, sender, letter.grant), now)
        elif isinstance(letter, Grant):
            self._offering.take(letter)
            self._grant(letter, partial(self._offering.answer, letter), now)
        elif isinstance(letter, View):
            self._see(letter, now)
        elif isinstance(letter, letters.Fates):
            if job := self.jobs.get(letter.job):
                self._change(job, partial(self._hear_fates, job, letter), now)
        elif isinstance(letter, letters.Judged):
            if convicted := [who for who in letter.convicted if who not in self._verdicts]:
                self._convicted |= dict.fromkeys(convicted, now + CALL_S)
                self._bar(now)
            self._urgent |= {id: self.jobs[id] for id in self._offering.judged(letter.number)}
        elif isinstance(letter, letters.Reload):
            if (job := self.jobs.get(letter.job)) and self._offering.tenure_of(job.id) == letter.tenure:
                self._reload(job, now)
        elif isinstance(letter, letters.Alive):
            self._quiet.hear(letter, now)
        else:
            self._offering.resync(letter.number)

    def _hear_fates(self, job: TaskJob, letter: letters.Fates, now: float) -> None:
        if (stops := self._stops.get(job.id)) is not None:
            stops.hear_matcher(letter.fates, letter.stopped, now)
        for fate in (each._replace(watched_until=now + each.watched_until) for each in letter.fates):
            self._offering.answered(job.id, fate.worker)
            if fate.watched_until < self._repeated_by:  # so its draws may have ended unheard
                fate = fate._replace(watched_until=-math.inf)
            if fate.kind != "alive":
                self._quiet.note_death(job, fate)
            job.lose(fate, now)

    def _see(self, view: View, now: float) -> None:
        if view.run_id != self._view.run_id:
            self._offering.start_again()
        self._handover.see(self._view, view, now)
        self._view, self._viewed_at, self._censuses = view, now, dict(view.censuses)
        self._missing = frozenset(view.missing)
        self._offering.workers = self._censuses.get(Eligibility(), NOBODY).workers
        for job in [job for job in self._unread.values() if self._censuses.get(job.invited, NOBODY).workers]:
            self._changed(job, now)

    def _answer_home(self, home: str, call: int, given: list[Assignment], is_saved: bool) -> None:
        self._post.send(home, letters.Work(call, given if is_saved else []))

    @_contained
    def _deal(self, job: TaskJob, grant: Grant, now: float) -> list[Assignment]:
        worker, given = grant.worker, list[Assignment]()
        self._censuses[job.invited] = fleet = grant.fleet
        job.members[worker.id].clock_lead_s = self._clocks.lead_s(run_of(worker))
        for _ in range(min(grant.slots, self._most_starts(job))):
            if not (job.is_ready(now) and (dealt := job.deal(worker, fleet, now, grant.keeps_last))):
                break
            one = job.assignment(dealt, worker.info.name, self._secret)
            given.append(one.in_format(self._post.known_format()))
            fleet = fleet._replace(idle_slots=fleet.idle_slots - 1) if fleet.idle_slots else fleet
        self._changed(job, now, worker.id)
        return given if job.id in self.jobs else []

    def _grant(self, grant: Grant, answer: Callable[[list[Assignment], bool], None], now: float) -> None:
        job = self.jobs.get(grant.job)
        given = (self._deal(job, grant, now) if job else None) or []
        if job and given:
            self._load.note(len(given), self._post.lag_s(), now)
            params = letters.wrap_params(job.params)
            lazy_s = self._lazy_s(job)
            for one in given:
                one.params, one.lazy_s = params, lazy_s
            job.outbox.checkpoints.after_saved(partial(answer, given))
            if not lazy_s:
                self._urgent[job.id] = job
        else:
            answer(given, False)

    def _lazy_s(self, job: TaskJob) -> float:
        """For the attempts that get an order now."""
        is_short_of_time = self._offering.is_busy and self._view.has_backlog and self._load.is_high
        job.lazy_s = quiet.lazy_s_of(job) if is_short_of_time and job.id not in self._stops else 0
        if job.lazy_s:
            self._lazy[job.id] = job
        return job.lazy_s

    def _count(self, job: TaskJob) -> int:
        """What counts toward the job's limits."""
        return len(job.shards.live) + len(job.trials) + len(self._stops.get(job.id, ()))

    def _most_starts(self, job: TaskJob) -> int:
        most = job.spec.max_running
        return most - self._count(job) if most else 2**31

    def _supply(self, job: TaskJob, now: float) -> Supply:
        shards = job.shards
        if not shards.is_loaded:
            return Supply(running=0 if job.id in self._unread and job.invited in self._censuses else None)
        room = 0
        if job.is_ready(now):  # idle slots get a part of a shard each
            parts = min(shards.waiting_rollouts, self._censuses.get(job.invited, NOBODY).idle_slots)
            room = max(shards.undealt + len(shards.wanting), parts, 1) * job.policy.copies
            room = max(
                room, sum(len(each.wanted_copies) for each in islice(shards.wanting.values(), MAX_SCAN))
            )
            room = min(room, self._most_starts(job))
        running = None if job.spec.limits and now < job.opens_at else self._count(job)
        return Supply(room, shards.undealt, bool(shards.wanting), running)

    def _profile(self, info: WorkerInfo) -> Profile:
        return Profile(id := id_of(info.name, info.team), info, self._view.slow.get(id, 1))

    def _told(self, home: str, told: Told, now: float) -> None:
        worker = self._profile(told.worker)
        sent_at = self._clocks.hear(run_of(worker), told.clock_s, now) if told.clock_s else now
        self._load.note(sum([len(news.draws) for news in told.news]), self._post.lag_s(), now)
        speaker = quiet.Speaker(quiet.key_of_run(worker.id, worker.info), told.clock_s, told.round_trip_s)
        answer = Answer(
            home, letters.Orders(told.call, []), partial(self._hear, worker, speaker), {}, now + HOLD_S
        )
        for news in told.news:
            if not (order := self._hear(worker, speaker, news, now)):
                continue
            if self._awaits_save(news, order):
                self._held.hold(answer, news, order)
            else:
                answer.letter.orders.append(order)
        for job in (jobs := list(filter(None, map(self.jobs.get, {news.job: None for news in told.news})))):
            job.watcher.hear(worker, min(self._heard_until(now), sent_at))
            if job.mail or job.shards.wanting or job.id not in self._owing or job.id in self._stops:
                self._changed(job, now, worker.id)
        for fragment in told.fragments:
            if fragment.job in self.jobs and fragment.attempt < FIRST_TRIAL:
                self._assemble(self.jobs[fragment.job], fragment, now)
        for denied in told.lacks:
            if denied.job in self.jobs:
                job = self.jobs[denied.job]
                self._change(
                    job, partial(delivery.hear_denial, self._secret, job, worker, denied), now, worker.id
                )
        for job in jobs if told.clock_s else ():  # the answer to an express message is ignored
            if job.watcher.ask_at and (order := self._question(job, worker, now)):
                answer.letter.orders.append(order)
        self._held.send(answer)

    @_contained
    def _question(self, job: TaskJob, worker: Profile, now: float) -> Order | None:
        return delivery.question_after_move(self._secret, job, worker, now)

    def _heard_until(self, now: float) -> float:
        """All the news that reached this host by this time has been read."""
        if now > self._repeated_by:
            self._read_until = now - self._post.lag_s()
        return self._read_until

    def _awaits_save(self, news: News, order: Order) -> bool:
        """Whether a save would clear its next start, or let a busy host's worker forget it."""
        if order.reach is None or order.reach > order.have:
            return False
        job = self.jobs[news.job]
        if not job.lazy_s:
            if not order.reach:
                return False
            self._urgent[job.id] = job
        return job.outbox.holds(news.shard) and not job.outbox.is_failing

    def _hear(self, worker: Profile, speaker: quiet.Speaker | None, news: News, now: float) -> Order | None:
        """There is no `speaker` if the news came through parity peers."""
        if job := self.jobs.get(news.job):
            order = self._order_for(job, worker, speaker, news, now)
            if job.id in self.jobs:
                return order
        if news.job in self._closed:
            return order_for(news, None) if news.state == "running" else None
        if news.job not in self._resting:
            self.unknown_jobs[news.job] = now
        return order_for(news, RESEND_S)

    @_contained
    def _order_for(
        self, job: TaskJob, worker: Profile, speaker: quiet.Speaker | None, news: News, now: float
    ) -> Order | None:
        info, is_running, reply = worker.info, news.state == "running", Reply()
        if news.shard < job.spec.shards and may_report(info.team, job.owner):
            self._quiet.end(worker.id, news)
            if (stops := self._stops.get(job.id)) is not None:
                stops.review(now)
            if not job.eligibility.excludes(info.name, info.team):
                reply = hear(job, worker, news, now)
            else:
                job.shards.stopped.pop((news.shard, news.attempt), None)
            if stops is not None:
                stops.hear(news, is_to_stop := is_running and not reply.beat_s, now)
                if is_to_stop:
                    return replace(order_for(news, None), confirm=True)
            if speaker and info.can_be_quiet and is_running and self._offering.is_busy and reply.end is None:
                lazy_s = self._lazy_s(job)
                is_calm = reply.beat_s == (job.beat_s if lazy_s else MAX_BEAT_S)
                if is_calm and self._quiet.add(speaker, job, info.name, news, lazy_s, now):
                    return order_for(news, quiet.QUIET_S, reply.have, None, reply.reach, lazy_s)
        return order_for(news, *reply) if is_running or reply.beat_s else None

    @_contained
    def _assemble(self, job: TaskJob, fragment: Fragment, now: float) -> None:
        """Only the peers' tokens were checked, so the attempt must be known, and its token still work."""
        if not (news := self._assemblies.add(job, fragment)):
            return
        shard, id = job.shards.get(news.shard), (news.attempt, generation_of(news.ticket), fragment.worker)
        if not shard or id not in shard.attempts:
            return
        if (info := shard.attempts[id].worker.info).token_id and not self.knows_token(info.token_id):
            return
        self._hear(worker := self._profile(info), None, news, now)
        self._changed(job, now, worker.id)

    # Time, and the replicas

    def _notice_stall(self, now: float) -> None:
        """If this process stalled, its attempts only seem silent, so their time-outs are extended."""
        late_s, self._ticked_at = now - self._ticked_at, now
        if late_s < STALL_S:
            return
        for job in [job for job in self.jobs.values() if job.id not in self._unread]:
            for attempt in job.shards.live:
                attempt.heard_at += late_s
            if late_s > KEEPS_JOBS_S:
                self._reload(job, now)

    def tick(self, now: float, has_time: Callable[[], bool] = lambda: True) -> None:
        """Call it often, and within every `STALL_S` while idle. Jobs with no time go first next time."""
        self._notice_stall(now)
        self._held.expire(now)
        if now >= self._review_at:
            self._review(now)
        if self._post.lag_s() >= letters.SKIPPED_S:
            self._repeated_by = now + CALL_S + MAX_BEAT_S
        for worker, order in self._quiet.vouch(self._running, self.jobs, self._repeated_by):
            self._offering.poke(worker, order)
        self._running = sum(len(job.shards.live) for job in self._active.values())
        self._offering.is_busy = self._running >= quiet.MIN_ATTEMPTS
        due = (job for job in self._active.values() if now >= job.tick_at)
        for job in sorted(due, key=lambda job: job.tick_at - HEAD_START_S * (now >= job.overdue_at)):
            self._tick_job(job, now)
            if not has_time():
                break

    @_contained
    def _tick_job(self, job: TaskJob, now: float) -> None:
        job.watch(self._heard_until(now), self._missing, now)
        job.tick(self.census(job.invited, now), self._view.has_backlog, self._missing, now)
        self._changed(job, now)
        if job.id in self._lazy and quiet.is_ending(job):
            for worker in {attempt.worker.id: None for attempt in self._lazy.pop(job.id).shards.live}:
                self._offering.poke(worker, Order.retell(job.id))
        if not (job.has_timers or now < job.opens_at or self._stops.get(job.id)):
            self._active.pop(job.id, None)

    def _review(self, now: float) -> None:
        self._review_at = now + REVIEW_S
        for job in [job for job, until in self._resting.values() if now >= until]:
            self._reload(job, now)
        for id, screened in self._handover.grounds():
            if id in self.jobs:
                self.jobs[id].mail.append(screened)
                self._changed(self.jobs[id], now)
        for job in list(self.jobs.values()) if self._doubts.edition else ():
            if job.id not in self._unread and (adviser := job.adviser):
                adviser.doubt(self._doubts.in_job(job.owner, adviser.sources, adviser.inherited))
                if adviser.is_stale:
                    self._changed(job, now)
        for id, (since, at) in list(self._recheck.items()):
            if now >= at:  # it should have closed. A report that was read from one replica may be lost
                self._recheck[id] = since, now + min(now - since, MAX_RECHECK_S)
                self._read_again(self.jobs[id], now)
        if any(now > until for until in self._convicted.values()):
            self._convicted = {who: until for who, until in self._convicted.items() if now <= until}
            self._bar(now)

    def steps(self, now: float) -> list[tuple[TaskJob, Step]]:
        """What to ask of jobs' replicas now. Call `stepped` after each."""
        if now >= self._flush_at:
            self._flush_at, owing = now + FLUSH_S, list(self._owing.values())
        else:
            owing = [job for job in self._urgent.values() if job.id in self._owing]
        self._urgent = {}
        # A job's last reports would close it, so they wait for the verdicts that they may bring.
        owing = [
            job for job in owing if job.shards.undealt or not self._offering.awaits_verdicts(job.id, now)
        ]
        return [(job, step) for job in owing for step in self._steps_of(job, now) or ()]

    @_contained
    def _steps_of(self, job: TaskJob, now: float) -> list[Step]:
        job.await_checks(self._handover.likely_broken(self._view), now)
        if not job.outbox.awaits_check:
            del self._owing[job.id]
        return list(iter(partial(job.outbox.next_step, now), None))

    def stepped(self, job: TaskJob, now: float) -> None:
        """The job has been told how its step ended."""
        if self.jobs.get(job.id) is job:
            if not job.is_superseded and self._held.release(job, now) and not job.lazy_s:
                self._urgent[job.id] = job
            (self._reload if job.is_superseded else self._changed)(job, now)

    def flush(self, now: float) -> None:
        failed = list[tuple[TaskJob, Exception]]()

        def supply_of(job: TaskJob, now: float) -> Supply:
            try:
                return self._supply(job, now)
            except Exception as error:
                failed.append((job, error))
                return Supply()

        self._offering.flush(supply_of, bool(self._quiet), now)
        for job, error in failed:
            self.fail(job, error)
