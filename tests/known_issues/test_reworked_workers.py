"""Open bugs of a worker's keeper and trials. See journal/6943 and 6947."""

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


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def in_a_loop(test):
    @wraps(test)
    def plain(**fixtures):
        asyncio.run(test(**fixtures))

    return plain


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
