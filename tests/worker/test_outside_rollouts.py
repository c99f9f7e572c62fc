"""A function's set-up and clean-up are charged to no rollout. The worker imports its tasks from this file."""

import asyncio
import functools
import os
import time
from pathlib import Path

import pytest

import clippool
from tests.worker.crew import Crew
from tests.worker.test_slots import in_the_repository, with_slot  # noqa: F401

pytestmark = pytest.mark.integration

LIMIT_S = 4


def generator(shard):
    way = shard.params["way"]
    if way == "slow set-up":
        time.sleep(LIMIT_S + 1)
    for index, _ in enumerate(shard.rollout_seeds):
        time.sleep(0.6)
        yield 1
        if way == "raises between" and not (index or shard.attempt):
            raise RuntimeError("cannot reset the sandbox")
    if way == "clean-up raises":
        raise RuntimeError("cannot remove the sandbox")
    if way == "clean-up crashes":
        os._exit(3)
    if way == "clean-up hangs":
        time.sleep(3600)


@pytest.mark.parametrize(
    ("way", "rollouts"),
    [
        ("slow set-up", 4),
        ("raises between", 4),
        ("clean-up raises", 1),
        ("clean-up raises", 4),
        ("clean-up crashes", 4),
        ("clean-up hangs", 4),
    ],
)
def test_a_declared_score_goes_to_no_rollout_that_passed(cluster, tmp_path, way, rollouts):
    crew = Crew(cluster, tmp_path)
    (tmp_path / f"{crew.module}.py").write_text(f"from {__name__} import generator as run\n")
    try:
        crew.hire(crew.module)
        declared = {"score_on_timeout": 0, "score_on_error": 0, "rollout_timeout_s": LIMIT_S, "cleanup_s": 1}
        job = crew.submit(1, {"way": way}, rollouts_per_shard=rollouts, value_range=(0, 1), **declared)
        result = job.result(timeout=90)
    finally:
        crew.close()
    assert (result.plain_mean, result.rollouts) == (1, rollouts)
    assert set(result.redrawn) == ({"error"} if way == "raises between" else set())


class Unprintable(Exception):
    def __str__(self):
        return self.no_such_field


@clippool.rollout
async def raises(rollout):
    if rollout.params == "full log":
        os.dup2(os.open("/dev/full", os.O_WRONLY), 2)
        raise ConnectionError
    raise Unprintable


@pytest.mark.parametrize("way", ["full log", "unprintable"])
def test_an_error_that_cannot_be_logged_still_ends_its_attempt(way):
    async def scenario(slot, run):
        assert (await run(way)).cause == "error"

    with_slot(f"{__name__}:raises", scenario)


def traced(function):
    return functools.wraps(function)(lambda rollout: function(rollout))


@clippool.rollout
@traced
async def wrapped(rollout):
    try:
        Path(rollout.params, "began").touch()
        await asyncio.sleep(3600)
    finally:
        await asyncio.sleep(0.01)
        Path(rollout.params, "tidied").touch()


def test_an_async_rollout_behind_a_plain_decorator_cleans_up_before_its_slot_is_free(tmp_path):
    async def scenario(slot, run):
        id = await slot.start(str(tmp_path))
        await slot.until((tmp_path / "began").exists)
        await slot.stop(id)
        assert (tmp_path / "tidied").exists()

    with_slot(f"{__name__}:wrapped", scenario, concurrency=2)


def yields_more_than_its_seeds(shard):
    yield shard.rollout_seeds[0] % 2
    raise ConnectionError


@pytest.mark.parametrize("is_single", [False, True])
def test_a_first_score_is_a_shards_last_only_if_the_job_says_so(is_single):
    async def scenario(slot, run):
        await slot.outcome(id := await slot.start(None, rollouts=1, is_single=is_single))
        assert bool(slot.heard[id][-1].if_cut_short) == is_single

    with_slot(f"{__name__}:yields_more_than_its_seeds", scenario)


def returns(argument):
    return {"nan": {"pass": float("nan")}, "key": {"passed": 1}, "text": "yes", "none": [None]}[
        argument.params
    ]


returns_one = clippool.rollout(functools.partial(returns))


@pytest.mark.parametrize("function", ["returns", "returns_one"])
def test_what_is_no_score_is_a_failure_that_earns_no_declared_score(function):
    async def scenario(slot, run):
        for way in "nan", "key", "text", "none":
            id = await slot.start(way, ("pass",), rollouts=1, is_single=True)
            assert (await slot.outcome(id)).cause == "error" and slot.heard[id][-1].is_between

    with_slot(f"{__name__}:{function}", scenario)
