"""Dealing for jobs with a goal, and what jobs are charged, in virtual time."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from clippool.model.fleet import Verdict
from clippool.model.note import Note
from clippool.model.provenance import Provenance
from clippool.model.stop import Goal
from clippool.scheduler.jobs.outbox import JobOutbox, Save, ShardReport
from clippool.stopping import order_of
from clippool.wire.work import Record
from tests.scheduler.fleet import Fleet, Machine, OneJob, Plan
from tests.scheduler.test_no_stalls import record

GOAL = {"shards": 1000, "value_range": (0, 1), "stop": Goal(0.1)}


def plan_with_liar(liar_s):
    def plan(worker, job, shard):
        return Plan(liar_s if worker == 0 else 1.0, Record(0.4 + shard % 5 / 20, 100.0, 20))

    return plan


def test_workers_that_a_look_leaves_idle_go_to_the_next_job():
    fleet = Fleet([Machine() for _ in range(300)], plan_with_liar(1.0))
    first, second = fleet.submit(**GOAL), fleet.submit(shards=200)
    fleet.run(until=0.9)
    assert Counter(job for job, _, _ in fleet.given) == {first.id: 100, second.id: 200}
    assert set(fleet.run(until=10) and first.reports) == set(order_of(first.spec)[:100])


@pytest.mark.parametrize("liar_s", [0.001, 0.2])
def test_a_quick_worker_gets_only_its_share_of_a_look(liar_s):
    fleet = Fleet([Machine() for _ in range(20)], plan_with_liar(liar_s))
    job = fleet.submit(**GOAL)
    fleet.run(until=30)
    assert (len(job.reports), job.wins[0]) == (100, 5)


def test_a_look_is_not_held_up_by_workers_that_take_nothing():
    machines = [Machine(is_elsewhere=number >= 12) for number in range(20)]
    fleet = Fleet(machines, plan_with_liar(1.0))
    job = fleet.submit(**GOAL)
    assert len(fleet.run(until=30) and job.reports) == 100


def test_a_banned_workers_shards_are_run_again_and_a_new_scheduler_deals_no_further():
    fleet = Fleet([Machine() for _ in range(20)], plan_with_liar(1.0))
    job = fleet.submit(**GOAL)
    fleet.run(until=10)
    fleet.verdicts["0"] = Verdict(worker="0", kind="banned", reason="")
    fleet.move_scheduler()
    fleet.run(until=30)
    assert set(job.reports) == set(order_of(job.spec)[:100])
    assert (job.wins[0], len(fleet.given)) == (0, 105)


@pytest.mark.parametrize("redundancy", ["none", "hedge", "replicate:2"])
@pytest.mark.slow
def test_the_count_of_rollouts_is_what_the_workers_ran(redundancy):
    fleet = OneJob(20, lambda worker, shard, step: 1.0 if worker == 0 else 0.1, redundancy=redundancy)
    counted = fleet.run().job.rollouts_run
    assert counted == pytest.approx(fleet.rollouts, rel=0.02)
    assert counted > 2000 or redundancy == "none"


def test_the_count_goes_with_a_save_that_may_close_the_job_and_again_if_that_fails():
    outbox = JobOutbox(run_id=7)
    outbox.unsaved[0] = ShardReport(0, 0, 0, 0, (), Provenance("w"), None)
    outbox.rollouts, outbox.may_close, outbox.must_read = 1, True, False
    for now in 0, 1:
        step = outbox.next_step(now)
        assert step == Save([outbox.unsaved[0]], Note(rollouts_run={7: 1}))
        outbox.failed(step, now)


def test_a_shard_that_restarts_each_worker_before_its_first_word_is_given_up():
    class Restarting(OneJob):
        def _attempt(self, worker, given):
            if given.shard != 7:
                return (yield from super()._attempt(worker, given))
            self.given.append((given.job, 7, worker))
            self.infos[worker] = replace(self.infos[worker], run_id=str(self.now))
            yield 1.0

    fleet = Restarting(5, min_coverage=0.9, redundancy="none")
    assert set(fleet.run().won) == set(range(100)) - {7}
    assert fleet.job.closed_at and fleet.tries[7] == 6


def test_workers_do_not_idle_while_a_look_waits_for_one_long_shard():
    def plan(worker, job, shard):
        return Plan(15 if shard == fleet.given[0][1] else 1, record(shard))

    fleet = Fleet([Machine(4) for _ in range(10)], plan)
    job = fleet.submit(shards=400, stop=Goal(half_width=0.1), value_range=(0, 1))
    assert len(fleet.run(until=14) and job.reports) == 399


def test_dealing_past_it_ends_at_the_first_look_that_can_do_without_it():
    def plan(worker, job, shard):
        return Plan(500 if shard == fleet.given[0][1] else 1, record(shard))

    fleet = Fleet([Machine(4) for _ in range(10)], plan)
    job = fleet.submit(shards=2000, stop=Goal(half_width=0.1), value_range=(0, 1), min_coverage=0.992)
    assert len(fleet.run(until=40) and job.reports) == 149


@pytest.mark.slow
def test_shards_of_unlike_length_do_not_make_a_job_deal_past_its_look():
    def plan(worker, job, shard):
        return Plan(10 * Random(shard).lognormvariate(0, 0.7), record(shard))

    fleet = Fleet([Machine(4) for _ in range(30)], plan)
    job = fleet.submit(shards=2000, stop=Goal(half_width=0.2), value_range=(0, 1), redundancy="none")
    assert len(fleet.run(until=100) and job.reports) == 100


@pytest.mark.parametrize(("close", "dealt"), [("team", 150), ("hold", 100)])
@pytest.mark.slow
def test_a_job_goes_on_if_its_replicas_do_not_find_its_goal_met(close, dealt):
    """As when they run another release. These replicas never stop a job."""
    fleet = Fleet([Machine() for _ in range(20)], plan_with_liar(1.0))
    job = fleet.submit(**GOAL, close=close)
    assert len(fleet.run(until=100) and job.reports) == dealt
