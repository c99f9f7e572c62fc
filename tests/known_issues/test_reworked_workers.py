"""Open bugs of a worker's version, keeper, stops and trials. See journal/6940 to 6947."""

import asyncio
import os
import signal
from functools import wraps
from itertools import cycle
from pathlib import Path

import psutil
import pytest

from clippool.model.causes import Cause
from clippool.wire.fleet import Happened
from clippool.worker import uplink
from clippool.worker.messages import Ended
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import losses_of
from tests.scheduler.test_spoilt_processes import run
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

ANY = """
import importlib

@clippool.rollout
def run(rollout):
    exec(rollout.params, globals())
    return 1

def grade():
    import solution
"""


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def in_a_loop(test):
    @wraps(test)
    def plain(**fixtures):
        asyncio.run(test(**fixtures))

    return plain


async def version_before(body="pass"):
    async with rig_of(ANY, 1) as rig:
        await rig.ended(rig.add(params=body))
        return rig.leader.hello.worker.code


@known("a file of the version leaves the next process's fingerprint once a rollout has written it")
@in_a_loop
async def test_a_new_process_loads_after_a_rollout_has_overwritten_a_module():
    Path("solution.py").write_text("# a stub")
    async with rig_of(ANY, 1) as rig:
        await rig.ended(rig.add(params="open('solution.py', 'w').close(); os.kill(os.getpid(), 9)"))
        [row] = rig.add(params="pass")
        await rig.until(lambda: row.kind or 3 in rig.worker._children._children)  # the second was refused
        assert row.kind


@known("a command's files are not listed as outputs, and an overwritten file leaves the version")
@pytest.mark.parametrize("body", ["os.system('cp -r .repo work')", "open('answer.py', 'w').close()"])
@in_a_loop
async def test_a_restart_with_no_edit_keeps_the_version(body):
    Path(".repo").mkdir()
    for name in ".repo/calc.py", "answer.py":
        Path(name).write_text("# a stub")
    assert await version_before(body) == await version_before()


@known("in a home folder, only packages are searched")
@in_a_loop
async def test_a_grader_below_the_home_folder_is_in_the_version(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    Path("graders").mkdir()
    Path("graders/exact.py").write_text("SCORE = 0")
    first = await version_before()
    Path("graders/exact.py").write_text("SCORE = 1")
    assert await version_before() != first


SHARES_A_DAEMON = """
@clippool.rollout
def run(rollout):
    if rollout.params == "starts it":
        daemon = subprocess.check_output("sleep 90 >/dev/null & echo $!", shell=True, start_new_session=True)
        open("new", "w").write(f"{os.getpid()} {int(daemon)}")
        os.rename("new", "pids")
    while not os.path.exists("go"):
        time.sleep(0.01)
    os.kill(int(open("pids").read().split()[1]), 0)
    return 1
"""


@known("a keeper kills a daemon that other processes' rollouts use, and their errors count as their own")
@in_a_loop
async def test_one_processs_crash_earns_anothers_rollout_no_declared_score():
    async with rig_of(SHARES_A_DAEMON, 1, processes=2) as rig:
        crashes = await rig.started(rig.add(params="starts it"))
        rows = await rig.started(rig.add(on_error={"": 0}))
        await rig.until(Path("pids").exists)
        process, daemon = map(int, Path("pids").read_text().split())
        os.kill(process, signal.SIGKILL)
        await rig.ended(crashes)
        Path("go").touch()
        ends = await rig.ended(rows)
        if psutil.pid_exists(daemon):
            os.kill(daemon, signal.SIGKILL)
        assert ends != ["FAILED ERROR"]


@known("no line below an import is safe for an interrupt")
@in_a_loop
async def test_a_thread_that_loops_in_an_import_is_stopped():
    Path("solution.py").write_text("import time\nwhile True:\n    time.sleep(0.01)")
    async with rig_of(ANY, 2) as rig:
        body = "try:\n    grade()\nfinally:\n    open('cleaned', 'w').close()"
        await rig.ended(rig.add(params=body, timeout_s=0.5, cleanup_s=3))
        assert Path("cleaned").exists()


@known("once one kind of error has retired a process, the other kinds' suspects get no trial")
def test_own_errors_of_three_kinds_at_a_jobs_end_are_not_lost():
    errors = cycle(Ended(0, 0, Happened.FAILED, [], Cause.ERROR, kind, kind) for kind in "ABC")
    _, job = run(lambda *_: (next(errors), 1), slots=64, shards=40)
    assert not losses_of(job)


@known("0.16's leaders ignore the request for a trial, and with no trial a run of failures is lost")
def test_own_errors_are_not_lost_under_a_leader_that_gives_no_trials(monkeypatch):
    pack = uplink._pack_event
    monkeypatch.setattr(
        uplink, "_pack_event", lambda seat, length_s, _, *rest: pack(seat, length_s, 0, *rest)
    )
    error = Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "A", "A")
    outcomes = cycle([(error, 4), (1.0, 1)])
    _, job = run(lambda *_: next(outcomes))
    assert not losses_of(job)
