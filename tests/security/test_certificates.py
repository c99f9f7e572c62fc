"""A company's authority signs other services' certificates too."""

import contextlib
import shutil
import socket
import ssl

import psutil
import pytest

from clippool.server.network import TcpNetwork
from clippool.wire.frames import with_length
from tests.migration.releases import prefix_of
from tests.node.harness import PATIENCE_S, cli, settle
from tests.security.lab import Lab, issue

pytestmark = pytest.mark.integration

PORTS = "ledger_client_port", "ledger_peer_port", "supervisor_port", "reducer"


@pytest.fixture(scope="module")
def lab(lab):
    issue(lab.dir / "tls", "wiki", "wiki.example")
    issue(lab.dir / "tls", "neighbour", "127.0.0.9")
    return lab


def greeting(lab, port):
    """What a caller says first. A reducer's has the cluster's secret, so only its certificate is in doubt."""
    network = object.__new__(TcpNetwork)
    network._secret = lab.config.secrets.secret.encode()
    return {
        "ledger_client_port": b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0",
        "ledger_peer_port": b"GET /members HTTP/1.1\r\nHost: node\r\n\r\n",
        "supervisor_port": with_length(b"\x81\xa4type\xa3ask"),
        "reducer": with_length(network.proof("n0/0", "n3/0") + b"n0/0"),
    }[port]


def answer(lab, port, stem):
    node, context = lab.config.node("n3"), ssl.create_default_context(cafile=lab.config.ca)
    if stem:
        context.load_cert_chain(lab.dir / "tls" / f"{stem}.pem", lab.dir / "tls" / f"{stem}.key")
    address = node.host, node.reducer_port(0) if port == "reducer" else getattr(node, port)
    with (
        socket.create_connection(address, PATIENCE_S) as plain,
        contextlib.suppress(ssl.SSLError, ConnectionError),
        context.wrap_socket(plain, server_hostname=node.host) as link,
    ):
        link.sendall(greeting(lab, port))
        return link.recv(100)
    return b""


@pytest.mark.parametrize("port", PORTS)
def test_an_internal_port_answers_only_a_certificate_for_some_nodes_host(lab, port):
    answered = [stem for stem in ("node-n1", "wiki", "neighbour", None) if answer(lab, port, stem)]
    assert answered == ["node-n1"]


def test_etcd_itself_listens_on_no_port(lab):
    for name in lab.names:
        connections = psutil.Process(lab.ledger_pid(name)).net_connections("inet")
        assert connections
        assert not [one for one in connections if one.status == psutil.CONN_LISTEN]


def test_an_operator_needs_only_one_nodes_certificate(lab, tmp_path):
    ignored = shutil.ignore_patterns("data", "node-n1.*", "node-n3.*", "ca.key")
    shutil.copytree(lab.dir, tmp_path / "copy", ignore=ignored)
    cli("cluster", "backup", tmp_path / "copy", tmp_path / "backup")


def test_the_certificates_of_0_9_work_after_the_upgrade(tmp_path):
    old = {"n1", "n2", "n3"}
    with Lab(tmp_path, prefix=lambda name: prefix_of("0.9.0") if name in old else []) as lab:
        issue(lab.dir / "tls", "wiki", "wiki.example")
        assert all(answer(lab, port, "wiki") for port in PORTS)
        assert "upgraded" in lab.tokens_verb("add", "fleet", "--teams", "red", code=1).stderr
        lab.stop(*lab.names)
        old.clear()
        lab.start(*lab.names)
        lab.wait_healthy()
        settle(lab)
        with lab.client() as client:
            assert client.submit("job", shards=1, deadline_s=600).cancel().status == "cancelled"
        assert not any(answer(lab, port, "wiki") for port in PORTS)
