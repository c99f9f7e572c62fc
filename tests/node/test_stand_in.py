"""`remove` waits for the node that takes a dead one's place."""

import pytest

from clippool.node.local import LocalCluster
from tests.node.harness import PATIENCE_S, cli, eventually
from tests.node.test_operations import connect, served, start_jobs

pytestmark = pytest.mark.integration

HOLD_COPIES = """
import asyncio, pathlib
from clippool.storage.archive import Archive

async def absorb(archive, kind, items, *more, real=Archive.absorb, folder=pathlib.Path(__file__).parent):
    while kind == "counted" and items and not (folder / "released").exists():
        (folder / "held").touch()
        await asyncio.sleep(0.05)
    await real(archive, kind, items, *more)

Archive.absorb = absorb
"""


def test_removing_a_dead_node_waits_until_its_stand_in_has_the_copies(tmp_path):
    def prefix(name):
        return ["env", f"PYTHONPATH={tmp_path}"] if name == "n4" else []

    (tmp_path / "sitecustomize.py").write_text(HOLD_COPIES)
    with LocalCluster(tmp_path / "own", reducers=1, prefix=prefix) as own:
        closed = start_jobs(own)
        own.wipe("n3")
        cli("cluster", "add", own.dir)
        own.start("n4")
        cli("cluster", "drain", own.dir, "n3", "--timeout", 0, code=1)
        eventually((tmp_path / "held").exists)
        assert "to move off n3" in cli("cluster", "remove", own.dir, "n3", "--timeout", 8, code=1).stderr
        (tmp_path / "released").touch()
        cli("cluster", "remove", own.dir, "n3", "--timeout", PATIENCE_S)
        own.kill("n1", "n2")
        with connect(own, "n4") as client:
            assert {job: served(client, job) for job in closed} == closed
