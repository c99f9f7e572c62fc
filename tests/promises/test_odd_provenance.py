"""Odd but valid facts about a report's draws are saved and pooled like any others."""

import pytest

from tests.plain_http import report
from tests.promises.test_own_schedulers import checked_result, submit


@pytest.mark.parametrize("ages", [(0, 0.0, -0.0), (-0.0, 0.0, 0)])
def test_equal_ages_that_are_written_differently_are_all_counted(api, client, ages):
    job = submit(client, shards=3, rollouts_per_shard=None)
    for shard, age_s in enumerate(ages):
        lost = [{"rollout": 0, "cause": "error", "age_s": age_s}]
        assert api.post([report(job.id, shard, lost=lost, others=[job.id])])["saved"] == 1
    assert checked_result(job).redrawn == {"error": 3}
