"""A `World` whose workers are known by their numbers, and whose times count from its first job."""

import math
from collections import Counter

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from clippool.protocol.job.outcome import conclude
from clippool.protocol.reports.values import Reports
from tests.protocol.drawn import sealed_of
from tests.scheduler.fleet import Run, error
from tests.scheduler.world import World

POLICIES = [
    "none",
    "hedge",
    "replicate:2",
]  # a scheduler deals a job with `parity` as it does one with `hedge`
HANG_S = 1e6


class Script(World):
    """`run_of(worker, held)` gives a draw's `Run`, or just its seconds. None raises."""

    def __init__(self, slots, run_of, zones=None, *, turn_s=0.05, is_checked=False, **options):
        super().__init__(self._run, turn_s=turn_s, is_checked=is_checked, **options)
        self.run_of, self.most_running = run_of, 0
        for number, count in enumerate(slots):
            self.worker(count, str(number), zone=str(number % (zones or len(slots))))
        self.run(max(0.2, 3 * turn_s))
        self.began_at = self.now

    def _run(self, held, _random):
        run = self.run_of(int(held.worker.info.name), held)
        return error(0.01) if run is None else run if isinstance(run, Run) else Run(min(run, HANG_S))

    def note_start(self, one):
        super().note_start(one)
        self.most_running = max(
            self.most_running, sum(each.running for each in self.workers if each.is_alive)
        )

    def join(self, slots):
        return self.worker(slots, str(len(self.workers)))

    def submit(self, shards=100, per_shard=1, owner=None, **fields):
        return super().submit(shards, per_shard, owner, **{"min_coverage": 1.0} | fields)

    @property
    def time(self):
        return self.now - self.began_at

    def when(self, time, act, *arguments):
        self.at(self.began_at + time, act, *arguments)

    def run_to(self, time):
        self.run(time - self.time)
        return self

    def end(self, most_s=2000):
        """Returns the time at which the last job was over."""
        self.finish(most_s=most_s)
        self.scheduler.check()
        return self.time

    def cut_off(self, worker, since, until=math.inf):
        for time, is_cut_off in (since, True), (until, False):
            self.when(time, setattr, self.workers[worker], "is_cut_off", is_cut_off)

    def tries(self, job):
        return Counter(one.rollout for one in self.starts_of(job))

    def wins(self, job):
        numbers = {one.key: number for number, one in enumerate(self.workers)}
        return Counter(numbers[row.runner] for row in job.counted().values())

    def extra(self, job):
        return len(self.starts) / job.size - 1

    def standing(self, standing):
        return sorted(int(one.name) for one in self.scheduler.statuses(self.now) if one.standing == standing)

    def running(self):
        held = (one for worker in self.workers if worker.is_alive for one in worker.seats.values())
        return Counter(self.jobs[one.token] for one in held if one.run and one.ended_at is None)


def losses(job):
    return Counter(Cause(row.cause).name.lower() for row in job.lost)


def unscored(job):
    return sorted(rollout for rollout, score in job.scores().items() if score is None)


def saved(job):
    return len(job.at_stage(Stage.SCORED))


def result_of(job):
    sealed = sealed_of(job.spec, Reports(draws=job.draws()))
    return conclude(sealed._replace(note=job.notes.total([])), 3).job.result
