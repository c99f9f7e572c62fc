"""Is the worker lying? Small seeded waves; `benchmarks/scheduling.py` runs the full ones."""

import statistics

import numpy as np
import pytest

from clippool.model.fleet import Verdict
from clippool.model.spec import Metric
from clippool.scheduler.messages import Scored
from clippool.scheduler.workers.reputation import BETS, Reputation, is_alarming, log_payoffs
from clippool.wire.work import Record
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.random_fleets import check_fleet
from tests.scheduler.waves import Wave

pytestmark = pytest.mark.slow


def small(**options):
    return Wave(**{"workers": 40, "jobs": 40, "shards": 200} | options)


def counted_workers(wave):
    return {worker for job in wave.fleet.jobs.values() for worker in job.wins}


@pytest.mark.parametrize("values", [[0, 0, 0], [0, 0, 0, 1], [1, 2, 1e49, 2], np.arange(100) % 7])
def test_every_bet_is_fair_whatever_the_scores(values):
    assert np.exp(log_payoffs(np.array(values, float))).mean(0) == pytest.approx(1)


@pytest.mark.parametrize(("fault", "most_shards"), [("zeros", 25), ("+1 sd", 70), ("x0.7", 70)])
def test_a_tenth_of_a_new_fleet_is_caught_before_any_job_closes(fault, most_shards):
    wave = small(fault=fault, broken=4).run()
    assert statistics.median(wave.delays) <= most_shards
    assert (wave.wrongly_convicted, counted_workers(wave)) == ([], set(range(4, 40)))
    assert all(len(job.reports) == 200 for job in wave.fleet.jobs.values())
    assert wave.fleet.jobs["job0000"].convicted == set("0123")
    assert wave.fleet.extra_rollouts < 0.07


def test_a_good_record_does_not_slow_a_conviction():
    wave = small(fault="zeros", broken=4, breaks_at=300).run()
    assert min(wave.finished_when_broken.values()) > 130 and statistics.median(wave.delays) <= 25


@pytest.mark.parametrize("family", ["by task", "rare", "skewed", "groups"])
def test_honest_workers_are_not_convicted_though_some_are_slow(family):
    wave = small(family=family, slow=4, jobs=20).run()
    assert wave.fleet.convictions == []
    assert not any(job.generation for job in wave.fleet.jobs.values())


@pytest.mark.parametrize(("rollouts", "rate"), [(20, 0.5), (1, 0.5), (20, 0.0005), (20, 0)])
def test_an_honest_fleet_with_a_long_record_is_seldom_in_doubt(rollouts, rate):
    rng, reputation, alarms = np.random.default_rng(0), Reputation(), []
    workers = [str(number) for number in range(64)]
    for _ in range(1000):
        scores = rng.binomial(rollouts, rate, (2, 64)).tolist()
        block = [
            Scored(0, each, each, (score, 1, 1))
            for row in scores
            for each, score in zip(workers, row, strict=True)
        ]
        assert list(reputation.score(block, {"": 0}, lambda _: False)) == []
        alarms.append(is_alarming(reputation.doubts(workers)))
    assert statistics.fmean(alarms) < 0.15


def test_evidence_and_convictions_survive_moves_of_the_scheduler():
    wave = small(fault="x0.7", broken=4, jobs=20).start()
    for at in range(15, 200, 15):  # too often for any one scheduler to see enough
        wave.fleet.at(at, wave.fleet.move_scheduler)
    wave.fleet.run()
    assert sorted(worker for worker, *_ in wave.fleet.convictions) == [0, 1, 2, 3]
    assert counted_workers(wave) == set(range(4, 40))


def test_a_mended_worker_returns_by_trials_that_never_count():
    wave = small(fault="zeros", broken=1, mended_at=150).start()
    wave.fleet.run(until=150)
    assert wave.fleet.trials and "0" in wave.fleet.verdicts and 0 not in counted_workers(wave)
    wave.fleet.run()
    assert wave.fleet.verdicts == {} and 0 in counted_workers(wave)


def test_of_two_workers_that_differ_neither_is_convicted_and_of_three_the_odd_one():
    assert small(workers=2, jobs=3, fault="zeros", broken=1).run().fleet.convictions == []
    assert list(small(workers=3, jobs=3, fault="zeros", broken=1).run().fleet.verdicts) == ["0"]


def test_a_broken_worker_with_most_of_the_slots_does_not_set_the_standard():
    wave = small(workers=5, jobs=10, fault="zeros", broken=1, first_slots=16).run()
    assert [worker for worker, *_ in wave.fleet.convictions] == [0]


def timed_fleet(seconds, passes=lambda worker: 0.5):
    """Sixty machines whose speeds differ by 15%, in jobs that also report their time."""
    rng = np.random.default_rng(0)
    speeds = rng.normal(1, 0.15, 60)

    def plan(worker, job, shard):
        time_s = 2 * speeds[worker] * rng.uniform(0.9, 1.1)
        return Plan(
            time_s, Record(rng.binomial(20, passes(worker)) / 20, 80, 20, 0, {"seconds": (time_s, 9, 20)})
        )

    fleet = Fleet([Machine() for _ in speeds], plan)
    for _ in range(10):
        fleet.submit(shards=600, metrics={"success": Metric(), "seconds": Metric(**seconds)})
    return fleet


def test_machines_that_differ_in_speed_are_convicted_only_if_time_is_judged():
    assert timed_fleet({}).run().convictions == []
    verdicts = timed_fleet({"judge": True}).run().verdicts
    assert {verdict.metric for verdict in verdicts.values()} == {"seconds"}


def test_a_worker_that_is_convicted_on_one_metric_loses_its_whole_reports():
    fleet = timed_fleet({}, passes=lambda worker: 0.5 * (worker > 0)).run()
    assert [(name, verdict.metric) for name, verdict in fleet.verdicts.items()] == [("0", "success")]
    assert all(len(job.reports) == 600 and 0 not in job.wins for job in fleet.jobs.values())


def test_stored_evidence_on_a_metric_that_is_not_judged_counts_for_nothing():
    reputation = Reputation()
    reputation.restore("w", {"seconds": np.full(2 * BETS, 20, "<f2").tobytes()})
    reputation.judge_on(["success"])
    assert reputation.doubts(["w"]) == [0]
    reputation.judge_on(["seconds"])
    assert reputation.doubts(["w"]) > 1e6


def test_a_ban_has_open_jobs_redone_and_gives_no_probation():
    wave = small(jobs=5).start()
    wave.fleet.run(until=20)
    assert 7 in counted_workers(wave)
    wave.fleet.scheduler.set_verdicts([Verdict(worker="7", kind="banned", reason="")], wave.fleet.now)
    wave.fleet.run()
    assert 7 not in counted_workers(wave) and not wave.fleet.trials


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_random_fleets_finish_every_job_and_let_no_instant_worker_pass_unnoticed(first_seed):
    troubles = {seed: check_fleet(seed)[2] for seed in range(first_seed, first_seed + 50)}
    assert {seed: each for seed, each in troubles.items() if each} == {}
