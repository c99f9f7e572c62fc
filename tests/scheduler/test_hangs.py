"""The limit on a draw, and the scores that a team declares for draws that fail."""

import math

import pytest

from clippool.model.censoring import MIN_AGE_S
from clippool.model.provenance import unpack_scores
from clippool.worker.commands import Trim
from tests.scheduler.agents import AgentFleet, losses_of, mean_of
from tests.scheduler.fleet import Fleet, Machine, OneJob, Plan
from tests.scheduler.test_first_draws import FUNCTIONS, coin, except_first


@pytest.mark.slow
@pytest.mark.parametrize("failure_s", [15, 300])
def test_a_common_outcome_is_not_stopped_however_slow_it_is(failure_s):
    fleet = AgentFleet([10] * 8, "generator", coin(0.2, failure_s))
    job = fleet.submit(shards=80, rollouts_per_shard=1)
    assert fleet.run() and mean_of(job) == pytest.approx(fleet.first_mean(job)) and not losses_of(job)


@pytest.mark.slow
def test_a_quick_group_sets_no_limit_for_a_slow_one():
    fleet = AgentFleet([4] * 4, "rollout", lambda _, given, __: (1.0, 0.2 if given.shard < 99 else 500))
    job = fleet.submit(rollouts_per_shard=1, groups={"quiz": [(0, 98)], "agent": [(99, 99)]})
    assert fleet.run().rollouts == 100 and job.closed_at


@pytest.mark.slow
@pytest.mark.parametrize("policy", ["none", "hedge"])
@pytest.mark.parametrize("function", FUNCTIONS)
def test_a_rare_hang_is_stopped_at_the_learnt_limit_and_reported(function, policy):
    fleet = AgentFleet([2] * 3, function, except_first([(7, 1)], (1.0, math.inf), coin(0.2, 0.3)))
    job = fleet.submit(shards=8, rollouts_per_shard=3, value_range=(0, 1), redundancy=policy)
    assert fleet.run() and 60 < job.closed_at < 140
    assert losses_of(job) == {"timeout": 1}


def hang_of(hung_s, is_frozen=False):
    """Rollout 1 of shard 7 takes so long, on a slot that is cleared for more."""

    def draw(worker, given, rollout):
        is_hung = (given.shard, given.attempt, rollout) == (7, 0, 1)
        if is_hung and is_frozen:
            runner = fleet.workers[worker].runner
            runner.obey = lambda command, obey=runner.obey: isinstance(command, Trim) or obey(command)
        return 1.0, hung_s if is_hung else 0.2 + 30 * (
            given.shard == 7 and not given.attempt and rollout == 2
        )

    fleet = AgentFleet([2] * 3, "generator", draw)
    job = fleet.submit(shards=8, rollouts_per_shard=5, value_range=(0, 1), redundancy="none")
    while not job.closed_at:
        fleet.run(until=fleet.now + 0.2)
        assert (
            sum(one.given.shard == 7 for each in fleet.workers for one in each.machine._on_slots.values()) < 2
        )
    return [(loss.rollout, loss.cause, loss.age_s == MIN_AGE_S) for loss in job.reports[7].source.lost]


@pytest.mark.slow
def test_a_slot_that_denies_nothing_has_all_of_its_grant_listed_with_its_hung_draw():
    hung, *granted = hang_of(math.inf, is_frozen=True)
    assert hung == (1, "timeout", False) and granted == [(at, "preempted", True) for at in (2, 3)]


@pytest.mark.slow
def test_a_draw_that_ends_just_past_its_limit_counts_or_is_listed_and_no_replay_runs_beside_it():
    firsts = {tuple(hang_of(60.2 + at / 2)[:1]) for at in range(6)}
    assert firsts - {()} == {((1, "timeout", False),), ((2, "preempted", False),)}


@pytest.mark.slow
@pytest.mark.parametrize("limit", [300, {"all": 300}])
def test_a_job_whose_shards_mostly_hang_finishes_given_a_time_out(limit):
    fleet = AgentFleet(
        [1] * 8, "generator", except_first([(at, 0) for at in range(6)], (1.0, math.inf), coin(250, 250))
    )
    job = fleet.submit(shards=8, rollouts_per_shard=1, rollout_timeout_s=limit, groups={"all": [(0, 7)]})
    assert fleet.run() and job.closed_at < 1200 and losses_of(job) == {"timeout": 6}


@pytest.mark.slow
def test_a_job_recovers_though_every_shard_that_starts_in_its_first_ten_minutes_hangs():
    fleet = Fleet([Machine() for _ in range(4)], lambda *_: Plan(math.inf if fleet.now < 600 else 1))
    job = fleet.submit()
    assert len(fleet.run(until=3600) and job.reports) == 100


@pytest.mark.slow
def test_a_sound_shard_that_is_silent_until_the_jobs_last_minutes_is_not_restarted():
    fleet = Fleet([Machine(8)], lambda _, __, shard: Plan(250 if shard else 3500, ends=[]))
    job = fleet.submit(shards=8)
    assert fleet.run(until=3600) and job.closed_at


@pytest.mark.slow
def test_a_sound_job_with_no_score_for_long_restarts_one_draw_at_most():
    fleet = OneJob(6, lambda *_: 1000, shards=6, rollouts_per_shard=1)
    assert len(fleet.run(until=3600).won) == 6 and len(fleet.given) <= 7


@pytest.mark.parametrize("function", FUNCTIONS[:2])
def test_a_draw_that_times_out_gets_the_declared_score_and_is_not_lost(function):
    fleet = AgentFleet([2] * 3, function, except_first([(7, 1)], (1.0, 99), lambda *_: (1.0, 1)))
    job = fleet.submit(shards=10, rollouts_per_shard=3, rollout_timeout_s=5, score_on_timeout=0.25)
    assert fleet.run() and unpack_scores(job.reports[7].source.scores) == [1, 0.25, 1] and not losses_of(job)


def test_a_draw_that_raises_gets_the_declared_score_and_is_not_run_again():
    fleet = OneJob(
        3, lambda _, shard, __: None if shard == 7 else 1, shards=10, rollouts_per_shard=1, score_on_error=0
    )
    assert (fleet.run().job.reports[7].values[0], fleet.tries[7], losses_of(fleet.job)) == (0, 1, {})


@pytest.mark.slow
def test_a_job_whose_draws_all_time_out_gets_the_declared_score():
    fleet = AgentFleet([2] * 3, "rollout", lambda *_: (1.0, 99))
    job = fleet.submit(shards=12, rollouts_per_shard=2, rollout_timeout_s=1, score_on_timeout=0)
    assert fleet.run(until=20) and job.closed_at and mean_of(job) == 0 and not fleet.trials


def test_at_the_deadline_shards_report_the_scores_that_they_have():
    fleet = AgentFleet(
        [8] * 3, "rollout", lambda _, given, at: (1.0, 999 if at == 9 and given.shard % 2 else 1)
    )
    job = fleet.submit(shards=10, rollouts_per_shard=10, deadline_s=50, min_coverage=0.9)
    job.takes_rollouts = False
    assert fleet.run(until=50) and job.closed_at and sum(each.unscored for each in job.reports.values()) == 5


@pytest.mark.slow
@pytest.mark.parametrize("policy", ["hedge", "replicate:2"])
def test_the_only_worker_runs_the_stand_in_for_its_own_hung_draw(policy):
    fleet = Fleet([Machine(3)], lambda *_: Plan(next(lengths_s, 500), ends=[]))
    lengths_s, job = iter([500, math.inf]), fleet.submit(shards=6, redundancy=policy, rollouts_per_shard=1)
    assert len(fleet.run(until=3600) and job.reports) == 6 and losses_of(job) == {"overdue": 1}
