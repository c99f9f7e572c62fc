"""An open bug of workers. The task's process imports its function from this file."""

import threading

import pytest

from clippool.model.shard import Preparing
from tests.worker.test_slots import in_the_repository, with_slot  # noqa: F401


class Hanging(Preparing):
    def is_ready(self, params):
        return params == "sound"

    def prepare(self, params):
        threading.Event().wait()

    def __call__(self, shard):
        return [1]


run = Hanging()


@pytest.mark.integration
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load is no attempt, so nothing stops it")
def test_a_load_that_hangs_does_not_outlast_its_job():
    async def scenario(slot, run):
        await slot.stop(await slot.start("hangs"))
        assert (await run("sound")).record

    with_slot(f"{__name__}:run", scenario)
