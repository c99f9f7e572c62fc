"""Estimates under faults, where a draw's length depends on its outcome. `benchmarks.cell_draws` has more."""

from dataclasses import replace

import numpy as np
import pytest

from clippool.cell import ending
from tests.cell.evaluations import Evaluation, Figures

pytestmark = pytest.mark.slow
WAVES = Evaluation(shards=200, rollouts=10, slots=(32,) * 12, preempted=0.25, draw_s=1.5, turn_s=0.2)
SLOW = Evaluation(shards=100, rollouts=10, slots=(32,) * 20, slow=2, turn_s=0.2)


def figures_of(evaluation, runs=10):
    return Figures(*np.mean([evaluation.run(seed) for seed in range(runs)], 0))


@pytest.mark.parametrize("score", ["slow failures", "slow passes"])
def test_waves_leave_no_bias(score):
    found = figures_of(replace(WAVES, score=score))
    assert abs(found.bias) < 0.5 and found.covers > 0.8 and found.width < 1.5  # the bias has an error of 0.16
    assert found.interrupted > 0.1 and found.extra < 0.05 and not found.wrongly_slow


def test_the_same_waves_would_bias_a_cell_that_kept_no_ages(monkeypatch):
    lose = ending.lose
    monkeypatch.setattr(
        ending,
        "lose",
        lambda state, rows, *more, **named: lose(state, rows, *more, **named, ages_s=0.0 * rows),
    )
    assert figures_of(WAVES, runs=3).bias > 1


@pytest.mark.parametrize("score", ["slow failures", "slow passes"])
def test_slow_workers_cost_little_time_and_leave_no_bias(score):
    found = figures_of(replace(SLOW, score=score))
    assert abs(found.bias) < 0.25 and found.covers > 0.8 and found.width < 1.1
    assert found.last_time < 1.25 and not found.wrongly_slow
