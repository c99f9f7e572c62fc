"""A job that waits for a cross-check goes on waiting when the matcher that ran the check is lost."""

import pytest

from tests.scheduler.agents import losses_of, mean_of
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


@pytest.mark.parametrize("moves", [1, 2])
def test_its_last_scores_outlast_both_their_workers_and_their_host(moves):
    fleet, job = waiting_job(SpreadFleet)
    drawn = len(fleet.run(until=fleet.now + 0.5).given)
    for worker in range(3):
        fleet.kill(worker)
    for _ in range(moves):
        fleet.kill_reducers(fleet.scheduler.host_of(job.id))
        fleet.run(until=fleet.now + 1)
    assert fleet.run() and len(job.reports) == 32 and not losses_of(job) and len(fleet.given) == drawn
