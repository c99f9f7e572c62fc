"""Slow, lost and hung attempts, under each redundancy policy."""

import math
import random
from collections import defaultdict
from itertools import combinations

import pytest

from clippool.scheduler.messages import LEASE_S
from tests.scheduler.fleet import Fleet, Machine, OneJob, Plan

POLICIES = ["none", "hedge", "replicate:2", "parity:2+1"]


def slowed(slow, factor=20):
    return lambda worker, shard, step: 0.1 * (factor if worker in slow else 1)


@pytest.mark.slow
@pytest.mark.parametrize("shards", [1, 2, 100, 2049])
def test_a_healthy_fleet_runs_each_shard_once(shards):
    assert OneJob(30, shards=shards).run().tries == dict.fromkeys(range(shards), 1)


@pytest.mark.slow
def test_the_seed_sets_the_order():
    def order(seed):
        return [shard for _, shard, _ in OneJob(1, seed=seed).run().given]

    assert order(1) == order(1) != order(2)


def test_workers_in_step_do_not_get_the_same_shards_of_jobs_with_one_seed():
    fleet = Fleet([Machine() for _ in range(10)], lambda *_: Plan(1))
    for turn in range(20):
        fleet.submit(at=5 * turn, shards=10, seed=1)
    assert len({shard for _, shard, worker in fleet.run().given if worker == 0}) > 5


@pytest.mark.slow
def test_with_no_redundancy_the_job_waits_for_a_slow_worker():
    assert OneJob(30, slowed({3}), redundancy="none").run().now >= 40


@pytest.mark.parametrize("slow", [[3], [3, 4, 5]])
@pytest.mark.slow
def test_hedging_finishes_at_the_healthy_pace_and_names_the_slow_workers(slow):
    fleet = OneJob(30, slowed(slow)).run(until=1)
    job = fleet.scheduler.jobs[fleet.job.id]
    fleet.run()
    assert len(fleet.won) == 100
    assert fleet.now <= 1.15 * OneJob(30).run().now
    assert fleet.extra_rollouts < 0.01
    assert job.slow_workers == set(map(str, slow))


@pytest.mark.slow
@pytest.mark.parametrize("slow_from", range(1, 20))
def test_a_worker_that_turns_slow_on_its_last_shard_is_backed_up(slow_from):
    fleet = OneJob(
        10, lambda worker, _, step: 2 if worker == 3 and fleet.now > 17 and step >= slow_from else 0.1
    )
    assert fleet.run().now < 24 + 2  # its running draw is awaited


def test_a_long_shard_is_not_a_slow_worker():
    fleet = OneJob(30, lambda worker, shard, step: 1.0 if shard % 10 == 0 else 0.1).run()
    assert fleet.won == {shard: worker for _, shard, worker in reversed(fleet.given)}
    assert fleet.standing("slow") == []
    assert fleet.extra_rollouts < 0.02


@pytest.mark.slow
@pytest.mark.parametrize("sigma", [0.5, 1.0, 1.5])
def test_uneven_rollouts_cost_few_backups(sigma):
    extras = []
    for seed in range(1, 9):
        draw = random.Random(seed)
        lengths = [[0.1 * draw.lognormvariate(0, sigma) for _ in range(20)] for _ in range(200)]
        fleet = OneJob(60, lambda _, shard, step, lengths=lengths: lengths[shard][step], shards=200).run()
        assert fleet.standing("slow") == []
        extras.append(fleet.extra_rollouts)
    assert sum(extras) / len(extras) < 0.04 and max(extras) < 0.05


def test_a_seeded_shard_that_shows_no_progress_is_raced():
    assert (
        OneJob(30, lambda worker, *_: 40 if worker == 3 else 2, rollouts_per_shard=1, seeded=True).run().now
        < 9
    )


@pytest.mark.parametrize("policy", POLICIES)
def test_a_dead_workers_shard_goes_to_another(policy):
    assert len(OneJob(5, shards=20, dies_at={0: 1, 1: 7}, redundancy=policy).run().won) == 20


@pytest.mark.slow
@pytest.mark.parametrize(("workers", "copies"), [(3, 2), (4, 2), (4, 3), (6, 3), (6, 4), (5, 5)])
def test_seeded_replication_needs_only_any_n_minus_r_plus_1_workers_and_no_time_out(workers, copies):
    for lost in combinations(range(workers), copies - 1):
        for dies_at in (0.001, 0.05, 0.13):
            fleet = OneJob(
                workers,
                lambda worker, shard, step: 0.003 + worker / 5000,
                shards=9,
                seeded=True,
                dies_at=dict.fromkeys(lost, dies_at),
                redundancy=f"replicate:{copies}",
            ).run(until=LEASE_S)
            assert len(fleet.won) == 9


def test_copies_go_to_different_zones():
    zones = defaultdict(list)
    for _, shard, worker in OneJob(12, zones=3, redundancy="replicate:3").run().given:
        zones[shard].append(worker % 3)
    assert all(len(set(each)) == len(each) for each in zones.values())
    assert sum(len(each) == 3 for each in zones.values()) >= 90


def test_copies_go_to_different_workers_when_there_is_one_zone():
    fleet = OneJob(4, zones=1, shards=10, redundancy="replicate:2").run()
    assert len(set(fleet.given)) == len(fleet.given) == 20


def test_slow_workers_that_lost_their_races_do_not_share_a_shard():
    assert OneJob(20, slowed({0, 5, 10, 15}), redundancy="replicate:2").run().now < 40


def test_workers_that_die_early_do_not_set_the_pace():
    assert OneJob(3, lambda *_: 30, dies_at={1: 0.3, 2: 0.3}, shards=4, rollouts_per_shard=1).run().now < 125


@pytest.mark.parametrize("third_s", [40, math.inf])
def test_a_dead_and_a_slow_worker_do_not_hold_back_a_healthy_one(third_s):
    lengths_s = [2, 2, third_s]
    fleet = OneJob(
        3,
        lambda worker, *_: lengths_s[worker],
        dies_at={1: 0.3},
        shards=30,
        rollouts_per_shard=1,
        seeded=True,
    )
    assert fleet.run().now < 65 + 2 * fleet.trials


@pytest.mark.slow
@pytest.mark.parametrize("policy", ["none", "hedge"])
@pytest.mark.parametrize("long", range(30))
def test_an_uneven_pair_does_not_give_up_a_long_shard(long, policy):
    def rollout_s(worker, shard, _):
        return [1, 19][worker] * (50 if shard == long else 1)

    assert len(OneJob(2, rollout_s, shards=30, rollouts_per_shard=1, redundancy=policy).run().won) == 30


def test_a_hung_worker_loses_its_shard_beside_one_that_always_fails():
    assert (
        OneJob(3, lambda w, *_: [2, None, math.inf][w], shards=30, rollouts_per_shard=1, seeded=True)
        .run()
        .now
        < 70
    )


@pytest.mark.slow
def test_a_very_long_shard_is_not_given_up_as_hung():
    assert (
        len(OneJob(4, lambda worker, shard, step: 300 if (shard, step) == (7, 0) else 0.01).run().won) == 100
    )


@pytest.mark.slow
@pytest.mark.parametrize("policy", [*POLICIES, "replicate:6"])
@pytest.mark.parametrize("pause_s", [8, 60])
def test_a_pause_of_the_whole_fleet_costs_no_shard(policy, pause_s):
    fleet = OneJob(6, lambda *_: 1, shards=12, pause=(3, 3 + pause_s), redundancy=policy).run()
    assert (len(fleet.won), fleet.job.map_ended) == (12, False)


@pytest.mark.parametrize("at", [0.5, 2.5, 3, 6.5])
@pytest.mark.slow
def test_a_new_scheduler_takes_up_the_running_shards(at):
    fleet = OneJob(30).run(until=at)
    fleet.move_scheduler()
    assert len(fleet.run().won) == 100
    assert fleet.extra_rollouts == 0


def test_a_scheduler_that_was_paused_blames_no_worker():
    fleet = OneJob(3, lambda *_: 100, shards=3).run(until=1)
    fleet.scheduler.tick(60)
    assert not fleet.scheduler.jobs[fleet.job.id].shards.wanting
    assert len(fleet.scheduler.fleet.live) == 3


def test_a_worker_whose_link_keeps_dropping_does_not_use_up_its_shard():
    fleet = OneJob(1, lambda *_: 10, shards=1, redundancy="none")
    for start in range(2, 190, 10):
        fleet.at(start, lambda start=start: setattr(fleet.machines[0], "pause", (start, start + 8)))
    assert (len(fleet.run().won), fleet.tries[0]) == (1, 1)


def test_a_shard_that_takes_each_worker_down_is_given_up():
    def rollout_s(worker, shard, step):
        if shard == 7:
            fleet.machines[worker].dies_at = fleet.now
        return 0.01

    fleet = OneJob(30, rollout_s, min_coverage=0.9)
    assert set(fleet.run().won) == set(range(100)) - {7}
    assert fleet.job.closed_at and fleet.tries[7] <= 10
    assert "not heard from" in fleet.job.failures[7].error


def test_a_job_that_cannot_save_holds_up_no_other_and_wastes_little():
    fleet = Fleet([Machine() for _ in range(4)], lambda *_: Plan(0.5))
    stuck, sound = fleet.submit(), fleet.submit()
    fleet.at(1, lambda: setattr(stuck, "down_until", 60))
    fleet.run(until=50)
    assert sound.closed_at < 16 and sum(job == stuck.id for job, *_ in fleet.given) < 20
    assert fleet.run().extra_rollouts == 0 and stuck.closed_at


def test_shards_that_a_team_redoes_are_run_again():
    fleet = OneJob(5).run(until=10)
    shards = list(fleet.won)[:7]
    fleet.job.redo(shards)
    fleet.announce(fleet.job)
    assert sorted(shard for shard, tries in fleet.run().tries.items() if tries > 1) == sorted(shards)
    assert len(fleet.won) == 100
