"""How often sound workers are doubted, checked or convicted, on fleets of uneven sizes and speeds.

    python -m benchmarks.sound_fleets 6 100 60  # the runs, the first seed, and the jobs of each run

It runs the real scheduler, workers' logic and record in virtual time. Failures take five times as long.
"""

import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from random import Random

import numpy as np
from clippool.scheduler.messages import FIRST_REPLAY
from clippool.worker.machine import WorkerMachine
from msgspec.structs import replace
from tests.scheduler.agents import AgentFleet

from clippool.model.provenance import source_key
from clippool.record.fleet import FleetRecord
from clippool.record.jobs import tallies_of
from clippool.record.ran import Ran

JOBS, SHARDS = int(sys.argv[3]) if len(sys.argv) > 3 else 60, 200
ROLLOUTS = 1, 1, 2  # of the jobs that run together
SPEEDS = 1, 0.5, 2, 1  # the workers have them in turn
SPOT, PREEMPTED_EVERY_S = 3, 15  # the last workers. They come back under their names
FLEETS = {"one large": (64, 8, 8, 4, 4, 4), "graded": (32, 24, 16, 16, 8, 8, 4, 4, 2, 2, 16, 16)}


def jobs_of(slots, is_one_seed, seed):
    """Returns the fleet, and how many of its draws were replays."""

    def draw(number, given, rollout):
        replays.append(given.attempt >= FIRST_REPLAY)
        luck = Random(f"{given.seed} {given.shard} {rollout}") if is_one_seed else random
        passes = luck.random() < rates[given.shard]
        speed = SPEEDS[names[number] % len(SPEEDS)]
        return float(passes), (1 if passes else 5) * random.uniform(0.5, 1.5) / speed

    def preempt():
        while True:
            yield random.uniform(0.5, 1.5) * PREEMPTED_EVERY_S
            for name in range(len(slots) - SPOT, len(slots)):
                fleet.kill(len(names) - 1 - names[::-1].index(name))
                names.append(name)
                uplink = fleet.workers[-1].machine._uplinks["t"]
                uplink.info = replace(uplink.info, name=str(name), zone=str(name), run_id=str(len(names)))

    random, names, replays = Random(seed), list(range(len(slots))), []
    rates = [random.betavariate(0.7, 0.7) for _ in range(SHARDS)]
    fleet = AgentFleet(slots, "rollout", draw, seed)
    fleet.spawn(preempt())
    spec = {"shards": SHARDS, "value_range": (0, 1)} | ({"seed": seed} if is_one_seed else {})
    for _ in range(JOBS // len(ROLLOUTS)):
        for rollouts in ROLLOUTS:
            fleet.submit(at=max(fleet.now, 0), rollouts_per_shard=rollouts, **spec)
        fleet.run(until=math.inf)
    return fleet, sum(replays)


def measure(slots, is_one_seed, seed):
    AgentFleet.CHECK_COST, WorkerMachine.check = math.inf, lambda _: None
    (fleet, replays), record, names = jobs_of(slots, is_one_seed, seed), FleetRecord(), {}
    doubted = lost = 0
    for job in fleet.jobs.values():
        rows, sources = job.rows(), [report.source for report in job.reports.values()]
        rows["worker"] = keys = list(map(source_key, sources))
        out, group = frozenset(one.name for one in record.doubted()), np.zeros(len(rows), int)
        by_key = dict(zip(keys, sources, strict=True))
        for _, tally in tallies_of(
            rows["values"], Ran.of(rows["worker"], by_key), 0, group, str, lambda _, out=out: out, names
        ):
            record.add(tally, names.get, job.closed_at)
        doubted, lost = doubted + bool(record.doubted()), lost + sum(len(one.lost) for one in sources)
    return doubted, len(fleet.convictions), replays, lost, fleet.rollouts


def main(runs, first_seed=0):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
        print("fleet | one seed | jobs with a doubt | runs with one | convicted | replays | lost | draws")
        for name, is_one_seed in product(FLEETS, (False, True)):
            one = partial(measure, FLEETS[name], is_one_seed)
            found = np.array(list(processes.map(one, range(first_seed, first_seed + runs))))
            doubted, convicted, replays, lost, draws = found.sum(0)
            print(
                f"{name} | {is_one_seed} | {doubted / (runs * JOBS):.1%} | {(found[:, 0] > 0).sum()} | "
                f"{convicted} | {replays / draws:.2%} | {lost / draws:.1%} | {draws:,}",
                flush=True,
            )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:3]))
