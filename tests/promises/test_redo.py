"""A rerun replaces a broken worker's reports, and a late report is kept."""

import pytest

from tests.plain_http import assert_problem, new_id, report

pytestmark = pytest.mark.integration


def codes(receipt):
    return [one["code"] for one in receipt["refused"]]


def test_a_redo_voids_old_reports_for_good_and_is_safe_to_repeat(api):
    job = api.submit()
    path = f"/v1/jobs/{job}"
    api.save(job, range(6))
    broken = [report(job, shard, estimate=0) for shard in (6, 7)]
    api.post(broken, "broken")
    asked = {"workers": ["broken"], "shards": [0], "request": "once"}
    redone = api("POST", f"{path}/redo", asked).json
    assert (redone["generation"], redone["shards"]) == (1, [[0, 0], [6, 7]])
    assert codes(api.post(broken, "broken")) == ["void", "void"]
    assert api("GET", f"{path}/shards/6").json["state"] == "void"
    assert codes(api.post([report(job, 6, generation=2)])) == ["invalid"]
    assert not codes(api.post([report(job, shard, generation=1) for shard in (0, 6, 7)], "broken"))
    assert api("POST", f"{path}/redo", asked).json == redone
    assert api.read(job)["progress"]["counted"] == [[0, 7]]
    api.save(job, [8, 9])
    result = api.closed(job)["result"]
    assert (result["redone"], result["flags"]["conflicting"]) == ([redone], [])
    assert all(one["estimate"] for one in api("GET", f"{path}/reports").json["reports"])
    assert api("POST", f"{path}/redo", asked).json == redone
    assert_problem(api("POST", f"{path}/redo", {"shards": [1]}), 409, "conflict", "from_job")


def test_short_shards_can_be_redone(api):
    job = api.submit()
    api.post([report(job, shard, n=8, unscored=12 * (shard < 3)) for shard in range(10)])
    short = api.read(job)["progress"]["short"]
    generation = api("POST", f"/v1/jobs/{job}/redo", {"shards": short}).json["generation"]
    api.post([report(job, shard, generation=generation) for shard in range(3)])
    assert api.closed(job)["result"]["rollout_coverage"] == 1


def test_a_late_report_is_refused_but_a_later_job_takes_it_over(api):
    job = api.submit()
    api.save(job, range(8))
    closed = api("POST", f"/v1/jobs/{job}/cancel").body
    assert codes(api.post([report(job, 8)])) == ["closed"]
    assert api("GET", f"/v1/jobs/{job}").body == closed
    assert [api("GET", f"/v1/jobs/{job}/shards/{s}").json["state"] for s in (7, 8, 9)] == [
        "counted",
        "late",
        "missing",
    ]
    assert api.read(api.submit(from_job=job))["progress"]["counted"] == [[0, 8]]


def test_a_peek_cannot_be_taken_for_a_result(api):
    job = api.submit()
    assert api("GET", f"/v1/jobs/{job}/peek").json["provisional_estimate"] is None
    api.save(job, range(5))
    peek = api("GET", f"/v1/jobs/{job}/peek").json
    assert (peek["provisional"], peek["coverage"]) == (True, 0.5)
    assert 0.3 < peek["provisional_estimate"] < 0.5
    assert not peek.keys() & {"estimate", "interval", "result", "status"}


def test_jobs_are_found_by_label_status_time_and_name(api):
    model = new_id()
    jobs = [api.submit(labels={"model": model, "suite": suite}) for suite in ("a", "b", "a=b")]
    api.save(jobs[0], range(10))
    times = [api.closed(jobs[0])["accepted_at"], api.read(jobs[2])["accepted_at"]]

    def found(query):
        page = api("GET", f"/v1/jobs?label=model={model}&{query}").json
        assert not page["partial"]
        return {job["id"] for job in page["jobs"]}

    assert found("") == found(f"since={times[0]}") == set(jobs)
    assert found("label=suite=a") == found("status=final") == {jobs[0]}
    assert found("label=suite=a=b") == found(f"search={jobs[2][5:20].upper()}") == {jobs[2]}
    assert found("status=running") == set(jobs[1:])
    assert not found(f"until={times[0]}") and jobs[2] in found(f"since={times[1]}")
