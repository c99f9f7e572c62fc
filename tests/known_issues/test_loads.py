"""What a load or a rollout leaves behind, where that lasts too long or not long enough."""

import asyncio

import psutil
import pytest

from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_affinities import SETTING
from tests.worker.parts.test_neighbours import ANY

pytestmark = pytest.mark.integration


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it loads on another thread")
def test_a_loads_thread_local_settings_last_on_a_worker_of_several_tasks(tmp_path, monkeypatch):
    async def outcomes():
        async with rig_of(SETTING, tasks=("my_eval:run", "my_eval:plain")) as rig:
            return await rig.ended(rig.add(params=True, affinity="a"))

    monkeypatch.chdir(tmp_path)
    assert asyncio.run(outcomes()) == ["SCORED"]


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux lets a process inherit orphans")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a daemon that is spared has no keeper")
def test_a_daemon_that_has_outlived_a_crash_ends_with_the_next_switch(tmp_path, monkeypatch):
    starts = (
        "setsid -f sh -c 'echo $$ > new; mv new pid; exec sleep 99'; until [ -e pid ]; do sleep 0.01; done"
    )

    async def outlives():
        async with rig_of(ANY) as rig:
            for body, affinity in (f"os.system({starts!r}); os.abort()", "a"), ("", "a"), ("", "b"):
                await rig.ended(rig.add(params=body, affinity=affinity))
            if is_alive := psutil.pid_exists(pid := int((tmp_path / "pid").read_text())):
                psutil.Process(pid).kill()
            return is_alive

    monkeypatch.chdir(tmp_path)
    assert not asyncio.run(outlives())
