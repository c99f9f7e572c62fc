"""Whom a lab convicts, and how long its jobs wait for that, on the real scheduler in virtual time.

    python -m benchmarks.scheduler_lab SCALE RUNS [FIRST_SEED [HOLD_S [BROKEN]]]  # 0.05 4 0 300 0.02

The jobs, the machines and their faults are those of `clippool simulate lab`. The leader goes with the zone.
"""

import gc
import math
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from clippool.model.spec import key_of
from clippool.scheduler import ranks
from clippool.scheduler.tables import ACTIVE
from clippool.scheduler.trials import FIRST_REPLAY
from clippool.simulate.lab.ideal import plan_of
from clippool.simulate.lab.machines import machines_of
from clippool.simulate.lab.shape import Lab, zone_name
from clippool.simulate.lab.tasks import tasks_of
from tests.scheduler.fleet import Run
from tests.scheduler.world import World

TURN_S = 0.25


class VirtualLab(World):
    def __init__(self, lab):
        super().__init__(self._draw, lab.seed, is_checked=False, turn_s=TURN_S)
        self.lab, self.began_at, self.machines, self.seeds = lab, self.now, {}, {}
        self.counts, self.false, self.held_s, self.most = Counter(), {}, Counter(), {}
        self.slowed = set()  # the sound workers that were ever taken for slow
        self.plan = [job for job, _ in plan_of(lab)]
        for job in self.plan:
            self.at(self.now + job.arrives_at, self._submit, job)
        for machine in machines_of(lab):
            self.at(self.now + machine.lives[0].starts_at, self._live, machine, 0)
        self.at(self.now + lab.zone_lost_at, self.new_leader, 1.0)

    def _submit(self, planned):
        job = self.submit(planned.shards, planned.rollouts, str(planned.team), deadline_s=7200)
        self.seeds[job.token], self.false[job.token] = planned.seed, set()

    def _live(self, machine, number):
        life, name = machine.lives[number], f"{machine.number}.{number}"
        worker = self.worker(machine.slots, name, slowness=machine.slowness, zone=zone_name(life.zone))
        self.machines[name] = machine
        if life.drains_at < life.dies_at:
            self.at(self.began_at + life.drains_at, worker.drain)
        self.at(self.began_at + life.dies_at, worker.die)
        for later in machine.lives[number + 1 : number + 2]:
            self.at(self.began_at + later.starts_at, self._live, machine, number + 1)

    def _draw(self, held, random):
        tasks, machine = tasks_of(self.seeds[self.token_of(held)]), self.machines[held.worker.info.name]
        passes, length = tasks.draw(held.shard, random.random(), random.gauss())
        if passes and self.now - self.began_at >= machine.breaks_at and random.random() < machine.lost_passes:
            passes = self.false[self.token_of(held)].add((held.rollout, held.draw))
        return Run(length * self.lab.rollout_s, (bool(passes),))

    @staticmethod
    def token_of(held):
        return key_of(held.brief.id)

    def note_grant(self, one):
        pass

    def note_start(self, one):
        self.counts.update(draws=1, replays=one.draw >= FIRST_REPLAY)

    def close(self, job):
        super().close(job)
        false = sum(row[1:3] in self.false[job.token] for row in job.counted().values())
        self.counts.update(false=false, moved=false > math.sqrt(job.size) / 2 / 6)
        job.rows = {}

    def look(self):
        state = self.scheduler._state
        jobs, accounts = state.jobs, state.accounts
        for id in jobs.id[jobs.is_held & (jobs.left == 0) & (jobs.stage == ACTIVE) & ~jobs.is_over]:
            self.held_s[id] += TURN_S
        for info in state.workers.info[state.workers.slowness > 1]:
            self.slowed.update([info.name] * (self.machines[info.name].slowness == 1))
        for row in np.flatnonzero(accounts.level > 8).tolist():
            if self.machines[name := accounts.subject[row][0]].breaks_at == math.inf:
                found = accounts.level.item(row), ranks.FINDINGS[accounts.best(row)[1]]
                self.most[name] = max(self.most.get(name, found), found)


def run(lab):
    gc.disable()
    world = VirtualLab(lab)
    while len(world.jobs) < len(world.plan) or not all(job.is_closed for job in world.jobs.values()):
        world.step()
        world.look()
    caught = [(world.machines[one.worker], one, at - world.began_at) for one, at in world.convictions]
    delays_s = [at - machine.breaks_at for machine, _, at in caught if at > machine.breaks_at]
    wrong = [f"{one.reason} at {at:.0f} s" for machine, one, at in caught if at < machine.breaks_at]
    waits_s, counts = np.array([world.held_s[job.id] for job in world.jobs.values()]), world.counts
    level, finding = max(world.most.values(), default=(0, "none"))
    return (
        f"{lab.seed} | {len(delays_s)} of {lab.broken_workers} | {np.median(delays_s or 0):.0f} | {wrong} | "
        f"{len(world.slowed)} | "
        f"{len(world.most)}, up to {level:.1f} ({finding}) | "
        f"{np.count_nonzero(waits_s > 1)} of {len(waits_s)} | "
        f"{waits_s.sum():.0f}, {waits_s.max():.0f} | {counts['false']}, {counts['moved']} | "
        f"{counts['replays'] / counts['draws']:.2%} | {counts['draws']:,}"
    )


def main(scale=0.05, runs=4, first_seed=0, hold_s=300, broken=0.02):
    print(
        "seed | convicted | median seconds | sound convicted | and slow | and past 8 | jobs held over 1 s | ",
        end="",
    )
    print("seconds held, in all and at most | false scores, and jobs that they move | replays | draws")
    seeds = range(int(first_seed), int(first_seed + runs))
    labs = [Lab(seed=seed, scale=scale, hold_s=hold_s, broken=broken) for seed in seeds]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), max_tasks_per_child=1) as processes:
        for line in processes.map(run, labs):
            print(line, flush=True)


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
