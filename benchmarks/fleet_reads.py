"""For how long each read of a whole lab holds its task's leader, in milliseconds of CPU.

    python -m benchmarks.fleet_reads [WORKERS SLOTS MEAN_SECONDS JOBS]  # 5000 80 20 2000

The scheduler is the real one, and the fleet and the store are scripted. The list of workers is read in
slices, and its figure is for the longest.
"""

import gc
import sys
import time
from statistics import median

import msgspec
import numpy as np

from clippool.model.steering import MAX_ROWS
from clippool.scheduler.census import Asked
from tests.scheduler.fleet import Run
from tests.scheduler.world import World

OWNERS, RAMP_S, REPEATS = 8, 6, 7


def lab(workers=5000, slots=80, mean_s=20, jobs=2000):
    def task(_held, random):
        return Run(random.expovariate(1 / mean_s), (random.random(),))

    world = World(task, is_checked=False, turn_s=0.1)
    for size in np.random.default_rng(0).permutation(
        np.maximum(5 * workers * slots / np.arange(1, jobs + 1), 400)
    ):
        world.submit(int(size) // 20, 20, f"team{world.random.randrange(OWNERS)}")
    for _ in range(workers):
        world.at(world.now + world.random.random(), world.worker, slots)
    world.run(RAMP_S)
    return world


def longest_ms(slices):
    times = [time.thread_time()]
    for one in slices:
        msgspec.json.encode(one)
        times.append(time.thread_time())
    return 1000 * np.diff(times).max()


def main(*sizes):
    world = lab(*sizes)
    scheduler, now, most = world.scheduler, world.now, Asked(limit=MAX_ROWS)
    oldest, *_, newest = world.jobs
    reads = {
        "/metrics": lambda: scheduler.queue("t", Asked(limit=0)),
        "queue, 1,000 jobs": lambda: scheduler.queue("t", most),
        "ps": lambda: scheduler.ps("t", Asked(), (), now),
        "ps, 1,000 rows": lambda: scheduler.ps("t", most, (), now),
        "ps of a worker, by a team": lambda: scheduler.ps("t", Asked(("team0",), worker="w1"), (), now),
        "time left, oldest job": lambda: scheduler.backlog(oldest, now),
        "time left, newest job": lambda: scheduler.backlog(newest, now),
        "a drain": lambda: scheduler.set_drained(frozenset(["w1"]), now),
        "a priority": lambda: scheduler.set_priority((0, 0), 1, now),
    }
    gc.freeze()
    print(f"{scheduler.ps('t', most, (), now).total:,} rollouts run. The median and the worst of {REPEATS}:")
    times = {name: [longest_ms(read() for _ in "1") for _ in range(REPEATS)] for name, read in reads.items()}
    times["workers"] = [longest_ms(scheduler.roster(now)) for _ in range(REPEATS)]
    for name, own in times.items():
        print(f"{name:28}{median(own):6.1f}{max(own):6.1f}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
