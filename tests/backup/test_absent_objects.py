"""An object that cannot be found was merged, is away for a moment, or is lost. A restore tells which."""

import asyncio
from types import SimpleNamespace

import pytest

from clippool.ledger.memory import MemoryStore
from clippool.node.backup import copying, packs, parts, recovery
from clippool.node.backup.series import CLOSED, LEDGER, MARKS, OPEN, ROUNDS, Round, Series
from clippool.node.backup.stores import FolderStore
from tests.backup.test_series import add_job


@pytest.fixture
def series(tmp_path, monkeypatch):
    async def load(operator, jobs, digests, summary, vouched):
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


def test_objects_that_were_merged_after_the_last_round_are_not_lost(series):
    parts.compact(series, list(series.sizes(CLOSED)), 0)
    assert restore(series) == (2, "")


def test_a_series_from_before_0_13_shows_a_lost_part_by_its_marks(series):
    series.replace_rounds(list(series.sizes(ROUNDS)), Round(1, 1))
    assert restore(series) == (2, "")
    series.delete(CLOSED, min(series.sizes(CLOSED)))
    assert restore(series) == (1, "1 of the closed jobs that it lists")
