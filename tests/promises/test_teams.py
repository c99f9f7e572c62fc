"""Named tokens, and whose a job is."""

import json

import pytest

import clippool
from tests.node.harness import cli, eventually
from tests.plain_http import Api, assert_problem, new_id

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
            assert_problem(api("POST", f"{path}/{verb}", body, token=other), 403, "forbidden", red)
    read = api("GET", path, token=theirs).json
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
