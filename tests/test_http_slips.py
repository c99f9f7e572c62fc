"""Requests that are nearly like a sound one."""

import socket
from urllib.parse import urlsplit

from tests.plain_http import Api, assert_problem, new_id


def test_params_of_true_differ_from_those_of_1_which_equal_those_of_1_0(cluster):
    api, path = Api(cluster), f"/v1/jobs/{new_id()}"

    def submit(tools):
        return api("PUT", path, {"shards": 1, "deadline_s": 600, "params": {"all": [{"tools": tools}]}})

    assert (submit(1).status, submit(1.0).status) == (201, 200)
    assert_problem(submit(True), 409, "conflict", "params")


def test_two_values_for_one_label_are_refused(cluster):
    api = Api(cluster)
    assert_problem(api("GET", "/v1/jobs?label=model=a&label=model=b"), 422, "invalid", "label")
    assert api("GET", "/v1/jobs?label=model=a&label=model=a").status == 200


def test_a_request_that_cannot_be_parsed_gets_a_problem_document(cluster):
    address = urlsplit(cluster.urls[0])
    with socket.create_connection((address.hostname, address.port), timeout=30) as connection:
        connection.sendall("GET /v1/jobs?search=café HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        answer = connection.makefile("rb").read()
    assert b" 400 " in answer and b"application/problem+json" in answer and b'"malformed"' in answer
