"""A worker names the version of its code, and runs that version for as long as it lives."""

import hashlib
import os
import shutil
import subprocess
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


async def test_the_fingerprint_covers_the_projects_files_wherever_its_folder_is(monkeypatch):
    Path("first").mkdir()
    monkeypatch.chdir("first")
    first, other = await code_of(), await code_of(unused=5)
    assert len({first, other, await code_of(grader=2), await code_of(late=20)}) == 4
    assert first.partition("+")[0] == other.partition("+")[0]
    for name in "../second/.hidden", "../second/env":
        Path(name).mkdir(parents=True)
        Path(name, "module.py").touch()
    Path("../second/env/pyvenv.cfg").touch()
    monkeypatch.chdir("../second")
    assert await code_of() == first


async def test_its_first_part_is_the_fingerprint_of_release_0_16():
    code, digest = await code_of(), hashlib.blake2b(digest_size=6)
    for name in "grader", "helpers.late", "my_eval":
        source = Path(name.replace(".", "/") + ".py").read_bytes()
        digest.update(f"{name} {len(source)} ".encode() + source)
    assert code.partition("+")[0] == digest.hexdigest()


async def test_what_git_ignores_is_no_part_of_the_version():
    subprocess.run(["git", "init", "-q"], check=True)
    Path(".gitignore").write_text("scratch/\nlocal.py\n")
    first = await code_of()
    Path("scratch").mkdir()
    for name in "scratch/try.py", "local.py":
        Path(name).touch()
    assert await code_of() == first


LOADS = {
    "by name": "importlib.import_module('helpers.' + 'late').SCORE",
    "by path": "by_path('helpers/late.py').SCORE",
    "by runpy": "runpy.run_path('helpers/late.py')['SCORE']",
}
LOADING = """
import importlib.util, pathlib, runpy, shutil, subprocess, time

def by_path(path):
    spec = importlib.util.spec_from_file_location("module", path)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module

@clippool.rollout
def run(rollout):
    {}
    return {}
"""
AWAITS_A_PULL = """pathlib.Path("began").touch()
    while not os.path.exists("pulled"):
        time.sleep(0.01)"""


@pytest.mark.parametrize("way", [*LOADS, "after a command"])
@pytest.mark.parametrize("is_removed", [False, True])
async def test_a_pull_during_a_rollout_changes_no_code_however_it_is_loaded(way, is_removed):
    write()
    command = "; subprocess.run(['true'])" * (way not in LOADS)
    async with rig_of(LOADING.format(AWAITS_A_PULL + command, LOADS.get(way, LOADS["by name"]))) as rig:
        rows = rig.add()
        await rig.until(Path("began").exists)
        shutil.rmtree("helpers") if is_removed else write(late=20)
        Path("pulled").touch()
        assert await rig.ended(rows) == ["SCORED"] and rows[0].scores == (10,)


async def test_a_new_process_loads_the_modules_that_a_pull_has_moved():
    write()
    async with rig_of(TASK, concurrency=1) as rig:
        await rig.until(lambda: rig.leader.hello)
        shutil.rmtree("helpers")
        os.renames("grader.py", "grader/__init__.py")
        Path("grader/__init__.py").write_text("SCORE = 2")
        os.remove("my_eval.py")
        rows = rig.add(params="crash") + rig.add()
        assert await rig.ended(rows) == ["FAILED CRASHED", "SCORED"] and rows[1].scores == (11,)


@pytest.mark.parametrize(
    "copy", ["shutil.copy2(answer, 'solution.py')", "subprocess.run(['cp', '-p', answer, 'solution.py'])"]
)
async def test_an_answer_that_is_copied_over_a_leftover_is_graded_though_its_time_is_old(copy):
    Path("solution.py").write_text("ANSWER = 99")
    for shard in range(2):
        Path(f"{shard}.txt").write_text(f"ANSWER = {shard}")
        os.utime(f"{shard}.txt", (1, 1))
    lines = f"answer = f'{{rollout.shard}}.txt'; {copy}; sys.modules.pop('solution', 0); import solution"
    async with rig_of(LOADING.format(lines, "solution.ANSWER"), concurrency=1) as rig:
        await rig.ended(rows := rig.add(2))
        assert [row.scores for row in rows] == [(0,), (1,)]


async def test_what_rollouts_have_written_does_not_change_the_next_workers_version():
    lines = """os.makedirs(folder := f"runs/{rollout.shard}")
    subprocess.run(["sh", "-c", "touch a.p$0", "y"], cwd=folder)
    subprocess.run(f"touch try{rollout.shard}.py", shell=True)
    pathlib.Path("solution.py").write_text(f"ANSWER = {rollout.shard}")
    import solution"""
    codes = []
    for _ in range(2):
        async with rig_of(LOADING.format(lines, 1), concurrency=1) as rig:
            await rig.until(lambda rig=rig: rig.leader.hello)
            codes.append(rig.leader.hello.worker.code)
            await rig.ended(rig.add(2))
    assert len(list(Path().rglob("*.py"))) == 6 and codes[0] == codes[1]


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


async def codes_around(lines):
    """Of a worker that runs these, and of the next one in its folder."""
    codes = []
    for _ in range(2):
        async with rig_of(LOADING.format(lines, 1), concurrency=1) as rig:
            assert await rig.ended(rig.add(2)) == ["SCORED"] * 2
            codes.append(rig.leader.hello.worker.code)
    return codes


WRITES_OVER = "pathlib.Path('solution.py').write_text(f'ANSWER = {rollout.shard}')"


@pytest.mark.parametrize(
    "lines",
    [
        WRITES_OVER,
        WRITES_OVER + "; import solution",
        "subprocess.run(['cp', '-r', 'helpers', f'work/copy {rollout.shard}'])",
        "os.system(f'mkdir -p new/{rollout.shard} && cp helpers/* new/{rollout.shard}'); os.system('true')",
    ],
)
async def test_a_restart_keeps_the_version_after_rollouts_write_over_a_file_or_copy_a_folder(lines):
    write()
    Path("work").mkdir()
    Path("solution.py").write_text("import helpers.late")
    assert len(set(await codes_around(lines))) == 1


async def test_a_folder_that_a_command_only_named_is_in_the_version_once_you_add_it():
    [first, _] = await codes_around(lines := "subprocess.run(['echo', 'helpers'])")
    Path("helpers").mkdir()
    Path("helpers/late.py").touch()
    assert first not in await codes_around(lines)


async def test_a_file_that_rollouts_once_wrote_over_counts_as_it_is_if_the_task_loads_it():
    Path("solution.py").write_text("ANSWER = 99")
    await codes_around(WRITES_OVER)
    codes = set()
    for answer in 5, 6:
        Path("solution.py").write_text(f"ANSWER = {answer}")
        async with rig_of("import solution" + LOADING.format("pass", "solution.ANSWER")) as rig:
            await rig.ended(rows := rig.add())
            assert rows[0].scores == (answer,)
            codes.add(rig.leader.hello.worker.code)
    assert len(codes) == 2


@pytest.mark.parametrize("has_stub", [True, False])
async def test_a_new_process_is_taken_after_rollouts_have_written_a_module(has_stub):
    if has_stub:
        Path("solution.py").write_text("ANSWER = 99")
    lines = WRITES_OVER + "; import solution; rollout.params and os._exit(1)"
    for _ in range(2):
        async with rig_of(LOADING.format(lines, "solution.ANSWER"), concurrency=1) as rig:
            rows = rig.add(params="crash") + rig.add()
            assert await rig.ended(rows) == ["FAILED CRASHED", "SCORED"] and rows[1].scores != (99,)


async def test_a_project_in_the_home_folder_is_covered_whole(monkeypatch):
    monkeypatch.setenv("HOME", os.getcwd())
    first = await code_of()
    Path("helpers/by_name.py").touch()
    assert await code_of() != first
