"""Handovers of ledger seats that overlap never give partitions back to a node that leaves."""

import asyncio
import json
import os
import signal

import pytest
from msgspec.structs import replace

from clippool.ledger.partitions import change_map, read_map
from clippool.node.admin.operations import operate
from clippool.node.local import LocalCluster
from clippool.protocol.placement.layout import is_moving, plan
from clippool.protocol.placement.zones import zones_by_node
from tests.node.harness import PATIENCE_S, cli, eventually
from tests.node.test_removing import members
from tests.plain_http import Api

pytestmark = pytest.mark.integration


def operating(cluster, steps):
    async def run():
        async with operate(cluster.config, print, PATIENCE_S) as operator:
            return await steps(operator)

    return asyncio.run(run())


def has_three_replicas(cluster):
    latest = operating(cluster, lambda operator: read_map(operator.ledger))
    return all(len(one.slots) == 3 and not is_moving(one) for one in latest.placements)


def names_known_to(cluster, name):
    known = json.loads((cluster.data_dir(name) / "known.json").read_text())
    return {node["name"] for node in known["nodes"] + known["roster"]["voters"]}


def test_a_remove_first_finishes_the_handover_that_another_began(tmp_path):
    async def steps(operator):
        async def counting(*arguments, store=operator._store_nodes):
            nodes = await store(*arguments)
            assert sum(node.ledger for node in nodes) < 5
            return nodes

        for name in "n1", "n3":
            await operator.drain(name)
        await operator._change_nodes(
            lambda nodes: [replace(one, ledger=one.ledger or one.name == "n2") for one in nodes]
        )
        operator._store_nodes = counting
        for name in "n3", "n1":
            await operator.remove(name)

    with LocalCluster(tmp_path, reducers=1, zones="aabbc") as own:
        operating(own, steps)
        assert members(own, "n2") == ["n2", "n4", "n5"] and has_three_replicas(own)


def test_partitions_that_wait_for_a_removed_node_are_freed_after_a_power_cut(tmp_path):
    async def drop_n1_as_0_12_did(operator):
        await operator._remove_from_etcd([operator.config.node("n1")])
        await operator._change_nodes(lambda nodes: nodes[1:])
        nodes = await operator.nodes()
        await change_map(operator.ledger, lambda latest: latest.aim_at(plan(nodes, 4), zones_by_node(nodes)))

    with LocalCluster(tmp_path, reducers=1, zones="aabcc", ledger_members=5) as own:
        (api := Api(own)).urls = own.urls[1:]
        job = api.submit()
        reducers = [pid for name in own.names[1:] for pid in own.reducer_pids(name)]
        for pid in reducers:  # or they would mend the map before the power cut
            os.kill(pid, signal.SIGSTOP)
        operating(own, drop_n1_as_0_12_did)
        for name in own.names:  # as after a real `remove`. Or the ledger too would wait for n1
            eventually(lambda name=name: "n1" not in names_known_to(own, name))
        own.kill("n1")
        own.power_off(*own.names)
        own.start(*own.names)
        eventually(own.ledger_leader)
        cli("cluster", "recover", own.dir, "--without", "n1")
        eventually(lambda: has_three_replicas(own))
        eventually(lambda: api("GET", f"/v1/jobs/{job}").status == 200)
