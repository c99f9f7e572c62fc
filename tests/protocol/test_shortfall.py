"""A large table knows its coverage without a search, whatever has changed it."""

from random import Random

import numpy as np
import pytest

from clippool.model.coverage import metric_coverages
from clippool.model.report import packed
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.reports import values
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.shortfall import MAX_ERROR
from clippool.protocol.reports.tables import Table, Tables
from clippool.protocol.reports.values import Reports
from tests.reducer.staging import run

pytestmark = pytest.mark.integration

SHARDS, METRICS = 12, 3


def row(rng, key, table, short_share):
    n, unscored = [7] * METRICS, 0
    if rng.random() < short_share:
        n, unscored = [rng.choice([0, 1, 3, 7, 10**9]) for _ in n], rng.choice([0, 0, 1, 2**32 - 1])
    scores = [value for count in n for value in (0.5, 4, count)]
    shard, generation = rng.randrange(SHARDS + 1), rng.choice([0, table.generation])
    return packed(METRICS).pack(key, shard, rng.randrange(3), generation, unscored, 0, *scores)


@pytest.mark.parametrize("seed", range(60))
def test_it_agrees_with_a_search_after_frames_rivals_copies_and_redos(seed, monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 200)
    rng, tables = Random(seed), Tables(METRICS)
    first, share = seed % METRICS, rng.choice([0.05, 0.5, 1])
    both = [tables.open(key, SHARDS, 0, [(0, 1)] * METRICS, -1, 0, first=first) for key in (1, 2)]
    tables.open_from({1: 0, 2: 0})
    for stamp in range(1, 60):
        table, worker, step = rng.choice(both), rng.randrange(1, 4), rng.random()
        if step < 0.6:
            rows = b"".join(row(rng, one.key, one, share) for one in rng.choices(both, k=4))
            tables.place(rows, np.full(4, worker, np.uint64).tobytes(), stamp, (0, 0, 0), 0)
        elif step < 0.85:
            copied = Reports(b"".join(row(rng, worker, table, share) for _ in range(4)), {}, METRICS).array
            table.merge(Reports(copied[copied["shard"] < SHARDS].tobytes(), {}, METRICS), 0)
        else:
            table.redo(ShardSet.of([rng.randrange(SHARDS)]), 0)
            table.outdate(Outdated({worker: table.generation}))
        if rng.random() < 0.5:
            rough, has_short = table.rough_coverage(), table.has_short()
            exact = metric_coverages(table.column("values")[:, :, 2], table.column("unscored"), SHARDS, first)
            assert abs(rough - min(exact)) < MAX_ERROR and has_short == table.short().any()
            assert table.exact_coverage() == min(exact)
    assert all(one.count for one in both)


def test_coverage_that_is_exactly_at_its_limit_needs_no_reading_of_the_table(monkeypatch):
    async def scenario(world):
        spec = Spec(shards=500, deadline_s=600, min_coverage=0.98)
        await world.call(lambda reducer: reducer.jobs.submit("job", Submission.of(spec)), "n1/0")
        rows = b"".join(packed().pack(key_of("job"), at, 0, 0, 1, 0, 0.5, 4, 49) for at in range(500))
        await world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0")
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 10), "n1/0")
        assert closed.summary.status == "final"

    def column(table, name, *part):
        read.add(name)
        return real(table, name, *part)

    read, real = set(), Table.column
    monkeypatch.setattr(values, "SLICE_BYTES", 2000)
    monkeypatch.setattr(Table, "column", column)
    run(scenario)
    assert "values" not in read
