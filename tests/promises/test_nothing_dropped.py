"""What the service calls saved or kept can be read back, and each field is honoured or refused."""

import pytest

from tests.plain_http import report

pytestmark = pytest.mark.integration


def test_a_seeded_job_keeps_the_scores_and_lengths_of_a_whole_report(api):
    job = api.submit(1, seeded=True, rollouts_per_shard=2)
    lost = [{"rollout": 0, "cause": "error"}]
    api.post([report(job, 0, estimate=0.5, precision=4, n=2, scores=[0, 1], seconds=[3, 4], lost=lost)])
    api.closed(job)
    rollouts = api("GET", f"/v1/jobs/{job}/rollouts").json["rollouts"]
    assert [(one["scores"], one["seconds"], one.get("lost")) for one in rollouts] == [
        (0, 3, None),
        (1, 4, None),
    ]
