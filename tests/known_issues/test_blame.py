"""An open bug in whose a cost is."""

import asyncio
from pathlib import Path

import pytest

from tests.known_issues.test_bounds import known
from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY


@pytest.mark.integration
@known("a bare thread has no rollout's context")
def test_a_bare_thread_spends_for_its_job_while_another_runs(tmp_path, monkeypatch):
    async def scenario():
        async with rig_of(ANY) as rig:
            other = await rig.started(rig.add(params="await until('go')"))
            body = "(one := threading.Timer(0, clippool.spend, [], {'calls': 1})).start(); one.join()"
            await rig.ended(rig.add(params=body))
            Path("go").touch()
            await rig.ended(other)
            return rig.leader.spent

    monkeypatch.chdir(tmp_path)
    assert asyncio.run(scenario()) == {2: {"calls": 1}}
