"""A job that had lost its reports by the upgrade from 0.3 can get them back from a backup."""

import asyncio

import numpy as np

from clippool.migration.log import OldLog
from clippool.migration.values import OldReports
from clippool.protocol.reports.values import Reports
from clippool.storage.encoding import PackedJob, checked, pack_closed, pack_reports
from clippool.storage.old_rows import FOLD_BAND, FOLD_LIMIT, ROW, have_digest
from tests.migration.test_formats import CLOSED, FIXTURES, KEY
from tests.seeded.archive import MemoryArchive


def test_the_reports_of_a_backup_fit_the_digest_that_the_job_kept():
    async def run():
        archive, reports = MemoryArchive(), OldLog(FIXTURES / "log").reports(KEY).upgraded()
        await archive.put([(KEY, closed := CLOSED.upgraded(None), None)])
        packed = pack_reports(reports)
        assert checked(PackedJob(pack_closed(closed), packed, None)).packed.counted
        await archive.absorb("counted", [(KEY, closed.closed_ms, packed)])
        assert (await archive.counted(KEY)).rows == reports.rows

    asyncio.run(run())


def test_unscored_rollouts_are_part_of_the_old_digest():
    old = OldReports(np.array([(0, 0, 0.5, 1, FOLD_BAND + 2 * FOLD_LIMIT + 7, 0)], ROW).tobytes(), {0: ""})
    assert have_digest(old.upgraded(), old.digest())
    rows = old.upgraded().array.copy()
    rows["unscored"] = 3
    assert not have_digest(Reports(rows.tobytes()), old.digest())
