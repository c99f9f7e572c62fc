"""Open bugs of `clippool.inspect.run`: retries, and runs that carry a job on."""

# ruff: noqa: F811

import pytest

from tests.formats.test_inspect_outages import run, task_of  # noqa: F401
from tests.known_issues.test_bounds import known

pytestmark = [pytest.mark.slow, pytest.mark.integration]


async def passes(state):
    return 1


@known("a start names no worker, so it outlives a redo of the worker that ended it")
def test_a_redone_workers_finished_rollouts_are_no_lost_draws(run):
    job = run(task_of(passes, 2), spec={"close": "hold"})
    job.redo(workers=[job.rollouts()[0].worker])
    run(task_of(passes, 2), spec={"close": "hold"}).close()
    assert not job.result(60).redrawn
