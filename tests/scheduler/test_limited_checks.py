"""A job with a limit has its workers cross-checked, and the replays keep to that limit."""

from random import Random

import pytest

from tests.scheduler.test_limits import LimitedFleet

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("most", [6, 1000])
@pytest.mark.parametrize("is_named", [False, True])
def test_a_worker_of_zeros_is_convicted_within_the_limit(is_named, most):
    random = Random(0)
    fleet = LimitedFleet(
        [2] * 4, lambda worker, *_: (float(worker and random.random() < 0.6), random.uniform(1, 2))
    )
    fleet.limits["x"], spec = most, {"limits": ("x",)} if is_named else {"max_running": most}
    job = fleet.submit(shards=20, rollouts_per_shard=50, value_range=(0, 1), **spec)
    assert fleet.run() and job.closed_at and job.convicted == {"0"}
    assert fleet.trials and max(count for at, count in fleet.counts if at <= fleet.convictions[0][1]) == min(
        most, 8
    )
    assert fleet.most() <= most + 1  # a probation's one rerun does not count
