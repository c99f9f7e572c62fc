"""The document must not drift from the service."""

import json

import jsonschema
import openapi_spec_validator
import pytest

from clippool.server import openapi
from clippool.server.routing import Route
from tests.promises.test_teams import make_token

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def document(cluster, fetch):
    status, _, body = fetch(cluster.urls[0] + "/openapi.json")
    assert status == 200, "a route has no entry in openapi.OPERATIONS"
    return json.loads(body)


def operations(document):
    return {
        f"{verb.upper()} {path}": one
        for path, verbs in document["paths"].items()
        for verb, one in verbs.items()
    }


class Caller:
    """Makes real calls, and holds each answer to the document. A field that it lacks is an error."""

    def __init__(self, cluster, fetch, document):
        self.url, self.token, self.fetch = cluster.urls[0], cluster.token, fetch
        self.operations, self.succeeded = operations(document), set()
        schemas = document["components"]["schemas"]
        self.components = {
            "schemas": {name: one | {"additionalProperties": False} for name, one in schemas.items()}
        }

    def check(self, value, content):
        jsonschema.Draft202012Validator(content["schema"] | {"components": self.components}).validate(value)

    def __call__(self, route, expected, body=None, job="api-doc", query=""):
        method, pattern = route.split()
        url = self.url + pattern.format(id=job, name="app.js", shard=0, team="api-doc") + query
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        status, headers, answer = self.fetch(url, self.token, method, data)
        assert status == expected, answer
        operation, kind = self.operations[route], headers.get_content_type()
        content = operation["responses"][str(status)]["content"]
        if status < 300:
            self.succeeded.add(route)
            if body is not None:
                self.check(body, operation["requestBody"]["content"]["application/json"])
        if kind.endswith("json"):
            self.check(json.loads(answer), content[kind])
        else:
            assert kind in content or "text/*" in content


def test_it_is_valid_openapi_with_exactly_the_routes_that_are_served(document):
    openapi_spec_validator.validate(document)
    assert operations(document).keys() == openapi.OPERATIONS.keys()
    with pytest.raises(KeyError):
        openapi.document([Route("GET", "/v1/new", None, None)])


def test_the_documented_roles_are_the_enforced_ones(cluster, fetch, document):
    for route, operation in operations(document).items():
        method, pattern = route.split()
        url = cluster.urls[0] + pattern.format(id="api-doc-nobody", name="app.js", shard=0, team="nobody")
        allowed = {need["token"][0] for need in operation["security"]}
        assert (fetch(url, None, method)[0] == 401) == bool(allowed), route
        for role in ("submit", "report", "read"):
            refused = fetch(url, cluster.tokens[role], method)[0] == 403
            assert refused == bool(allowed and role not in allowed), (route, role)


def test_real_answers_of_every_route_fit_it(cluster, fetch, document):
    call = Caller(cluster, fetch, document)
    spec = {"shards": 5, "deadline_s": 600, "min_coverage": 0.5, "value_range": [0, 1], "labels": {"a": "b"}}
    report = {"job": "api-doc", "estimate": 0.5, "precision": None, "n": 20}
    worker = {"name": "w", "task": "api_doc:run", "zone": "z"}
    call("GET /v1/jobs/{id}", 404)
    call("PUT /v1/jobs/{id}", 400, b"{")
    call("PUT /v1/jobs/{id}", 413, spec | {"params": "x" * 70_000})
    call("PUT /v1/jobs/{id}", 422, spec | {"shards": 0})
    call("PUT /v1/jobs/{id}", 201, spec | {"close": "manual"})
    call("PUT /v1/jobs/{id}", 200, spec | {"close": "manual"})
    call("PUT /v1/jobs/{id}", 409, spec)
    call("POST /v1/reports", 200, {"reports": [report | {"shard": shard} for shard in (0, 1, 3, 9)]})
    call("POST /v1/jobs/{id}/failures", 202, {"shard": 2, "error": "no sandbox"})
    call("POST /v1/jobs/{id}/spent", 200, {"meter": "m", "spent": {"tokens": 7}})
    call("GET /v1/jobs/{id}", 200)
    call("GET /v1/jobs/{id}/reports", 409)
    call("GET /v1/jobs/{id}/peek", 200)
    call("POST /v1/jobs/{id}/tokens", 200, {"tokens": [{"shards": [0], "worker": "w", "ttl_s": 60}]})
    call.token = make_token(cluster, "api-doc")
    call("PUT /v1/jobs/{id}", 201, spec | {"shared_with": ["a"]}, job="api-doc-owned")
    call("POST /v1/jobs/{id}/share", 200, {"teams": ["b"]}, job="api-doc-owned")
    call("POST /v1/jobs/{id}/unshare", 200, {"teams": ["a"]}, job="api-doc-owned")
    call("GET /v1/jobs/{id}/share", 200, job="api-doc-owned")
    call.token = cluster.token
    call("POST /v1/teams/{team}/quota", 200, {"open_jobs": 9})
    call("GET /v1/quotas", 200)
    call("POST /v1/jobs/{id}/labels", 200, {"labels": {"c": "d"}})
    call("GET /v1/jobs/{id}/labels", 200)
    call("POST /v1/jobs/{id}/deadline", 200, {"deadline_s": 900})
    call("DELETE /v1/jobs/{id}", 409)
    call("GET /v1/jobs/{id}/wanted", 200)
    call("GET /v1/jobs/{id}/doubted", 200)
    call("GET /v1/jobs/{id}/shards/{shard}", 200)
    call("GET /v1/jobs/{id}/shards/{shard}/logs", 200)
    call("POST /v1/jobs/{id}/redo", 200, {"shards": [[2, 4, 2]]})
    call("POST /v1/jobs/{id}/close", 202)
    call("GET /v1/jobs/{id}", 200, query="?wait=30")
    call("GET /v1/jobs/{id}/reports", 200)
    call("PUT /v1/jobs/{id}", 201, spec, job="api-doc-rival")
    rivals = [report | {"job": "api-doc-rival", "shard": shard} for shard in range(5)]
    call("POST /v1/reports", 200, {"reports": rivals})
    call("GET /v1/jobs/{id}", 200, job="api-doc-rival", query="?wait=30")
    call("GET /v1/jobs/{id}/reports/columns", 200, job="api-doc-rival")
    for path in "rank", "compare":
        call(f"POST /v1/{path}", 200, {"jobs": ["api-doc", "api-doc-rival"]})
    call("DELETE /v1/jobs/{id}", 200, job="api-doc-rival")
    call("PUT /v1/jobs/{id}", 201, spec | {"task": worker["task"], "params": {"k": [1]}}, job="api-doc-task")
    call("POST /v1/jobs/{id}/versions", 200, {"version": "b"}, job="api-doc-task")
    planned = {"rollouts_per_shard": 2, "shard_names": list("abcde")}
    call("PUT /v1/jobs/{id}", 201, spec | planned, job="api-doc-singly")
    rollout = {"job": "api-doc-singly", "shard": 0, "rollout": 1, "scores": 1, "lost": [{"cause": "error"}]}
    call("POST /v1/rollouts", 200, rollout)
    call("POST /v1/rollouts", 200, {"rollouts": [rollout | {"rollout": 0, "uri": "log", "seconds": 2}]})
    call("POST /v1/rollouts", 422, rollout | {"rollout": 2})
    for path in "rollouts", "rollouts/wanted", "rollouts/packed", "rollouts/columns":
        call(f"GET /v1/jobs/{{id}}/{path}", 200, job="api-doc-singly")
    call("GET /v1/jobs/{id}/shards", 200, job="api-doc-singly", query="?name=a")
    call("POST /v1/work/{name}", 409, {"worker": worker})
    call("POST /v1/workers/ban", 200, {"worker": "api-doc"})
    call("GET /v1/workers", 200)
    call("POST /v1/limits/set", 200, {"name": "api-doc", "max_running": 4})
    call("GET /v1/limits", 200)
    call("POST /v1/limits/remove", 200, {"name": "api-doc"})
    call("POST /v1/workers/clear", 200, {"worker": "api-doc"})
    call("GET /v1/jobs", 200, query="?limit=2&label=a=b&status=final")
    call("GET /v1/jobs", 422, query="?cursor=x")
    call("POST /v1/jobs/{id}/priority", 200, {"priority": 2}, job="api-doc-task")
    call("GET /v1/jobs/{id}/priority", 200, job="api-doc-task")
    call("GET /v1/queue", 200)
    call("GET /v1/ps", 200, query="?job=api-doc-task")
    call("POST /v1/cancel", 200, {"labels": {"c": "d"}})
    call("POST /v1/jobs/{id}/cancel", 200, job="api-doc-task")
    for path in (
        "/v1/cluster",
        "/healthz",
        "/readyz",
        "/livez",
        "/metrics",
        "/openapi.json",
        "/",
        "/assets/{name}",
    ):
        call(f"GET {path}", 200)
    assert call.succeeded == call.operations.keys() - {
        "POST /v1/records",
        "POST /v1/fleet",
        "POST /v1/workers/drain",  # these two need a worker, and answer as a ban does
        "POST /v1/workers/undrain",
        "POST /v1/work/{name}",
    }
