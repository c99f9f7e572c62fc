"""What is still wrong with a job that waits for a cross-check."""

import pytest

from tests.scheduler.test_crosschecks import waiting_job


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a close or a cancel would find its last scores uncounted"
)
def test_its_replicas_have_counted_every_rollout():
    fleet, job = waiting_job()
    fleet.run(until=fleet.now + 1)
    assert sum(map(len, job.rollouts.values())) == job.spec.shards * job.spec.rollouts_per_shard
