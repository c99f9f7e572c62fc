"""What the HTTP API refuses, and how it says so."""

import contextlib
import math
import re
import socket

import pytest

from clippool.model import limits
from clippool.wire.frames import LENGTH
from clippool.wire.stream import SWITCHED, upgrade_request
from tests.plain_http import Api, assert_problem, new_id, report

pytestmark = pytest.mark.integration


@pytest.fixture
def api(cluster):
    return Api(cluster)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        *(("shards", value) for value in (0, -1, 1_000_001, 1.5, "10", None, True)),
        *(("deadline_s", value) for value in (0, -1, 1e300, "soon", None)),
        *(("min_coverage", value) for value in (0, 1.01, 98)),
        *(("value_range", value) for value in ([1, 0], [0, 0], [0], [0, 1, 2], "0,1", [0, 1e60])),
        *(("redundancy", value) for value in ("hedge", "replicate:1", "parity:0+1", "lots")),
        ("rollouts_per_shard", 0),
        ("weighting", "n"),
        ("close", "never"),
        ("task", ""),
        ("seed", -1),
        ("seed", 2**64),
        ("labels", {"a": 1}),
        ("params", 10**30),
        ("shard_count", 10),
    ],
)
def test_a_bad_spec_names_its_field_and_leaves_no_trace(api, field, value):
    path = f"/v1/jobs/{new_id()}"
    assert_problem(api("PUT", path, {"shards": 10, "deadline_s": 60, field: value}), 422, "invalid", field)
    assert_problem(api("GET", path), 404, "not_found")


@pytest.mark.parametrize("job", ["a%20b", "x" * 129, "a%2Fb", "%C3%A9", "a%0A", "%00", "%FF"])
def test_a_bad_id_is_refused(api, job):
    assert_problem(api("PUT", f"/v1/jobs/{job}", {"shards": 1, "deadline_s": 60}), 422, "invalid", "job id")
    assert api("GET", f"/v1/jobs/{job}").status in (404, 422)


@pytest.mark.parametrize("body", [b"", b"{", b'{"shards": 1,}', b"\xff\xfe", b"[" * 20_000], ids=range(5))
def test_broken_json_is_the_callers_error(api, body):
    job = api.submit()
    for method, path in [
        ("PUT", f"/v1/jobs/{new_id()}"),
        ("POST", "/v1/reports"),
        ("POST", f"/v1/jobs/{job}/failures"),
    ]:
        reply = api(method, path, body)
        assert (reply.status, reply.json["code"]) in [(400, "malformed"), (422, "invalid")]


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        ([], "object"),
        ({}, "reports"),
        ({"reports": 1}, "reports"),
        ({"worker": "w" * 129, "reports": []}, "worker"),
    ],
)
def test_a_batch_of_the_wrong_shape_is_named(api, body, cause):
    assert_problem(api("POST", "/v1/reports", body), 422, "invalid", cause)


def test_input_past_a_limit_is_refused(api):
    job = api.submit()
    announced = {"Content-Length": str(limits.MAX_BODY_BYTES + 1)}
    assert_problem(api("POST", "/v1/reports", headers=announced), 413, "too_large", "limit")
    many = {"reports": [report(job, 0)] * (limits.MAX_BATCH_REPORTS + 1)}
    assert_problem(api("POST", "/v1/reports", many), 413, "too_large", "batch")
    spec = {"shards": 1, "deadline_s": 1, "params": "x" * limits.MAX_SPEC_BYTES}
    assert_problem(api("PUT", f"/v1/jobs/{new_id()}", spec), 413, "too_large", "spec")
    assert api.read(job)["progress"]["counted"] == []


def test_wrong_paths_methods_and_queries_are_problems(api):
    job = api.submit()
    assert_problem(api("GET", "/v1/nothing"), 404, "not_found")
    assert api("PATCH", f"/v1/jobs/{job}").status == 405
    for method, tail in [
        ("GET", ""),
        ("GET", "?wait=60"),
        ("GET", "/reports"),
        ("POST", "/close"),
        ("POST", "/cancel"),
    ]:
        assert_problem(api(method, f"/v1/jobs/{new_id()}{tail}"), 404, "not_found")
    for wait in ("-1", "nan", "long"):
        assert_problem(api("GET", f"/v1/jobs/{job}?wait={wait}"), 422, "invalid", "wait")
    for query in ("limit=0", "limit=100000", "limit=x", "cursor=%FF"):
        assert_problem(api("GET", f"/v1/jobs?{query}"), 422, "invalid", query.partition("=")[0])


@pytest.mark.parametrize(
    ("field", "value"),
    [
        *(("estimate", value) for value in (math.nan, math.inf, 1e50, 1.01, -0.01, "0.5", None, 10**400)),
        *(("precision", value) for value in (0, -1, math.nan, "high")),
        *(("n", value) for value in (0, -3, 2.5, math.nan, math.inf, None)),
        *(("shard", value) for value in (-1, 3, 2**32 + 1, 1.5, "1", None)),
        *(("attempt", value) for value in (-1, 2**32)),
        ("job", 7),
    ],
    ids=lambda value: str(value)[:12],
)
def test_a_bad_report_is_refused_alone_and_does_not_use_up_its_shard(api, field, value):
    job = api.submit(3, value_range=[0, 1])
    receipt = api.post([report(job, 0), report(job, 1, **{field: value}), report(job, 2)])
    (refusal,) = receipt["refused"]
    assert (receipt["saved"], refusal["index"], refusal["code"]) == (2, 1, "invalid")
    assert re.search(rf"\b{field}\b", refusal["detail"])
    assert api.read(job)["progress"]["missing"] == [[1, 1]]
    api.save(job, [1])
    assert api.closed(job)["result"]["flags"]["conflicting"] == []


def test_each_call_needs_its_role(api, cluster):
    job = api.submit()
    path = f"/v1/jobs/{job}"
    calls = [
        ("PUT", f"/v1/jobs/{new_id()}", {"shards": 1, "deadline_s": 60}, {"submit"}),
        ("POST", "/v1/reports", {"reports": [report(job, 0)]}, {"report"}),
        ("POST", f"{path}/failures", {"shard": 1, "error": "x"}, {"report"}),
        ("POST", f"{path}/spent", {"meter": "m", "spent": {"tokens": 7}}, {"report"}),
        ("POST", f"{path}/close", None, {"submit"}),
        ("POST", f"{path}/cancel", None, {"submit"}),
        ("GET", path, None, {"submit", "read"}),
        *(("GET", target, None, {"read"}) for target in (f"{path}/reports", "/v1/jobs", "/v1/cluster")),
    ]
    for method, target, body, roles in calls:
        for token in (None, "wrong", cluster.token[:-1]):
            assert_problem(api(method, target, body, token), 401, "unauthorized")
        for role, token in cluster.tokens.items():
            reply = api(method, target, body, token)
            if role in roles | {"admin"}:
                assert reply.status < 300, (role, target)
            else:
                assert_problem(reply, 403, "forbidden", "role")


def nested(depth):
    return b'{"shards": 1, "deadline_s": 60, "params": %b}' % (b"[" * depth + b"]" * depth)


def test_params_that_nest_too_deeply_are_refused_before_they_are_stored(api):
    assert api("PUT", f"/v1/jobs/{new_id()}", nested(limits.MAX_PARAMS_DEPTH)).status == 201
    too_deep = nested(limits.MAX_PARAMS_DEPTH + 1)
    assert_problem(api("PUT", f"/v1/jobs/{new_id()}", too_deep), 422, "invalid", "params")
    for depth in range(970, 1000):  # where one codec can pass the interpreter's limit, and another not
        path = f"/v1/jobs/{new_id()}"
        assert api("PUT", path, nested(depth)).status in (400, 422)
        assert_problem(api("GET", path), 404, "not_found")


def test_a_frame_that_nests_too_deeply_ends_only_its_own_stream(cluster):
    node = cluster.config.nodes[0]
    ping_with_more = b"\x93\x03\x01" + b"\x91" * 100_000 + b"\x01"
    with socket.create_connection((node.host, node.port), timeout=60) as stream:
        stream.sendall(upgrade_request(node.host, cluster.token))
        assert stream.recv(len(SWITCHED), socket.MSG_WAITALL) == SWITCHED
        stream.sendall(LENGTH.pack(len(ping_with_more)) + ping_with_more)
        with contextlib.suppress(ConnectionResetError):
            assert stream.recv(1) == b""
    assert "RecursionError" not in cluster.log_path(node.name).read_text()
