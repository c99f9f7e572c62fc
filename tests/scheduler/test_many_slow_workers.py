"""Workers that are only a few times too slow can finish their quick outcomes before they are found."""

import math

import numpy as np
import pytest

from tests.scheduler.agents import AgentFleet, World, result_of


def bias_with_a_fifth_slow(score, monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    world, shifts = World(score, shards=750, rollouts=1, slots=(16,) * 50, slow=10, slowness=5), []
    for seed in range(8):
        _, job, firsts = world.run(seed)
        scores = firsts[:, 0, 0]
        shifts.append((result_of(job).estimate - scores.mean()) / scores.std() * len(scores) ** 0.5)
    return np.mean(shifts)


@pytest.mark.slow
def test_they_are_found_together_and_leave_no_bias(monkeypatch):
    assert abs(bias_with_a_fifth_slow("slow failures", monkeypatch)) < 0.25
