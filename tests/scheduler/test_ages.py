"""A lost draw is aged only as far as it was watched, and is excused only if its worker went in a wave."""

import math
from collections import defaultdict
from random import Random

import pytest
from msgspec.structs import replace

from clippool.scheduler import letters, quiet
from clippool.scheduler.host import FLUSH_S
from clippool.scheduler.jobs.timing import Timer
from clippool.wire.work import MAX_BEAT_S
from tests.scheduler.agents import AgentFleet, losses_of, result_of
from tests.scheduler.spread import SpreadFleet
from tests.worker.virtual import LOST

pytestmark = pytest.mark.slow


def ages_of(job):
    return [loss.age_s for report in job.reports.values() for loss in report.source.lost]


def preempted_at_an_age_of_4_s(fleet_class=SpreadFleet):
    fleet = fleet_class([2] * 4, lambda *_: (1.0, 10))
    job = fleet.submit(shards=8, rollouts_per_shard=3)
    fleet.scheduler.pinned[job.id] = "5"
    fleet.run(until=14)
    for worker in range(4):
        fleet.kill(worker, is_replaced=False)
    return fleet, job


@pytest.mark.parametrize("keeps_names", [False, True])
@pytest.mark.parametrize("with_host", [False, True])
def test_draws_do_not_age_while_their_task_has_no_matcher(with_host, keeps_names):
    fleet, job = preempted_at_an_age_of_4_s()
    fleet.scheduler.matcher.receive = lambda *_: None
    job.down_until = 25 if with_host else 0
    fleet.run(until=25)
    fleet.move_scheduler() if with_host else fleet.kill_reducers(fleet.scheduler.matcher_at)
    for name in "0123":
        fleet.join(2)
        uplink = fleet.workers[-1].machine._uplinks["t"]
        uplink.info = replace(uplink.info, name=name, run_id="next") if keeps_names else uplink.info
    assert fleet.run() and losses_of(job) == {"preempted": 8}
    assert all(2.9 < age_s < 4.1 for age_s in ages_of(job))


def test_draws_do_not_age_while_the_matcher_stands_still():
    class Stalled(SpreadFleet):
        def delay_s(self, sender, to, letter):
            is_held = isinstance(letter, letters.Offers) and 14.2 < self.now < 16
            return [] if is_held else super().delay_s(sender, to, letter)

    fleet, job = preempted_at_an_age_of_4_s(Stalled)
    matcher = fleet.run(until=14.2).scheduler.matcher
    matcher.tick = lambda _: None
    fleet.run(until=16)
    del matcher.tick
    fleet.join(8)
    assert fleet.run() and 0 < max(ages_of(job)) < 4.6


def test_a_new_host_does_not_add_a_slots_wait_to_its_next_draw():
    fleet = AgentFleet([2] * 4, "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=8, rollouts_per_shard=3)
    fleet.at(9, lambda: setattr(job, "down_until", 15))
    fleet.run(until=19)
    for worker in range(4):
        fleet.kill(worker)
    fleet.move_scheduler()
    assert fleet.run() and losses_of(job) == {"preempted": 8} and max(ages_of(job)) < 4.1


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("workers", [16, 60])
def test_draws_that_keep_killing_their_workers_are_no_wave(workers, seed):
    def draw(worker, given, _rollout):
        if random.random() > 0.3:
            return 1.0, random.uniform(0.8, 1.6)
        fleet.at(fleet.now + random.uniform(0.6, 0.8), lambda: fleet.kill(worker, is_replaced=False))
        fleet.at(fleet.now + 11, lambda: fleet.join(1))
        return 0.0, math.inf

    random, fleet = Random(seed), AgentFleet([1] * workers, "rollout", draw, seed)
    fleet.CHECK_COST = 1000
    job = fleet.submit(at=60, shards=6 * workers, rollouts_per_shard=1, max_attempts=10)
    killers = sum(bool(report.source.lost) for report in fleet.run().jobs[job.id].reports.values())
    assert result_of(job).unknown_draws >= killers > 0


def test_sudden_waves_in_a_row_are_waves_even_early_in_a_job():
    fleet = AgentFleet([1] * 9, "rollout", lambda *_: (1.0, 12))
    job = fleet.submit(shards=9, rollouts_per_shard=1)
    for worker in range(9):
        fleet.at(1 + 2.5 * (worker // 3), lambda worker=worker: fleet.kill(worker))
    assert fleet.run() and losses_of(job) == {"preempted": 9}


def be_busy(monkeypatch):
    monkeypatch.setattr(quiet, "MIN_ATTEMPTS", 0)
    monkeypatch.setattr(Timer, "_beat_s", lambda *_: MAX_BEAT_S)  # as while other jobs wait


def ages_after_losing(lost, wave_at=7):
    """From 3 s on, some messages are lost. Later a wave takes the workers."""

    class Lossy(SpreadFleet):
        def _serve(self, number, clock, message, reply):
            is_lost = lost != "news" and getattr(message, "wants", 0) and 3 < self.now < 3.1
            super()._serve(number, clock, message, (lambda _: reply(LOST)) if is_lost else reply)

        def delay_s(self, sender, to, letter):
            is_lost = lost == "news" and isinstance(letter, letters.Told) and 3 < self.now < 7
            return [] if is_lost else super().delay_s(sender, to, letter)

    random = Random(0)
    fleet = Lossy([4] * 4, lambda *_: (1.0, random.uniform(0.2, 0.4)))
    fleet.CHECK_COST, job = 1000, fleet.submit(shards=500, rollouts_per_shard=1)
    fleet.scheduler.pinned[job.id] = "5"
    if "host" in lost:
        fleet.at(
            wave_at + 0.1 if "then" in lost else 3.15,
            lambda: (fleet.scheduler.pinned.clear(), fleet.kill_reducers("5")),
        )
    if "two" in lost:
        fleet.at(wave_at + 0.1, lambda: fleet.kill_reducers(fleet.scheduler.host_of(job.id)))
    fleet.at(wave_at, lambda: [fleet.kill(worker) for worker in range(4)])
    assert fleet.run() and job.closed_at
    return ages_of(job)


LOST_ASSIGNMENTS = [
    "assignments",
    "assignments, with the host",
    "assignments, then the host",
    "assignments, with two hosts",
]


@pytest.mark.parametrize("lost", [*LOST_ASSIGNMENTS, "news"])
def test_draws_do_not_age_while_their_living_workers_say_nothing_of_them(lost):
    assert len(ages_s := ages_after_losing(lost)) > 10 and max(ages_s) < 0.8


@pytest.mark.parametrize("wave_at", [5, 7])
@pytest.mark.parametrize("lost", LOST_ASSIGNMENTS)
def test_the_lost_assignments_of_a_busy_host_get_no_ages(monkeypatch, lost, wave_at):
    be_busy(monkeypatch)
    assert len(ages_s := ages_after_losing(lost, wave_at)) > 10 and max(ages_s) < 0.8


@pytest.mark.parametrize("with_matcher", [False, True])
def test_the_quiet_draws_of_a_busy_host_go_on_ageing_under_the_next(monkeypatch, with_matcher):
    """Each worker has one draw that outlasts the host, which goes at 3 s, and the wave at 7 s."""
    be_busy(monkeypatch)
    long = set()

    def draw(worker, _given, _rollout):
        is_long = worker < 4 and worker not in long
        long.add(worker)
        return 1.0, 60 if is_long else 0.3

    fleet = SpreadFleet([4] * 4, draw)
    fleet.CHECK_COST, job = 1000, fleet.submit(shards=500, rollouts_per_shard=1)
    fleet.scheduler.pinned[job.id], lost = "5", ["5", *[fleet.scheduler.matcher_at] * with_matcher]
    fleet.at(3, lambda: (fleet.scheduler.pinned.clear(), fleet.kill_reducers(*lost)))
    fleet.at(7, lambda: [fleet.kill(worker) for worker in range(4)])
    ages_s = sorted(ages_of(fleet.run() and job))
    assert ages_s[-5] < 0.8 and 6 < ages_s[-4] <= ages_s[-1] < 7.1


@pytest.mark.parametrize("wave_at", [9, 13, None])
def test_quiet_draws_do_not_age_while_their_news_cannot_reach_their_host(monkeypatch, wave_at):
    """It is lost from 3 s to 9 s. Each worker's draws take 3.2 s, 4 s and 20 s."""

    class Lossy(SpreadFleet):
        def delay_s(self, sender, to, letter):
            is_lost = isinstance(letter, letters.Told) and 3 < self.now < 9
            return [] if is_lost else super().delay_s(sender, to, letter)

    be_busy(monkeypatch)
    lengths_s = defaultdict(lambda: [20, 4, 3.2])
    fleet = Lossy([3] * 4, lambda worker, *_: (1.0, (lengths_s[worker] or [1]).pop()))
    job = fleet.submit(shards=12, rollouts_per_shard=1, redundancy="none")
    fleet.scheduler.pinned[job.id] = "5"
    if wave_at:
        fleet.at(wave_at, lambda: [fleet.kill(worker) for worker in range(4)])
    ages_s = ages_of(fleet.run() and job)
    if wave_at == 9:
        assert len(ages_s) > 8 and max(ages_s) < 4
    else:
        assert (
            job.closed_at and bool(ages_s) == bool(wave_at) and all(11.5 < age_s < 13.5 for age_s in ages_s)
        )


def test_a_worker_that_dies_alone_with_its_host_leaves_no_lean_to_quick_outcomes():
    def lean_of(seed):
        def draw(*_):
            score = float(random.random() < 0.5)
            return score, random.uniform(0.8, 1.2) * (1 if score else 5)

        random, fleet = Random(seed), AgentFleet([60, 60], "rollout", draw, seed)
        fleet.CHECK_COST, job = 1000, fleet.submit(shards=400, rollouts_per_shard=1, value_range=(0, 1))
        fleet.run(until=7.5).kill(0)
        fleet.run(until=7.6).move_scheduler()
        result = result_of(fleet.run() and job)
        assert result.unknown_draws >= result.redrawn["unaccounted"] > 40
        return result.estimate - fleet.first_mean(job)

    assert abs(sum(map(lean_of, range(3))) / 3) < 0.015


@pytest.mark.parametrize("fault", ["none", "news is lost", "news is late", "news is lost, and the host goes"])
def test_the_brief_draws_of_a_fleet_that_was_idle_are_not_aged_past_their_ends_or_the_wave(fault):
    """The job comes at 5 s, and the wave at 6.5 s."""

    class Lossy(SpreadFleet):
        def delay_s(self, sender, to, letter):
            is_lost = (
                fault != "none"
                and isinstance(letter, letters.Told)
                and 6.1 - ("host" in fault) / 2 < self.now < 6.6
            )
            if is_lost:
                return [7 - self.now] * (fault == "news is late" and self.now < 6.12)
            return super().delay_s(sender, to, letter)

    def draw(_worker, given, _rollout):
        ends_at = min(fleet.now + (length_s := random.uniform(0.1, 0.8)), 6.5)
        watched_s.setdefault(given.shard, ends_at - fleet.now)
        return 1.0, length_s

    random, watched_s, fleet = Random(0), {}, Lossy([24] * 4, draw)
    fleet.CHECK_COST, job = 1000, fleet.submit(at=5, shards=500, rollouts_per_shard=1)
    fleet.scheduler.pinned[job.id] = "5"
    fleet.at(6.5, lambda: [fleet.kill(worker) for worker in range(4)])
    if "host" in fault:
        fleet.at(6.6, lambda: (fleet.scheduler.pinned.clear(), fleet.kill_reducers("5")))
    lost = {at: one.source.lost[0] for at, one in fleet.run().jobs[job.id].reports.items() if one.source.lost}
    excess_s = sorted(loss.age_s - watched_s[at] for at, loss in lost.items() if watched_s[at] > 0)
    most_s = 0.05 + FLUSH_S * (
        "host" in fault
    )  # a later host times a draw from its deal, before that was saved
    assert len(excess_s) > 60 and excess_s[-1] < most_s
    assert fault != "none" or excess_s[len(excess_s) // 2] > -0.05
