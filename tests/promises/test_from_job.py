"""A job takes over only reports that measure the same thing, and only those that the team wants."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.plain_http import Api, assert_problem, new_id, report

pytestmark = pytest.mark.integration

SPEC = {"shards": 10, "deadline_s": 600}


def cancelled(api, **spec):
    job = api.submit(**spec)
    assert api("POST", f"/v1/jobs/{job}/cancel").json["status"] == "cancelled"
    return job


@pytest.mark.parametrize(
    "change",
    [
        {"params": {"checkpoint": 2}},
        {"params": None},
        {"task": "other:run"},
        {"task": None},
        {"seed": 8},
        {"task_version": "v2"},
    ],
)
def test_reports_of_another_evaluation_are_refused(api, change):
    same = {"task": "suite:run", "params": {"checkpoint": 1}, "seed": 7}
    old, path = cancelled(api, **same), f"/v1/jobs/{new_id()}"
    assert_problem(api("PUT", path, SPEC | same | change | {"from_job": old}), 422, "invalid", *change)
    assert api("GET", path).status == 404


@pytest.mark.parametrize("planned", [20, None])
def test_more_rollouts_than_the_earlier_job_ran_are_wanted_or_else_refused(api, planned):
    old = api.submit(rollouts_per_shard=planned)
    api.save(old, range(10))
    api.closed(old)
    path, spec = f"/v1/jobs/{new_id()}", SPEC | {"from_job": old}
    too_many = api("PUT", path, spec | {"rollouts_per_shard": 200_001})
    assert_problem(too_many, 422, "invalid", "ran 20 rollouts a shard")
    assert api("PUT", path, spec | {"rollouts_per_shard": 21}).status == 201
    progress = api("GET", path).json["progress"]
    assert (progress["partial"], progress["rollout_coverage"]) == ([[0, 9]], pytest.approx(20 / 21))
    api("POST", f"{path}/cancel")
    assert api("PUT", f"/v1/jobs/{new_id()}", spec | {"rollouts_per_shard": 20}).status == 201


def test_what_is_left_out_comes_from_the_earlier_job_and_a_repeat_is_the_same_job(api):
    same = {"task": "suite:run", "params": {"checkpoint": 1}, "seed": 7, "task_version": "v1"}
    path, spec = f"/v1/jobs/{new_id()}", SPEC | {"from_job": cancelled(api, **same)}
    first, again = api("PUT", path, spec), api("PUT", path, spec)
    assert (first.status, again.status) == (201, 200)
    assert first.json["spec"].items() >= (same | {"redundancy": "hedge"}).items()
    api("POST", f"{path}/cancel")


def test_a_broken_workers_reports_and_named_shards_are_left_behind(api):
    old = api.submit()
    api.post([report(old, shard) for shard in range(6)], "sound")
    api.post([report(old, shard, estimate=0) for shard in range(6, 10)], "broken")
    assert api.closed(old)["status"] == "final"
    new = api.submit(from_job=old, without_workers=["broken"], without_shards=[0, [2, 4, 2]])
    assert api.read(new)["progress"]["counted"] == [[1, 1], [3, 3], [5, 5]]
    api.post([report(new, shard) for shard in (0, 2, 4, 6, 7, 8, 9)], "mended")
    assert not api.closed(new)["result"]["flags"]["conflicting"]
    assert {one["worker"] for one in api("GET", f"/v1/jobs/{new}/reports").json["reports"]} == {
        "sound",
        "mended",
    }
    for wrong, named in [
        ({"from_job": old, "without_workers": ["brokne"]}, "brokne"),
        ({"from_job": old, "without_shards": [10]}, "without_shards"),
        ({"without_workers": ["broken"]}, "from_job"),
    ]:
        assert_problem(api("PUT", f"/v1/jobs/{new_id()}", SPEC | wrong), 422, "invalid", named)


def test_a_conflict_stays_flagged(api):
    old = api.submit()
    api.save(old, range(9))
    api.post([report(old, 4, estimate=0.9)])
    api("POST", f"/v1/jobs/{old}/cancel")
    new = api.submit(from_job=old)
    api.save(new, [9])
    assert api.closed(new)["result"]["flags"]["conflicting"] == [[4, 4]]


def test_every_answer_to_a_submit_has_the_earlier_reports(own):
    api = Api(own)
    old = api.submit(shards=300_000)
    for first in range(0, 250_000, 50_000):
        api.save(old, range(first, first + 50_000))
    api("POST", f"/v1/jobs/{old}/cancel")
    assert api.closed(old)["status"] == "cancelled"
    own.pause("n3")
    api.urls = api.urls[:2]
    spec = {"shards": 300_000, "deadline_s": 600, "from_job": old}

    def submit(path):
        while (reply := api("PUT", path, spec)).status in (429, 503):
            pass
        return reply.json["progress"]["counted"]

    with ThreadPoolExecutor(6) as threads:
        for _ in range(3):
            assert list(threads.map(submit, [f"/v1/jobs/{new_id()}"] * 6)) == [[[0, 249_999]]] * 6
