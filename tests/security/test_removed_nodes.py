"""A node's certificate gives an operator's access, which ends with its removal."""

import asyncio
import json
import ssl
from contextlib import closing, suppress

import pytest

from clippool.model.errors import Unavailable
from clippool.node.admin.operations import operate
from clippool.node.etcd.ledger_gate import CLIENT_SOCKET, PEER_SOCKET, LedgerGate
from clippool.node.link import Link
from clippool.node.local import LocalCluster
from clippool.wire.peer_names import PeerNames
from clippool.wire.tls import tls_context
from tests.node.harness import PATIENCE_S, cli, eventually
from tests.security.lab import Lab, issue

pytestmark = pytest.mark.integration


def test_its_certificate_is_refused_on_open_connections_and_after_a_restart_with_the_old_config(tmp_path):
    async def read_through_its_removal():
        async with operate(old, print, PATIENCE_S, acts_as="n1") as operator:
            await operator.nodes()
            await asyncio.to_thread(cli, "cluster", "remove", lab.dir, "n1")
            lab.kill("n1")
            operator.ledger.give_up_after_s = 5
            async with asyncio.timeout(PATIENCE_S):
                while await operator.nodes():
                    await asyncio.sleep(0.1)

    def answering(name):
        return set(asyncio.run(Link(old.tls(name)).reports(lab.config.nodes)))

    with Lab(tmp_path, nodes=4) as lab:
        old = lab.config
        with pytest.raises(Unavailable):
            asyncio.run(read_through_its_removal())
        eventually(lambda: not answering("n1"))
        lab.wait_healthy()
        lab.kill(*lab.names)
        old.save(old.settings)
        lab.start("n2")
        eventually(lambda: answering("n3") == {"n2"})
        assert not answering("n1")


def test_a_caller_with_a_shared_certificate_stays_connected_when_that_is_renewed(tmp_path):
    async def echo(reader, writer):
        with closing(writer):
            while data := await reader.read(1):
                writer.write(data)

    async def connect(name):
        context = tls_context(config.tls(name), ssl.PROTOCOL_TLS_CLIENT)
        while True:
            with suppress(ConnectionRefusedError):
                return await asyncio.open_connection(node.host, node.ledger_client_port, ssl=context)
            await asyncio.sleep(0.01)

    async def is_open(reader, writer):
        writer.write(b"?")
        with suppress(OSError):
            return await reader.read(1)

    async def scenario():
        gate = LedgerGate(node, tls, PeerNames(tls, lambda: named), tmp_path, lambda: None, None)
        for name in CLIENT_SOCKET, PEER_SOCKET:
            await asyncio.start_unix_server(echo, gate.folder / name)
        serving = asyncio.create_task(gate.serve())
        sharing, removed = await connect("n1"), await connect("n2")
        assert await is_open(*sharing) and await is_open(*removed)
        issue(config.ca.parent, "node-n1", node.host)
        named.clear()
        while await is_open(*removed):
            await asyncio.sleep(0.05)
        assert await is_open(*sharing)
        serving.cancel()
        gate.close()

    with closing(Lab(tmp_path)) as lab:
        config = lab.config
        (node, *named), tls = config.nodes, config.tls("n1")
        asyncio.run(asyncio.wait_for(scenario(), PATIENCE_S))


def test_the_commands_that_issue_keys_leave_audit_lines(tmp_path):
    LocalCluster(tmp_path).close()
    for verb, code in ("add-authority", 0), ("drop-authority", 1), ("renew", 0), ("drop-authority", 0):
        cli("cluster", "tls", verb, tmp_path, code=code)
        line = json.loads((tmp_path / "audit.log").read_text().splitlines()[-1])
        assert (line["command"][2], line["outcome"]) == (verb, "failed" if code else "done")
