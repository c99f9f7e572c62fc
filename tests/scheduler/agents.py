"""A `World` whose workers are real state machines, with any form of function."""

import math
import struct
from collections import Counter
from random import Random

import msgspec

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import Stage
from clippool.scheduler.trials import FIRST_TRIAL
from clippool.wire.fleet import FRAME, Happened, Hello
from clippool.wire.work import WorkerInfo
from clippool.worker.messages import Ended
from tests.scheduler.fleet import PATIENCE_S
from tests.scheduler.world import World
from tests.worker.parts.virtual import VirtualWorker
from tests.worker.parts.virtual_shards import VirtualShardWorker

FORMS = "rollout", "generator", "list"
TASK = "t:run"
LATER = "later"  # in place of a score: it raises `RetryLater`


class Agent:
    def __init__(self, world, number, slots, form):
        self.world, self.number, self.slots = world, number, slots
        self.is_alive, self.is_cut_off, self.died_at = True, False, math.inf
        infos = [WorkerInfo(f"w{number}", TASK, f"z{number}", slots, run_id="run", task_version="1")]
        if form == "rollout":
            self.virtual = VirtualWorker(infos, 1, slots, Random(number), self._behave)
        else:
            self.virtual = VirtualShardWorker(infos, slots, form, Random(number), self._behave, world.size_of)
        self.machine, self._wake_at = self.virtual.machine, math.inf
        self.link, self._answered_at = next(world.serials), world.now
        self._step()

    def _behave(self, brief, grant):
        self.world.rollouts += 1
        score, seconds = self.world.draw(self.number, *divmod(grant.rollout, brief.per_shard), grant.draw)
        if 0 < grant.timeout_s < seconds:
            return grant.timeout_s, Ended(0, 0, Happened.FAILED, [], Cause.TIMEOUT, "timed out")
        if score == LATER:
            return seconds, Ended(0, 0, Happened.HANDED_BACK, retry_s=self.world.retry_s)
        if isinstance(score, Ended):
            return seconds, msgspec.structs.replace(score)
        if score is None:
            return seconds, Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "ValueError: no")
        return seconds, Ended(0, 0, Happened.SCORED, [None if math.isnan(score) else score])

    def feed(self, take, *arguments):
        if self.is_alive:
            self._step(is_fed=False)
            take(*arguments, self.world.now)
            self._step()

    def hear(self, data):
        self._answered_at = self.world.now
        self.feed(self.machine.answered, TASK, data)

    def call_again(self):
        self.link, self._answered_at = next(self.world.serials), self.world.now
        self.feed(self.machine.reset, TASK)

    def beat_in(self, _wait_s):
        pass

    def die(self):
        self._step(is_fed=False)
        self.is_alive, self.died_at = False, min(self.died_at, self.world.now)

    def _wake(self, due_at):
        if due_at == self._wake_at:
            self._wake_at = math.inf
            self._step(is_fed=False)
            if self.world.now > self._answered_at + PATIENCE_S:
                self.call_again()

    def _step(self, is_fed=True):
        if not self.is_alive:
            return
        for _, frame in self.virtual.step(self.world.now, is_fed):
            size = FRAME.struct.unpack_from(frame)[7]
            self.world.send(self, frame, msgspec.msgpack.decode(frame[-size:], type=Hello) if size else None)
        if self.world.is_checked:
            self.machine.check()
        if (at := max(self.virtual.wake_at, self.world.now)) < self._wake_at:
            self._wake_at = at
            self.world.at(at, self._wake, at)


class Agents(World):
    """`draw(worker, shard, index, number)` gives a rollout's score, or None for an error, and its seconds."""

    size_of = None
    retry_s = 1.0

    def __init__(self, slots, form, draw, seed=0, **options):
        super().__init__(None, seed, **options)
        self.form, self.draw, self.rollouts, self.began_at = form, draw, 0, self.now
        for count in slots:
            self.join(count)

    @property
    def elapsed_s(self):
        return self.now - self.began_at

    def join(self, slots, form=None):
        self.workers.append(Agent(self, len(self.workers), slots, form or self.form))
        return self.workers[-1]

    def after(self, seconds, act, *arguments):
        self.at(self.began_at + seconds, act, *arguments)

    def kill(self, *numbers, is_replaced=True):
        for number in numbers:
            self.workers[number].die()
            if is_replaced:
                self.join(self.workers[number].slots)

    def begun(self, job):
        """By rollout and draw: each run that may count, and its worker."""
        runs = [(one, worker) for worker in self.workers for one in worker.virtual.begun if one.job == job.id]
        found = {(one.rollout, one.draw): (one, worker) for one, worker in runs if one.draw < FIRST_TRIAL}
        assert len(found) == sum(one.draw < FIRST_TRIAL for one, _ in runs), "a draw began twice"
        return found

    def audit(self):
        """Each draw that began is counted or listed with a true age, and no other is said to have run."""
        for job in self.jobs.values():
            begun = self.begun(job)
            for key, (one, worker) in begun.items():
                row, ran_s = job.rows[key], min(one.ends_at, worker.died_at, self.now) - one.started_at
                is_handed_back = one.end and one.end.kind is Happened.HANDED_BACK
                assert row.stage != Stage.DENIED or is_handed_back, f"{row} began"
                age_s = job.ages.get(key, 0) if row.stage == Stage.GRANTED else row.seconds
                assert age_s <= max(ran_s * (1 + 1e-6), MIN_AGE_S) + 1e-4, f"{row} ran for {ran_s}"
                if row.stage == Stage.SCORED and not (row.cause or row.cut_short):
                    assert row.scores == struct.pack(
                        "<d", math.nan if one.end.scores[0] is None else one.end.scores[0]
                    )
                    assert math.isclose(row.seconds, ran_s, abs_tol=1e-3), f"{row} ran for {ran_s}"
            for row in (row for key, row in job.rows.items() if key not in begun):
                if row.stage == Stage.SCORED and row.cut_short:  # a summary
                    continue
                assert not row.seconds > MIN_AGE_S * 1.001, f"{row} never began"
                assert row.stage != Stage.SCORED or math.isnan(row.seconds), f"{row} never began"


def losses_of(job):
    return Counter(Cause(row.cause).name.lower() for row in job.lost)


def having_run(job):
    """The lost draws that were heard to start."""
    return [row for row in job.lost if row.seconds > MIN_AGE_S * 1.001]


def coin(quick_s=0.3, slow_s=4.5, seed=0):
    """Failures are slow."""
    random = Random(seed)

    def draw(*_):
        passes = random.random() < 0.7
        return float(passes), (quick_s if passes else slow_s) * random.uniform(0.9, 1.1)

    return draw


def except_first(where, drawn, usual):
    """`drawn` for the first run of each (shard, index) in `where`."""
    left = set(where)

    def draw(worker, shard, index, number):
        if (shard, index) in left:
            left.remove((shard, index))
            return drawn
        return usual(worker, shard, index, number)

    return draw
