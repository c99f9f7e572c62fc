"""A continuous backup to a folder whose mount has gone."""

from pathlib import Path

import pytest

from tests.backup.site import Site, finish
from tests.node.harness import eventually

pytestmark = pytest.mark.integration


def test_a_backup_whose_folder_is_not_mounted_does_not_look_fresh(tmp_path):
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site:
        series = site.wait_for_backup().location
        site.power_off(*site.names)
        store.rename(tmp_path / "unmounted")
        store.mkdir()
        site.start(*site.names)
        site.wait_healthy()
        with site.client() as client:
            finish(client, "job")
        eventually(lambda: "Mount it" in (site.backup().problem or ""))
        assert site.backup().age_s is None and not list(store.iterdir())
        Path(series).mkdir()
        assert site.wait_for_backup().location == series
