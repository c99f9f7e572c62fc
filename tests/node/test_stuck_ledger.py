"""Single faults and interrupted commands that left the ledger weaker, or stuck."""

import asyncio
import bisect
import contextlib
import math
import os
import shutil
import signal
import socket
import ssl
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from clippool.ledger import admin, etcd
from clippool.ledger.amendments import amend
from clippool.ledger.etcd import EtcdStore
from clippool.ledger.store import Stored
from clippool.model.cluster import Membership
from clippool.model.errors import Unavailable
from clippool.node import certificates, config, link, supervisor
from clippool.node.admin.operations import Operator
from clippool.node.etcd import ledger_process as module
from clippool.node.etcd import scrub
from clippool.node.etcd.etcd_program import Etcd
from clippool.node.etcd.witness import MemberWitness
from clippool.node.folder import DataFolder
from clippool.node.guard import Announcement, MemberReport, Roster
from clippool.node.local import LocalCluster
from clippool.node.reducer_process import ReducerProcess
from clippool.node.seating import reseated
from clippool.wire.tls import Certificates, tls_context
from tests.node.harness import PATIENCE_S, cli, eventually, settle, waiting
from tests.node.test_seats import NODES

pytestmark = pytest.mark.integration


@pytest.fixture
def spare(tmp_path):
    """The supervisor's part of n4, which has no seat in its config, and an empty disk."""
    made = config.create(tmp_path, ["127.0.0.1"] * 4, port=7400)
    folder = DataFolder(made, "n4")
    yield module.LedgerProcess(made, made.node("n4"), folder, [mock.Mock()])
    os.close(folder.lock_fd)


def mock_sleep(monkeypatch, **options):
    """In that module alone, since the SDK's thread may be sleeping too."""
    sleep = mock.AsyncMock(**options)
    monkeypatch.setattr(module, "asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": sleep}))
    return sleep


def test_a_drained_member_that_is_off_has_its_seat_taken():
    nodes = [replace(NODES[0], draining=True), *NODES[1:]]
    seated = {node.name for node in reseated(nodes, ["n0"], ["n5"]) if node.ledger}
    assert seated == {"n1", "n2", "n3", "n4", "n5"}


def test_an_empty_node_learns_of_a_seat_that_had_moved_to_it(spare, monkeypatch):
    monkeypatch.setattr(module, "ASK_FOR_SEAT_EVERY_S", 0, raising=False)
    roster = Roster(9, [replace(node, ledger=True) for node in spare._config.nodes[2:]])
    spare._link.reports = mock.AsyncMock(return_value={"n3": MemberReport(roster=roster, position=(2, 9))})
    spare._choose_etcd = mock.AsyncMock(return_value=None)
    assert "n3" in asyncio.run(spare._plan_start()).reason


def test_each_recovery_of_a_lost_ledger_gives_other_member_ids(spare):
    folder = spare._folder
    spare._decided_on = {
        "n1": MemberReport(roster=folder.known.roster, has_data=True, names_generations=True)
    }
    assert (first := spare._begin_generation()) == spare._begin_generation()
    folder.adopt(folder.known.roster.followed_by(9, 9, folder.known.roster.voters, []))
    assert spare._begin_generation() != first


def test_a_new_member_is_left_to_wait_for_a_name_that_does_not_resolve(spare, monkeypatch):
    spare._folder.adopt(Roster(9, [NODES[0]]))
    monkeypatch.setattr(socket, "getaddrinfo", mock.Mock(side_effect=socket.gaierror))
    sleep = mock_sleep(monkeypatch)
    asyncio.run(spare._end_stuck_start(child := mock.Mock()))
    assert child.kill.called and sum(call.args[0] for call in sleep.call_args_list) > 30


def test_a_node_makes_new_links_while_a_renewed_certificate_waits_for_its_key(spare):
    tls = spare._config.tls("n4")
    Path(tls.cert).chmod(0o600)
    shutil.copyfile(spare._config.tls("n1").cert, tls.cert)
    context = tls_context(tls, ssl.PROTOCOL_TLS_CLIENT)
    assert context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname="127.0.0.1")


@pytest.mark.parametrize(
    ("rotten", "rounds"), [(None, None), (0, 1), (11_999, 2), (99_999, 11), (100_000, 1)]
)
def test_a_scrub_compares_every_key_in_small_rounds_though_one_fails(monkeypatch, rotten, rounds):
    async def scan(keys, start, end, limit):
        if len(pages) == 100:
            pages.append(None)
            raise Unavailable("the ledger is not answering")
        pages.append(at := bisect.bisect_left(names, start))
        return [one for one in keys[at : at + limit] if one.key < end]

    def connect(nodes, _tls):
        store = mock.AsyncMock()
        store.__aenter__.return_value, store.__aexit__.return_value = store, False
        store.scan = partial(scan, own if len(nodes) == 1 else sound)
        return store

    def finds():
        before = len(pages)
        with contextlib.suppress(Unavailable):
            differs = asyncio.run(scrubbed.differs_from_the_rest(NODES[0], NODES[:3], None))
            assert len(pages) - before <= 3 * (scrub.PAGES_A_ROUND + 1)
            return differs
        return False

    names, pages, scrubbed = [b"amended/%06d" % at for at in range(100_000)] + [b"tokens"], [], scrub.Scrub()
    sound = [Stored(name, b"", 1) for name in names]
    own = [one._replace(value=b"x") if at == rotten else one for at, one in enumerate(sound)]
    monkeypatch.setattr(admin, "connect", connect)
    assert next((number for number in range(1, 20) if finds()), None) == rounds


def test_a_voter_that_missed_a_start_is_told_of_it_again(spare, monkeypatch):
    async def for_many_rounds():
        with contextlib.suppress(StopAsyncIteration):
            await spare._repeat_start()

    async def reports(nodes, ask):
        asked.append(([node.name for node in nodes], ask.announcement.start))
        return dict.fromkeys(node.name for node in nodes if node.name != "n0" or len(asked) > 2)

    spare._folder.adopt(Roster(9, NODES[:5]))
    start, asked = spare._announce(resumes=False).start, []
    spare.applied_index, spare._link.reports = 9, reports
    mock_sleep(monkeypatch, side_effect=[None] * 100)
    asyncio.run(for_many_rounds())
    assert asked == [(["n0", "n1", "n2", "n3"], start), (["n0"], start), (["n0"], start)]


def test_a_member_of_three_asks_again_for_a_start_that_it_lacks(spare, monkeypatch):
    async def for_many_rounds():
        with contextlib.suppress(StopAsyncIteration):
            await spare._meet_voters()

    spare._folder.adopt(Roster(9, [*NODES[:2], spare._node]))
    for name in "n1", "n4":
        spare.witness.hear(Announcement(name, 1, resumes=False))
    answer = {"n0": MemberReport(roster=spare._folder.known.roster, led=True, starts={"n0": 2})}
    spare.applied_index, spare._link.reports = 9, mock.AsyncMock(side_effect=[{}, {}, answer])
    mock_sleep(monkeypatch, side_effect=[None] * 100)
    asyncio.run(for_many_rounds())
    assert spare.witness.starts["n0"] == 2 and spare._link.reports.call_count == 3


def test_a_starved_node_is_given_longer_to_answer_and_a_dead_one_is_not(spare, monkeypatch):
    async def call(node, request, kind, timeout_s):
        await asyncio.sleep(0.2 if node.name == "n1" else PATIENCE_S)
        return MemberReport(roster=spare._folder.known.roster)

    async def poll_until_heard():
        async with asyncio.timeout(10):
            while "n1" not in (reports := await spare._reports()):
                pass
        return reports

    monkeypatch.setattr(link, "REPORT_TIMEOUT_S", 0.02)
    spare._link.call = call
    assert asyncio.run(poll_until_heard()).keys() == {"n1", "n4"}


def test_a_command_does_not_take_a_starved_node_for_absent_at_its_first_look(spare, monkeypatch):
    async def call(*_):
        await asyncio.sleep(0.1)
        return MemberReport(roster=spare._folder.known.roster)

    monkeypatch.setattr(link, "REPORT_TIMEOUT_S", 0.001)
    operator = Operator(spare._config, mock.Mock(), print, PATIENCE_S)
    operator.link.call = call
    assert asyncio.run(operator.link.reports([spare._node])).keys() == {"n4"}


def test_a_member_is_healthy_only_once_its_witness_would_let_it_restart(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster:
        cluster.wipe("n1")
        cluster.start("n1")
        eventually(lambda: waiting(cluster, "n1"))
        while waiting(cluster, "n1"):
            time.sleep(0.001)
        assert MemberWitness("n1", cluster.data_dir("n1"), cluster.data_dir("n1") / "ledger").is_following


def test_a_new_ledgers_witness_begins_before_it_has_a_map(spare, monkeypatch):
    """The reducers can write the map and be healthy before the member looks again."""
    mock_sleep(monkeypatch, side_effect=[None, EOFError])
    monkeypatch.setattr(admin, "connect", mock.MagicMock())
    monkeypatch.setattr(module, "read_map", mock.AsyncMock(return_value=None))
    spare.applied_index, spare.witness.begin, spare._reports = 1, mock.AsyncMock(), mock.AsyncMock()
    with pytest.raises(EOFError):
        asyncio.run(spare._prepare_for_restarts())
    assert spare._is_prepared and spare.witness.begin.await_count == 1


def test_a_member_that_hangs_is_unhealthy_and_then_started_again(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster:
        os.kill(hung := cluster.ledger_pid("n1"), signal.SIGSTOP)
        eventually(lambda: "does not answer" in (cluster.trouble("n1") or ""))
        assert cluster.ledger_pid("n1") == hung
        eventually(lambda: cluster.ledger_pid("n1") not in (None, hung), "a new etcd")
        settle(cluster)
        cluster.wait_healthy()


def test_a_member_that_answers_with_no_leader_is_unhealthy(spare, monkeypatch):
    led, leaderless = (mock.Mock(leader=leader, isLearner=False, raftIndex=1) for leader in (1, 0))
    member = mock.Mock(status=mock.AsyncMock(side_effect=[led, leaderless, leaderless, EOFError]))
    monkeypatch.setattr(module, "WATCH_EVERY_S", 0)
    spare._etcd, spare._maintain, spare._is_prepared = Etcd("etcd", (3, 5, 30)), mock.AsyncMock(), True
    spare._folder.set_waiting = said = mock.Mock()
    with pytest.raises(EOFError):
        asyncio.run(spare._watch(member))
    assert (said.mock_calls[0], said.mock_calls[-1]) == (mock.call(None), mock.call("a quorum of the ledger"))


@pytest.mark.parametrize("serves", [False, True])
def test_a_catch_up_that_gets_nowhere_is_ended_and_decided_again(spare, monkeypatch, serves):
    async def run():
        killed = asyncio.Event()
        ending = asyncio.create_task(spare._end_catching_up(mock.Mock(kill=killed.set)))
        await asyncio.wait_for(killed.wait(), 30)
        ending.cancel()

    monkeypatch.setattr(module, "FIRST_LOG_S", 0)
    spare._only_from, spare._serving = NODES[0], mock.Mock() if serves else None
    asyncio.run(run())
    assert (spare._gives_way, spare._only_from) == ((False, None) if serves else (True, NODES[0]))


@pytest.mark.parametrize(("failed_runs", "listed"), [(0, ["n1", "n4"]), (1, ["n1", "n4", "n3"])])
def test_an_empty_member_also_tries_the_members_of_a_log_from_before_a_fence(spare, failed_runs, listed):
    first, _, _, own = nodes = [replace(node, ledger=True) for node in spare._config.nodes]
    spare._folder.remember(nodes=nodes, roster=(roster := Roster(9, [first, own], fenced={"n3": 8})))
    old = MemberReport(roster=roster, position=(2, 5), committed=5, claimed=True)
    reports = {"n1": old, "n3": replace(old, claimed=False), "n4": MemberReport(roster=roster)}
    spare._reports, spare._choose_etcd = (
        mock.AsyncMock(return_value=reports),
        mock.AsyncMock(return_value=None),
    )
    spare._failed_runs = failed_runs
    assert [node.name for node in asyncio.run(spare._plan_start()).members] == listed


def test_an_empty_member_also_tries_the_members_of_a_log_from_before_a_seat_moved(spare):
    first, second, _, own = nodes = [replace(node, ledger=True) for node in spare._config.nodes]
    roster = Roster(9, [first, second, own], fenced={"n3": 8})
    spare._folder.remember(nodes=nodes, roster=roster)
    reports = {node.name: MemberReport(roster=roster) for node in nodes}
    reports["n1"] = MemberReport(roster=roster, position=(2, 5), committed=5, claimed=True)
    spare._reports = mock.AsyncMock(return_value=reports)
    spare._choose_etcd = mock.AsyncMock(return_value=None)
    spare._forced_without, tried = ([], math.inf), []
    for spare._failed_runs in range(3):
        tried.append(sorted(node.name for node in asyncio.run(spare._plan_start()).members))
    assert tried == [["n1", "n2", "n4"], ["n1", "n2", "n3", "n4"], ["n1", "n3", "n4"]]


def test_amendments_of_many_jobs_at_once_take_about_a_transaction_each(tmp_path):
    async def scenario():
        async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
            ledger.commit = mock.AsyncMock(side_effect=ledger.commit)
            done = await asyncio.gather(*(amend(ledger, (1, job), lambda same: same) for job in range(60)))
            assert len({one.number for one in done}) == 60 and ledger.commit.call_count < 120

    with LocalCluster(tmp_path, reducers=1) as cluster:
        asyncio.run(scenario())


def test_zones_finishes_taking_out_a_member_that_an_interrupted_run_had_unmarked(tmp_path):
    async def seat(*names):
        def marked(latest):
            return replace(latest, nodes=[replace(one, ledger=one.name in names) for one in latest.nodes])

        async with admin.connect(nodes, cluster.config.tls()) as ledger:
            await ledger.change_membership(nodes, marked, {})

    async def members():
        async with admin.connect([nodes[0], nodes[2]], cluster.config.tls()) as ledger:
            return sorted(info.node.name for info in await ledger.list_members())

    with LocalCluster(tmp_path, nodes=4, reducers=1) as cluster:
        nodes = cluster.config.nodes
        cli("cluster", "ledger", cluster.dir, "n1,n2,n3,n4")
        asyncio.run(seat("n1", "n3", "n4"))
        cli("cluster", "zones", cluster.dir, "n1=a,n2=a,n3=b,n4=c")
        assert asyncio.run(members()) == ["n1", "n3", "n4"]


def test_a_renewed_certificate_that_lacks_the_nodes_host_is_passed_over(spare):
    made = spare._config
    before = Certificates.of(tls := made.tls("n4")).latest()
    certificates.Authority(made.ca.parent).issue(replace(made.node("n4"), host="elsewhere.example"), ())
    assert Certificates.of(tls).latest() is before and "mismatch" in Certificates.of(tls).problem


@pytest.mark.parametrize("child", ["the ledger member", "a reducer"])
def test_a_child_that_cannot_be_started_is_tried_again(spare, monkeypatch, child):
    spawn = mock.AsyncMock(side_effect=[BlockingIOError("no process is left")] * 3 + [EOFError])
    monkeypatch.setattr(asyncio, "create_subprocess_exec", spawn)
    spare._etcd, spare._wait_until_safe_to_start = (
        Etcd("etcd", (3, 5, 30)),
        mock.AsyncMock(return_value=module.Launch([])),
    )
    process = ReducerProcess(spare._config, spare._node, spare._folder, 0) if child == "a reducer" else spare
    with pytest.raises(EOFError):
        asyncio.run(process.run())


@pytest.mark.parametrize(
    ("free_bytes", "has_rotted", "is_kept"), [(0, False, True), (0, True, False), (2**40, False, False)]
)
def test_a_member_that_ends_on_a_full_disk_keeps_its_witness(spare, free_bytes, has_rotted, is_kept):
    spare._wait_until_safe_to_start = mock.AsyncMock(side_effect=[module.Launch([]), EOFError])
    spare._run_etcd, spare._has_rotted = mock.AsyncMock(return_value=False), has_rotted
    spare._folder.free_bytes = lambda: free_bytes
    with pytest.raises(EOFError):
        asyncio.run(spare.run())
    assert spare.witness.withdrawals == (not is_kept)


@pytest.mark.parametrize(("staying", "restarts"), [(0, 1), (1, 0)])
def test_reducers_start_again_only_if_every_node_that_they_know_was_replaced(
    spare, monkeypatch, staying, restarts
):
    nodes, reducer = [*NODES[:3], *spare._config.nodes[:staying], spare._node], mock.Mock()
    nodes[:3] = [replace(node, name=f"new-{node.name}") for node in nodes[:3]]
    read = mock.AsyncMock(side_effect=[(Membership(nodes=nodes), 9)] * 4)
    monkeypatch.setattr(supervisor, "read_membership", read)
    monkeypatch.setattr(supervisor, "FOLLOW_EVERY_S", 0)
    with pytest.raises(StopAsyncIteration):
        asyncio.run(supervisor._follow(spare._config, spare._node, spare._folder, spare, [reducer]))
    assert reducer.restart.call_count == restarts


def test_a_search_for_the_ledger_makes_no_second_connection_to_a_member(spare, monkeypatch):
    async def search():
        store = EtcdStore(spare._config.nodes, spare._tls)
        await store._find_members()
        assert {call.args[0] for call in asked.call_args_list} > set(store.members) and asked.call_count == 4
        await store.close()

    monkeypatch.setattr(etcd, "members_known_to", asked := mock.AsyncMock(return_value=[]))
    asyncio.run(search())


def test_a_scan_asks_for_fewer_keys_after_a_page_has_not_come_in_time():
    async def page(request):
        if request.limit > 200:
            raise Unavailable("the ledger is not answering")
        return [one for one in keys if one.key >= request.key][: request.limit], [1]

    async def scan():
        for _ in range(5):
            with contextlib.suppress(Unavailable):
                return await store.scan(b"0", b"9")

    store, keys = EtcdStore([], None), [Stored(b"%04d" % at, bytes(60_000), 1) for at in range(500)]
    store._page = page
    assert asyncio.run(scan()) == keys
