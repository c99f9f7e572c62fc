"""Workers of release 0.9 give a shard as one record, which replaces any scores that it has."""

import pytest
from msgspec.structs import replace

from tests.scheduler.agents import AgentFleet, losses_of
from tests.scheduler.spread import SpreadFleet
from tests.scheduler.test_crossed_faults import run_on_uncleared
from tests.scheduler.test_paying_once import resume, saved_of


def join_old(fleet, slots):
    function, fleet.function = fleet.function, "list"
    fleet.join(slots)
    fleet.function, uplink = function, fleet.workers[-1].machine._uplinks["t"]
    uplink.info = replace(uplink.info, form="record", can_be_quiet=False)


@pytest.mark.parametrize("redundancy", ["hedge", "replicate:2"])
def test_an_old_workers_copy_does_not_replace_a_generators_first_draws(redundancy):
    fleet = AgentFleet([4], "generator", lambda worker, given, _: (1.0, 1 if worker or given.shard else 20))
    job = fleet.submit(shards=4, rollouts_per_shard=5, redundancy=redundancy)
    fleet.at(1, lambda: join_old(fleet, 4))
    assert fleet.run() and job.closed_at and not losses_of(job)


@pytest.mark.parametrize("moves", [False, True])
def test_the_draws_that_a_worker_of_0_11_began_unheard_are_listed(monkeypatch, moves):
    run_on_uncleared(monkeypatch)
    fleet = SpreadFleet([2], lambda worker, *_: (float(worker), 1))
    fleet.submit(shards=2, rollouts_per_shard=10, redundancy="none")
    fleet.run(until=2.5).cut_off.add(0)
    fleet.run(until=6).kill(0)
    if moves:
        fleet.move_scheduler()
    fleet.run().check_first_draws()


def losses_of_a_worker_that_does_not_say(cut_at):
    """It is of a release from 0.10 to 0.13. It is cut off at this time, and then dies."""
    fleet = SpreadFleet([1], lambda worker, *_: (float(worker), 1))
    uplink = fleet.run(until=-1).workers[0].machine._uplinks["t"]
    uplink.info = replace(uplink.info, keeps_reach=False)
    job = fleet.submit(shards=1, rollouts_per_shard=5, redundancy="none")
    fleet.run(until=cut_at).cut_off.add(0)
    fleet.run(until=4).kill(0)
    fleet.run().check_first_draws()
    return [loss.rollout for loss in job.reports[0].source.lost]


def test_the_draws_of_a_worker_of_0_11_that_was_never_heard_to_score_are_listed(monkeypatch):
    run_on_uncleared(monkeypatch)
    assert losses_of_a_worker_that_does_not_say(0.6) == [0, 1, 2, 3, 4]


def test_a_worker_of_0_12_that_has_waited_loses_only_what_it_was_cleared_for():
    assert losses_of_a_worker_that_does_not_say(1.6) == [1]


@pytest.mark.parametrize("stays", [True, False])
def test_an_old_worker_replaces_saved_rollouts_only_if_no_other_serves_the_job(stays):
    fleet = AgentFleet([2], "generator", lambda *_: (1.0, 1))
    old = fleet.submit(shards=6, rollouts_per_shard=2)
    fleet.run()._open_jobs += 1
    join_old(fleet, 2)
    if not stays:
        fleet.kill(0, is_replaced=False)
    job = resume(fleet.run(until=fleet.now + 10), old, rollouts_per_shard=3, top_ups=1)
    assert fleet.run(until=fleet.now + 30) and job.closed_at
    assert losses_of(job) == ({} if stays else {"retried": 6})
    assert len(saved_of(job)) == 18 * stays


@pytest.mark.parametrize("then", ["goes on", "moves", "is resumed", "is topped up"])
def test_a_record_that_replaces_a_part_of_a_shard_is_a_rerun(then):
    """The shards that a leaving worker did not complete are those of its slow outcomes."""
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 2))
    job = fleet.submit(shards=1, rollouts_per_shard=4)
    worker = fleet.run(until=3).workers[0]
    worker.feed(worker.machine.drain)
    assert 0 < len(saved_of(fleet.run(until=6) and job)) < 4
    if then == "moves":
        fleet.move_scheduler()
    elif then == "is resumed":
        job = resume(fleet, job)
    elif then == "is topped up":
        job = resume(fleet, job, rollouts_per_shard=6, top_ups=1)
    join_old(fleet, 1)
    assert fleet.run(until=60) and job.closed_at and losses_of(job)
