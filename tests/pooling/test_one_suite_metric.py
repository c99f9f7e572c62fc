"""A later metric that only one of a job's groups scores."""

import numpy as np
import pytest

import clippool


@pytest.mark.parametrize("seed", range(3))
def test_a_metric_that_only_the_harder_suite_scores_is_pooled(seed):
    rng, is_hard = np.random.default_rng(seed), np.arange(2000) >= 1500
    passed = rng.binomial(20, np.where(is_hard, 0.3, 0.7)) / 20
    lines = np.where(is_hard, rng.normal(100, 10, 2000), np.nan)

    result = clippool.pool(
        {"pass": passed, "lines": lines},
        {"pass": 19 / np.maximum(passed * (1 - passed), 0.01), "lines": 0.01},
        {"pass": 20, "lines": 20 * is_hard},
        workers=np.where(is_hard, rng.integers(500, 660, 2000), rng.integers(0, 500, 2000)),
        groups=np.where(is_hard, "hard", "easy"),
        metrics={"pass": {"value_range": [0, 1]}, "lines": {}},
    )

    assert result.metrics["lines"].by_group["hard"].estimate == pytest.approx(np.nanmean(lines), abs=0.5)
