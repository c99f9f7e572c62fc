import math
import random
from collections import Counter, defaultdict
from itertools import combinations

import pytest

from clippool.dispatch.job import LEASE_S, MAX_FAILURES_PER_SHARD, JobDispatch
from clippool.dispatch.messages import Census, News, WorkerInfo
from clippool.model.spec import Spec
from tests.dispatch.fleet import Fleet

POLICIES = ["none", "hedge", "replicate:2", "parity:2+1"]


def slowed(slow, factor=20):
    return lambda worker, shard, step: 0.1 * (factor if worker in slow else 1)


def test_a_healthy_fleet_runs_each_shard_once():
    fleet = Fleet(30).run()
    assert sorted(shard for shard, _ in fleet.given) == list(range(100))


def test_with_no_redundancy_the_job_waits_for_a_slow_worker():
    assert Fleet(30, slowed({3}), redundancy="none").run().now >= 40


@pytest.mark.parametrize("slow", [{3}, {3, 4, 5}])
def test_hedging_finishes_at_the_healthy_pace_and_names_the_slow_workers(slow):
    fleet = Fleet(30, slowed(slow)).run()
    assert len(fleet.won) == 100
    assert fleet.now <= 1.15 * Fleet(30).run().now
    assert fleet.extra_rollouts < 0.01
    assert fleet.dispatch.slow_workers == [str(worker) for worker in sorted(slow)]


@pytest.mark.parametrize("slow_from", [18.1 + tenth / 10 for tenth in range(19)])
def test_a_worker_that_turns_slow_on_its_last_shard_is_backed_up(slow_from):
    fleet = Fleet(10, lambda worker, shard, step: 2 if worker == 3 and fleet.now > slow_from else 0.1)
    assert fleet.run().now < 24


def test_a_long_shard_is_not_a_slow_worker():
    fleet = Fleet(30, lambda worker, shard, step: 1.0 if shard % 10 == 0 else 0.1).run()
    first_given = dict(reversed(fleet.given))
    assert fleet.won == first_given
    assert fleet.dispatch.slow_workers == []
    assert fleet.extra_rollouts < 0.02


@pytest.mark.parametrize("sigma", [0.5, 1.0, 1.5])
def test_uneven_rollouts_cost_few_backups(sigma):
    draw = random.Random(1)
    lengths = [[0.1 * draw.lognormvariate(0, sigma) for _ in range(20)] for _ in range(200)]
    fleet = Fleet(60, lambda worker, shard, step: lengths[shard][step], shards=200).run()
    assert fleet.extra_rollouts < 0.05
    assert fleet.dispatch.slow_workers == []


def test_a_shard_function_that_shows_no_progress_is_hedged_too():
    fleet = Fleet(30, lambda worker, shard, step: 40 if worker == 3 else 2, rollouts_per_shard=1).run()
    assert fleet.now < 9


@pytest.mark.parametrize("policy", POLICIES)
def test_a_dead_workers_shard_goes_to_another(policy):
    fleet = Fleet(5, shards=20, dies_at={0: 1, 1: 7}, redundancy=policy).run()
    assert len(fleet.won) == 20


@pytest.mark.parametrize(("workers", "copies"), [(3, 2), (4, 2), (4, 3), (6, 3), (6, 4), (5, 5)])
def test_replication_needs_only_any_n_minus_r_plus_1_workers_and_no_time_out(workers, copies):
    for lost in combinations(range(workers), copies - 1):
        for dies_at in (0.001, 0.05, 0.13):
            fleet = Fleet(
                workers,
                lambda worker, shard, step: 0.003 + worker / 5000,
                shards=9,
                dies_at=dict.fromkeys(lost, dies_at),
                redundancy=f"replicate:{copies}",
            ).run(until=LEASE_S)
            assert len(fleet.won) == 9


def test_copies_go_to_different_zones():
    zones = defaultdict(list)
    for shard, worker in Fleet(12, zones=3, redundancy="replicate:3").run().given:
        zones[shard].append(worker % 3)
    assert all(len(set(each)) == len(each) for each in zones.values())
    assert sum(len(each) == 3 for each in zones.values()) >= 90


def test_copies_go_to_different_workers_when_there_is_one_zone():
    fleet = Fleet(4, zones=1, shards=10, redundancy="replicate:2").run()
    assert len(set(fleet.given)) == len(fleet.given) == 20


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("workers", [3, 50])
@pytest.mark.parametrize("others_join_at", [0, 100])
def test_a_worker_that_answers_at_once_gets_no_more_than_its_share(policy, workers, others_join_at):
    joins_at = dict.fromkeys(range(1, workers), others_join_at)
    fleet = Fleet(workers, slowed({0}, 0), shards=150, joins_at=joins_at, redundancy=policy).run()
    assert len(fleet.won) == 150
    assert fleet.wins[0] <= 150 / workers + 1


@pytest.mark.parametrize("early", [0, 1])
@pytest.mark.parametrize("late_at", [3 + step / 100 for step in range(5)])
def test_a_newcomer_does_not_make_the_fastest_worker_the_typical_one(early, late_at):
    joins_at = {worker: late_at + worker for worker in range(1 + early, 4)}
    assert Fleet(4, slowed({0}, 0.019), shards=40, joins_at=joins_at).run().wins[0] == 10


def test_one_witness_excuses_a_much_faster_worker_only_if_no_other_comes():
    fast = slowed({0}, 0.05)
    assert Fleet(4, fast, shards=40, joins_at={2: 5, 3: 5}).run().wins[0] == 10
    assert Fleet(4, fast, shards=40, joins_at={2: math.inf, 3: math.inf}).run().wins[0] > 30
    assert Fleet(2, fast, shards=40).run().now < 5


def one_instant(workers, **options):
    """The others give one score a shard, after 30 s."""
    return Fleet(workers, lambda worker, *_: 30 * bool(worker), rollouts_per_shard=1, **options)


@pytest.mark.parametrize(("dies_at", "share"), [({}, 20), ({1: 0.1}, 25)])
def test_a_witness_with_no_score_yet_does_not_lift_the_limit_while_others_may_come(dies_at, share):
    assert one_instant(5, joins_at={2: 15, 3: 15, 4: 15}, dies_at=dies_at).run().wins[0] == share


@pytest.mark.parametrize("trouble", [{"dies_at": {3: 0.3, 4: 0.3}}, {"joins_at": {2: 20}}])
def test_long_first_shards_are_not_taken_for_hung_beside_an_instant_worker(trouble):
    fleet = one_instant(3 + len(trouble.get("dies_at", ())), shards=60, **trouble).run()
    assert fleet.wins[0] == 20
    assert len(fleet.given) == 60 + len(fleet.dies_at)


def test_workers_that_die_early_do_not_set_the_pace():
    assert Fleet(3, lambda *_: 30, dies_at={1: 0.3, 2: 0.3}, shards=4, rollouts_per_shard=1).run().now < 125


def test_one_failure_does_not_make_three_workers_a_pair():
    failures = [None]

    def rollout_s(worker, *_):
        return failures.pop() if worker == 1 and failures else 30 * bool(worker)

    assert Fleet(3, rollout_s, shards=12, rollouts_per_shard=1).run().wins[0] == 4


@pytest.mark.parametrize("third_s", [40, math.inf])
def test_a_dead_and_a_slow_worker_do_not_hold_back_a_healthy_one(third_s):
    lengths_s = [2, 2, third_s]
    fleet = Fleet(3, lambda worker, *_: lengths_s[worker], dies_at={1: 0.3}, shards=30, rollouts_per_shard=1)
    assert fleet.run().now < 65


@pytest.mark.parametrize("long", range(30))
def test_an_uneven_pair_does_not_give_up_a_long_shard(long):
    def rollout_s(worker, shard, _):
        return [1, 19][worker] * (50 if shard == long else 1)

    assert len(Fleet(2, rollout_s, shards=30, rollouts_per_shard=1).run().won) == 30


def test_a_somewhat_faster_worker_is_used_in_full():
    assert Fleet(5, slowed({0}, 0.25)).run().wins[0] >= 45


def test_a_lone_able_worker_finishes_the_job_though_others_are_known():
    assert len(Fleet(3, joins_at={1: math.inf, 2: math.inf}).run().won) == 100


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("workers", [1, 2, 8])
@pytest.mark.parametrize(("length_s", "error"), [(None, "boom"), (math.inf, "hung")])
def test_a_shard_that_raises_or_hangs_costs_few_attempts_and_ends_the_map(policy, workers, length_s, error):
    def rollout_s(worker, shard, step):
        return length_s if (shard, step) == (7, 3) else 0.01

    fleet = Fleet(workers, rollout_s, shards=20, deadline_s=200, redundancy=policy).run(until=200)
    assert fleet.dispatch.has_ended
    assert set(fleet.won) == set(range(20)) - {7}
    assert MAX_FAILURES_PER_SHARD <= Counter(shard for shard, _ in fleet.given)[7] <= 7
    assert error in fleet.dispatch.failures[7].error


@pytest.mark.parametrize("workers", [2, 10])
@pytest.mark.parametrize("length_s", [None, math.inf])
def test_a_broken_worker_costs_no_shard(workers, length_s):
    fleet = Fleet(workers, lambda worker, shard, step: length_s if worker == 0 else 0.01).run(until=120)
    assert len(fleet.won) == 100


def test_a_very_long_shard_is_not_given_up_as_hung():
    fleet = Fleet(4, lambda worker, shard, step: 300 if (shard, step) == (7, 0) else 0.01).run()
    assert len(fleet.won) == 100


def test_a_new_lead_takes_up_the_running_shards():
    fleet = Fleet(30).run(until=3)
    fleet.new_lead(taking_over=True)
    assert len(fleet.run().won) == 100
    assert fleet.extra_rollouts == 0


@pytest.mark.parametrize("seed", range(40))
def test_any_mix_of_faults_ends_with_every_shard(seed):
    draw = random.Random(seed)
    workers = draw.randint(3, 12)
    speeds = [1, *(draw.choice([0, 1, 1, 1, 3, 20]) for _ in range(workers - 1))]
    fleet = Fleet(
        workers,
        lambda worker, shard, step: 0.02 * speeds[worker] * (5 if shard % 7 == 0 else 1),
        shards=draw.randint(1, 60),
        deadline_s=200,
        zones=draw.randint(1, 3),
        dies_at={worker: draw.uniform(0, 5) for worker in draw.sample(range(1, workers), 2)},
        joins_at={worker: draw.uniform(0, 2) for worker in range(workers)},
        redundancy=draw.choice(POLICIES),
    ).run(until=draw.uniform(0, 4))
    fleet.new_lead(taking_over=True)
    assert len(fleet.run(until=200).won) == fleet.spec.shards


def test_a_worker_whose_link_keeps_dropping_does_not_use_up_its_shard():
    dispatch, worker = JobDispatch(Spec(1, 3600, task="t"), 0), WorkerInfo("w", "t", "z")
    shard, attempt = dispatch.assign(worker, 0)
    for tenth in range(1, 1000):
        dispatch.tick(tenth / 10)
        if tenth % 80 == 0:
            assert dispatch.hear(worker, News("j", shard, attempt.number, "", "running"), tenth / 10)


def test_a_lead_that_was_paused_blames_no_worker():
    dispatch, worker = JobDispatch(Spec(1, 3600, task="t"), 0), WorkerInfo("w", "t", "z")
    dispatch.assign(worker, 0)
    dispatch.tick(60)
    assert (dispatch.failures, dispatch.wanted(62)) == ({}, 0)


def test_a_shard_that_takes_each_worker_down_is_given_up():
    def rollout_s(worker, shard, step):
        if shard == 7:
            fleet.dies_at[worker] = fleet.now
        return 0.01

    fleet = Fleet(30, rollout_s)
    assert fleet.run().dispatch.has_ended
    assert set(fleet.won) == set(range(100)) - {7}
    assert len(fleet.dies_at) <= 10
    assert "not heard from" in fleet.dispatch.failures[7].error


@pytest.mark.parametrize("shards", [1, 2, 2048, 2049, 10_007])
def test_every_shard_is_handed_out_once(shards):
    dispatch, worker = JobDispatch(Spec(shards, 3600, task="t"), 0), WorkerInfo("w", "t", "z")
    assert sorted(dispatch.assign(worker, 0)[0] for _ in range(shards)) == list(range(shards))
    assert dispatch.assign(worker, 0) is None


def test_a_job_goes_on_when_no_news_of_its_first_shards_reached_the_lead():
    workers = [WorkerInfo(name, "t", "z") for name in "ab"]
    dispatch = JobDispatch(Spec(4, 10**6, task="t"), 0)
    dispatch.fleet = Census(2, 2, workers)
    dispatch.count([dispatch.assign(worker, 0)[0] for worker in workers])
    for worker in workers:
        dispatch.assign(worker, 0)  # these answers are lost
    for tenth in range(200):
        dispatch.tick(tenth / 10)
        if tenth > 10 * LEASE_S and (given := dispatch.assign(workers[0], tenth / 10)):
            dispatch.count([given[0]])
    assert dispatch.counted == 4


def test_slow_workers_that_lost_their_races_do_not_share_a_shard():
    fleet = Fleet(20, slowed({0, 5, 10, 15}), redundancy="replicate:2").run()
    assert fleet.now < 40
