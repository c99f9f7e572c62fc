"""Open bugs of backups and restores. Each test fails until its bug is fixed."""

import msgspec
import pytest

from clippool.ledger.amendments import read_amendment
from clippool.model.note import Note
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.node.backup import packs, recovery
from clippool.node.backup.series import OPEN, Series
from clippool.node.backup.stores import FolderStore
from clippool.protocol.reports.values import Entry
from clippool.server import supervised
from tests.node.test_backup_late import operator_of
from tests.reducer.staging import run, submit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore adds nothing to a job that is open")
def test_a_job_that_is_open_on_an_old_disk_gets_its_later_changes_from_the_series(tmp_path, monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=5)
        job = world.processes["n1/0"].reducer.state.jobs[key := key_of("job")]
        values = {"entry": job.entry, "standing": ([], Note(deadline_s=86_400))}
        pieces = [
            packs.Piece(key, job.entry.nonce, kind, "n0/0", 0, 1, msgspec.msgpack.encode(value))
            for kind, value in values.items()
        ]
        (series := Series(FolderStore(tmp_path), "one")).add(OPEN, 1, packs.pack(pieces))
        await recovery.restore(operator_of(world, monkeypatch), series, False, print)
        assert job.notes.deadline_s == 86_400

    run(scenario)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="until an upgrade ends, restored shares are on")
def test_a_restore_during_an_upgrade_leaves_shares_off(tmp_path, monkeypatch):
    async def scenario(world):
        monkeypatch.setattr(supervised, "HELD_SHARES_FORMAT", world.map.known_format + 1)
        entry = Entry("job", StoredSpec.of(Spec(shards=1, deadline_s=9, shared_with=["blue"])), 1, 2, "red")
        piece = packs.Piece(key := key_of("job"), 2, "entry", "n0/0", 0, 1, msgspec.msgpack.encode(entry))
        (series := Series(FolderStore(tmp_path), "one")).add(OPEN, 1, packs.pack([piece]))
        await recovery.restore(operator_of(world, monkeypatch), series, False, print)
        amended = await world.call(lambda reducer: read_amendment(reducer.ports.store, (1, key)), "n1/0")
        assert amended.teams == []

    run(scenario)
