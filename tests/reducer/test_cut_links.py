"""A task has one scheduler that every node can reach, also with a link down."""

import asyncio

import msgspec
import pytest

from clippool.model.errors import ClippoolError
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.server.routing import Request
from tests.reducer.staging import run, until

pytestmark = pytest.mark.slow

TASKS = [f"t:f{number}" for number in range(12)]


async def ask(world, node, task, news=()):
    """The orders for a worker that calls that node, and has a free slot unless it has news."""
    tell = {"worker": {"name": node, "task": task, "zone": "z"}, "news": news, "wants": int(not news)}
    request = Request({}, {}, msgspec.json.encode(tell))
    answer = await world.call(lambda reducer: world.routes[reducer]["/v1/work/tell"](request), f"{node}/0")
    return None if isinstance(answer, ClippoolError) else msgspec.json.decode(answer.body)


@pytest.mark.parametrize("cut", [[("n0", "n1")], [("n0", "n1"), ("n1", "n0")]])
def test_no_shard_is_dealt_twice_and_every_node_reaches_the_scheduler(cut):
    async def scenario(world):
        for task in TASKS:
            spec = Submission.of(Spec(1, 600, task=task, redundancy="none"))
            await world.call(lambda reducer, t=task, s=spec: reducer.jobs.submit(t[2:], s), "n2/0")
        world.cuts.update(cut)
        running, answers = {}, {}

        async def work(node, task):
            for _ in range(32):
                answers[node, task] = orders = await ask(world, node, task, running.get((node, task), ()))
                for start in (order["start"] for order in orders or () if "start" in order):
                    fields = {name: start[name] for name in ("job", "shard", "attempt", "ticket")}
                    running[node, task] = [fields | {"state": "running"}]
                await asyncio.sleep(0.25)

        await asyncio.gather(*(work(node, task) for node in world.machines for task in TASKS))
        assert sorted(task for _, task in running) == sorted(TASKS)
        assert None not in answers.values()

    run(scenario)


def test_a_cut_between_the_first_two_nodes_moves_nothing_and_a_death_still_does():
    async def scenario(world):
        version = world.map.version
        world.cuts.update([("n0", "n1"), ("n1", "n0")])
        await asyncio.sleep(15)
        assert world.map.version == version
        world.shut_down(world.machines["n4"])
        await until(lambda: world.map.planned_for == ["n0/0", "n1/0", "n2/0", "n3/0"])

    run(scenario, nodes=5, replace_after_s=3)
