"""What a series keeps through compaction, damage, and a writer that works while it is read."""

from itertools import permutations

import msgspec
import pytest

from clippool.model.errors import Invalid, NotFound
from clippool.model.note import Note
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.node.backup import backup_file, packs, parts
from clippool.node.backup.packs import Piece
from clippool.node.backup.saving_open import OpenSaver
from clippool.node.backup.series import CLOSED, MARKS, OPEN, Series, find
from clippool.node.backup.stores import open_store
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.values import Entry, Reports, row_dtype
from clippool.storage.encoding import PackedJob, pack_closed, pack_reports, unpack_reports
from clippool.storage.late_owed import table_of
from clippool.storage.late_tags import tag_of, tags_of
from tests.storage.jobs import reports_of


@pytest.fixture
def series(tmp_path):
    return Series(open_store(str(tmp_path)), "one")


def add_job(series, name, closed_ms, late_shards=(), lacks=None, has_counted=True, counted=None):
    entry, counted = (
        Entry(name, StoredSpec.of(Spec(shards=9, deadline_s=9)), 0, 1),
        counted or reports_of(0, [0]),
    )
    closed = conclude(Sealed(entry, counted, counted.digest(), [], Note(), "cancelled", False), closed_ms)
    late = reports_of(1, late_shards)
    digests = table_of([(key_of(name), closed_ms, tag_of(lacks or late))])
    with backup_file.writing_in_memory() as writer:
        packed = pack_reports(counted) if has_counted else b""
        writer.add([PackedJob(pack_closed(closed), packed, late.rows and pack_reports(late))])
        writer.add_digests(digests)
        if lacks:
            writer.header.lacking_late, writer.header.late_tags = [1], {1: [tag_of(lacks)]}
        return parts.add(series, writer.contents(), parts.marks_of("late", digests), True)


def jobs_in(series, digests=None):
    return list(parts.read(series.each(CLOSED), parts.all_marks(series), [] if digests is None else digests))


def test_copies_of_a_job_merge_and_compaction_drops_only_expired_reports(series):
    names = [add_job(series, *job) for job in (("old", 10, [1]), ("new", 30, [2]), ("new", 30, [3]))]
    assert [job.closed.summary.id for job in jobs_in(series)] == ["new", "old"]
    merged, _ = parts.compact(series, names, expired_before_ms=20)
    assert list(series.sizes(CLOSED)) == list(series.sizes(MARKS)) == [merged]
    new, old = jobs_in(series, digests := [])
    assert new.packed.counted and unpack_reports(new.packed.late).array["shard"].tolist() == [2, 3]
    assert old.packed[1:] == (None, None) and tag_of(reports_of(1, [1])) in digests[0]["tag"].tolist()

    assert parts.next_to_compact(series.sizes(CLOSED), 20) == []
    parts.compact(series, parts.next_to_compact(series.sizes(CLOSED), 40), 40)
    assert [job.packed[1:] for job in jobs_in(series)] == [(None, None)] * 2
    assert parts.next_to_compact(series.sizes(CLOSED), 40) == []


def test_compaction_keeps_both_results_of_a_job_that_closed_twice(series):
    names = [add_job(series, "job", closed_ms, [closed_ms // 10]) for closed_ms in (10, 20)]
    merged, _ = parts.compact(series, names, 0)
    parts.compact(series, [merged, add_job(series, "job", 20, [3])], 0)
    late = {job.closed.closed_ms: unpack_reports(job.packed.late).array["shard"] for job in jobs_in(series)}
    assert {at_ms: shards.tolist() for at_ms, shards in late.items()} == {10: [1], 20: [2, 3]}


def test_a_reader_of_format_1_refuses_a_series_that_this_release_writes_to(series, monkeypatch):
    add_job(series, "job", 10)
    series.declare_format()
    assert len(jobs_in(series)) == 1 and not series.sizes("rounds")
    monkeypatch.setattr("clippool.node.backup.series.FORMAT", 1)
    with pytest.raises(Invalid, match="needs a later release"):
        series.last_round()


def test_a_lack_of_late_reports_ends_only_with_a_copy_that_has_them(series):
    names = [add_job(series, "job", 10, [1]), add_job(series, "job", 10, lacks=reports_of(1, [1, 2]))]
    parts.compact(series, names, 0)
    assert [job.lacks_late for job in jobs_in(series)] == [True]
    add_job(series, "job", 10, [1, 2])
    assert [job.lacks_late for job in jobs_in(series)] == [False]


@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_a_copy_from_a_cut_off_replica_does_not_spoil_a_whole_one(series, order):
    names = [add_job(series, "job", 10, [shard], lacks=reports_of(1, [shard])) for shard in (3, 5)]
    names.append(add_job(series, "job", 10, range(1, 7)))
    copies = [(names[at], series.get(CLOSED, names[at])) for at in order]
    assert [job.lacks_late for job in parts.read(copies, parts.all_marks(series), [])] == [False]


@pytest.mark.parametrize("known", [1, 2, 3])
def test_late_reports_meet_their_counted_ones_even_if_saved_after_the_marks_were_read(series, known):
    names = [add_job(series, "job", 10, range(1, n + 1), has_counted=not n) for n in range(3)]
    newest_first = [(name, series.get(CLOSED, name)) for name in names[::-1]]
    [job] = parts.read(newest_first, parts.read_marks(series, names[:known]), [])
    assert job.packed.counted and unpack_reports(job.packed.late).array["shard"].tolist() == [1, 2]


def test_tags_that_are_made_together_equal_those_made_alone():
    sets = [
        reports_of(1, [1, 2]),
        Reports(),
        Reports(bytes(range(row_dtype(2).itemsize)), {}, 2),
        reports_of(2, [3]),
    ]
    assert tags_of(sets) == list(map(tag_of, sets)) and tags_of([]) == []


def test_a_reader_misses_no_job_that_is_compacted_meanwhile(series):
    names = [add_job(series, f"job-{number}", number + 1) for number in range(3)]
    jobs = parts.read(series.each(CLOSED), parts.all_marks(series), [])
    first = next(jobs)
    parts.compact(series, names[:2], 0)
    assert [job.closed.summary.id for job in (first, *jobs)] == ["job-2", "job-1", "job-0"]


@pytest.mark.parametrize("harm", [lambda data: b"", lambda data: data.replace(b"victim", b"victor")])
def test_damage_is_counted_and_never_compacted_away(series, harm):
    names = [add_job(series, "victim", 1), add_job(series, "sound", 2)]
    series.put(CLOSED, names[0], harm(series.get(CLOSED, names[0])))
    series.delete(MARKS, names[1])
    assert parts.compact(series, names, 0) == (None, names[:1])
    assert [job and job.closed.summary.id for job in jobs_in(series)] == ["sound", None]
    assert parts.all_marks(series)[names[1]]["key"].tolist() == [key_of("sound")]


def test_an_open_job_stays_until_its_result_is_saved_even_if_the_cluster_loses_it(series):
    standing = msgspec.msgpack.encode(([], Note(convicted_workers=["w" * 999])))
    rows = pack_reports(reports_of(0, [0]), with_stamps=True)
    for at_ms in 10, 20:
        pieces = [Piece(key, 1, "standing", "n1/0", 0, at_ms, standing) for key in (1, 2)]
        series.add(OPEN, at_ms, packs.pack([*pieces, Piece(1, 1, "reports", "n1/0", 0, at_ms, rows)]))
    OpenSaver(series, None).tidy(lambda: {(2, 1)}, lost_before_ms=15)
    kept = {(one.kind, one.at_ms) for one in packs.read_all(series)[0][1, 1]}
    assert kept == {("reports", 10), ("reports", 20), ("standing", 20)}
    OpenSaver(series, None).tidy(lambda: {(1, 1), (2, 1)}, lost_before_ms=0)
    assert not series.sizes(OPEN)


def test_a_wrong_address_or_a_later_format_is_refused(series, tmp_path):
    for location in "backups", "gs://bucket":
        with pytest.raises(Invalid, match="absolute path"):
            open_store(location)
    with pytest.raises(NotFound, match="holds no backup"):
        find(open_store(str(tmp_path)))
    open_store(str(tmp_path)).put("one/closed/1-a.v99", b"")
    with pytest.raises(Invalid, match="later release"):
        series.sizes(CLOSED)
