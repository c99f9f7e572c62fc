"""The steps that bring the ledger's members to the wanted ones, whoever takes them."""

import asyncio
import itertools
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from clippool.ledger import admin
from clippool.ledger.members import MemberInfo
from clippool.model.cluster import Membership, Node, Tuning, seated, seats_of
from clippool.node.admin.operations import operate
from clippool.node.config import Config
from clippool.node.etcd.seats import Seats
from clippool.node.guard import MemberReport, Roster, may_be_promoted
from clippool.node.local import LocalCluster
from clippool.node.seating import Seating, reseated
from clippool.protocol.placement.layout import plan
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.placement.zones import crowded_zone
from tests.node.harness import PATIENCE_S, cli, eventually
from tests.plain_http import Api

NODES = [Node(name=f"n{at}", host="h", port=16 * at, reducers=1, ledger=at < 5) for at in range(7)]
MAPS = {replicas: PartitionMap.first(plan(NODES, replicas)) for replicas in (3, 5)}


def seen_in(states, replicas, nodes=NODES, **stored):
    """A node that waits is no member yet. One that is full or fails is a voter whose etcd cannot run."""
    state_of = dict(zip(nodes, states.split(), strict=False))
    reports = {
        node.name: MemberReport(
            roster=Roster(9, []),
            claimed=state in ("vote", "learn"),
            led=state in ("vote", "learn"),
            waiting=state in ("wait", "fail"),
            failing=state == "fail",
        )
        for node, state in state_of.items()
        if state not in ("dead", "off")
    }
    members = {
        node.name: MemberInfo(at, node, state == "learn")
        for at, (node, state) in enumerate(state_of.items())
        if state not in ("wait", "off")
    }
    return Seating(Membership(nodes=list(state_of), **stored), 1, MAPS[replicas], members, reports)


def until_it_waits(seen, absent):
    """The ids of the members that are removed meanwhile."""
    removed = []
    while True:
        step = seen.next_step(goal := reseated(seen.membership.nodes, absent, seen.reports), absent)
        if not step.leaver and step.marked == seats_of(seen.membership.nodes):
            return removed
        members = {name: info for name, info in seen.members.items() if info != step.leaver}
        removed += [step.leaver.id] if step.leaver else []
        seen = Seating(
            Membership(nodes=seated(goal, step.marked)), 1, seen.partition_map, members, seen.reports
        )


@pytest.mark.parametrize(
    ("states", "replicas", "removed"),
    [
        ("vote vote vote vote dead", 5, [4]),
        ("vote vote vote vote dead wait", 5, [4]),
        ("vote vote vote dead dead", 5, []),
        ("vote vote vote dead dead wait", 5, [3]),
        ("vote vote vote dead dead wait wait", 5, [3]),
        ("wait vote vote vote dead", 5, []),
        ("learn vote vote vote dead", 5, []),
        ("full vote vote vote dead", 5, []),
        ("fail vote vote vote dead", 5, []),
        ("vote vote dead", 3, [2]),
        ("vote full dead wait", 3, []),
    ],
)
def test_a_silent_member_leaves_only_if_enough_voters_stay(states, replicas, removed):
    seen = seen_in(states, replicas, seated(NODES, [node.name for node in NODES[:replicas]]))
    assert until_it_waits(seen, seen.members.keys() - seen.reports.keys()) == removed


def test_a_dead_learner_leaves():
    seen = seen_in("vote vote learn", 3, seated(NODES, ["n0", "n1", "n2"]))
    del seen.reports["n2"]
    assert until_it_waits(seen, {"n2"}) == [2]


def test_no_voter_leaves_while_the_removal_of_another_may_still_happen():
    nodes = seated(NODES, ["n0", "n1", "n2", "n5", "n6"])
    assert seen_in("vote vote vote dead dead wait wait", 5, nodes).next_step(nodes).leaver.id == 3
    assert (
        seen_in("vote vote vote dead dead wait wait", 5, nodes, unseating=[4]).next_step(nodes).leaver.id == 4
    )


def test_a_live_member_stays_if_its_successor_dies_before_it_votes():
    nodes = seated(NODES[:4], ["n0", "n1", "n2", "n3"])
    step = seen_in("vote vote vote off", 3, nodes).next_step(seated(nodes, ["n1", "n2", "n3"]))
    assert step == (seats_of(nodes), ("n3 to join the ledger", {"n3"}), None)


@pytest.mark.parametrize("seed", range(40))
def test_any_move_ends_and_no_zone_has_most_of_the_voters_on_the_way(seed):
    nodes = [replace(node, zone="aabbcca"[at]) for at, node in enumerate(NODES)]
    fit = [some for size in (3, 5) for some in itertools.combinations(nodes, size) if not crowded_zone(some)]
    first, last = ({node.name for node in some} for some in random.Random(seed).sample(fit, 2))
    marked, voters = first, set(first)
    for _ in range(30):
        states = " ".join("vote" if node.name in voters else "wait" for node in nodes)
        marked, awaited, leaver = seen_in(states, len(first), seated(nodes, marked)).next_step(
            seated(nodes, last)
        )
        voters = voters - {leaver.node.name} if leaver else voters | marked
        assert len(voters) >= min(len(first), len(last))
        assert not crowded_zone([node for node in nodes if node.name in voters])
    assert (marked, voters, awaited) == (last, last, None)


@pytest.mark.parametrize("zones", ["aaabc", "aaabbc", "aabbc"])
def test_a_move_of_three_never_has_five_marks_which_would_call_for_five_replicas(zones):
    nodes = [replace(node, zone=zone) for node, zone in zip(NODES, zones, strict=False)]
    for wanted in (some for some in itertools.combinations(nodes, 3) if not crowded_zone(some)):
        marked, goal = {"n0", "n1", "n2"}, seated(nodes, [node.name for node in wanted])
        while marked != seats_of(goal):
            states = " ".join("vote" if node.name in marked else "wait" for node in nodes)
            marked = seen_in(states, 3, seated(nodes, marked)).next_step(goal).marked
            assert len(marked) < 5


@pytest.mark.parametrize("known_format", [11, 12])
def test_what_is_wanted_is_stored_only_once_no_node_can_go_back(known_format):
    seen = seen_in("vote vote vote wait", 3, seated(NODES, ["n0", "n1", "n2"]))
    partition_map = replace(seen.partition_map, known_format=known_format)
    seen = Seating(seen.membership, 1, partition_map, seen.members, seen.reports)
    asyncio.run(
        Seats(ledger := mock.AsyncMock()).step(seen, seated(seen.membership.nodes, ["n1", "n2", "n3"]))
    )
    assert ledger.swap_membership.call_args.args[1].wanted == ["n1", "n2", "n3"] * (known_format == 12)


@pytest.mark.parametrize(("ids", "may"), [([1, 2, 3, 4], True), ([1, 2, 3, 6], False)])
def test_a_fifth_voter_is_promoted_beside_a_dead_one_only_if_that_knows_that_the_ledger_is_large(ids, may):
    roster = Roster(1, []).followed_by(5, 5, NODES[:5], [], [1, 2, 3, 4, 5])
    roster = roster.followed_by(9, 9, NODES[:4], ["n5"], ids)
    assert may_be_promoted("n5", {node.name: MemberReport(roster=roster) for node in NODES[:3]}) == may


def ledger_of(cluster):
    """Its voters, and what is stored. None while it does not answer."""

    async def read():
        async with admin.connect(cluster.config.nodes, cluster.config.tls(), searches=True) as ledger:
            ledger.give_up_after_s = PATIENCE_S
            membership, _ = await ledger.membership(cluster.config.nodes)
            ledger.set_nodes(membership.nodes)
            return {info.node.name for info in await ledger.list_members() if not info.learner}, membership

    try:
        return asyncio.run(read())
    except admin.Unavailable:
        return None


def has_settled_on(cluster, names):
    voters, stored = ledger_of(cluster) or (None, None)
    return voters == set(names) and stored == Membership(nodes=seated(stored.nodes, names))


@pytest.mark.integration
def test_two_members_of_five_that_die_together_lose_their_seats_to_spares(tmp_path):
    with LocalCluster(
        tmp_path, nodes=7, reducers=1, ledger_members=5, tuning=Tuning(replace_after_s=5)
    ) as own:
        own.kill("n1", "n2")
        eventually(lambda: has_settled_on(own, own.names[2:]))
        own.kill("n3", "n4")
        cli("cluster", "token", "add", own.dir, "team")


@pytest.mark.integration
def test_the_nodes_finish_a_move_whose_command_ended_after_its_first_step(tmp_path):
    async def first_step():
        async with operate(own.config, print, PATIENCE_S) as operator:
            assert await operator._seat(lambda seen: seated(seen.membership.nodes, ["n3", "n4", "n5"]))

    with LocalCluster(tmp_path, nodes=5, reducers=1) as own:
        asyncio.run(first_step())
        eventually(lambda: has_settled_on(own, ["n3", "n4", "n5"]))
        eventually(lambda: Api(own)("GET", "/v1/cluster").json["voters"] == ["n3", "n4", "n5"])


@pytest.mark.integration
def test_four_members_are_refused_if_one_zone_would_have_half(tmp_path):
    with LocalCluster(tmp_path, reducers=1, zones="aabc") as own:
        assert "zone a would hold half" in cli("cluster", "ledger", own.dir, "n1,n2,n3,n4", code=1).stderr


@pytest.mark.integration
def test_the_config_never_has_the_seats_of_a_move_that_is_under_way(tmp_path, monkeypatch):
    """If the command is interrupted there, a new ledger may one day be founded on them."""

    def save(config, settings, real=Config.save):
        saved.append(seats_of(settings.nodes))
        return real(config, settings)

    async def move():
        async with operate(own.config, print, PATIENCE_S) as operator:
            await operator.set_members(wanted)

    saved, wanted = [], {"n2", "n3", "n4"}
    with LocalCluster(tmp_path, nodes=4, reducers=1) as own:
        monkeypatch.setattr(Config, "save", save)
        asyncio.run(move())
    assert saved == [wanted]
