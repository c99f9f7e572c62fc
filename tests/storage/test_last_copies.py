"""A start neither trusts a disk that has lost something, nor distrusts one that was mended."""

import asyncio

import pytest

from clippool.model.spec import Spec, StoredSpec
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Accept, Decide
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.values import Entry, Search
from clippool.protocol.sync.replay import replay
from clippool.storage import blocks
from clippool.storage.log import FileLog
from clippool.storage.log_end import LogEnd
from clippool.storage.repair import Repair
from tests.seeded.archive import MemoryArchive
from tests.storage.jobs import fill, job, key_of, reports_of
from tests.storage.test_log import durable, noise


def open_log(folder):
    log = FileLog(folder, pytest.fail, LogEnd(folder))
    log.use_latest_format()
    return log


async def write(folder, *records):
    log = open_log(folder)
    for record in records:
        log.append(record)
        await durable(log)


def zero_last_sector(folder):
    path = max(folder.glob("*.log"))
    end = blocks.read_segment(int(path.stem), path.read_bytes()).end
    with path.open("r+b") as file:
        file.seek(end - blocks.SECTOR_BYTES)
        file.write(bytes(blocks.SECTOR_BYTES))


@pytest.mark.parametrize("size", [10, 2000])
def test_a_confirmed_last_block_that_is_zeroed_is_damage_and_an_unconfirmed_one_is_not(tmp_path, size):
    async def run():
        await write(tmp_path, b"first")
        before = (tmp_path / "end").read_bytes()
        await write(tmp_path, noise(size))
        assert open_log(tmp_path).replay()[1] and open_log(tmp_path).knows_its_end
        zero_last_sector(tmp_path)
        assert not open_log(tmp_path).replay()[1]
        (tmp_path / "end").write_bytes(before)
        assert open_log(tmp_path).replay()[1]
        (tmp_path / "end").write_bytes(bytes(len(before)))
        assert not open_log(tmp_path).knows_its_end

    asyncio.run(run())


def flip_last_byte(archive, kind):
    folder = archive.disk.folders[kind]
    folder.replace("00000000.data", folder.files["00000000.data"][:-1] + b"?")


@pytest.mark.parametrize("damaged", ["results", "counted"])
def test_a_replay_keeps_the_reports_that_the_archive_cannot_give(damaged):
    async def run():
        archive, (key, closed, reports) = MemoryArchive(), job(0)
        await fill(archive, [0], with_reports=damaged == "counted")
        flip_last_byte(archive, damaged)
        entry = Entry("j", StoredSpec.of(Spec(shards=5, deadline_s=1)), 0, 1)
        state = State(archive.lookup)
        state.facts_cache.get = lambda key: None  # the result is not a real one
        records = [Decide(key, 0, entry), Accept(1, key, 1, (1, 1, 0), closed, reports)]
        replay(state, records, 0, archive.can_read_counted)
        state.segment = 9
        assert key not in state.jobs and state.oldest_needed_segment() == 0
        state.take_up_mended()
        await archive.put([(key, closed, None)])
        state.take_up_mended()
        assert state.unarchived[key].reports == reports

    asyncio.run(run())


@pytest.mark.parametrize("harm", ["zeroed while it grows", "cut short", "deleted"])
def test_damage_that_was_mended_does_not_count_at_the_next_start(harm):
    async def run():
        archive, donor = MemoryArchive(segment_records=30), MemoryArchive()
        count = 20 if harm == "zeroed while it grows" else 40
        for one in archive, donor:
            await fill(one, range(count))
        folder, name = archive.disk.folders["results"], "00000000.data"
        if harm == "deleted":
            folder.remove(name)
        elif harm == "cut short":
            folder.truncate(name, 3000)
        else:
            folder.write(name, 1000, bytes(2000), sync=True)
        assert not MemoryArchive(archive.disk.copy()).intact
        async for _ in archive.scrub():
            pass
        answer = Repair(donor, None).answer
        assert not await Repair(archive, lambda _, body: answer(body)).copy_reports(lambda _: ["donor"], 0)
        opened = MemoryArchive(archive.disk)
        assert opened.intact
        assert [opened.lookup(key_of(n)) for n in range(count)] == [job(n)[1] for n in range(count)]

    asyncio.run(run())


def test_a_chain_of_late_reports_that_expiry_has_cut_is_not_damage():
    async def run():
        archive = MemoryArchive(segment_records=1)
        for shard in range(4):
            await archive.put_late([LateRows.of(key_of(0), 2000, reports_of(0, [shard]))])
        await archive.put_late([LateRows.of(key_of(n), 2000 + n, reports_of(n, [7])) for n in (0, 50)])
        await archive.expire(2001)
        async for _ in archive.scrub():
            pass
        assert await archive.late(key_of(0)) is None and not archive.doubts_late

    asyncio.run(run())


def test_a_search_finds_every_job_of_a_segment_whose_table_was_rebuilt_after_damage():
    async def run():
        await fill(archive := MemoryArchive(segment_records=30), range(40))
        folder = archive.disk.folders["results"]
        folder.remove("00000000.table")
        folder.write("00000000.data", 1000, bytes(2000), sync=True)
        archive = MemoryArchive(archive.disk, segment_records=30)
        async for _ in archive.scrub():
            pass
        await fill(archive, range(40))
        for number in range(40):
            found = await archive.search(Search(9, labels={"run": str(number)}))
            assert [one.key for one in found.jobs] == [key_of(number)]

    asyncio.run(run())
