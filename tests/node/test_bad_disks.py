"""A node's own files and its ledger member, on disks that rot, lag or hang."""

import asyncio
import os
import threading
import types
from unittest import mock

import msgspec
import pytest

from clippool.ledger.admin import Leader, LedgerAdmin
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.node.backup import copying
from clippool.node.etcd import disk_probe
from clippool.node.etcd import ledger_process as ledger_process_module
from clippool.node.folder import DataFolder
from clippool.node.guard import Start
from tests.node.test_guard import reports
from tests.storage.test_bad_disks import spoil_page

NODES = [
    Node(name=f"n{at}", host="127.0.0.1", port=7000 + 16 * at, reducers=1, ledger=True) for at in range(3)
]


def known_in(path):
    settings = types.SimpleNamespace(id="c1", founded=True)
    config = types.SimpleNamespace(data_dir=lambda _: path, settings=settings, nodes=NODES)
    os.close((folder := DataFolder(config, "n0")).lock_fd)
    return folder


def test_no_flipped_bit_in_known_json_is_believed(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    fresh = known_in(tmp_path).known
    (folder := known_in(tmp_path)).remember(nodes=NODES[:2], etcd=(3, 5, 1))
    stored = (path := tmp_path / "known.json").read_bytes()
    assert known_in(tmp_path).known == folder.known
    for at in range(len(stored)):
        path.write_bytes(stored[:at] + bytes([stored[at] ^ 1 << at % 2]) + stored[at + 1 :])
        assert known_in(tmp_path).known in (fresh, folder.known)
    path.write_bytes(msgspec.json.encode(folder.known))  # as earlier releases wrote it
    assert known_in(tmp_path).known == folder.known


def test_every_folder_above_a_nodes_files_is_synced(tmp_path, monkeypatch):
    synced, data = set(), tmp_path.resolve() / "data"
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    folder = known_in(data / "n0")
    assert synced >= {path.stat().st_ino for path in (tmp_path, data, folder.path)}
    for name in "wal", "snap":
        (folder.ledger / "member" / name).mkdir(parents=True)
    folder.sync_ledger()
    assert synced >= {path.stat().st_ino for path in data.glob("**/")}


def test_a_change_of_leader_waits_for_the_new_terms_first_entry():
    async def call(_):
        pass

    async def leader():
        status = types.SimpleNamespace(
            raftTerm=next(terms), raftIndex=1, header=types.SimpleNamespace(member_id=1)
        )
        return Leader(types.SimpleNamespace(call=call), status, [status])

    terms = iter([2, 2, 2, 2, 3])
    asyncio.run(LedgerAdmin.change_leader(types.SimpleNamespace(leader=leader, read=call)))
    assert not list(terms)


@pytest.mark.parametrize("returns", [False, True])
def test_a_restore_puts_what_skips_the_register_on_a_quorum(returns, monkeypatch):
    async def call(node, request, _):
        tries.append(node.name)
        if node.name != "n0" and not (returns and len(tries) > 4):
            raise Unavailable("no answer")
        return ["mended"] * len(request.jobs)

    monkeypatch.setattr(copying, "RESTART_TIMEOUT_S", 30 if returns else 0)
    monkeypatch.setattr(copying, "RESTART_POLL_S", 0)
    tries, operator = [], types.SimpleNamespace(link=types.SimpleNamespace(call=call))
    homes, jobs = (
        {node.name: (node, 0) for node in NODES},
        [types.SimpleNamespace(packed=None, lacks_late=False, late_tags=[])],
    )
    restoring = copying._restore_to(operator, homes, 2, jobs, {"n1", "n2"})
    if returns:
        assert asyncio.run(restoring) == ["mended"] and tries[-1] != "n0"
    else:
        with pytest.raises(Unavailable):
            asyncio.run(restoring)


def ledger_process(path, monkeypatch):
    monkeypatch.setattr(ledger_process_module, "Link", lambda tls, keeps=False: mock.Mock())
    monkeypatch.setattr(ledger_process_module, "Certificates", mock.Mock())
    config = types.SimpleNamespace(tls=lambda name: None)
    return ledger_process_module.LedgerProcess(config, NODES[0], known_in(path), [None])


def test_a_member_whose_disk_hangs_is_stopped_so_that_others_can_start_without_it(tmp_path, monkeypatch):
    async def silent():
        return None

    async def run():
        member._serving, member._claimed = types.SimpleNamespace(status=silent), True
        member._child = types.SimpleNamespace(kill=lambda: kills.append(1))
        assert (await member.report()).led
        async with asyncio.timeout(30):
            while (report := await member.report()).led:
                await asyncio.sleep(0.01)
        assert kills == [1] and not report.claimed

    member, kills, released = ledger_process(tmp_path, monkeypatch), [], threading.Event()
    monkeypatch.setattr(disk_probe, "HUNG_AFTER_S", 0.1)
    monkeypatch.setattr(os, "fsync", lambda _: released.wait())
    try:
        asyncio.run(run())
    finally:
        released.set()


def test_a_member_whose_database_has_an_unreadable_page_waits_to_be_copied(tmp_path, monkeypatch):
    async def resume():
        return Start.RESUME

    async def run():
        assert "unreadable page" in (await member._plan_start()).reason
        assert (await member.report()).failing

    member = ledger_process(tmp_path, monkeypatch)
    (database := tmp_path / "ledger" / "member" / "snap" / "db").parent.mkdir(parents=True)
    database.write_bytes(bytes(20_000))
    spoil_page(monkeypatch, database, 2)
    monkeypatch.setattr(member, "_decide", resume)
    asyncio.run(run())


@pytest.mark.integration
def test_a_slow_member_gives_way_and_starts_again_only_as_the_guard_allows(tmp_path, monkeypatch):
    async def gathered():
        return reports((2, 7), (2, 7), (3, 8), claimed="n0 n2", waiting="n1")

    async def watch(_):
        await asyncio.Event().wait()

    async def whole_log():
        return types.SimpleNamespace(bad_tail=None, position=(2, 7))

    member = ledger_process(tmp_path, monkeypatch)
    tuning = types.SimpleNamespace(ledger_election_ms=1)
    member._config.settings = types.SimpleNamespace(tuning=tuning, tls=False)
    member._reports, member._watch, member._scrub, member._read_log = gathered, watch, watch, whole_log
    monkeypatch.setattr(ledger_process_module, "Member", lambda *_: mock.AsyncMock())
    monkeypatch.setattr(ledger_process_module.etcd_program, "command", lambda *_, **__: ["sleep", "600"])
    monkeypatch.setattr(ledger_process_module, "WATCH_EVERY_S", 0.001)
    monkeypatch.setattr(ledger_process_module, "MIN_PATIENCE_S", 0.2)
    with (tmp_path / "held").open("w") as held:
        member._folder.lock_fd = held.fileno()
        launch = ledger_process_module.Launch(NODES)
        may_skip_guard = asyncio.run(asyncio.wait_for(member._run_etcd(launch), 30))
    assert not may_skip_guard
