"""Estimates under faults, where a draw's length depends on its outcome.
`benchmarks.scheduler_draws` has more."""

from dataclasses import replace

import numpy as np
import pytest

from clippool.scheduler import ending
from tests.scheduler.evaluations import Evaluation, Figures

pytestmark = pytest.mark.slow
WAVES = Evaluation(shards=200, rollouts=10, slots=(32,) * 12, preempted=0.25, draw_s=1.5, turn_s=0.2)
SLOW = Evaluation(shards=100, rollouts=10, slots=(32,) * 20, slow=2, turn_s=0.2)
MAX_BIAS, MIN_COVERED, MAX_EXTRA = 0.25, 0.92, 0.05  # as in docs/simulate.md
MAX_BIAS_ERROR = 0.1  # the standard error of the runs' mean bias
FIRST_SEED = 2000


def runs_of(evaluation, count):
    """Each figure is an array, by run."""
    return Figures(*np.array([evaluation.run(FIRST_SEED + at) for at in range(count)]).T)


def assert_true(runs):
    assert runs.bias.std(ddof=1) / len(runs.bias) ** 0.5 < MAX_BIAS_ERROR, "too few runs to judge the bias"
    assert abs(runs.bias.mean()) < MAX_BIAS and runs.covers.mean() >= MIN_COVERED
    assert not runs.wrongly_slow.any()


@pytest.mark.parametrize(("score", "count"), [("slow failures", 40), ("slow passes", 25)])
def test_waves_leave_no_bias(score, count):
    assert_true(runs := runs_of(replace(WAVES, score=score), count))
    assert runs.width.mean() < 1.5 and runs.interrupted.mean() > 0.1 and runs.extra.mean() < MAX_EXTRA


def test_the_same_waves_would_bias_a_scheduler_that_kept_no_ages(monkeypatch):
    lose = ending.lose
    monkeypatch.setattr(
        ending,
        "lose",
        lambda state, rows, *more, **named: lose(state, rows, *more, **named, ages_s=0.0 * rows),
    )
    assert runs_of(WAVES, 3).bias.mean() > 1


@pytest.mark.parametrize("score", ["slow failures", "slow passes"])
def test_slow_workers_cost_little_time_and_leave_no_bias(score):
    assert_true(runs := runs_of(replace(SLOW, score=score), 25))
    assert runs.width.mean() < 1.1 and runs.last_time.mean() < 1.25
