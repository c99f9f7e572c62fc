"""A hang is stopped while the job can still finish, and a sound long shard loses little."""

import math
from itertools import chain, repeat
from random import Random

import pytest

from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.test_no_stalls import record


def fleet_of(machines, *lengths_s):
    """The attempts take these times in turn, and all later ones the last."""
    lengths = chain(lengths_s, repeat(lengths_s[-1]))
    return Fleet(machines, lambda _, __, shard: Plan(length_s := next(lengths), record(shard), [length_s]))


def stops(job):
    return [each for each in job.failures.values() if each.error.startswith("hung")]


def test_a_hang_among_long_shards_is_stopped_in_time_with_no_redundancy():
    lengths_s = iter([*[250] * 5, math.inf, *[250] * 99])
    fleet = Fleet([Machine() for _ in range(4)], lambda *_: Plan(next(lengths_s)))
    job = fleet.submit(shards=8, deadline_s=3600, redundancy="none")
    assert len(fleet.run(until=3500) and job.reports) == 8


@pytest.mark.parametrize("policy", ["none", "hedge", "replicate:2"])
@pytest.mark.parametrize(
    ("slots", "shards", "shard_s"), [(1, 8, 250), (2, 2, 700), (3, 6, 500), (2, 12, 300)]
)
def test_also_on_one_worker_and_with_shards_waiting(policy, slots, shards, shard_s):
    def plan(_worker, _job, shard):
        is_first = [each for _, each, _ in fleet.given].count(shard) == 1
        hangs = is_first and shard == list(dict.fromkeys(each for _, each, _ in fleet.given))[1:2].pop()
        return Plan(math.inf if hangs else shard_s, ends=[])

    fleet = Fleet(
        [Machine(slots)], lambda *given: plan(*given) if fleet.given[1:] else Plan(shard_s, ends=[])
    )
    job = fleet.submit(shards=shards, deadline_s=3600, redundancy=policy, rollouts_per_shard=1)
    assert len(fleet.run(until=3600) and job.reports) == shards


@pytest.mark.parametrize("long_s", [700, 1500, 2600])
def test_a_sound_shard_far_longer_than_the_rest_is_not_stopped(long_s):
    fleet = Fleet([Machine() for _ in range(8)], lambda _, __, shard: Plan(250 if shard else long_s, ends=[]))
    job = fleet.submit(shards=8, deadline_s=3600, redundancy="none")
    assert (len(fleet.run(until=3600) and job.reports), stops(job)) == (8, [])


def test_a_new_scheduler_does_not_take_typical_shards_for_hung():
    fleet = fleet_of([Machine() for _ in range(3)], 1500)
    job = fleet.submit(shards=6, deadline_s=3600, redundancy="none")
    fleet.at(1800, fleet.move_scheduler)
    assert (len(fleet.run(until=3600) and job.reports), job.failures) == (6, {})


def test_reports_that_were_taken_over_say_nothing_of_how_long_a_shard_takes():
    fleet = fleet_of([Machine() for _ in range(3)], 1, 1, 1, 1500)
    first = fleet.submit(shards=3)
    fleet.run()
    job = fleet.submit(at=fleet.now, shards=6, deadline_s=3600, redundancy="none")
    job.reports, job.taken_over = dict(first.reports), 3
    assert (len(fleet.run(until=3600) and job.reports), job.failures) == (6, {})


def test_a_fleet_whose_first_shards_all_hang_recovers():
    fleet = Fleet([Machine(), Machine()], lambda *_: Plan(math.inf if len(fleet.given) <= 2 else 0.03))
    job = fleet.submit(shards=50, deadline_s=600)
    assert fleet.run(until=600) and job.closed_at


@pytest.mark.parametrize("policy", ["none", "hedge", "replicate:2"])
@pytest.mark.parametrize("max_attempts", [1, 3])
@pytest.mark.parametrize(
    ("workers", "slots", "shards"), [(1, 1, 1), (1, 4, 4), (2, 1, 50), (10, 2, 20), (10, 2, 60)]
)
def test_it_does_so_soon_and_loses_no_shard(policy, max_attempts, workers, slots, shards):
    def plan(_worker, _job, shard):
        return Plan(math.inf if fleet.now < 5 else 1, record(shard))

    fleet = Fleet([Machine(slots) for _ in range(workers)], plan)
    job = fleet.submit(shards=shards, deadline_s=7200, redundancy=policy, max_attempts=max_attempts)
    assert len(fleet.run(until=120) and job.reports) == shards


@pytest.mark.parametrize(("hangs_until", "shard_s", "shards"), [(5, 250, 12), (100, 1, 4)])
def test_also_if_shards_are_long_or_the_cause_lasts(hangs_until, shard_s, shards):
    def plan(_worker, _job, shard):
        return Plan(math.inf if fleet.now < hangs_until else shard_s, record(shard), [])

    fleet = Fleet([Machine() for _ in range(4)], plan)
    job = fleet.submit(shards=shards, deadline_s=3600, redundancy="none")
    assert len(fleet.run(until=3600) and job.reports) == shards


@pytest.mark.parametrize("seed", range(12))
def test_a_sound_job_loses_at_most_a_twentieth_of_its_deadline_on_two_attempts(seed):
    draw = Random(seed)
    slots, waves = draw.choice([1, 2, 5]), draw.choice([1, 2, 3])
    shard_s = draw.uniform(0.3, 0.93) * 3600 / waves
    fleet = fleet_of([Machine() for _ in range(slots)], shard_s)
    job = fleet.submit(shards=slots * waves, redundancy=draw.choice(["none", "hedge"]))
    fleet.run(until=3600)
    assert job.closed_at < waves * shard_s + 3600 / 20 + 15
    assert not stops(job) and (len(fleet.given) <= slots * waves + 2 or job.spec.redundancy == "hedge")


def test_one_slow_rollout_in_a_long_shard_is_no_hang():
    def plan(_worker, _job, shard):
        ends = [0.3 * step for step in range(1, 100)] + [30 if shard else 46]
        return Plan(ends[-1], record(shard), ends)

    fleet = Fleet([Machine(6)], plan)
    job = fleet.submit(shards=6, deadline_s=80, rollouts_per_shard=100)
    assert fleet.run(until=50) and job.closed_at


def test_nor_is_a_silence_that_is_short_beside_the_attempts_own_length():
    ends = [120 * step for step in range(1, 20)] + [3500]
    fleet = Fleet([Machine(8)], lambda _, __, shard: Plan(250) if shard else Plan(3500, ends=ends))
    job = fleet.submit(shards=8, redundancy="none")
    assert fleet.run(until=3600) and job.closed_at and len(fleet.given) == 8


def test_a_shard_that_is_restarted_near_the_deadline_and_then_missing_says_why():
    fleet = Fleet([Machine(8)], lambda _, __, shard: Plan(250 if shard else math.inf))
    job = fleet.submit(shards=8, redundancy="none")
    assert fleet.run(until=3600) and job.failures[0].error.startswith("restarted: no score for")


@pytest.mark.parametrize(("load_s", "deadline_s"), [(32, 100), (900, 3600)])
def test_a_first_shard_that_loads_a_model_costs_at_most_a_twentieth_of_the_deadline(load_s, deadline_s):
    shard_s = 0.0045 * deadline_s
    fleet = Fleet([Machine()], lambda *_: Plan(shard_s + load_s * (not fleet.finished[0]), ends=[]))
    job = fleet.submit(deadline_s=deadline_s)
    assert fleet.run(until=load_s + 100 * shard_s + deadline_s / 20 + 10) and job.closed_at


def test_a_short_shard_that_starts_late_does_not_get_the_long_ones_restarted():
    def plan(_worker, _job, shard):
        return Plan(70 if shard in [each for _, each, _ in fleet.given[:6]] else 4, ends=[])

    fleet = Fleet([Machine(2), Machine(2), Machine(2), Machine(joins_at=50)], plan)
    job = fleet.submit(shards=7, deadline_s=200)
    assert fleet.run(until=90) and job.closed_at


@pytest.mark.parametrize(
    ("policy", "workers", "lengths_s"),
    [
        ("hedge", 2, [3400, *[250] * 41]),  # a backup would mend a hang
        ("none", 1, [3500, 250, 1300, *[250] * 5]),  # its shards are known to be uneven
    ],
)
def test_a_long_shard_runs_on_unless_only_a_restart_could_mend_an_evident_hang(policy, workers, lengths_s):
    def plan(_worker, _job, shard):
        dealt = list(dict.fromkeys(each for _, each, _ in fleet.given))
        return Plan(lengths_s[dealt.index(shard)], ends=None if shard != dealt[0] else [1])

    fleet = Fleet([Machine(2) for _ in range(workers)], plan)
    job = fleet.submit(shards=len(lengths_s), redundancy=policy)
    assert fleet.run(until=3600) and job.closed_at


def test_a_redo_does_not_wait_for_an_attempt_that_was_given_up():
    fleet = Fleet([Machine(8)], lambda _, __, shard: Plan(1 if shard or fleet.now > 200 else math.inf))
    job = fleet.submit(shards=8, deadline_s=400)
    fleet.at(200, lambda: (job.redo([0]), fleet.announce(job)))
    assert fleet.run(until=205) and job.closed_at


def test_one_machine_that_hangs_in_all_its_slots_is_not_waited_for():
    fleet = Fleet(
        [Machine(32) for _ in range(4)], lambda worker, *_: Plan(1 if worker or fleet.now < 1 else math.inf)
    )
    job = fleet.submit(shards=400, redundancy="none")
    assert fleet.run(until=120) and job.closed_at


@pytest.mark.parametrize("policy", ["none", "hedge", "replicate:2"])
@pytest.mark.parametrize("workers", [1, 8])
def test_a_burst_of_hangs_in_every_slot_costs_one_limit(policy, workers):
    def plan(_worker, _job, shard):
        return Plan(math.inf if 3 < fleet.now < 6 else 1, record(shard), [])

    fleet = Fleet([Machine(32 // workers) for _ in range(workers)], plan)
    job = fleet.submit(shards=200, redundancy=policy, rollouts_per_shard=1)
    assert fleet.run(until=60) and job.closed_at


@pytest.mark.parametrize("workers", [1, 2])
def test_attempts_that_were_given_up_leave_their_slots_free_for_other_tasks(workers):
    fleet = Fleet(
        [Machine() for _ in range(workers)], lambda _, __, shard: Plan(math.inf if shard < workers else 0.2)
    )
    job = fleet.submit(shards=40, deadline_s=400)
    scheduler = fleet.run(until=300).scheduler
    shards = scheduler.jobs[job.id].shards
    assert shards.spent and len(scheduler.parked) == workers - len(shards.attempts)
