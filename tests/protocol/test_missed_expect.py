"""A `close` with `expect` is on a quorum, which need not have the proposer in it."""

import pytest

from clippool.model.note import Note
from clippool.protocol.job.closing import EXPECT_S
from tests.protocol.cluster import NAMES, A, B, C, Cluster


@pytest.mark.parametrize("comes", [False, True])
@pytest.mark.parametrize("expect", [3, [[0, 2]]])
@pytest.mark.parametrize("earlier", [None, 2])
def test_a_proposer_that_missed_an_expect_waits_for_it(earlier, expect, comes):
    cluster = Cluster.with_job()
    for shard in 0, 1:
        cluster.report(NAMES, shard)
    cluster.note([B, C], Note(map_ended=True, expect=expect))
    cluster.note(NAMES, Note(map_ended=True, expect=earlier))
    cluster.run(after_s=EXPECT_S / 2)
    assert not cluster.result(A)
    if comes:
        cluster.report(NAMES, 2)
    cluster.run(after_s=0 if comes else EXPECT_S)
    assert len(cluster.result(A).counted) == 2 + comes
