"""A whole report counts in place of its shard's single rollouts, so it must have all that those had."""

import pytest

from clippool.scheduler.jobs.draws import OpenShard
from tests.protocol.test_fold import single


@pytest.mark.parametrize("uris", [("s3://a", ""), ("", "")])
def test_a_whole_report_keeps_the_uris_of_its_saved_rollouts(uris):
    shard = OpenShard(0, 0, most=4, size=2)
    for at, uri in enumerate(uris):
        shard.recall(single(at, (1.0,), uri=uri), metrics=1)
    assert shard.fold((), lambda _: 1, ()).provenance.uris == (uris if any(uris) else ())
