"""Open bugs of shard functions, and of jobs that run in blocks."""

import asyncio

import pytest

from clippool.scheduler import runs
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import losses_of
from tests.scheduler.scripts import result_of
from tests.scheduler.test_first_draws import fleet, steady
from tests.scheduler.test_summaries import begin, reports_of, small_tables  # noqa: F401
from tests.worker.parts.leader import Row
from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_shard_functions import shard

SEEDLESS = """
import os

def run(shard):
    yield from [os._exit(1) for _ in range(3)]
"""
ATTEMPTS = """
def run(shard):
    with open("attempts", "a") as log:
        print(shard.attempt, file=log)
    yield from (1 for _ in shard.rollout_seeds)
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


@known("a call takes its number from its first draw, and each rollout numbers its draws by itself")
@pytest.mark.integration
def test_a_replay_and_a_rerun_of_what_it_replayed_differ_in_attempt(tmp_path, monkeypatch):
    """A resumed job wants only the shard's last rollout. Then the worker of its earlier ones is banned."""

    async def attempts():
        async with rig_of(ATTEMPTS, 1) as rig:
            await rig.ended(rows := shard(rig, 3, first=2))
            reruns = [Row(rows[0].job, rollout, draw=1) for rollout in (0, 1)]
            rig.leader.queue += reruns
            await rig.ended(reruns)
            return (tmp_path / "attempts").read_text().split()

    monkeypatch.chdir(tmp_path)
    replay, rerun = asyncio.run(attempts())
    assert replay != rerun


@known("replays are counted only once the call has come to a rollout that it was granted")
def test_the_replays_of_a_call_that_is_lost_among_them_count_as_runs():
    world = fleet([1], "generator", steady(10))
    job = world.submit(1, 7)
    for number, at in enumerate([65, 125]):
        world.after(at, world.kill, number)
    world.finish()
    assert result_of(job).rollouts_run >= world.rollouts


@known("the result takes all of a crashed call's rollouts as crashed, but only one row says so")
def test_a_list_that_dies_alone_has_the_same_causes_in_its_rows_and_its_result():
    world = fleet([1] * 3, "list", steady(10))
    job = world.submit(3, 3)
    world.after(15, world.kill, 0)
    world.finish()
    assert result_of(job).redrawn == losses_of(job)
