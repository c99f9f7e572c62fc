"""A `World` whose workers may have shard functions. Those are real state machines, behind scripted ways."""

import math
from random import Random
from types import SimpleNamespace

from clippool.model.draws import Runner
from clippool.model.spec import key_of
from clippool.scheduler.trials import FIRST_TRIAL
from clippool.wire.fleet import Happened
from clippool.wire.work import WorkerInfo
from clippool.worker.messages import Ended
from tests.scheduler.agents import TASK, Agent
from tests.scheduler.world import World
from tests.worker.parts.virtual_shards import VirtualShardWorker


class Caller(Agent):
    def __init__(self, world, name, slots, form, slowness=1, team=None):
        self.world, self.slots, self.slowness, self.link = world, slots, slowness, next(world.serials)
        self.is_alive, self.is_cut_off, self.died_at, self._own = True, False, math.inf, []
        self.info = WorkerInfo(name, TASK, name, slots, run_id=str(self.link), team=team, code="code")
        self.key = Runner(name, team or "", "", self.info.run_id, "code", True).key
        self.virtual = VirtualShardWorker([self.info], slots, form, Random(self.link), self._behave)
        self.machine, self._wake_at, self._answered_at = self.virtual.machine, math.inf, world.now
        self._step()

    def _behave(self, brief, grant):
        held = SimpleNamespace(worker=self, brief=brief, token=key_of(brief.id), began_at=self.world.now)
        held.rollout, held.draw, held.shard = grant.rollout, grant.draw, grant.rollout // brief.per_shard
        held.is_trial = not 0 <= grant.draw < FIRST_TRIAL
        run = held.run = self.world.task(held, self.world.random)
        held.ended_at = held.began_at + run.seconds * self.slowness
        self.world.starts.append(held)
        self._own.append(held)
        return run.seconds * self.slowness, Ended(0, 0, run.kind, list(map(float, run.scores)), run.cause)

    def drain(self):
        self.feed(self.machine.drain)

    def die(self):
        super().die()
        for held in (one for one in self._own if one.ended_at > self.world.now):
            held.run = held.run._replace(kind=Happened.LOST)


class Forms(World):
    def worker(self, slots=4, name=None, form="rollout", **options):
        if form == "rollout":
            return super().worker(slots, name, **options)
        self.workers.append(Caller(self, name or f"w{len(self.workers)}", slots, form, **options))
        return self.workers[-1]

    def audit(self):
        """`Agents` audits shard functions."""
        if not any(isinstance(one, Caller) for one in self.workers):
            super().audit()
