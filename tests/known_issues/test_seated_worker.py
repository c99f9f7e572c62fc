"""Open bugs of the worker of a cell."""

import asyncio
import os
import signal
from pathlib import Path

import psutil
import pytest

from tests.known_issues.test_bounds import known
from tests.worker.seated.rig import rig_of
from tests.worker.seated.test_neighbours import ANY, DECLARED

pytestmark = [pytest.mark.slow, pytest.mark.integration]


@pytest.fixture
def with_rig(tmp_path, monkeypatch):
    async def run(scenario, concurrency):
        async with rig_of(ANY, concurrency) as rig:
            return await scenario(rig)

    monkeypatch.chdir(tmp_path)
    return lambda scenario, concurrency=1: asyncio.run(run(scenario, concurrency))


@known(
    "a failure is kept back for only 2 s, and with no spare seat its process meets no more rollouts meanwhile"
)
def test_a_spoilt_process_with_no_spare_seat_earns_no_declared_score(with_rig):
    async def scenario(rig):
        rig.leader.seats, check = 1, "if kept: raise RuntimeError"
        return await rig.ended(rig.add(params="kept.append(1)") + rig.add(4, check, **DECLARED))

    assert with_rig(scenario).count("FAILED ERROR") <= 1


@known("a worker does not see what its rollouts' subprocesses take of the machine")
def test_a_neighbours_subprocesses_that_take_the_cores_earn_no_declared_score(with_rig):
    async def scenario(rig):
        pin = "os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])\n"
        spin = "busy = [subprocess.Popen('while :; do :; done', shell=True) for _ in range(8)]\n"
        await rig.started(rig.add(params=pin + spin + "await until('never')"))
        work = "end = time.thread_time() + 0.3\nwhile time.thread_time() < end: pass"
        return await rig.ended(rig.add(params=work, timeout_s=1))

    assert with_rig(scenario, 2) != ["FAILED TIMEOUT"]


@known("only the process that crashed knew of it")
def test_a_subprocess_in_a_session_of_its_own_ends_with_a_crash(with_rig):
    async def scenario(rig):
        start = "subprocess.Popen(['sleep', '60'], start_new_session=True)"
        await rig.ended(rig.add(params=f"print({start}.pid, file=open('pid', 'w'), flush=True); os.abort()"))
        await rig.ended(rig.add(params="pass"))

    with_rig(scenario)
    pid = int(Path("pid").read_text())
    if is_left := psutil.pid_exists(pid) and psutil.Process(pid).status() != "zombie":
        os.kill(pid, signal.SIGKILL)
    assert not is_left


@known("a failure that is kept back is told as still running, so it ages for up to 2 s after its end")
def test_a_draw_that_has_failed_stops_ageing(with_rig):
    async def scenario(rig):
        await rig.ended(rows := rig.add(3, "raise RuntimeError", **DECLARED))
        return max(row.age_s for row in rows)

    assert with_rig(scenario) < 0.5
