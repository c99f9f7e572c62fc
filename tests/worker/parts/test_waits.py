"""A rollout is not charged for its wait for what others hold."""

from pathlib import Path

import pytest

from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY, PIN, PLAIN, SPIN, needs_linux

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("call", ["apply(wait, ['never'])", "map(wait, ['never'] * 2, 1)"])
async def test_waiting_for_a_multiprocessing_pool_earns_no_declared_score(call):
    async with rig_of(ANY + "import multiprocessing\nold = multiprocessing.Pool(1)", tasks=PLAIN) as rig:
        hung = rig.add(
            params=f"old.apply_async(os.mkdir, ['begun']); old.{call}", timeout_s=0.5, cleanup_s=0.2
        )
        await rig.until(Path("begun").exists)
        rows = rig.add(params="old.apply(int)", timeout_s=0.5, cleanup_s=0.2)
        assert await rig.ended(hung + rows) == ["FAILED TIMEOUT", "LOST TIMEOUT"]


@needs_linux
async def test_the_waits_of_many_short_commands_for_a_core_earn_no_declared_score():
    command = "['sh', '-c', 'i=0; while [ $i -lt 20000 ]; do i=$((i + 1)); done']"
    async with rig_of(ANY + PIN, 2, tasks=PLAIN) as rig:
        rig.add(params=f"{SPIN}open('busy', 'w'); wait('never')")
        await rig.until(Path("busy").exists)
        work = f"end = time.time() + 7\nwhile time.time() < end: subprocess.run({command})"
        assert await rig.ended(rig.add(params=work, timeout_s=4)) == ["SCORED"]
