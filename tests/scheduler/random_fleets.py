"""Small random fleets with every kind of trouble at once, and what must hold of each."""

import math
from random import Random

from tests.scheduler.fleet import RECORD, Fleet, Machine, Plan
from tests.scheduler.waves import RECORDS

POLICIES = ["none", "hedge", "hedge", "replicate:2", "parity:2+1"]
DEADLINE_S = 2000


def check_fleet(seed):
    """Worker 0 is sound and stays. Fewer than half of the workers are instant, hung or failing."""
    draw = Random(seed)
    workers = draw.choice([1, 2, 3, 3, 4, 5, 8, 12, 20])
    kinds = ["sound"] + [draw.choice(["sound"] * 4 + ["slow"]) for _ in range(workers - 1)]
    for worker in draw.sample(range(1, workers), draw.randint(0, (workers - 1) // 2)):
        kinds[worker] = draw.choice(["instant", "instant", "hung", "failing"])
    machines = [Machine(draw.choice([1, 1, 2, 4]), str(draw.randrange(3))) for _ in range(workers)]
    for machine in machines[1:]:
        if (trouble := draw.random()) < 0.1:
            machine.dies_at = draw.uniform(0, 30)
        elif trouble < 0.2:
            machine.pause = (start := draw.uniform(0, 30)), start + draw.choice([2, 8, 30])
    outage_at = draw.choice([math.inf, math.inf, draw.uniform(0, 20)])
    shard_s, spread = draw.choice([0.3, 2, 15]), draw.choice([0, 0.5])

    def plan(worker, job, shard):
        length_s = shard_s * Random(shard).lognormvariate(0, spread)
        if kinds[worker] == "instant":
            return Plan(0, RECORD)
        if kinds[worker] == "failing" or outage_at <= fleet.now < outage_at + 5:
            return Plan(0.01, None)
        if kinds[worker] == "hung":
            return Plan(math.inf)
        return Plan(length_s * (5 if kinds[worker] == "slow" else 1), RECORDS[draw.randint(5, 15)])

    fleet = Fleet(machines, plan, seed)
    for _ in range(draw.randint(1, 3)):
        fleet.submit(
            at=draw.choice([0, draw.uniform(0, 10)]),
            shards=draw.randint(1, 8 * workers),
            rollouts_per_shard=draw.choice([1, 20]),
            redundancy=draw.choice(POLICIES),
            deadline_s=DEADLINE_S,
        )
    for _ in range(draw.randint(0, 2)):
        fleet.at(draw.uniform(0, 10 * shard_s), fleet.move_scheduler)
    fleet.run(until=DEADLINE_S)

    troubles = [
        f"honest {worker} convicted" for worker, *_ in fleet.convictions if kinds[worker] != "instant"
    ]
    slots = sum(machine.slots for machine in machines)
    for job in fleet.jobs.values():
        if job.closed_at is None:
            troubles.append(f"{job.id} has {len(job.reports)} of {job.spec.shards} shards")
        for worker, wins in job.wins.items():
            # A worker that went before the job or a new scheduler came is not part of the share.
            gone = sum(
                each.slots
                for each in machines
                if min(each.dies_at, each.pause[0]) < (job.closed_at or math.inf)
            )
            share = math.ceil(
                job.spec.shards * machines[worker].slots / max(slots - gone, machines[worker].slots)
            )
            if kinds[worker] == "instant" and wins > share and str(worker) not in job.unvouched:
                troubles.append(f"instant {worker} won {wins} of {job.id} unnoticed, for a share of {share}")
    return fleet, kinds, troubles
