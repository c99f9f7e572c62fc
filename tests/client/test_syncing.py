"""A spooled call waits for its sync, unless it is in a long loop that would do little else."""

import os
import threading
from types import SimpleNamespace

import pytest

from clippool import AsyncClient, Undelivered
from clippool.client import syncing
from clippool.client.syncing import MAX_SYNCS_IN_A_ROW
from tests.client.fake_node import TOKEN, on_fakes, until
from tests.client.test_reporter import report


class Disk:
    """The caller's syncs take `sync_s` on a clock of their own. The background's wait for `free`."""

    def __init__(self, monkeypatch, folder, sync_s=0.01):
        self.now, self.waits, self.synced_bytes, self.free = 0.0, 0, 0, threading.Event()
        self._folder, self._sync_s, self._caller = folder, sync_s, threading.current_thread()
        monkeypatch.setattr(syncing, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(os, "fsync", self._fsync)

    def _fsync(self, fd):
        if (status := os.fstat(fd)).st_ino == self._folder.stat().st_ino:
            return
        if threading.current_thread() is self._caller:
            self.now += self._sync_s
            self.waits += 1
        else:
            self.free.wait(60)
        self.synced_bytes = max(self.synced_bytes, status.st_size)

    def has_all(self):
        return self.synced_bytes == next(self._folder.glob("*.spool")).stat().st_size


async def in_a_loop(node, folder, disk, count, work_s, then):
    node.hold = True
    client = AsyncClient(node.url, TOKEN)
    reporter = client.reporter(spool=folder)
    try:
        for shard in range(count):
            disk.now += work_s
            report(reporter, shard)
        await then(reporter)
    finally:
        disk.free.set()
        with pytest.raises(Undelivered):
            await client.close(0)


@pytest.mark.parametrize("sync_s", [2**-10, 2**-4])
@pytest.mark.parametrize(("count", "work"), [(MAX_SYNCS_IN_A_ROW, 0), (3 * MAX_SYNCS_IN_A_ROW, 1)])
@on_fakes(1)
async def test_each_call_of_ordinary_use_waits_on_any_disk(nodes, tmp_path, monkeypatch, sync_s, count, work):
    async def check(_):
        assert disk.waits == count and disk.has_all()

    disk = Disk(monkeypatch, tmp_path, sync_s)
    await in_a_loop(nodes[0], tmp_path, disk, count, work * sync_s, check)


@pytest.mark.parametrize("ending", ["nothing", "a flush", "a pause and a report"])
@on_fakes(1)
async def test_a_long_loop_is_synced_behind(nodes, tmp_path, monkeypatch, ending):
    async def check(reporter):
        assert disk.waits == MAX_SYNCS_IN_A_ROW
        if ending == "nothing":
            disk.free.set()
            await until(disk.has_all)
        elif ending == "a flush":
            with pytest.raises(Undelivered):
                await reporter.flush(0)
        else:
            disk.now += 0.02
            report(reporter, 0)
        assert disk.has_all()

    disk = Disk(monkeypatch, tmp_path)
    await in_a_loop(nodes[0], tmp_path, disk, 2 * MAX_SYNCS_IN_A_ROW, 0, check)
