"""A rollout is not to blame for a subprocess that something else kills, as the kernel may for a neighbour."""

import os
import signal
from pathlib import Path

import pytest

from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY, DECLARED, PLAIN

pytestmark = pytest.mark.integration

SCRIPT = "'echo $$ > new; mv new pid; exec sleep 60'"
COMMAND = f"{SCRIPT}, shell=True"
WAITS_FOR_IT = f"subprocess.run({COMMAND}, check=True)"
ONLY_CALLS_IT = f"""server = subprocess.Popen({COMMAND})
os.waitid(os.P_PID, server.pid, os.WEXITED | os.WNOWAIT)
raise ConnectionError"""
IN_A_POOL = """with concurrent.futures.ProcessPoolExecutor(1) as pool:
    pool.submit(os.system, 'echo $PPID > new; mv new pid').result(); pool.submit(time.sleep, 60).result()"""
UNDER_A_LIMIT = f"subprocess.run(['timeout', '-sKILL', '1m', 'sh', '-c', {SCRIPT}], check=True)"


@pytest.mark.parametrize(
    "body",
    [WAITS_FOR_IT, ONLY_CALLS_IT, IN_A_POOL, UNDER_A_LIMIT],
    ids=["command", "server", "pool", "timeout"],
)
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGUSR2])
async def test_its_error_earns_no_declared_score(body, number):
    async with rig_of(ANY, 2, tasks=PLAIN) as rig:
        rows = rig.add(params=body, **DECLARED)
        await rig.until(Path("pid").exists)
        os.kill(int(Path("pid").read_text()), number)
        assert await rig.ended(rows) == ["LOST ERROR"]


@pytest.mark.parametrize(
    "call",
    [
        "['sleep', '60'], timeout=0.01",
        "['timeout', '-s', 'KILL', '0.01', 'sleep', '60']",
        "'timeout --signal=KILL .01s sleep 60', shell=True",
    ],
)
async def test_the_error_of_one_that_kills_its_own_is_its_own(call):
    async with rig_of(ANY, 2, tasks=PLAIN) as rig:
        rows = rig.add(params=f"subprocess.run({call}, check=True)", **DECLARED)
        assert await rig.ended(rows) == ["FAILED ERROR"]


@pytest.mark.parametrize("kill", ["tests.kill()", "os.killpg(tests.pid, signal.SIGUSR1)"])
async def test_so_is_that_of_one_whose_timer_kills_it(kill):
    async with rig_of(ANY, 2, tasks=PLAIN) as rig:
        body = f"tests = subprocess.Popen(['sleep', '60']); threading.Timer(0, lambda: {kill}).start()"
        assert await rig.ended(rig.add(params=body + "; tests.wait(); 1 / 0", **DECLARED)) == ["FAILED ERROR"]


async def test_a_command_that_kills_itself_looks_like_one_that_is_killed_and_so_is_in_doubt():
    async with rig_of(ANY, 2, tasks=PLAIN) as rig:
        rows = rig.add(params="subprocess.run('kill -KILL 0', shell=True, check=True)", **DECLARED)
        assert await rig.ended(rows) == ["LOST ERROR"] and rows[0].trace.startswith("in doubt, since")
