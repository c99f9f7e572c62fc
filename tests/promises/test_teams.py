"""Named tokens, and whose a job is."""

import json
import socket
from urllib.parse import urlsplit

import pytest

import clippool
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.wire import stream
from tests.node.harness import cli, eventually
from tests.plain_http import Api, assert_problem, new_id, report

pytestmark = pytest.mark.integration

SPEC = {"shards": 10, "deadline_s": 600}


def make_token(cluster, name, *options):
    token = cli("cluster", "token", "add", cluster.dir, name, *options).stdout.strip()
    api = Api(cluster)
    eventually(lambda: all(api("GET", "/v1/jobs/none", token=token).status != 401 for _ in cluster.urls))
    return token


def test_only_a_jobs_owner_or_an_admin_changes_it(cluster, api):
    red, blue = new_id(), new_id()
    ours, theirs, path = make_token(cluster, red), make_token(cluster, blue), f"/v1/jobs/{new_id()}"
    assert api("PUT", path, SPEC, token=ours).json["owner"] == red
    for other in (theirs, cluster.tokens["submit"]):
        assert_problem(api("PUT", path, SPEC, token=other), 409, "conflict", "another token")
        for verb, body in [("close", None), ("cancel", None), ("redo", {"shards": [1]})]:
            assert_problem(api("POST", f"{path}/{verb}", body, token=other), 403, "forbidden", "another")
    read = api("GET", path, token=ours).json
    assert (read["status"], read["progress"]["map_ended"], read["progress"]["generation"]) == (
        "running",
        False,
        0,
    )
    assert [job["id"] for job in api("GET", f"/v1/jobs?owner={red}").json["jobs"]] == [read["id"]]
    assert not api("GET", f"/v1/jobs?owner={blue}").json["jobs"]
    assert api("POST", f"{path}/close", token=ours).status == 202
    assert api("POST", f"{path}/cancel").json["owner"] == red
    unowned = api.submit()
    assert api("POST", f"/v1/jobs/{unowned}/cancel", token=ours).status == 403
    assert api("POST", f"/v1/jobs/{unowned}/cancel", token=cluster.tokens["submit"]).status == 200


@pytest.fixture(scope="module")
def teams(cluster):
    red, blue, fleet = new_id(), new_id(), new_id()
    tokens = {"red": make_token(cluster, red), "blue": make_token(cluster, blue)}
    return tokens | {"fleet": make_token(cluster, fleet, "--roles", "report"), "admin": cluster.token}


def by_json(api, token, jobs):
    body = {"reports": [report(job, 0) for job in jobs]}
    return [(one["index"], one["code"]) for one in api("POST", "/v1/reports", body, token).json["refused"]]


def records_for(jobs):
    return b"".join(packed().pack(key_of(job), 0, 0, 0, 0, 0, 0.5, 1, 1) for job in jobs)


def by_packed_http(api, token, jobs):
    reply = api("POST", "/v1/records", stream.encode(stream.Records(1, "w", records_for(jobs))), token)
    return [(one.index, one.code) for one in stream.decode_answer(reply.body).refused]


def by_stream(api, token, jobs):
    frame, url = stream.encode(stream.Records(1, "w", records_for(jobs))), urlsplit(api.urls[0])
    with socket.create_connection((url.hostname, url.port), 60) as link, link.makefile("rb") as answers:
        link.sendall(stream.upgrade_request(url.netloc, token) + len(frame).to_bytes(4, "little") + frame)
        assert answers.read(len(stream.SWITCHED)) == stream.SWITCHED
        saved = stream.decode_answer(answers.read(int.from_bytes(answers.read(4), "little")))
    return [(one.index, one.code) for one in saved.refused]


@pytest.mark.parametrize("send", [by_json, by_packed_http, by_stream])
def test_a_team_reports_only_to_its_own_jobs_and_those_with_no_owner(api, teams, send):
    reds, blues, nobodys = new_id(), new_id(), api.submit()
    api("PUT", f"/v1/jobs/{reds}", SPEC, token=teams["red"])
    api("PUT", f"/v1/jobs/{blues}", SPEC, token=teams["blue"])
    assert send(api, teams["blue"], [blues, reds, nobodys]) == [(1, "not_assigned")]
    counted = [api.read(job)["progress"]["counted"] for job in (blues, reds, nobodys)]
    assert counted == [[[0, 0]], [], [[0, 0]]]
    assert send(api, teams["fleet"], [blues, reds]) == send(api, teams["admin"], [blues, reds]) == []


def test_another_teams_failure_and_late_report_are_not_kept(api, teams):
    job, heir, failure = new_id(), new_id(), {"shard": 0, "error": "out of memory"}
    api("PUT", f"/v1/jobs/{job}", SPEC, token=teams["red"])
    assert_problem(api("POST", f"/v1/jobs/{job}/failures", failure, teams["blue"]), 403, "forbidden", job)
    assert not api.read(job)["progress"]["failures"]
    assert api("POST", f"/v1/jobs/{job}/failures", failure, teams["red"]).status == 202
    api("POST", f"/v1/jobs/{job}/cancel")
    assert by_json(api, teams["blue"], [job]) == [(0, "not_assigned")]
    assert api("PUT", f"/v1/jobs/{heir}", SPEC | {"from_job": job}).json["progress"]["counted"] == []
    assert by_json(api, teams["red"], [job]) == [(0, "closed")]


def test_a_token_has_only_its_roles_and_is_stored_nowhere(cluster, api):
    name = new_id()
    token = make_token(cluster, name, "--roles", "read")
    assert api("PUT", f"/v1/jobs/{new_id()}", SPEC, token=token).status == 403
    assert "already a token" in cli("cluster", "token", "add", cluster.dir, name, code=1).stderr
    assert (
        "the roles are" in cli("cluster", "token", "add", cluster.dir, "x", "--roles", "root", code=1).stderr
    )
    listed = cli("cluster", "token", "list", cluster.dir, "--json").stdout
    assert {one["name"]: one["roles"] for one in json.loads(listed)}[name] == ["read"]
    for db in cluster.dir.glob("data/*/ledger/member/snap/db"):
        assert token.encode() not in db.read_bytes()


def test_a_token_outlasts_a_restart_and_its_revocation_reaches_an_open_stream(own):
    token = make_token(own, "team")
    own.kill(*own.names)
    own.start(*own.names)
    own.wait_healthy()
    with clippool.Client(own.urls, token, timeout=90) as client:
        job = client.submit("job", **SPEC)
        cli("cluster", "token", "revoke", own.dir, "team")
        with pytest.raises(clippool.Unauthorized):
            eventually(lambda: not job.status())
    with clippool.Client(own.urls, make_token(own, "team")) as client:
        assert client.job("job").cancel().status == "cancelled"


@pytest.mark.parametrize("query", ["labels=a", "status=final&status=running", "wait=1", "state"])
def test_a_query_that_would_be_ignored_is_refused(api, query):
    assert_problem(api("GET", f"/v1/jobs?{query}"), 422, "invalid", query.partition("=")[0])


def test_no_token_records_a_failure_in_a_job_with_a_task(api):
    job, failure = api.submit(task="nobody:runs"), {"shard": 0, "error": "out of memory"}
    assert_problem(api("POST", f"/v1/jobs/{job}/failures", failure), 403, "forbidden", "has a task")
    assert not api.read(job)["progress"]["ever_failed"]
    api("POST", f"/v1/jobs/{job}/cancel")
