import asyncio
import json
import random
import shutil

import msgspec
import numpy as np
import pytest

from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.values import SLICE_BYTES, Reports, Search, Unreadable, row_dtype
from clippool.storage.archive import DiskArchive
from clippool.storage.encoding import pack_reports, unpack_reports
from clippool.storage.folder import LaterFormat, twice
from tests.seeded.archive import ArchiveDisk, MemoryArchive, MemoryFolder
from tests.storage.jobs import fill, job, key_of, reports_of


def on_disk(path, on_damage=lambda: None):
    return DiskArchive(path, on_damage, segment_records=16)


def size_of(path):
    return sum(file.stat().st_size for file in path.rglob("*") if file.is_file())


def test_what_was_put_is_there_after_a_restart(tmp_path):
    async def run():
        archive = on_disk(tmp_path)
        assert archive.intact and archive.sequence == 0
        await fill(archive, range(100))
        await archive.put([job(100, metrics=3)])
        size, sequence = size_of(tmp_path), archive.sequence
        await fill(archive, range(100))
        assert size_of(tmp_path) == size
        archive = on_disk(tmp_path)
        assert archive.intact and archive.sequence == sequence > 0 and len(archive) == 101
        for key, closed, reports in [*map(job, range(100)), job(100, metrics=3)]:
            assert archive.lookup(key) == closed
            assert await archive.counted(key) == reports
        assert archive.lookup(key_of(101)) is None

    asyncio.run(run())


def test_every_late_report_of_a_shard_stays_in_the_order_in_which_they_came():
    async def run():
        archive, key = MemoryArchive(), key_of(0)
        await fill(archive, [0, 1])
        first, second = reports_of(1, [7, 900_000]), reports_of(2, [6, 7, 300])
        await archive.put_late([LateRows.of(key, 2000, first)])
        await archive.put_late([LateRows.of(key, 2000, second), LateRows.of(key, 2000, reports_of(3, [6]))])
        late = await MemoryArchive(archive.disk).late(key)
        rivals = second.array[0], reports_of(3, [6]).array[0], first.array[0], second.array[1]
        assert late.rows == np.array([*rivals, second.array[2], first.array[1]]).tobytes()
        assert set(late.names) == set(late.array["worker"].tolist())
        assert await archive.late(key_of(1)) is None

    asyncio.run(run())


def expected(search, numbers):
    found = []
    for key, closed, reports in map(job, numbers):
        summary, at = json.loads(closed.summary_json), closed.accepted_ms
        if (
            all(summary["labels"].get(name) == value for name, value in search.labels.items())
            and search.status in (None, summary["status"])
            and search.owner in (None, summary["owner"])
            and (search.text or "").upper() in summary["id"].upper()
            and (search.workers is None or reports.names.keys() & search.workers)
            and (search.since_ms or 0) <= at < (search.until_ms or 10**9)
            and (at, key) < (search.before or (10**9, 0))
        ):
            found.append((at, key))
    return sorted(found, reverse=True)[: search.limit]


@pytest.mark.slow
def test_a_search_finds_what_a_plain_filter_does():
    async def run():
        rng, archive = random.Random(1), MemoryArchive(segment_records=70)
        await fill(archive, rng.sample(range(100), 100))
        archive = MemoryArchive(archive.disk, segment_records=70)
        await fill(archive, range(100, 200))
        for _ in range(150):
            other = rng.randrange(200)
            choices = {
                "labels": rng.choice([{"model": "m1"}, {"run": str(other)}, {"model": "m0", "run": "3"}]),
                "status": rng.choice(["final", "incomplete", "cancelled"]),
                "owner": "ann",
                "text": rng.choice(["jOB-1", "7", "nothing"]),
                "workers": [key_of(rng.randrange(10)), key_of(other % 20)],
                "since_ms": 1000 + rng.randrange(100),
                "until_ms": 1100 + rng.randrange(100),
                "before": (job(other)[1].accepted_ms, key_of(other)),
            }
            search = Search(
                rng.choice([1, 7, 500]), **dict(rng.sample(list(choices.items()), rng.randrange(4)))
            )
            found = [(listed.accepted_ms, listed.key) for listed in (await archive.search(search)).jobs]
            assert found == expected(search, range(200))

    asyncio.run(run())


def test_expiry_frees_the_disk_and_keeps_results(tmp_path):
    async def run():
        archive = on_disk(tmp_path)
        await fill(archive, range(100))
        await archive.put_late([LateRows.of(key_of(3), 2000 + 3, reports_of(3, [9]))])
        full = size_of(tmp_path / "counted")
        await archive.expire(2050)
        assert size_of(tmp_path / "counted") < 0.7 * full
        assert await archive.counted(key_of(49)) is None and await archive.late(key_of(3)) is None
        assert await archive.counted(key_of(50)) == job(50)[2]
        await archive.expire(3000)
        assert size_of(tmp_path / "counted") + size_of(tmp_path / "late") < 400
        assert on_disk(tmp_path).lookup(key_of(3)) == job(3)[1]

    asyncio.run(run())


def test_a_dropped_partition_stays_dropped_and_can_return():
    async def run():
        archive = MemoryArchive()
        await fill(archive, range(60))
        await archive.put_late([LateRows.of(key_of(n), 2000 + n, reports_of(n, [9])) for n in range(60)])
        await archive.drop(range(512))
        await fill(archive, [1])
        kept = [n for n in range(60) if key_of(n) >> 54 >= 512]
        assert 1 not in kept
        for opened in (archive, MemoryArchive(archive.disk)):
            assert [n for n in range(60) if opened.lookup(key_of(n))] == sorted([1, *kept])
            assert [n for n in range(60) if await opened.late(key_of(n))] == kept
            assert len((await opened.search(Search(100))).jobs) - 1 == len(opened.index("late")) == len(kept)
        await archive.drop(range(1024))
        assert sum(sum(folder.sizes().values()) for folder in archive.disk.folders.values()) < 6000

    asyncio.run(run())


async def small_disk():
    archive = MemoryArchive(segment_records=2)
    for number in range(3):
        await archive.put([job(number)])
        await archive.put_late([LateRows.of(key_of(number), 2000 + number, reports_of(number, [9]))])
    return archive.disk


async def check_nothing_wrong(archive):
    for number in range(3):
        key, closed, reports = job(number)
        try:
            assert archive.lookup(key) == closed or (archive.lookup(key) is None and not archive.intact)
        except Unreadable:
            assert key in archive.corrupt_keys()
        assert await archive.counted(key) in (reports, None)
        try:
            late = await archive.late(key)
            assert late == reports_of(number, [9]) or (late is None and archive.doubts_late)
        except Unreadable:
            assert archive.doubts_late
    jobs, unreadable = await archive.search(Search(9, text="job"))
    assert len(jobs) + len(unreadable) == 3 or not archive.intact
    assert set(unreadable) <= set(archive.corrupt_keys())


@pytest.mark.slow
def test_no_flipped_bit_gives_a_wrong_answer_or_loses_track_of_a_job():
    async def run():
        good = await small_disk()
        for kind, folder in good.folders.items():
            for name, data in folder.files.items():
                for at in range(len(data)):
                    disk = good.copy()
                    disk.folders[kind].replace(
                        name, data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :]
                    )
                    archive = MemoryArchive(disk)
                    assert archive.intact
                    await check_nothing_wrong(archive)

    asyncio.run(run())


@pytest.mark.slow
def test_a_lost_cut_or_zeroed_file_gives_no_false_absence():
    async def run():
        good, noticed = await small_disk(), 0
        for kind, folder in good.folders.items():
            for name, data in folder.files.items():
                cuts = range(0, len(data), 23)
                for left in [
                    None,
                    *(data[:at] for at in cuts),
                    *(data[:at].ljust(len(data), b"\0") for at in cuts),
                ]:
                    disk = good.copy()
                    disk.folders[kind].remove(name) if left is None else disk.folders[kind].replace(
                        name, left
                    )
                    archive = MemoryArchive(disk)
                    await check_nothing_wrong(archive)
                    assert MemoryArchive(disk).intact == archive.intact
                    noticed += not archive.intact
                    await archive.mark_intact()
                    await fill(archive, range(3))
                    archive = MemoryArchive(disk)
                    assert archive.intact and [archive.lookup(key_of(n)) for n in range(3)] == [
                        job(n)[1] for n in range(3)
                    ]
        assert noticed

    asyncio.run(run())


class Failing(MemoryFolder):
    """Fails one change, leaving half of it if it is a write."""

    def __init__(self, fuse):
        super().__init__()
        self.fuse = fuse

    def burn(self):
        self.fuse[0] -= 1
        return self.fuse[0] == 0

    def write(self, name, offset, data, *, sync):
        if self.burn():
            super().write(name, offset, data[: len(data) // 2 * sync], sync=sync)
            raise OSError("no space left")
        super().write(name, offset, data, sync=sync)

    def replace(self, name, data):
        if self.burn():
            raise OSError("no space left")
        super().replace(name, data)


@pytest.mark.slow
@pytest.mark.parametrize("crash", [False, True])
def test_a_failed_write_or_a_power_loss_at_any_step_loses_nothing(crash):
    async def run(fuse):
        disk = ArchiveDisk()
        disk.folders = {kind: Failing(fuse) for kind in disk.folders}
        archive, number = None, 0
        while number < 12:
            try:
                archive = archive or MemoryArchive(disk, segment_records=3)
                assert archive.intact and all(archive.lookup(key_of(n)) for n in range(number))
                await archive.put([job(number), job(number + 1)])
                await archive.expire(2000 + number - 4)
                number += 2
            except OSError:
                if crash:
                    disk.lose_power()
                    archive = None
        unused, fuse[0] = fuse[0] > 0, 0
        disk.lose_power()
        archive = MemoryArchive(disk)
        assert archive.intact and len((await archive.search(Search(99, text="job"))).jobs) == 12
        assert [await archive.counted(key_of(n)) for n in range(6, 12)] == [job(n)[2] for n in range(6, 12)]
        return unused

    steps = next(step for step in range(1, 999) if asyncio.run(run([step])))
    assert steps > 40


def test_files_deleted_under_a_running_archive_are_damage(tmp_path):
    async def run():
        calls = []
        archive = on_disk(tmp_path / "archive", lambda: calls.append(1))
        await fill(archive, range(3))
        shutil.rmtree(tmp_path / "archive")
        with pytest.raises(Unreadable):
            archive.lookup(key_of(0))
        with pytest.raises(OSError):
            await fill(archive, [4])
        assert calls

    asyncio.run(run())


def test_a_later_format_is_refused():
    disk = ArchiveDisk()
    disk.folders["results"].replace(
        "manifest", twice(msgspec.msgpack.encode({"format": 3, "lengths": "new"}))
    )
    with pytest.raises(LaterFormat, match="later release"):
        MemoryArchive(disk)


def test_late_reports_that_trickle_in_are_read_once_and_replicas_come_to_agree():
    async def run():
        one, other, key = MemoryArchive(), MemoryArchive(), key_of(0)
        for shard in [*range(150), 3, 4]:
            await one.put_late([LateRows.of(key, 2000, reports_of(shard, [shard]))])
        one = MemoryArchive(one.disk)
        await one.put_late([LateRows.of(key, 2000, reports_of(5, [5]))])
        await other.put_late(
            [LateRows.of(key, 2000, reports_of(shard, [shard])) for shard in reversed(range(150))]
        )
        assert await one.late(key) == await other.late(key)
        offered, _ = await other.export("late", [key], SLICE_BYTES)
        await one.absorb("late", offered)
        size = sum(one.disk.folders["late"].sizes().values())
        await one.absorb("late", offered)
        assert sum(one.disk.folders["late"].sizes().values()) == size
        one = MemoryArchive(one.disk)
        assert await one.late(key) == await other.late(key)
        assert one.index("late").digests(range(1024)) == other.index("late").digests(range(1024))

    asyncio.run(run())


def test_rot_in_the_newest_jobs_is_found_and_told_by_the_first_repair():
    async def run():
        disk, told = await small_disk(), []
        for folder in disk.folders.values():
            name = max(name for name in folder.files if name.endswith(".data"))
            folder.replace(name, folder.files[name][:-1] + b"?")
        archive = MemoryArchive(disk)
        archive.on_corrupt = lambda: told.append(1)
        async for _ in archive.lacking(0):
            pass
        assert archive.corrupt_keys() == [key_of(2)] and len(told) == 3

    asyncio.run(run())


@pytest.mark.parametrize("start", [0, 1000, 5000])
def test_a_lost_page_costs_only_the_records_in_it(start):
    async def run():
        archive = MemoryArchive(segment_records=1000)
        await fill(archive, range(100))
        for kind in "results", "counted":
            archive.disk.folders[kind].write("00000000.data", start, bytes(1024), sync=True)
        for _ in range(2):
            opened = MemoryArchive(archive.disk)
            kept = [n for n in range(100) if await opened.counted(key_of(n)) == job(n)[2]]
            assert len(kept) >= 90 and not opened.intact
        await opened.mark_intact()
        assert MemoryArchive(archive.disk).intact

    asyncio.run(run())


@pytest.mark.parametrize("count", [0, 1, SLICE_BYTES // row_dtype(2).itemsize, 50_000])
def test_reports_unpack_as_they_were_however_many_slices_they_take(count):
    reports = Reports(np.random.default_rng(0).bytes(count * row_dtype(2).itemsize), {7: "w"}, 2)
    assert unpack_reports(pack_reports(reports)) == reports
