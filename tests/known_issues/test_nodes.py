"""Open bugs of nodes and the ledger. No Kubernetes runs, so the chart is held to its rules."""

import asyncio
import copy

import pytest

from clippool.model.cluster import seated
from clippool.node.guard import MemberReport, Roster, Wait, decide
from tests.deploy.test_chart import HELM, render
from tests.known_issues.test_bounds import known
from tests.node.test_seats import NODES, seen_in, until_it_waits
from tests.reducer.staging import report, restart, run, submit
from tests.reducer.test_rejoin import close_again, put_back, results_of

needs_helm = pytest.mark.skipif(not HELM, reason="helm is neither on PATH nor in build/helm/bin")


@pytest.mark.slow
@known("only an accepted loss tells a disk that the cluster went on without it")
def test_nodes_agree_on_a_result_beside_a_disk_that_is_found_after_two_went_bad_unnoticed():
    async def scenario(world):
        await submit(world, "twice")
        await asyncio.sleep(1)
        world.shut_down(world.machines["n2"])
        old = copy.deepcopy(world.machines["n1"].disks)
        await report(world, "twice", 0)
        await world.call(lambda reducer: reducer.jobs.cancel("twice"), "n1/0")
        await asyncio.sleep(2)
        found = world.machines["n0"].disks
        restart(world, "n0", empty=True)
        put_back(world, "n1", old)
        world.boot(world.machines["n2"])
        second = await close_again(world)
        put_back(world, "n0", found)
        assert await results_of(world, "twice") == {second}

    run(scenario)


@known("two dead members of five keep their seats, and may have entries that only they and this one got")
def test_a_member_reboots_once_two_of_five_have_long_been_down():
    five = seated(NODES[:5], [node.name for node in NODES[:5]])
    removed = until_it_waits(seen_in("vote vote vote dead dead", 5, five), {"n3", "n4"})
    roster = Roster(9, [node for at, node in enumerate(five) if at not in removed])
    heard = {
        name: MemberReport(roster=roster, position=(2, 11), committed=11, claimed=name != "n0")
        for name in ("n0", "n1", "n2")
    }
    assert not isinstance(decide("n0", heard), Wait)


@known("the empty member waits for the furthest log, and a fenced member never resumes")
def test_recover_starts_a_ledger_whose_furthest_log_is_a_fenced_members():
    roster, nodes = Roster(9, NODES[:2], fenced={"n2": 9}), ["n0", "n1", "n2"]
    heard = {
        "n0": MemberReport(roster=roster),
        "n1": MemberReport(roster=roster, position=(2, 5), committed=5, claimed=True),
        "n2": MemberReport(roster=roster, position=(2, 7), committed=7),
    }
    assert not all(isinstance(decide(name, heard, [], nodes), Wait) for name in ("n0", "n2"))


@pytest.mark.integration
@needs_helm
@known("a rolling update of parallel pods begins with the last one, whether or not the others are ready")
def test_a_restart_by_kubectl_waits_for_a_pod_that_is_down():
    nodes = render("nodes=3")[-1]["spec"]
    strategy = nodes.get("updateStrategy", {}).get("type", "RollingUpdate")
    assert (nodes["podManagementPolicy"], strategy) != ("Parallel", "RollingUpdate")


@pytest.mark.integration
@needs_helm
@known("the liveness probe begins only after the startup probe, which waits until the node has caught up")
def test_a_container_that_hangs_before_it_has_caught_up_is_restarted_within_an_hour():
    [container] = render("nodes=3")[-1]["spec"]["template"]["spec"]["containers"]
    probes = (container[kind] for kind in ("startupProbe", "livenessProbe") if kind in container)
    assert max(one["periodSeconds"] * one["failureThreshold"] for one in probes) <= 3600
