"""A job that waits for a cross-check goes on waiting when the leader that ran the check is lost."""

from random import Random

import pytest

from tests.scheduler.test_ages import fleet_of

pytestmark = pytest.mark.slow


def waiting_job():
    """All of it has run, and it waits for the check of worker 2, which scores zeros."""
    random = Random(0)
    fleet = fleet_of(
        [8] * 3, lambda worker, *_: (0.0, 0.5) if worker == 2 else (random.random(), 1.5), "generator"
    )
    job = fleet.submit(32, 5)
    fleet.until(lambda: "cross-check" in (fleet.scheduler.waiting_for(job.token) or ""), 20)
    return fleet, job


def test_the_broken_worker_is_still_convicted_before_the_job_closes():
    fleet, job = waiting_job()
    fleet.new_leader()
    fleet.finish()
    assert job.convicted == {"w2"} and sum(job.scores().values()) / 160 == pytest.approx(0.5, abs=0.06)


def test_the_job_closes_if_the_new_leader_cannot_check():
    fleet, job = waiting_job()
    fleet.run(0.2)
    fleet.kill(0, 1, 2, is_replaced=False)
    fleet.new_leader()
    fleet.finish(most_s=60 - fleet.elapsed_s)
    assert len(job.counted()) == 160


@pytest.mark.parametrize("moves", [1, 2])
def test_its_last_scores_outlast_both_their_workers_and_their_leader(moves):
    fleet, job = waiting_job()
    fleet.run(0.5)
    drawn = len(fleet.begun(job))
    fleet.kill(0, 1, 2)
    for _ in range(moves):
        fleet.new_leader()
        fleet.run(1)
    fleet.finish()
    assert len(job.counted()) == 160 and not job.lost and len(fleet.begun(job)) == drawn
