"""Single draws raise a suspicion, and only an experiment convicts."""

import math
from random import Random

import numpy as np
import pytest

from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.screening import Screening
from clippool.scheduler.messages import FIRST_REPLAY, SHIFTS
from clippool.scheduler.workers import crosschecks, suspicions
from clippool.scheduler.workers.crosschecks import CrossCheck
from clippool.scheduler.workers.fleet import Worker
from clippool.scheduler.workers.standing import Standings
from clippool.wire.work import Draw
from tests.scheduler.agents import AgentFleet, mean_of, result_of
from tests.scheduler.faulty import Faulty
from tests.scheduler.spread import SpreadFleet


@pytest.fixture(autouse=True)
def no_invariants(monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)


def half_broken(**spec):
    random = Random(0)
    fleet = AgentFleet(
        [1] * 8, "generator", lambda worker, *_: (float(random.random() < (0.6 if worker else 0.3)), 0.2)
    )
    job = fleet.submit(shards=32, rollouts_per_shard=100, value_range=(0, 1), **spec)
    return fleet.run(), job


@pytest.mark.slow
def test_a_worker_that_fails_half_its_passes_is_convicted_within_400_rollouts():
    fleet, job = half_broken()
    assert [worker for worker, *_ in fleet.convictions] == [0]
    assert job.convicted == {"0"} and mean_of(job) == pytest.approx(0.6, abs=0.025)


@pytest.mark.slow
def test_a_job_that_allows_no_copies_is_not_replayed():
    assert not half_broken(redundancy="none")[0].trials


@pytest.mark.slow
def test_evidence_adds_up_over_jobs_whose_few_shards_are_shared_out():
    run = Faulty(jobs=((4, 20),) * 40, slots=(16,) * 8, lost_passes=1, draw_s=2, preempted=0).run()
    assert run.convicted == [0] and run.delays[0] < 300


@pytest.mark.parametrize(("function", "rollouts"), [("rollout", 1), ("generator", 1), ("generator", 3)])
def test_replays_that_are_whole_shards_convict(function, rollouts, monkeypatch):
    monkeypatch.setattr(Standings, "score", lambda *_: None)  # the test on ranks
    jobs = ((600 // rollouts, rollouts),)
    assert Faulty(
        "alike", function, jobs, (4,) * 6, lost_passes=1, draw_s=1, preempted=0
    ).run().convicted == [0]


@pytest.mark.slow
def test_false_alarms_convict_nobody_and_keep_to_their_budget(monkeypatch):
    monkeypatch.setattr(suspicions, "LEVEL", 0)
    jobs = ((30, 10),) * 12
    run = Faulty("all or nothing", jobs=jobs, slots=(8,) * 9, speeds=(1, 0.5, 2), broken=0, draw_s=2).run()
    assert run.convicted == [] and 0 < run.replays < 1500


@pytest.mark.slow
def test_a_check_holds_only_the_jobs_that_its_worker_has_moved(monkeypatch):
    await_checks, held = TaskJob.await_checks, {True: set(), False: set()}

    def watched(job, likely_broken, now):
        await_checks(job, likely_broken, now)
        if likely_broken == ["0"] and job.shards.is_settled:
            has_moved = ("0", None) in job.contributors and job.screening.effect_of(["0"]) >= 1 / 6
            held[has_moved].add(job.outbox.awaits_check)

    monkeypatch.setattr(TaskJob, "await_checks", watched)
    run = Faulty("alike", jobs=((30, 4),) * 50, slots=(16,) * 12, draw_s=2, preempted=0).run()
    assert run.convicted == [0] and held == {True: {True}, False: {False}}


def one_of_three_scores_zeros(shards):
    def draw(worker, given, rollout):
        score = Random(9 * given.shard + rollout + given.seed).random()
        return (0.0, 0.04) if worker == 2 else (score, 0.15)

    fleet = AgentFleet([1] * 3, "generator", draw)
    spec = {"rollouts_per_shard": 5, "value_range": (0, 1), "redundancy": "replicate:2"}
    return fleet, fleet.submit(shards=shards, **spec)


def waiting_job(kind=AgentFleet, heals=False, **spec):
    """All of it has run, and it waits for the check of worker 2. That scores zeros, or `heals` in time."""

    def draw(worker, given, rollout):
        score = Random(9 * given.shard + rollout + given.seed).random()
        return (score * heals * (given.attempt >= FIRST_REPLAY), 0.5) if worker == 2 else (score, 1.5)

    fleet = kind([], draw) if kind is SpreadFleet else kind([], "generator", draw)
    fleet.function = "generator"
    for _ in range(3):
        fleet.join(8)
    job = fleet.submit(shards=32, rollouts_per_shard=5, value_range=(0, 1), **spec)
    assert any(fleet.run(until=at / 4).scheduler.jobs[job.id].outbox.awaits_check for at in range(4, 80))
    return fleet, job


@pytest.mark.parametrize("shards", [60, 100])
def test_a_fleets_only_job_does_not_close_while_its_cross_check_is_winning(shards):
    fleet, job = one_of_three_scores_zeros(shards)
    fleet.run()
    assert job.convicted == {"2"} and not job.wins[2] and mean_of(job) == pytest.approx(0.5, abs=0.06)


def test_a_job_too_short_to_be_sure_of_a_check_names_the_broken_worker_and_allows_for_it():
    fleet, job = one_of_three_scores_zeros(40)
    result = fleet.run() and result_of(job)
    assert {*job.convicted, *result.suspect_workers} == {"2"} and result.interval[0] < 0.5 < result.interval[
        1
    ]


def test_a_job_that_waits_for_a_check_closes_once_the_suspect_is_cleared():
    fleet, job = waiting_job(heals=True)
    assert not fleet.run().convictions and len(job.reports) == 32 and job.closed_at < 300


def test_a_job_waits_for_no_check_past_half_of_its_deadline():
    fleet, job = waiting_job(deadline_s=30)
    assert fleet.run() and 15 <= job.closed_at < 16 and len(job.reports) == 32


def test_a_job_waits_for_no_check_that_has_lost_its_controls():
    fleet, job = waiting_job()
    for worker in 1, 2:
        fleet.kill(worker, is_replaced=False)
    assert fleet.run() and job.closed_at < 100 and len(job.reports) == 32


def test_the_effect_of_a_workers_draws_is_the_change_in_the_mean_without_them():
    screening, scores = Screening({"": 0}), np.random.default_rng(0).random(100)
    for shard, score in enumerate(scores):
        screening.add(str(shard // 10), shard, 0, Draw(0, 1, (score,)))
    assert screening.effect_of(["0"]) == math.inf
    list(screening.weigh(bytes(100), (), (), 10))
    assert screening.effect_of(["0"]) == pytest.approx(
        abs(scores.mean() - scores[10:].mean()) * 10 / scores.std()
    )


def test_a_jobs_first_draws_wait_until_there_are_enough_to_weigh_them_against():
    screening = Screening({"": 0})

    def evidence(shards, now):
        for shard in shards:
            screening.add(str(shard // 10), shard, 0, Draw(0, 1, (float(shard >= 10),)))
        screening.is_due(1, False, 0)
        return [
            np.frombuffer(found.logs, np.float32).reshape(-1, len(SHIFTS))[found.workers.index("0")].max()
            for found in screening.weigh(bytes(100), (), (), now)
        ]

    assert not evidence(range(30), 10)
    assert evidence(range(30, 100), 11)[0] > 5


def screened(rates, rollouts):
    """The most evidence against worker 0. Shard s has the pass rate `rates[s]`, and runs on worker s % 8."""
    screening, random = Screening({"": 0}), Random(0)
    for shard, rate in enumerate(rates):
        for rollout in range(rollouts):
            screening.add(str(shard % 8), shard, 0, Draw(rollout, 1, (float(random.random() < rate),)))
    total = np.zeros(len(SHIFTS))
    while screening.is_due(0, True, 1):
        for found in screening.weigh(bytes(len(rates)), (), (), 1):
            logs = np.frombuffer(found.logs, np.float32).reshape(-1, len(SHIFTS))
            total = np.maximum(total + logs[np.equal(found.workers, "0")].sum(0), 0)
    return total.max()


@pytest.mark.slow
def test_evidence_grows_with_rollouts_until_the_differences_between_tasks_are_all_that_is_left():
    alike, unlike = [0.3, *[0.6] * 7] * 4, [0.3, 0.9, 0.3, 0.9, 0.3, 0.9, 0.3, 0.6] * 4
    assert screened(alike, 4) < screened(alike, 20) < screened(alike, 100) > 2 * suspicions.LEVEL
    assert screened(unlike, 1000) < 4


def test_one_impossible_task_raises_no_alarm():
    assert 4 < screened([*[0.95] * 64, 0], 500) < suspicions.LEVEL


def convicts(pairs, needed=crosschecks.ODDS):
    """Each pair is a control's number, its score and the suspect's. With no number, the pair is running."""
    suspect, *controls = (Worker(name, name, heard_at=1) for name in "s012")
    check = CrossCheck(suspect, "job", 0, "", -1, [0], 1, 0)
    for number, theirs, own in pairs:
        pair = check.deal_own()
        control = controls[len(check.pairs) % 3 if number is None else number]
        assert check.deal_control(control)
        if number is not None:
            check.end_replay(pair, suspect.id, [own], 0)
            check.end_replay(pair, control.id, [theirs], 0)
        check.settle(lambda _: True)
    return check.finding(lambda _: True, needed)[1] is not None


def test_a_sound_worker_loses_a_check_no_more_often_than_its_odds_say(monkeypatch):
    monkeypatch.setattr(crosschecks, "ODDS_WITHOUT_BEST", 0)
    draw = Random(0).random
    lost = sum(convicts([(at % 3, draw(), draw()) for at in range(50)], needed=5) for _ in range(300))
    assert 20 < lost <= 300 / 5


def test_quick_outcomes_do_not_convict_while_the_slow_ones_are_running():
    assert convicts([(at % 3, 1, 0) for at in range(30)])
    assert not convicts([(at % 3 if at % 2 else None, 1, 0) for at in range(120)])


def test_a_worker_whose_passes_time_out_is_not_convicted_for_the_rest():
    assert not convicts([(at % 3, at // 2 % 2, None if at % 2 else 0) for at in range(400)])


def test_one_control_alone_convicts_nobody():
    assert not convicts([(at % 2, at % 2, 0) for at in range(200)])


@pytest.mark.slow
def test_a_sound_suspect_that_differs_from_only_one_control_gets_that_one_checked():
    fleet, job = one_of_three_scores_zeros(150)
    assert fleet.run().standing("convicted") == [2] and not job.wins[2]
