"""Open bugs of backups and restores. Each test fails until its bug is fixed."""

import msgspec
import pytest

from clippool.model.note import Note
from clippool.model.spec import key_of
from clippool.node.backup import packs, recovery
from clippool.node.backup.series import OPEN, Series
from clippool.node.backup.stores import FolderStore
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
