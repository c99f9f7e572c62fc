"""`add` and `replace` find the node that an earlier run added, and give each node its own certificate."""

import asyncio
import json
import shutil
import ssl
import subprocess

import pytest
from msgspec.structs import replace

from clippool.model.cluster import Node, Tuning
from clippool.model.errors import Invalid
from clippool.node import config
from clippool.node.admin.newcomer import Newcomer
from clippool.node.admin.operations import operate
from clippool.node.local import LocalCluster
from tests.node.harness import PATIENCE_S, cli, command

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """The nodes that tests add to it are never started."""
    with LocalCluster(tmp_path_factory.mktemp("adding"), reducers=1) as cluster:
        yield cluster


def on(cluster, host):
    return [node.name for node in cluster.config.nodes if node.host == host]


def certificate(folder, name):
    return folder / "tls" / f"node-{name}.pem"


def certified_host(folder, name):
    return ssl._ssl._test_decode_cert(certificate(folder, name))["subjectAltName"][0][1]


def add(cluster, *options):
    return json.loads(cli("cluster", "add", cluster.dir, "--json", *options).stdout)["name"]


def test_a_repeated_add_finds_its_node_and_a_second_must_be_asked_for(shared):
    first = add(shared, "--host", "127.0.0.4")
    issued = certificate(shared.dir, first).read_bytes()
    assert add(shared, "--host", "127.0.0.4") == first
    assert certificate(shared.dir, first).read_bytes() == issued
    refusal = cli("cluster", "replace", shared.dir, "n1", "--host", "127.0.0.4", "--timeout", 0, code=1)
    assert f"already has {first}" in refusal.stderr
    for _ in range(2):
        assert add(shared, "--host", "127.0.0.4", "--name", "second") == "second"
    assert on(shared, "127.0.0.4") == [first, "second"]


def test_a_drained_node_still_counts_as_its_machines(shared):
    name = add(shared, "--host", "127.0.0.8")
    cli("cluster", "drain", shared.dir, name, "--timeout", PATIENCE_S)
    done = cli("cluster", "add", shared.dir, "--host", "127.0.0.8")
    assert on(shared, "127.0.0.8") == [name] and "drain --undo" in done.stdout + done.stderr
    refusal = cli("cluster", "replace", shared.dir, "n1", "--host", "127.0.0.8", "--timeout", 0, code=1)
    assert f"already has {name}" in refusal.stderr
    assert on(shared, "127.0.0.8") == [name]


def test_a_drained_node_can_be_replaced_on_its_own_machine():
    nodes = [Node(name=name, host=name, port=7400, reducers=1, ledger=True, draining=True) for name in "abc"]
    assert Newcomer("a", replaces="a").beside(nodes, ()).host == "a"


def test_an_add_that_ended_before_its_certificate_is_finished(shared):
    name = add(shared, "--host", "127.0.0.5")
    shutil.copy(certificate(shared.dir, "n1"), certificate(shared.dir, name))
    assert add(shared, "--host", "127.0.0.5") == name
    assert certified_host(shared.dir, name) == "127.0.0.5"


def test_adds_at_once_each_get_a_node_and_its_certificate(shared):
    hosts = [f"127.0.1.{number}" for number in range(1, 5)]
    runs = [subprocess.Popen(command("cluster", "add", shared.dir, "--host", host)) for host in hosts]
    assert [run.wait(PATIENCE_S) for run in runs] == [0] * len(hosts)
    assert [certified_host(shared.dir, *on(shared, host)) for host in hosts] == hosts


def test_an_add_that_loses_its_name_writes_no_certificate(shared, tmp_path):
    async def lose():
        async with operate(config.load(copy), print, PATIENCE_S) as operator:
            store = operator.ledger.change_membership

            async def overtaken(*arguments):
                add(shared, "--host", "127.0.0.7", "--name", "wanted")
                return await store(*arguments)

            operator.ledger.change_membership = overtaken
            await operator.add(Newcomer("127.0.0.6", "wanted"))

    copy = shutil.copytree(shared.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    with pytest.raises(Invalid, match="already a node named wanted"):
        asyncio.run(lose())
    assert not certificate(copy, "wanted").exists()


def test_a_replace_is_repeated_after_an_interruption_and_after_its_end(own):
    for _ in range(2):
        assert (
            "safe to run this again"
            in cli("cluster", "replace", own.dir, "n1", "--timeout", 0, code=1).stderr
        )
    assert own.names == ["n1", "n2", "n3", "n4"]
    own.start("n4")
    for _ in range(2):
        assert (
            "n4 has replaced n1" in cli("cluster", "replace", own.dir, "n1", "--timeout", PATIENCE_S).stdout
        )
    assert "no node 'n11'" in cli("cluster", "replace", own.dir, "n11", code=1).stderr
    assert "no node 'n1'" in cli("cluster", "replace", own.dir, "n1", "--host", "127.0.0.9", code=1).stderr
    assert own.names == ["n2", "n3", "n4"]


def test_a_name_that_is_used_again_has_no_successor_yet():
    nodes = [Node(name=name, host=name, port=7400, reducers=1, ledger=True) for name in ("n2", "n4", "n1")]
    assert Newcomer(replaces="n1").among(nodes, {"n4": "n1", "n1": ""}) is None


def test_a_setting_that_is_edited_while_a_command_runs_is_kept(shared):
    async def run():
        async with operate(shared.config, print, PATIENCE_S) as operator:
            shared.config.save(replace(shared.config.settings, tuning=Tuning(max_open_jobs=17)))
            await operator.undrain("n1")

    asyncio.run(run())
    assert shared.config.settings.tuning.max_open_jobs == 17
