"""The CPU that one job's half of the scheduler takes for each score, and its longest pauses.

Run from the repository's root: python -m benchmarks.scheduling_job SHARDS ROLLOUTS SLOTS

Workers of 100 slots run rollouts of 20 s on average, in virtual time, and tell only of their scores. Only the
time inside the job is counted.
"""

import gc
import heapq
import sys
import time
from collections import Counter
from itertools import count
from random import Random

from clippool.model.spec import Spec
from clippool.scheduler.jobs import saving
from clippool.scheduler.jobs.hearing import hear
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.loading import Saved
from clippool.scheduler.jobs.outbox import Read, Save
from clippool.scheduler.messages import Census, Profile
from clippool.wire.work import Draw, News, WorkerInfo

WORKER_SLOTS, TICK_S = 100, 0.05


class Run:
    def __init__(self, shards, rollouts, slots):
        self.random, self.now, self.slots = Random(0), 0.0, slots
        spec = Spec(shards, 86_400, rollouts_per_shard=rollouts, task="t", seed=1, value_range=(0, 1))
        self.job = TaskJob("job", spec, 0, None, self.random, 0, 0)
        names = map(str, range(slots // WORKER_SLOTS))
        workers = [Profile(name, WorkerInfo(name, "t", name, WORKER_SLOTS, form="rollout")) for name in names]
        self.free, self.ends, self.ties = workers * WORKER_SLOTS, [], count()
        self.spent_s, self.longest_s = Counter(), Counter()

    def timed(self, name, call, *arguments):
        began = time.process_time()
        value = call(*arguments)
        self.spent_s[name] += (spent_s := time.process_time() - began)
        self.longest_s[name] = max(self.longest_s[name], spent_s)
        return value

    @property
    def census(self):
        workers = self.slots // WORKER_SLOTS
        return Census(workers, self.slots, workers, workers, len(self.free), 0, lease_s=10**6)

    def draw(self, worker, news, end):
        seconds = self.random.lognormvariate(2.87, 0.5)
        heapq.heappush(self.ends, (self.now + seconds, next(self.ties), worker, news, end, seconds))

    def deal(self):
        job = self.job
        for _ in range(min(len(self.free), 2_000)):
            worker = self.free[-1]
            if not (dealt := self.timed("deal", job.deal, worker, self.census, self.now, False)):
                break
            given = self.timed("deal", job.assignment, dealt, worker.id, "secret")
            news = News(
                job.id, given.shard, given.attempt, given.ticket, "running", given.first, first=given.first
            )
            self.draw(self.free.pop(), news, given.end or given.rollouts)

    def score(self):
        _, _, worker, news, end, seconds = heapq.heappop(self.ends)
        news.draws = [Draw(news.steps, seconds, (float(self.random.random() < 0.6),))]
        news.steps, news.elapsed_s = news.steps + 1, news.elapsed_s + seconds
        news.started, news.state = min(news.steps + 1, end), "finished" if news.steps == end else "running"
        reply = self.timed("hear", hear, self.job, worker, news, self.now)
        if reply.end is not None:
            end = news.end = max(reply.end, news.started)
            self.timed("hear", hear, self.job, worker, news, self.now)
        if news.state == "running" and reply.beat_s:
            self.draw(worker, news, end)
        else:
            self.free.append(worker)

    def save(self):
        job, now = self.job, self.now
        while (step := job.outbox.next_step(now)) is not None:
            if isinstance(step, Read):
                list(saving.read(job, Saved(0, [], [], 0, takes_rollouts=True), lambda: now))
            elif isinstance(step, Save):
                saving.saved(job, step, [], now)
            else:
                job.outbox.done(step, now)

    def run(self):
        job = self.job
        self.save()
        self.longest_s.clear()
        while not job.shards.is_settled:
            self.now += TICK_S
            while self.ends and self.ends[0][0] <= self.now:
                self.score()
            self.deal()
            if self.now >= job.tick_at:
                self.timed("tick", job.tick, self.census, False, set(), self.now)
            self.timed("review", job.review, self.census, self.now)
            self.timed("save", self.save)
            job.mail.clear()
        return self


def main(shards, rollouts, slots):
    gc.disable()
    run = Run(shards, rollouts, slots).run()
    each_us = Counter({name: 1e6 * spent_s / shards / rollouts for name, spent_s in run.spent_s.items()})
    print(f"{shards} x {rollouts} on {slots} slots: {each_us.total():.0f} µs a score, {run.now:.0f} s")
    for name, spent_us in each_us.most_common():
        print(f"  {name:7}{spent_us:6.1f} µs, longest {1e3 * run.longest_s[name]:.1f} ms")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
