"""Data that the first release stored. These files never change."""

import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

from clippool.migration.disk import GetCounted, OldDisk
from clippool.migration.log import OldLog, merged
from clippool.migration.values import ROW, OldClosed, OldEntry, OldReports, load
from clippool.model.spec import key_of
from clippool.protocol.reports.values import CONFLICTING

FIXTURES = Path(__file__).parent.parent / "fixtures" / "reducer-v1"
KEY = key_of("fixture")
CLOSED = load((FIXTURES / "closed.bin").read_bytes(), OldClosed)


def test_a_result_keeps_its_bytes():
    closed = CLOSED.upgraded(None)
    assert closed.body == (FIXTURES / "closed.json").read_bytes()
    assert list(closed.counted) == list(range(0, 300, 2)) and closed.summary.id == "fixture"


def test_an_open_job_comes_back_from_its_entry_and_its_log():
    entry, log = load((FIXTURES / "entry.bin").read_bytes(), OldEntry), OldLog(FIXTURES / "log")
    job = log.jobs[KEY]
    assert entry.upgraded().spec == CLOSED.job.spec
    assert log.reports(KEY).digest() == CLOSED.digest
    assert job.age_s == 30 and any(note.map_ended for note in job.notes)
    assert set(CLOSED.job.result.failures) <= {failure for note in job.notes for failure in note.failures}
    assert log.is_whole(KEY, entry.slots[0]) and not OldLog(FIXTURES / "none").is_whole(KEY, entry.slots[0])


@pytest.mark.parametrize("lost", [["log"], ["archive.db"], ["log", "archive.db"]])
def test_counted_reports_are_found_in_the_archive_or_the_log(tmp_path, lost):
    folder = shutil.copytree(FIXTURES, tmp_path / "reducer", ignore=lambda *_: lost)
    answer = OldDisk(folder).answer(GetCounted([(KEY, CLOSED.digest), (KEY, bytes(32))]))
    found, wrong = msgspec.msgpack.decode(answer, type=list[OldReports | None])
    assert wrong is None
    assert found is None if len(lost) == 2 else found.are_sound(CLOSED.digest)


def old(*rows, stamps=()):
    return OldReports(np.array(list(rows), ROW).tobytes(), {0: ""}, np.array(stamps, np.uint64).tobytes())


def test_disks_merge_as_they_did():
    one = old((0, 1, 0.5, 1, 9, 0), (1, 0, 0.5, 1, 9, 0), (2, 0, 0.1, 1, 9, 0), stamps=[1, 5, 9])
    other = old((0, 0, 0.7, 1, 9, 0), (1, 0, 0.5, 1, 9, 0), (2, 0, 0.2, 1, 9, 0), stamps=[8, 6, 3])
    expected = old(
        (0, CONFLICTING, 0.7, 1, 9, 0), (1, 0, 0.5, 1, 9, 0), (2, CONFLICTING, 0.2, 1, 9, 0), stamps=[8, 5, 3]
    )
    assert merged([one, other]) == merged([other, one, old(), one]) == expected


def test_unscored_rollouts_come_out_of_n():
    rows = old((0, 0, 0.5, 1, 20, 0), (1, 0, 0.5, 1, 3 * 2**51 + 3 * 2**25 + 17, 0)).upgraded().array
    assert rows["unscored"].tolist() == [0, 3] and rows["values"][:, 0, 2].tolist() == [20, 17]
