"""No confirmed ledger write is lost, whatever one disk comes back as. Real processes throughout."""

import os
import random
import signal
import time

import pytest

from clippool.node.etcd import wal
from clippool.node.local import LocalCluster
from tests.node.harness import Writer, by_rank, cli, copy_disk, eventually, settle, waiting

pytestmark = pytest.mark.integration


def last_segment(cluster, name):
    path = max(cluster.data_dir(name).glob("ledger/member/wal/*.wal"))
    return path, len(path.read_bytes().rstrip(b"\0"))


def overwrite(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)


def corrupt_log(cluster, name):
    path, used = last_segment(cluster, name)
    overwrite(path, used // 2, b"\xa5" * 64)
    assert wal.read(cluster.data_dir(name) / "ledger").damaged


def corrupt_database(cluster, name):
    overwrite(cluster.data_dir(name) / "ledger/member/snap/db", 0, b"\xa5" * 16384)


def prepare(fault, cluster, name):
    """Returns what does the fault to the node, once it is down."""
    if fault == "old":
        return copy_disk(cluster, name)
    spoil = {"empty": LocalCluster.wipe, "corrupt log": corrupt_log, "corrupt database": corrupt_database}[
        fault
    ]
    return lambda: spoil(cluster, name)


FAULTS = ["old", "empty", "corrupt log", "corrupt database"]


@pytest.mark.parametrize("fault", FAULTS)
def test_a_bad_disk_rejoins_a_running_ledger(own, writer, fault):
    _, victim, _ = by_rank(own)
    spoil = prepare(fault, own, victim)
    writer.advance()
    own.kill(victim)
    spoil()
    own.start(victim)
    settle(own)
    writer.advance()
    writer.check()
    assert "tocommit" not in own.log_path(victim).read_text()


@pytest.mark.parametrize("fault", FAULTS)
def test_a_bad_disk_and_a_lagging_member_wait_for_the_one_that_has_the_writes(own, writer, fault):
    holder, victim, lagging = by_rank(own)
    spoil = prepare(fault, own, victim)
    own.power_off(lagging)
    writer.advance(100)
    own.kill(holder, victim)
    spoil()
    own.start(victim, lagging)
    for name in (victim, lagging):
        eventually(lambda name=name: f"and {holder} must answer" in waiting(own, name))
        assert own.ledger_pid(name) is None
    eventually(lambda: holder in (own.trouble(victim) or ""), "the reason to show at /healthz")
    own.start(holder)
    settle(own)
    writer.advance()
    writer.check()


def test_a_lagging_member_that_never_stopped_does_not_lead_an_old_disk(own, writer):
    holder, victim, lagging = by_rank(own)
    roll_back = copy_disk(own, victim)
    own.pause(lagging)
    writer.advance(100)
    own.kill(holder, victim)
    # What waits in its sockets dies with its etcd, which the supervisor restarts on its own word.
    os.kill(own.ledger_pid(lagging), signal.SIGKILL)
    roll_back()
    own.resume(lagging)
    own.start(victim)
    eventually(lambda: f"and {holder} must answer" in waiting(own, victim) and own.ledger_pid(lagging))
    own.start(holder)
    settle(own)
    writer.check()


@pytest.mark.parametrize("tail", ["garbage", "half a record"])
def test_a_power_cut_that_tears_every_log_loses_nothing(own, writer, tail):
    own.kill(*own.names)
    for name in own.names:
        path, used = last_segment(own, name)
        torn = (
            random.Random(name).randbytes(300)
            if tail == "garbage"
            else (900).to_bytes(8, "little") + b"\x08\x02"
        )
        overwrite(path, used + 8 - used % 8 if used % 8 else used, torn)
        assert wal.read(own.data_dir(name) / "ledger").bad_tail
    own.start(*own.names)
    settle(own)
    writer.advance()
    writer.check()


def test_supervisors_killed_while_they_start_lose_nothing(own, writer):
    draw = random.Random(1)
    for _ in range(3):
        victim = draw.choice(own.names)
        own.kill(*own.names)
        own.wipe(victim)
        own.start(*own.names)
        eventually(lambda: any(map(own.ledger_pid, own.names)))
        for _ in range(3):
            time.sleep(draw.uniform(0, 0.6))
            own.kill(name := draw.choice(own.names))
            own.start(name)
        settle(own)
        writer.advance()
    writer.check()


def test_a_killed_etcd_restarts_on_its_supervisors_word_while_another_node_is_down(own, writer):
    leader, other, down = by_rank(own)
    own.kill(down)
    os.kill(own.ledger_pid(leader), signal.SIGKILL)
    writer.advance()
    writer.check(leader, other)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_commits_go_on_without_the_leader(own, writer, fault):
    leader, *others = by_rank(own)
    getattr(own, fault)(leader)
    writer.advance()
    writer.check(*others)


def test_two_empty_disks_wait_for_an_operator(own, writer):
    survivor, *wiped = by_rank(own)
    own.power_off(*own.names)
    for name in wiped:
        own.wipe(name)
    own.start(*own.names)
    for name in own.names:
        eventually(lambda name=name: "clippool cluster recover" in waiting(own, name))
    cli("cluster", "recover", own.dir)
    settle(own)
    writer.advance()
    writer.check(survivor, *wiped)


def test_a_cold_start_without_a_machine_needs_an_operator_and_its_old_disk_never_votes(own, writer):
    *left, gone = by_rank(own)
    assert "needs no recovery" in cli("cluster", "recover", own.dir, code=1).stderr
    own.power_off(*own.names)
    own.start(*left)
    for name in left:
        eventually(lambda name=name: f"and {gone} must answer" in waiting(own, name))
    assert gone in cli("cluster", "recover", own.dir, code=1).stderr
    cli("cluster", "recover", own.dir, "--without", gone)
    writer.advance()
    own.start(gone)
    settle(own)
    assert (own.data_dir(gone) / "ledger.aside").exists()
    writer.check()


def test_five_members_outlast_two_bad_disks(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1, ledger_members=5) as own, Writer(own) as writer:
        _, old, empty, *lagging = by_rank(own)
        roll_back = copy_disk(own, old)
        own.kill(*lagging)
        writer.advance(100)
        own.kill(*own.names)
        roll_back()
        own.wipe(empty)
        own.start(*own.names)
        settle(own)
        writer.check()
