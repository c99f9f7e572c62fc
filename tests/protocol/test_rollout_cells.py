"""Tables that grow by their single rollouts' cells, beside others that come and go."""

import random
from unittest.mock import patch

import pytest

from clippool.model.provenance import LostDraw
from clippool.model.rollouts import Packer, ReportedRollout
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, StoredSpec
from clippool.protocol.job.work import cells_of
from clippool.protocol.reports import tables as module
from clippool.protocol.reports.singles import are_complete, arrived_in
from clippool.protocol.reports.tables import Tables

LOSS = (LostDraw(0, "error"),)


def opened(tables, key, spec):
    table = tables.open(key, spec.shards, 0, [(0, 1)], 0, 0, per_shard=spec.most_rollouts)
    table.open_from(0)
    return table


@pytest.mark.parametrize("shards", [100_000, 200_000])
def test_a_scheduled_job_is_admitted_with_room_for_its_rollouts_or_its_lists_of_draws(shards):
    plain, scheduled = (Spec(shards, 600, rollouts_per_shard=20, task=task) for task in (None, "a:b"))
    assert cells_of(StoredSpec.of(scheduled)) > 8 * cells_of(StoredSpec.of(plain))


def test_the_first_of_two_rivals_in_one_batch_wins_even_if_the_other_is_copied_first():
    spec, tables = Spec(1, 60, rollouts_per_shard=1), Tables(1)
    (table := opened(tables, 1, spec)).grow_to(1)
    tables.names.add({1: "first", 2: "second"})
    rows = b"".join(Packer(1, spec).pack(ReportedRollout("job", 0, 0, score)) for score in (0, 1))
    tables.place(rows, (1).to_bytes(8, "little") + (2).to_bytes(8, "little"), 7, (0, 0, 0), 0)
    twin = opened(Tables(1), 1, spec)
    twin.merge(table.copy(tables.names, ~table.seen(), with_outranked=True), 0)
    assert twin.column("worker").tolist() == [2]
    twin.merge(table.copy(tables.names), 0)
    assert twin.column("worker").tolist() == [1]


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.slow
def test_every_table_keeps_its_rows_and_counts_as_the_columns_grow(seed):
    rng, jobs = random.Random(seed), {}
    with patch.object(module, "FIRST_CELLS", 4096):
        tables = Tables(1)
    for key in range(1, 400):
        if not jobs or rng.random() < 0.1:
            spec = Spec(rng.choice((2, 300)), 60, rollouts_per_shard=rng.choice((1, 3, 20)))
            jobs[key] = spec, opened(tables, key, spec), {}
        spec, table, shards = jobs[rng.choice(list(jobs))]  # the shard of each cell that has a row
        shard, rollout = rng.randrange(spec.shards), rng.randrange(spec.most_rollouts)
        if (draw := rng.random()) < 0.03:
            tables.close(jobs.pop(table.key)[1])
        elif draw < 0.1:
            table.redo(ShardSet.of([shard]), 0)
            for cell in [cell for cell, own in shards.items() if own == shard]:
                del shards[cell]
        else:
            is_pending = draw < 0.2
            one = ReportedRollout(
                "job", shard, rollout, None, 0, table.generation, lost=LOSS, is_pending=is_pending
            )
            row = Packer(table.key, spec).pack(one)
            for cell in tables.too_small_for(row).values():
                table.grow_to(cell)
            assert tables.place(row, bytes(8), key, (0, 0, 0), 0) == ([], [])
            shards[table.layout.cell(shard, rollout, is_pending)] = shard
    assert max(table.base for _, table, _ in jobs.values()) > 4096
    for spec, table, shards in jobs.values():
        assert table.column("shard").tolist() == sorted(shards)
        (twin := opened(Tables(1), 1, spec)).merge(table.copy(tables.names), 0)
        assert twin.extent == table.extent
        assert table.are_complete().tolist() == are_complete(table.layout, table.seen()).tolist()
        assert not table.has_singles or table.extent.arrived == arrived_in(table.layout, table.seen())
