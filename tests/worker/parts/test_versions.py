"""A worker names the version of its code, and runs that version for as long as it lives."""

import os
from pathlib import Path

import pytest

from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

TASK = """
import grader

@clippool.rollout
def run(rollout):
    from helpers import late
    if rollout.params:
        os._exit(1)
    return grader.SCORE + late.SCORE
"""


def write(grader=1, late=10, unused=0):
    Path("helpers").mkdir(exist_ok=True)
    for name, score in ("grader", grader), ("helpers/late", late), ("unused", unused):
        Path(f"{name}.py").write_text(f"SCORE = {score}")


async def code_of(**scores):
    write(**scores)
    async with rig_of(TASK) as rig:
        await rig.until(lambda: rig.leader.hello)
        return rig.leader.hello.worker.code


async def test_the_fingerprint_covers_the_modules_that_the_task_imports_and_not_its_folder(monkeypatch):
    first = await code_of()
    assert len({first, await code_of(grader=2), await code_of(late=20)}) == 3
    Path("elsewhere").mkdir()
    monkeypatch.chdir("elsewhere")
    assert await code_of(unused=5) == first


async def test_neither_a_late_import_nor_a_new_process_loads_changed_code():
    write()
    async with rig_of(TASK, concurrency=1) as rig:
        await rig.until(lambda: rig.leader.hello)
        write(grader=2, late=20)
        os.utime("helpers/late.py", (1, 1))  # well before any rollout
        rows = rig.add() + rig.add(params="crash") + rig.add()
        assert await rig.ended(rows) == ["SCORED", "FAILED CRASHED", "SCORED"]
        assert rows[0].scores == rows[2].scores == (11,)


@pytest.mark.parametrize("is_left_over", [True, False])
async def test_a_module_that_rollouts_write_is_loaded_as_each_wrote_it(is_left_over):
    source = """
    import importlib, pathlib
    sys.dont_write_bytecode = True

    @clippool.rollout
    def run(rollout):
        pathlib.Path("solution.py").write_text(f"ANSWER = {rollout.shard}")
        importlib.invalidate_caches()
        import solution
        return importlib.reload(solution).ANSWER
    """
    if is_left_over:
        Path("solution.py").write_text("ANSWER = 99")
    async with rig_of(source, concurrency=1) as rig:
        await rig.ended(rows := rig.add(3))
        assert [row.scores for row in rows] == [(0,), (1,), (2,)]
