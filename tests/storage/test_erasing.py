"""Erasing a job leaves nothing of it, in the data or its parity, and spares its neighbours."""

import itertools
import shutil

import pytest

from clippool.storage.folder import DiskFolder
from clippool.storage.segment import Record
from clippool.storage.store import SegmentStore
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
