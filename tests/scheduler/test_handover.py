"""A job that waits for a cross-check goes on waiting when the matcher that ran the check is lost."""

import pytest

from tests.scheduler.agents import mean_of
from tests.scheduler.spread import SpreadFleet
from tests.scheduler.test_crosschecks import waiting_job

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("lost", [["matcher"], ["host"], ["matcher", "host"]], ids="+".join)
def test_the_broken_worker_is_still_convicted_before_the_job_closes(lost):
    fleet, job = waiting_job(SpreadFleet)
    names = {"matcher": fleet.scheduler.matcher_at, "host": fleet.scheduler.host_of(job.id)}
    fleet.kill_reducers(*map(names.get, lost))
    fleet.run()
    assert job.convicted == {"2"} and mean_of(job) == pytest.approx(0.5, abs=0.06)


def test_the_job_closes_if_the_new_matcher_cannot_check():
    fleet, job = waiting_job(SpreadFleet)
    for worker in range(3):
        fleet.kill(worker, is_replaced=False)
    fleet.kill_reducers(fleet.scheduler.matcher_at)
    assert fleet.run() and job.closed_at < 60 and len(job.reports) == 32
