"""Files and folders that the file system will not open, list or measure."""

import asyncio
import errno
import os
from contextlib import contextmanager

import pytest

from clippool.storage.archive import DiskArchive
from clippool.storage.folder import DiskFolder
from clippool.storage.log import FileLog
from tests.storage.jobs import fill, job, key_of
from tests.storage.test_bad_disks import write


@contextmanager
def refusing(path, number, calls=("open", "stat", "listdir", "scandir", "unlink", "mkdir")):
    def guarded(real):
        def call(name, *rest, **options):
            if str(name).startswith(str(path)):
                raise OSError(number, os.strerror(number), str(name))
            return real(name, *rest, **options)

        return call

    with pytest.MonkeyPatch.context() as patch:
        for name in calls:
            patch.setattr(os, name, guarded(getattr(os, name)))
        yield


async def filled(folder):
    await fill(archive := DiskArchive(folder, pytest.fail), [0])
    archive.close()


@pytest.mark.parametrize("kind", ["results", "counted"])
def test_an_archive_goes_on_without_a_file_whose_inode_is_bad(tmp_path, kind):
    async def run():
        await filled(tmp_path)
        with refusing(tmp_path / kind / "00000000.data", errno.EBADMSG):
            for is_first in True, False:
                archive = DiskArchive(tmp_path, pytest.fail)
                assert archive.needs(kind, key_of(0)) == is_first
                assert archive.intact == (kind != "results" or not is_first)
                await archive.mark_intact()
                await fill(archive, [0])
                await archive.check_files()
                assert await archive.counted(key_of(0)) == job(0)[2]
                archive.close()

    asyncio.run(run())


@pytest.mark.parametrize("calls", [("open",), ("stat",), ("listdir", "scandir", "open")])
@pytest.mark.parametrize("path", ["", "results", "counted/00000000.data"])
def test_an_archive_that_cannot_be_read_says_so_and_is_left_as_it_was(tmp_path, path, calls):
    async def run():
        await filled(tmp_path)
        restarts = []
        with refusing(tmp_path / path, errno.EIO, calls):
            archive = DiskArchive(tmp_path, lambda: restarts.append(True))
            with pytest.raises(OSError):
                await archive.check_files()
            assert archive.problem == "its disk to take writes: Input/output error" and not restarts
        with pytest.raises(OSError):
            await archive.check_files()
        archive.close()
        assert restarts
        archive = DiskArchive(tmp_path, pytest.fail)
        assert archive.intact and await archive.counted(key_of(0)) == job(0)[2]
        archive.close()

    asyncio.run(run())


def test_a_log_that_cannot_be_listed_is_not_whole_and_says_so(tmp_path):
    async def run():
        await write(tmp_path, [b"one"])
        restarted, loop = asyncio.Event(), asyncio.get_running_loop()
        with refusing(tmp_path, errno.EIO):
            log = FileLog(tmp_path, lambda _: loop.call_soon_threadsafe(restarted.set))
            assert log.problem.startswith("its disk to take writes") and not log.replay()[1]
        await asyncio.wait_for(restarted.wait(), 30)
        assert list(map(bytes, FileLog(tmp_path, pytest.fail).replay()[0])) == [b"one"]

    asyncio.run(run())


def test_a_lack_of_descriptors_is_not_damage(tmp_path):
    (folder := DiskFolder(tmp_path)).replace("file", b"data")
    with refusing(tmp_path, errno.EMFILE), pytest.raises(OSError):
        folder.read("file")
    folder.replace("file", b"more")
    assert folder.read("file") == b"more"
