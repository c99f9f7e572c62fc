"""Pages that are lost from an archive are rebuilt with no other replica."""

import asyncio
import contextlib
import random
import shutil

import pytest

from clippool.protocol.reports.late import LateRows
from clippool.simulate.chaos import damage
from clippool.storage.archive import DiskArchive
from clippool.storage.folder import DiskFolder
from clippool.storage.parity import COPY_BYTES, ROW_BYTES, STRIPE_BYTES
from clippool.storage.segment import Record
from clippool.storage.store import SegmentStore
from tests.storage.jobs import fill, job, key_of, reports_of

JOBS, LOST_BYTES = range(300), 16_384


def overwrite(path, at, data):
    with path.open("r+b") as file:
        file.seek(at)
        file.write(data[: path.stat().st_size - at])


def opened(folder, **sizes):
    return contextlib.closing(DiskArchive(folder, pytest.fail, **sizes))


async def fill_all(archive):
    await fill(archive, JOBS)
    await archive.put_late([LateRows.of(key_of(n), 2000 + n, reports_of(n, [9])) for n in JOBS])


async def has_all(archive):
    for number in JOBS:
        key, closed, reports = job(number)
        assert archive.lookup(key) == closed and await archive.counted(key) == reports
        assert (await archive.late(key)).rows == reports_of(number, [9]).rows
    assert archive.intact and not archive.doubts_late


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["results", "counted", "late"])
@pytest.mark.parametrize("share", [0, 0.5, 0.99])
@pytest.mark.parametrize("state", ["running", "stopped", "sealed"])
def test_a_page_that_is_lost_takes_no_job(tmp_path, kind, share, state):
    def lose():
        for path in tmp_path / kind / "00000000.data", tmp_path / "parity" / kind / "00000000.data":
            damage.zero_page(path, float(share))

    async def run():
        with opened(tmp_path, segment_records=200 if state == "sealed" else 1000) as archive:
            await fill_all(archive)
            lose()
            if state == "running":
                await has_all(archive)
        with opened(tmp_path) as archive:
            await has_all(archive)

    asyncio.run(run())


@pytest.mark.slow
def test_the_scrub_gives_parity_to_an_earlier_releases_segments(tmp_path):
    async def run():
        with opened(tmp_path, segment_records=200) as archive:
            await fill_all(archive)
        shutil.rmtree(tmp_path / "parity")
        with opened(tmp_path) as archive:
            async for _ in archive.scrub():
                pass
        for path in tmp_path.glob("*/*.data"):
            damage.zero_page(path, 0.5)
        with opened(tmp_path) as archive:
            await has_all(archive)

    asyncio.run(run())


def store_in(folder):
    return SegmentStore(DiskFolder(folder / "store"), parity_folder=DiskFolder(folder / "parity"))


def append(store, draw, sizes):
    records = [Record(draw.getrandbits(64), 1, 0, draw.randbytes(size)) for size in sizes]
    for record in records:
        store.append([record])
    return records


def read(store, records):
    return list(store.read_many([record.key for record in records]))


def test_a_run_of_bad_bytes_is_rebuilt_wherever_it_lies_and_whatever_the_records_sizes(tmp_path):
    draw, path = random.Random(0), tmp_path / "store" / "00000000.data"
    records = append(store_in(tmp_path), draw, [*range(1, 9000, 400), 2 * STRIPE_BYTES, *[300] * 50])
    size, store = path.stat().st_size, store_in(tmp_path)
    for at in 0, 7, 5000, STRIPE_BYTES - 99, STRIPE_BYTES + 5, 2 * STRIPE_BYTES - 1, size - 20_000, size - 1:
        for restarts in False, True:
            overwrite(path, at, draw.randbytes(60_000))
            store = store_in(tmp_path) if restarts else store
            assert read(store, records) == records and store.intact


def test_a_run_of_bad_bytes_spares_one_copy_of_the_parity(tmp_path):
    draw = random.Random(0)
    records = append(store_in(tmp_path), draw, [STRIPE_BYTES - 1000])
    for at in range(0, 2 * COPY_BYTES - 2 * LOST_BYTES, 7001):
        for folder in "store", "parity":
            overwrite(tmp_path / folder / "00000000.data", at, bytes(LOST_BYTES))
        assert read(store := store_in(tmp_path), records) == records
        assert not any(store.find_corrupt(0))


def test_more_damage_than_parity_can_rebuild_is_still_noticed(tmp_path):
    records = append(store_in(tmp_path), random.Random(0), [1000] * 300)
    overwrite(tmp_path / "store" / "00000000.data", 20_000, bytes(2 * ROW_BYTES))
    found = read(store := store_in(tmp_path), records)
    assert None in found and not store.intact
    assert all(one in (None, record) for one, record in zip(found, records, strict=True))


@pytest.mark.parametrize("old", ["store", "parity"])
def test_parity_follows_a_segment_when_either_is_put_back(tmp_path, old):
    draw, now = random.Random(0), tmp_path / "now"
    records = append(store_in(now), draw, [1000] * 20)
    shutil.copytree(now / old, tmp_path / "copy")
    records += append(store_in(now), draw, [1000] * 20) * (old == "parity")
    shutil.copytree(tmp_path / "copy", now / old, dirs_exist_ok=True)
    records += append(store_in(now), draw, [1000] * 10)
    overwrite(now / "store" / "00000000.data", LOST_BYTES, bytes(LOST_BYTES))
    assert read(store := store_in(now), records) == records and store.intact


def test_a_page_that_is_lost_from_the_largest_file_takes_no_jobs_reports(tmp_path):
    async def lost():
        await fill(archive := DiskArchive(tmp_path, lambda: None), range(300))
        archive.close()
        damage.zero_page(max(damage.files(tmp_path / "counted"), key=lambda path: path.stat().st_size), 0.5)
        with contextlib.closing(DiskArchive(tmp_path, lambda: None)) as archive:
            return [await archive.counted(key_of(number)) for number in range(300)].count(None)

    assert asyncio.run(lost()) == 0


def test_records_that_were_bad_before_they_had_parity_cost_no_stripe_each(tmp_path, monkeypatch):
    draw, path = random.Random(0), tmp_path / "store" / "00000000.data"
    records = append(store := store_in(tmp_path), draw, [1000] * 200 + [STRIPE_BYTES])
    shutil.rmtree(tmp_path / "parity")
    overwrite(path, 20_000, bytes(100_000))
    store.seal()
    store = store_in(tmp_path)
    bad = [one for step in store.find_corrupt(0) for one in step]
    sizes, plain_read = [], DiskFolder.read
    monkeypatch.setattr(DiskFolder, "read", lambda *a: sizes.append(len(data := plain_read(*a))) or data)
    assert len(bad) > 80 and not any(store.read(*one) for one in bad)
    assert sum(sizes) < 2 * STRIPE_BYTES
    overwrite(path, 150_000, bytes(LOST_BYTES))
    assert read(store, records[120:]) == records[120:]


@pytest.mark.slow
@pytest.mark.parametrize("size, said", [(4096, ["1 of 1 bad pages"]), (2 * ROW_BYTES, [])])
def test_the_log_names_only_the_pages_that_parity_rebuilds(tmp_path, caplog, size, said):
    records = append(store := store_in(tmp_path), random.Random(0), [1000] * 300)
    overwrite(tmp_path / "store" / "00000000.data", 8192, bytes(size))
    assert (read(store, records) == records) == bool(said)
    assert [line.split("will be copied from its parity: ")[-1] for line in caplog.messages] == said


@pytest.mark.slow
def test_the_scrub_makes_a_deleted_folder_of_parity_again(tmp_path):
    async def run():
        with opened(tmp_path) as archive:
            await fill_all(archive)
            shutil.rmtree(tmp_path / "parity")
            async for _ in archive.scrub():
                pass
            for path in tmp_path.glob("*/*.data"):
                damage.zero_page(path, 0.5)
            await has_all(archive)

    asyncio.run(run())
