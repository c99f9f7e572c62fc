"""Sweeps of checkpoints on real workers' state machines, whose processes take time to load each."""

import heapq
import math
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from clippool.wire.fleet import ONLY_LOADS, Happened
from clippool.wire.work import WorkerInfo
from clippool.worker.lanes import Spawn
from clippool.worker.messages import Ended, Fetching, failed_load
from tests.scheduler.agents import TASK, Agent, Agents
from tests.worker.parts.virtual import VirtualWorker
from tests.worker.parts.virtual_shards import VirtualShardWorker


class _Loading:
    """A process keeps the last model that it has loaded. A job's `params` name its model."""

    def _obey(self, instruction, now):
        super()._obey(instruction, now)
        if isinstance(instruction, Spawn):
            process = self._processes[instruction.process]
            process.model, process.ready_at, process.is_waiting = None, -math.inf, False
            process.will_fail = False
            loaders = [TASK] * self.agent.world.loads_first
            process.journal[0] = replace(process.journal[0], loaders=loaders)

    @property
    def wake_at(self):
        loads = [one.ready_at for one in self._processes.values() if one.is_waiting]
        return min([super().wake_at, *loads])

    def step(self, now, is_fed=True):
        for process in self._processes.values():
            if process.is_waiting and process.ready_at <= now:
                process.is_waiting, self._has_rung = False, self._has_rung or process.will_fail
                process.journal.append(Fetching(has_none=process.will_fail))
                if process.will_fail:
                    process.model = None
                    self._deny(process, lambda brief, _: brief.affinity, failed_load(0, now, "no such file"))
                self._fill(process, process.ready_at)
        return super().step(now, is_fed)

    def load(self, process, brief, now):
        """Returns how long a draw of that job must wait."""
        if brief.params != b"null" and process.model != brief.params:
            assert not (brief.affinity and process.model), "it would hold two models"
            world, process.model = self.agent.world, brief.params
            process.will_fail = (load_s := world.load_s(self.agent.number, brief.affinity)) is None
            process.ready_at = max(now, process.ready_at) + (0.5 if process.will_fail else load_s)
            world.loads.append((self.agent.number, brief.affinity))
        return max(process.ready_at - now, 0)

    def _fill(self, process, now):
        self.filling = process, now
        briefs = [brief for brief, _ in process.waiting.values() if brief.affinity]
        if self.agent.world.loads_first and briefs and self.load(process, briefs[0], now):
            process.journal += [Fetching(briefs[0].affinity)] * (not process.is_waiting)
            process.is_waiting = True
        else:
            loaded = Ended(0, now, Happened.DENIED, cause=Cause.PREEMPTED)
            self._deny(process, lambda _, grant: grant.urgency & ONLY_LOADS, loaded)
            super()._fill(process, now)

    def _deny(self, process, is_denied, end):
        for id in [id for id, waiting in process.waiting.items() if is_denied(*waiting)]:
            del process.waiting[id]
            process.journal.append(replace(end, id=id))
            self._has_rung = True


class _Rollouts(_Loading, VirtualWorker):
    pass


class _Shards(_Loading, VirtualShardWorker):
    pass


class Loader(Agent):
    def __init__(self, world, number, slots, form, has=(), team=None):
        self.world, self.number, self.slots, self.has = world, number, slots, has
        self.is_alive, self.is_cut_off, self.died_at = True, False, math.inf
        info = WorkerInfo(f"w{number}", TASK, f"z{number}", slots, run_id="run", task_version="1", has=has)
        if form == "rollout":
            self.virtual = _Rollouts([info], 1, slots, Random(number), self._behave)
        else:
            self.virtual = _Shards([info], slots, form, Random(number), self._behave, world.size_of)
        self.virtual.agent, self.machine, self._wake_at = self, self.virtual.machine, math.inf
        self.link, self._answered_at = next(world.serials), world.now
        self._step()

    def _behave(self, brief, grant):
        world = self.world
        spec = world.jobs[grant.job].spec if grant.job in world.jobs else world.spec_of(brief.id)
        needs = spec.needs_by_group[spec.group_index()[grant.rollout // brief.per_shard]]
        assert needs <= set(self.has), "a rollout ran on a worker that lacks its needs"
        world.running = spec
        seconds, end = super()._behave(brief, grant)
        process, now = self.virtual.filling
        wait_s = 0 if world.loads_first and brief.affinity else self.virtual.load(process, brief, now)
        if isinstance(self.virtual, _Shards) and not process.is_waiting:  # only its first rollout waits
            process.ready_at = -math.inf
        return seconds + wait_s, end


class Fleet(Agents):
    """`load_s(worker, affinity)` is a load's time, or None if it fails.

    While `draw` is called, `running` is its job's spec."""

    def __init__(self, slots, form, draw, seed=0, load_s=lambda *_: 5, loads_first=True, **options):
        self.load_s, self.loads_first, self.loads, self.running = load_s, loads_first, [], None
        super().__init__(slots, form, draw, seed, **options)

    def join(self, slots, form=None, has=()):
        self.workers.append(Loader(self, len(self.workers), slots, form or self.form, has))
        return self.workers[-1]

    def prove(self):
        """Compares the workers in a job with no affinity, so that none is new."""
        draw, self.draw = self.draw, lambda *_: (1.0, 1.0)
        self.finish(self.submit(60 * sum(one.slots for one in self.workers) // self.workers[0].slots, 2))
        self.draw = draw

    def spec_of(self, id):
        return next(job.spec for job in self.jobs.values() if job.id == id)

    def of_model(self, model, shards=10, per_shard=2, **fields):
        return self.submit(shards, per_shard, **{"params": model, "affinity": model} | fields)


def scores_in(job):
    """How many of its rollouts have one."""
    rows = (row for row in job.rows.values() if row.stage == Stage.SCORED and not math.isnan(row.seconds))
    return len({row.rollout for row in rows})


class Figures(NamedTuple):
    time: float  # over the ideal schedule's
    over_bound: float
    loads: int
    extra: float  # rollouts
    accused: int  # workers that were called slow or hasty, or had a draw stopped


@dataclass(frozen=True)
class Sweep:
    """Its jobs come in one after another, for each benchmark in turn if it `is_by_benchmark`.

    The ideal schedule has no delays, loads each checkpoint twice, and yet shares the work out evenly. As a
    real worker must, it ends one checkpoint's draws before it loads the next. The bound need not.
    """

    checkpoints: int = 30
    benchmarks: int = 10
    workers: int = 6
    slots: int = 4
    shards: int = 10
    rollouts: int = 2
    draw_s: float = 0.5
    sigma: float = 0.5  # of a draw's log length
    spread: float = 1  # the most by which one checkpoint is slower than another
    load_s: float = 10
    form: str = "rollout"
    loads_first: bool = True
    has_affinity: bool = True
    is_by_benchmark: bool = False
    takeovers: int = 0
    turn_s: float = 0.05

    def run(self, seed, is_checked=False):
        random = Random(seed)
        scales = {f"step-{at}": self.spread ** random.random() for at in range(self.checkpoints)}
        lengths_s = {model: [] for model in scales}

        def draw(_worker, _shard, _index, number):
            model = world.running.params
            seconds = self.draw_s * scales[model] * random.lognormvariate(-(self.sigma**2) / 2, self.sigma)
            lengths_s[model] += [seconds] * (0 <= number < 2**30)
            return float(random.random() < 0.7), seconds

        options = {"loads_first": self.loads_first, "is_checked": is_checked, "turn_s": self.turn_s}
        world = Fleet([self.slots] * self.workers, self.form, draw, seed, lambda *_: self.load_s, **options)
        world.run(3)
        began, pairs = world.now, [(at, model) for model in scales for at in range(self.benchmarks)]
        for _, model in sorted(pairs, key=lambda pair: pair[0] * self.is_by_benchmark):
            affinity = model if self.has_affinity else None
            world.of_model(model, self.shards, self.rollouts, affinity=affinity, deadline_s=86_400)
            world.run(0.01)
        planned = len(pairs) * self.shards * self.rollouts
        for _ in range(self.takeovers):
            world.at(
                began + random.random() * planned * self.draw_s / self.slots / self.workers, world.new_leader
            )
        accused = set()
        while not all(job.over_at for job in world.jobs.values()):
            assert world.now < began + 100_000, "it never ended"
            world.run(1)
            statuses = world.scheduler.statuses(world.now)
            accused |= {one.name for one in statuses if one.standing not in ("new", "good", "suspect")}
        world.audit()
        accused |= {
            job.runners[row.runner].name
            for job in world.jobs.values()
            for row in job.lost
            if row.cause != Cause.OVERDUE
        }
        took_s, loads_s = (
            max(job.over_at for job in world.jobs.values()) - began,
            2 * len(scales) * self.load_s,
        )
        ideal_s = (loads_s + sum(map(self._span_s, lengths_s.values()))) / self.workers
        bound_s = (loads_s + sum(map(sum, lengths_s.values())) / self.slots) / self.workers
        return Figures(
            took_s / ideal_s, took_s / bound_s, len(world.loads), world.rollouts / planned - 1, len(accused)
        )

    def _span_s(self, lengths_s):
        size, free = 1 if self.form == "rollout" else self.rollouts, [0.0] * self.slots
        for at in range(0, len(lengths_s), size):
            heapq.heapreplace(free, free[0] + sum(lengths_s[at : at + size]))
        return max(free)
