"""Open bugs that a user of the SDK meets."""

from contextlib import suppress

import pytest

import clippool

pytestmark = pytest.mark.integration


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a whole report wins over single rollouts even if its worker has been redone since")
def test_a_redone_workers_old_report_loses_to_anothers_rollouts(client, name):
    job = client.submit(name, shards=2, rollouts_per_shard=2, deadline_s=600)
    with client.reporter("broken") as broken, client.reporter("sound") as sound:
        broken.report_scores(name, 0, [0, 0])
        broken.flush()
        generation = job.redo(workers=["broken"])
        sound.report_rollouts(name, 1, [0, 1], [1, 1])
        sound.flush()
        broken.report_scores(name, 1, [0, 0])
        with suppress(clippool.Undelivered):
            broken.flush()
        sound.report_scores(name, 0, [1, 1], generation=generation)
    assert job.result(60).plain_mean == 1
