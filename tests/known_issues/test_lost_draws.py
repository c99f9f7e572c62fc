"""Known issues of the scheduler under faults."""

import pytest

from tests.known_issues.test_bounds import known
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script, result_of
from tests.scheduler.test_resumed import resume
from tests.scheduler.test_waves import job_with_three_deaths

pytestmark = pytest.mark.slow


@known("draws that kill several workers at one moment, and never again, send the same frames as a wave")
def test_draws_that_kill_their_workers_at_one_moment_are_unknown():
    assert result_of(job_with_three_deaths(by_draws=True)[0]).unknown_draws == 3


@known("the old fleet answers only for its quick outcomes, since stand-ins are charged to their own workers")
def test_identical_workers_do_not_differ_after_a_resume():
    def run_of(*_):
        passes = world.random.random() < 0.5
        return Run(world.random.uniform(0.8, 1.2) * (1 if passes else 3), (passes,))

    world = Script([30] * 5, run_of)
    old = world.submit(300, redundancy="none")
    job = resume(world.run_to(3.7), old)
    for worker in world.workers[:5]:
        worker.leave()
        world.join(30)
    assert world.end() and [doubt.cause for doubt in result_of(job).doubts] == ["redrawn"]
