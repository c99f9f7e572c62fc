"""Disks that are full, read-only, or have sectors that cannot be read."""

import asyncio
import errno
import fcntl
import mmap
import os
import pathlib

import pytest

from clippool.node.etcd import etcd_program
from clippool.protocol.reports.late import LateRows
from clippool.storage import log_writer
from clippool.storage.archive import DiskArchive
from clippool.storage.log import FileLog
from tests.seeded.archive import ArchiveDisk, MemoryArchive, MemoryFolder
from tests.storage.jobs import fill, job, key_of, reports_of
from tests.storage.test_log import durable, noise

PAGE = 4096


def error(number):
    return OSError(number, os.strerror(number))


def spoil_page(monkeypatch, path, page):
    def pread(descriptor, size, at):
        if (
            os.path.samefile(f"/proc/self/fd/{descriptor}", path)
            and at // PAGE <= page <= (at + size - 1) // PAGE
        ):
            raise error(errno.EIO)
        return real(descriptor, size, at)

    real = os.pread
    monkeypatch.setattr(os, "pread", pread)


async def write(folder, records):
    log = FileLog(folder, pytest.fail)
    log.use_latest_format()
    for record in records:
        log.append(record)
        await durable(log)


@pytest.mark.parametrize(("page", "is_whole"), [(0, False), (2, False), (100, True)])
def test_an_unreadable_page_of_the_log_is_damage_if_it_was_in_use(tmp_path, monkeypatch, page, is_whole):
    async def run():
        await write(tmp_path, written := [noise(3000, seed) for seed in range(10)])
        spoil_page(monkeypatch, max(tmp_path.glob("*.log")), page)
        records, intact = FileLog(tmp_path, pytest.fail).replay()
        records = list(map(bytes, records))
        assert intact == is_whole == (records == written) and len(records) >= 7

    asyncio.run(run())


def test_the_ledgers_version_is_read_past_an_unreadable_page(tmp_path, monkeypatch):
    (path := tmp_path / "member" / "snap" / "db").parent.mkdir(parents=True)
    path.write_bytes(bytes(3 * PAGE - 10) + b"clusterVersion3.5.0" + bytes(PAGE))
    spoil_page(monkeypatch, path, 1)
    monkeypatch.setattr(mmap, "mmap", lambda *_, **__: pytest.fail("a bad page of a mapping is SIGBUS"))
    assert etcd_program.ledger_version(tmp_path) == (3, 5)


def test_the_log_works_where_libc_must_imitate_fallocate(tmp_path, monkeypatch):
    def imitation(descriptor, at, size):
        flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
        if flags & os.O_DIRECT or flags & os.O_ACCMODE != os.O_RDWR:
            raise error(errno.EINVAL)
        real(descriptor, at, size)

    real = os.posix_fallocate
    monkeypatch.setattr(os, "posix_fallocate", imitation)
    asyncio.run(asyncio.wait_for(write(tmp_path, [b"one"]), 10))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("number", "why", "is_new"),
    [(errno.EROFS, "its disk to take writes", False), (errno.ENOSPC, "room on its disk", True)],
)
def test_a_disk_that_takes_no_write_opens_and_says_why(tmp_path, monkeypatch, number, why, is_new):
    def refuse(*_, **__):
        raise error(number)

    async def run():
        if not is_new:
            await write(tmp_path / "wal", [b"one"])
            await fill(archive := DiskArchive(tmp_path / "archive", pytest.fail), [0])
            archive.close()
        restarted, loop = asyncio.Event(), asyncio.get_running_loop()
        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", refuse)
            patch.setattr(pathlib.Path, "mkdir", refuse)
            log = FileLog(tmp_path / "wal", lambda _: loop.call_soon_threadsafe(restarted.set))
            archive = DiskArchive(tmp_path / "archive", pytest.fail)
            assert log.problem.startswith(why)
            assert list(map(bytes, log.replay()[0])) == [b"one"] * (not is_new)
            assert archive.lookup(key_of(0)) == (None if is_new else job(0)[1])
        await asyncio.wait_for(restarted.wait(), 30)
        archive.close()

    monkeypatch.setattr(log_writer, "RETRY_FULL_DISK_S", 0.01)
    asyncio.run(run())


class BadFirstPage(MemoryFolder):
    """The first page of the first segment can be neither read nor changed in part."""

    is_bad = False

    def read(self, name, offset=0, size=None):
        is_hit = self.is_bad and name == "00000000.data" and offset < PAGE
        return b"" if is_hit else super().read(name, offset, size)

    def write(self, name, offset, data, *, sync):
        if self.is_bad and name == "00000000.data" and offset < PAGE:
            raise error(errno.EIO)
        super().write(name, offset, data, sync=sync)


@pytest.mark.parametrize("kind", ["results", "counted", "late"])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_store_whose_first_page_is_unreadable_goes_on_in_another_file(kind, restarts):
    async def store(archive, number):
        await fill(archive, [number])
        await archive.put_late([LateRows.of(key_of(number), 2000 + number, reports_of(number, [9]))])

    async def run():
        disk = ArchiveDisk()
        disk.folders[kind] = BadFirstPage()
        await store(archive := MemoryArchive(disk), 0)
        disk.folders[kind].is_bad = True
        if restarts:
            archive = MemoryArchive(disk)
        else:
            with pytest.raises(OSError):
                await store(archive, 1)
        await store(archive, 1)
        assert await archive.counted(key_of(1)) == job(1)[2] and await archive.late(key_of(1))

    asyncio.run(run())


class Limited(MemoryFolder):
    limit = 2**40

    def replace(self, name, data):
        if sum(self.sizes().values()) + len(data) > self.limit:
            raise error(errno.ENOSPC)
        super().replace(name, data)

    def truncate(self, name, size):
        self.files[name] = self.synced[name] = self.files[name][:size]


@pytest.mark.parametrize("jobs", [10, 40])
def test_a_full_disk_deletes_its_expired_reports(jobs):
    async def run():
        disk = ArchiveDisk()
        disk.folders["counted"] = folder = Limited()
        await fill(archive := MemoryArchive(disk), range(jobs))
        folder.limit = sum(folder.sizes().values())
        await archive.expire(2000 + jobs)
        assert sum(folder.sizes().values()) < 400
        await fill(archive, [50])
        assert await MemoryArchive(disk).counted(key_of(50)) == job(50)[2]

    asyncio.run(run())


def test_under_steady_use_reports_leave_within_twice_the_time_that_they_are_kept():
    async def run():
        archive, keep = MemoryArchive(segment_records=1000), 20
        for now in range(100):
            await fill(archive, [now])
            await archive.expire(2000 + now - keep)
            assert now <= 2 * keep + 2 or archive.index("counted").get(key_of(now - 2 * keep - 2)) is None

    asyncio.run(run())
