"""Open bugs of shard functions, and of jobs that run in blocks."""

import asyncio

import pytest

from clippool.scheduler import runs
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import except_first, losses_of
from tests.scheduler.scripts import result_of
from tests.scheduler.test_first_draws import fleet, steady
from tests.scheduler.test_summaries import begin, reports_of, small_tables  # noqa: F401
from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_shard_functions import shard


@known("a generator that names its seeds may be setting up, until it reads one or yields")
@pytest.mark.integration
def test_a_generator_that_reads_no_seeds_loses_its_whole_shard_in_its_first_call(tmp_path, monkeypatch):
    body = "seeds = shard.rollout_seeds; yield from [os._exit(1) for _ in range(len(seeds))]"

    async def ends():
        async with rig_of(f"def run(shard):\n    {body}", 1) as rig:
            return await rig.ended(shard(rig, 3))

    monkeypatch.chdir(tmp_path)
    assert "DENIED" not in asyncio.run(ends())


@known("a block's row has one length for all of its rollouts")
def test_a_shard_that_ran_in_blocks_keeps_its_lengths():
    world, job = begin(lambda _, __, index, ___: (1.0, 0.1 + index / 100))
    world.finish()
    assert all(source.seconds for source in reports_of(job).names.values())


@known("the result takes all of a crashed call's rollouts as crashed, but only one row says so")
def test_a_list_that_dies_alone_has_the_same_causes_in_its_rows_and_its_result():
    world = fleet([1] * 3, "list", steady(10))
    job = world.submit(3, 3)
    world.after(15, world.kill, 0)
    world.finish()
    assert result_of(job).redrawn == losses_of(job)


@known("a list's unseated rollouts are granted in one turn, and lost in the next")
def test_a_long_list_that_fails_just_before_its_leader_goes_loses_each_rollout_once(monkeypatch):
    monkeypatch.setattr(runs, "MAX_MEMBERS", 8)
    world = fleet([1], "list", except_first([(0, 15)], (None, 1), steady(1)))
    job, world.audit = world.submit(1, 20), lambda: None
    world.until(lambda: job.lost)
    world.new_leader()
    world.finish()
    assert losses_of(job) == {"error": 20}
