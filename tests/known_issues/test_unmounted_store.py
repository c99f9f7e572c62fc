"""An open bug of a continuous backup to a folder."""

import time

import pytest

from tests.backup.site import EVERY_S, Site, finish
from tests.known_issues.test_bounds import known

pytestmark = pytest.mark.integration


@known("the writer takes an empty mount point for a store that has lost its objects, and fills it")
def test_a_backup_whose_folder_is_not_mounted_does_not_look_fresh(tmp_path):
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site:
        site.wait_for_backup()
        site.power_off(*site.names)
        store.rename(tmp_path / "unmounted")
        store.mkdir()
        site.start(*site.names)
        site.wait_healthy()
        with site.client() as client:
            finish(client, "job")
        began = time.monotonic()
        while (passed_s := time.monotonic() - began) < 50 * EVERY_S:
            backup = site.backup()
            assert backup.problem or backup.age_s is None or backup.age_s > passed_s
            time.sleep(EVERY_S)
