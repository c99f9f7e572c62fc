"""Clusters whose data an earlier release wrote, from the fixtures."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import tarfile
from pathlib import Path

from clippool.ledger import admin
from clippool.ledger.store import MEMBERSHIP_KEY, Txn
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster


def on_ledger(cluster, work):
    async def run():
        async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
            ledger.give_up_after_s = 60
            await ledger.read([])
            return await work(ledger)

    return asyncio.run(run())


def ledger_keys(cluster):
    return [stored.key for stored in on_ledger(cluster, lambda ledger: ledger.scan(b"\0", b"\xff"))]


def unpack(fixture, folder):
    with tarfile.open(Path(__file__).parent.parent / "fixtures" / fixture) as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)  # Debian 12's Python has none
        packed.extractall(folder)


@contextlib.contextmanager
def from_fixture(folder, fixture):
    """Stopped, with the fixture's keys in its ledger, and the fixture's files for its reducers."""
    with LocalCluster(folder, reducers=2, tuning=Tuning(keep_reports_s=1e10)) as cluster:
        for pid in [pid for name in cluster.names for pid in cluster.reducer_pids(name)]:
            os.kill(pid, signal.SIGSTOP)
        for reducer in cluster.dir.glob("data/*/reducer-*"):
            shutil.rmtree(reducer)
        unpack(fixture, cluster.dir)
        stored = json.loads((cluster.dir / "ledger.json").read_text())
        puts = {key.encode(): bytes.fromhex(value) for key, value in stored.items()}
        new_keys = [key for key in ledger_keys(cluster) if key != MEMBERSHIP_KEY and key not in puts]
        on_ledger(cluster, lambda ledger: ledger.commit(Txn({b"reducer/n1/0": 0}, puts, new_keys)))
        cluster.kill(*cluster.names)
        yield cluster
    shutil.rmtree(cluster.dir / "data")
