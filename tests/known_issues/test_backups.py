"""Open bugs of backups."""

import pytest

from clippool.model.amendments import Amendment
from clippool.model.spec import key_of
from clippool.node.backup import copying, namesakes, parts
from clippool.node.backup.series import Series
from clippool.node.backup.stores import open_store
from clippool.protocol.job.amendments import Amendments
from tests.backup.test_series import add_job, jobs_in


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a deletion names only the job's new id")
def test_deleting_a_job_that_a_restore_renamed_erases_it_from_the_series(tmp_path):
    name = add_job(series := Series(open_store(str(tmp_path)), "one"), "job", 10)
    closed = jobs_in(series)[0].closed
    deletion = {(closed.accepted_ms, key_of(namesakes.other_id(closed))): Amendment(is_deleted=True)}
    parts.compact(series, [name], 0, copying.take_all(Amendments(), deletion))
    assert jobs_in(series)[0].closed.is_deleted
