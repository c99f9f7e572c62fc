"""Fleets of large workers, some slow and some preempted. `benchmarks.scheduling_fleets` has larger runs."""

import math

import pytest

from benchmarks.scheduling_fleets import SUITES
from tests.scheduler.agents import AgentFleet
from tests.scheduler.labs import Lab

SLOTS = (16, 32, 8, 16, 24, 48, 16, 8) * 2


@pytest.mark.slow
def test_a_wave_does_not_make_workers_of_single_rollouts_seem_to_differ():
    figures = Lab(jobs=((1500, 1),), slots=(48,) * 16, slow=0, in_waves=1, preempted=0.2).run(0)
    assert figures.interrupted > 0.1 and figures.width < 1.5


@pytest.mark.slow
@pytest.mark.parametrize("job", [(200, 1), (60, 10), (12, 20)])
def test_slow_workers_do_not_stall_a_small_job_on_a_new_fleet(job):
    assert Lab(jobs=(job,), slots=SLOTS, preempted=0, crashed=0).run(0).last_time < 2.5


@pytest.mark.slow
def test_a_long_groups_quick_outcomes_start_no_cross_check(monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    assert SUITES["mixed"]["three groups"].run(102).extra < 0.05


@pytest.mark.parametrize("round_trip_s", [0.002, 0.3])
def test_a_lost_draw_is_no_older_than_when_its_worker_died(round_trip_s):
    def draw(_worker, given, _rollout):
        return 1.0, 0.1 + given.shard / 100 if given.shard % 4 or given.attempt else math.inf

    fleet = AgentFleet([8], "generator", draw, round_trip_s=round_trip_s)
    job = fleet.submit(shards=8, rollouts_per_shard=40)
    fleet.at(4, lambda: fleet.kill(0))
    assert fleet.run() and all(3 < job.reports[at].source.lost[0].age_s < 4.2 for at in (0, 4))


def test_shards_that_two_large_workers_took_down_do_not_then_run_one_at_a_time():
    fleet = AgentFleet([120], "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=12, rollouts_per_shard=10)
    fleet.at(3, lambda: fleet.kill(0))
    fleet.at(13, lambda: fleet.kill(1))
    assert fleet.run() and job.closed_at < 45


def test_workers_whose_messages_queue_for_longer_than_a_lease_lose_no_draw():
    fleet = AgentFleet([2] * 4, "rollout", lambda *_: (1.0, 60), round_trip_s=2)
    job = fleet.submit(shards=8, rollouts_per_shard=1)
    fleet.at(15, lambda: setattr(fleet, "round_trip_s", 8))
    assert fleet.run().rollouts == 8 and job.closed_at


@pytest.mark.slow
def test_a_queue_of_jobs_on_a_new_fleet_keeps_near_the_ideal_schedule(monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    lab = Lab(jobs=((30, 1),) * 20, slots=(4,) * 12, slow=0, preempted=0, crashed=0)
    assert lab.run(0).mean_time < 1.25


@pytest.mark.slow
@pytest.mark.parametrize("lag_s", [0, 0.2])
def test_free_slots_wait_for_each_other_only_if_their_reducer_is_short_of_time(lag_s, monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    fleet = AgentFleet([16] * 18, "rollout", lambda _worker, given, _: (1.0, 4 + given.shard / 50))
    fleet.scheduler.lag_s = lag_s
    for _ in range(12):
        fleet.submit(shards=200, rollouts_per_shard=1)
    attempts = [each for worker in fleet.run(until=12).workers for each in worker.machine._on_slots.values()]
    assert len(attempts) > 256 and any(each.lazy_s for each in attempts) == bool(lag_s)
