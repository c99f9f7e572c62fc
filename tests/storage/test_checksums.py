"""A result whose header is lost still has its checksum, which proves a vote or rules it out."""

import asyncio

import pytest

from clippool.protocol.reports.values import Unreadable
from clippool.storage.segment import HEADER_BYTES, MARK_BYTES
from tests.seeded.archive import MemoryArchive
from tests.storage.jobs import job


@pytest.mark.parametrize("history", ["growing", "reopened", "full", "from an earlier release"])
def test_the_checksum_outlasts_the_header_and_a_restart(history):
    async def run():
        archive, (key, closed, _) = MemoryArchive(), job(1)
        await archive.put([job(1)])
        if history == "reopened":
            archive = MemoryArchive(archive.disk)
        elif history != "growing":
            archive._results.store.seal()
        if history == "from an earlier release":
            archive.disk.folders["results"].remove("00000000.checksums")
            async for _ in (archive := MemoryArchive(archive.disk)).scrub():
                pass
        archive.disk.folders["results"].write("00000000.data", MARK_BYTES, bytes(HEADER_BYTES), sync=True)
        for _ in range(2):
            with pytest.raises(Unreadable):
                archive.lookup(key)
            [remains] = await archive.remains_of([key])
            assert remains.are_of(closed) and not remains.resemble(closed)
            await archive.check_files()
            archive = MemoryArchive(archive.disk)

    asyncio.run(run())
