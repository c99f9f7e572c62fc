"""An object that cannot be found was merged, is away for a moment, or is lost. A restore tells which."""

import asyncio
import errno
import io
import os
from types import SimpleNamespace
from unittest import mock

import pytest

from clippool.ledger.memory import MemoryStore
from clippool.model.errors import Unavailable
from clippool.node.backup import copying, packs, parts, recovery
from clippool.node.backup.saving_closed import ClosedSaver
from clippool.node.backup.series import CLOSED, LEDGER, MARKS, OPEN, ROUNDS, Round, Series
from clippool.node.backup.stores import FolderStore
from tests.backup.test_series import add_job
from tests.backup.test_shares_in_upgrade import piece


@pytest.fixture
def series(tmp_path, monkeypatch):
    async def load(operator, jobs, digests, summary, vouched, displaced=None):
        summary.jobs += len(list(jobs))

    monkeypatch.setattr(copying, "load", load)
    monkeypatch.setattr("time.sleep", lambda _: None)
    made = Series(FolderStore(tmp_path), "one")
    for number in 1, 2:
        add_job(made, f"job-{number}", number)
    made.add(OPEN, 1, packs.pack([]))
    made.add_value(LEDGER, [], {})
    made.replace_rounds([], Round(1, 1, [], {one: list(made.sizes(one)) for one in (OPEN, CLOSED, LEDGER)}))
    return made


def restore(series):
    summary = asyncio.run(recovery.restore(SimpleNamespace(ledger=MemoryStore({})), series, False, print))
    return summary.jobs, "; ".join(summary.lacks)


def test_objects_that_each_get_one_404_and_are_in_no_listing_are_read(series, monkeypatch):
    def get(store, name, real=FolderStore.get):
        if name not in asked:
            asked.add(name)
            raise FileNotFoundError(name)
        return real(store, name)

    def sizes(store, folder, real=FolderStore.sizes):
        return real(store, folder) if folder.endswith(ROUNDS) else {}

    asked = set()
    monkeypatch.setattr(FolderStore, "get", get)
    monkeypatch.setattr(FolderStore, "sizes", sizes)
    assert restore(series) == (2, "")


@pytest.mark.parametrize("folder", [OPEN, CLOSED, LEDGER])
def test_a_lost_object_is_named_and_the_rest_is_restored(series, folder):
    series.delete(folder, name := min(series.sizes(folder)))
    series.delete(MARKS, name)
    jobs, lacks = restore(series)
    assert jobs == 2 - (folder == CLOSED) and name in lacks


def test_an_object_that_the_store_fails_to_give_is_named_and_saved_again(series, monkeypatch):
    def get(store, name, real=FolderStore.get):
        if f"{CLOSED}/{bad}" in name:
            raise Unavailable("500 Internal Server Error")
        return real(store, name)

    bad = max(series.sizes(CLOSED))
    monkeypatch.setattr(FolderStore, "get", get)
    jobs, lacks = restore(series)
    assert jobs == 1 and bad in lacks
    (saver := ClosedSaver(series, None, 1)).check(bad)
    assert saver.damaged_parts == {bad}


@pytest.mark.parametrize("withheld", [[OPEN], [CLOSED, MARKS], [LEDGER]])
def test_no_job_is_interrupted_or_resumed_while_the_store_withholds_what_bears_on_it(
    series, monkeypatch, withheld
):
    def get(store, name, real=FolderStore.get):
        if any(f"{folder}/{bad}" in name for folder in withheld):
            raise Unavailable("503 Service Unavailable")
        return real(store, name)

    bad = max(series.sizes(withheld[0]))
    series.add(OPEN, 2, packs.pack([piece("open")]))
    monkeypatch.setattr(FolderStore, "get", get)
    assert "open jobs, which were not restored" in restore(series)[1]
    with pytest.raises(Unavailable, match=bad):
        asyncio.run(recovery.resume(None, series))
    series.delete(withheld[0], bad)
    lacks = restore(series)[1]
    assert bad in lacks and "open jobs" not in lacks


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_backup_that_lacks_its_unshares_is_not_current(series, monkeypatch, is_lost):
    if is_lost:
        series.delete(LEDGER, *series.sizes(LEDGER))
    monkeypatch.setattr(copying, "load", load := mock.AsyncMock())
    asyncio.run(recovery.restore(SimpleNamespace(ledger=MemoryStore({})), series, True, print))
    assert [call.args[-1] for call in load.await_args_list] == [None if is_lost else set()] * 2


def test_an_unreadable_block_of_a_folder_reads_as_damage(tmp_path, monkeypatch):
    class BadFile(io.FileIO):
        def readall(self):
            return pread(self.fileno(), 1, 0)

    def pread(descriptor, size, at, real=os.pread):
        if not at:
            raise OSError(errno.EIO, "Input/output error")
        return real(descriptor, size, at)

    (store := FolderStore(tmp_path)).put("object", b"x" * 5000)
    with monkeypatch.context() as patch:
        patch.setattr("pathlib.Path.open", lambda path, *_, **__: BadFile(path))
        patch.setattr(os, "pread", pread)
        data = store.get("object")
    assert data == bytes(4096) + b"x" * 904


def test_objects_that_were_merged_after_the_last_round_are_not_lost(series):
    parts.compact(series, list(series.sizes(CLOSED)), 0)
    assert restore(series) == (2, "")


def test_a_series_from_before_0_13_shows_a_lost_part_by_its_marks(series):
    series.replace_rounds(list(series.sizes(ROUNDS)), Round(1, 1))
    assert restore(series) == (2, "")
    series.delete(CLOSED, min(series.sizes(CLOSED)))
    assert restore(series) == (1, "1 of the closed jobs that it lists")
