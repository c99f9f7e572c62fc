"""Open bugs of disks and recovery."""

import asyncio

import pytest

from tests.reducer.staging import report, restart, run, submit
from tests.reducer.test_late_limits import loop_with_no_pause


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a restarted node cannot tell its disk from an old copy, so it waits for the one that is down")
def test_jobs_go_on_when_a_node_restarts_while_another_is_down():
    async def scenario(world):
        await submit(world, "open")
        world.shut_down(world.machines["n2"])
        restart(world, "n0")
        await asyncio.sleep(10)
        assert await report(world, "open", 0) == []

    run(scenario)


@known("late reports are counted as they are archived, which is after they have been answered")
def test_a_closed_job_refuses_late_rivals_from_the_batch_after_its_limit(monkeypatch):
    async def scenario(world):
        assert (await loop_with_no_pause(world))[0] <= 40

    monkeypatch.setattr("clippool.protocol.crowding.MAX_RIVALS", 20)
    run(scenario)
