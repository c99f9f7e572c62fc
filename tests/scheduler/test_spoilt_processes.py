"""Failures that come alike get a declared score only after an experiment, whether or not work is queued."""

from random import Random

import pytest
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.causes import Cause
from clippool.scheduler import trials
from clippool.wire.fleet import Happened
from clippool.worker.messages import Ended
from tests.scheduler.agents import TASK, Agents, losses_of
from tests.scheduler.scripts import result_of

pytestmark = pytest.mark.slow

ERROR = Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "OSError", "OSError at device.py:1")
HANG = Ended(0, 0, Happened.FAILED, [], Cause.TIMEOUT, "timed out", "a time-out")
LIMIT = {"score_on_error": None, "rollout_timeout_s": 4, "score_on_timeout": 0}


def run(draw, slots=32, shards=30, per_shard=1, **fields):
    """`draw(process, shard)` gives a rollout's score or error, and its seconds."""
    world = Agents(
        [slots], "rollout", lambda _, shard, *__: draw(max(worker.virtual._processes), shard), turn_s=0.1
    )
    [worker] = world.workers
    job = world.submit(shards, per_shard, value_range=(0, 1), **{"score_on_error": 0} | fields)
    if per_shard > 1:
        world.audit = lambda: None  # it knows no blocks
    world.finish()
    return world, job


@pytest.mark.parametrize("length_s", [0.1, 20])
@pytest.mark.parametrize("most", [None, 30])
def test_a_fault_in_a_jobs_last_wave_earns_one_declared_score(length_s, most):
    _, job = run(lambda process, _: (ERROR if process == 1 else 1.0, length_s), max_running=most)
    assert result_of(job).plain_mean == pytest.approx(29 / 30) and losses_of(job) == {"error": 29}


@pytest.mark.parametrize("failing", [6, 29, 30])
def test_slow_failures_of_the_agents_own_at_a_jobs_end_widen_nothing(failing):
    world, job = run(lambda _, shard: (ERROR, 4) if shard < failing else (1.0, 1))
    assert result_of(job).plain_mean == pytest.approx(1 - failing / 30) and not losses_of(job)
    assert world.rollouts <= 30 + 6


def test_a_device_that_hangs_earns_one_declared_score():
    _, job = run(lambda process, _: (HANG, 4) if process == 1 else (1.0, 1), **LIMIT)
    assert result_of(job).plain_mean == pytest.approx(29 / 30)


@pytest.mark.parametrize("has_trials", [True, False])
def test_time_outs_that_come_last_widen_nothing(has_trials, monkeypatch):
    if not has_trials:
        monkeypatch.setattr(trials, "_answer", lambda *_: None)
    _, job = run(lambda _, shard: (HANG, 4) if shard < 6 else (1.0, 1), **LIMIT)
    assert result_of(job).plain_mean == pytest.approx(24 / 30) and not losses_of(job)


def test_a_run_of_errors_that_no_trial_can_test_is_in_doubt(monkeypatch):
    monkeypatch.setattr(trials, "_answer", lambda *_: None)
    _, job = run(lambda process, shard: (ERROR, 4) if process == 1 and shard < 6 else (1.0, 1))
    assert losses_of(job)["error"] >= 5


@pytest.mark.parametrize("kinds", [2, 3, 10])
@pytest.mark.parametrize("is_random", [True, False])
def test_a_job_that_fails_in_several_ways_of_its_own_ends_after_a_few_trials(kinds, is_random):
    def draw(_, shard):
        kind = random.randrange(kinds) if is_random else shard % kinds
        return replace(ERROR, signature=f"error {kind}"), 1

    random = Random(kinds)
    world, job = run(draw, 64, shards=60)
    assert result_of(job).plain_mean == 0 and not losses_of(job) and world.rollouts <= 60 + 11


def test_one_lucky_trial_of_a_new_process_does_not_make_failures_lost():
    outcomes = iter([*[ERROR] * (30 + 5), 1.0, ERROR])
    _, job = run(lambda *_: (next(outcomes, 1.0), 1))
    assert result_of(job).plain_mean == 0 and not losses_of(job)


def test_random_failures_are_seldom_taken_for_a_fault():
    random, losses = Random(0), []
    for _ in range(20):
        _, job = run(lambda *_: (ERROR, 4) if random.random() < 0.3 else (1.0, 1))
        losses.append(bool(losses_of(job)))
    assert sum(losses) <= 1


def test_a_block_keeps_no_declared_score_that_a_spoilt_process_gave(monkeypatch):
    monkeypatch.setattr(limits, "MAX_SINGLE_ROLLOUTS", 100)
    monkeypatch.setattr(limits, "MAX_SHARDS", 40)
    _, job = run(lambda process, _: (ERROR if process == 1 else 1.0, 0.1), 8, shards=8, per_shard=100)
    assert job.size == 40 and result_of(job).plain_mean >= 799 / 800


def test_a_block_stops_though_its_rollout_had_just_ended_unheard(monkeypatch):
    monkeypatch.setattr(limits, "MAX_SINGLE_ROLLOUTS", 100)
    monkeypatch.setattr(limits, "MAX_SHARDS", 16)
    world = Agents([1], "rollout", lambda *_: (1.0, 5), turn_s=0.05)
    world.submit(4, 100)
    world.run(2)
    machine = world.workers[0].machine
    [block] = (one for one in machine._uplinks[TASK].seats.values() if one.started_at is not None)
    ended = Ended(block.call.grant.id, world.now - 0.001, Happened.SCORED, [1.0])
    machine._crew.stop(block, world.now)
    machine.hear(block.process, [ended], world.now)
    assert block.end.kind is Happened.STOPPED
