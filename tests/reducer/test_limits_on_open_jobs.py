"""The limits on open jobs count bursts and large specs, and leave room for a quiet team."""

import asyncio

import pytest

from clippool.model.cluster import Tuning
from clippool.model.errors import Invalid, Overloaded
from clippool.model.spec import Metric, Spec
from clippool.model.submission import Submission
from tests.reducer.staging import run

SPEC = Spec(shards=100, deadline_s=600)


def limit(world, **tuning):
    for process in world.processes.values():
        process.reducer.admission._tuning = Tuning(**tuning)


async def is_accepted(world, job_id, spec=SPEC, owner=None):
    answer = await world.call(lambda reducer: reducer.jobs.submit(job_id, Submission.of(spec), owner), "n1/0")
    assert isinstance(answer, tuple | Overloaded)
    return isinstance(answer, tuple)


async def fill(world, name, spec=SPEC, owner=None, most=100):
    """How many jobs get in, one after another."""
    for count in range(most):
        if not await is_accepted(world, f"{name}{count}", spec, owner):
            return count
        await asyncio.sleep(0.05)
    return most


@pytest.mark.parametrize("tuning", [{"max_open_jobs": 20}, {"max_open_shards_per_reducer": 2000}])
def test_a_burst_does_not_pass_a_limit_and_leaves_no_room_taken(tuning):
    async def scenario(world):
        limit(world, **tuning)
        await asyncio.sleep(1)
        accepted = sum(await asyncio.gather(*(is_accepted(world, f"j{at}") for at in range(100))))
        assert 15 <= accepted <= 25
        await asyncio.sleep(1)
        assert await fill(world, "later") == max(20 - accepted, 0)

    run(scenario)


def test_groups_count_toward_the_limit_on_shards():
    async def scenario(world):
        limit(world, max_open_shards_per_reducer=10_000)
        groups = {f"g{at}": [[at, at]] for at in range(100)}
        assert await fill(world, "j", Spec(shards=100, deadline_s=600, task="t:f", groups=groups)) <= 6

    run(scenario)


def test_a_job_that_can_never_fit_is_invalid_and_not_overloaded():
    async def scenario(world):
        metrics = {f"m{at}": Metric() for at in range(16)}
        spec = Spec(shards=500_000, deadline_s=600, task="t:f", rollouts_per_shard=4, metrics=metrics)
        answer = await world.call(lambda reducer: reducer.jobs.submit("j", Submission.of(spec), None), "n1/0")
        assert isinstance(answer, Invalid) and "22,500,000 open shards" in str(answer)

    run(scenario)


def test_a_large_spec_counts_toward_the_limit_on_shards():
    async def scenario(world):
        limit(world, max_open_shards_per_reducer=10_000)
        spec = Spec(shards=100, deadline_s=600, shard_names=[f"{shard:0250}" for shard in range(100)])
        assert 5 <= await fill(world, "j", spec) <= 7

    run(scenario)


def test_a_team_with_one_large_job_gets_in_past_the_limit_on_jobs():
    async def scenario(world):
        limit(world, max_open_jobs=20)
        assert await is_accepted(world, "large", Spec(shards=100_000, deadline_s=600), "quiet")
        await fill(world, "flood", owner="flood")
        assert await fill(world, "quiet", owner="quiet", most=2) == 2

    run(scenario)


@pytest.mark.integration
def test_a_team_with_one_large_job_gets_in_during_another_teams_surge():
    async def scenario(world):
        for process in world.processes.values():
            process.reducer.admission.capacity.observe = lambda usage: None
            capacity = process.reducer.admission.capacity
            capacity.speed = capacity.done = capacity.peak_rate = capacity.safe_rate = 30_000
        await asyncio.sleep(1)  # until the buckets have that speed
        assert await is_accepted(world, "large", Spec(shards=1_000_000, deadline_s=600), "quiet")
        flood, quiet = [], []
        for turn in range(8):
            flood += await asyncio.gather(
                *(is_accepted(world, f"flood{turn}-{at}", owner="flood") for at in range(40))
            )
            quiet.append(await is_accepted(world, f"quiet{turn}", owner="quiet"))
        assert not all(flood) and all(quiet)

    run(scenario)
