"""The ledger's members when the network is cut, a disk is full, or the log is long."""

import asyncio
import contextlib
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from clippool.ledger import admin
from clippool.ledger.store import Txn
from clippool.model.cluster import Tuning
from clippool.model.errors import Unavailable
from clippool.node.etcd.padding import BYTES_PER_ENTRY
from clippool.node.local import LocalCluster
from clippool.simulate.chaos.sandbox import NoSandbox, Sandbox
from tests.node.harness import Writer, by_rank, eventually, settle, waiting

pytestmark = pytest.mark.integration

NAMES = ["n1", "n2", "n3"]
EXIT_NO_SANDBOX = 77


def with_ledger(cluster, use):
    async def run():
        async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
            return await use(ledger)

    return asyncio.run(run())


def put(cluster, key, value):
    try:
        return with_ledger(cluster, lambda ledger: ledger.commit(Txn({key: 0}, {key: value})))
    except Unavailable:
        return None


def test_an_empty_disk_catches_up_from_a_snapshot_and_its_log_then_reads_right(own, writer):
    async def lengthen(ledger):
        leader = (await ledger.leader()).member
        fence = admin.rpc.TxnRequest(success=[{"request_delete_range": {"key": b"fence"}}])
        for _ in range(110):  # etcd snapshots every 10,000 entries
            await asyncio.gather(*(leader.call(fence, 60) for _ in range(100)))

    with_ledger(own, lengthen)
    _, victim, other = by_rank(own)
    own.wipe(victim)
    own.start(victim)
    settle(own)
    assert any(own.data_dir(victim).glob("ledger/member/snap/*.snap"))
    own.kill(*own.names)
    own.wipe(other)
    own.start(*own.names)
    settle(own)
    writer.check()


@pytest.mark.parametrize("spot", [b"the-key", b"the-value"])
@pytest.mark.parametrize("rank", [0, 1])
def test_a_flipped_bit_in_one_members_database_is_never_read_and_is_mended(own, spot, rank):
    stored = eventually(lambda: put(own, b"the-key", b"the-value"))
    victim = by_rank(own)[rank]
    db = own.data_dir(victim) / "ledger/member/snap/db"
    eventually(lambda: spot in db.read_bytes())
    own.stop(*own.names)
    db.write_bytes(db.read_bytes().replace(spot, b"u" + spot[1:]))
    own.start(*own.names)

    def is_mended():
        with contextlib.suppress(Unavailable):
            assert with_ledger(own, lambda ledger: ledger.read([b"the-key"])) == stored
        with contextlib.suppress(FileNotFoundError):
            return b"u" + spot[1:] not in (held := db.read_bytes()) and spot in held

    eventually(is_mended, "the repair")
    own.wait_healthy()


def test_old_revisions_are_dropped(own, writer):
    async def first_revision_is_gone(ledger):
        try:
            await (await ledger.leader()).member.call(admin.rpc.RangeRequest(key=b"test/", revision=2))
        except Unavailable as error:
            return "compacted" in str(error)

    time.sleep(60)  # etcd's retention
    eventually(lambda: time.sleep(1) or with_ledger(own, first_revision_is_gone))
    writer.check()


def test_raising_a_quota_that_was_passed_lets_writes_go_on(tmp_path):
    async def overfill(ledger):
        write = admin.rpc.TxnRequest(success=[{"request_put": {"key": b"large", "value": bytes(2**22)}}])
        await (await ledger.leader()).member.call(write, 60)

    with LocalCluster(tmp_path, reducers=1, tuning=Tuning(ledger_quota_bytes=2**21)) as own:
        with pytest.raises(Unavailable, match="space exceeded"):
            with_ledger(own, overfill)
        own.stop(*own.names)
        own.config.save(replace(own.config.settings, tuning=Tuning()))
        own.start(*own.names)
        assert eventually(lambda: put(own, b"after", b"x"))[0].value == b"x"


def test_the_alarm_of_a_member_that_is_down_does_not_stop_writes(tmp_path):
    async def raise_alarm(ledger):
        [member] = [one for one in ledger.members if one.name == own.names[0]]
        id, on = (await member.status()).header.member_id, admin.rpc.AlarmRequest.ACTIVATE
        own.power_off(member.name)
        alarm = admin.rpc.AlarmRequest(action=on, memberID=id, alarm=admin.rpc.NOSPACE)
        other = next(one for one in ledger.members if one is not member)
        async with asyncio.timeout(120):
            while True:
                with contextlib.suppress(Unavailable):  # there may be an election
                    return await other.call(alarm)

    with LocalCluster(tmp_path, reducers=1) as own:
        with_ledger(own, raise_alarm)
        assert eventually(lambda: put(own, b"after", b"x"))[0].value == b"x"


def test_a_ledger_whose_old_revisions_passed_its_quota_takes_writes_again(tmp_path):
    async def overfill(ledger):
        leader = (await ledger.leader()).member
        write = admin.rpc.TxnRequest(success=[{"request_put": {"key": b"large", "value": bytes(2**18)}}])
        with pytest.raises(Unavailable, match="space exceeded"):
            while True:
                await leader.call(write, 60)
        await leader.call(admin.rpc.CompactionRequest(revision=await ledger.revision(), physical=True), 60)

    with LocalCluster(tmp_path, reducers=1, tuning=Tuning(ledger_quota_bytes=2**23)) as own:
        with_ledger(own, overfill)
        assert eventually(lambda: put(own, b"after", b"x"))[0].value == b"x"


def test_large_entries_are_followed_by_enough_empty_ones_to_leave_etcds_memory(own):
    async def last_index(ledger):
        return (await ledger.leader()).status.raftIndex

    own.wait_healthy()
    first = with_ledger(own, last_index)
    for number in range(40):
        eventually(lambda number=number: put(own, b"large/%d" % number, bytes(100_000)))
    eventually(lambda: with_ledger(own, last_index) - first > 40 * 100_000 // BYTES_PER_ENTRY)


def partitioned_supervisors(sandbox, own, writer):
    holder, victim, lagging = by_rank(own)
    own.power_off(lagging)
    writer.advance(100)
    own.power_off(holder, victim)
    own.wipe(victim)
    sandbox.drop([holder], [victim, lagging])
    own.start(*NAMES)
    for name in (victim, lagging):
        eventually(lambda name=name: f"and {holder} must answer" in waiting(own, name))
    sandbox.heal(lagging)
    eventually(lambda: own.ledger_pid(holder) is None and own.ledger_pid(lagging))
    sandbox.heal()


def leader_cut_off_from_its_peers(sandbox, own, writer):
    leader, *others = by_rank(own)
    sandbox.drop([leader], others)
    writer.advance()
    sandbox.heal()


def leader_cut_off_from_clients(sandbox, own, writer):
    sandbox.drop([by_rank(own)[0]], ["clients"])
    writer.advance()
    sandbox.heal()


def full_disk(sandbox, own, writer):
    victim = by_rank(own)[0]
    own.wipe(victim)
    sandbox.mount_disk(own.data_dir(victim))
    sandbox.resize_disk(own.data_dir(victim), 2**20)
    own.start(victim)
    eventually(lambda: "MiB free" in waiting(own, victim))
    writer.advance()
    sandbox.resize_disk(own.data_dir(victim), 2**30)


@pytest.mark.parametrize(
    "scenario",
    [partitioned_supervisors, leader_cut_off_from_its_peers, leader_cut_off_from_clients, full_disk],
)
def test_in_private_namespaces(scenario, tmp_path):
    done = subprocess.run(
        [sys.executable, "-m", "tests.node.test_ledger_limits", scenario.__name__, tmp_path],
        cwd=Path(__file__).parents[2],
    )
    if done.returncode == EXIT_NO_SANDBOX:
        pytest.skip("needs root, iproute2 and nftables")
    assert done.returncode == 0


if __name__ == "__main__":
    try:
        sandbox = Sandbox.enter(NAMES)
    except NoSandbox:
        sys.exit(EXIT_NO_SANDBOX)
    hosts = list(sandbox.addresses.values())
    with (
        LocalCluster(sys.argv[2], reducers=1, hosts=hosts, prefix=sandbox.prefix) as own,
        Writer(own) as writer,
    ):
        writer.advance()
        globals()[sys.argv[1]](sandbox, own, writer)
        own.wait_healthy()
        writer.advance()
        writer.check()
