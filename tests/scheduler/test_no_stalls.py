"""No job stalls while a sound worker is idle and a shard could run."""

import math
from random import Random

import pytest

from clippool.model.stop import Goal
from clippool.scheduler.messages import LEASE_S
from clippool.wire.work import News, Tell, WorkerInfo
from tests.scheduler.fleet import Fleet, Machine, OneJob, Plan
from tests.scheduler.waves import RECORDS

DEADLINE_S = 100_000  # so that no wait for a part of it can pass for progress


def record(shard):
    return RECORDS[Random(shard).randint(5, 15)]


def crash_loop(fleet, name, slots=1, dies_on=lambda shard: True):
    """A worker that is restarted 2 s after each death. It finishes a shard that does not kill it in 1 s."""
    for run in range(10**9):
        info, shards = WorkerInfo(name, "t", name, slots, run_id=str(run)), []
        while not any(dies_on(one.shard) for one in shards):
            news = [
                News(one.job, one.shard, one.attempt, one.ticket, "finished", 20, 1, record(one.shard))
                for one in shards
            ]
            orders = fleet.scheduler.tell(Tell(info, news, wants=slots), fleet.now)
            shards = [order.start for order in orders if order.start]
            yield 1
        yield 2


def time_to_finish(seed):
    """Returns when the jobs that can finish had, and a generous time for one sound worker to do them."""
    draw = Random(seed)
    kinds = ["sound"] * draw.choice([1, 1, 2, 3, 6])
    kinds += draw.choices(
        ["slow", "instant", "hung", "failing", "crashing"], k=draw.randint(0, len(kinds) - 1)
    )
    if len(kinds) == 1 and draw.random() < 0.5:
        kinds.append(draw.choice(["slow", "hung", "failing", "crashing"]))
    shard_s, bad_share = draw.choice([0.03, 0.3, 2]), draw.choice([0, 0, 0.03, 0.2])
    failure_s = draw.choice([0.01, 3 * shard_s])
    steady = [kind for kind in kinds if kind != "crashing"]

    def is_bad(shard):
        return shard % 100 * 37 % 100 < 100 * bad_share

    def plan(worker, job, shard):
        kind = steady[worker]
        if kind == "hung":
            return Plan(math.inf)
        if kind == "failing" or job.spec.params or is_bad(shard):
            return Plan(failure_s, None)
        return Plan(shard_s * {"sound": 1, "slow": 5, "instant": 0}[kind], record(shard))

    fleet = Fleet([Machine(draw.choice([1, 1, 2, 4])) for _ in steady], plan, seed)
    for number in range(kinds.count("crashing")):
        fleet.spawn(crash_loop(fleet, str(100 + number), draw.choice([1, 2])))
    if draw.random() < 0.3:
        fleet.submit(params={"typo": True}, deadline_s=DEADLINE_S)
    jobs = [
        fleet.submit(
            at=draw.uniform(0, 5),
            shards=draw.choice([100, 200]),
            redundancy=draw.choice(["none", "hedge", "hedge", "replicate:2"]),
            min_coverage=1 - bad_share,
            stop=Goal(half_width=1e-6) if draw.random() < 0.3 else None,
            value_range=(0, 1),
            deadline_s=DEADLINE_S,
        )
        for _ in range(draw.randint(1, 2))
    ]
    limit_s = 600 + sum(job.spec.shards for job in jobs) * (12 * shard_s + 10 * bad_share * (failure_s + 1))
    while fleet.now < limit_s and any(job.closed_at is None for job in jobs):
        fleet.run(until=fleet.now + 10)
    return max(job.closed_at or math.inf for job in jobs), limit_s


@pytest.mark.slow
@pytest.mark.parametrize("seeds", [range(20), range(20, 40), range(40, 60), (105, 224, 227, 490, 801)])
def test_every_job_that_can_finish_does(seeds):
    times = {seed: time_to_finish(seed) for seed in seeds}
    assert {seed: pair for seed, pair in times.items() if pair[0] > pair[1]} == {}


def test_a_run_of_bad_shards_does_not_starve_the_rest():
    fleet = Fleet([Machine()], lambda _, __, shard: Plan(0.01, None) if is_bad(shard) else Plan(0.1))
    job = fleet.submit(min_coverage=0.9)

    def is_bad(shard):
        return shard in list(dict.fromkeys(shard for _, shard, _ in fleet.given))[10:20]

    assert fleet.run(until=300) and (len(job.reports), bool(job.closed_at)) == (90, True)


@pytest.mark.slow
def test_slow_failures_do_not_hold_a_look():
    def plan(worker, job, shard):
        return Plan(0.05, record(shard)) if shard % 20 else Plan(2, None)

    fleet = Fleet([Machine(4) for _ in range(4)], plan)
    job = fleet.submit(shards=400, min_coverage=0.9, stop=Goal(half_width=1e-6), value_range=(0, 1))
    assert fleet.run(until=300) and (len(job.reports), bool(job.closed_at)) == (380, True)


def test_a_job_whose_shards_all_fail_holds_no_other():
    fleet = Fleet(
        [Machine() for _ in range(3)], lambda _, job, shard: Plan(0.1, job.spec.params and record(shard))
    )
    fleet.submit()
    job = fleet.submit(params=1)
    assert fleet.run(until=60) and job.closed_at


def test_a_quick_worker_does_not_wait_long_for_the_only_other():
    fleet = Fleet(
        [Machine(), Machine()], lambda worker, _, shard: Plan(math.inf if worker else 0.03, record(shard))
    )
    job = fleet.submit(shards=50, deadline_s=7200)
    assert fleet.run(until=90) and (len(job.reports), job.unvouched) == (50, {"0"})


def test_one_machine_in_a_crash_loop_uses_up_no_shard():
    fleet = Fleet([Machine() for _ in range(3)], lambda *_: Plan(20 * LEASE_S))
    fleet.spawn(crash_loop(fleet, "9"))
    job = fleet.submit(shards=4)
    assert fleet.run(until=300) and len(job.reports) == 4


def test_a_shard_that_kills_its_worker_takes_no_other_along():
    fleet = Fleet([], None)
    fleet.spawn(crash_loop(fleet, "9", 4, lambda shard: shard == 0))
    job = fleet.submit(shards=4, min_coverage=0.75, redundancy="none")
    assert fleet.run(until=100) and (sorted(job.reports), bool(job.closed_at)) == ([1, 2, 3], True)


@pytest.mark.parametrize(("instant", "workers"), [(2, 3), (3, 5), (4, 5)])
def test_instant_workers_that_are_the_majority_are_named(instant, workers):
    fleet = OneJob(workers, lambda worker, *_: 0.05 * (worker >= instant)).run()
    assert fleet.job.unvouched and fleet.job.unvouched <= set(map(str, range(instant)))


def test_a_fleet_that_is_quick_throughout_is_not():
    assert not OneJob(5, lambda worker, *_: 0.0001 * (1 + worker)).run().job.unvouched


def test_a_repeated_request_for_work_gets_the_first_ones_answer():
    fleet = Fleet([Machine(is_elsewhere=True)], None)
    info, scheduler = WorkerInfo("7", "t", "z", 100, run_id="r"), fleet.scheduler
    assert [scheduler.park(copy, info, fleet.now, 1) for copy in "ab"] == [None, None]
    match, scheduler.match = scheduler.match, lambda now: ()
    fleet.submit(shards=1000)
    fleet.run(until=0.5)
    first, second = (given for _, given in match(fleet.now))
    assert first == second == scheduler.park("c", info, fleet.now, 1) is not None
    answers = [
        scheduler.tell(Tell(info, wants=2, number=number), fleet.now) for number in (2, 2, *range(3, 40))
    ]
    assert answers[0] == answers[1] != answers[2] and len(answers[0]) == 2
    assert scheduler.tell(Tell(info, wants=2, number=2), fleet.now) == []
