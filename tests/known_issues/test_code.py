"""Open bugs of the version of a worker's code."""

import asyncio
from pathlib import Path

import pytest

from tests.known_issues.test_bounds import known
from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_versions import code_of, codes_around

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


@known("nothing tells a file that a command has made unasked from one that a deployment has added")
def test_a_restart_keeps_the_version_after_a_command_has_left_a_file_that_it_did_not_name(
    tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    Path("unpack.sh").write_text("touch left.py")
    assert len(set(asyncio.run(codes_around("os.system('sh unpack.sh')")))) == 1


@known("above the home folder, only packages are searched")
def test_a_project_above_the_home_folder_is_covered_whole(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path / "root"))
    first = asyncio.run(code_of())
    Path("helpers/by_name.py").touch()
    assert asyncio.run(code_of()) != first
