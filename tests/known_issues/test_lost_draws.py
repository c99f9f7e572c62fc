"""Known issues of the scheduler under faults."""

import math

import pytest
from tests.scheduler import test_ages
from tests.scheduler.agents import AgentFleet, result_of
from tests.scheduler.test_charges import resumed_on_a_new_fleet
from tests.scheduler.test_late_orders import second_report
from tests.scheduler.test_slow_host import LATE, beside

pytestmark = pytest.mark.slow


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a request for work is answered only once every host that it was granted to has answered")
def test_one_slow_host_does_not_hold_up_the_assignments_of_other_owners():
    spec = {"owners": "ab", "shards": 40, "rollouts_per_shard": 1}
    slow, usual = (beside(lag_s, LATE["all"], **spec)[1] for lag_s in (1.3, 0.01))
    assert slow.closed_at < 1.25 * usual.closed_at


@known("draws that kill several workers at one moment, and never again, send the same messages as a wave")
def test_draws_that_kill_their_workers_at_one_moment_are_unknown():
    def draw(worker, *_):
        if worker < 3:
            fleet.at(fleet.now + 0.7, lambda: fleet.kill(worker))
        return (0.0, math.inf) if worker < 3 else (1.0, 1)

    fleet = AgentFleet([1] * 8, "rollout", draw)
    job = fleet.submit(shards=8, rollouts_per_shard=1)
    assert fleet.run() and result_of(job).unknown_draws == 3


@known("a host that has never heard a worker cannot tell its late assignment from its late news")
def test_a_copy_that_began_first_counts_on_a_host_that_is_new_to_the_workers():
    assert second_report((5, 5), "assignment", 0.8, first_host="4", redundancy="replicate:2").values[0] == 1


@known("the old fleet answers only for its quick outcomes, since stand-ins are charged to their own workers")
def test_identical_workers_do_not_differ_after_a_resume():
    doubts = resumed_on_a_new_fleet(lambda _: 0.5, at=3.7).doubts
    assert [doubt.cause for doubt in doubts] == ["redrawn"]


@known("until an attempt's first news is due, a host hears the same whether or not its assignment arrived")
def test_an_assignment_that_is_lost_just_before_a_wave_gets_no_age(monkeypatch):
    test_ages.be_busy(monkeypatch)
    assert max(test_ages.ages_after_losing("assignments", wave_at=4.2)) < 0.8
