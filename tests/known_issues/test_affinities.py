"""A worker that holds an affinity alone has nobody to be compared with."""

from random import Random

import pytest

from tests.scheduler.evaluations import result_of
from tests.scheduler.sweeps import Fleet

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


def test_a_broken_worker_spoils_no_result_of_a_sweep():
    random = Random(0)

    def draw(worker, *_):
        return float(worker > 0 and random.random() < 0.7), random.uniform(0.5, 1.5)

    world = Fleet([8] * 4, "rollout", draw, is_checked=False, turn_s=0.1)
    world.run(3)
    jobs = [world.of_model(f"step-{at}", 50) for at in range(8)]
    world.finish()
    assert all(result_of(job).interval[1] > 0.5 for job in jobs)
