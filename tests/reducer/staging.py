"""The seeded simulation's reducers, with no faults but those that a test stages."""

import asyncio
import math
from unittest.mock import patch

from clippool.model.cluster import Tuning
from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from tests.seeded.fakes import Disk
from tests.seeded.world import World


def run(scenario, nodes=3, replace_after_s=600):
    """Each node has one reducer, and all are well when the scenario starts."""
    world = next(
        one
        for one in map(World, range(1000))
        if len(one.machines) == len(one.waiting()) == nodes
        and sum(n.ledger for n in one.membership.nodes) == 3
    )
    world.tuning = Tuning(replace_after_s=replace_after_s)

    async def main():
        for machine in world.machines.values():
            world.boot(machine)
        await until(lambda: not world.waiting())
        await scenario(world)

    world.scheduler.run(world.loop.create_task(main()), max_steps=1_000_000)


async def until(condition):
    while not condition():
        await asyncio.sleep(0.001)


async def submit(world, job_id, name="n1/0", shards=2):
    submission = Submission.of(Spec(shards=shards, deadline_s=600))
    return await world.call(lambda reducer: reducer.jobs.submit(job_id, submission), name)


async def report(world, job_id, shard, name="n1/0"):
    """The codes of the refusals."""
    row = packed().pack(key_of(job_id), shard, 0, 0, 0, 0, 0.5, math.inf, 1)
    receipt = await world.call(lambda reducer: reducer.ingest.save("w", row, ()), name)
    return [one.code for one in receipt.refused]


async def as_assigned(reducer, save):
    """Puts reports into a job with a task, which holds such from release 0.15 or from a backup."""
    batch_of = reducer.ingest._batch_of
    with patch.object(
        reducer.ingest, "_batch_of", lambda lane, rows: batch_of((lane[0], True, lane[2]), rows)
    ):
        return await save


async def finish(world, job_id):
    await submit(world, job_id, shards=1)
    assert await report(world, job_id, 0) == []
    return await world.call(lambda reducer: reducer.jobs.wait(job_id, 1), "n1/0")


def restart(world, node, *, empty=False):
    machine = world.machines[node]
    world.shut_down(machine)
    if empty:
        machine.disks = {name: Disk() for name in machine.disks}
    world.boot(machine)


def links_of(world, node):
    return [link for other in world.machines if other != node for link in ((node, other), (other, node))]
