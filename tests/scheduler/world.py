"""A scheduler with a scripted fleet and store, in virtual time. It checks the promises as things happen."""

import heapq
import itertools
import math
import struct
from random import Random

import numpy as np

from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import Stage
from clippool.model.scopes import barred_from, is_barred
from clippool.model.spec import Spec, key_of
from clippool.scheduler.interface import TURN_S, Messages
from clippool.scheduler.scheduler import Scheduler
from clippool.wire.fleet import Happened
from tests.scheduler import store
from tests.scheduler.fleet import Run, Worker


def steady(seconds):
    """A task whose draws all pass, and take about so long."""
    return lambda held, random: Run(seconds * random.uniform(0.5, 1.5))


def messages_of(frames):
    """Each is a link and its bytes."""
    links, sizes = np.array([link for link, _ in frames], np.uint64), [len(data) for _, data in frames]
    return Messages(links, np.array(sizes, np.intp), b"".join(data for _, data in frames))


def parts_of(messages):
    ends = messages.sizes.cumsum().tolist()
    assert (ends or [0])[-1] == len(messages.data)
    return [
        (link, messages.data[end - size : end])
        for link, size, end in zip(messages.links.tolist(), messages.sizes.tolist(), ends, strict=True)
    ]


class World:
    def __init__(
        self, task=None, seed=0, save_s=0.01, is_checked=True, turn_s=TURN_S, make_scheduler=Scheduler
    ):
        self.task, self.random, self.save_s, self.turn_s = task or steady(1), Random(seed), save_s, turn_s
        self.is_checked, self.make_scheduler = is_checked, make_scheduler
        self.now, self.serials, self.events = 1000.0, itertools.count(1), []
        self.jobs, self.workers, self.links = {}, [], {}
        self.starts, self.granted, self.busy_s = [], set(), 0.0
        self.loss, self.is_stalled, self.closes = (
            0.0,
            False,
            True,
        )  # the first is the share of messages that are lost
        self.verdicts, self.convictions, self.table = {}, [], b""  # the second has each verdict and its time
        self.scheduler = None
        self.new_leader()

    def at(self, when, act, *arguments):
        heapq.heappush(self.events, (when, next(self.serials), act, arguments))

    def worker(self, slots=4, name=None, **options):
        self.workers.append(Worker(self, name or f"w{len(self.workers)}", slots, **options))
        return self.workers[-1]

    def fleet(self, workers, slots=4, **options):
        return [self.worker(slots, **options) for _ in range(workers)]

    def submit(self, shards=10, per_shard=2, owner=None, **fields):
        id = f"job-{len(self.jobs)}"
        defaults = {"deadline_s": 3600, "task": "t:run", "rollouts_per_shard": per_shard, "seed": 7}
        defaults |= {} if "metrics" in fields else {"value_range": (0, 1)}
        job = store.Job(
            id, key_of(id), Spec(shards, **defaults | fields), owner, self.now + len(self.jobs) / 1000
        )
        self.jobs[job.token] = job
        self.load(job)
        return job

    def load(self, job):
        if not job.is_closed:
            self.call("add", job.load(self.scheduler, self.now))

    def close(self, job):
        job.is_closed, job.leader = True, None
        self.call("remove", job.token)

    def new_leader(self, load_after_s=0.0, is_noticed=True):
        """The old one is gone, with its unsaved changes."""
        self.table = (self.scheduler and self.scheduler.judge.take_table()[0]) or self.table
        self.scheduler, self.inbox = self.make_scheduler(self.random.getrandbits(62) + 1, self.now), []
        self.scheduler.judge.restore(self.table, self.now)
        self.scheduler.set_verdicts(self.verdicts.values(), self.now)
        for job in self.jobs.values():
            job.leader = None
            self.at(
                self.now + load_after_s,
                lambda job, scheduler: scheduler is self.scheduler and self.load(job),
                job,
                self.scheduler,
            )
        for worker in self.workers if is_noticed else ():
            worker.call_again()
            worker.beat_in(0.1 * self.random.random())

    def call(self, method, *arguments):
        answer = getattr(self.scheduler, method)(*arguments, self.now)
        if self.is_checked and (method != "answers" or len(answer.links)) and (method != "turn" or answer):
            self.scheduler.check()
        return answer

    def send(self, worker, frame, hello):
        if self.gets_through(worker):
            self.links[worker.link] = worker
            self.inbox.append((worker.link, frame, hello))

    def run(self, seconds):
        end = self.now + seconds
        while self.now < end - 1e-9:
            self.step()

    def until(self, is_so, most_s=600):
        """Returns how long that took."""
        began = self.now
        while not is_so():
            assert self.now < began + most_s, "it never came about"
            self.step()
        return self.now - began

    def finish(self, *jobs, most_s=600):
        took_s = self.until(
            lambda: all(job.over_at or job.is_closed for job in jobs or self.jobs.values()), most_s
        )
        self.audit()
        return took_s

    def step(self):
        end = self.now + self.turn_s
        while self.events and self.events[0][0] <= end:
            when, _, act, arguments = heapq.heappop(self.events)
            self.now = max(when, self.now)
            act(*arguments)
        self.now = end
        if self.is_stalled:
            return
        if self.inbox:
            inbox, self.inbox = self.inbox, []
            hellos = {at: hello for at, (_, _, hello) in enumerate(inbox) if hello}
            self.call("hear", messages_of([one[:2] for one in inbox]), hellos)
        for token in self.scheduler.unknown_jobs():
            if token not in self.jobs or self.jobs[token].is_closed:
                self.call("remove", token)
        if changes := self.call("turn"):
            parts = store.split(changes, self.jobs)
            for job, part in parts.items():
                assert job.leader or not job.is_closed
                job.unsaved += [(changes.number, *part)] * (job.leader is self.scheduler)
            self.at(self.now + self.save_s, self.save, self.scheduler, list(parts), changes.number)
        self.answer()
        while self.scheduler.judge.found:
            self.rule(*self.scheduler.judge.found.pop(0))
        for id in self.scheduler.judge.wanted_jobs(self.now):
            job = self.jobs.get(key_of(id))
            self.scheduler.judge.recall(id, job and job.spec, job and job.owner)

    def rule(self, subject, verdict):
        self.verdicts.pop(subject, None)
        if verdict:
            self.verdicts[subject] = verdict.with_digests()
            self.convictions.append((verdict, self.now))
        self.call("set_verdicts", self.verdicts.values())
        for job in (one for one in self.jobs.values() if verdict and not one.is_closed):
            self.enforce(job)

    def enforce(self, job):
        """As the replicas do, it redoes a job in which a barred worker has scored."""
        barred = barred_from(job.owner, self.verdicts)
        keys = {key for key, one in job.runners.items() if is_barred(barred, job.owner, one.name, one.team)}
        rows = {at: row for at, row in job.rows.items() if row.runner in keys and at not in job.void}
        if scored := {job.runners[row.runner].name for row in rows.values() if row.stage == Stage.SCORED}:
            job.void |= rows.keys()
            job.convicted |= scored
            job.generation, job.over_at = job.generation + 1, None
            self.load(job)

    def save(self, scheduler, jobs, number):
        saved = []
        for job in (one for one in jobs if one.leader is scheduler):
            if not job.can_save or self.is_stalled:
                self.at(self.now + 0.25, self.save, scheduler, [job], number)
            elif job.unsaved and job.unsaved[0][0] <= number:
                while job.unsaved and job.unsaved[0][0] <= number:
                    job.save(*job.unsaved.pop(0)[1:], self.now)
                saved.append(job)
        if saved:
            self.call("on_saved", np.array([job.token for job in saved], np.uint64), number)
            self.answer()
        for job in (one for one in saved if one.over_at and self.verdicts):
            self.enforce(job)
        for job in (one for one in saved if one.over_at and self.closes and one.spec.close != "hold"):
            self.close(job)

    def answer(self):
        for link, data in parts_of(self.call("answers")):
            worker = self.links.get(link)
            if worker and worker.link == link and self.gets_through(worker):
                worker.hear(data)

    def gets_through(self, worker):
        return not (worker.is_cut_off or (self.loss and self.random.random() < self.loss))

    def note_grant(self, one):
        if not one.is_trial:
            row = self.jobs[one.token].rows.get((one.rollout, one.draw))
            assert row and (row.runner, row.session) == (one.worker.key, one.session), (
                "a grant was not saved first"
            )
            key = one.token, one.rollout, one.draw
            assert key not in self.granted, "a draw was granted twice"
            self.granted.add(key)

    def note_start(self, one):
        self.starts.append(one)

    def note_receipt(self, one):
        assert one.ended_at is not None
        if not (
            one.is_trial or (job := self.jobs[one.token]).is_closed or (one.rollout, one.draw) in job.void
        ):
            assert job.rows[one.rollout, one.draw].stage != Stage.GRANTED, (
                "an end was dropped before it was saved"
            )

    def starts_of(self, job):
        return [one for one in self.starts if one.token == job.token and not one.is_trial]

    def audit(self):
        """Each draw that began is counted or listed, with its own score, and with no more age than it had."""
        for one in (one for one in self.starts if not one.is_trial):
            job, ran_s = self.jobs[one.token], (one.ended_at or self.now) - one.began_at
            row = job.rows[key := (one.rollout, one.draw)]
            assert row.stage != Stage.DENIED or one.run.kind == Happened.HANDED_BACK, f"{row} began"
            age_s = job.ages.get(key, 0) if row.stage == Stage.GRANTED else row.seconds
            assert age_s <= max(ran_s * (1 + 1e-6), MIN_AGE_S) + 1e-6, f"{row} ran for {ran_s}"
            if row.stage == Stage.SCORED and not row.cause:
                assert row.scores == struct.pack(f"<{job.metrics}d", *one.run.scores)
                assert row.text.endswith(b"/%d/%d" % key) and math.isclose(row.seconds, ran_s, abs_tol=1e-3)
