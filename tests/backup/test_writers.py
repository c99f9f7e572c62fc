"""Writers that take over, pause, are cut off or are slow never make a series worse."""

import asyncio
import sys
import time
from contextlib import asynccontextmanager, nullcontext
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.amendments import Amendment
from clippool.model.cluster import Node, Tuning
from clippool.model.note import Note
from clippool.model.spec import key_of
from clippool.node.backup import backup_file, copying, interrupted, keeper, packs, parts, saving_open
from clippool.node.backup.reach import Reach, reach
from clippool.node.backup.saving_open import OpenSaver
from clippool.node.backup.series import CLOSED, OPEN, Round, Series
from clippool.node.backup.shipper import Shipper
from clippool.node.backup.stores import open_store
from clippool.node.config import BackupSettings
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap
from clippool.protocol.reports.values import RedoDecision, Reports
from clippool.server import changes
from clippool.server.changes import Cursor, Survey, Surveyed
from clippool.server.confirming import SavedChange
from clippool.storage.encoding import unpack_reports
from tests.backup.test_changes import ENTRY
from tests.backup.test_series import add_job, jobs_in
from tests.node.test_backup_late import operator_of
from tests.reducer.staging import run, submit
from tests.reducer.test_late_reports import KEY, NODES, send, spoil, with_a_chain
from tests.seeded.archive import MemoryArchive
from tests.storage.jobs import job, reports_of

REPLICAS = "n1/0", "n2/0", "n3/0"


@pytest.fixture
def series(tmp_path):
    return Series(open_store(str(tmp_path)), "one")


class Replicas:
    """They all hold the same two open jobs, whose keys are 1 and 2."""

    def __init__(self):
        self.note, self.shards, self.redos = Note(), [0], []

    async def call(self, node, request, kind):
        rows = (every := reports_of(0, range(9))).array[self.shards]
        rows["values"][:, 0, 2] = 20
        reports = [Reports(rows.tobytes(), every.names)]
        return [
            SavedChange(Cursor(one.key, ENTRY.nonce), ENTRY, reports, self.redos, self.note)
            for one in request.cursors
        ]

    def save_by(self, saver, at_ms, answering=REPLICAS, closed=frozenset(), may_wait=False):
        nodes = [Node(name=name[:2], host="", port=0, reducers=1, ledger=True) for name in REPLICAS]
        versions = dict.fromkeys((1, 2), hash((self.note.deadline_s, *self.shards)))
        answers = {name: Surveyed(nodes, None, list(range(PARTITIONS)), versions) for name in answering}
        now = Reach(nodes, PartitionMap.first([REPLICAS] * PARTITIONS), answers)
        asyncio.run(saver.save(now, at_ms, closed.intersection, may_wait=may_wait))


def rewrite_all(saver):
    saver._damaged.update(saver._series.sizes(OPEN))
    saver.tidy(set, 0)


def deadlines_in(series):
    return {
        note.deadline_s for _, note in interrupted.standings_in(packs.read_all(series)[0][1, ENTRY.nonce])
    }


def test_a_paused_writers_news_outlast_what_has_a_later_time(series):
    paused, other = OpenSaver(series, replicas := Replicas()), OpenSaver(series, replicas)
    replicas.save_by(other, 20)
    replicas.note = Note(deadline_s=99)
    replicas.save_by(paused, 10)
    for saver in other, paused:
        rewrite_all(saver)
    assert deadlines_in(series) == {99}


def test_a_replica_on_an_old_disk_does_not_replace_what_it_has_forgotten(series):
    saver = OpenSaver(series, replicas := Replicas())
    for at_ms, deadline_s in enumerate([99, 0]):
        replicas.note = Note(deadline_s=deadline_s)
        replicas.save_by(saver, at_ms)
    rewrite_all(saver)
    assert 99 in deadlines_in(series)


def test_writers_go_on_from_each_others_packs_and_save_a_lost_one_again(series):
    first, second = OpenSaver(series, replicas := Replicas()), OpenSaver(series, replicas)
    replicas.save_by(first, 1)
    before = packs.read_all(series)
    replicas.save_by(second, 2)
    rewrite_all(second)
    replicas.save_by(first, 3)
    assert packs.read_all(series) == before
    series.delete(OPEN, *series.sizes(OPEN))
    replicas.save_by(first, 1)
    assert packs.read_all(series) == before


def test_a_deleted_job_leaves_every_pack_at_once_and_no_cut_off_writer_brings_it_back(series, monkeypatch):
    saver, cut_off = OpenSaver(series, replicas := Replicas()), OpenSaver(series, replicas)
    for shards in range(1, 6):
        replicas.shards = list(range(shards))
        replicas.save_by(cut_off, shards)
    monkeypatch.setattr(saving_open, "TIDIED_BYTES", 1)
    saver.tidy(set, 0, deleted={(1, ENTRY.nonce)}, for_s=600)
    replicas.save_by(cut_off, 9, REPLICAS[2:], closed={1})
    assert list(packs.read_all(series)[0]) == [(2, ENTRY.nonce)]


@pytest.mark.parametrize("lost", [[0], [1], [0, 1]])
def test_no_loss_of_packs_revives_a_void_report(series, lost):
    saver = OpenSaver(series, replicas := Replicas())
    for at_ms, replicas.shards in enumerate([[0, 1], [1], [2]]):
        replicas.save_by(saver, at_ms)
        replicas.redos = [RedoDecision("broken", [(0, 0)])]
    copies = [name for name, data in series.each(OPEN) if b"broken" in data]
    series.delete(OPEN, *(copies[at] for at in lost))
    for restored in interrupted.close_all(packs.read_all(series)[0].values(), 9):
        assert list(restored.closed.counted) == ([2] if lost[1:] else [1, 2])


def test_damage_to_a_packs_lengths_costs_only_the_pieces_that_it_hits():
    pieces = [packs.Piece(key, 1, "reports", "n1/0", 0, 0, b"row" * 10**key) for key in range(6)]
    assert packs.unpack(bytes(8) + packs.pack(pieces)[8:]) == [None, *pieces[1:]]


def test_the_remains_of_a_job_that_had_ended_are_not_kept_after_a_loss(series):
    Replicas().save_by(saver := OpenSaver(series, Replicas()), 1)
    saver.keep_all(2, {1}.intersection)
    assert list(saver.kept()) == [(2, ENTRY.nonce)]


def test_jobs_are_kept_after_a_second_loss_that_old_disks_give_the_same_version(series, monkeypatch):
    async def scenario(world):
        async def reach_with_loss(*arguments, **options):
            now = await reach(*arguments, **options)
            return now._replace(map=replace(now.map, accept_loss_before=accept_loss_before))

        monkeypatch.setattr("clippool.node.backup.shipper.reach", reach_with_loss)
        monkeypatch.setattr(Shipper, "_save_ledger", mock.AsyncMock(return_value=True))
        (operator := operator_of(world, monkeypatch)).ledger.set_nodes = lambda nodes: None
        order = keeper.Order("", "n1", world.membership.nodes, BackupSettings("/store"), "one")
        for job_id, accept_loss_before in [("first", 9), ("second", 0), ("third", 9)]:  # noqa: B007
            await submit(world, job_id)
            await (shipper := Shipper(operator, series, order)).save()
        assert {key for key, _ in shipper._open.kept()} == set(map(key_of, ["first", "second", "third"]))

    run(scenario)


def test_a_writer_whose_clock_is_ahead_expires_nothing(series):
    add_job(series, "job", 10)
    order = keeper.Order("", "n1", [], BackupSettings("/store"), "one")
    config = SimpleNamespace(settings=SimpleNamespace(tuning=Tuning()))
    shipper = Shipper(SimpleNamespace(link=None, config=config), series, order)
    shipper._closed.read_marks()
    for clocks_ms, is_kept in ([20, 20, 10**15], True), ([20, 10**15, 10**15], False):
        answers = (Surveyed([], None, [0], {}, now_ms=one) for one in clocks_ms)
        shipper._reach = Reach(
            [], PartitionMap.first([REPLICAS] * PARTITIONS), dict(zip(REPLICAS, answers, strict=True))
        )
        shipper.tidy()
        assert bool(jobs_in(series)[0].packed.counted) == is_kept


def test_a_new_job_waits_for_one_round_at_most(series):
    saver = OpenSaver(series, replicas := Replicas())
    for waits in True, False:
        replicas.save_by(saver, 1, may_wait=True)
        assert saver.has_waiting == waits != bool(series.sizes(OPEN))


def test_a_replica_lists_a_job_however_young_it_takes_it_to_be():
    async def scenario(world):
        await submit(world, "young", shards=5)
        found = await world.call(lambda reducer: changes.survey(reducer, Survey(0, 0, 10)), "n1/0")
        assert key_of("young") in found.open

    run(scenario)


def test_a_cut_off_writer_leaves_anothers_recent_round_alone(series):
    order = keeper.Order("", "n1", [], BackupSettings("/store", 600), "one")
    shipper, now_ms = Shipper(SimpleNamespace(link=None), series, order), time.time_ns() // 10**6
    series.replace_rounds([], whole := Round(now_ms, now_ms))
    shipper._record(Round(now_ms + 1, 0, ["most partitions"]))
    assert series.last_round() == whole


def a_keeper(monkeypatch):
    monkeypatch.setattr(keeper.link, "Link", lambda *_, **__: None)
    config, folder = (
        SimpleNamespace(tls=str, folder="", nodes=[]),
        SimpleNamespace(known=SimpleNamespace(nodes=[])),
    )
    return keeper.Keeper(config, BackupSettings("/store"), SimpleNamespace(name="n1"), folder, None)


def test_a_keeper_that_is_stopped_just_as_its_writer_speaks_stops(monkeypatch):
    async def readline():
        await asyncio.sleep(0)
        if shipping.cancelling():
            return b""
        asyncio.get_running_loop().call_soon(shipping.cancel)
        return b"{}"

    async def open_connection(sock):
        sock.close()
        return mock.Mock(readline=readline), mock.Mock()

    async def scenario():
        nonlocal shipping
        await asyncio.wait([shipping := asyncio.create_task(a_keeper(monkeypatch)._run_shipper())])
        assert shipping.cancelled()

    shipping = None
    monkeypatch.setattr(keeper, "running", lambda *_, **__: nullcontext())
    monkeypatch.setattr(asyncio, "open_connection", open_connection)
    asyncio.run(scenario())


@pytest.mark.integration
def test_a_writer_that_is_sending_is_not_ended(monkeypatch):
    @asynccontextmanager
    async def slow_shipper(command, *rest, real=keeper.running, **options):
        async with real([sys.executable, "-c", script], *rest, **options) as child:
            yield child

    def timeout(limit_s):
        limits_s.append(limit_s)
        return nullcontext()

    script, limits_s = """input(); print('{"sending": 6553600}'); print('{"failure": "none"}')""", []
    monkeypatch.setattr(keeper, "running", slow_shipper)
    monkeypatch.setattr(asyncio, "timeout", timeout)
    own = a_keeper(monkeypatch)
    own._series = "one"
    assert asyncio.run(own._run_shipper()) == "none"
    assert limits_s[1] == limits_s[0] + 100 and own.standing().series == "one"


async def part_of(world, monkeypatch, amended=None):
    now = await reach((operator := operator_of(world, monkeypatch)).link, world.membership.nodes)
    with backup_file.writing_in_memory() as writer:
        await copying.copy_some(operator, writer, now, np.array([KEY], np.uint64), 2**20, set(), amended)
        return writer.contents()


@pytest.mark.parametrize("worker", ["straggler", "slow"])  # the second repeats a report that is lost
def test_a_late_report_after_a_loss_on_every_replica_does_not_spoil_the_good_copy(monkeypatch, worker):
    async def scenario(world):
        await with_a_chain(world)
        copies = {"good": await part_of(world, monkeypatch)}
        for node in NODES:
            spoil(world, node, "first record")
        copies["broken"] = await part_of(world, monkeypatch)
        await send(world, worker, 1)
        copies["added to"] = await part_of(world, monkeypatch)
        marks = dict.fromkeys(copies, np.array([(KEY, 0, 0)], parts.MARK))
        [merged] = parts.read(reversed(copies.items()), marks, [])
        assert not merged.lacks_late and worker in unpack_reports(merged.packed.late).names.values()

    run(scenario)


def test_a_deleted_job_is_copied_as_a_tombstone_even_from_replicas_that_have_not_heard(monkeypatch):
    async def scenario(world):
        await with_a_chain(world)
        place = world.processes["n1/0"].reducer.state.closed(KEY).accepted_ms, KEY
        part = await part_of(
            world, monkeypatch, copying.take_all(Amendments(), {place: Amendment(is_deleted=True)})
        )
        [saved] = backup_file.read(backup_file.InMemory("part", part))
        assert saved.closed.is_deleted and saved.packed[1:] == (None, None) and not saved.lacks_late

    run(scenario)


def test_a_deletion_applies_to_no_other_job_by_that_id(series):
    (key, closed, reports), archive = job(1), MemoryArchive()
    archive.amendments.take((closed.accepted_ms - 1, key), Amendment(is_deleted=True))
    asyncio.run(archive.put([(key, closed, reports)]))
    assert asyncio.run(archive.has_counted(key))

    add_job(series, "job", 10)
    summary, amended, closed = copying.Summary(), Amendments(), jobs_in(series)[0].closed
    summary.without_late.append(summary.name(closed))
    for one in replace(closed, accepted_ms=5), closed:
        amended.take((one.accepted_ms, one.key), Amendment(is_deleted=True))
        [marks] = parts.all_marks(series).values()
        assert not np.isin(parts.erasures_in(marks, amended)["mark"], marks["mark"]).any()
        parts.compact(series, list(series.sizes(CLOSED)), 0, amended)
        summary.excuse(amended)
        assert jobs_in(series)[0].closed.is_deleted == (one is closed) != bool(summary.without_late)
