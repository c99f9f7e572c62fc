"""A failure that came after its job closed lasts as a late report does."""

import pytest

from tests.backup.site import PLAN, Site, report

pytestmark = pytest.mark.integration


def test_late_failures_outlast_a_lost_disk_a_power_cut_and_a_restore(tmp_path):
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site, site.client() as client:

        def carried_on(name):
            progress = client.submit(name, from_job="old").status().progress
            return list(progress.counted), list(progress.ever_failed)

        client.submit("old", shards=9, **PLAN).cancel()
        site.kill(lost := site.names[0])
        report(client, "old", [1])
        with client.reporter() as reporter:
            for shard in 0, 8:
                reporter.fail("old", shard, "boom")
        site.wipe(lost)
        site.start(lost)
        site.wait_healthy()
        site.power_off(*site.names)
        site.start(*site.names)
        site.wait_healthy()
        assert carried_on("after-the-cut") == ([1], [0, 8])
        location = site.wait_for_backup().location
        site.lose_every_disk()
        site.verb("restore", location)
        assert carried_on("restored") == ([1], [0, 8])
