"""Which rows of an open job a replica sends to a backup."""

import pytest

from clippool.model.note import Note
from clippool.model.spec import Spec, StoredSpec
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Copy
from clippool.protocol.reports.values import Entry, Reports
from clippool.server.changes import _unsent
from tests.storage.jobs import reports_of

ENTRY = Entry("job", StoredSpec.of(Spec(shards=9, deadline_s=9)), 0, 1)


def sent_by(shards, slices, by_others=(), seed=0):
    state, every = State(lambda key: None), reports_of(seed, range(9))
    rows = every.array[shards]
    rows["values"][:, 0, 2] = 20
    held = Reports(rows.tobytes(), every.names)
    job = state.merge(Copy(1, ENTRY, [], held, Note(), 0), 0)
    return _unsent(job.table, state.names, 0, slices, by_others).array["shard"].tolist()


@pytest.mark.parametrize(
    ("shards", "seed", "sent"),
    [([1, 2], 0, []), ([0, 1, 2], 0, [0]), ([1, 3], 0, [1, 3]), ([1, 2], 1, [1, 2])],
)
def test_it_leaves_out_anothers_rows_only_if_it_has_the_very_same(shards, seed, sent):
    assert sent_by([1, 2], first := {}) == [1, 2]
    assert sent_by(shards, own := {}, [first], seed) == sent
    assert sent_by([*shards, 8], own, [first], seed) == [8]
