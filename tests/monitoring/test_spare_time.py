"""The process that ranks and compares for the dashboard."""

import asyncio
import os
import time
from functools import partial

import pytest

from clippool.server.offload import in_spare_time

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def test_spare_work_yields_ends_at_its_limit_and_never_runs_in_the_reducer():
    async def scenario():
        assert await in_spare_time(partial(os.nice, 0), 60) == 19
        with pytest.raises(TimeoutError):
            await in_spare_time(partial(time.sleep, 600), 1)
        with pytest.raises(EOFError):  # and not the ValueError that it would raise here
            await in_spare_time(partial(int, "x"), 60)

    asyncio.run(scenario())
