"""What is still wrong with the estimate of a job that stops at its goal."""

import numpy as np
import pytest

from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.stopping import Rule, Scores, pool_to_goal

SHARDS, ROLLOUTS = 2000, 4


def lean(seed):
    """In standard errors, from the mean of its whole look. Each look's shards start together."""
    rng = np.random.default_rng(seed)
    passes = rng.random((SHARDS, ROLLOUTS)) < rng.beta(1.4, 0.6, (SHARDS, 1))
    means, seconds = passes.mean(1), (rng.lognormal(0, 0.5, passes.shape) * np.where(passes, 1, 5)).sum(1)
    rule = Rule(Spec(SHARDS, 60, rollouts_per_shard=ROLLOUTS, value_range=(0, 1), stop=Goal(0.1), seed=seed))
    for size in rule.looks:
        look = rule.order[:size]
        for count in range(int(0.98 * size), size + 1):
            shards = np.sort(look[seconds[look].argsort()[:count]])
            values = np.column_stack([means[shards], np.full((count, 2), [np.inf, ROLLOUTS])])
            scores = Scores(
                shards, values[:, None], (shards % 48 + 1).astype(np.uint64), np.zeros(count, int)
            )
            if rule.met_at(scores):
                result = pool_to_goal(rule.spec, scores, str)
                return (result.estimate - means[rule.order[: result.stop.shards]].mean()) / result.stderr
    raise ValueError("the goal was never met")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a look is read without its slowest 2%")
def test_a_stopped_estimate_does_not_lean_to_quick_outcomes():
    assert np.mean([lean(seed) for seed in range(20)]) < 0.25
