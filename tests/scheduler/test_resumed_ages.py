"""The draws that run when a job is closed are its slow ones, so the job that resumes it corrects for age."""

import math
from random import Random
from statistics import mean

import pytest

from clippool.model.censoring import has_age
from tests.scheduler.agents import AgentFleet, losses_of, result_of
from tests.scheduler.test_paying_once import resume

pytestmark = pytest.mark.slow


def resumed(seed, cancelled_at=6, redundancy="none", slots=25):
    """Failures take five times as long. Returns the job, and the start and score of each first draw."""

    def draw(_worker, given, rollout):
        score = float(random.random() < 0.5)
        firsts.setdefault((given.shard, rollout), (fleet.now, score))
        return score, random.uniform(0.8, 1.2) * (1 if score else 5)

    random, firsts = Random(seed), {}
    fleet = AgentFleet([slots] * 4, "rollout", draw, seed)
    spec = {"redundancy": redundancy, "value_range": (0, 1)}
    old = fleet.submit(shards=100, rollouts_per_shard=4, **spec)
    job = resume(fleet.run(until=cancelled_at), old, from_job=old.id, **spec)
    assert fleet.run() and job.closed_at
    return job, firsts


def test_each_keeps_the_age_to_which_it_was_watched():
    job, firsts = resumed(0)
    lost = [(shard, loss) for shard, report in job.reports.items() for loss in report.source.lost]
    short_s = [6 - firsts[shard, loss.rollout][0] - loss.age_s for shard, loss in lost if has_age(loss)]
    assert len(short_s) > 70 and min(short_s) > -0.1 and max(short_s) < 0.7
    assert {loss.cause for _, loss in lost if has_age(loss)} == {"retried"}


def test_the_estimate_does_not_lean_to_quick_outcomes_and_the_draws_stay_unknown():
    runs = [
        (result_of(job), mean(score for _, score in firsts.values()))
        for job, firsts in map(resumed, range(3))
    ]
    assert abs(mean(result.estimate - truth for result, truth in runs)) < 0.025
    assert all(result.unknown_draws >= result.redrawn["retried"] for result, _ in runs)


@pytest.mark.parametrize(
    ("redundancy", "cancelled_at", "slots"), [("none", 3.8, 25), ("none", 3, 100), ("replicate:2", 8, 25)]
)
def test_nor_does_it_before_any_slow_outcome_has_ended_or_among_copies(redundancy, cancelled_at, slots):
    runs = [resumed(seed, cancelled_at, redundancy, slots) for seed in range(4)]
    errors = [result_of(job).estimate - mean(score for _, score in firsts.values()) for job, firsts in runs]
    assert abs(mean(errors)) < 0.0125


def test_the_first_of_a_rollouts_copies_gives_it_its_age():
    job, firsts = resumed(0, 8, "replicate:2")
    lost = [(shard, loss) for shard, report in job.reports.items() for loss in report.source.lost]
    old = [(8 - firsts[shard, loss.rollout][0], loss) for shard, loss in lost if loss.cause == "retried"]
    assert len(old) > 40 and all(age_s - 0.7 < loss.age_s < age_s + 0.1 for age_s, loss in old)


def test_a_hung_draw_keeps_its_stand_ins_score():
    def draw(_worker, given, _rollout):
        return float(
            given.shard % 2
        ), math.inf if given.job == old.id and given.shard < 3 else 1 + given.shard % 2

    fleet = AgentFleet([20], "rollout", draw)
    old = fleet.submit(shards=20, rollouts_per_shard=1, redundancy="none")
    job = resume(fleet.run(until=8), old, from_job=old.id)
    assert fleet.run() and losses_of(job) == {"retried": 3}
    assert result_of(job).estimate == pytest.approx(0.5) and result_of(job).unknown_draws == 3


@pytest.mark.parametrize("top_ups", [0, 1])
@pytest.mark.parametrize("is_saved_singly", [True, False])
def test_a_seeded_job_lists_the_draws_that_a_top_up_runs_on_other_seeds(top_ups, is_saved_singly):
    fleet = AgentFleet([2] * 3, "rollout", lambda *_: (1.0, 10))
    old = fleet.submit(shards=6, rollouts_per_shard=2, seeded=True, redundancy="none")
    old.takes_rollouts = is_saved_singly
    spec = {"rollouts_per_shard": 2 + top_ups, "top_ups": top_ups, "seeded": True}
    job = resume(fleet.run(until=15), old, from_job=old.id, **spec)
    cut = {shard for shard, _ in fleet.first_draws[old.id]} - old.reports.keys()
    assert fleet.run() and job.closed_at and len(cut) > 3
    assert {shard for shard, one in job.reports.items() if one.source.lost} == (cut if top_ups else set())
