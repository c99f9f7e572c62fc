"""Is the shard failing, the worker, or everything?"""

import math
from random import Random

import pytest

from clippool.model.job import Failure
from clippool.scheduler.jobs.outbox import JobOutbox
from clippool.wire.work import Tell
from tests.scheduler.fleet import Fleet, Machine, OneJob, Plan
from tests.scheduler.test_policies import POLICIES


@pytest.mark.slow
@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("workers", [1, 2, 8])
@pytest.mark.parametrize(("length_s", "error"), [(None, "boom"), (math.inf, "hung")])
def test_a_shard_that_raises_or_hangs_costs_few_attempts_and_ends_the_map(policy, workers, length_s, error):
    def rollout_s(worker, shard, step):
        return length_s if (shard, step) == (7, 3) else 0.01

    fleet = OneJob(workers, rollout_s, shards=20, deadline_s=500, redundancy=policy).run(until=500)
    assert fleet.job.map_ended
    assert set(fleet.won) == set(range(20)) - {7}
    assert 3 <= fleet.tries[7] <= 7
    assert error in fleet.job.failures[7].error


@pytest.mark.slow
@pytest.mark.parametrize("policy", POLICIES)
def test_assignments_that_are_lost_on_their_way_do_not_count_against_their_shards(policy):
    fleet = OneJob(2, shards=4, redundancy=policy, joins_at={0: 100, 1: 100})

    def ask_and_hear_nothing():
        while fleet.now < 100:
            for info in fleet.infos:
                fleet.scheduler.tell(Tell(info, wants=1), fleet.now)
            yield 0.5
        yield math.inf

    fleet.spawn(ask_and_hear_nothing())
    fleet.run(until=200)
    assert (len(fleet.won), fleet.job.failures) == (4, {})


def test_a_burst_of_failures_keeps_every_reason_up_to_a_megabyte():
    for error, kept in [("boom", range(5000, 5001)), ("\N{SNOWMAN}" * 1000, range(330, 350))]:
        outbox = JobOutbox()
        for shard in [*range(5000), *range(5000)]:
            outbox.note_failure(Failure(shard, error, "w", 0))
        assert len(outbox.next_step(0).failures) in kept


@pytest.mark.slow
@pytest.mark.parametrize("max_attempts", [1, 2, 6])
def test_a_bad_shard_gets_max_attempts(max_attempts):
    fleet = OneJob(4, lambda _, shard, __: None if shard == 7 else 0.01, max_attempts=max_attempts).run(100)
    assert (fleet.tries[7], fleet.job.map_ended) == (max_attempts, True)


@pytest.mark.parametrize("max_attempts", [1, 3])
@pytest.mark.parametrize(("workers", "broken"), [(2, 1), (10, 1), (10, 4)])
@pytest.mark.slow
def test_workers_that_always_fail_cost_no_shard(workers, broken, max_attempts):
    fleet = OneJob(workers, lambda worker, *_: None if worker < broken else 0.01, max_attempts=max_attempts)
    assert len(fleet.run(until=120).won) == 100
    assert fleet.standing("failing") == list(range(broken))
    assert len(fleet.given) < 100 + 15 * broken


@pytest.mark.parametrize("workers", [2, 10])
@pytest.mark.slow
def test_a_worker_that_always_hangs_costs_no_shard(workers):
    assert (
        len(OneJob(workers, lambda worker, *_: math.inf if worker == 0 else 0.01).run(until=120).won) == 100
    )


@pytest.mark.slow
@pytest.mark.parametrize("max_attempts", [1, 3])
@pytest.mark.parametrize(("workers", "shards"), [(3, 20), (8, 300), (100, 100), (100, 1000)])
@pytest.mark.parametrize("fails_after_s", [0, 3])
@pytest.mark.parametrize("outage", [(0, 5), (1, 6), (1, 600)])
def test_an_outage_costs_no_shard_and_ends_soon_after_its_cause(
    outage, fails_after_s, workers, shards, max_attempts
):
    def plan(*_):
        return Plan(fails_after_s, None) if outage[0] <= fleet.now < outage[1] else Plan(0.2)

    fleet = Fleet([Machine() for _ in range(workers)], plan)
    job = fleet.submit(shards=shards, max_attempts=max_attempts)
    fleet.run()
    assert job.closed_at and not job.map_ended
    assert job.closed_at < outage[1] + min(outage[1], 130) + 15
    assert len(fleet.given) < shards + 30 * workers


def test_a_job_of_one_shard_outlasts_a_short_fault():
    fleet = OneJob(3, lambda *_: None if fleet.now < 5 else 0.01, shards=1)
    assert len(fleet.run().won) == 1


def test_bad_shards_that_fail_last_do_not_pass_for_an_outage_for_long():
    fleet = Fleet(
        [Machine() for _ in range(20)], lambda _, __, shard: Plan(9, None) if shard < 10 else Plan(0.1)
    )
    job = fleet.submit(min_coverage=0.9)
    assert fleet.run().now < 90 and len(job.reports) == 90


@pytest.mark.slow
@pytest.mark.parametrize("workers", [2, 3])
def test_a_few_workers_get_through_the_retries_of_several_bad_shards_quickly(workers):
    def ends_at(seed):
        lengths_s = Random(seed).choices([0.01, 0.05, 0.3], k=20)
        plans = [Plan(s, None) if 1 <= shard <= 5 else Plan(s) for shard, s in enumerate(lengths_s)]
        fleet = Fleet([Machine() for _ in range(workers)], lambda _, __, shard: plans[shard], seed)
        fleet.submit(shards=20, min_coverage=0.75, deadline_s=600, seed=seed)
        return fleet.run(600).now

    assert max(map(ends_at, range(100))) < 60


@pytest.mark.slow
def test_a_job_that_always_fails_takes_little_from_the_others():
    fleet = Fleet(
        [Machine() for _ in range(10)], lambda _, job, __: Plan(0.01, None) if job is bad else Plan(1)
    )
    bad, good = fleet.submit(shards=1000), fleet.submit(shards=500)
    fleet.run(until=100)
    assert good.closed_at < 53 and "boom" in next(iter(bad.failures.values())).error


def test_retry_later_waits_as_asked_and_costs_no_attempt():
    times = []

    def plan(_worker, _job, shard):
        times.extend([fleet.now] * (shard == 3))
        return Plan(0.01, None, retry_s=30) if shard == 3 and len(times) < 6 else Plan(0.1)

    fleet = Fleet([Machine(), Machine()], plan)
    job = fleet.submit(shards=10, max_attempts=1)
    fleet.run()
    assert len(job.reports) == 10
    assert [round(time - times[0], -1) for time in times] == [0, 30, 60, 90, 120, 150]


@pytest.mark.parametrize("copies", [2, 3, 4])
def test_copies_that_fail_one_after_another_in_a_fault_of_three_seconds_do_not_use_up_a_shard(copies):
    fleet = Fleet(
        [Machine() for _ in range(4)], lambda worker, *_: Plan(worker / 5, None) if fleet.now < 3 else Plan(1)
    )
    job = fleet.submit(shards=1, redundancy=f"replicate:{copies}")
    assert fleet.run(until=10) and job.closed_at
