"""A disk whose partitions had all moved turns up after `accept-loss`, and a job's id has been used again."""

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.protocol.placement.partitions import PartitionMap
from tests.reducer.staging import finish, restart, run, submit, until


@pytest.mark.slow
def test_its_node_never_serves_the_first_result_even_once_the_partitions_are_back():
    async def scenario(world):
        def is_on_n3(job):
            return "n3/0" in world.map.placement_of(key_of(job)).reducers

        await finish(world, job := next(filter(is_on_n3, map(str, range(99)))))
        await asyncio.sleep(2)
        world.shut_down(world.machines["n3"])
        await until(lambda: not world.map.holds("n3"))
        await asyncio.sleep(5)
        for node in "n0", "n1", "n2":
            restart(world, node, empty=True)
        await asyncio.sleep(5)
        world.change_map(PartitionMap.accept_loss)
        await until(lambda: not world.waiting().keys() - {"n3/0"})
        await submit(world, job)
        second = await world.call(lambda reducer: reducer.jobs.cancel(job), "n1/0")
        world.boot(world.machines["n3"])
        served = set()
        for _ in range(300):
            await asyncio.sleep(0.1)
            if world.processes["n3/0"].reducer:
                answer = await world.call(lambda reducer: reducer.jobs.wait(job, 0), "n3/0")
                served.add(getattr(answer, "body", None))
        assert is_on_n3(job) and served - {None} == {second.body}

    run(scenario, nodes=4, replace_after_s=5)
