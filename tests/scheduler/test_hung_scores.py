"""Draws that get `score_on_timeout` at a learnt limit are no finished draws, from which to learn it."""

import math

import pytest

from clippool.model.spec import Metric
from tests.scheduler.agents import AgentFleet, losses_of

pytestmark = pytest.mark.slow

HANG_S = 1e6


def started(draw, shards, slots=(4, 4), **spec):
    fleet = AgentFleet(slots, "rollout", lambda _, given, __: draw(fleet, given.shard))
    fleet.CHECK_COST = math.inf
    spec = {"score_on_timeout": 0, "min_coverage": 1} | (spec or {"value_range": (0, 1)})
    return fleet, fleet.submit(shards=shards, rollouts_per_shard=1, **spec)


def zeros(job):
    return sum(not one.values[0] for one in job.reports.values())


def test_every_hung_draw_gets_the_declared_score():
    fleet, job = started(lambda _, shard: (1.0, 1 if shard % 20 else HANG_S), 500)
    fleet.run(until=600)
    assert zeros(job) == 25 and not losses_of(job)


@pytest.mark.parametrize("spec", [{}, {"metrics": {"pass": Metric(value_range=(0, 1))}}])
def test_a_later_scheduler_learns_no_limit_from_the_saved_ones(spec):
    fleet, job = started(lambda _, shard: (1.0, 1 if shard % 20 else HANG_S), 800, **spec)
    assert 8 <= zeros(fleet.run(until=170) and job) <= 24
    fleet.move_scheduler()
    fleet.run(until=900)
    assert zeros(job) == 40


def test_a_later_scheduler_still_learns_from_long_failures():
    fleet, job = started(lambda _, shard: (1.0, 20) if shard % 2 else (0.0, 200), 100)
    fleet.run(until=700).move_scheduler()
    assert fleet.run(until=710).scheduler.jobs[job.id].lengths.usual[0].p99_s == pytest.approx(200)


def test_two_hangs_in_a_row_on_one_slot_are_no_slowing():
    def draw(fleet, _):
        return 1.0, HANG_S if fleet.rollouts in (40, 41, 50) else 1

    fleet, job = started(draw, 60, slots=[1])
    assert fleet.run(until=300) and zeros(job) == 3


@pytest.mark.parametrize(("slots", "quick", "shards"), [(2, 0, 24), (32, 400, 592)])
def test_a_common_slow_outcome_gets_the_declared_score_only_in_its_first_wave(slots, quick, shards):
    def draw(fleet, _):
        return 1.0, 68 if fleet.rollouts > quick and not fleet.rollouts % 3 else 0.2

    fleet, job = started(draw, shards, slots=[slots])
    assert fleet.run() and len(job.reports) == shards and zeros(job) <= slots


def test_common_hangs_are_waited_for_only_once():
    fleet, job = started(lambda fleet, _: (1.0, 0.2 if fleet.rollouts % 4 else HANG_S), 80, slots=[2])
    fleet.run(until=0.5 * job.spec.deadline_s)
    assert len(job.reports) == 80 and zeros(job) == 20


def test_the_limit_still_grows_once_all_draws_have_slowed():
    fleet, job = started(lambda fleet, _: (1.0, 1 if fleet.now < 30 else 100), 320)
    fleet.run()
    assert len(job.reports) == 320 and zeros(job) <= 2 * 8


def test_a_draw_whose_worker_fell_silent_may_have_been_paused_and_gets_no_declared_score():
    fleet, job = started(lambda fleet, _: (1.0, 100 if fleet.rollouts == 20 else 1), 30, slots=[1])
    fleet.run(until=30).cut_off.add(0)
    fleet.run(until=100).cut_off.clear()
    assert fleet.run() and len(job.reports) == 30 and not zeros(job) and losses_of(job) == {"timeout": 1}
