"""What a load sets for its own thread, where it cannot have the main one."""

import asyncio

import pytest

from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_affinities import SETTING

pytestmark = pytest.mark.integration


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it loads on another thread")
def test_a_loads_thread_local_settings_last_on_a_worker_of_several_tasks(tmp_path, monkeypatch):
    async def outcomes():
        async with rig_of(SETTING, tasks=("my_eval:run", "my_eval:plain")) as rig:
            return await rig.ended(rig.add(params=True, affinity="a"))

    monkeypatch.chdir(tmp_path)
    assert asyncio.run(outcomes()) == ["SCORED"]
