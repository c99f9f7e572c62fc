"""How soon twelve reducers close 200 jobs at once, by their rules for lending. See journal/5562.

python -m experiments.lending_rules

The real reducers run in virtual time, so each has a core of its own. Only pooling takes any.
"""

import asyncio
from itertools import count
from unittest.mock import patch

import numpy as np

from clippool.model.cluster import Tuning
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.consensus import proposer
from clippool.protocol.job import costs
from clippool.protocol.job.outcome import conclude
from clippool.reducer import pooler
from tests.reducer.staging import submit, until
from tests.seeded.world import Machine, Membership, World

JOBS, POOLING_S, SEEDS = 200, 0.008, 5
# The most work that is sealed at once, that one offer is lent, and the lead that a lender needs.
RULES = {
    "no lending": (0.06, 0, 1),
    "to any that has less": (0.06, 0.005, 1),
    "to one that has a third less": (0.06, 0.005, 1.5),
    "the same, two at a time": (0.06, 0.01, 1.5),
    "the same, with more sealed": (0.24, 0.005, 1.5),
    "to one that has half": (0.06, 0.005, 2),
}


def burst(seed):
    """The p99, and how many poolings it took."""
    world, pooled = World(seed), count()
    world.machines = {f"n{at}": Machine(f"n{at}", 4, ledger=True) for at in range(3)}
    world.membership = Membership(nodes=[one.node for one in world.machines.values()])
    world.tuning, world.repeats_frames = Tuning(), False
    ids = [f"{seed}-{at}" for at in range(JOBS)]

    def slowly(sealed, closed_ms):
        asyncio.get_running_loop().spend(POOLING_S)
        next(pooled)
        return conclude(sealed, closed_ms)

    async def wait_s(job, began_at):
        await world.call(lambda reducer: reducer.jobs.wait(job, 5), f"n1/{key_of(job) % 4}")
        return world.now - began_at

    async def main():
        for machine in world.machines.values():
            world.boot(machine)
        await until(lambda: not world.waiting())
        for one in world.processes.values():  # virtual time stands still within a turn
            one.reducer.driver.pooler._now = lambda own=one.loop: max(
                own.time(), own._busy_until + own.origin_s
            )
        for job in ids:
            await submit(world, job, shards=1)
        waits_s = asyncio.gather(*(wait_s(job, world.now + 0.1) for job in ids))
        await asyncio.sleep(0.1)
        rows = b"".join(packed().pack(key_of(job), 0, 0, 0, 0, 0, 0.5, 4, 9) for job in ids)
        await world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0")
        return np.quantile(await waits_s, 0.99)

    with patch.object(pooler, "conclude", slowly), patch.object(costs, "pooling_s", lambda *_: POOLING_S):
        return world.scheduler.run(world.loop.create_task(main()), max_steps=10**7), next(pooled)


if __name__ == "__main__":
    print(f"An even share takes {1e3 * JOBS * POOLING_S / 12:.0f} ms")
    for name, (proposer.MAX_SEALED_WORK_S, pooler.MAX_LENT_S, pooler.MIN_LEAD) in RULES.items():
        waits_s, poolings = zip(*map(burst, range(SEEDS)), strict=True)
        print(
            f"{name:30} p99",
            *(f"{1e3 * one:4.0f}" for one in waits_s),
            f"ms, {np.mean(poolings):.0f} poolings",
        )
