"""Runs one job's dispatch against scripted workers, in virtual time."""

import heapq
import math
from collections import Counter
from itertools import count

from clippool.dispatch.desk import FORGET_WORKER_S
from clippool.dispatch.job import JobDispatch
from clippool.dispatch.messages import Census, News, WorkerInfo
from clippool.model.spec import Spec

ROUND_TRIP_S = 0.002
TICK_S = 0.05


class Fleet:
    """`rollout_s(worker, shard, step)` gives each rollout's length: inf hangs, and None raises.

    A worker's name is its number. It falls silent at `dies_at[worker]`, and first asks at `joins_at[worker]`.
    """

    def __init__(self, workers, rollout_s=None, *, zones=None, dies_at=None, joins_at=None, **spec):
        self.spec = Spec(**{"shards": 100, "deadline_s": 3600, "rollouts_per_shard": 20, "task": "t"} | spec)
        self.rollout_s = rollout_s or (lambda worker, shard, step: 0.1)
        self.infos = [WorkerInfo(str(i), "t", str(i % (zones or workers))) for i in range(workers)]
        self.dies_at = dies_at or {}
        self.now = 0.0
        self.new_lead()
        self.rollouts = 0
        self.given = []  # (shard, worker)
        self.won = {}  # shard: worker
        self._ties = count()
        self._events = [(0.0, next(self._ties), self._tick())]
        self._events += [
            ((joins_at or {}).get(i, 0), next(self._ties), self._work(i)) for i in range(workers)
        ]
        heapq.heapify(self._events)

    def new_lead(self, taking_over=False):
        self.dispatch = JobDispatch(self.spec, self.now, taking_over=taking_over)
        self._take_census()
        if taking_over:
            self.dispatch.count(self.won)

    def run(self, until=2000):
        while not self.dispatch.has_ended and self.now < until:
            self.now, _, actor = heapq.heappop(self._events)
            if (wait_s := next(actor, None)) is not None:
                heapq.heappush(self._events, (self.now + wait_s, next(self._ties), actor))
        return self

    @property
    def extra_rollouts(self):
        return self.rollouts / (self.spec.shards * self.spec.rollouts_per_shard) - 1

    @property
    def wins(self):
        return Counter(self.won.values())

    def _take_census(self):
        """As a desk does: it counts a dead worker for a while, and one that is busy with another job."""
        gone = {str(worker) for worker, at in self.dies_at.items() if self.now > at + FORGET_WORKER_S}
        known = [info for info in self.infos if info.name not in gone]
        self.dispatch.fleet = Census(len(known), len(known), known)

    def _tick(self):
        while True:
            self._take_census()
            self.dispatch.tick(self.now)
            yield TICK_S

    def _is_alive(self, worker):
        return self.now < self.dies_at.get(worker, math.inf)

    def _work(self, worker):
        while self._is_alive(worker):
            if given := self.dispatch.assign(self.infos[worker], self.now):
                self.given.append((given[0], worker))
                yield ROUND_TRIP_S
                yield from self._attempt(worker, given[0], given[1].number, given[1].beat_s)
            else:
                yield TICK_S

    def _attempt(self, worker, shard, number, beat_s):
        started_at, beat_at = self.now, self.now + beat_s

        def tell(state, steps):
            news = News("j", shard, number, "", state, steps, self.now - started_at, error="boom")
            return self.dispatch.hear(self.infos[worker], news, self.now) if self._is_alive(worker) else None

        for step in range(self.spec.rollouts_per_shard):
            self.rollouts += 1
            if (length_s := self.rollout_s(worker, shard, step)) is None:
                tell("failed", step)
                return
            ends_at = self.now + length_s
            while beat_at < ends_at:
                yield beat_at - self.now
                if (beat_s := tell("running", step)) is None:
                    return
                beat_at = self.now + beat_s
            yield ends_at - self.now
        if self._is_alive(worker):
            self.won.setdefault(shard, worker)
            tell("finished", self.spec.rollouts_per_shard)
