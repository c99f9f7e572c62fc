"""Erasing a job leaves nothing of it, in the data or its parity, and spares its neighbours."""

import asyncio
import itertools
import os
import shutil
from contextlib import closing
from random import Random

import pytest
from msgspec.structs import replace

from clippool.model.provenance import Provenance
from clippool.storage.archive import DiskArchive
from clippool.storage.folder import DiskFolder
from clippool.storage.parity import STRIPE_BYTES
from clippool.storage.segment import MARK_BYTES, Record
from clippool.storage.store import SegmentStore
from tests.storage.jobs import job
from tests.storage.test_parity import overwrite

SECRET = b"sk-3Vd8Qw1Zr6"
RECORDS = [Record(key, 1, 0, SECRET * 500 if key == 2 else bytes([key]) * 5000) for key in (1, 2, 3)]


class Crashing(DiskFolder):
    def __init__(self, path, lives):
        super().__init__(path)
        self._lives = lives

    def require_sound(self):
        """Every write begins with this."""
        if self._lives and not self._lives.pop():
            raise KeyboardInterrupt


def opened(path, lives=None):
    return SegmentStore(Crashing(path / "data", lives), parity_folder=Crashing(path / "parity", lives))


def with_secret(path):
    return {one.parent.name for one in path.rglob("*") if one.is_file() and SECRET in one.read_bytes()}


@pytest.mark.slow
@pytest.mark.parametrize("is_sealed", [False, True])
def test_an_erasure_that_crashes_at_any_write_is_finished_at_the_next_start(tmp_path, is_sealed):
    (store := opened(tmp_path / "first")).append(RECORDS)
    if is_sealed:
        store.seal()
    assert with_secret(tmp_path / "first") == {"data", "parity"}
    for writes in itertools.count():
        store = opened(path := shutil.copytree(tmp_path / "first", tmp_path / str(writes)), lives := [])
        lives += [False] + [True] * writes
        try:
            store.erase(store.places_of([2]))
        except KeyboardInterrupt:
            store = opened(path)
            store.erase(store.places_of([2]))
        assert not with_secret(path)
        if lives:  # with no crash, the parity is already whole again
            overwrite(path / "data" / "00000000.data", 4096, b"?" * 8192)
        store = opened(path)
        assert store.intact and list(store.read_many([1, 2, 3])) == [RECORDS[0], None, RECORDS[2]]
        assert not any(store.find_corrupt(0)) and not with_secret(path)
        if lives:
            break
    assert writes > 5


def damaged(path, records, at, lost_bytes, cut_at=None):
    """Opens a growing segment that has lost more than parity mends. Returns the store and the file."""
    opened(path).append(records)
    overwrite(file := path / "data" / "00000000.data", at, b"?" * lost_bytes)
    if cut_at:
        os.truncate(file, cut_at)
    return opened(path), file


@pytest.mark.parametrize(
    ("at", "lost_bytes", "cut_at"),
    [(8192, 2**18, None), (0, 2**18, None), (0, 0, 2**16)],
    ids=["a header", "the start", "the end"],
)
def test_a_deletion_reaches_what_damage_has_left_of_a_record(tmp_path, at, lost_bytes, cut_at):
    first, last = Record(1, 1, 0, b"a" * 9000), Record(3, 1, 0, b"c" * 9000)
    large = Record(2, 1, 0, SECRET * (STRIPE_BYTES // len(SECRET)))  # its end has a stripe to itself
    damaged(tmp_path, [first, large, last], at, lost_bytes, cut_at)
    before = list((store := opened(tmp_path)).read_many([1, 2, 3]))
    assert not store.places_of([2]) and with_secret(tmp_path) == {"data", "parity"}
    store.erase_gaps({2})
    assert not with_secret(tmp_path)
    assert list(opened(tmp_path).read_many([1, 2, 3])) == before != [None] * 3


def test_parity_keeps_nothing_of_records_that_were_cut_off_whole(tmp_path):
    (store := opened(tmp_path)).append(RECORDS[:1])
    length = store.end
    store.append(RECORDS[1:])
    os.truncate(file := tmp_path / "data" / "00000000.data", length)
    assert with_secret(tmp_path) == {"parity"}
    assert not opened(tmp_path).intact and not with_secret(tmp_path)
    overwrite(file, 4096, b"?" * 100)
    assert list(opened(tmp_path).read_many([1])) == RECORDS[:1]


def test_a_record_that_can_be_read_again_is_erased_only_with_its_own_job(tmp_path):
    opened(tmp_path / "sound").append(records := [Record(2, 1, 0, SECRET * 2**15), RECORDS[2]])
    store, file = damaged(tmp_path / "own", records, MARK_BYTES, 2**18)
    file.write_bytes(sound := (tmp_path / "sound" / "data" / file.name).read_bytes())
    store.erase_gaps({3})
    assert file.read_bytes() == sound
    store.erase_gaps({2})
    assert not with_secret(tmp_path / "own")


def test_the_archive_erases_such_remains_with_the_next_deleted_job(tmp_path):
    uri = Random(0).randbytes(2**18).hex()
    key, closed, reports = job(1)
    names = dict.fromkeys(reports.names, "w") | {int(reports.array["worker"][0]): Provenance("w", uri=uri)}
    with closing(DiskArchive(tmp_path, lambda: None)) as archive:
        asyncio.run(archive.put([(key, closed, replace(reports, names=names))]))
    end = (file := tmp_path / "counted" / "00000000.data").read_bytes()[-100:]
    overwrite(file, 0, b"?" * 2**17)
    with closing(DiskArchive(tmp_path, lambda: None)) as archive:
        assert end in file.read_bytes()
        asyncio.run(archive.erase([job(2)[0]]))
    assert end not in file.read_bytes()
