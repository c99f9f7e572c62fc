"""Sources are pruned in short steps, between which reports keep coming."""

from random import Random
from unittest import mock

import numpy as np
import pytest

from clippool.model.provenance import Provenance, source_key, workers_of
from clippool.protocol.consensus.state import State
from clippool.protocol.reports import names as names_module
from clippool.protocol.reports.names import Names, distinct

WORKERS = [f"w{number}" for number in range(8)]
SOURCES = [*WORKERS, *(Provenance(one, (other,)) for one in WORKERS for other in WORKERS)]


def keys_of(sources):
    return np.array(list(map(source_key, sources)), np.uint64)


def test_workers_names_are_pruned_a_part_at_a_time():
    state, job = State(lambda key: None), mock.Mock()
    job.table.workers.return_value = np.zeros(10_000, np.uint64)
    state.jobs = dict.fromkeys(range(100), job)
    state.names.add(dict.fromkeys(range(1, 200_000), "w"))
    seen = [(job.table.workers.call_count, -len(state.names.by_key)) for _ in state.prune_names_in_steps()]
    tables, forgotten = np.diff([(0, -200_000), *seen, (100, -1)], axis=0).max(axis=0)
    assert tables <= 10 and forgotten <= names_module.PRUNED_NAMES and state.names.by_key == {0: ""}


@pytest.mark.parametrize("seed", range(60))
def test_no_table_loses_a_source_whatever_happens_between_the_steps(seed, monkeypatch):
    def change():
        table = rng.choice(tables)
        if rng.random() < 0.3:
            table.clear()
        else:
            new = rng.sample(SOURCES, 3)
            names.learn(new) if rng.random() < 0.5 else names.add({source_key(one): one for one in new})
            table += new
        assert set(names.of(distinct(keys_of(table))).values()) >= set(table)
        for source in (source for table in tables for source in table):
            assert names.get(key := source_key(source)) == source
            assert all(key in names.keys_of([worker]).tolist() for worker in workers_of(source))

    monkeypatch.setattr(names_module, "PRUNED_NAMES", 2)
    monkeypatch.setattr(names_module, "PRUNED_ROWS", 4)
    rng, names, tables = Random(seed), Names(), [[] for _ in range(4)]
    for _ in range(4):
        for _ in names.prune(map(keys_of, tables)):
            change()
    list(names.prune(map(keys_of, tables)))
    fresh = Names({source_key(one): one for table in tables for one in table})
    assert names.by_key == fresh.by_key
    assert all(sorted(names.keys_of([one])) == sorted(fresh.keys_of([one])) for one in WORKERS)
