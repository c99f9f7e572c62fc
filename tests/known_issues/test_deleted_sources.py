"""Calls that read a job's source again, after it has been deleted."""

import pytest

from clippool.model.errors import Deleted

pytestmark = [
    pytest.mark.integration,
    pytest.mark.xfail(strict=True, raises=Deleted, reason="journal/2700: the source is read again"),
]

SPEC = {"shards": 300, "deadline_s": 600, "value_range": (0, 1)}


@pytest.fixture
def source(client, name):
    job = client.submit(f"{name}-source", **SPEC)
    with client.reporter(name) as reporter:
        for shard in range(300):
            reporter.report(job.id, shard, shard % 10 / 10, 50.0, 20)
    job.result(timeout=60)
    return job


def test_a_job_is_carried_on_after_its_baseline_is_deleted(client, name, source):
    client.submit(name, **SPEC, stop={"baseline": source.id, "margin": 0.1}).cancel()
    client.job(name).wait(timeout=60)
    source.delete()
    assert client.submit(f"{name}-again", from_job=name).status().status == "running"


def test_a_copys_submit_is_repeated_after_its_source_is_deleted(client, name, source):
    client.submit(name, from_job=source.id)
    source.delete()
    assert client.submit(name, from_job=source.id).result(timeout=60).coverage == 1
