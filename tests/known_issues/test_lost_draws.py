"""Known issues of the scheduler under faults."""

import math
from functools import partial
from statistics import mean

import pytest

from clippool.model.censoring import has_age
from clippool.model.provenance import unpack_scores
from tests.scheduler.agents import AgentFleet, losses_of, result_of
from tests.scheduler.spread import SpreadFleet
from tests.scheduler.test_crossed_faults import run_on_uncleared
from tests.scheduler.test_first_draws import coin, except_first, redo_worker
from tests.scheduler.test_resumed_ages import resumed
from tests.scheduler.test_slow_host import LATE, beside

pytestmark = pytest.mark.slow


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a request for work is answered only once every host that it was granted to has answered")
def test_one_slow_host_does_not_hold_up_the_assignments_of_other_jobs():
    slow, usual = (beside(lag_s, LATE["all"], shards=80, rollouts_per_shard=1)[1] for lag_s in (1.8, 0.01))
    assert slow.closed_at < 1.25 * usual.closed_at


@known("a host orders two copies' draws by when it cleared them, and cannot see that an order came late")
def test_a_copy_whose_order_came_late_lists_the_draw_that_began_before_its_own():
    class Late(SpreadFleet):
        def _serve(self, number, clock, message, reply):
            def held(answer):
                is_late = number == first[0] and 0.9 < self.now < 2.4
                clock.call_at(2.4 if is_late else self.now, lambda: reply(answer))

            super()._serve(number, clock, message, held)

    def draw(worker, given, rollout):
        if not given.attempt:
            first[0] = worker
        return float(given.attempt), 5 if rollout else 1 + 0.4 * given.attempt

    first = [None]
    fleet = Late([1, 1], draw)
    fleet.submit(shards=1, rollouts_per_shard=2, redundancy="replicate:2")
    ((shard, report),) = fleet.run().jobs["job0000"].reports.items()
    assert (
        report.source.lost
        or unpack_scores(report.source.scores)[1] == fleet.first_draws["job0000"][shard, 1][0]
    )


@known("a worker of 0.10 or 0.11 is believed to wait for clearance until it is seen not to")
def test_the_draws_of_an_old_worker_that_was_never_heard_to_score_are_listed(monkeypatch):
    run_on_uncleared(monkeypatch)
    fleet = SpreadFleet([1], lambda worker, *_: (float(worker), 1))
    fleet.submit(shards=1, rollouts_per_shard=5, redundancy="none")
    fleet.run(until=0.6).cut_off.add(0)
    fleet.run(until=4).kill(0)
    fleet.run().check_first_draws()


@known("draws that kill several workers between the same two heartbeats send the same messages as a wave")
def test_draws_that_kill_their_workers_at_one_moment_are_unknown():
    def draw(worker, *_):
        if worker < 3:
            fleet.at(fleet.now + 0.7, lambda: fleet.kill(worker))
        return (0.0, math.inf) if worker < 3 else (1.0, 1)

    fleet = AgentFleet([1] * 8, "rollout", draw)
    job = fleet.submit(shards=8, rollouts_per_shard=1)
    assert fleet.run() and losses_of(job) == {"crashed": 3}


@known("a whole report names only the workers of its censored draws, so a redo does not find the others")
def test_a_redone_worker_that_died_alone_keeps_no_age_in_a_whole_report():
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 10 if fleet.now < 15 else 500))
    job = fleet.submit(shards=2, rollouts_per_shard=1, redundancy="none")
    job.takes_rollouts = False
    fleet.run(until=5).kill(0, is_replaced=False)
    fleet.run(until=12).join(1)
    redo_worker(fleet.run(until=40), job, "0")
    lost = [loss for report in fleet.run().jobs[job.id].reports.values() for loss in report.source.lost]
    assert not any(map(has_age, lost)), lost


@known("a draw that is far older than all that finished may be hung, so it is given no age")
def test_a_job_that_is_resumed_before_any_slow_outcome_has_ended_does_not_lean_to_quick_ones():
    job, firsts = resumed(0, cancelled_at=3.8)
    assert abs(result_of(job).estimate - mean(score for _, score in firsts.values())) < 0.025


@known("under `none`, a stopped attempt's shard waits for its clean-up, even if its worker has died")
def test_a_redo_does_not_wait_for_a_dead_worker_to_clean_up():
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 3))
    job = fleet.submit(shards=1, rollouts_per_shard=1, redundancy="none")
    fleet.run(until=1).kill(0)
    fleet.run(until=2.5)
    job.redo([0])
    fleet.announce(job)
    assert fleet.run() and job.closed_at < 20


@known("before any draw has ended, deaths that are a moment apart look like draws that kill their workers")
def test_a_wave_over_two_seconds_in_a_jobs_first_draws_is_preemption():
    fleet = AgentFleet([1] * 8, "rollout", lambda *_: (1.0, 600))
    job = fleet.submit(shards=8, rollouts_per_shard=1, deadline_s=86_400)
    for worker in range(5):
        fleet.at(120 + 0.6 * worker, partial(fleet.kill, worker))
    assert fleet.run() and losses_of(job) == {"preempted": 5}


@known("a slot whose hung draw is stopped is never asked about the further draws that it was cleared for")
def test_a_hang_on_a_living_worker_lists_only_the_hung_draw():
    fleet = AgentFleet([2] * 3, "generator", except_first([(7, 1)], (1.0, math.inf), coin(0.2, 0.3)))
    job = fleet.submit(shards=8, rollouts_per_shard=3, value_range=(0, 1), redundancy="none")
    assert fleet.run() and losses_of(job) == {"timeout": 1}
