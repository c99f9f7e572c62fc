"""Odd but valid facts about a report's draws are saved and pooled like any others."""

import pytest

from clippool import LostDraw
from clippool.model.codec import to_json
from tests.plain_http import report
from tests.promises.test_own_schedulers import checked_result, submit


@pytest.mark.parametrize("ages", [(0, 0.0, -0.0), (-0.0, 0.0, 0)])
def test_equal_ages_that_are_written_differently_are_all_counted(api, client, ages):
    job = submit(client, shards=3, rollouts_per_shard=None)
    for shard, age_s in enumerate(ages):
        lost = [{"rollout": 0, "cause": "error", "age_s": age_s}]
        assert api.post([report(job.id, shard, lost=lost, others=[job.id])])["saved"] == 1
    assert checked_result(job).redrawn == {"error": 3}
    assert api("GET", f"/v1/jobs/{job.id}/reports").body.count(b'"age_s":0.0}') == 3


@pytest.mark.parametrize("age", [(), (0,), (-0.0,)])
def test_a_lost_draw_that_a_reducer_made_reads_as_it_will_from_a_disk(age):
    assert to_json(LostDraw(0, "unaccounted", *age)) == b'{"rollout":0,"cause":"unaccounted","age_s":0.0}'
