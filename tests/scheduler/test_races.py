"""Being quick does not make a worker's scores count."""

import math
import statistics
from random import Random

import pytest
from msgspec.structs import replace

from clippool.model.spec import Metric
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.random_fleets import check_fleet
from tests.scheduler.test_no_stalls import record
from tests.scheduler.test_own_scores import liar_and_two
from tests.scheduler.waves import RECORDS


def test_a_quick_liar_does_not_win_a_small_job_unnamed():
    fleet = liar_and_two(3.75, 0)
    job = fleet.submit(shards=10, redundancy="replicate:2")
    assert fleet.run() and (job.wins[0] < 5 or job.convicted or job.unvouched)


@pytest.mark.parametrize("shards", [6, 12, 20, 24])
@pytest.mark.parametrize("speed", [2, 3.75, 7])
def test_it_wins_no_shard_but_its_first(speed, shards):
    for seed in range(5):
        fleet = liar_and_two(speed, seed)
        job = fleet.submit(shards=shards, redundancy="replicate:2")
        assert fleet.run() and job.closed_at and job.wins[0] <= 1


def test_two_quick_liars_of_five_do_not_confirm_each_other():
    fleet = Fleet(
        [Machine() for _ in range(5)],
        lambda worker, _, shard: Plan(1, record(shard)) if worker > 1 else Plan(0.25, RECORDS[0]),
    )
    job = fleet.submit(shards=30, redundancy="replicate:2")
    assert fleet.run() and job.closed_at and job.wins[0] + job.wins[1] <= 2


def test_a_quick_worker_whose_scores_are_confirmed_is_used_in_full():
    fleet = Fleet(
        [Machine() for _ in range(3)], lambda worker, _, shard: Plan(1 if worker else 0.25, record(shard))
    )
    job = fleet.submit(shards=200, redundancy="replicate:2")
    assert fleet.run() and job.wins[0] > 120 and not job.unvouched


def test_it_waits_little_for_others_that_take_no_shard():
    machines = [Machine(), Machine(), Machine(is_elsewhere=True), Machine(dies_at=3)]
    fleet = Fleet(machines, lambda worker, _, shard: Plan([1, 1e9, 1, 4][worker], record(shard)))
    job = fleet.submit(shards=20, redundancy="replicate:2")
    assert fleet.run() and job.closed_at


@pytest.mark.parametrize("policy", ["replicate:2", "replicate:3"])
def test_rollouts_that_ignore_their_seeds_do_not_favour_the_quick_outcome(policy):
    def plan(*_):
        passes = fleet.random.random() < 0.5
        return Plan(1 if passes else 3, RECORDS[20 * passes], [])

    fleet = Fleet([Machine() for _ in range(20)], plan)
    job = fleet.submit(shards=2000, redundancy=policy, rollouts_per_shard=1)
    assert fleet.run() and job.closed_at and not fleet.convictions and not job.unvouched
    error = statistics.fmean(report.values[0] for report in job.reports.values()) - 0.5
    assert abs(error) < 3 * 0.5 / 2000**0.5


def instant_and_sound(instant, workers, instant_record, sound_record, sound_s=0.5, seed=0):
    def plan(worker, _job, shard):
        return Plan(0, instant_record(shard)) if worker < instant else Plan(sound_s, sound_record(shard), [])

    return Fleet([Machine() for _ in range(workers)], plan, seed)


@pytest.mark.parametrize("seed", range(3))
def test_sound_workers_count_though_most_shards_score_zero_at_once_and_the_rest_take_long(seed):
    def plan(_worker, _job, shard):
        draw = Random(f"{seed} {shard}")
        return Plan(draw.uniform(12, 20), record(shard)) if draw.random() < 0.17 else Plan(0.01, RECORDS[0])

    fleet = Fleet([Machine() for _ in range(40)], plan, seed)
    job = fleet.submit(shards=120, deadline_s=30)
    assert fleet.run(until=30) and job.closed_at and not job.generation


def test_one_hung_worker_does_not_hold_a_quick_job_whose_scores_are_all_the_same():
    fleet = Fleet([Machine() for _ in range(7)], lambda worker, *_: Plan(0.01 if worker else math.inf))
    job = fleet.submit(shards=140, deadline_s=600)
    assert fleet.run(until=3) and job.closed_at


@pytest.mark.parametrize("rate", [0, 0.02, 0.5])
def test_a_quick_task_with_a_slow_machine_keeps_its_quick_workers(rate):
    for seed in range(10):

        def score(shard, seed=seed):
            return RECORDS[20 * (Random(f"{seed} {shard}").random() < rate)]

        fleet = instant_and_sound(2, 3, score, score, seed=seed)
        job = fleet.submit(shards=100)
        assert fleet.run().now < 20 and job.wins[0] + job.wins[1] >= 66 and not job.generation


@pytest.mark.parametrize("shard_s", [500, 3000])
def test_a_copy_does_not_wait_for_a_hung_first_attempt_until_it_is_too_late(shard_s):
    def plan(worker, _job, shard):
        return Plan(math.inf if fleet.now < 0.1 and (shard, worker) == fleet.given[0][1:] else shard_s)

    fleet = Fleet([Machine() for _ in range(4)], plan)
    job = fleet.submit(shards=2, deadline_s=3600, redundancy="replicate:2")
    assert fleet.run(until=3600) and job.closed_at


@pytest.mark.parametrize(("rate", "shards"), [(0.5, 300), (0.1, 600), (0.9, 1500)])
def test_quick_pairs_that_agree_first_do_not_hand_the_other_races_to_the_quick_outcome(rate, shards):
    def plan(*_):
        passes = fleet.random.random() < rate
        return Plan((3.5 if passes else 0.8) + 0.6 * fleet.random.random(), RECORDS[20 * passes], [])

    fleet = Fleet([Machine(shards // 5) for _ in range(10)], plan)
    job = fleet.submit(shards=shards, redundancy="replicate:2", rollouts_per_shard=1)
    assert fleet.run() and job.closed_at
    error = statistics.fmean(report.values[0] for report in job.reports.values()) - rate
    assert abs(error) < 3 * (rate * (1 - rate) / shards) ** 0.5


@pytest.mark.parametrize("score", [record, lambda shard: RECORDS[20 * (shard % 2)]])
def test_a_job_whose_rollouts_follow_their_seeds_does_not_wait_for_slow_first_attempts(score):
    def plan(worker, _job, shard):
        return Plan(1 + fleet.random.random() / 4 if worker % 100 else 30, score(shard))

    fleet = Fleet([Machine() for _ in range(400)], plan)
    job = fleet.submit(shards=200, redundancy="replicate:2")
    assert fleet.run(until=3) and job.closed_at


def test_an_outage_longer_than_the_deadline_does_not_end_the_waits():
    def plan(*_):
        passes = fleet.random.random() < 0.5
        return Plan(1.2 if passes else 0.4, RECORDS[20 * passes], [])

    fleet = Fleet([Machine(5, joins_at=60) for _ in range(10)], plan)
    job = fleet.submit(shards=500, deadline_s=50, redundancy="replicate:2", rollouts_per_shard=1)
    job.outage_s = 60
    assert fleet.run() and job.closed_at
    assert abs(statistics.fmean(report.values[0] for report in job.reports.values()) - 0.5) < 0.07


def test_a_later_metric_that_ignores_its_seed_does_not_favour_the_quicker_copy():
    def plan(_worker, _job, shard):
        tokens = fleet.random.uniform(100, 300)
        return Plan(tokens / 100, replace(record(shard), others={"tokens": (tokens, None, 20)}), [])

    fleet = Fleet([Machine(4) for _ in range(6)], plan)
    job = fleet.submit(shards=1000, redundancy="replicate:2", metrics={"pass": Metric(), "tokens": Metric()})
    assert fleet.run() and job.closed_at
    assert abs(statistics.fmean(each.values[3] for each in job.reports.values()) - 200) < 3 * 58 / 1000**0.5


@pytest.mark.parametrize(("times", "ends"), [(12, []), (50, None)])
def test_an_outcome_that_takes_far_longer_counts_once_one_has_been_seen(times, ends):
    def plan(*_):
        passes = fleet.random.random() < 0.2
        return Plan(times if passes else 1, RECORDS[20 * passes], ends)

    fleet = Fleet([Machine() for _ in range(20)], plan)
    job = fleet.submit(shards=1000, redundancy="replicate:2")
    assert fleet.run() and job.closed_at and not fleet.convictions
    error = statistics.fmean(report.values[0] for report in job.reports.values()) - 0.2
    assert abs(error) < 3 * 0.4 / 1000**0.5


@pytest.mark.parametrize("score", [record, lambda _: RECORDS[0], None])
def test_slow_workers_do_not_hold_a_job_in_which_many_shards_lag(score):
    def plan(worker, _job, shard):
        length_s = 12 if fleet.random.random() < 0.1 else 1
        return Plan(
            length_s if worker >= 3 else 200, score(shard) if score else fleet.random.choice(RECORDS), []
        )

    fleet = Fleet([Machine(4) for _ in range(100)], plan)
    job = fleet.submit(shards=400, rollouts_per_shard=1)
    assert fleet.run(until=30) and job.closed_at


@pytest.mark.parametrize("hangs", [3, 30])
def test_backups_do_not_wait_for_hung_first_attempts(hangs):
    fleet = Fleet(
        [Machine(4) for _ in range(25)],
        lambda _, __, shard: Plan(math.inf if shard < hangs and fleet.now < 1 else 1, record(shard), []),
    )
    job = fleet.submit(shards=100, rollouts_per_shard=1)
    assert fleet.run(until=5) and job.closed_at


@pytest.mark.parametrize("policy", ["hedge", "parity:2+1"])
@pytest.mark.parametrize("follows_seeds", [True, False])
def test_a_worker_that_turns_slow_does_not_hold_a_job_of_unequal_shards(policy, follows_seeds):
    def plan(worker, _job, shard):
        length_s = min(Random(shard).lognormvariate(0, 1), 6) * (20 if not worker and fleet.now > 2 else 1)
        return Plan(length_s, record(shard) if follows_seeds else fleet.random.choice(RECORDS))

    for seed in range(5):
        fleet = Fleet([Machine(4) for _ in range(14)], plan, seed)
        job = fleet.submit(shards=250, redundancy=policy)
        assert fleet.run(until=18) and job.closed_at


@pytest.mark.parametrize("policy", ["hedge", "replicate:2"])
@pytest.mark.parametrize("rollouts", [1, 20])
def test_no_second_try_on_the_only_worker_replaces_a_slow_outcome(policy, rollouts):
    def plan(_worker, _job, shard):
        passes = shard % 3 or fleet.now > 1
        return Plan(2) if passes else Plan(36, RECORDS[0], [])

    fleet = Fleet([Machine(40)], plan)
    job = fleet.submit(shards=40, deadline_s=100, redundancy=policy, rollouts_per_shard=rollouts)
    assert fleet.run(until=38) and job.closed_at
    assert not any(report.attempt for report in job.reports.values())


@pytest.mark.parametrize("copies", [2, 3])
def test_a_new_scheduler_hears_of_first_attempts_before_it_counts_their_copies(copies):
    def plan(*_):
        passes = fleet.random.random() < 0.5
        return Plan((4 if passes else 10) + fleet.random.random(), RECORDS[20 * passes], [])

    fleet = Fleet([Machine(8 * copies) for _ in range(12)], plan)
    job = fleet.submit(shards=64, redundancy=f"replicate:{copies}", rollouts_per_shard=1)
    fleet.at(6, fleet.move_scheduler)
    assert fleet.run(until=30) and job.closed_at
    assert not any(report.attempt for report in job.reports.values())


def test_a_new_scheduler_waits_one_lease_for_a_first_attempt_that_died_with_the_old():
    machines = [Machine(8, dies_at=4), *(Machine(8) for _ in range(3))]
    fleet = Fleet(machines, lambda worker, *_: Plan(2 if worker else 9, RECORDS[0], []))
    job = fleet.submit(shards=12, redundancy="replicate:2")
    fleet.at(4, fleet.move_scheduler)
    assert fleet.run(until=11) and job.closed_at > 4


def test_a_copy_that_is_dealt_at_the_instant_of_its_rivals_failure_is_the_same_try():
    _, _, troubles = check_fleet(387)
    assert not troubles


@pytest.mark.parametrize("slow_s", [120, math.inf])
@pytest.mark.parametrize("slow_slots", [8, 32])
def test_records_that_wait_for_a_slow_machine_do_not_idle_the_sound_one(slow_slots, slow_s):
    def plan(worker, _job, shard):
        return Plan(slow_s if worker else 0.3, record(shard))

    fleet = Fleet([Machine(4), Machine(slow_slots)], plan)
    job = fleet.submit(shards=120, redundancy="replicate:2")
    assert fleet.run(until=30) and job.closed_at


def test_a_held_up_workers_copy_does_not_replace_a_slower_machines_outcome_at_once():
    def mean(seed):
        def plan(worker, *_):
            passes = draw() < 0.8
            return Plan(
                (0.1 if passes else 1.2) * (4 if worker else 1) * (0.9 + draw() / 5), RECORDS[20 * passes], []
            )

        draw, fleet = Random(seed).random, Fleet([Machine(8), Machine(16)], plan, seed)
        job = fleet.submit(shards=300, redundancy="replicate:2", rollouts_per_shard=1)
        assert fleet.run() and job.closed_at
        return statistics.fmean(each.values[0] for each in job.reports.values())

    assert statistics.fmean(map(mean, range(30))) < 0.832
