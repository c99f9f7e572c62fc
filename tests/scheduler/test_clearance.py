"""No draw starts that its job's host, or a later one, could not list if its worker were lost."""

import math
from random import Random

import pytest

from clippool.scheduler import letters, quiet
from clippool.scheduler.host import ToHost
from clippool.scheduler.jobs import clearance
from clippool.scheduler.jobs.outbox import Save
from tests.scheduler.agents import losses_of, result_of
from tests.scheduler.spread import SpreadFleet

pytestmark = pytest.mark.slow

WORKERS, SLOTS, LOST_WORKERS = 8, 4, (0, 1, 2)


class Lab(SpreadFleet):
    """One job, whose host can fall behind."""

    CHECK_COST = 100

    def __init__(self, draw_s, function="rollout", **spec):
        random, self.behind_s, self.saves_again_at = Random(1), 0, -math.inf
        super().__init__([], lambda *_: (random.random(), draw_s * random.uniform(0.5, 1.5)))
        self.function = function
        for _ in range(WORKERS):
            self.join(SLOTS)
        self.job = self.submit(shards=round(96 / draw_s) + 32, value_range=(0, 1), **spec)
        self.host = self.scheduler.pinned[self.job.id] = "5"

    def delay_s(self, sender, to, letter):
        if to == "5" and self.behind_s and isinstance(letter, ToHost):
            return [] if isinstance(letter, letters.Told) else [self.behind_s]  # as its post office does
        return super().delay_s(sender, to, letter)

    def fall_behind(self, by_s):
        self.behind_s = by_s
        self.scheduler.reducers[self.host].lag_s = lambda: by_s

    def _take_step(self, scheduler, job, step):
        if isinstance(step, Save) and self.now < self.saves_again_at:
            yield math.inf
        yield from super()._take_step(scheduler, job, step)

    def lose_workers(self):
        for worker in LOST_WORKERS:
            self.kill(worker)


@pytest.fixture(params=["beating", "lazy"])
def host_load(request, monkeypatch):
    if request.param == "lazy":
        monkeypatch.setattr(quiet, "MIN_ATTEMPTS", 0)
        monkeypatch.setattr(quiet, "MIN_LAZY_RATE", 0)
        monkeypatch.setattr("clippool.scheduler.matcher.BACKLOG_JOBS", -1)


def host_falls_behind(lab):
    lab.fall_behind(5)
    lab.run(until=lab.now + 20).lose_workers()
    lab.run(until=lab.now + 5).fall_behind(0)


def workers_are_cut_off(lab):
    lab.cut_off = set(LOST_WORKERS)
    lab.run(until=lab.now + 20).lose_workers()


def workers_are_cut_off_and_return(lab):
    lab.cut_off = set(LOST_WORKERS)
    lab.run(until=lab.now + 12).cut_off = set()


def host_saves_nothing_and_dies_with_workers(lab):
    lab.saves_again_at = lab.now + 20
    lab.run(until=lab.saves_again_at).lose_workers()
    del lab.scheduler.pinned[lab.job.id]
    lab.saves_again_at = -math.inf
    lab.kill_reducers(lab.host)


@pytest.mark.usefixtures("host_load")
@pytest.mark.parametrize(
    ("draw_s", "function"), [(0.2, "rollout"), (4, "rollout"), (4, "generator"), (12, "rollout")]
)
@pytest.mark.parametrize(
    "fault",
    [
        host_falls_behind,
        workers_are_cut_off,
        workers_are_cut_off_and_return,
        host_saves_nothing_and_dies_with_workers,
    ],
)
def test_every_rerun_is_listed_however_long_its_worker_went_unheard(fault, draw_s, function):
    fault(lab := Lab(draw_s, function, redundancy="none").run(until=max(10, 4 * draw_s - 6)))
    lab.run().check_first_draws()


@pytest.mark.usefixtures("host_load")
def test_of_long_draws_only_those_that_began_are_listed():
    (lab := Lab(4).run(until=30)).lose_workers()
    assert 0 < losses_of(lab.run().job)["preempted"] <= lab.interrupted


@pytest.mark.usefixtures("host_load")
def test_brief_draws_that_may_have_begun_are_not_unknown():
    (lab := Lab(0.2).run(until=10)).lose_workers()
    result = result_of(lab.run().job)
    assert result.redrawn["preempted"] > lab.interrupted > result.unknown_draws


@pytest.mark.usefixtures("host_load")
def test_a_draw_does_not_age_while_its_host_skips_news():
    host_falls_behind(lab := Lab(4).run(until=10))
    ages_s = [loss.age_s for report in lab.run().job.reports.values() for loss in report.source.lost]
    assert 0 < max(ages_s) <= 1.5 * 4


@pytest.mark.usefixtures("host_load")
@pytest.mark.parametrize("draw_s", [0.25, 4])
def test_waiting_to_be_cleared_costs_little_time(draw_s, monkeypatch):
    cleared = Lab(draw_s).run(until=40).rollouts
    monkeypatch.setattr(clearance, "window_for", lambda *_: 0)
    free = Lab(draw_s).run(until=40).rollouts
    assert cleared > 0.93 * free


@pytest.mark.parametrize("host_load", ["lazy"], indirect=True)
@pytest.mark.usefixtures("host_load")
def test_a_busy_host_hears_once_that_an_attempt_has_finished():
    lab = Lab(1, rollouts_per_shard=4).run(until=8)
    told = [news for _, letter in lab.sent if isinstance(letter, letters.Told) for news in letter.news]
    finished = [news.ticket for news in told if news.state == "finished"]
    assert len(finished) == len(set(finished)) >= WORKERS * SLOTS


class Unheard(SpreadFleet):
    """The first attempt at its one shard is cleared for every rollout, and goes unheard until `heard_at`."""

    def __init__(self, monkeypatch, returns_after_s):
        def draw(_worker, given, _rollout):
            if given.attempt:
                self.heard_at = min(self.heard_at, self.now + returns_after_s)
            return float(given.attempt == 0), 0.1

        monkeypatch.setattr(clearance, "window_for", lambda *_: 5)
        self.heard_at, self.returns = math.inf, returns_after_s < math.inf
        super().__init__([1, 1], draw)
        self.cut_off = {1}
        self.at(3, self.cut_off.clear)
        self.job = self.submit(shards=1, rollouts_per_shard=5, redundancy="none")

    def delay_s(self, sender, to, letter):
        for news in letter.news if isinstance(letter, letters.Told) else ():
            if self.now < self.heard_at + 2 * bool(news.attempt) and (self.returns or not news.attempt):
                return []
        return super().delay_s(sender, to, letter)


@pytest.mark.parametrize("returns_after_s", [math.inf, 1], ids=["never", "ahead of the reruns' news"])
def test_all_cleared_draws_of_a_living_worker_are_listed_if_it_is_heard_too_late(
    monkeypatch, returns_after_s
):
    (fleet := Unheard(monkeypatch, returns_after_s).run()).check_first_draws()
    assert fleet.job.reports[0].values[0] < 1


@pytest.mark.usefixtures("host_load")
@pytest.mark.parametrize(("first_s", "copy_s"), [(10, 0.2), (0.2, 10)])
def test_a_copy_that_starts_while_the_first_attempt_waits_counts_however_long_it_takes(first_s, copy_s):
    def draw(_worker, given, rollout):
        return [[(1.0, 10), (0.0, first_s)], [(1.0, 10.5), (1.0, copy_s)]][given.attempt][rollout]

    class Deaf(SpreadFleet):
        def delay_s(self, sender, to, letter):
            is_first = isinstance(letter, letters.Told) and any(not each.attempt for each in letter.news)
            return [] if is_first and 9 < self.now < 13 else super().delay_s(sender, to, letter)

    fleet = Deaf([], draw)
    fleet.function = "generator"
    fleet.join(1), fleet.join(1)
    job = fleet.submit(shards=1, rollouts_per_shard=2, value_range=(0, 1), redundancy="replicate:2")
    fleet.run(until=60).check_first_draws()
    assert job.reports[0].values[0] == 1 and not losses_of(job)
