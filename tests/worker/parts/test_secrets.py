"""A draw's trace has only its own output, and no rollout's command gets the worker's token."""

import os
import signal
from pathlib import Path

import pytest

from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY

pytestmark = pytest.mark.integration

FORKS = """
forks = concurrent.futures.ProcessPoolExecutor(1)

def say(text):
    print(text)

def crash_a_fork():
    if not (pid := os.fork()):
        os.abort()
    os.waitpid(pid, 0)
"""


@pytest.mark.parametrize(
    "tell",
    [
        "print('Fatal Python error: in the sandbox'); print('secret')",
        "os.write(2, b'Fatal Python error: Aborted\\nsecret\\n')",
        "print('x\\f[job j1, shard 0, rollout 0] secret')",
        "forks.submit(say, 'secret').result()",
        "exec(compile('crash_a_fork()', 'secret.py', 'exec'))",
    ],
    ids=["printed", "unlabelled", "another's label", "shared pool", "a fork's stack"],
)
async def test_the_trace_of_a_killed_process_has_nothing_of_another_jobs(tell):
    async with rig_of(ANY + FORKS) as rig:
        first = "forks.submit(int).result(); print('mine'); open('begun', 'w'); await until('never')"
        rows = rig.add(params=first)
        await rig.until(Path("begun").exists)
        rows += rig.add(params=f"{tell}; open('told', 'w'); await until('never')")
        await rig.until(lambda: Path("told").exists() and rows[1].started_at)
        os.kill(next(iter(rig.worker._children._children.values())).pid, signal.SIGKILL)
        assert await rig.ended(rows) == ["LOST CRASHED"] * 2
        assert "mine" in rows[0].trace and "secret" not in rows[0].trace


async def test_only_the_job_that_crashed_and_the_workers_log_get_the_stack(capfd):
    async with rig_of(ANY) as rig:
        rows = await rig.started(rig.add(params="await until('never')"))
        rows += rig.add(params="exec(compile('os.abort()', 'secret.py', 'exec'))")
        assert await rig.ended(rows) == ["LOST CRASHED", "FAILED CRASHED"]
        assert ["secret.py" in row.trace for row in rows] == [False, True]
    assert "secret.py" in capfd.readouterr().err


async def test_a_command_does_not_get_the_workers_token(monkeypatch):
    monkeypatch.setenv("CLIPPOOL_TOKEN", "secret")
    monkeypatch.setenv("TEAMS_KEY", "kept")
    async with rig_of(ANY) as rig:
        rows = rig.add(params="subprocess.run('env > env', shell=True, env=os.environ)")
        assert await rig.ended(rows) == ["SCORED"]
    assert "TEAMS_KEY=kept" in (told := Path("env").read_text()) and "=secret" not in told
