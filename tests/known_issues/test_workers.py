"""Open bugs of scheduling. The README's known issues describe each."""

from random import Random

import pytest

from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.waves import RECORDS

pytestmark = pytest.mark.slow


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("among many shards that fail everywhere, uneven losses show more slowly than the scores do")
def test_the_only_able_worker_is_not_convicted_though_a_quarter_of_the_shards_fail_everywhere():
    def plan(worker, job, shard):
        draw = Random(f"{job.spec.seed} {job.id} {shard}")
        if draw.random() < 0.25:
            return Plan(0.1, None)
        if draw.random() > 0.15:
            return Plan(0.1, RECORDS[draw.randint(13, 19)])
        return Plan(0.1, None if worker else RECORDS[draw.randint(0, 4)])

    for seed in range(20):
        fleet = Fleet([Machine(2) for _ in range(8)], plan, seed)
        fleet.submit(shards=4000, max_attempts=1, min_coverage=0.3, seed=seed)
        assert not fleet.run().convictions, seed
