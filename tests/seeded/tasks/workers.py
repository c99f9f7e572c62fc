"""Real workers' state machines, each with a clock of its own, and with stand-ins for the team's code."""

import math
from collections import Counter
from random import Random

from clippool.dispatch.gate import Stamp
from clippool.model.causes import Cause
from clippool.model.draws import Runner
from clippool.model.spec import key_of
from clippool.wire.fleet import Happened
from clippool.wire.work import WorkerInfo
from clippool.worker.messages import Ended
from tests.seeded.fakes import Weather
from tests.seeded.loop import Loop
from tests.seeded.story import require
from tests.seeded.tasks.connection import stay_connected
from tests.seeded.tasks.truth import Run, Spells
from tests.worker.parts.virtual import VirtualWorker
from tests.worker.parts.virtual_shards import VirtualShardWorker

TASKS = "evaluation:play", "evaluation:grade"
ZONES, MAX_REDUCERS = 3, 12
FORMS = "rollout", "generator", "list"
SPARE = "spare"
MISHAPS = "error", "error", "hang", "retry_later", "no_score"
HANG_S = 6, 6, 6, 12, 12, 70


def _score(random):
    """Nearly 0 or 1, so that a job can spare a last draw, and yet like no other."""
    return abs(random.randint(0, 1) - random.random() / 100)


class Worker:
    """One run of one worker."""

    def __init__(self, fleet, name, tasks, team, zone, shape, slowness, gate, form):
        self._fleet, self._world, self._oracle = fleet, (world := fleet.world), fleet.oracle
        self.name, self.tasks, self.team, self.zone = name, tasks, team, zone
        self.shape, self.slowness = shape, slowness  # the first is its processes, and the slots of each
        self.stamp, self.connection, self.weather, self.cuts = Stamp(team), None, Weather(), Counter()
        self.troubles, self.died_at = Spells(world), math.inf
        self.is_broken = False  # so that all its draws fail
        self.hangs_from = math.inf  # so many of its draws end
        self.form, self.lie, self.has_lied = form, None, False  # `lie` is given in place of each score
        self.held_up = None  # while it is a list, answers are put there in place of arriving
        self.loop = Loop(world.scheduler, name, origin_s=world.random.uniform(0, 1e4))
        run_id, slots = f"{world.random.getrandbits(32):x}", math.prod(shape)
        self.key = Runner(name, team or "", "", run_id, "code", runs_shards=form != "rollout").key
        traits = {"run_id": run_id, "zone_is_host": False, "has": fleet.has_of(name)}
        infos = [WorkerInfo(name, task, zone, slots, **traits) for task in tasks]
        random = Random(world.random.getrandbits(64))
        if form == "rollout":
            self._virtual = VirtualWorker(infos, *shape, random, self._behave)
        else:
            self._virtual = VirtualShardWorker(infos, slots, form, random, self._behave)
        self._machine, self._timer, self._seen = self._virtual.machine, None, 0
        self._runs = {}  # by the id of their grants
        self.loop.call_soon(self._step)
        self.loop.spawn(stay_connected(world, self, gate))

    def connect(self, connection):
        self._world.trace(f"{self.name} connects to {connection.process.name}")
        self.connection = connection
        for task in self.tasks:
            self.reset(task)

    def reset(self, task):
        self._feed(self._machine.reset, task)

    def answered(self, task, answer):
        if self.held_up is not None:
            self.held_up.append((task, answer))
            return
        seats = self._machine._uplinks[task].seats
        self._step(is_fed=False)
        before = dict(seats)
        self._machine.answered(task, answer, self.loop.time())
        for seat, held in before.items():
            if seats.get(seat) is not held:
                self._oracle.on_forgotten(self._runs[held.grant.id])
        for seat, held in seats.items():
            if before.get(seat) is not held:
                story, grant = self._oracle.stories[key_of(held.brief.id)], held.grant
                run = self._runs[grant.id] = Run(
                    story, grant.rollout, grant.draw, self, held, self._world.now
                )
                self._oracle.on_granted(run)
        self._step()

    def _feed(self, take, *args):
        self._step(is_fed=False)
        take(*args, self.loop.time())
        self._step()

    def _step(self, is_fed=True):
        if not self.loop.alive:
            return
        frames = self._virtual.step(now := self.loop.time(), is_fed)
        self._note_starts()
        self._machine.check()
        for task, frame in frames if self.connection and self.connection.is_open else ():
            self.connection.send(task, frame)
        if self._timer:
            self._timer.cancel()
        if self._machine.has_left:
            self.die()
        elif (wait_s := self._virtual.wake_at - now) < math.inf:
            self._timer = self.loop.call_later(wait_s, self._step, False)

    def _note_starts(self):
        for begun in self._virtual.begun[self._seen :]:
            self._oracle.on_begun(self._runs[begun.end.id if begun.end else self._id_of(begun)], begun)
        self._seen = len(self._virtual.begun)

    def _id_of(self, begun):
        named = begun.job, begun.rollout, begun.draw
        return next(id for id, run in self._runs.items() if (run.story.id, run.rollout, run.draw) == named)

    def _behave(self, brief, grant):
        random, story = self._world.random, self._oracle.stories[key_of(brief.id)]
        needs = story.spec.needs_by_group[story.spec.group_index()[grant.rollout // brief.per_shard]]
        require(needs <= set(self._fleet.has_of(self.name)), "wrong worker", story, self.name)
        seconds = min(random.expovariate(1), 4) * story.mean_s * self.slowness
        end = Ended(0, 0, Happened.SCORED, [_score(random) for _ in brief.metrics or [""]])
        if self.lie is not None:
            end.scores, self.has_lied = [self.lie] * len(end.scores), True
        mishap = random.choice(MISHAPS) if random.random() < self._fleet.mishaps else None
        if self.is_broken or self._fleet.is_out:
            mishap, seconds = "error", seconds / 10
        if mishap == "error":
            end = Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "ValueError: no", "ValueError")
        elif mishap == "retry_later":
            end = Ended(0, 0, Happened.HANDED_BACK, retry_s=random.choice((0, 0.3, 2)))
        elif mishap == "no_score":
            end.scores[-1] = None
        elif mishap == "hang":
            seconds = random.choice(HANG_S)
        if len(self._virtual.begun) >= self.hangs_from:
            seconds = 1e6
        if 0 < grant.timeout_s < seconds:
            return grant.timeout_s, Ended(0, 0, Happened.FAILED, [], Cause.TIMEOUT, "timed out")
        return seconds, end

    # What may be done to it

    def die(self):
        if self.loop.alive:
            self._world.trace(f"{self.name} is gone")
            self._virtual.step(self.loop.time(), False)
            self._note_starts()
            self.loop.alive, self.died_at = False, self._world.now

    def drain(self, *, stops_draws):
        self.loop.call_soon(self._feed, self._machine.abandon if stops_draws else self._machine.drain)

    def crash_a_process(self):
        self.loop.call_soon(self._feed, lambda now: self._virtual.crash(now, self._world.random))


class Fleet:
    def __init__(self, world, oracle):
        self.world, self.oracle, self._random = world, oracle, world.random
        self.tasks = TASKS[: self._random.choice((1, 1, 2))]
        self.mishaps = self._random.choice((0, 0, 0.03, 0.2))  # the share of draws that go wrong
        self.forms = self._random.choice((FORMS[:1], FORMS[:1], FORMS[1:2], FORMS[2:], FORMS))
        self.is_out = False  # so that all draws fail
        self.workers = oracle.workers

    @property
    def living(self):
        return [one for one in self.workers.values() if one.loop.alive]

    def has_of(self, name):
        return ()

    def add(
        self, name=None, tasks=None, team=None, zone=None, shape=None, slowness=1, gate=None, form="rollout"
    ):
        """`gate` is the place, among all reducers, of the one that it calls first."""
        random, count = self._random, len(self.workers)
        shape = shape or (random.choice((1, 1, 2)), random.choice((1, 3, 6)))
        zone = zone or f"zone{count % ZONES}"
        gate = random.randrange(MAX_REDUCERS) if gate is None else gate
        worker = Worker(
            self, name or f"w{count}", tasks or self.tasks, team, zone, shape, slowness, gate, form
        )
        self.workers[worker.key] = worker
        self.world.trace(f"{worker.name} starts: {worker.tasks} {team} {zone} {shape} {slowness} {form}")
        return worker

    def add_any(self):
        random = self._random
        tasks = random.choice((self.tasks, [random.choice(self.tasks)]))
        team, slowness = random.choice((*[None] * 5, "red")), random.choice((*[1] * 9, 6))
        return self.add(None, tasks, team, slowness=slowness, form=random.choice(self.forms))

    def add_spare(self):
        """It finishes what is left once the faults are over. No redo or ban names it."""
        return self.add(SPARE, shape=(2, 16))

    def any_name(self):
        return self._random.choice([one.name for one in self.workers.values() if one.name != SPARE])

    def restart(self, old):
        return self.add(old.name, old.tasks, old.team, old.zone, old.shape, old.slowness, form=old.form)
