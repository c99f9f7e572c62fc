"""An open bug of a pull under a running worker."""

import asyncio
from pathlib import Path

import pytest

from tests.known_issues.test_bounds import known
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

TASK = """
import subprocess

@clippool.rollout
def run(rollout):
    return int(subprocess.check_output([sys.executable, "grader.py"]))
"""


@known("a subprocess reads the disk, and not the worker's copy of the code")
def test_a_pull_does_not_change_a_script_that_rollouts_run(tmp_path, monkeypatch):
    async def scores():
        async with rig_of(TASK) as rig:
            await rig.until(lambda: rig.leader.hello)
            Path("grader.py").write_text("print(1)")
            await rig.ended(rows := rig.add())
            return rows[0].scores

    monkeypatch.chdir(tmp_path)
    Path("grader.py").write_text("print(0)")
    assert asyncio.run(scores()) != (1,)
