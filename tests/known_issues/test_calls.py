"""Open bugs in how the service takes calls and reports."""

import asyncio

import pytest

from clippool.model.provenance import LostDraw, Provenance, extra_bytes
from tests.known_issues.test_bounds import known
from tests.reducer.staging import links_of, run
from tests.reducer.test_generations import scenario
from tests.reducer.test_rollout_memory import limit, send_bulky
from tests.reducer.test_single_rollouts import Team, pairs

pytestmark = pytest.mark.slow


def bulky(worker):
    return Provenance(worker, lost=(LostDraw(0, "error"),) * 1000)


@known("a lone job whose uris need over twice the memory limit gets `unavailable` until its deadline")
@scenario
async def test_a_lone_job_is_never_told_to_wait_for_others(world):
    team = await Team(world).submit()
    limit(world, 100)
    assert ["unavailable"] not in [await send_bulky(team, place) for place in pairs()]


@known("no limit refuses whole reports, late ones included, by the bytes of their lost draws")
@scenario
async def test_whole_reports_stay_within_the_memory_limit(world):
    team = await Team(world).submit()
    limit(world, 1000)
    for number in range(20):
        await team.report([0], worker=bulky(f"w{number}"))
    await asyncio.sleep(3)
    table = team.replicas()[0].table
    assert sum(extra_bytes(table.tables.names.get(key)) for key in table.workers().tolist()) < 4 * 64 * 1000


@known("nodes that are cut off together stay ready while they have a quorum of any partition")
def test_the_small_side_of_a_split_is_not_ready():
    async def split(world):
        small = {"n3", "n4"}
        world.cuts.update(
            link for node in small for link in links_of(world, node) if not small.issuperset(link)
        )
        await asyncio.sleep(3)
        assert world.processes["n4/0"].reducer.status.why_unready()

    run(split, nodes=5)
