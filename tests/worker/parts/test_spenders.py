"""Each amount goes to the job that spent it."""

from pathlib import Path

import pytest

from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY, PLAIN

pytestmark = pytest.mark.integration

POOLS = """
import functools, multiprocessing

def pay(unit):
    clippool.spend(**{unit: 1})

def pay_late():
    wait('go'); pay('late'); open('paid', 'w')

@functools.cache
def executor(way):
    return concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context(way))

@functools.cache
def old_pool():
    return multiprocessing.Pool(1)
"""


@pytest.mark.parametrize(
    "call",
    [
        "executor('fork').submit(pay, {}).result()",
        "executor('spawn').submit(pay, {}).result()",
        "list(executor('fork').map(pay, [{}]))",
        "old_pool().apply(pay, [{}])",
        "old_pool().starmap(pay, [[{}]])",
        "list(old_pool().imap_unordered(pay, [{}]))",
    ],
)
async def test_a_shared_pool_spends_for_the_job_that_called_it(call):
    async with rig_of(ANY + POOLS) as rig:
        first = rig.add(params=call.format("'first'") + "; open('begun', 'w'); await until('go')")
        await rig.until(Path("begun").exists)
        await rig.ended(first + rig.add(params=call.format("'second'") + "; open('go', 'w')"))
        assert rig.leader.spent == {1: {"first": 1}, 2: {"second": 1}}


@pytest.mark.parametrize("pool", ["pool", "executor('fork')"])
async def test_a_call_that_outlives_its_rollout_spends_for_no_other_job(pool):
    async with rig_of(ANY + POOLS) as rig:
        await rig.ended(rig.add(params=f"{pool}.submit(pay_late)"))
        await rig.ended(rig.add(params="open('go', 'w'); await until('paid')"))
        assert rig.leader.spent == {1: {"late": 1}}


@pytest.mark.parametrize(
    "start",
    [
        "kept.append(multiprocessing.Process(target=pay_late)); kept[0].start()",
        "kept.append(asyncio.create_task(until('go'))); kept[0].add_done_callback(lambda _: pay_late())",
    ],
    ids=["fork", "task"],
)
async def test_what_a_rollout_has_left_running_spends_for_no_other_job(start):
    async with rig_of(ANY + POOLS) as rig:
        await rig.ended(rig.add(params=start))
        await rig.ended(rig.add(params="open('go', 'w'); await until('paid')"))
        assert 2 not in rig.leader.spent


@pytest.mark.parametrize("has_neighbour", [False, True])
async def test_a_load_spends_for_the_job_that_needs_it(has_neighbour):
    source = "plain = clippool.loads(lambda _: pay('load'))(plain)"
    async with rig_of(ANY + POOLS + source, tasks=PLAIN) as rig:
        others = await rig.started(rig.add(int(has_neighbour), params="wait('go')"))
        await rig.ended(others + rig.add(params="open('go', 'w')", affinity="step-1"))
        assert rig.leader.spent == {2: {"load": 1}}
