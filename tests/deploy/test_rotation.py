"""Certificates and their authority change while the nodes run."""

import shutil
import socket
import ssl
from contextlib import suppress

import pytest

import clippool
from clippool.node import certificates, config
from tests.deploy.mounts import files_in, publish, run_a_job, steady_jobs
from tests.node.harness import PATIENCE_S, cli, eventually, settle
from tests.security.lab import Lab, issue

pytestmark = pytest.mark.integration


def serves(lab, tls):
    """Whether every port of every node has the certificate that is in that folder."""
    context = ssl.create_default_context(cafile=tls / "ca.pem")
    context.load_cert_chain(tls / "node-n1.pem", tls / "node-n1.key")

    def has_it(node, port):
        with (
            suppress(OSError),
            socket.create_connection((node.host, port), PATIENCE_S) as plain,
            context.wrap_socket(plain, server_hostname=node.host) as link,
        ):
            return link.getpeercert(True) == ssl.PEM_cert_to_DER_cert(
                (tls / f"node-{node.name}.pem").read_text()
            )

    return all(has_it(node, port) for node in lab.config.nodes for port in range(node.port, node.port + 5))


def logged(lab, words):
    return min(lab.log_path(name).read_text().count(words) for name in lab.names)


def test_a_mounted_secret_moves_to_a_new_authority_under_load(tmp_path):
    lab, operator = Lab(tmp_path / "nodes"), tmp_path / "operator"
    shutil.copytree(lab.dir, operator)
    publish(lab.dir / "tls", files_in(operator / "tls"))
    shutil.copytree(operator / "tls", tmp_path / "old")
    cli("cluster", "tls", "add-authority", operator)
    both = shutil.copy(operator / "tls/ca.pem", tmp_path / "both.pem")
    assert "renew" in cli("cluster", "tls", "drop-authority", operator, code=1).stderr

    def hand_out(*, restarts_etcd):
        before = {name: lab.ledger_pid(name) for name in lab.names}
        publish(lab.dir / "tls", files_in(operator / "tls"))
        if restarts_etcd:
            eventually(lambda: all(lab.ledger_pid(name) not in (None, pid) for name, pid in before.items()))
        eventually(lambda: serves(lab, operator / "tls"), "the new certificates")
        advance()

    with lab, steady_jobs(lambda: clippool.Client(lab.urls, lab.token, ca=both)) as advance:
        reducers = list(map(lab.reducer_pids, lab.names))
        hand_out(restarts_etcd=True)
        cli("cluster", "tls", "renew", operator)
        hand_out(restarts_etcd=False)
        cli("cluster", "tls", "drop-authority", operator)
        hand_out(restarts_etcd=True)
        assert list(map(lab.reducer_pids, lab.names)) == reducers
        assert logged(lab, "loaded new certificates")

        context, node = ssl.create_default_context(cafile=both), lab.config.node("n3")
        context.load_cert_chain(tmp_path / "old/node-n1.pem", tmp_path / "old/node-n1.key")
        with (
            socket.create_connection((node.host, node.ledger_peer_port), PATIENCE_S) as plain,
            suppress(ssl.SSLError, ConnectionError),
            context.wrap_socket(plain, server_hostname=node.host) as link,
        ):
            link.sendall(b"GET /members HTTP/1.1\r\nHost: node\r\n\r\n")
            assert not link.recv(100), "the old authority's certificate is still let in"

        lab.stop("n2")  # so that the others must dial it with their new certificates
        lab.start("n2")
        lab.wait_healthy()
        settle(lab)
        lab.stop("n3")
        advance()
        lab.tokens_verb("add", "written-by-n1-and-n2")


def test_a_companys_files_are_used_only_once_they_work_and_it_can_certify_a_new_node(tmp_path):
    with Lab(tmp_path / "nodes") as lab:
        tls = lab.dir / "tls"
        old, new, foreign = (shutil.copytree(tls, tmp_path / name) for name in ("old", "new", "foreign"))
        issue(new, "node-n1", "127.0.0.1")
        issue(foreign, "ca")
        issue(foreign, "node-n1", "127.0.0.1")
        settle(lab)
        for files, reason in [
            ([new / "node-n1.pem"], "MISMATCH"),
            (foreign.glob("node-n1.*"), "VERIFY_FAILED"),
        ]:
            for file in files:
                shutil.copy(file, tls)
            eventually(lambda reason=reason: reason in lab.log_path("n1").read_text())
            assert serves(lab, old)
        for file in new.glob("node-n1.*"):
            shutil.copy(file, tls)
        eventually(lambda: serves(lab, new))

        add = "cluster", "add", lab.dir, "--host", "127.0.0.4", "--name", "n4"
        assert "company's authority" in cli(*add, code=1).stderr
        issue(tls, "node-n4", "127.0.0.4")
        (tls / "ca.key").unlink()
        cli(*add)
        lab.start("n4")
        lab.wait_healthy()
        with clippool.Client(lab.url("n4"), lab.token, ca=lab.config.ca) as client:
            run_a_job(client)


def test_a_load_balancers_name_outlasts_a_renewal(tmp_path):
    def names():
        return certificates.shared_names(tmp_path / "tls", config.load(tmp_path).nodes)

    cli("init", tmp_path, "--hosts", "a.example,b.example,c.example", "--names", "evals.example,fd00::1")
    cli("cluster", "tls", "renew", tmp_path)
    cli("cluster", "tls", "renew", tmp_path, "--names", "https://evals.example", code=1)
    assert names() == ["evals.example", "fd00::1"]
    cli("cluster", "tls", "renew", tmp_path, "--names", "other.example")
    assert names() == ["other.example"]
