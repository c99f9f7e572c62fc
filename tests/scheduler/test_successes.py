"""A worker has succeeded when it gives a score, whatever becomes of the rest of that attempt."""

from random import Random

import pytest
from msgspec.structs import replace

from clippool.worker.commands import Outcome
from clippool.worker.cursor import Cursor
from tests.scheduler.agents import AgentFleet, losses_of

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("function", ["rollout", "generator"])
def test_an_outage_costs_about_the_draws_that_were_running(function):
    random, slots = Random(0), 64

    def draw(*_):
        if 5 <= fleet.now < 13:
            return None, 0.01
        seconds = random.uniform(1, 6)
        return None if 5 <= fleet.now + seconds < 13 else 1.0, seconds

    fleet = AgentFleet([slots], function, draw)
    job = fleet.submit(shards=200, rollouts_per_shard=8, deadline_s=3600)
    fleet.run(until=600)
    assert job.closed_at and slots <= losses_of(job).total() < 1.5 * slots


@pytest.mark.parametrize("shards", [1, 2])
def test_an_outage_costs_a_job_of_few_long_shards_no_score(shards):
    fleet = AgentFleet([16, 16], "rollout", lambda *_: (None, 0.01) if 3 <= fleet.now < 33 else (1.0, 1))
    job = fleet.submit(shards=shards, rollouts_per_shard=300, deadline_s=3600)
    fleet.run(until=600)
    assert job.closed_at and losses_of(job).total() < 100
    assert sum(one.values[2] for one in job.reports.values()) == 300 * shards


@pytest.mark.parametrize("shards", [1, 2])
@pytest.mark.parametrize("sound", [range(20), range(1, 21)], ids=["with the first", "without the first"])
def test_rollouts_that_always_fail_beside_sound_ones_are_given_up(shards, sound):
    fleet = AgentFleet([16], "rollout", lambda _, __, rollout: (1.0 if rollout in sound else None, 1))
    job = fleet.submit(shards=shards, rollouts_per_shard=40, deadline_s=3600)
    fleet.run(until=600)
    assert job.closed_at and job.reports[0].values[2] == 20


def test_a_trial_that_fails_before_its_rollout_begins_ends_no_outage():
    fleet = AgentFleet([4], "rollout", lambda *_: (None if fleet.now < 200 else 1.0, 0.01))
    runner = fleet.workers[0].runner
    end_rollout, unfit = runner._end_rollout, Outcome(error="no key", cause="error")
    runner._end_rollout = lambda sleeper, score: (
        end_rollout(sleeper, score)
        if score
        else runner._end(replace(sleeper.cursor.progress(outcome=unfit), is_between=True))
    )
    job = fleet.submit(shards=10, rollouts_per_shard=1, deadline_s=3600, score_on_error=0, value_range=(0, 1))
    fleet.run(until=600)
    assert [one.values[0] for one in job.reports.values()] == [1] * 10
    assert losses_of(job).total() < 20


def hand_back_for_crashes(fleet, retry_s):
    runner = fleet.workers[0].runner
    end_rollout, later = runner._end_rollout, Outcome(error="later", retry_s=retry_s)
    runner._end_rollout = lambda sleeper, score: (
        end_rollout(sleeper, score) if score else runner._end(sleeper.cursor.progress(outcome=later))
    )


def test_a_worker_that_asks_to_wait_is_tried_again_about_as_soon_as_it_asked():
    fleet = AgentFleet([1], "rollout", lambda *_: (None if fleet.now < 200 else 1.0, 0.01))
    hand_back_for_crashes(fleet, 1)
    job = fleet.submit(shards=5, rollouts_per_shard=1, deadline_s=86_400)
    fleet.run(until=600)
    assert 200 < job.closed_at < 205


def test_a_worker_that_scores_between_its_requests_to_wait_rests_only_briefly():
    random = Random(0)
    fleet = AgentFleet([1], "rollout", lambda *_: (None if random.random() < 0.2 else 1.0, 0.1))
    hand_back_for_crashes(fleet, 0.1)
    job = fleet.submit(shards=2, rollouts_per_shard=64, deadline_s=3600)
    fleet.run(until=60)
    assert job.closed_at and not losses_of(job)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_job_that_fails_everywhere_leaves_all_slots_to_the_next(is_cancelled):
    fleet = AgentFleet(
        [15, 15], "rollout", lambda _, given, __: (None, 0.01) if given.job == bad.id else (1.0, 3)
    )
    bad, good = fleet.submit(shards=100), fleet.submit(at=15, shards=6, rollouts_per_shard=5)
    if is_cancelled:
        fleet.at(5, lambda: fleet.scheduler.close(bad.id))
    assert fleet.run(until=22) and good.closed_at
    assert bool(fleet.standing("failing")) != is_cancelled


def test_a_trial_that_is_handed_back_is_no_failure_and_comes_again_when_it_asked():
    fleet = AgentFleet([4], "rollout", lambda *_: (None if fleet.now < 300 else 1.0, 0.01))
    job = fleet.submit(shards=10, rollouts_per_shard=1, deadline_s=86_400)
    hand_back_for_crashes(fleet.run(until=5), 1)
    failures = fleet.scheduler.fleet.known["0"].failures
    assert fleet.standing("failing") == [0]
    assert (
        300 < fleet.run().now < 305
        and job.closed_at
        and fleet.scheduler.fleet.known["0"].failures == failures
    )


@pytest.mark.parametrize("rollouts", [1, 4])
def test_shards_that_never_have_a_score_are_given_up_and_move_no_other(rollouts, monkeypatch):
    add = Cursor.add
    monkeypatch.setattr(Cursor, "add", lambda own, got, now: add(own, (None,) if got == (-1,) else got, now))
    fleet = AgentFleet([4] * 3, "rollout", lambda _, given, __: (1.0 if given.shard % 4 else -1, 1))
    job = fleet.submit(shards=60, rollouts_per_shard=rollouts, min_coverage=0.7)
    assert fleet.run(until=200) and job.closed_at and not losses_of(job) and not fleet.convictions
    assert sorted(job.reports) == [shard for shard in range(60) if shard % 4]
