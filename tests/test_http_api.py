"""The HTTP API as a client in any language sees it."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import clippool
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster
from tests.plain_http import Api, assert_problem, new_id, report

pytestmark = pytest.mark.integration

POOLED = (
    *("estimate", "stderr", "interval", "interval_with_missing"),
    *("clip_bound", "plain_mean", "precision_share", "precision_cap"),
)


@pytest.fixture
def api(cluster):
    return Api(cluster)


def test_a_spec_is_accepted_once_and_compared_with_its_defaults(api):
    path, spec = f"/v1/jobs/{new_id()}", {"shards": 10, "deadline_s": 600}
    first = api("PUT", path, spec)
    assert (first.status, first.json["status"]) == (201, "running")
    defaults = {"min_coverage": 0.98, "weighting": "auto", "close": "manual", "redundancy": "none"}
    assert first.json["spec"].items() >= (spec | defaults).items()
    assert isinstance(first.json["spec"]["seed"], int)
    for same in (spec, spec | defaults, {"deadline_s": 600.0, "shards": 10}, first.json["spec"]):
        again = api("PUT", path, same)
        assert (again.status, again.json["spec"]) == (200, first.json["spec"])
    for field, value in [("shards", 11), ("min_coverage", 0.5), ("seed", 1), ("labels", {"a": "b"})]:
        assert_problem(api("PUT", path, spec | {field: value}), 409, "conflict", field)


def test_of_racing_specs_exactly_one_is_accepted(api):
    path = f"/v1/jobs/{new_id()}"
    with ThreadPoolExecutor(9) as threads:
        replies = list(threads.map(lambda n: api("PUT", path, {"shards": n, "deadline_s": 60}), range(1, 10)))
    assert sorted(reply.status for reply in replies) == [201] + [409] * 8
    assert replies[api("GET", path).json["spec"]["shards"] - 1].status == 201


def test_params_and_labels_come_back_as_sent_and_compare_in_any_order(api):
    params, labels = {"b": [1, 2.5, None, True], "a": {"é": "<b>\n"}}, {"z": "\x1b[31m", "模型": "7"}
    job = api.submit(task="m:f", params=params, labels=labels)
    spec = api("POST", f"/v1/jobs/{job}/cancel").json["spec"]
    assert (spec["params"], spec["labels"]) == (params, labels)
    spec |= {"params": dict(reversed(params.items())), "labels": dict(reversed(labels.items()))}
    assert api("PUT", f"/v1/jobs/{job}", spec).status == 200


def test_ids_use_their_whole_alphabet_and_length(api):
    for job in (new_id().ljust(128, "."), f"A_{new_id()}-z", f"a_{new_id()}"):
        assert api("PUT", f"/v1/jobs/{job}", {"shards": 1, "deadline_s": 60}).json["id"] == job
        assert_problem(api("GET", f"/v1/jobs/{job.swapcase()}"), 404, "not_found")


def test_a_batch_spans_jobs_and_each_refusal_has_its_code(api):
    first, second, closed, ours = api.submit(), api.submit(), api.submit(), api.submit(task="m:f")
    api("POST", f"/v1/jobs/{closed}/cancel")
    reports = [report(job, 4) for job in (first, new_id(), closed, second, ours)]
    receipt = api.post([*reports, report(first, 5, unheard_of=1), "text", {"job": first}])
    codes = {1: "unknown_job", 2: "closed", 4: "not_assigned", 5: "invalid", 6: "invalid", 7: "invalid"}
    assert (receipt["saved"], {one["index"]: one["code"] for one in receipt["refused"]}) == (2, codes)
    assert [api.read(job)["progress"]["counted"] for job in (first, second, ours)] == [[[4, 4]], [[4, 4]], []]
    assert api.post([]) == {"saved": 0, "refused": []}


def test_a_report_sent_too_early_does_not_spoil_the_job(api):
    job = new_id()
    for _ in api.urls:
        assert api.post([report(job, 0)])["refused"][0]["code"] == "unknown_job"
    api("PUT", f"/v1/jobs/{job}", {"shards": 5, "deadline_s": 60})
    for shard in range(3):
        api.save(job, [shard])


def test_a_shard_counts_once_by_lowest_attempt_and_then_earliest(api):
    job = api.submit(4)
    api.post([report(job, 0, attempt=1, estimate=0.9), report(job, 1, estimate=0.2), report(job, 2)], "a")
    time.sleep(0.05)
    later = [report(job, 0, estimate=0.1), report(job, 1, estimate=0.8), report(job, 2), report(job, 2)]
    assert api.post(later, "b") == {"saved": 4, "refused": [], "conflicting": [0, 1]}
    api.post([report(job, 3, precision=None, n=1)], "c")
    result = api.closed(job)["result"]
    assert (result["flags"]["conflicting"], result["rollouts"]) == ([[0, 1]], 61)
    counted = api("GET", f"/v1/jobs/{job}/reports").json["reports"]
    assert [(one["shard"], one["estimate"], one["worker"]) for one in counted] == [
        (0, 0.1, "b"),
        (1, 0.2, "a"),
        (2, 0.4, "a"),
        (3, report(job, 3)["estimate"], "c"),
    ]
    assert counted[3]["precision"] is None
    assert api.post([report(job, 1, estimate=0.2), report(job, 2)], "a") == {"saved": 2, "refused": []}
    assert api.post(later, "b") == {"saved": 4, "refused": [], "conflicting": [1]}  # even now


def test_a_running_job_shows_progress_and_no_estimate(api):
    job = api.submit()
    api.save(job, [0, 1, 2, 7])
    failure = {"shard": 3, "error": "out of memory", "worker": "w", "attempt": 0}
    for shard in (3, 7):
        assert api("POST", f"/v1/jobs/{job}/failures", failure | {"shard": shard}).status == 202
    assert_problem(api("POST", f"/v1/jobs/{job}/failures", failure | {"shard": 10}), 422, "invalid", "shard")
    started = time.monotonic()
    running = api.read(job, wait=0.3)
    assert time.monotonic() - started >= 0.29
    assert (running["status"], running.get("result")) == ("running", None)
    expected = {
        "coverage": 0.4,
        "counted": [[0, 2], [7, 7]],
        "missing": [[3, 6], [8, 9]],
        "failures": [failure],
    }
    assert {name: running["progress"][name] for name in expected} == expected
    assert_problem(api("GET", f"/v1/jobs/{job}/reports"), 409, "conflict", "running")
    assert api("POST", f"/v1/jobs/{job}/cancel").json["result"]["failures"] == [failure]


def test_a_final_result_is_the_pool_of_its_counted_reports_and_flags_the_liar(api):
    job = api.submit(200, rollouts_per_shard=20, value_range=[0, 1])
    api.post([report(job, 44, estimate=1, precision=1e9, n=10**15)], "liar")
    api.save(job, [shard for shard in range(200) if shard not in (17, 18, 44)])
    assert api("POST", f"/v1/jobs/{job}/close").status == 202
    final = api.closed(job)
    result = final["result"]
    assert (final["status"], result["closed_by"], result["coverage"]) == ("final", "map_ended", 0.99)
    assert (result["counted"], result["missing"]) == ([[0, 16], [19, 199]], [[17, 18]])
    assert result["flags"].keys() >= {
        "precision_clipped",
        "n_clipped",
        "downweighted",
        "outlying",
        "conflicting",
    }
    assert result["flags"]["n_clipped"] == [[44, 44]]
    assert re.fullmatch(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z", result["closed_at"])
    assert result["plain_mean"] > 0.99 > 0.41 > result["estimate"]
    assert result["interval_with_missing"][0] == result["interval"][0] < result["estimate"]
    counted = api("GET", f"/v1/jobs/{job}/reports").json["reports"]
    columns = ([one[name] for one in counted] for name in ("estimate", "precision", "n"))
    pooled = clippool.pool(*columns, rollouts_per_shard=20, value_range=(0, 1))
    assert (result["estimate"], result["clip_bound"]) == (pooled.estimate, pooled.clip_bound)
    assert api.post([report(job, 17)])["refused"][0]["code"] == "closed"
    assert api("POST", f"/v1/jobs/{job}/close").status == 202
    assert api("POST", f"/v1/jobs/{job}/cancel").json == api.closed(job) == final


def test_a_wait_ends_when_the_last_shard_comes_in(api):
    job = api.submit(1)
    with ThreadPoolExecutor(3) as threads:
        waits = [threads.submit(api.read, job, 1000) for _ in range(3)]
        time.sleep(0.2)
        api.save(job, [0])
        results = [wait.result(30)["result"] for wait in waits]
    assert {(one["closed_by"], one["estimate"], one["clip_bound"]) for one in results} == {
        ("all_shards", 0.3, None)
    }


def test_reaching_the_minimum_does_not_close_a_manual_job_but_an_auto_one_infers_the_end(api):
    manual, auto = api.submit(1000), api.submit(1000, close="auto")
    for job in (manual, auto):
        api.save(job, range(995))
    assert api.closed(auto)["result"]["closed_by"] == "inferred"
    assert api.read(manual, 1)["status"] == "running"


def test_close_under_the_minimum_runs_on_until_it_gets_there(api):
    job = api.submit(min_coverage=0.7)
    api.save(job, range(6))
    api("POST", f"/v1/jobs/{job}/close")
    assert api.read(job, 1.5)["progress"]["map_ended"]
    api.save(job, [6])
    final = api.closed(job)
    assert (final["status"], final["result"]["closed_by"], final["result"]["coverage"]) == (
        "final",
        "map_ended",
        0.7,
    )


def test_the_deadline_gives_final_or_incomplete_and_never_comes_early(api):
    started = time.monotonic()
    jobs = {}
    for count in (8, 7, 0):
        jobs[count] = api.submit(deadline_s=3, min_coverage=0.8)
        api.save(jobs[count], range(count))
    for count, job in jobs.items():
        closed = api.closed(job)
        assert time.monotonic() - started >= 3
        result = closed["result"]
        assert (result["closed_by"], result["coverage"], result["missing"]) == (
            "deadline",
            count / 10,
            [[count, 9]],
        )
        assert closed["status"] == ("final" if count == 8 else "incomplete")
        assert count == 8 or [result[name] for name in POOLED] == [None] * len(POOLED)
        assert len(api("GET", f"/v1/jobs/{job}/reports").json["reports"]) == count


def test_a_cancelled_job_has_no_estimate_even_with_enough_coverage(api):
    job = api.submit(min_coverage=0.5)
    api.save(job, range(9))
    cancelled = api("POST", f"/v1/jobs/{job}/cancel").json
    result = cancelled["result"]
    assert (cancelled["status"], result["closed_by"], result["counted"]) == (
        "cancelled",
        "cancelled",
        [[0, 8]],
    )
    assert [result[name] for name in POOLED] == [None] * len(POOLED)
    assert api("POST", f"/v1/jobs/{job}/cancel").json == api.closed(job) == cancelled


def test_reports_that_race_a_close_are_counted_exactly_when_they_are_saved(api):
    job = api.submit(10_000, min_coverage=0.0001)
    api.save(job, [9_999])

    def send_until_refused(first):
        saved = []
        for shard in range(first, 9_000, 6):
            if api.post([report(job, shard)])["refused"]:
                break
            saved.append(shard)
        return saved

    with ThreadPoolExecutor(6) as threads:
        senders = threads.map(send_until_refused, range(6))
        time.sleep(0.2)
        api("POST", f"/v1/jobs/{job}/close")
        saved = sorted(shard for shards in senders for shard in shards)
    assert list(clippool.ShardSet(api.closed(job)["result"]["counted"])) == [*saved, 9_999]


def test_from_job_takes_over_the_counted_reports_and_the_seed(api):
    old = api.submit()
    api.save(old, range(7))
    spec = {"shards": 10, "deadline_s": 60, "from_job": old}
    assert api("PUT", f"/v1/jobs/{new_id()}", spec).status in (409, 422)
    assert api("PUT", f"/v1/jobs/{new_id()}", spec | {"from_job": new_id()}).status in (404, 422)
    seed = api("POST", f"/v1/jobs/{old}/cancel").json["spec"]["seed"]
    assert api("PUT", f"/v1/jobs/{new_id()}", spec | {"shards": 5}).status in (409, 422)
    new = api.submit(from_job=old)
    running = api.read(new)
    assert (running["spec"]["seed"], running["progress"]["missing"]) == (seed, [[7, 9]])
    api.save(new, range(7, 10))
    assert api.closed(new)["result"]["rollouts"] == 200


def test_pages_list_every_job_once_and_newest_first(api):
    jobs = [api.submit(1, labels={"team": "a"}) for _ in range(5)]
    api.save(jobs[1], [0])
    api.closed(jobs[1])
    page = api("GET", "/v1/jobs?limit=2").json
    listed = page["jobs"]
    api.submit()  # a new job must not shift the later pages
    while page["next"]:
        page = api("GET", f"/v1/jobs?limit={2 if len(listed) < 6 else 500}&cursor={page['next']}").json
        listed += page["jobs"]
    assert [one["id"] for one in listed[:5]] == jobs[::-1]
    assert len({one["id"] for one in listed}) == len(listed)
    assert [(one["status"], one["estimate"]) for one in listed[3:5]] == [("final", 0.3), ("running", None)]
    assert listed[0]["labels"] == {"team": "a"}


def test_health_schema_metrics_and_dashboard_are_served(api):
    for _ in api.urls:
        assert api("GET", "/healthz", token=None).json == {"status": "ok", "waiting_for": None}
    assert "/v1/reports" in api("GET", "/openapi.json").json["paths"]
    assert b"# TYPE clippool_" in api("GET", "/metrics").body
    assert api("GET", "/").headers.get_content_type() == "text/html"


def test_overload_and_a_lost_quorum_carry_a_retry_hint(tmp_path):
    with LocalCluster(tmp_path, reducers=1, tuning=Tuning(max_open_jobs=3)) as cluster:
        api, spec = Api(cluster), {"shards": 1, "deadline_s": 600}
        for count in range(100):
            if (reply := api("PUT", f"/v1/jobs/job-{count}", spec)).status != 201:
                break
        assert_problem(reply, 429, "overloaded")
        assert int(reply.headers["Retry-After"]) >= 1
        assert_problem(api("GET", f"/v1/jobs/job-{count}"), 404, "not_found")
        assert api("PUT", "/v1/jobs/job-0", spec).status == 200
        api.save("job-0", [0])
        final = api.closed("job-0")

        cluster.kill(*cluster.names[1:])
        api.urls = api.urls[:1]
        assert api.read("job-0") == final
        for call in [
            ("GET", "/v1/jobs/job-1"),
            ("GET", "/v1/jobs/absent"),
            ("POST", "/v1/reports", {"reports": [report("job-1", 0)]}),
        ]:
            assert_problem(reply := api(*call), 503, "unavailable")
            assert int(reply.headers["Retry-After"]) >= 1
        assert api("GET", "/healthz").status == 503


def test_no_request_passes_a_teams_redo_off_as_the_services_own(api):
    job = api.submit(3, close="hold")
    api.post([report(job, 0)])
    for generation, request in enumerate(["scheduler verdict 1", " scheduler verdict 1"], 1):
        for _ in range(2):
            redo = {"shards": [0], "workers": ["w"], "request": request}
            assert api("POST", f"/v1/jobs/{job}/redo", redo).json["generation"] == generation
    assert api("POST", f"/v1/jobs/{job}/cancel").json["result"]["convicted_workers"] == []
