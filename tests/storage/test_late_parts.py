"""A large job's late reports are copied in parts, with the same outcome as a whole copy."""

import asyncio
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.errors import Unavailable
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports import values
from clippool.protocol.reports.late import LateRows, are_awaited, ranked
from clippool.protocol.reports.values import Reports, Unreadable
from clippool.storage import archive as stored_archive
from clippool.storage import encoding, late_parts, segment
from clippool.storage import late as stored
from clippool.storage.archive import DiskArchive
from clippool.storage.late_packed import tag_in, union
from clippool.storage.late_seen import RecentlySeen
from clippool.storage.late_tags import tag_of
from clippool.storage.repair import FetchItems, FetchParts, Repair, Request, seal, unseal
from clippool.storage.segment import file_name
from tests.reducer.test_late_reads import late_reports, peak_bytes
from tests.seeded.archive import MemoryArchive
from tests.storage.jobs import job

KEY, CLOSED, _ = job(0)
BATCHES = [late_reports(some, some + 1) for some in np.arange(400).reshape(10, -1)]


@pytest.fixture
def small_parts(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 200)
    monkeypatch.setattr(late_parts, "PART_CELLS", 8)


def archive_with(batches, closed=CLOSED):
    return fill(MemoryArchive(), batches, closed)


def fill(archive, batches, closed=CLOSED):
    asyncio.run(archive.put([(KEY, closed, None)]))
    for batch in batches:
        asyncio.run(add(archive, batch))
    return archive


async def add(archive, batch):
    await archive.put_late([LateRows.of(KEY, CLOSED.closed_ms, batch)])


async def lose_some(archive):
    await archive.note_lost_late([(KEY, CLOSED.closed_ms, 12345)])


def copy(donor, receiver, before_page=None, *, is_whole=False, inherits=False):
    """Returns how many pages of parts were asked for."""
    pages = []

    async def ask(_, body):
        if isinstance(request := unseal(body, Request), FetchParts):
            pages.append(request)
            if before_page and len(pages) == 2:
                await before_page()
        if isinstance(request, FetchItems):
            request.takes_outlines &= not is_whole
        return await giver.answer(seal(request))

    giver = Repair(donor, None)
    asyncio.run(Repair(receiver, ask).copy_late("", [partition_of(KEY)], inherits=inherits))
    return len(pages)


def held(archive):
    """After a restart."""
    archive = MemoryArchive(archive.disk)
    return asyncio.run(archive.late(KEY)), archive.index("late").get(KEY)


def test_a_replica_that_lacks_one_late_report_does_not_copy_all(monkeypatch):
    donor, behind = (archive_with([late_reports(range(count), [1] * count)]) for count in (10_000, 9_999))
    copied, unpack = [], stored_archive.unpack_reports
    monkeypatch.setattr(
        stored_archive, "unpack_reports", lambda one: copied.append(unpack(one)) or copied[-1]
    )
    copy(donor, behind)
    assert 0 < sum(len(one.array) for one in copied) <= late_parts.PART_CELLS
    assert held(behind) == held(donor)


@pytest.mark.parametrize("seed", range(30))
def test_rivals_and_resends_end_as_after_a_whole_copy(small_parts, seed):
    draw = np.random.default_rng(seed)
    batches = [
        late_reports(draw.integers(0, 300, n), draw.integers(1, 9, n), draw.integers(0, 2, n))
        for n in draw.integers(1, 80, 12)
    ]
    sides = [[one for one in batches if draw.random() < share] for share in (0.9, seed % 3 / 2.2)]
    ends = []
    for is_whole in True, False:
        first, second = map(archive_with, sides)
        copy(first, second, is_whole=is_whole)
        copy(second, first, is_whole=is_whole)
        ends += held(first), held(second)
    assert ends[:2] == ends[2:] and ends[2] == ends[3]


def test_reports_that_come_during_a_copy_do_not_undo_it(small_parts):
    donor, receiver = archive_with(BATCHES), MemoryArchive()
    assert copy(donor, receiver, lambda: add(donor, late_reports([399], [999], 1))) > 2
    assert held(receiver) == (ranked(BATCHES), tag_of(ranked(BATCHES)))


def test_a_copy_that_was_cut_short_goes_on_where_it_was(small_parts):
    async def fail():
        raise Unavailable("cut off")

    donor, receiver = archive_with(BATCHES), archive_with([])
    with pytest.raises(Unavailable):
        copy(donor, receiver, fail)
    receiver = MemoryArchive(receiver.disk)
    assert copy(donor, receiver) == copy(donor, MemoryArchive()) - 1
    assert held(receiver) == held(donor)


def test_a_rebuilt_replica_inherits_damage_that_its_donor_finds_during_the_copy(small_parts):
    donor, receiver = archive_with(BATCHES), archive_with([])
    copy(donor, receiver, lambda: lose_some(donor), inherits=True)
    with pytest.raises(Unreadable):
        held(receiver)


def test_a_damaged_replica_is_mended_by_a_whole_copy(small_parts):
    donor, receiver = archive_with(BATCHES), archive_with(BATCHES[5:])
    asyncio.run(receiver.note_lost_late([(KEY, CLOSED.closed_ms, tag_of(ranked(BATCHES[:5])))]))
    assert copy(donor, receiver) == 0 and held(receiver) == held(donor)


def watch_for_early_rows(archive, monkeypatch):
    """After each write: whether it has a row that stands for all of `RESTORED`, and how many rows it has."""
    states, store = [], archive._late._store

    def watched(records):
        store(records)
        late = found.reports if (found := archive._late.read(KEY)) else Reports()
        states.append((not are_awaited(2, late), len(late.array)))

    monkeypatch.setattr(archive._late, "_store", watched)
    return states


RESTORED = [*BATCHES, late_reports([150, 399], [1, 1], [1, 1])]  # the earliest rows are in three parts


@pytest.mark.parametrize("way", ["restore", "copy"])
def test_a_restored_jobs_earliest_late_reports_arrive_only_with_all_the_others(small_parts, monkeypatch, way):
    monkeypatch.setattr(late_parts, "PAGE_SLICES", 2)
    donor, receiver = archive_with(RESTORED, replace(CLOSED, late_before_ns=2)), MemoryArchive()
    states = watch_for_early_rows(receiver, monkeypatch)
    if way == "restore":
        monkeypatch.setattr(encoding, "SLICE_BYTES", 1000)
        asyncio.run(receiver.restore_late([(KEY, CLOSED.closed_ms, exported(donor))], {}))
    else:
        copy(donor, receiver)
    assert {count for has_early, count in states if has_early} == {402}
    assert len(set(states)) > 3
    assert held(receiver) == held(donor)


def with_one_resend():
    return [archive_with([*BATCHES, late_reports([400], [stamp])]) for stamp in (500, 600)]


def test_a_replica_that_had_one_late_report_only_from_a_resend_does_not_rewrite_all():
    donor, behind = (archive_with([late_reports(range(10_000), [1] * 9_999 + [last])]) for last in (1, 2))
    store = behind._late.store
    before = store.end
    copy(donor, behind)
    assert store.end - before < before / 2
    assert held(behind) == held(donor)


@pytest.mark.parametrize("record", [0, 10, 11])
def test_the_rows_of_a_copy_mend_damage_from_before_a_resend(small_parts, record):
    donor, behind = with_one_resend()
    copy(donor, behind)
    store = behind._late.store
    at = int(store.table(store.active)["offset"][record]) + segment.HEADER_BYTES
    store.folder.write(file_name(store.active), at, b"rot", sync=True)
    with pytest.raises(Unreadable):
        asyncio.run(behind.late(KEY))
    asyncio.run(behind.restore_late([(KEY, CLOSED.closed_ms, exported(donor))], {}))
    assert held(behind) == held(donor)


def exported(archive):
    return asyncio.run(archive.export_jobs([KEY], 1))[0].late


@pytest.mark.parametrize("seed", range(10))
def test_a_backup_merges_two_replicas_slices_as_a_repair_would(small_parts, seed):
    draw = np.random.default_rng(seed)
    batches = [
        late_reports(draw.integers(0, 300, n), draw.integers(1, 9, n), draw.integers(0, 2, n))
        for n in draw.integers(1, 80, 12)
    ]
    both, new = (
        union(*(exported(archive_with(some)) for some in (batches[:8], batches[4:]))),
        archive_with([]),
    )
    asyncio.run(new.restore_late([(KEY, CLOSED.closed_ms, both)], {}))
    assert held(new) == (ranked(batches), tag_in(both))


@pytest.mark.slow
def test_no_repair_backup_or_new_report_after_a_restart_holds_all_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(stored, "MAX_READ_AHEAD_BYTES", 2**16)
    *batches, last = [late_reports(some, some + 1, metrics=16) for some in np.arange(80_000).reshape(80, -1)]
    donor, behind = (DiskArchive(tmp_path / name, lambda: None) for name in "ab")
    with closing(donor), closing(behind):
        for archive in donor, behind:
            fill(archive, batches)
            archive._late._seen = RecentlySeen()
        size_bytes = 80 * len(last.rows)
        assert peak_bytes(lambda: asyncio.run(add(donor, last))) < size_bytes / 2
        assert peak_bytes(lambda: exported(donor)) < size_bytes / 2
        assert peak_bytes(lambda: tag_in(union(exported(behind), exported(donor)))) < size_bytes
        assert peak_bytes(lambda: copy(donor, behind)) < size_bytes / 2
        assert behind.index("late").get(KEY) == donor.index("late").get(KEY)


@pytest.mark.slow
def test_no_restore_holds_all_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(late_parts, "PAGE_SLICES", 1)
    late = late_reports(np.arange(80_000), np.arange(80_000) + 1, metrics=16)
    item = KEY, CLOSED.closed_ms, encoding.pack_reports(late, with_stamps=True)
    with closing(DiskArchive(tmp_path, lambda: None)) as archive:
        assert peak_bytes(lambda: asyncio.run(archive.restore_late([item], {}))) < len(late.rows)
        assert asyncio.run(archive.late(KEY)) == late
