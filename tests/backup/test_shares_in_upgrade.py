"""An earlier release cannot turn a restored job's shares off, or read its changed labels."""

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


def test_a_shared_job_waits_for_the_upgrade_unless_the_backup_is_current(tmp_path, monkeypatch):
    async def scenario(world):
        monkeypatch.setattr(copying, "HELD_SHARES_FORMAT", world.map.known_format + 1)
        series, operator = Series(FolderStore(tmp_path), "one"), operator_of(world, monkeypatch)
        series.add(OPEN, 1, packs.pack([piece("shared", shared_with=["blue"]), piece("own")]))
        summary = await recovery.restore(operator, series, False, print)
        assert (summary.too_new, summary.interrupted) == (["shared"], ["own"])
        assert await world.call(lambda reducer: reducer.jobs.with_key(key_of("shared")), "n1/0") is None
        assert (await recovery.restore(operator, series, True, print)).interrupted == ["own", "shared"]

    run(scenario)


def test_a_job_whose_labels_a_later_release_changed_waits_for_the_upgrade(tmp_path, monkeypatch):
    async def scenario(world):
        series, operator = Series(FolderStore(tmp_path), "one"), operator_of(world, monkeypatch)
        series.add(OPEN, 1, packs.pack([piece("relabelled"), piece("own")]))
        await amend(operator.ledger, (1, key_of("relabelled")), lambda one: one.labelled({"a": "b"}, 2, {}))
        with monkeypatch.context() as patch:
            patch.setattr(copying, "LABEL_CHANGES_FORMAT", world.map.known_format + 1)
            summary = await recovery.restore(operator, series, True, print)
        assert (summary.too_new, summary.interrupted) == (["relabelled"], ["own"])
        assert (await recovery.restore(operator, series, True, print)).interrupted == ["own", "relabelled"]

    run(scenario)


def test_so_does_one_whose_label_was_removed_by_its_digest(tmp_path, monkeypatch):
    async def scenario(world):
        series, operator = Series(FolderStore(tmp_path), "one"), operator_of(world, monkeypatch)
        series.add(OPEN, 1, packs.pack([piece(id, labels={"a": "b"}) for id in ("digest", "key")]))
        for id in "digest", "key":
            removal = Amendment().labelled({}, 2, {"a": "b"}, with_digests=id == "digest")
            await amend(operator.ledger, (1, key_of(id)), removal.merged)
        monkeypatch.setattr(copying, "REMOVAL_DIGESTS_FORMAT", world.map.known_format + 1)
        summary = await recovery.restore(operator, series, True, print)
        assert (summary.too_new, summary.interrupted) == (["digest"], ["key"])

    run(scenario)


def test_a_deleted_job_is_not_said_to_be_interrupted(tmp_path, monkeypatch):
    async def scenario(world):
        series, operator = Series(FolderStore(tmp_path), "one"), operator_of(world, monkeypatch)
        series.add(OPEN, 1, packs.pack([piece("deleted"), piece("own")]))
        await amend(operator.ledger, (1, key_of("deleted")), Amendment(is_deleted=True).merged)
        assert (await recovery.restore(operator, series, True, print)).interrupted == ["own"]

    run(scenario)
