"""Handovers of ledger seats that overlap never give partitions back to a node that leaves."""

import asyncio
import os
import signal

import msgspec
import pytest
from msgspec.structs import replace

from clippool.ledger.partitions import change_map, read_map
from clippool.node.admin.operations import operate
from clippool.node.folder import Known
from clippool.node.local import LocalCluster
from clippool.protocol.placement.layout import is_moving, plan
from clippool.protocol.placement.zones import zones_by_node
from tests.node.harness import PATIENCE_S, cli, eventually, waiting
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


def test_a_remove_first_finishes_the_handover_that_another_began(tmp_path):
    async def steps(operator):
        async def counting(revision, changed, *puts, swap=operator.ledger.swap_membership):
            assert sum(node.ledger for node in changed.nodes) < 5
            return await swap(revision, changed, *puts)

        for name in "n1", "n3":
            await operator.drain(name)
        await operator._change_nodes(
            lambda nodes: [replace(one, ledger=one.ledger or one.name == "n2") for one in nodes]
        )
        operator.ledger.swap_membership = counting
        for name in "n3", "n1":
            await operator.remove(name)

    with LocalCluster(tmp_path, reducers=1, zones="aabbc") as own:
        operating(own, steps)
        assert members(own, "n2") == ["n2", "n4", "n5"] and has_three_replicas(own)


@pytest.mark.parametrize(
    "knowing", ["nothing", "the fence", "the nodes", "what they have heard", "half of them all"]
)
def test_partitions_that_wait_for_a_removed_node_are_freed_after_a_power_cut(tmp_path, knowing):
    """The power fails before the nodes have noted the removal, or all of it."""

    def known_to(name):
        return msgspec.json.decode((own.data_dir(name) / "known.json").read_bytes(), type=Known)

    def all_wait_for_n1():
        """A node that has noted the removal starts its member, and then waits only for a quorum of three.

        It notes the list of nodes and the fence apart, and needs both.
        """
        noted = {name for name in own.names if all(node.name != "n1" for node in known_to(name).nodes)}
        noted = {name for name in noted if "n1" in known_to(name).roster.fenced}
        reasons = {name: "catching up" if name in noted else "n1" for name in own.names}
        return len(noted) < 3 and all(reason in waiting(own, name) for name, reason in reasons.items())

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
        before = {name: known_to(name) for name in own.names}
        operating(own, drop_n1_as_0_12_did)
        if knowing == "half of them all":
            eventually(lambda: all(len(known_to(name).nodes) == 4 for name in ("n3", "n4")))
        if knowing == "the nodes":
            eventually(lambda: all(len(known_to(name).nodes) == 4 for name in own.names[1:]))
        if knowing in ("the fence", "half of them all"):
            eventually(lambda: all("n1" in known_to(name).roster.fenced for name in own.names))
        own.kill("n1")
        own.power_off(*own.names)
        for name in ("n2", "n5") if knowing == "half of them all" else ():
            known = replace(before[name], roster=known_to(name).roster)
            (own.data_dir(name) / "known.json").write_bytes(msgspec.json.encode(known))
        for name in own.names if knowing == "the nodes" else ():
            known = replace(known_to(name), roster=before[name].roster)
            (own.data_dir(name) / "known.json").write_bytes(msgspec.json.encode(known))
        for name in own.names if knowing in ("nothing", "the fence") else ():
            known = known_to(name)
            roster = (
                replace(known.roster, fenced={"n1": 10**6}) if knowing == "the fence" else before[name].roster
            )
            path = own.data_dir(name) / "known.json"
            path.write_bytes(msgspec.json.encode(replace(before[name], roster=roster)))
        own.start(*own.names)
        eventually(lambda: own.ledger_leader() or all_wait_for_n1())
        cli("cluster", "recover", own.dir, "--without", "n1")
        eventually(lambda: has_three_replicas(own))
        eventually(lambda: api("GET", f"/v1/jobs/{job}").status == 200)
