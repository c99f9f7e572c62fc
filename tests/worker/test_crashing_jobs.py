"""A job that keeps crashing its process does not keep other jobs' rollouts from ending."""

import asyncio
import os
from pathlib import Path
from random import Random

import pytest

import clippool
from clippool.worker.crashes import FIRST_WAIT_S, Crashes
from tests.worker.test_slots import in_the_repository, with_slot  # noqa: F401


@clippool.rollout
async def run(rollout):
    if rollout.params == "crash":
        os._exit(3)
    while rollout.params and not Path(rollout.params).exists():
        await asyncio.sleep(0.01)
    return 1


@pytest.mark.integration
def test_such_a_job_runs_only_alone_until_it_gives_a_score(tmp_path, monkeypatch):
    async def scenario(slot, _):
        async def outcome_of_bad(params):
            return await slot.outcome(await slot.start(params, job="bad"))

        for _ in range(2):
            assert (await outcome_of_bad("crash")).cause == "crashed"
        sound = await slot.start(str(tmp_path / "first"))
        assert (await outcome_of_bad("crash")).retry_s
        (tmp_path / "first").touch()
        assert not (await slot.outcome(sound)).error
        assert not (await outcome_of_bad(None)).error
        await slot.start(str(tmp_path / "never"))
        assert not (await outcome_of_bad(None)).error
        await slot.until(lambda: slot.free == 1)

    monkeypatch.setattr("clippool.worker.crashes.FIRST_WAIT_S", 3600)
    with_slot(f"{__name__}:run", scenario, concurrency=2)


def test_one_crash_holds_up_no_job_and_further_ones_come_ever_more_seldom():
    crashes, times = Crashes(Random(0)), []
    for now in range(86_400):
        if not crashes.must_run_alone("bad", now):
            crashes.note_crash("bad", now)
            times.append(now)
    assert times[:2] == [0, 1] and len(times) < 12


def test_a_job_that_crashed_often_while_alone_waits_in_proportion_to_how_long_that_lasted():
    crashes = Crashes(Random(0))
    for now in range(60):
        crashes.note_crash("bad", now)
    assert crashes.must_run_alone("bad", 60 + FIRST_WAIT_S) and not crashes.must_run_alone("bad", 600)
