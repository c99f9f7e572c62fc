"""Checks that earlier releases passed, and that were loosened. See journal/1190."""

import asyncio
import contextlib

import numpy as np
import pytest

from clippool import pool
from clippool.simulate.chaos import damage
from clippool.storage.archive import DiskArchive
from tests.pooling.test_readings import SHARDS
from tests.storage.jobs import fill, key_of


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a group far from the rest has no yardstick but its own two workers")
@pytest.mark.parametrize("lie", [3, -50])
def test_the_liar_of_two_workers_is_cut_in_a_group_far_from_the_rest(lie):
    workers, groups = SHARDS // 200, SHARDS // 400
    honest = np.random.default_rng(0).standard_normal(2000) + np.sign(lie) * 20 * (groups == 2)
    result = pool(honest + 21 * lie * (workers == 4), 1, 20, workers=workers, groups=groups)
    assert result.suspect_workers == ["4"]
    assert abs(result.estimate - honest.mean()) < 2 * result.stderr < 0.06


@known("small jobs' reports are packed so closely that a page of 16 kB has more")
def test_a_page_that_is_lost_takes_the_reports_of_at_most_30_jobs(tmp_path):
    async def lost():
        await fill(archive := DiskArchive(tmp_path, lambda: None), range(300))
        archive.close()
        damage.zero_page(max(damage.files(tmp_path / "counted"), key=lambda path: path.stat().st_size), 0.5)
        with contextlib.closing(DiskArchive(tmp_path, lambda: None)) as archive:
            return [await archive.counted(key_of(number)) for number in range(300)].count(None)

    assert asyncio.run(lost()) <= 30
