"""What rollouts spend, and budgets. The workers are real state machines."""

import math
from collections import Counter
from random import Random

import msgspec
import numpy as np
import pytest

from clippool.model.draws import Stage
from clippool.model.spending import total_of
from clippool.protocol.job.outcome import conclude
from clippool.protocol.reports.values import Reports
from clippool.scheduler.replays import Replays, exhibit_of
from clippool.wire.fleet import FRAME
from clippool.worker import meters
from clippool.worker.messages import Spent
from tests.protocol.drawn import sealed_of
from tests.scheduler.agents import FORMS, TASK, Agents, coin
from tests.scheduler.scripts import result_of


class Spenders(Agents):
    """A rollout tells of one call as it starts, and of `price(score)` dollars when `is_billed_late` says."""

    def __init__(self, slots, form, draw, price=lambda _: 0.25, is_billed_late=False, **options):
        self.price, self.is_billed_late, self.true = price, is_billed_late, Counter()
        super().__init__(slots, form, draw, **{"turn_s": 0.05} | options)

    def join(self, slots, form=None):
        virtual = (agent := super().join(slots, form)).virtual

        def spend(job, **amounts):
            if agent.is_alive:
                self.true.update(amounts)
                agent.machine._crew.spent.append(Spent(job, amounts))

        def spend_and_behave(brief, grant, behave=virtual._behave):
            seconds, end = behave(brief, grant)
            spend(grant.job, calls=1)
            wait_s, dollars = 0.999 * seconds * self.is_billed_late, self.price(end.scores)
            self.at(self.now + wait_s, lambda: spend(grant.job, dollars=dollars))
            return seconds, end

        virtual._behave = spend_and_behave
        return agent

    def until_cut_short(self, job):
        self.until(lambda: job.notes.is_over_budget)
        self.audit()
        assert not job.at_stage(Stage.GRANTED)


def spent(job):
    return total_of(job.notes.total([]).spent)


def closed_by_budget(job):
    sealed = sealed_of(job.spec, Reports(draws=job.draws()))
    is_covered = len(job.counted()) >= job.spec.min_coverage * job.size
    return conclude(sealed._replace(note=job.notes.total([]), cause="budget", is_covered=is_covered), 3).job


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("redundancy", ["hedge", "replicate:2"])
def test_each_try_copy_trial_and_replay_counts_once_through_new_leaders(form, redundancy):
    def draw(worker, *place):
        return (None, 0.05) if worker == 0 or random.random() < 0.05 else usual(worker, *place)

    random, usual = Random(1), coin(0.2, 0.6)
    world = Spenders([2] * 4, form, draw, save_s=0.1)
    world.loss, job = 0.01, world.submit(20, 4, redundancy=redundancy, close="hold")
    for seconds in 2, 3.5, 5:
        world.after(seconds, world.new_leader, 0.3)
    world.after(4.5, world.load, job)
    world.finish()
    world.until(lambda: not any(one.machine._uplinks[TASK].seats for one in world.workers))
    assert spent(job) == world.true == result_of(job).spent and world.true["calls"] > 1.05 * job.size


def test_a_worker_keeps_the_seat_of_a_trial_until_what_it_spent_is_saved():
    world = Spenders([1], "rollout", lambda *_: (None, 0.05))
    job, seats = world.submit(20, 1), world.workers[0].machine._uplinks[TASK].seats
    world.until(lambda: any(one.draw >= 2**30 for one in world.workers[0].virtual.begun))
    job.can_save = False
    world.run(3)
    assert seats and spent(job)["calls"] < world.true["calls"]
    job.can_save, before = True, world.true["calls"]
    world.new_leader()
    world.until(lambda: spent(job)["calls"] >= before, 0.3)


def test_the_draws_of_a_lost_worker_are_unmetered_and_keep_what_they_had_told():
    world = Spenders([3, 3], "rollout", lambda *_: (1.0, 20), is_billed_late=True)
    job = world.submit(6, 1, redundancy="none")
    world.after(10, world.kill, 0)
    world.finish()
    assert (result_of(job).spent, result_of(job).unmetered_draws) == ({"calls": 9, "dollars": 1.5}, 3)


def test_a_job_that_spends_nothing_says_nothing_of_it():
    world = Agents([4], "rollout", coin(0.1, 0.1))
    world.finish(job := world.submit(4))
    assert result_of(job).spent is result_of(job).unmetered_draws is msgspec.UNSET


def test_a_worker_that_has_forgotten_a_meter_begins_another(monkeypatch):
    monkeypatch.setattr(meters, "MAX_IDLE", 1)
    world = Spenders([1], "rollout", lambda *_: (1.0, 2))
    job = world.submit(6, 1)
    for _ in range(6):
        world.after(3, lambda: world.submit(1, 1, priority=1))
    world.finish()
    assert spent(job)["calls"] == 6 and len(job.notes.total([]).spent) > 1


def test_a_cross_check_is_charged_to_the_open_job_that_it_replays():
    world = Spenders([2] * 3, "rollout", coin(0.2, 0.2))
    world.finish(job := world.submit(8, close="hold"))
    state = world.scheduler._state
    check = Replays(exhibit_of(state, state.job_rows[job.token], 0), job.spec, None, 0, None, False)
    assert check.begin(state, 1, 0, world.now)
    world.until(lambda: not (check.advance(state, world.now) or check.job))
    world.run(1)
    assert spent(job) == world.true and world.true["calls"] > job.size + 3


def lie_with(world, readings):
    def send(worker, frame, hello, send=world.send):
        if worker is world.workers[0] and not FRAME.struct.unpack_from(frame)[7]:
            frame += msgspec.msgpack.encode(readings)
        send(worker, frame, hello)

    world.send = send


@pytest.mark.parametrize(
    "amounts", [*({"x": one} for one in (math.nan, -1, math.inf, 1e16, "1")), {"<b>": 1}]
)
def test_a_worker_that_tells_of_an_absurd_amount_is_refused(amounts, caplog):
    world = Agents([2, 2], "rollout", coin(0.1, 0.1), turn_s=0.05)
    lie_with(world, {(job := world.submit(10, budget={"x": 1})).token: (0, amounts)})
    world.finish()
    assert not spent(job) and "could not read this worker's last frame" in caplog.text


def test_a_worker_cannot_spend_another_teams_budget():
    world = Agents([2, 2], "rollout", coin(0.1, 0.1), turn_s=0.05)
    uplink = world.workers[0].machine._uplinks[TASK]
    uplink.info = msgspec.structs.replace(uplink.info, team="red")
    theirs, own = (world.submit(10, owner=owner, budget={"x": 1}) for owner in ("blue", "red"))
    lie_with(world, {job.token: (0, {"x": 5}) for job in (theirs, own)})
    world.finish(theirs)
    assert (spent(theirs), spent(own)) == ({}, {"x": 5})


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("has_new_leaders", [False, True])
def test_a_job_starts_nothing_once_its_budget_is_spent_and_loses_no_draw(form, has_new_leaders):
    world = Spenders([2] * 3, form, coin(0.3, 1.5), is_billed_late=form != "list")
    job = world.submit(100, 4, budget={"dollars": 10, "tokens": 5})
    world.until(lambda: world.true["dollars"] >= 10)
    if has_new_leaders:
        world.new_leader(0.2)
    world.until(lambda: spent(job)["dollars"] >= 10)
    world.run(0.1)
    calls = world.true["calls"]
    assert "budget is spent" in world.scheduler.waiting_for(job.token)
    if has_new_leaders:
        world.new_leader(0.2)
    world.until_cut_short(job)
    # A generator runs on through the grants that it has.
    assert world.true["calls"] <= calls + 6 * (form == "generator") and not job.lost
    assert world.true["dollars"] <= 10 + 0.25 * 2 * 6 * (4 if form == "list" else 1)
    closed = closed_by_budget(job)
    assert (closed.status, closed.result.closed_by, closed.result.estimate) == ("incomplete", "budget", None)
    assert (closed.result.spent, closed.result.unmetered_draws) == ({**world.true, "tokens": 0}, 0)
    assert closed.result.rollouts_run == world.true["calls"]
    world.finish(other := world.submit(4))
    assert len(other.counted()) == other.size


def test_a_job_in_an_outage_spends_no_more_than_its_budget_on_trials():
    world = Spenders([1], "rollout", lambda *_: (None, 0.05))
    world.until_cut_short(world.submit(20, 1, budget={"calls": 8}))
    assert world.run(30) or world.true["calls"] == 8


def job_cut_short(seed, shards=100, prices=(10, 1)):
    """Its error in standard errors, whether its interval covers, and its overshoot in rollouts a slot."""
    draw, mean_price = coin(0.3, 1.5, seed), 0.3 * prices[0] + 0.7 * prices[1]
    world = Spenders(
        [16] * 2, "rollout", draw, lambda one: prices[int(one[0])], True, seed=seed, is_checked=False
    )
    budget = {"dollars": 2 * shards * mean_price}
    world.until_cut_short(job := world.submit(shards, 4, budget=budget, min_coverage=0.3, seed=seed))
    result = closed_by_budget(job).result
    (low, high), over = result.interval, (result.spent["dollars"] - budget["dollars"]) / mean_price / 32
    return (result.estimate - 0.7) / math.sqrt(0.21 / result.rollouts), low <= 0.7 <= high, over


@pytest.mark.slow
def test_a_budget_does_not_favour_cheap_or_quick_outcomes():
    errors, covers, _ = zip(*map(job_cut_short, range(16)), strict=True)
    assert abs(np.mean(errors)) < 0.75 and all(covers)


@pytest.mark.parametrize("form", FORMS)
def test_a_score_that_comes_with_a_reading_is_saved_with_it(form):
    world = Spenders([1], form, lambda *_: (1.0, 1), is_billed_late=True)
    job = world.submit(1, 1, redundancy="none")
    world.until(lambda: "dollars" in spent(job))
    assert job.counted()
