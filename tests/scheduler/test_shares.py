"""A worker that answers at once must not win a job."""

import math

import pytest

from clippool.wire.work import Record
from tests.scheduler.fleet import Fleet, Machine, OneJob, Plan
from tests.scheduler.test_policies import POLICIES, slowed


def one_instant(workers, sound_s=30, **options):
    """The others give one score a shard."""
    return OneJob(workers, lambda worker, *_: sound_s * bool(worker), rollouts_per_shard=1, **options)


@pytest.mark.slow
@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("workers", [2, 3, 50])
def test_it_gets_no_more_than_its_share(policy, workers):
    fleet = OneJob(workers, slowed({0}, 0), shards=150, redundancy=policy).run()
    assert (len(fleet.won), fleet.job.unvouched) == (150, set())
    assert fleet.wins[0] <= 150 / workers


@pytest.mark.slow
@pytest.mark.parametrize("sound_s", [9, 11, 60])
def test_in_a_pair_too_however_long_the_other_takes(sound_s):
    assert one_instant(2, sound_s).run(until=4000).wins[0] == 50


def test_a_move_of_the_scheduler_gives_it_no_second_share():
    fleet = one_instant(3, 5, shards=30)
    for at in (12, 22, 32):
        fleet.at(at, fleet.move_scheduler)
    assert fleet.run().wins[0] == 10


def test_a_fleet_that_starts_together_is_counted_before_any_is_dealt_a_shard():
    assert one_instant(4, shards=40, joins_at={0: 5, 1: 5.3, 2: 5.6, 3: 6}).run().wins[0] == 10


@pytest.mark.slow
def test_long_first_shards_are_not_taken_for_hung_beside_it():
    fleet = one_instant(5, shards=60, dies_at={3: 0.3, 4: 0.3}).run()
    assert (fleet.wins[0], len(fleet.given)) == (12, 62)


def test_failures_of_the_others_do_not_lift_the_limit():
    failed = set()

    def rollout_s(worker, *_):
        return failed.add(worker) if worker and worker not in failed else 30 * bool(worker)

    assert OneJob(3, rollout_s, shards=12, rollouts_per_shard=1).run().wins[0] == 4


@pytest.mark.slow
def test_several_cannot_vouch_for_each_other_in_a_job_that_the_rest_have_not_reached():
    fleet = Fleet([Machine() for _ in range(20)], lambda worker, *_: Plan(60 if worker > 2 else 2))
    jobs = [fleet.submit(rollouts_per_shard=1, deadline_s=10_000) for _ in range(5)]
    fleet.run(until=10_000)
    assert all(job.closed_at and max(job.wins[worker] for worker in range(3)) <= 5 for job in jobs)


@pytest.mark.slow
def test_it_does_not_take_a_shard_of_every_small_job():
    fleet = Fleet([Machine() for _ in range(50)], lambda worker, *_: Plan(2 * bool(worker)))
    jobs = [fleet.submit(at=turn / 4, shards=5) for turn in range(400)]
    fleet.run()
    assert sum(job.wins[0] for job in jobs) < 2 * 2000 / 50


@pytest.mark.slow
def test_one_that_breaks_midway_is_held_within_a_few_shards():
    fleet = OneJob(4, lambda worker, *_: 0 if worker == 0 and fleet.now > 100 else 0.1, shards=400)
    assert fleet.run().wins[0] <= 100


def test_a_somewhat_faster_worker_is_used_in_full_and_not_named():
    fleet = OneJob(5, slowed({0}, 0.25)).run()
    assert fleet.wins[0] >= 45 and not fleet.job.unvouched


def test_one_slow_worker_cannot_hold_back_the_only_other():
    fleet = OneJob(2, slowed({1}), shards=40).run()
    assert fleet.now < 85 and fleet.job.unvouched == {"0"}


def test_nor_can_a_hung_one_while_a_third_is_busy_elsewhere():
    fleet = OneJob(
        3,
        lambda w, *_: [2, 2, math.inf][w],
        joins_at={1: math.inf},
        shards=30,
        rollouts_per_shard=1,
        seeded=True,
    )
    assert fleet.run().now < 65 + 2 * fleet.trials


@pytest.mark.slow
def test_a_worker_that_nobody_comes_to_vouch_for_goes_on_late_and_is_named():
    fleet = one_instant(3, joins_at={1: math.inf, 2: math.inf}).run()
    assert (len(fleet.won), fleet.job.unvouched) == (100, {"0"})
    assert fleet.now == pytest.approx(900, abs=2)


@pytest.mark.parametrize("instant", [1, 2])
def test_it_is_named_in_each_job_that_it_runs_while_the_others_are_away_until_it_is_mended(instant):
    machines = [Machine(dies_at=math.inf if worker < instant else 20) for worker in range(6)]
    fleet = Fleet(machines, lambda worker, *_: Plan(1 if worker >= instant or fleet.now > 50 else 0))
    jobs = [fleet.submit(at=at, shards=30) for at in (0, 30, 40, 60)]
    fleet.run()
    assert [len(job.unvouched) for job in jobs] == [0, instant, instant, 0]


@pytest.mark.parametrize(("workers", "failing"), [(4, 2), (5, 3), (12, 8)])
def test_quick_workers_do_not_wait_for_the_word_of_those_that_fail_the_job(workers, failing):
    fleet = Fleet(
        [Machine() for _ in range(workers)],
        lambda worker, _, shard: Plan(0.05, None if worker < failing else Record(shard % 2, None, 1)),
    )
    job = fleet.submit(shards=400, rollouts_per_shard=1, deadline_s=86_400)
    fleet.run(until=60)
    assert job.closed_at and len(job.reports) == 400
