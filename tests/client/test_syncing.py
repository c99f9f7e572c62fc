"""A spooled call waits for its sync, also in a long loop that does nothing else."""

import os
import threading

import pytest

from clippool import AsyncClient, Undelivered
from tests.client.fake_node import TOKEN, on_fakes
from tests.client.test_reporter import report

pytestmark = pytest.mark.integration


@on_fakes(1)
async def test_each_report_of_a_long_loop_is_on_disk_when_its_call_returns(nodes, tmp_path, monkeypatch):
    def fsync(fd):
        if threading.current_thread() is caller and os.fstat(fd).st_ino == segment.stat().st_ino:
            synced.append(os.fstat(fd).st_size)
            clock[0] += 1

    nodes[0].hold, caller, synced, clock = True, threading.current_thread(), [], [0.0]
    client = AsyncClient(nodes[0].url, TOKEN)
    reporter = client.reporter(spool=tmp_path)
    [segment] = tmp_path.glob("*.spool")
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fsync)
        patch.setattr("time.monotonic", lambda: clock[0])  # only a sync takes any time
        for shard in range(15_000):
            report(reporter, shard)
            assert synced[-1] == segment.stat().st_size
    with pytest.raises(Undelivered):
        await client.close(0)
