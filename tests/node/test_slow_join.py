"""A member joins a quorum that needs a slow disk, and that quorum stays up meanwhile."""

import asyncio
import types
from unittest import mock

import pytest
from aetcd import rpc

from clippool.ledger import admin
from clippool.model.errors import Unavailable
from clippool.node.etcd import ledger_process as ledger_process_module
from tests.node.test_bad_disks import NODES, ledger_process
from tests.node.test_guard import reports, roster


def test_a_slow_member_of_a_working_quorum_gives_a_join_its_time(tmp_path, monkeypatch):
    async def gathered():
        return reports((2, 7), (2, 7), (3, 8), claimed="n0 n2", led="n0 n2", waiting="n1")

    async def sleep(seconds):
        clock.now += seconds
        member.applied_index = 7 if int(clock.now) % 2 else None  # it is often too slow to answer
        if clock.now > 600:
            raise TimeoutError

    member, clock = ledger_process(tmp_path, monkeypatch), types.SimpleNamespace(now=0)
    member._config.settings = types.SimpleNamespace(tuning=types.SimpleNamespace(ledger_election_ms=500))
    member._reports, member._disk = gathered, mock.Mock()
    monkeypatch.setattr(ledger_process_module, "time", types.SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(ledger_process_module, "asyncio", types.SimpleNamespace(sleep=sleep))
    with pytest.raises(TimeoutError):
        asyncio.run(member._give_way(child := mock.Mock()))
    child.kill.assert_not_called()


class SlowLeader:
    """It answers nothing but its status until it has been asked for that five times, and `then` happens."""

    def __init__(self, then):
        self.then, self.asked, self.answers = then, 0, asyncio.Event()

    def status(self):
        term = 2 + (self.asked > 5 and "ends" in self.then)
        return types.SimpleNamespace(
            leader=1, raftTerm=term, raftIndex=9, header=rpc.ResponseHeader(member_id=1)
        )

    async def call(self, request, _timeout_s):
        if not isinstance(request, rpc.StatusRequest):
            return await self.answers.wait()
        self.asked += 1
        if self.asked > 5 and "answers" in self.then:
            self.answers.set()
        return self.status()


@pytest.mark.parametrize(
    ("step", "then", "is_done"),
    [
        ("confirm", "answers", True),
        ("confirm", "ends", False),
        ("confirm", "answers and ends", False),
        ("end_term", "ends", True),
        ("end_term", "answers", False),
    ],
)
def test_each_step_of_a_join_waits_for_its_own_proof(step, then, is_done, monkeypatch):
    async def run():
        member = SlowLeader(then)
        leader = admin.Leader(member, member.status(), [member.status()])
        try:
            await getattr(object.__new__(admin.LedgerAdmin), step)(leader)
        except Unavailable:
            return False, member.asked > 5
        return True, member.asked > 5

    monkeypatch.setattr(admin, "ASK_AGAIN_S", 0.001)
    assert asyncio.run(run()) == (is_done, True)


@pytest.mark.parametrize("has_log", [False, True])
def test_a_member_that_never_gets_as_far_as_its_log_is_ended(has_log, tmp_path, monkeypatch):
    async def run():
        ending = asyncio.create_task(member._end_stuck_start(child))
        for _ in range(5):
            await asyncio.sleep(0)
        ending.cancel()

    member, child = ledger_process(tmp_path, monkeypatch), mock.Mock()
    if has_log:
        (folder := tmp_path / "ledger" / "member" / "wal").mkdir(parents=True)
        (folder / "0000000000000000-0000000000000000.wal").write_bytes(b"")
    monkeypatch.setattr(ledger_process_module, "FIRST_LOG_S", 0)
    asyncio.run(run())
    assert child.kill.called != has_log


@pytest.mark.parametrize(("size", "last_step"), [(3, "end_term"), (5, "change_leader")])
def test_a_voter_starts_only_after_a_commit_without_it_and_the_end_of_that_term(
    size, last_step, tmp_path, monkeypatch
):
    async def gathered():
        return reports(*[(2, 7)] * size, waiting="n0")

    async def known_to(_):
        return [admin.MemberInfo(at, node, False) for at, node in enumerate(voters)]

    voters = [*NODES, *roster(size).voters[3:]]
    member, ledger = ledger_process(tmp_path, monkeypatch), mock.AsyncMock()
    status = types.SimpleNamespace(
        version="3.5.1", raftAppliedIndex=7, raftIndex=7, header=rpc.ResponseHeader()
    )
    leader = admin.Leader(mock.Mock(call=mock.AsyncMock(return_value=status)), status, [])
    ledger.__aexit__.return_value = False
    ledger.__aenter__.return_value, ledger.leader.return_value = ledger, leader
    member._reports, member._read_nodes = gathered, mock.AsyncMock()
    member._choose_etcd = mock.AsyncMock(return_value=None)
    monkeypatch.setattr(admin, "connect", lambda *_: ledger)
    monkeypatch.setattr(ledger_process_module, "members_known_to", known_to)
    assert asyncio.run(member._join()).members == voters
    assert [call[0] for call in ledger.method_calls] == ["leader", "confirm", last_step]
    for step in "confirm", last_step:
        with mock.patch.object(ledger, step, side_effect=Unavailable("no")), pytest.raises(Unavailable):
            asyncio.run(member._join())
