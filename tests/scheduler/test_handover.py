"""A job that waits for a cross-check goes on waiting when the matcher that ran the check is lost."""

from random import Random

import pytest

from tests.scheduler.agents import mean_of
from tests.scheduler.spread import SpreadFleet

pytestmark = pytest.mark.slow


def held_job():
    def draw(worker, given, rollout):
        return (0.0, 0.04) if worker == 2 else (Random(9 * given.shard + rollout + given.seed).random(), 0.15)

    fleet = SpreadFleet([], draw)
    fleet.function, fleet.CHECK_COST = "generator", 100
    for _ in range(3):
        fleet.join(1)
    job = fleet.submit(shards=80, rollouts_per_shard=5, value_range=(0, 1), redundancy="replicate:2")
    assert any(fleet.run(until=at / 4).scheduler.jobs[job.id].outbox.awaits_check for at in range(4, 400))
    return fleet, job


@pytest.mark.parametrize("lost", [["matcher"], ["host"], ["matcher", "host"]], ids="+".join)
def test_the_broken_worker_is_still_convicted_before_the_job_closes(lost):
    fleet, job = held_job()
    names = {"matcher": fleet.scheduler.matcher_at, "host": fleet.scheduler.host_of(job.id)}
    fleet.kill_reducers(*map(names.get, lost))
    fleet.run()
    assert job.convicted == {"2"} and mean_of(job) == pytest.approx(0.5, abs=0.06)


def test_the_job_closes_if_the_new_matcher_cannot_check():
    fleet, job = held_job()
    for worker in range(3):
        fleet.kill(worker, is_replaced=False)
    fleet.kill_reducers(fleet.scheduler.matcher_at)
    assert fleet.run() and job.closed_at < 60 and len(job.reports) == 80
