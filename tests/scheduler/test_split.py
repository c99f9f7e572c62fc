"""The scheduler on six reducers, whose letters come late, twice or never."""

from collections import Counter
from random import Random

import pytest

from clippool.scheduler import letters, listings, quiet
from clippool.simulate.lab.tasks import overdue_after_s
from tests.scheduler.agents import losses_of
from tests.scheduler.spread import SpreadFleet
from tests.scheduler.test_crossed_faults import run_on_uncleared

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def quiet_attempts(monkeypatch):
    monkeypatch.setattr(quiet, "MIN_ATTEMPTS", 0)
    monkeypatch.setattr(quiet, "MIN_LAZY_RATE", 0)


def drawing(mean_s, seed=0, score=lambda _worker, drawn: drawn, slowness=lambda _worker: 1):
    random = Random(seed)
    return lambda worker, *_: (
        score(worker, random.random()),
        mean_s * random.uniform(0.5, 1.5) * slowness(worker),
    )


def submit(fleet, jobs, shards, **spec):
    spec = {"rollouts_per_shard": 2, "value_range": (0, 1)} | spec
    return [fleet.submit(shards=shards, **spec) for _ in range(jobs)]


def test_lost_letters_cost_no_draw():
    fleet = SpreadFleet([8] * 12, drawing(8), loss=0.02)
    jobs = submit(fleet, 12, 30)
    fleet.run().check_first_draws()
    assert len({fleet.scheduler.host_of(job.id) for job in jobs}) > 3
    assert not any(map(losses_of, jobs)) and fleet.extra_rollouts == 0


@pytest.mark.parametrize("dead", ["01", "23"], ids=["with the matcher", "without"])
def test_the_loss_of_a_third_of_the_reducers_costs_no_draw(dead):
    fleet = SpreadFleet([8] * 12, drawing(20))
    jobs = submit(fleet, 12, 20)
    fleet.at(25, lambda: fleet.kill_reducers(*dead))
    fleet.run().check_first_draws()
    assert not any(map(losses_of, jobs)) and fleet.extra_rollouts == 0


@pytest.mark.parametrize("seed", range(3))
def test_draws_that_die_with_their_hosts_are_listed_as_lost(seed):
    fleet = SpreadFleet([8] * 12, drawing(10, seed), seed, loss=0.01)
    jobs = submit(fleet, 12, 20)
    fleet.at(15, lambda: [fleet.kill_reducers("0", "1"), *map(fleet.kill, range(4))])
    fleet.run().check_first_draws()
    assert sum(map(losses_of, jobs), Counter()).total() >= fleet.interrupted > 0


@pytest.mark.parametrize("seed", range(3))
def test_two_hosts_that_both_keep_a_job_count_only_first_draws(seed):
    fleet = SpreadFleet([4] * 8, drawing(4, seed), seed)
    (job,) = submit(fleet, 1, 150)
    for turn in range(12):
        fleet.at(1 + 3.1 * turn, lambda host=str(turn % 2): fleet.move_unknown_to_its_host(job, host))
    fleet.at(11, lambda: fleet.kill(0))
    fleet.run().check_first_draws()


def test_a_wave_is_seen_though_each_home_loses_one_worker():
    fleet = SpreadFleet([4] * 24, drawing(20))
    jobs = submit(fleet, 6, 30)
    victims = {fleet.scheduler.home_of(str(worker)): worker for worker in range(24)}
    fleet.at(8, lambda: [*map(fleet.kill, victims.values())])
    fleet.run().check_first_draws()
    assert sum(map(losses_of, jobs), Counter()) == {"preempted": fleet.interrupted}
    ages = [loss.age_s for job in jobs for report in job.reports.values() for loss in report.source.lost]
    assert min(ages) > 6.5 and max(ages) < 9.5


def test_a_new_matcher_sees_the_wave_that_took_the_last_one():
    fleet = SpreadFleet([4] * 24, drawing(20))
    jobs = submit(fleet, 12, 10)
    fleet.at(8, lambda: [fleet.kill_reducers("0", "1"), *map(fleet.kill, range(8))])
    fleet.run().check_first_draws()
    assert sum(map(losses_of, jobs), Counter()) == {"preempted": fleet.interrupted}


def test_a_broken_worker_is_convicted_on_the_evidence_of_many_hosts():
    fleet = SpreadFleet([2] * 12, drawing(1, score=lambda worker, drawn: drawn * bool(worker)), loss=0.005)
    jobs = submit(fleet, 20, 40)
    fleet.run()
    assert [worker for worker, *_ in fleet.convictions] == [0]
    assert not any(job.wins[0] for job in jobs if job.closed_at > fleet.convictions[0][1] + 0.5)


def test_a_slow_workers_quiet_draws_are_stopped():
    fleet = SpreadFleet([8] * 12, drawing(10, slowness=lambda worker: 1 if worker else 30))
    jobs = submit(fleet, 3, 100)
    fleet.run(until=140)
    assert all(job.closed_at for job in jobs) and fleet.standing("slow") == [0]
    assert len(fleet.workers[0].runner.running) <= len(jobs)  # its trials


@pytest.mark.parametrize("seed", range(3))
def test_a_draw_that_starts_while_its_stop_is_on_the_way_is_listed_as_lost(seed):
    fleet = SpreadFleet([8] * 6, drawing(4, seed), seed)
    (job,) = submit(fleet, 1, 60, rollouts_per_shard=10)

    def stop_all():
        hosted = fleet.scheduler.jobs[job.id]
        for attempt in list(hosted.shards.live):
            hosted.shards.stop(attempt, "slow_worker", fleet.now)
        hosted.settle(fleet.now)

    for at in 9, 17, 25:
        fleet.at(at, stop_all)
    fleet.run().check_first_draws()


def test_letters_that_wait_in_queues_add_nothing_to_the_ages_of_draws():
    fleet = SpreadFleet([4] * 12, drawing(0.25))
    submit(fleet, 8, 200, rollouts_per_shard=20)
    fleet.run(until=5).queue_s = {link: 0.4 for other in "12345" for link in (("0", other), (other, "0"))}
    for step in range(24, 64):
        jobs = fleet.run(until=step / 4).scheduler.jobs.values()
        assert max(each.age_s for job in jobs for each in job.shards.live) < 0.4


def test_draws_that_waited_while_their_attempt_was_lazy_are_not_taken_to_run_on():
    fleet = SpreadFleet([16] * 6, drawing(0.25))
    fleet.round_trip_s = 0.3
    submit(fleet, 8, 100, rollouts_per_shard=20)
    for step in range(20, 300):
        jobs = fleet.run(until=step / 10).scheduler.jobs.values()
        assert max((each.age_s for job in jobs for each in job.shards.live), default=0) < 0.4


@pytest.mark.parametrize("at", [0.2, 0.5, 2.6, 5.2])
def test_a_machine_that_stands_still_for_a_moment_is_not_slow(at):
    def draw(worker, *_):
        score, seconds = usual(worker)
        is_held_up = worker == 0 and at < fleet.now + seconds < at + 0.9
        return score, at + 0.9 - fleet.now if is_held_up else seconds

    usual, fleet = drawing(0.25), SpreadFleet([16] * 8, draw)
    jobs = submit(fleet, 3, 128, rollouts_per_shard=10)
    assert fleet.run() and not any(map(losses_of, jobs))


def test_starts_are_told_soon_though_the_first_draws_to_end_are_brief():
    random = Random(0)
    fleet = SpreadFleet([64] * 8, lambda *_: (1.0, random.expovariate(1 / 2)))
    submit(fleet, 8, 200, rollouts_per_shard=10)
    for step in range(50):
        for worker in fleet.run(until=step / 10).workers:
            untold = [each for each in worker.machine._on_slots.values() if each.have < each.drawn]
            assert all(fleet.now - each.stepped_at < 1 for each in untold)


def test_the_quiet_attempts_of_a_cancelled_job_stop():
    fleet = SpreadFleet([8] * 4, drawing(1000))
    (job,) = submit(fleet, 1, 100)
    assert fleet.run(until=20).running().total() == 32
    fleet.scheduler.close(job.id)
    assert not fleet.run(until=23).running()


@pytest.mark.parametrize("moves_at", [None, 10])
def test_a_job_closes_just_as_its_last_draw_becomes_overdue(moves_at):
    def draw(_worker, given, rollout):
        if given.shard == 0 and rollout == 1:
            hung_at.append(fleet.now)
            return 1.0, 10**6
        lengths.append(min(random.lognormvariate(1, 0.8), 25))
        return float(random.random() < 0.5), lengths[-1]

    random, lengths, hung_at = Random(1), [], []
    fleet = SpreadFleet([30] * 4, draw)
    (job,) = submit(fleet, 1, 150, rollouts_per_shard=10, min_coverage=0.9, deadline_s=86_400)
    if moves_at:
        fleet.at(moves_at, lambda: fleet.kill_reducers(fleet.scheduler.host_of(job.id)))
    fleet.run(until=400)
    assert job.closed_at == pytest.approx(hung_at[0] + overdue_after_s(lengths), abs=0.2)


def test_an_instant_worker_gets_only_its_share():
    fleet = SpreadFleet([4] * 10, drawing(2, slowness=lambda worker: 1 if worker else 0.001))
    jobs = submit(fleet, 6, 100)
    assert fleet.run() and all(job.closed_at and job.wins[0] <= 10 for job in jobs)


def test_owners_get_equal_slots_and_priorities_hold_across_hosts():
    fleet = SpreadFleet([10] * 12, drawing(5))
    for owner, jobs in {"a": 1, "b": 5, "c": 12}.items():
        submit(fleet, jobs, 600, owner=owner)
    urgent = fleet.submit(at=5, owner="c", shards=600, rollouts_per_shard=2, priority=1)
    running = fleet.run(until=30).running()
    by_owner = Counter(fleet.jobs[job].owner for job in running.elements())
    assert all(36 <= by_owner[owner] <= 42 for owner in "abc") and running[urgent.id] >= 30


def test_long_draws_cost_little_news():
    fleet = SpreadFleet([16] * 4, drawing(40))
    submit(fleet, 8, 32)
    fleet.run()
    told = [letter for _, letter in fleet.sent if isinstance(letter, letters.Told)]
    assert sum(len(letter.news) for letter in told) < 4 * fleet.rollouts


def test_a_shard_of_short_rollouts_costs_a_busy_host_little_news():
    fleet = SpreadFleet([2] * 3, lambda *_: (1.0, 0.25))
    submit(fleet, 8, 100, rollouts_per_shard=20)
    fleet.run(until=40)
    assert (
        sum(len(letter.news) for _, letter in fleet.sent if isinstance(letter, letters.Told))
        < fleet.rollouts / 2
    )


def test_a_lazy_worker_tells_of_each_start_within_a_moment():
    fleet = SpreadFleet([32] * 4, drawing(1.5))
    submit(fleet, 8, 200, rollouts_per_shard=20)
    for until in range(4, 20):
        jobs = fleet.run(until=until).scheduler.jobs
        known = {
            (id, each.shard, each.number): each.started
            for id, job in jobs.items()
            for each in job.shards.live
        }
        running = [each for worker in fleet.workers for each in worker.machine._on_slots.values()]
        assert all(each.lazy_s for each in running)
        assert all(known[each.key] == each.started for each in running if each.stepped_at < until - 0.35)


def test_one_hosts_jobs_do_not_take_a_whole_large_fleet(monkeypatch):
    monkeypatch.setattr(listings, "MIN_CROWDED", 0)
    fleet = SpreadFleet([10] * 12, drawing(5))
    submit(fleet, 30, 600)
    by_host = Counter(map(fleet.scheduler.host_of, fleet.run(until=30).running().elements()))
    assert by_host.total() > 110 and max(by_host.values()) < 40


def test_workers_that_every_job_refuses_cost_a_bounded_number_of_grants():
    fleet = SpreadFleet([1] * 60, lambda *_: (None, 0.01))
    submit(fleet, 60, 10, max_attempts=1000)
    fleet.run(until=5)
    fleet.sent.clear()
    rollouts = fleet.rollouts
    fleet.run(until=7)
    grants = sum(isinstance(letter, letters.Grant) for _, letter in fleet.sent)
    assert grants - (fleet.rollouts - rollouts) < 5_000


def test_a_clock_that_overtakes_its_news_lets_no_later_copy_count(monkeypatch):
    """The first attempt starts its second rollout at 10 s. Its host hears of that only 3 s later."""

    def draw(_worker, given, rollout):
        return [[(1.0, 10), (0.0, 10)], [(1.0, 10.5), (1.0, 0.2)]][given.attempt][rollout]

    class Deaf(SpreadFleet):
        def delay_s(self, sender, to, letter):
            is_first = isinstance(letter, letters.Told) and any(not each.attempt for each in letter.news)
            return [] if is_first and 9 < self.now < 13 else super().delay_s(sender, to, letter)

    run_on_uncleared(monkeypatch)
    fleet = Deaf([], draw)
    fleet.function = "generator"
    fleet.join(1), fleet.join(1)
    (job,) = submit(fleet, 1, 1, redundancy="replicate:2")
    assert fleet.run(until=60) and job.reports[0].values[0] == 0.5 and not losses_of(job)
