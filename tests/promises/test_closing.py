"""Reports that a team has paid for are not turned away by a guess."""

import time

import pytest

from tests.plain_http import assert_problem, new_id

pytestmark = pytest.mark.integration


def submit(api, **spec):
    job = new_id()
    assert api("PUT", f"/v1/jobs/{job}", {"shards": 200, "deadline_s": 600} | spec).status == 201
    return job


def test_with_no_declared_minimum_a_job_waits_for_a_second_pass_and_says_so(api):
    job = submit(api)
    api.save(job, range(198))
    assert "`close`" in api.read(job, wait=5)["progress"]["waiting_for"]
    api.save(job, [198, 199])
    assert api.closed(job)["result"]["closed_by"] == "all_shards"


def test_a_wait_can_do_without_the_progress(api):
    job = submit(api)
    brief = api("GET", f"/v1/jobs/{job}?wait=0.01&progress=0").json
    assert brief == {name: value for name, value in api.read(job).items() if name != "progress"}
    api.save(job, range(200))
    assert api("GET", f"/v1/jobs/{job}?wait=60&progress=0").json == api.closed(job)


def test_a_declared_minimum_lets_stragglers_be_dropped(api):
    job = submit(api, min_coverage=0.98)
    api.save(job, range(198))
    closed = api.closed(job)
    assert (closed["spec"]["close"], closed["result"]["closed_by"]) == ("auto", "inferred")


def test_a_recorded_failure_keeps_an_inferred_end_open_for_a_second_pass_but_not_for_good(api):
    job = submit(api, min_coverage=0.9)
    for shard in (198, 199):
        assert api("POST", f"/v1/jobs/{job}/failures", {"shard": shard, "error": "429"}).status == 202
    api.save(job, range(198))
    time.sleep(5)
    api.save(job, [198])
    result = api.closed(job)["result"]
    assert (result["closed_by"], result["missing"]) == ("inferred", [[199, 199]])


def test_a_busy_fleet_may_pause(api):
    job = submit(api, min_coverage=0.5)
    for first in range(0, 140, 10):
        api.save(job, range(first, first + 10))
    time.sleep(3)
    api.save(job, range(140, 200))
    assert api.closed(job)["result"]["coverage"] == 1


@pytest.mark.parametrize("expect", [199, [[0, 197], 198]])
def test_close_waits_for_what_the_team_has_computed(api, expect):
    job = submit(api)
    api.save(job, range(197))
    began = time.monotonic()
    assert api("POST", f"/v1/jobs/{job}/close", {"expect": expect}).status == 202
    if api.read(job, wait=0.9)["status"] == "running":
        refused = api.post(
            [{"job": job, "shard": s, "estimate": 0, "precision": 9, "n": 9} for s in (197, 198)]
        )
        assert not refused["refused"] or time.monotonic() - began > 2
    result = api.closed(job)["result"]
    assert result["closed_by"] == "map_ended"
    assert result["missing"] == [[199, 199]] or time.monotonic() - began > 2


def test_an_expected_report_that_never_comes_does_not_hold_the_job(api):
    job = submit(api)
    api.save(job, range(197))
    for wrong in (201, [[0, 200]], "all"):
        assert_problem(api("POST", f"/v1/jobs/{job}/close", {"expect": wrong}), 422, "invalid", "expect")
    api("POST", f"/v1/jobs/{job}/close", {"expect": 199})
    assert api.closed(job)["result"]["missing"] == [[197, 199]]
