"""Changes to the ledger's members, and to its history, that running nodes must ride out."""

import asyncio
import json
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from clippool.ledger import admin
from clippool.ledger.etcd import EtcdStore
from clippool.ledger.partitions import MAP_KEY
from clippool.ledger.tokens import glimpse_tokens
from clippool.model.errors import Unavailable
from clippool.node.local import LocalCluster
from tests.node.harness import PATIENCE_S, cli, command, eventually, settle
from tests.node.test_operations import replace
from tests.plain_http import Api

pytestmark = pytest.mark.integration


def test_a_store_reads_again_after_the_ledgers_revision_has_fallen(cluster):
    async def scan_twice():
        store = EtcdStore(cluster.config.nodes, cluster.config.tls())
        store._seen_revision = 10**9  # as before a `recover` from an older log
        try:
            with pytest.raises(Unavailable):
                await store.scan(b"none", b"none\0")
            return await store.scan(b"none", b"none\0")
        finally:
            await store.close()

    assert asyncio.run(scan_twice()) == []


def test_the_ledger_is_not_left_to_members_that_are_down(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1, ledger_members=5) as own:
        own.kill("n2", "n3")
        refusal = cli("cluster", "ledger", own.dir, "n1,n2,n3", "--timeout", 5, code=1).stderr
        assert "start n2, n3 first" in refusal
        assert all(node.ledger for node in own.config.nodes)


def test_a_removed_machine_leaves_its_name_to_its_successor(tmp_path):
    with LocalCluster(tmp_path / "own", nodes=4, reducers=1) as own:
        own.stop("n3")
        old = shutil.copytree(own.dir, tmp_path / "old", ignore=shutil.ignore_patterns("n[124]"))
        cli("cluster", "remove", own.dir, "n3")
        own.wipe("n3")
        assert json.loads(cli("cluster", "add", own.dir, "--name", "n3", "--json").stdout)["name"] == "n3"
        own.start("n3")
        own.wait_healthy()
        pids, log = own.reducer_pids("n3"), tmp_path / "old.log"
        with (
            log.open("w") as out,
            subprocess.Popen(command("node", old, "--name", "n3"), stderr=out) as booted,
        ):
            try:
                eventually(lambda: "is now another's" in log.read_text() or own.reducer_pids("n3") != pids)
            finally:
                booted.terminate()
        own.wait_healthy()
        assert own.reducer_pids("n3") == pids


def test_a_member_that_is_behind_does_not_vouch_for_cached_keys():
    class Member:
        def __init__(self):
            self.revision, self.values = 1, {b"tokens": b"old", b"nodes": b"same"}

        async def call(self, request, _timeout_s):
            pair = SimpleNamespace(key=request.key, value=self.values[request.key], mod_revision=1)
            return SimpleNamespace(header=SimpleNamespace(revision=self.revision), kvs=[pair])

    async def run():
        store = EtcdStore([], None, trust_s=600)
        store.members = [Member() for _ in range(3)]
        await store.scan(b"tokens", b"tokens\0")
        for member in store.members[1:]:
            member.revision, member.values[b"tokens"] = 2, b"new"
        await store.scan(b"nodes", b"nodes\0")
        return await store.scan(b"tokens", b"tokens\0")

    assert [one.value for one in asyncio.run(run())] == [b"new"]


def test_the_first_of_two_lost_members_of_five_can_be_replaced(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1, ledger_members=5) as own:
        own.kill("n4", "n5")
        cli("cluster", "recover", own.dir, "--without", "n4,n5")
        replace(own, "n4")
        assert [node.name for node in own.config.nodes if node.ledger] == ["n1", "n2", "n3", "n5", "n6"]


def test_reducers_read_the_ledger_while_its_move_waits_for_a_dead_member(tmp_path):
    async def glimpse():
        async with admin.connect([own.config.node(name) for name in ("n1", "n2")], own.config.tls()) as store:
            return await glimpse_tokens(store)

    async def marked():
        async with admin.connect([own.config.node(name) for name in ("n1", "n3")], own.config.tls()) as store:
            return [node.name for node in (await store.membership([]))[0].nodes if node.ledger]

    with LocalCluster(tmp_path, nodes=4, reducers=1) as own:
        leaked = cli("cluster", "token", "add", own.dir, "leaked").stdout.strip()
        own.kill("n2")
        settle(own, "n1", "n3")
        with subprocess.Popen(command("cluster", "ledger", own.dir, "n1,n2,n4")) as moving:
            eventually(lambda: "n4" in asyncio.run(marked()))
            moving.kill()
        assert asyncio.run(marked()) == own.names
        assert list(eventually(lambda: asyncio.run(glimpse()))[0]) == ["leaked"]
        cli("cluster", "token", "revoke", own.dir, "leaked")
        for name in "n1", "n3":
            (api := Api(own)).urls, api.token = [own.url(name)], leaked
            eventually(lambda api=api: api("GET", "/v1/jobs").status == 401)
        cli("cluster", "remove", own.dir, "n2", "--timeout", PATIENCE_S)
        assert [node.name for node in own.config.nodes if node.ledger] == ["n1", "n3", "n4"]


def test_reducers_read_a_ledger_of_five_that_gave_up_two_members_and_lost_a_third(tmp_path):
    async def scan():
        store = EtcdStore(own.config.nodes, own.config.tls(), trust_s=0.1)
        try:
            return await store.scan(MAP_KEY, MAP_KEY + b"\0")
        except Unavailable:
            return None
        finally:
            await store.close()

    with LocalCluster(tmp_path, nodes=5, reducers=1, ledger_members=5) as own:
        own.kill("n4", "n5")
        cli("cluster", "recover", own.dir, "--without", "n4,n5")
        own.kill("n3")
        eventually(lambda: asyncio.run(scan()))
