"""What a restore leaves out."""

import msgspec

from clippool.ledger.amendments import amend
from clippool.model.amendments import Amendment
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.node.backup import copying, packs, recovery
from clippool.node.backup.series import OPEN, Series
from clippool.node.backup.stores import FolderStore
from clippool.protocol.reports.values import Entry
from tests.node.test_backup_late import operator_of
from tests.reducer.staging import run


def piece(id, **spec):
    entry = Entry(id, StoredSpec.of(Spec(shards=1, deadline_s=9, **spec)), 1, 2, "red")
    return packs.Piece(key_of(id), 2, "entry", "n0/0", 0, 1, msgspec.msgpack.encode(entry))


def test_every_job_waits_until_the_cluster_has_been_upgraded(tmp_path, monkeypatch):
    async def scenario(world):
        series, operator = Series(FolderStore(tmp_path), "one"), operator_of(world, monkeypatch)
        series.add(OPEN, 1, packs.pack([piece("shared", shared_with=["blue"]), piece("own")]))
        with monkeypatch.context() as patch:
            patch.setattr(copying, "OLDEST_PEER_FORMAT", world.map.known_format + 1)
            summary = await recovery.restore(operator, series, False, print)
        assert (sorted(summary.too_new), summary.interrupted) == (["own", "shared"], [])
        assert await world.call(lambda reducer: reducer.jobs.with_key(key_of("shared")), "n1/0") is None
        assert (await recovery.restore(operator, series, True, print)).interrupted == ["own", "shared"]

    run(scenario)


def test_a_deleted_job_is_not_said_to_be_interrupted(tmp_path, monkeypatch):
    async def scenario(world):
        series, operator = Series(FolderStore(tmp_path), "one"), operator_of(world, monkeypatch)
        series.add(OPEN, 1, packs.pack([piece("deleted"), piece("own")]))
        await amend(operator.ledger, (1, key_of("deleted")), Amendment(is_deleted=True).merged)
        assert (await recovery.restore(operator, series, True, print)).interrupted == ["own"]

    run(scenario)
