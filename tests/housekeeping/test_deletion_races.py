"""Deletions that race a pause or a backup, on a cluster with TLS."""

import asyncio
from contextlib import suppress

import pytest

import clippool
from clippool.node.admin.operations import operate
from clippool.node.backup import copying
from clippool.node.backup.keeper import Order
from clippool.node.backup.series import Series
from clippool.node.backup.shipper import Shipper, _series_name
from clippool.node.backup.stores import open_store
from clippool.node.config import BackupSettings
from tests.backup.site import PLAN, finish, report
from tests.housekeeping.test_deletion import status_at
from tests.node.harness import cli, eventually
from tests.security.lab import Lab

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("lab")) as running:
        yield running


def test_a_node_that_was_paused_through_a_deletion_never_serves_the_job(lab):
    first, *_, last = lab.names
    with clippool.Client([lab.url(first)], lab.token, ca=lab.config.ca) as client:
        finish(client, "leak")
        assert eventually(lambda: status_at(lab, last)) == 200
        lab.pause(last)
        try:
            client.job("leak").delete()
        finally:
            lab.resume(last)
    assert eventually(lambda: status_at(lab, last)) == 410
    lab.wait_healthy()


async def to_a_file(operator, folder):
    summary = await copying.back_up(operator, folder / "file.db")
    return summary.file, summary.without_late + summary.without_reports


async def to_a_series(operator, folder):
    series, nodes = Series(open_store(str(folder)), await _series_name(operator)), operator.config.nodes
    order = Order("", nodes[0].name, nodes, BackupSettings(str(folder), 10), "")
    return series.location, (await Shipper(operator, series, order).save()).lacks


@pytest.mark.parametrize("back_up", [to_a_file, to_a_series])
def test_a_job_that_is_deleted_while_it_is_copied_is_not_lacking(lab, tmp_path, monkeypatch, back_up):
    async def fetch_after_the_deletion(*arguments, fetch=copying._Backup._fetch):
        await asyncio.to_thread(job.delete)
        return await fetch(*arguments)

    async def run():
        async with operate(lab.config, print, 120) as operator:
            return await back_up(operator, tmp_path)

    with lab.client() as client:
        job = client.submit(back_up.__name__, shards=3, **PLAN)
        report(client, job.id, [0])
        job.cancel()
        with suppress(clippool.ClippoolError):
            report(client, job.id, [1])
        monkeypatch.setattr(copying._Backup, "_fetch", fetch_after_the_deletion)
        location, lacks = asyncio.run(run())
    assert not lacks
    cli("cluster", "restore", lab.dir, location)
