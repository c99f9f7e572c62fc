"""An error in a scheduler stops no reducer."""

import asyncio

import pytest

from clippool.reducer import contained
from clippool.scheduler.jobs import saving
from clippool.scheduler.matcher import Matcher
from tests.reducer.staging import run, until
from tests.reducer.test_job_errors import fail
from tests.reducer.test_moving_hosts import Loads, beat, submit

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "part", [(saving, "read"), (Matcher, "receive"), (Matcher, "tick")], ids=lambda part: part[1]
)
def test_a_job_is_taken_up_once_the_error_has_passed(monkeypatch, part):
    monkeypatch.delenv(contained.STOP_ON_ERROR)
    loads, before = Loads(monkeypatch), contained.count

    async def scenario(world):
        processes = dict(world.processes)
        with monkeypatch.context() as patch:
            patch.setattr(*part, fail)
            await submit(world, [5])
            world.spawn(beat(world))
            await asyncio.sleep(10)
        await until(lambda: loads.ended)
        assert world.processes == processes and contained.count > before

    run(scenario)
