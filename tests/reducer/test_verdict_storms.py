"""One verdict on a worker of a large fleet touches many jobs, and few rollouts of each."""

import asyncio

import pytest

from clippool.dispatch import verdicts
from clippool.model.fleet import Ruling, Verdict
from clippool.protocol.reports.draws.table import DrawTable
from tests.protocol.written import V
from tests.reducer.staging import until
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import ROLLOUTS, Leader, no_other_leader, scores  # noqa: F401

pytestmark = pytest.mark.slow


async def convict(world):
    ruling = Ruling(V.name, (0, 1), 0, Verdict(worker=V.name, kind="convicted", reason=""))
    for name in world.processes:
        await world.call(lambda reducer: learn(reducer, ruling), name)


async def learn(reducer, ruling):
    reducer.scheduling._verdicts._learn([ruling])


@scenario
async def test_its_jobs_are_redone_a_few_at_a_time_until_all_are(world):
    leaders = [await Leader(world, f"job{number}").submit(shards=1) for number in range(40)]
    for leader in leaders:
        await leader.write(scores([0], runner=V))

    def redone():
        return sum(all(one.redos for one in leader.holders().values()) for leader in leaders)

    await convict(world)
    await asyncio.sleep(verdicts.HASTY_REDO_EVERY_S / 2)
    assert 0 < redone() <= 3 * verdicts.FIRST_REDOS
    await until(lambda: redone() == len(leaders))


@scenario
async def test_no_step_copies_the_rows_of_other_workers_rollouts(world):
    leader = await Leader(world).submit()
    await leader.write([*scores([0, 1], runner=V), *scores(range(2, ROLLOUTS - 1))])
    taken, take = [], DrawTable.take
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            DrawTable, "take", lambda *given, **more: taken.append(len(given[1])) or take(*given, **more)
        )
        await convict(world)
        await until(lambda: all(one.redos for one in leader.holders().values()))
        for job in leader.holders().values():
            assert job.redos[0].workers == [V.name] and job.table.draws.first_scores().sum() == ROLLOUTS - 3
            assert job.table.draws.completion().is_complete.sum() == ROLLOUTS - 3
    assert max(taken) == 2


@scenario
async def test_reducers_with_many_open_jobs_ask_for_no_burst_of_redos(world):
    leaders = [await Leader(world, f"job{at}").submit(shards=1) for at in range(verdicts.FEW_JOBS + 1)]
    for leader in leaders:
        await leader.write(scores([0], runner=V))
    await convict(world)
    await asyncio.sleep(verdicts.REDO_EVERY_S / 2)
    assert sum(any(one.redos for one in leader.holders().values()) for leader in leaders) <= len(
        world.processes
    )
    await until(lambda: all(one.redos for leader in leaders[:9] for one in leader.holders().values()))
