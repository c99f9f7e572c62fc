"""What a whole lab costs its task's leader, in a steady state and as a new leader takes over.

    python -m benchmarks.scheduler_turn [WORKERS SLOTS MEAN_SECONDS JOBS TURN_SECONDS]  # 5000 80 20 2000 0.02

The scheduler is the real one, and the fleet and the store are scripted. They would crowd it out of
the caches, so
its calls are recorded, and timed as a second scheduler with the same seed repeats them.
"""

import gc
import sys
import time
from collections import Counter, defaultdict

import numpy as np

from clippool.model.draws import Stage
from clippool.scheduler.interface import TURN_S
from clippool.scheduler.scheduler import Scheduler
from tests.scheduler.fleet import Run
from tests.scheduler.world import World

OWNERS, RAMP_S, HOLD_S = 8, 6, 6


class Recorded(World):
    def __init__(self, mean_s):
        self.calls = []
        super().__init__(
            lambda held, random: Run(random.expovariate(1 / mean_s), (random.random(),)), is_checked=False
        )

    def call(self, method, *arguments):
        self.calls.append((method, arguments, self.now))
        return super().call(method, *arguments)

    def take(self):
        calls, self.calls = self.calls, []
        return calls


def record(workers=5000, slots=80, mean_s=20, jobs=2000, turn_s=TURN_S):
    """By phase: a new scheduler's id if it has one, the calls, and how many rollouts they are for."""
    world, sizes = Recorded(mean_s), np.maximum(2e6 / np.arange(1, jobs + 1), 400)
    world.turn_s = turn_s
    for size in np.random.default_rng(0).permutation(sizes):
        world.submit(int(size) // 20, 20, f"team{world.random.randrange(OWNERS)}")
    phases = {"adding the jobs": (world.scheduler.leader_id, world.take(), int(sizes.sum()))}
    for _ in range(int(workers)):
        world.at(world.now + world.random.random(), world.worker, int(slots))
    for name, seconds in ("filling the fleet", RAMP_S), ("the steady state", HOLD_S):
        world.starts = []
        world.run(seconds)
        phases[name] = None, world.take(), len(world.starts)
    running = sum(one.running for one in world.workers)
    print(f"{len(world.starts) / HOLD_S:,.0f} a second, on {running / workers / slots:.1%} of the slots")
    draws = sum(len(job.at_stage(Stage.GRANTED)) for job in world.jobs.values())
    world.new_leader()
    world.run(0.2 + 2 * turn_s)
    return phases | {"taking over": (world.scheduler.leader_id, world.take(), draws)}


def replay(phases):
    for name, (leader_id, calls, rollouts) in phases.items():
        if leader_id:
            scheduler = Scheduler(leader_id, calls[0][2])
        by_method, by_turn = Counter(), defaultdict(float)
        for method, arguments, now in calls:
            began = time.perf_counter()
            getattr(scheduler, method)(*arguments, now)
            by_method[method] += (spent_s := time.perf_counter() - began)
            by_turn[round(50 * now)] += spent_s
        parts = ", ".join(
            f"{method} {spent_s / by_method.total():.0%}" for method, spent_s in by_method.most_common(3)
        )
        usual_ms, most_ms = 1e3 * np.quantile(list(by_turn.values()), [0.5, 1])
        print(
            f"{name}: {by_method.total():.2f} s, or {1e6 * by_method.total() / rollouts:.2f} µs for each of "
            f"{rollouts:,} rollouts ({parts}). A turn takes {usual_ms:.1f} ms, and {most_ms:.0f} at most"
        )
    idle, began = Scheduler(1, 0), time.perf_counter()
    for turn in range(100_000):
        idle.turn(turn), idle.answers(turn)
    print(f"an idle scheduler's turn: {10 * (time.perf_counter() - began):.2f} µs")


if __name__ == "__main__":
    gc.disable()  # or the scripted fleet's objects would be collected on the scheduler's time
    replay(record(*map(float, sys.argv[1:])))
