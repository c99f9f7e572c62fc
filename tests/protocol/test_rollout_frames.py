"""Tables that take frames of single rollouts, beside others that come and go."""

import random
from itertools import permutations

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.note import Note
from clippool.model.provenance import LostDraw, Provenance, source_key
from clippool.model.rollouts import Packer, ReportedRollout
from clippool.model.spec import Spec, StoredSpec
from clippool.protocol.consensus.state import State
from clippool.protocol.ingest.intake import merge_frame
from clippool.protocol.job.work import cells_of
from clippool.protocol.messages import Accept, Append, Copy, Decide
from clippool.protocol.reports.draws.sent import as_packed
from clippool.protocol.reports.singles import are_complete, arrived_in
from clippool.protocol.reports.values import Closed, Entry, RedoDecision, Reports
from clippool.protocol.sync.replay import replay
from tests.protocol.test_sent_rows import SPEC as SENT_SPEC
from tests.protocol.test_sent_rows import joined, random_rollout, winners_among

LOSS = (LostDraw(0, "error"),)


def opened(state, key, spec):
    entry = Entry(f"job {key}", StoredSpec.of(spec), 0, 0)
    (table := state.merge(Copy(key, entry, [], Reports(), Note(), 0), 0).table).open_from(0)
    return table


def new_state():
    return State(lambda key: None)


def take(state, rows, workers, stamp):
    keys = b"".join(source_key(one).to_bytes(8, "little") for one in workers)
    return merge_frame(state, Append(0, stamp, (), False, rows, keys, workers), 0, replaying=False)


def held(table):
    return as_packed(table.layout, table.draws.shown(np.arange(table.layout.rollouts)))


@pytest.mark.parametrize(("shards", "draws"), [(100_000, 20), (200_000, 5)])
def test_a_scheduled_job_is_admitted_with_room_for_its_rollouts_or_its_blocks(shards, draws):
    plain, scheduled = (Spec(shards, 600, rollouts_per_shard=20, task=task) for task in (None, "a:b"))
    assert cells_of(StoredSpec.of(scheduled)) == (1 + draws) * cells_of(StoredSpec.of(plain))


@pytest.mark.parametrize("workers", [["a", "b"], ["b", "a"], ["a", "a"]])
def test_the_first_of_two_rivals_in_one_batch_wins_even_if_the_other_is_copied_first(workers):
    table = opened(state := new_state(), 1, spec := Spec(1, 60, rollouts_per_shard=1))
    rows = b"".join(Packer(1, spec).pack(ReportedRollout("job", 0, 0, score)) for score in (0, 1))
    for _ in "sent", "sent again":
        assert take(state, rows, workers, 7) == ([], [1])
    both = table.draws.take(np.arange(1))
    for order in permutations(range(len(both.array))):
        twin = opened(new_state(), 1, spec)
        for place in order:
            twin.merge(Reports(draws=both.take(np.array([place]))), 0)
        assert held(twin).array["values"][0, 0, 0] == 0 and held(twin) == held(table)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.slow
def test_every_table_keeps_its_rows_and_counts_as_others_come_and_go(seed):
    rng, jobs = random.Random(seed), {}
    state = new_state()
    for key in range(1, 400):
        if not jobs or rng.random() < 0.1:
            spec = Spec(rng.choice((2, 300)), 60, rollouts_per_shard=rng.choice((1, 3, 20)))
            jobs[key] = spec, opened(state, key, spec), {}
        spec, table, shards = jobs[rng.choice(list(jobs))]  # the shard of each cell that has a row
        shard, rollout = rng.randrange(spec.shards), rng.randrange(spec.most_rollouts)
        if (draw := rng.random()) < 0.03:
            state.drop(state.jobs[jobs.pop(table.key)[1].key])
        elif draw < 0.1:
            state.jobs[table.key].redo(RedoDecision("redo", [(shard, shard)], kept=0), 0)
            for cell in [cell for cell, own in shards.items() if own == shard]:
                del shards[cell]
        else:
            is_pending = draw < 0.2
            one = ReportedRollout(
                "job", shard, rollout, None, 0, table.generation, lost=LOSS, is_pending=is_pending
            )
            source = Provenance("w", lost=(LostDraw(rollout, "error"),))
            assert take(state, Packer(table.key, spec).pack(one), [source], key) == ([], [])
            shards[table.layout.cell(shard, rollout, is_pending)] = shard
    for _, table, shards in jobs.values():
        assert held(table).array["shard"].tolist() == sorted(shards)
        assert (seen := table.seen_or_drawn()).nonzero()[0].tolist() == sorted(shards)
        copy = state.jobs[table.key].copy(state.names, 0)
        assert new_state().merge(copy, 0).table.extent == table.extent
        assert table.are_complete().tolist() == are_complete(table.layout, seen).tolist()
        assert not table.has_singles or table.extent.arrived == arrived_in(table.layout, seen)


@pytest.mark.parametrize("seed", range(5))
def test_a_vote_that_0_15_logged_by_the_digest_of_its_cells_is_replayed(seed):
    rng = random.Random(seed)
    sent = [random_rollout(rng, stamp) for stamp in range(1, 30)]
    cells = replace(joined(list(winners_among(sent))).with_uris_in_sources(), stamps=b"")
    records = [Decide(1, 0, Entry("job", StoredSpec.of(SENT_SPEC, 13), 0, 0))]
    for one in (one.with_uris_in_sources() for one in sent):
        head = 0, int.from_bytes(one.stamps, "little"), SENT_SPEC.metric_names, False
        records.append(
            Append(*head, (1).to_bytes(8, "little") + one.rows[8:], one.rows[:8], [*one.names.values()])
        )
    closed = Closed(b"{}", b"{}", cells.digest(), 0, 1, 0, failed=b"")
    _, misfits = replay(state := new_state(), [*records, Accept(0, 1, 1, (1, 1, 0), closed)], 0)
    assert not misfits and state.jobs[1].register.accepted.reports == cells
