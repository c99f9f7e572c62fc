"""A command or a node that an upgrade has left behind drops nothing that it does not know."""

import asyncio
import subprocess
from types import SimpleNamespace

import pytest

import clippool
from clippool.ledger import admin
from clippool.ledger.amendments import bar_earlier_releases, read_after
from clippool.ledger.memory import MemoryStore
from clippool.ledger.partitions import MAP_KEY
from clippool.ledger.store import Txn
from clippool.model.amendments import Amendment
from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.node.backup import backup_ledger, keeper
from clippool.node.config import BackupSettings
from clippool.node.local import LocalCluster
from clippool.reducer import amending
from tests.migration.releases import prefix_of
from tests.migration.stored import unpack
from tests.node.harness import command
from tests.reducer import staging


@pytest.mark.integration
def test_a_restore_by_an_earlier_release_erases_no_labels(tmp_path):
    async def labels():
        async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
            await ledger.read([])
            return [one.labels_over({}) for one in (await read_after(ledger, 0))[1].values()]

    with LocalCluster(tmp_path / "cluster", reducers=1) as cluster:
        with clippool.Client(cluster.urls, cluster.token) as client:
            (job := client.submit("job", shards=1, deadline_s=600, labels={"state": "draft"})).cancel()
            job.label({"state": "retracted"})
        unpack("cluster-0.13.tar.xz", tmp_path)  # its backup has labels, and that release can read it
        restore = command("cluster", "restore", cluster.dir, tmp_path / "backup.db")
        done = subprocess.run([*prefix_of("0.13.0"), *restore], capture_output=True, text=True)
        assert asyncio.run(labels()) == [{"state": "retracted"}]
        assert done.returncode and "needs a later clippool" in done.stderr


def test_a_first_burst_of_amendments_raises_the_barrier_once(monkeypatch):
    async def counted(store):
        calls.append(store)
        await bar_earlier_releases(store)

    async def burst(reducer):
        change = Amendment(teams=["red"]).merged
        await asyncio.gather(*(reducer.amender.amend((1, job), change) for job in range(200)))

    async def scenario(world):
        await staging.submit(world, "job")
        await world.call(burst, "n0/0")
        assert calls.count(calls[0]) == 1

    calls = []
    monkeypatch.setattr(amending, "bar_earlier_releases", counted)
    staging.run(scenario)


def test_a_ledger_that_has_lost_its_barrier_gets_it_again():
    async def scenario(world):
        await staging.submit(world, "job")
        await world.call(lambda one: one.amender.amend((1, 1), Amendment(teams=["red"]).merged), "n0/0")
        await asyncio.sleep(5)
        [barred] = world.ledger.read([key := b"amended/latest"])
        world.ledger.commit(Txn({}, {key: b"1"}))  # as after `recover`, beside reducers that kept running
        await asyncio.sleep(5)
        assert world.ledger.read([key])[0].value == barred.value != b"1"

    staging.run(scenario)


def test_this_release_restores_nothing_into_a_later_ones_ledger():
    with pytest.raises(Unavailable, match="later release"):
        asyncio.run(backup_ledger.restore(MemoryStore({MAP_KEY: bytes([FORMAT])}), {}))


@pytest.mark.parametrize(("known_format", "holder"), [(keeper.LEAD_FORMAT - 1, "n1"), (FORMAT, "n2")])
def test_a_node_that_is_left_behind_gives_up_the_backup(monkeypatch, known_format, holder):
    """n1 has the turn, and like an earlier release, it never hears of the cluster's format."""

    async def call(node, *_):
        return keepers[node.name].standing()

    async def show(_view):
        return known_format

    async def run():
        keepers["n1"]._shipping = asyncio.create_task(asyncio.Event().wait())
        showing = asyncio.create_task(keepers["n2"]._keep_showing())
        await asyncio.sleep(0)
        for one in keepers.values():
            one._holder = "n1"
            await one._choose_holder()
        showing.cancel()

    monkeypatch.setattr(keeper.link, "Link", lambda *_, **__: SimpleNamespace(call=call))
    nodes, config = [SimpleNamespace(name=name) for name in ("n1", "n2")], SimpleNamespace(tls=str)
    folder = SimpleNamespace(known=SimpleNamespace(nodes=nodes))
    keepers = {one.name: keeper.Keeper(config, BackupSettings("/store"), one, folder, show) for one in nodes}
    asyncio.run(run())
    assert [one._holder for one in keepers.values()] == [holder] * 2
