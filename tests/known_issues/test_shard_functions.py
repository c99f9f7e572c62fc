"""Open bugs of shard functions, and of jobs that run in blocks."""

import asyncio

import pytest

from clippool.cell import runs
from tests.cell.test_first_draws import fleet, steady
from tests.cell.test_summaries import begin, reports_of, small_tables  # noqa: F401
from tests.known_issues.test_bounds import known
from tests.worker.seated.rig import rig_of
from tests.worker.seated.test_shard_functions import shard

SEEDLESS = """
import os

def run(shard):
    yield from [os._exit(1) for _ in range(3)]
"""


@known("until it reads a seed or yields, it may be setting up")
@pytest.mark.integration
def test_a_generator_that_reads_no_seeds_loses_its_whole_shard_in_its_first_call(tmp_path, monkeypatch):
    async def ends():
        async with rig_of(SEEDLESS, 1) as rig:
            return await rig.ended(shard(rig, 3))

    monkeypatch.chdir(tmp_path)
    assert "DENIED" not in asyncio.run(ends())


@known("each rollout that is listed needs a seat, and a worker has only so many")
def test_a_list_with_more_rollouts_than_seats_loses_them_all(monkeypatch):
    monkeypatch.setattr(runs, "MAX_MEMBERS", 8)
    world = fleet([1] * 2, "list", steady(1))
    job, world.audit = world.submit(2, 20), lambda: None
    world.after(15, world.kill, 0)
    world.finish()
    assert len(job.lost) == 20


@known("a block's row has one length for all of its rollouts")
def test_a_shard_that_ran_in_blocks_keeps_its_lengths():
    world, job = begin(lambda _, __, index, ___: (1.0, 0.1 + index / 100))
    world.finish()
    assert all(source.seconds for source in reports_of(job).names.values())
