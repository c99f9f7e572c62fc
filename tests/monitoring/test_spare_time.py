"""The process that ranks and compares for the dashboard."""

import asyncio
import os
import subprocess
import sys
import time
from functools import partial

import pytest

from clippool.model.errors import Overloaded
from clippool.server import offload
from clippool.server.offload import in_spare_time

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def test_spare_work_yields_ends_at_its_limit_and_never_runs_in_the_reducer(monkeypatch):
    monkeypatch.setattr(offload, "_wait_for_a_core_s", lambda _: 0)  # other tests may keep the cores busy

    async def scenario():
        assert await in_spare_time(partial(os.nice, 0), 60) == 19
        with pytest.raises(TimeoutError):
            await in_spare_time(partial(time.sleep, 600), 1)
        with pytest.raises(EOFError):  # and not the ValueError that it would raise here
            await in_spare_time(partial(int, "x"), 60)

    asyncio.run(scenario())


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="the kernel does not count waits")
def test_work_that_got_no_core_is_not_called_too_large():
    pin = f"import os; os.sched_setaffinity(0, [{min(os.sched_getaffinity(0))}])"
    spin = "\nwhile True: pass"
    with subprocess.Popen([sys.executable, "-uc", f"{pin}; print(){spin}"], stdout=subprocess.PIPE) as busy:
        try:
            busy.stdout.readline()
            with pytest.raises(Overloaded, match="needs an idle core"):
                offload._in_child(partial(exec, pin + spin), offload.NICEST, 2)
        finally:
            busy.kill()


def test_work_that_gets_no_idle_core_begins_again_at_an_ordinary_priority(monkeypatch):
    monkeypatch.setattr(offload, "_wait_for_a_core_s", lambda _: time.monotonic())
    work = "import os, time; time.sleep(600 * (os.sched_getscheduler(0) == os.SCHED_IDLE))"

    async def scenario():
        assert await in_spare_time(partial(exec, work), 30) is None

    asyncio.run(scenario())
