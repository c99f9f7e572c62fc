"""Runs the real scheduler against scripted workers and replicas, in virtual time."""

import heapq
import math
from bisect import bisect_right
from collections import Counter
from dataclasses import dataclass
from itertools import count
from random import Random
from typing import NamedTuple

from clippool.model.spec import Spec
from clippool.scheduler.messages import FIRST_TRIAL, LISTEN_S
from clippool.wire.work import MAX_BEAT_S, Draw, News, Record, Tell, WorkerInfo
from tests.scheduler.parts import TaskScheduler
from tests.scheduler.replicas import Replicas

ROUND_TRIP_S = 0.002
SAVE_S = 0.01
TICK_S = 0.05
START_S = -LISTEN_S - TICK_S  # so that the fleet is known at time 0
RECORD = Record(0.5, 100.0, 20)


class Plan(NamedTuple):
    """An attempt's length, its record (None: it fails) and, unless they are even, when its rollouts end."""

    length_s: float
    record: Record | None = RECORD
    ends: list[float] | None = None
    retry_s: float | None = None


@dataclass
class Machine:
    slots: int = 1
    zone: str | None = None
    version: str | None = None
    joins_at: float = START_S
    dies_at: float = math.inf
    pause: tuple[float, float] = (math.inf, math.inf)
    is_elsewhere: bool = False  # it is live, and never has a free slot


class Fleet:
    """`plan(worker, job, shard)` scripts each attempt. A worker's name is its number."""

    FORM = "record"
    CHECK_COST = 10
    SAVES_SINGLY = True
    WRITES_AT_ONCE = True  # its checkpoints, so that a scripted worker need not wait for an answer
    REDUCERS = 1
    delay_s = None  # or a function that gives the delay of each copy of a letter that arrives

    def __init__(self, machines, plan, seed=0):
        self.machines, self.plan, self.random = machines, plan, Random(seed)
        self.infos = [
            WorkerInfo(
                str(number), "t", each.zone or str(number), each.slots, None, each.version, form=self.FORM
            )
            for number, each in enumerate(machines)
        ]
        self.now = START_S
        self.jobs, self.verdicts = {}, {}
        self.convictions = []  # (worker, time, shards that it had finished)
        self.given = []  # (job, shard, worker), with no trials
        self.finished = Counter()  # by worker
        self.rollouts = self.trials = self.busy_s = self._open_jobs = self._check_credit = 0
        self._ties, self._events, self._parked = count(), [], set()
        self.scheduler = TaskScheduler(self)
        self.spawn(self._tick())
        for number, machine in enumerate(machines):
            actors = [self._stay_known(number)] if machine.is_elsewhere else []
            for actor in actors or [self._work(number) for _ in range(machine.slots)]:
                self.spawn(actor, machine.joins_at - self.now)

    def spawn(self, actor, after_s=0.0, value=None):
        if after_s < math.inf:
            heapq.heappush(self._events, (self.now + after_s, next(self._ties), actor, value))

    def at(self, time, action):
        def act():
            action()
            yield math.inf

        self.spawn(act(), time - self.now)

    def submit(self, at=0.0, owner=None, **spec):
        spec = {"shards": 100, "deadline_s": 3600, "rollouts_per_shard": 20, "min_coverage": 1.0} | spec
        id = f"job{len(self.jobs):04}"
        job = self.jobs[id] = Replicas(
            id, Spec(**{"task": "t", "seed": len(self.jobs)} | spec), owner, at, self.SAVES_SINGLY
        )
        self._open_jobs += 1
        self.at(at, lambda: self.announce(job))
        return job

    def announce(self, job):
        accepted_ms = round(job.accepted_at * 1000)
        self.scheduler.open(job.id, job.spec, accepted_ms, job.owner, job.generation, self.now)
        self.act()

    def move_scheduler(self):
        """All is lost but the stored verdicts and records, and what the jobs' replicas hold."""
        self.scheduler.stop(*self.scheduler.reducers)
        records, parked, self._parked = self.scheduler.standings.records(), self._parked, set()
        self.scheduler = TaskScheduler(self)
        self.scheduler.standings.restore(records)
        self.scheduler.set_verdicts(self.verdicts.values(), self.now)
        for job in self.jobs.values():
            if job.closed_at is not None:
                self.scheduler.close(job.id)
            elif job.accepted_at <= self.now:
                self.announce(job)
        for slot in sorted(parked, key=lambda slot: slot.gi_frame.f_locals["worker"]):
            self.spawn(slot, ROUND_TRIP_S)

    def run(self, until=2000.0):
        events = self._events
        while self._open_jobs and events[0][0] <= until:
            self.now, _, actor, value = heapq.heappop(events)
            wait = actor.send(value)
            if isinstance(wait, WorkerInfo):
                if given := self.scheduler.park(actor, wait, self.now):
                    self.spawn(actor, 0, given)
                else:
                    self._parked.add(actor)
            else:
                self.spawn(actor, wait)
            self._validate()
        return self

    def _validate(self):
        """After every event while the jobs are small, and less often when they are large."""
        self._check_credit += 1
        if self._check_credit >= 0:
            self.scheduler.validate()
            self._check_credit = (
                -self.CHECK_COST * (sum(job.spec.shards for job in self.jobs.values()) // 21) ** 2
            )

    @property
    def extra_rollouts(self):
        planned = sum(job.spec.shards * job.spec.rollouts_per_shard for job in self.jobs.values())
        return self.rollouts / planned - 1

    def standing(self, standing):
        return [int(each.name) for each in self.scheduler.standings.statuses() if each.standing == standing]

    def _tick(self):
        while True:
            self.scheduler.tick(self.now)
            for id in self.scheduler.replays.wanted_specs:
                job = self.jobs.get(id)
                self.scheduler.replays.recall(id, job and job.spec, job and job.owner, self.now)
            self.act()
            yield TICK_S

    def act(self):
        scheduler = self.scheduler
        for job, step in scheduler.steps(self.now):
            self.spawn(self._take_step(scheduler, job, step), SAVE_S)
        for slot, given in scheduler.match(self.now):
            self._parked.remove(slot)
            self.spawn(slot, 0, given)
        while scheduler.standings.to_store:
            name, verdict = scheduler.standings.to_store.popitem()
            if verdict:
                self.verdicts[name] = verdict
                self.convictions.append((number := int(verdict.worker), self.now, self.finished[number]))
            else:
                del self.verdicts[name]
            scheduler.set_verdicts(self.verdicts.values(), self.now)

    def _take_step(self, scheduler, job, step):
        replicas, now = self.jobs[job.id], self.now
        if replicas.closed_at is None:
            replicas.take_step(job, step, now)
        scheduler.stepped(job, now)
        needed = replicas.spec.min_shards if replicas.map_ended else replicas.spec.shards
        if replicas.closed_at is None and len(replicas.reports) >= needed:
            replicas.closed_at = now
            self._open_jobs -= 1
            self.scheduler.close(job.id)
        self.act()
        yield math.inf

    def _stay_known(self, worker):
        while True:
            self.scheduler.tell(Tell(self.infos[worker]), self.now)
            yield MAX_BEAT_S

    def _silence_s(self, worker):
        machine = self.machines[worker]
        if self.now >= machine.dies_at:
            return math.inf
        return machine.pause[1] - self.now if machine.pause[0] <= self.now < machine.pause[1] else 0

    def _work(self, worker):
        given = None
        while True:
            if silence_s := self._silence_s(worker):
                yield silence_s
            if given := given or (yield self.infos[worker]):
                given = yield from self._attempt(worker, given)

    def _attempt(self, worker, given):
        """Returns the slot's next assignment, if the last word brought one."""
        info, job, beat_s = self.infos[worker], self.jobs[given.job], given.beat_s
        if given.attempt < FIRST_TRIAL:
            self.given.append((job.id, given.shard, worker))
        else:
            self.trials += 1
        yield ROUND_TRIP_S
        plan, started_at, rollouts = self.plan(worker, job, given.shard), self.now, given.rollouts

        def news(state, **more):
            elapsed_s = min(self.now - started_at, plan.length_s)
            if state == "finished":
                steps = rollouts
            elif plan.ends is None:
                steps = int(rollouts * elapsed_s / plan.length_s) if elapsed_s < plan.length_s else 0
            else:
                steps = bisect_right(plan.ends, elapsed_s + 1e-9)
            if self.FORM == "shard":
                ends = [0, *plan.ends]
                more["draws"] = [Draw(at, ends[at + 1] - ends[at], (0.5,)) for at in range(steps)]
                more |= {"started": min(steps + 1, rollouts), "age_s": elapsed_s - ends[steps]}
            return News(job.id, given.shard, given.attempt, given.ticket, state, steps, elapsed_s, **more)

        while beat_s and self.now + beat_s < started_at + plan.length_s:
            yield beat_s
            if (silence_s := self._silence_s(worker)) == math.inf:
                self.rollouts += news("running").steps
            if silence_s:
                yield silence_s
            beat_s = self.scheduler.tell(Tell(info, [news("running")], wants=0), self.now)[0].beat_s
        if beat_s:
            yield max(started_at + plan.length_s - self.now, 0)
        last = (
            news("finished", record=plan.record)
            if beat_s and plan.record
            else news("failed", error="boom", retry_s=plan.retry_s)
        )
        self.rollouts += min(last.steps + 1, rollouts)
        self.busy_s += self.now - started_at
        if not beat_s:
            return None
        if silence_s := self._silence_s(worker):
            yield silence_s
        self.finished[worker] += plan.record is not None
        orders = self.scheduler.tell(Tell(info, [last], wants=1), self.now)
        if orders and not orders[0].start:
            self.spawn(self._hand_in(worker, last), orders[0].beat_s)
        return orders[-1].start if orders else None

    def _hand_in(self, worker, news):
        while True:
            if silence_s := self._silence_s(worker):
                yield silence_s
            orders = self.scheduler.tell(Tell(self.infos[worker], [news], wants=0), self.now)
            yield orders[0].beat_s if orders else math.inf


class OneJob(Fleet):
    """`rollout_s(worker, shard, step)` gives each rollout's length: inf hangs, and None raises."""

    FORM = "shard"

    def __init__(self, workers, rollout_s=None, *, zones=None, dies_at=(), joins_at=(), pause=None, **spec):
        """A worker that joins at inf is live, but busy with another task."""
        self.rollout_s = rollout_s or (lambda worker, shard, step: 0.1)
        machines = [Machine(zone=str(number % (zones or workers))) for number in range(workers)]
        for number, machine in enumerate(machines):
            machine.dies_at, machine.pause = dict(dies_at).get(number, math.inf), pause or machine.pause
            if (at := dict(joins_at).get(number)) == math.inf:
                machine.is_elsewhere = True
            elif at is not None:
                machine.joins_at = at
        super().__init__(machines, self._plan)
        self.job = self.submit(**spec)

    def _plan(self, worker, job, shard):
        ends = [0.0]
        for step in range(job.spec.rollouts_per_shard):
            if (length_s := self.rollout_s(worker, shard, step)) is None:
                return Plan(ends[-1], None, ends[1:])
            ends.append(ends[-1] + length_s)
        return Plan(ends[-1], RECORD, ends[1:])

    @property
    def won(self):
        return {shard: int(report.source.worker) for shard, report in self.job.reports.items()}

    @property
    def wins(self):
        return self.job.wins

    @property
    def tries(self):
        return Counter(shard for _, shard, _ in self.given)
