"""The ledger through restarts while a member is down. Real processes throughout."""

import asyncio
import os
import signal

import pytest

from clippool.model.cluster import Tuning
from clippool.node.link import Link
from clippool.node.local import LocalCluster
from tests.node.harness import Writer, await_witnesses, by_rank, cli, copy_disk, eventually, settle, waiting
from tests.node.test_ledger_faults import prepare

pytestmark = pytest.mark.integration

TOO_FAST = Tuning(replace_after_s=2)


def voters(cluster, name):
    reports = asyncio.run(Link(cluster.config.tls()).reports([cluster.config.node(name)]))
    return {node.name for node in reports[name].roster.voters} if reports else set()


def await_voters(cluster, *names):
    eventually(lambda: all(voters(cluster, name) == set(names) for name in names), f"the voters {names}")


def test_nodes_restart_on_their_witnesses_word_while_another_is_down(own, writer):
    first, second, down = by_rank(own)
    await_witnesses(own, first, second)
    own.power_off(down)
    for end, names in (own.kill, [first]), (own.stop, [second]), (own.kill, [first, second]):
        end(*names)
        own.start(*names)
        own.wait_healthy(timeout_s=25)
        writer.advance()
    writer.check(first, second)
    assert voters(own, first) == {first, second, down}


def await_acquaintance(cluster, *names):
    """Until the witnesses of these members of a large ledger count."""

    def have_met():
        reports = asyncio.run(Link(cluster.config.tls()).reports(map(cluster.config.node, names)))
        return len(reports) == len(names) and all(
            one.holding_posts == sorted(cluster.names) and one.starts.keys() >= set(names)
            for one in reports.values()
        )

    await_witnesses(cluster, *names)
    eventually(have_met, "the members' acquaintance")


def test_nodes_restart_while_two_of_five_are_down(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1, ledger_members=5) as own, Writer(own) as writer:
        settle(own)
        *left, fourth, fifth = by_rank(own)
        await_acquaintance(own, *left)
        own.power_off(fourth, fifth)
        for end, names in (own.kill, left[:1]), (own.stop, left[1:2]), (own.kill, left):
            end(*names)
            own.start(*names)
            own.wait_healthy()
            writer.advance()
        writer.check(*left)


def test_an_old_disk_waits_for_the_two_of_five_that_have_its_writes(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1, ledger_members=5) as own, Writer(own) as writer:
        settle(own)
        victim, *others = by_rank(own)
        lagging, holders = others[:2], sorted(others[2:])
        await_acquaintance(own, *own.names)
        roll_back = copy_disk(own, victim)
        own.kill(*lagging)
        writer.advance(100)
        own.kill(victim, *holders)
        roll_back()
        own.start(victim, *lagging)
        eventually(lambda: f"{', '.join(holders)} must answer" in waiting(own, victim))
        eventually(lambda: all(map(own.ledger_pid, lagging)))
        assert own.ledger_pid(victim) is None
        own.start(*holders)
        settle(own)
        writer.advance()
        writer.check()


@pytest.mark.parametrize("fault", ["old", "empty"])
def test_a_lagging_member_that_carries_on_does_not_lead_a_bad_disk(own, writer, fault):
    holder, victim, lagging = by_rank(own)
    await_witnesses(own, *own.names)
    spoil = prepare(fault, own, victim)
    own.kill(lagging)
    writer.advance(100)
    own.kill(holder, victim)
    spoil()
    own.start(victim, lagging)
    eventually(lambda: f"and {holder} must answer" in waiting(own, victim) and own.ledger_pid(lagging))
    assert own.ledger_pid(victim) is None
    own.start(holder)
    settle(own)
    writer.advance()
    writer.check()


def test_two_empty_disks_beside_a_member_that_carries_on_wait_for_an_operator(own, writer):
    survivor, *wiped = by_rank(own)
    await_witnesses(own, survivor)
    own.kill(*own.names)
    for name in wiped:
        own.wipe(name)
    own.start(*own.names)
    eventually(lambda: all("clippool cluster recover" in waiting(own, name) for name in wiped))
    cli("cluster", "recover", own.dir)
    settle(own)
    writer.advance()
    writer.check()


def test_nodes_reboot_beside_a_fenced_one_on_any_copy_of_one_disk(tmp_path):
    with LocalCluster(tmp_path, reducers=1, tuning=TOO_FAST) as own, Writer(own) as writer:
        writer.advance()
        to_before_the_fence = copy_disk(own, "n1")
        own.pause("n3")
        await_voters(own, "n1", "n2")
        writer.advance()
        to_after_the_fence = copy_disk(own, "n2")
        for names, spoil in (["n1", "n2"], lambda: None), (["n2"], to_after_the_fence):
            own.power_off(*names)
            spoil()
            own.start(*names)
            writer.advance()
        writer.check("n1", "n2")
        to_before_the_fence()
        own.start("n1")
        writer.advance()
        writer.check("n1", "n2")
        assert '"catch up"' in own.log_path("n1").read_text()
        own.resume("n3")
        await_voters(own, *own.names)
        settle(own)
        writer.advance()
        writer.check()


def test_a_member_that_catches_up_forms_no_quorum_with_the_fenced_one(tmp_path):
    """n3 wakes with as long a log as n2's old one, just when n1's member stands still."""

    def has_said(words):
        return words in own.log_path("n2").read_text()

    with LocalCluster(tmp_path, reducers=1, tuning=TOO_FAST) as own:
        to_before_the_fence = copy_disk(own, "n2")
        own.pause("n3")
        await_voters(own, "n1", "n2")
        with Writer(own) as writer:
            writer.advance()
            to_before_the_fence()
            holder = own.ledger_pid("n1")
            own.start("n2")
            eventually(lambda: has_said('"catch up"'))
            os.kill(holder, signal.SIGSTOP)
            own.resume("n3")
            eventually(lambda: own.ledger_pid("n1") not in (holder, None), "n1 to start its member again")
            await_voters(own, *own.names)
            settle(own)
            writer.advance()
            writer.check()


@pytest.mark.parametrize("fault", ["empty", "corrupt database"])
def test_a_bad_disk_beside_a_fenced_node_needs_only_that_nodes_return(tmp_path, fault):
    with LocalCluster(tmp_path, reducers=1, tuning=TOO_FAST) as own, Writer(own) as writer:
        own.power_off("n3")
        await_voters(own, "n1", "n2")
        writer.advance()
        own.kill("n2")
        prepare(fault, own, "n2")()
        own.start("n2", "n3")
        await_voters(own, *own.names)
        own.wait_healthy()
        writer.check()


def test_a_spare_takes_a_dead_members_seat(tmp_path):
    with LocalCluster(tmp_path, nodes=4, reducers=1, tuning=TOO_FAST) as own, Writer(own) as writer:
        writer.advance()
        roll_back = copy_disk(own, "n2")
        own.power_off("n3")
        await_voters(own, "n1", "n2", "n4")
        own.wait_healthy()
        roll_back()
        own.start("n2")
        own.wait_healthy()
        assert (own.data_dir("n2") / "ledger.aside").exists()  # its old log took n3 for a voter
        own.start("n3")
        own.wait_healthy()
        assert own.ledger_pid("n3") is None
        writer.check("n1", "n2")
        own.kill("n1")
        cli("cluster", "token", "add", own.dir, "team")  # though the config names only one member that runs


def test_nodes_and_commands_find_a_ledger_whose_seats_have_all_moved(tmp_path):
    with LocalCluster(tmp_path, reducers=1, tuning=TOO_FAST, zones="abcabc") as own:
        members = {"n1", "n2", "n3"}
        for leaver, heir in ("n1", "n4"), ("n2", "n5"), ("n3", "n6"):
            own.power_off(leaver)
            await_voters(own, *(members := members ^ {leaver, heir}))
            own.wait_healthy()
        own.wipe("n4")
        own.start("n1", "n4")  # which know only of the first members, as `cluster.json` does
        own.wait_healthy()
        cli("cluster", "token", "add", own.dir, "team")


def test_an_empty_ledger_is_not_founded_beside_a_node_that_has_data(tmp_path):
    with LocalCluster(tmp_path, nodes=4, reducers=1) as own:
        with Writer(own) as writer:
            writer.advance(100)
        own.stop(leader := by_rank(own)[0])  # so that the lost ledger has a later term than the new one
        own.start(leader)
        own.wait_healthy()
        to_the_lost_ledger = copy_disk(own, "n1")
        own.kill(*own.names)
        for name in (members := ["n1", "n2", "n3"]):
            own.wipe(name)
        own.start(*members)
        eventually(lambda: all("n4 must first answer" in waiting(own, name) for name in members))
        own.start("n4")
        eventually(lambda: all("data on n4" in waiting(own, name) for name in members))
        assert not any(map(own.ledger_pid, members))
        cli("cluster", "recover", own.dir)
        settle(own, *members)
        cli("cluster", "token", "add", own.dir, "afterwards")
        to_the_lost_ledger()
        own.start("n1")
        settle(own, *members)
        assert (own.data_dir("n1") / "ledger.aside").exists()
        assert "afterwards" in cli("cluster", "token", "list", own.dir).stdout


def test_a_new_ledger_is_founded_after_a_seat_has_moved(tmp_path):
    with LocalCluster(tmp_path, nodes=4, reducers=1, tuning=TOO_FAST) as own:
        own.power_off("n3")
        await_voters(own, *(members := ["n1", "n2", "n4"]))
        own.start("n3")
        own.wait_healthy()
        eventually(lambda: voters(own, "n3") == set(members))
        own.kill(*own.names)
        for name in members:
            own.wipe(name)
        own.start(*own.names)
        eventually(lambda: all("cluster recover" in waiting(own, name) for name in members[:2]))
        cli("cluster", "recover", own.dir)
        eventually(lambda: all(map(own.ledger_pid, members)))
        cli("cluster", "token", "add", own.dir, "afterwards")
        assert [node.name for node in own.config.nodes if node.ledger] == members
        own.kill(*own.names)
        own.start(*own.names)
        assert "afterwards" in cli("cluster", "token", "list", own.dir).stdout
        assert not own.ledger_pid("n3")
