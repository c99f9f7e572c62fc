"""A request that a paused node reads after its caller gave up, repeated it elsewhere, and went on."""

import http.client
import json
import shutil
import socket
import subprocess
import time
from urllib.parse import urlsplit

import pytest

import clippool
from clippool.node.local import LocalCluster
from tests.plain_http import Api, new_id, report

pytestmark = pytest.mark.integration

NGINX = """
daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
http {{
  access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t;
  scgi_temp_path t;
  server {{ listen unix:{path}; location / {{ proxy_pass {url}; proxy_read_timeout 2s; }} }}
}}
"""


@pytest.fixture(scope="module")
def own(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("stale"), reducers=1) as cluster:
        yield cluster


class Direct:
    """The way to the first node. A caller gives up by closing its socket."""

    def __init__(self, cluster):
        self.cluster = cluster

    def connect(self):
        address = urlsplit(self.cluster.urls[0])
        return socket.create_connection((address.hostname, address.port), timeout=60)

    def send(self, method, path, body, **headers):
        connection = http.client.HTTPConnection("node")
        connection.sock = self.connect()
        headers["Authorization"] = f"Bearer {self.cluster.token}"
        connection.request(method, path, json.dumps(body), headers)
        return connection

    def give_up(self, connection):
        connection.close()


class HalfClosing(Direct):
    def give_up(self, connection):
        connection.sock.shutdown(socket.SHUT_WR)


class BehindNginx(Direct):
    path = ""

    def connect(self):
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(60)
        while connection.connect_ex(self.path):
            time.sleep(0.01)
        return connection

    def give_up(self, connection):
        assert connection.getresponse().status == 504


@pytest.fixture(params=[Direct, HalfClosing, BehindNginx])
def way(request, own, tmp_path_factory):
    way = request.param(own)
    if request.param is not BehindNginx:
        yield way
        return
    if not (nginx := shutil.which("nginx") or shutil.which("/usr/sbin/nginx")):
        pytest.skip("needs nginx")
    folder = tmp_path_factory.mktemp("nginx")
    way.path = str(folder / "s")
    (folder / "conf").write_text(NGINX.format(path=way.path, url=own.urls[0]))
    with subprocess.Popen([nginx, "-p", folder, "-c", "conf", "-e", "stderr"]) as process:
        yield way
        process.kill()


def insist(api, *request):
    while (reply := api(*request)).status == 503:
        time.sleep(0.05)
    return reply


def test_a_request_whose_caller_gave_up_undoes_no_later_call(own, way):
    api, others, first = Api(own), Api(own), own.names[0]
    others.urls = own.urls[1:]
    closed, failed, redone = (api.submit(close="hold") for _ in range(3))
    unborn, cleared, banned = new_id(), new_id(), new_id()
    stale = [
        ("POST", f"/v1/jobs/{closed}/close", {}),
        ("POST", f"/v1/jobs/{failed}/failures", {"shard": 0, "error": "old"}),
        ("POST", f"/v1/jobs/{redone}/redo", {"shards": [0]}),
        ("POST", f"/v1/jobs/{unborn}/cancel", {}),
        ("POST", "/v1/workers/ban", {"worker": cleared}),
        ("POST", "/v1/workers/clear", {"worker": banned}),
    ]
    own.pause(first)
    try:
        connections = [way.send(*request) for request in stale]
        for connection in connections:
            way.give_up(connection)
        assert [insist(others, *request).status for request in stale] == [202, 202, 200, 404, 200, 200]
        for request in (
            ("POST", f"/v1/jobs/{closed}/redo", {"shards": [0], "request": "r"}),
            ("POST", f"/v1/jobs/{failed}/redo", {"shards": [0], "request": "r"}),
            ("POST", "/v1/reports", {"worker": "w", "reports": [report(redone, 0, generation=1)]}),
            ("PUT", f"/v1/jobs/{unborn}", {"shards": 1, "deadline_s": 600}),
            ("POST", "/v1/workers/clear", {"worker": cleared}),
            ("POST", "/v1/workers/ban", {"worker": banned}),
        ):
            assert insist(others, *request).status < 300
    finally:
        own.resume(first)
    own.wait_healthy()
    # These are read after the stale ones, and wait for the same replicas and ledger.
    api.urls = own.urls[:1]
    for _ in range(3):
        assert insist(api, "POST", "/v1/workers/clear", {"worker": new_id()}).status == 200
        assert insist(api, "POST", f"/v1/jobs/{api.submit()}/redo", {"shards": [0]}).status == 200
    standings = {one["name"]: one["standing"] for one in api("GET", "/v1/workers").json["workers"]}
    assert {
        "close": api.read(closed)["progress"]["map_ended"],
        "failure": bool(api.read(failed)["progress"]["failures"]),
        "redo": not api.read(redone)["progress"]["coverage"],
        "cancel": api.read(unborn)["status"] != "running",
        "ban": standings.get(cleared) == "banned",
        "clear": standings.get(banned) != "banned",
    } == dict.fromkeys(["close", "failure", "redo", "cancel", "ban", "clear"], False)


def test_a_clear_with_a_nonce_whose_caller_gave_up_lifts_no_later_ban(own):
    api, way, choice = Api(own), Direct(own), {"worker": new_id()}
    api.urls = own.urls[1:]
    own.pause(own.names[0])
    try:
        way.give_up(way.send("POST", "/v1/workers/clear", choice, **{"Clippool-Nonce": "once"}))
        assert insist(api, "POST", "/v1/workers/ban", choice).status == 200
    finally:
        own.resume(own.names[0])
    own.wait_healthy()
    api.urls = own.urls[:1]
    for _ in range(3):
        assert insist(api, "POST", "/v1/workers/clear", {"worker": new_id()}).status == 200
    standings = {one["name"]: one["standing"] for one in api("GET", "/v1/workers").json["workers"]}
    assert standings.get(choice["worker"]) == "banned"


def is_saved_after_a_resume(own, job):
    """Submits the job while the first node is paused, and lets that node read what it has been sent."""
    api = Api(own)
    api.urls = own.urls[1:]
    assert insist(api, "PUT", f"/v1/jobs/{job}", {"shards": 3, "deadline_s": 600}).status in (200, 201)
    own.resume(own.names[0])
    own.wait_healthy()
    api.urls = own.urls[:1]
    for _ in range(3):
        assert insist(api, "POST", "/v1/reports", {"worker": "w", "reports": [report(job, 1)]}).status == 200
    return api.read(job)["progress"]["counted"] != [[1, 1]]


def test_a_report_whose_repeat_was_refused_is_not_saved_later(own, way):
    api, job = Api(own), new_id()
    api.urls, request = own.urls[1:], ("POST", "/v1/reports", {"worker": "w", "reports": [report(job, 0)]})
    own.pause(own.names[0])
    try:
        way.give_up(connection := way.send(*request))
        assert insist(api, *request).json["refused"][0]["code"] == "unknown_job"
        assert not is_saved_after_a_resume(own, job)
        connection.close()
    finally:
        own.resume(own.names[0])


def test_a_report_that_the_sdk_raised_as_refused_is_not_saved_later(own):
    job, clients = new_id(), [clippool.Client(own.urls, own.token) for _ in own.urls]  # one prefers each node
    reporters = [client.reporter("w", wait_for_job_s=0) for client in clients]
    for reporter in reporters:
        reporter.report(Api(own).submit(), 0, 0.5, 90, 20)
        reporter.flush()
    own.pause(own.names[0])
    try:
        for reporter in reporters:
            reporter.report(job, 0, 0.5, 90, 20)
            with pytest.raises(clippool.ClippoolError, match="no job"):
                reporter.flush()
        assert not is_saved_after_a_resume(own, job)
    finally:
        own.resume(own.names[0])
        for client in clients:
            client.close()


@pytest.mark.parametrize("way", [Direct, BehindNginx], indirect=True)
def test_a_caller_who_waits_gets_whole_answers_on_one_connection(own, way):
    job = Api(own).submit(close="hold")
    connection = way.send("POST", f"/v1/jobs/{job}/close", {})
    for generation in 1, 2, 3:
        answer = connection.getresponse()
        assert (answer.status, answer.read()) == (202, b"{}")
        headers = {"Authorization": f"Bearer {own.token}"}
        connection.request("POST", f"/v1/jobs/{job}/redo", b'{"shards": [0]}', headers)
        assert json.load(connection.getresponse())["generation"] == generation
        connection.request("POST", f"/v1/jobs/{job}/close", b"{}", headers)
    connection.close()
