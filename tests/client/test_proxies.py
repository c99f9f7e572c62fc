"""The SDK behind a real nginx, and through a real forward proxy."""

import asyncio
import os
import shutil
import socket
import subprocess
import sys
import time
from contextlib import contextmanager
from unittest import mock
from urllib.parse import urlsplit

import numpy as np
import pytest

import clippool
from clippool.client.fleet_dial import connect
from clippool.client.transport.address import Access
from clippool.node import config
from clippool.node.local import LocalCluster
from clippool.worker import process
from clippool.worker.process import _own_address
from tests.worker.crew import wait_for

pytestmark = pytest.mark.integration

SBIN = f"{os.environ['PATH']}:/usr/sbin"
NGINX, TINYPROXY = shutil.which("nginx", path=SBIN), shutil.which("tinyproxy")
needs_nginx = pytest.mark.skipif(not NGINX, reason="needs nginx")
needs_tinyproxy = pytest.mark.skipif(not TINYPROXY, reason="needs tinyproxy")

NGINX_CONF = """
daemon off; master_process off; pid nginx.pid; error_log error.log; events {{}}
http {{
  access_log access.log;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream nodes {{ {servers} {upstream} }}
  server {{ listen 127.0.0.1:{port}; location {prefix}/ {{ proxy_pass {scheme}://nodes/; {location} }} }}
}}
"""
SETUPS = {
    "plain": ("", ""),
    "keepalive": ("keepalive 4;", 'proxy_http_version 1.1; proxy_set_header Connection "";'),
    "upgrade": (
        "",
        "proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade;proxy_set_header Connection upgrade;",
    ),
}


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


@contextmanager
def serving(command, port):
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while process.poll() is None:
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", port)) == 0:
                        break
                time.sleep(0.02)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


def nginx(folder, urls, setup, prefix=""):
    upstream, location = SETUPS[setup]
    servers, port = " ".join(f"server {urlsplit(url).netloc};" for url in urls), free_port()
    scheme = urlsplit(urls[0]).scheme
    (folder / "nginx.conf").write_text(
        NGINX_CONF.format(
            servers=servers, upstream=upstream, location=location, port=port, scheme=scheme, prefix=prefix
        )
    )
    return serving([NGINX, "-p", folder, "-e", "error.log", "-c", "nginx.conf"], port)


def run_a_job(client, name, shards):
    job = client.submit(name, shards=shards, deadline_s=600)
    with pytest.raises(clippool.StillRunning):
        job.result(0.3)
    estimates = np.random.default_rng(0).random(shards)
    with client.reporter("w") as reporter:
        reporter.report_many(name, range(1, shards), estimates[1:], 10, 20)
        reporter.fail(name, 0, "no sandbox")
    job.close(expect=shards - 1)
    assert [one.error for one in job.result(120).failures] == ["no sandbox"]
    assert [one.estimate for one in job.reports()] == estimates[1:].tolist()


def run_a_task(client, name, folder, env):
    (folder / "proxied.py").write_text("def run(shard):\n    yield from [0, 1] * 10\n")
    command = [sys.executable, "-m", "clippool", "worker", "--task", "proxied:run", "--slots", "2"]
    with subprocess.Popen(command, cwd=folder, env=os.environ | env) as worker:
        try:
            job = client.submit(name, shards=30, deadline_s=600, rollouts_per_shard=20, task="proxied:run")
            assert job.result(120).estimate == 0.5
        finally:
            worker.terminate()


@needs_nginx
@pytest.mark.parametrize("setup", SETUPS)
def test_a_job_through_nginx(cluster, tmp_path, name, setup):
    with nginx(tmp_path, cluster.urls, setup) as url:
        for number in range(3):  # a later client's upgrade meets a connection that nginx has kept
            with clippool.Client(url, cluster.token) as client:
                run_a_job(client, f"{name}-{number}", 100 if number else 60_000)
        with clippool.Client(url, cluster.token) as client:
            run_a_task(client, f"{name}-task", tmp_path, cluster.env() | {"CLIPPOOL_URL": url})
        with pytest.raises(clippool.NotFound):
            clippool.Client(url, cluster.token).job("absent").status()
        with pytest.raises(clippool.Unauthorized):
            clippool.Client(url, "wrong").jobs()
        with (
            pytest.raises(clippool.Undelivered, match="role report"),
            clippool.Client(url, cluster.tokens["read"]) as reader,
        ):
            reader.reporter().report(name, 0, 0.5, 10, 20)
    for call in "POST /v1/records", "POST /v1/fleet":
        assert (call in (tmp_path / "access.log").read_text()) == (setup != "upgrade")


@needs_nginx
@pytest.mark.parametrize("setup", ["plain", "upgrade"])
def test_nginx_may_serve_the_cluster_under_a_path(cluster, tmp_path, name, setup):
    with (
        nginx(tmp_path, cluster.urls, setup, "/evals/pool") as url,
        clippool.Client(f"{url}/evals/pool/", cluster.token) as client,
    ):
        run_a_job(client, name, 100)
        run_a_task(client, f"{name}-task", tmp_path, cluster.env() | {"CLIPPOOL_URL": f"{url}/evals/pool"})
    with pytest.raises(clippool.Unavailable, match="leave /v1 out"):
        clippool.Client(f"{cluster.urls[0]}/v1", cluster.token).jobs()


@needs_nginx
def test_the_pages_of_nginx_are_put_in_plain_words(cluster, tmp_path, name):
    with nginx(tmp_path, cluster.urls, "plain", "/pool") as url:
        with pytest.raises(clippool.Invalid, match=r"^a proxy .* client_max_body_size$"):
            clippool.Client(f"{url}/pool", cluster.token).submit(name, shards=1, params="x" * 1_100_000)
        with pytest.raises(clippool.Unavailable, match=r"not a clippool node: HTTP 404 Not Found$"):
            clippool.Client(url, cluster.token).jobs()


@pytest.mark.parametrize(
    ("no_proxy", "exempt", "proxied"),
    [
        ("localhost, 10.0.0.0/8", "10.1.2.3", "11.1.2.3"),
        ("10.1.2.3", "10.1.2.3", "110.1.2.3"),
        ("fd00::/8", "[fd00::1]", "[fe00::1]"),
        ("[fd00::1]:7400,::1", "[fd00::1]", "[fd00::2]"),
        ("*.corp.invalid", "a.b.corp.invalid", "notcorp.invalid"),
        (".Corp.invalid", "corp.invalid", "corp.invalid.other.invalid"),
        ("a.invalid:7400,b.invalid:1", "a.invalid", "b.invalid"),
    ],
)
def test_no_proxy_takes_ranges_and_wildcards(monkeypatch, no_proxy, exempt, proxied):
    monkeypatch.setenv("https_proxy", "http://127.0.0.1:1")  # nothing is dialled
    monkeypatch.setenv("no_proxy", no_proxy)
    addresses = Access.of([f"https://{host}:7400" for host in (exempt, proxied)], "token", None).addresses()
    assert [one.url for one in addresses if one.proxy] == [f"https://{proxied}:7400"]


@needs_nginx
def test_many_waits_through_nginx_do_not_starve_the_reports(cluster, tmp_path, name):
    async def run(url):
        async with clippool.AsyncClient(url, cluster.token) as client, client.reporter() as reporter:
            jobs = [await client.submit(f"{name}-{at}", shards=1, deadline_s=600) for at in range(60)]
            waits = asyncio.gather(*(job.result(120) for job in jobs))
            await asyncio.sleep(0.3)
            for at, job in enumerate(jobs):
                reporter.report(job.id, 0, at, None, 1)
            return [result.estimate for result in await waits]

    with nginx(tmp_path, cluster.urls, "plain") as url:
        assert asyncio.run(run(url)) == list(range(60))


@needs_nginx
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_node_is_lost_behind_nginx(tmp_path, fault):
    with (
        LocalCluster(tmp_path / "cluster", reducers=1) as cluster,
        nginx(tmp_path, cluster.urls, "keepalive") as url,
        clippool.Client(url, cluster.token, timeout=120) as client,
    ):
        job = client.submit("job", shards=300, deadline_s=600)
        getattr(cluster, fault)(cluster.names[0])
        with client.reporter() as reporter:
            for shard in range(300):
                reporter.report("job", shard, 0.5, 10, 20)
                time.sleep(0.002)
        assert job.result(120).coverage == 1


LONG_TEXTS = """
import asyncio, os, clippool

@clippool.rollout
async def run(rollout):
    rollout.set_uri("é" * 2000)
    open(f"began/{rollout.shard}.{rollout.attempt}", "w").close()
    while not os.path.exists("go"):
        await asyncio.sleep(0.2)
    return 1
"""


@needs_nginx
def test_a_worker_behind_nginx_outlasts_each_node_and_hands_in_more_than_a_body_holds(tmp_path):
    (tmp_path / "long.py").write_text(LONG_TEXTS)
    (began := tmp_path / "began").mkdir()
    command = [sys.executable, "-m", "clippool", "worker", "--task", "long:run", "--concurrency", "600"]
    with (
        LocalCluster(tmp_path / "cluster", reducers=1) as cluster,
        nginx(tmp_path, cluster.urls, "keepalive") as url,
        clippool.Client(cluster.urls, cluster.token, timeout=120) as client,
        subprocess.Popen(command, cwd=tmp_path, env=cluster.env() | {"CLIPPOOL_URL": url}) as worker,
    ):
        try:
            job = client.submit("job", shards=600, rollouts_per_shard=1, deadline_s=600, task="long:run")
            wait_for(lambda: len(os.listdir(began)) == 600)
            for node in cluster.names:
                cluster.start(*cluster.names)
                cluster.wait_healthy()
                cluster.kill(node)
                wait_for(lambda: job.status().progress.workers == 1)
            (tmp_path / "go").touch()
            result = job.result(120)
            assert (result.rollouts, result.redrawn, len(os.listdir(began))) == (600, {}, 600)
        finally:
            worker.kill()


@pytest.mark.parametrize("status", [403, 408, 413])
def test_a_refusal_that_no_node_gave_does_not_end_a_worker(status):
    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        head = f"HTTP/1.1 {status} No\r\nContent-Type: text/html\r\nContent-Length: 6\r\n\r\n"
        writer.write(f"{head}<html>".encode())

    async def main():
        async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            await connect(Access.of(url, "token", None).addresses()[0])

    with pytest.raises(clippool.Unavailable, match=f"{status}|proxy"):
        asyncio.run(main())


@needs_nginx
def test_nginx_with_no_node_behind_it_is_named(tmp_path):
    with (
        nginx(tmp_path, [f"http://127.0.0.1:{free_port()}"], "plain") as url,
        pytest.raises(clippool.Unavailable, match="HTTP 502"),
    ):
        clippool.Client(url, "token").jobs()


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(config, "is_loopback", lambda host: False)  # so that it is set up with TLS
        cluster = LocalCluster(tmp_path_factory.mktemp("tls"), reducers=1)
    with cluster:
        yield cluster


@needs_tinyproxy
def test_https_proxy_is_honoured(tls_cluster, tmp_path, monkeypatch):
    port, log = free_port(), tmp_path / "proxy.log"
    settings = f'Port {port}\nListen 127.0.0.1\nLogFile "{log}"\nLogLevel Connect\nBasicAuth team se.cret\n'
    (tmp_path / "proxy.conf").write_text(settings)
    for variable in ("https_proxy", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(variable, raising=False)
    for variable, value in tls_cluster.env().items():
        monkeypatch.setenv(variable, value)
    with serving([TINYPROXY, "-d", "-c", tmp_path / "proxy.conf"], port) as proxy:
        monkeypatch.setenv("HTTPS_PROXY", proxy.replace("//", "//team:se%2Ecret@"))
        with clippool.Client() as client:
            run_a_task(client, "task", tmp_path, {})
            run_a_job(client, "proxied", 5000)
        assert "CONNECT 127.0.0.1:" in log.read_text() and tls_cluster.token not in log.read_text()
        with pytest.raises(clippool.Unavailable, match="not trusted"), monkeypatch.context() as patch:
            patch.delenv("CLIPPOOL_CA")
            clippool.Client().jobs()
        monkeypatch.setenv("HTTPS_PROXY", proxy.replace("//", "//team:hunter2@"))
        with pytest.raises(clippool.Unavailable, match="HTTPS_PROXY: the proxy answered HTTP 40") as caught:
            clippool.Client().jobs()
        assert "hunter2" not in str(caught.value)
    with pytest.raises(clippool.Unavailable, match="the proxy of HTTPS_PROXY"):
        clippool.Client().jobs()
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    assert clippool.Client().jobs().jobs[0].id == "proxied"
    monkeypatch.delenv("NO_PROXY")
    monkeypatch.setenv("HTTPS_PROXY", "socks5://127.0.0.1:1")
    with pytest.raises(clippool.Invalid, match="HTTPS_PROXY must look like"):
        clippool.Client()


def test_a_worker_behind_a_proxy_needs_no_name_lookup_of_its_own(monkeypatch):
    for variable in ("https_proxy", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(variable, raising=False)
    monkeypatch.setenv("HTTPS_PROXY", "http://127.0.0.1:3128")
    monkeypatch.setenv("CLIPPOOL_URL", "https://cluster.invalid:7000")
    monkeypatch.setenv("CLIPPOOL_TOKEN", "token")
    assert asyncio.run(_own_address()) == "127.0.0.1"


def test_a_starting_worker_waits_until_a_nodes_name_resolves(monkeypatch):
    monkeypatch.setenv("CLIPPOOL_URL", "http://127.0.0.1:7400")
    monkeypatch.setenv("CLIPPOOL_TOKEN", "t")
    monkeypatch.setattr(process, "ROUTE_AGAIN_S", 0)
    monkeypatch.setattr(process, "address_towards", mock.Mock(side_effect=[OSError, OSError, "10.0.0.1"]))
    assert asyncio.run(_own_address()) == "10.0.0.1"
