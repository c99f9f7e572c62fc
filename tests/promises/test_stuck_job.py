"""A job with no quorum fails only its own reports, and no client takes those for saved."""

import socket
import struct
from urllib.parse import urlsplit

import msgspec
import pytest

from clippool.model.cluster import Tuning
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster
from clippool.wire.stream import upgrade_request
from tests.plain_http import Api, report

pytestmark = pytest.mark.integration

RECORDS, SAVED = 6, 4


@pytest.fixture(scope="module")
def split(tmp_path_factory):
    """Five nodes with two down; the API, a job that has lost its quorum, and one that has not."""
    folder, tuning = tmp_path_factory.mktemp("five"), Tuning(replace_after_s=3600)
    with LocalCluster(folder, nodes=5, reducers=1, tuning=tuning) as cluster:
        api = Api(cluster)
        jobs = [api.submit(shards=100) for _ in range(60)]
        cluster.kill("n4", "n5")
        api.urls = api.urls[:3]
        by_status = {}
        for job in jobs:
            by_status[api("POST", "/v1/reports", {"reports": [report(job, 99)]}).status] = job
            if len(by_status) == 2:
                break
        yield api, by_status[503], by_status[200]


def exchange(api, message):
    url = urlsplit(api.urls[0])
    frame = msgspec.msgpack.encode(message)
    with socket.create_connection((url.hostname, url.port), 60) as link, link.makefile("rb") as answers:
        link.sendall(upgrade_request(url.netloc, api.token) + struct.pack("<I", len(frame)) + frame)
        while answers.readline() != b"\r\n":
            pass
        return msgspec.msgpack.decode(answers.read(*struct.unpack("<I", answers.read(4))))


def codes(refused):
    return [(one["index"], one["code"]) for one in refused]


def test_over_json_the_503_says_which_reports_are_settled(split):
    api, stuck, healthy = split
    reports = [report(healthy, 0), report(stuck, 0), report(healthy, 1, n=0), report(healthy, 2)]
    reply = api("POST", "/v1/reports", {"reports": reports})
    assert (reply.status, reply.json["code"], reply.json["saved"]) == (503, "unavailable", 2)
    assert codes(reply.json["refused"]) == [(1, "unavailable"), (2, "invalid")]
    assert reply.headers["Retry-After"]
    assert api.read(healthy)["progress"]["counted"][:2] == [[0, 0], [2, 2]]


def test_packed_reports_are_refused_one_by_one_over_the_stream_and_over_http(split):
    api, stuck, healthy = split
    rows = b"".join(
        struct.pack("<QIIIIQddd", key_of(job), 50, 0, 0, 0, 0, 0.5, 9, 9) for job in (healthy, stuck)
    )
    posted = api("POST", "/v1/records", msgspec.msgpack.encode([RECORDS, 7, "w", rows, []]))
    for tag, number, refused, *_ in (
        exchange(api, [RECORDS, 7, "w", rows, []]),
        msgspec.msgpack.decode(posted.body),
    ):
        assert (tag, number, codes(refused)) == (SAVED, 7, [(1, "unavailable")])
