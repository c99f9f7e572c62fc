"""A job waits for what it needs, and nothing passes its limits."""

import numpy as np
import pytest

from clippool.scheduler import evidence
from tests.scheduler.agents import Agents
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script, result_of
from tests.scheduler.test_limits import Limited


def of_lists(slots, draw, size_of):
    class Sized(Agents):
        def size_of(self, _brief, shard):
            return size_of(shard)

        def audit(self):
            pass

    return Sized(slots, "list", draw, turn_s=0.05)


def test_a_job_with_no_shard_size_waits_for_a_shard_that_has_a_sixth_of_its_rollouts():
    def size_of(shard):
        called.append(shard)
        return 100 if shard == 7 else 2

    called = []
    world = of_lists([2] * 4, lambda *_: (float(called[-1] % 2), 0.5 if called[-1] == 7 else 0.01), size_of)
    job = world.submit(250, None)
    world.finish()
    assert not result_of(job).missing


@pytest.mark.slow
def test_a_probation_starts_nothing_under_a_limit_of_zero():
    def run_of(worker, _):
        return Run(world.random.uniform(0.5, 1.5), (float(worker and world.random.random() < 0.7),))

    world = Limited([4] * 4, run_of, {"x": 16}, turn_s=0.1)
    world.submit(5000, limits=("x",))
    world.until(lambda: world.verdicts)
    world.sizes["x"] = 0
    world.run(3)
    before = len(world.starts)
    world.run(60)
    assert len(world.starts) == before


def test_a_record_of_a_row_past_the_end_of_the_jobs_table_is_not_current():
    world = Script([1], lambda *_: 1)
    job, state = world.submit(1), world.scheduler._state
    state.jobs.token[-1] = job.token
    kept = np.array([(state.jobs.capacity, job.token % 2**32)], [("job", np.intp), ("token", np.uint32)])
    assert not evidence._are_current(state, kept).any()


def test_a_last_try_does_not_wait_for_the_one_busy_worker_that_has_scored():
    def run_of(_, held):
        if held.token != job.token:
            return 1e4
        return 0.5 if not held.shard or held.draw == 2 else None

    world = Script([1] * 4, run_of)
    job = world.submit(2, deadline_s=120)
    world.until(lambda: job.scores())
    [proven] = [one.worker for one in world.starts if not one.shard]
    world.submit(1, without_workers=[one.info.name for one in world.workers if one is not proven])
    assert world.finish(job, most_s=100) and len(job.scores()) == 2
