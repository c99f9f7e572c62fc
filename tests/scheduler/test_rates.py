"""Named limits that have a rate, and the rate that `RetryLater` teaches them."""

import math
from collections import Counter
from random import Random

import numpy as np
import pytest

from clippool.dispatch.loans import GATHER_S, UNLIMITED, Keeper, Loan
from clippool.model.causes import Cause
from clippool.scheduler import census
from clippool.scheduler.backoff import MAX_REST_S, Backoff
from clippool.scheduler.limits import Starts
from clippool.wire.fleet import Happened
from tests.scheduler.agents import Agents, coin
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import unscored
from tests.scheduler.test_limits import Limited, about

REFUSED = Run(0.01, (), Happened.HANDED_BACK, retry_s=1)
NOT_READY = REFUSED._replace(cause=Cause.PREEMPTED, retry_s=0.1)


class Service:
    """It takes `per_s` requests a second, and saves up a second's worth."""

    def __init__(self, per_s, seconds=0.5):
        self.per_s, self.seconds, self.refused = per_s, seconds, 0
        self._left, self._at = per_s, None

    def __call__(self, _worker, held):
        now = held.worker.world.now
        self._left, self._at = min(self._left + self.per_s * (now - (self._at or now)), self.per_s), now
        if self._left < 1:
            self.refused += 1
            return REFUSED
        self._left -= 1
        return self.seconds


def limited(slots, run_of, size=UNLIMITED, per_s=math.inf, **options):
    world = Limited(slots, run_of, {"x": size}, **options)
    world.rates["x"] = per_s
    return world


def start_times(world, *jobs):
    tokens = {job.token for job in jobs or world.jobs.values()}
    return np.array([one.began_at - world.began_at for one in world.starts if one.token in tokens])


def most_within(times, seconds):
    return (times.searchsorted(times + seconds - 1e-9) - np.arange(len(times))).max()


@pytest.mark.parametrize("per_s", [0.5, 20, 300])
@pytest.mark.parametrize("redundancy", ["hedge", "replicate:2"])
def test_jobs_and_their_copies_start_at_the_rate_between_them(per_s, redundancy):
    world = limited([100] * 4, about(0.5), per_s=per_s, is_checked=per_s < 100)
    for _ in range(2):
        world.submit(int(15 * per_s) + 5, limits=("x",), redundancy=redundancy)
    times = start_times(world.run_to(12))
    assert most_within(times, 1) <= 1.2 * per_s + 1
    assert 0.95 * 10 * per_s - 1 <= np.count_nonzero(times > 2) <= 1.02 * 10 * per_s + 1
    assert any(
        f"starts {per_s:g} rollouts a second" in str(world.scheduler.waiting_for(one)) for one in world.jobs
    )


@pytest.mark.parametrize(("seconds", "starts"), [(0.1, 100), (2, 20)])
def test_a_limit_keeps_to_both_its_rate_and_its_cap(seconds, starts):
    world = limited([32], lambda *_: seconds, 8, 20)
    world.submit(1000, limits=("x",))
    times = start_times(world.run_to(15))
    assert world.most_running <= 8 and np.count_nonzero(times > 10) == pytest.approx(starts, abs=5)


@pytest.mark.parametrize("lost", ["leader", "keeper", "both"])
def test_a_rate_holds_through_a_failover(lost):
    world = limited([16] * 4, about(0.5), per_s=20, is_checked=True)
    world.loss, job = 0.005, world.submit(300, limits=("x",))
    if lost != "leader":
        world.when(6, world.lose_keepers)
    if lost != "keeper":
        world.when(6, world.new_leader, 0.5)
    assert world.end() < 300 / 20 + GATHER_S + 6 and not unscored(job)
    assert most_within(start_times(world), 1) <= 20 * 1.4 + 1


def test_grants_that_wait_behind_other_rollouts_do_not_start_in_a_burst():
    """The other job's rollouts are brief, so workers hold spare grants. Then all stall for a while."""

    def run_of(_, held):
        return 12 - world.time if not world.jobs[held.token].spec.limits and 6 < world.time < 12 else 0.1

    world = limited([32] * 8, run_of, per_s=20)
    world.submit(100_000)
    job = world.submit(1000, limits=("x",))
    times = start_times(world.run_to(16), job)
    assert np.count_nonzero((times > 8) & (times < 12)) < 20, "they did not have to wait"
    assert most_within(times, 0.2) <= 20 * 0.5 and most_within(times, 1) <= 20 * 1.4 + 1
    assert np.count_nonzero((times > 1) & (times < 6)) > 0.9 * 5 * 20


def test_a_fleet_that_is_full_of_long_rollouts_slows_a_rate_but_does_not_starve_it():
    """Each grant waits for a slot, and only a second's worth may."""
    world = limited([16] * 100, about(8), per_s=20, turn_s=0.1)
    world.submit(100_000)
    job = world.run_to(12).submit(1000, limits=("x",))
    times = start_times(world.run_to(35), job)
    assert np.count_nonzero(times > 15) > 0.5 * 20 * 20 and most_within(times, 1) <= 20 * 1.4 + 1


@pytest.mark.parametrize("form", ["generator", "list"])
def test_the_rollouts_of_shard_functions_keep_to_a_rate_on_average(form):
    world = Agents([8] * 2, form, coin(0.1, 0.1), turn_s=0.05)
    world.submit(200, 10, limits=("x",))
    for _ in range(200):
        owed = world.scheduler.limit_uses(world.now)["x"].starts
        world.scheduler.allow("x", UNLIMITED, world.now + 2, world.now, 20, 2 * (owed.permits < owed.wanted))
        world.run(0.1)
    assert 0.9 * 20 * 20 <= world.rollouts <= 20 * 20 + 5 * 10


@pytest.mark.parametrize("per_s", [0.5, 30])
def test_tasks_share_a_rate_though_letters_are_lost_and_one_can_start_nothing(per_s):
    random, keeper, loan, started, held = Random(0), Keeper(0), Loan(), Counter(), 0
    for now in (step / 10 for step in range(2_000)):
        for task in "a", "b", "stalled":
            demand = loan.demand("x", task, 1, 0, 100, now)
            demand.starts = Starts(100, held * (task == "stalled"))
            if random.random() > 0.1:
                started[task] += keeper.answer(demand, UNLIMITED, now, per_s).permits
                held = started["stalled"]
    assert 0.97 * 200 * per_s <= started.total() <= 200 * per_s + 1
    assert started["a"] == pytest.approx(started["b"], rel=0.1) and held <= 1 + per_s / 4


@pytest.mark.parametrize(
    ("size", "per_s", "refused"), [(UNLIMITED, 20, 0), (64, math.inf, 130), (64, 50, 60)]
)
def test_a_service_that_takes_twenty_a_second_refuses_few_and_is_kept_busy(size, per_s, refused):
    world = limited([100] * 4, service := Service(20), size, per_s)
    jobs = [world.submit(100, limits=("x",)) for _ in range(4)]
    took_s = world.end() - start_times(world)[0]
    assert service.refused <= refused and took_s < 1.15 * (400 / 20 + 0.5)
    assert not any(job.lost or unscored(job) for job in jobs)


@pytest.mark.parametrize("first_per_s", [0, 2])
def test_a_limit_speeds_up_again_once_its_service_does(first_per_s):
    world = limited([32] * 2, service := Service(first_per_s), 64)
    world.submit(100_000, limits=("x",))
    before = world.run_to(10) and service.refused
    assert world.run_to(40) and service.refused - before <= 35
    service.per_s = 1000
    assert np.count_nonzero(start_times(world.run_to(65)) > 60) > 5 * 64 / 0.7


@pytest.mark.parametrize(("run", "share"), [(REFUSED, 0.03), (NOT_READY, 0.2)])
def test_rare_refusals_and_those_of_a_worker_that_is_not_ready_slow_no_limit(run, share):
    world = limited([32] * 2, lambda *_: run if world.random.random() < share else 0.5, per_s=100)
    world.submit(100_000, limits=("x",))
    rates = [world.run_to(until).scheduler._state.limits.per_s.min() for until in range(2, 12)]
    assert rates == [100] * 10


@pytest.mark.parametrize(("owner", "share"), [("b", 1), ("b", 0.5), ("a", 1)])
def test_the_refusals_of_ten_jobs_do_not_slow_one_that_is_served(owner, share):
    def run_of(_, held):
        return REFUSED if held.token != job.token and world.random.random() < share else 0.5

    world = limited([64] * 2, run_of, 64)
    job = world.submit(100_000, owner="a", limits=("x",))
    for _ in range(10):
        world.run_to(3).submit(10_000, owner=owner, limits=("x",))
    times = start_times(world.run_to(40), job)
    assert np.count_nonzero(times > 30) > 10 * 40


def test_an_urgent_job_that_is_refused_stops_preempting():
    world = Limited([8], lambda _, held: 6 if held.token == job.token else REFUSED._replace(retry_s=3), {})
    job = world.submit(1000)
    world.run_to(2).submit(1000, priority=5, preempts=True)
    assert world.run_to(40) and len(job.lost) <= 8


def test_an_urgent_job_preempts_again_after_a_moment_of_refusals():
    def run_of(_, held):
        return 600 if held.token == low.token else REFUSED if world.time < 3 else 1

    world = Limited([8], run_of, {})
    low = world.submit(1000)
    assert world.finish(world.run_to(2).submit(16, priority=5, preempts=True)) < 30


@pytest.mark.parametrize("retry_s", [1, 10])
def test_a_job_that_is_always_refused_does_not_starve_its_teams_next(retry_s):
    refused = REFUSED._replace(retry_s=retry_s)
    world = limited([64], lambda _, held: refused if held.token == first.token else 0.5, 64, turn_s=0.1)
    first = world.submit(1000, limits=("x",))
    job = world.run_to(10).submit(10_000, limits=("x",))
    assert len(start_times(world.run_to(70), job)) > 200


def wanted(world):
    return {one.need: one.wanted_slots for one in world.scheduler.queue("t", census.Asked()).pools}


@pytest.mark.parametrize(("size", "per_s", "slots"), [(100, math.inf, 100), (UNLIMITED, 2, 40), (0, 2, 0)])
def test_jobs_want_the_slots_that_their_limit_allows_however_small_the_pool(size, per_s, slots):
    world = limited([4], about(20), size, per_s, turn_s=0.1)
    for _ in range(3):
        world.submit(2000, limits=("x",))
    assert wanted(world.run_to(200))[""] == pytest.approx(slots, rel=0.25)


def test_the_queue_can_be_read_while_the_only_job_under_a_rate_is_set_aside():
    world = limited([4], about(20), UNLIMITED, 2, turn_s=0.1)
    paced, _ = world.submit(2, limits=("x",)), world.submit(100)
    world.run_to(5).scheduler.suspend(paced.token, world.now)
    assert wanted(world)[""] >= 4


def test_a_pool_with_no_worker_is_wanted_while_another_runs_under_the_same_limit():
    world = limited([4], about(100), 64)
    world.submit(2, limits=("x",))
    world.submit(200, limits=("x",), needs=("docker",))
    assert wanted(world.run_to(10))["docker"] == 64


def test_a_limit_goes_on_after_refusals_that_came_long_after_their_starts():
    world = limited([4], lambda _, held: 0.5 if held.draw else REFUSED._replace(seconds=3), 4)
    job = world.submit(4, limits=("x",))
    assert world.end(60) < 15 and not unscored(job)


def test_a_limit_that_was_long_idle_does_not_take_that_for_the_services_rate():
    backoff = Backoff()
    for started, refused, now in (20, 10, 0), (0, 0, 1), (1, 0, 2), (2, 2, 600):
        backoff.note(started, refused, 1, now)
    assert backoff.per_s >= 1 / MAX_REST_S
