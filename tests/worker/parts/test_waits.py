"""A rollout is not charged for its wait for what others hold."""

from pathlib import Path

import pytest

from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY, PLAIN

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
