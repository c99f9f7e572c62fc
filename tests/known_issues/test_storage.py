"""Open bugs of disks and recovery."""

import asyncio
import math

import pytest

from clippool.model.report import packed
from tests.reducer.staging import report, restart, run, submit
from tests.reducer.test_late_reports import KEY, close_with_shard_0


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


@known("any rival may be the one that a from_job takes, and replicas share no count by which to refuse more")
def test_a_closed_job_refuses_late_rivals_past_some_limit():
    async def scenario(world):
        await close_with_shard_0(world)
        rows = b"".join(packed().pack(KEY, 1, 0, 0, 0, 0, at / 10**5, math.inf, 1) for at in range(10**5))
        receipt = await world.call(lambda reducer: reducer.ingest.save("looping", rows, ()), "n1/0")
        assert {one.code for one in receipt.refused} != {"closed"}

    run(scenario)
