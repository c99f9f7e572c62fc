"""A rollout is not to blame for a subprocess that something else kills, as the kernel may for a neighbour."""

import os
import signal
from pathlib import Path

import pytest

from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY, DECLARED, PLAIN

pytestmark = pytest.mark.integration

COMMAND = "'echo $$ > new; mv new pid; exec sleep 60', shell=True"
WAITS_FOR_IT = f"subprocess.run({COMMAND}, check=True)"
ONLY_CALLS_IT = f"""server = subprocess.Popen({COMMAND})
os.waitid(os.P_PID, server.pid, os.WEXITED | os.WNOWAIT)
raise ConnectionError"""


@pytest.mark.parametrize("body", [WAITS_FOR_IT, ONLY_CALLS_IT], ids=["command", "server"])
async def test_its_error_earns_no_declared_score(body):
    async with rig_of(ANY, 2, tasks=PLAIN) as rig:
        rows = rig.add(params=body, **DECLARED)
        await rig.until(Path("pid").exists)
        os.kill(int(Path("pid").read_text()), signal.SIGKILL)
        assert await rig.ended(rows) == ["LOST ERROR"]


async def test_the_error_of_one_that_kills_its_own_is_its_own():
    async with rig_of(ANY, 2, tasks=PLAIN) as rig:
        rows = rig.add(params="subprocess.run(['sleep', '60'], timeout=0.01)", **DECLARED)
        assert await rig.ended(rows) == ["FAILED ERROR"]
