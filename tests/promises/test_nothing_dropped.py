"""What the service calls saved or kept can be read back, and each field is honoured or refused."""

import pytest

from tests.plain_http import assert_problem, report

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


def closed_with_rollouts(api, scores, **spec):
    """A cancelled job of two shards, of which the first has these single rollouts."""
    job = api.submit(2, **spec or {"rollouts_per_shard": 2})
    rollouts = [{"job": job, "shard": 0, "rollout": at, "scores": one} for at, one in enumerate(scores)]
    assert api("POST", "/v1/rollouts", {"rollouts": rollouts}).json["saved"] == len(scores)
    assert api("POST", f"/v1/jobs/{job}/cancel").status == 200
    return job


@pytest.mark.parametrize(
    ("scores", "codes", "conflicting"), [([None, None], ["closed"], None), ([0], [], [0])]
)
def test_a_whole_report_of_a_shard_that_closed_short_is_flagged_and_taken_over(
    api, scores, codes, conflicting
):
    job = closed_with_rollouts(api, scores)
    receipt = api.post([report(job, 0, estimate=1, n=2)])
    assert ([one["code"] for one in receipt["refused"]], receipt.get("conflicting")) == (codes, conflicting)
    api("POST", f"/v1/jobs/{(later := api.submit(2, from_job=job))}/cancel")
    assert [one["estimate"] for one in api("GET", f"/v1/jobs/{later}/reports").json["reports"]] == [1]


def test_a_late_whole_report_conflicts_if_it_differs_from_the_counted_rollouts(api):
    job = closed_with_rollouts(api, [0, 1])
    same, other = (report(job, 0, estimate=estimate, precision=4, n=2) for estimate in (0.5, 0.9))
    assert api.post([same, other]) == {"saved": 2, "refused": [], "conflicting": [1]}


def test_a_job_that_takes_over_keeps_the_most_rollouts_of_a_shard(api):
    later = api.read(api.submit(2, from_job=closed_with_rollouts(api, [1], max_rollouts_per_shard=4)))
    assert (later["spec"].get("max_rollouts_per_shard"), later["progress"]["counted"]) == (4, [])


def test_a_report_may_name_its_own_worker_and_list_its_scores(api):
    job = api.submit(2, rollouts_per_shard=1)
    api.post([report(job, 0, n=1, worker="own"), report(job, 1, n=1, estimate=1, scores=[1])], "batch")
    api.closed(job)
    assert [one["worker"] for one in api("GET", f"/v1/jobs/{job}/reports").json["reports"]] == [
        "own",
        "batch",
    ]
    assert [one["shard"] for one in api("GET", f"/v1/jobs/{job}/rollouts").json["rollouts"]] == [1]


def test_a_field_that_would_be_ignored_is_refused(api):
    job = api.submit(2)
    assert_problem(
        api("POST", "/v1/reports", {"attempt": 1, "reports": [report(job, 0)]}), 422, "invalid", "attempt"
    )
    (refusal,) = api.post([report(job, 0), report(job, 1, atempt=1)])["refused"]
    assert refusal["index"] == 1 and "atempt" in refusal["detail"]
