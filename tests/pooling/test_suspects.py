"""A worker that one metric suspects, without cutting it, is a doubt in the job's other metrics."""

import numpy as np
import pytest

from clippool import pool
from tests.pooling.worlds import Run, holds


@pytest.mark.parametrize(
    ("metrics", "is_shared"),
    [
        ({"pass": {}, "tokens": {}}, True),
        ({"tokens": {}, "pass": {"judge": True, "value_range": (0, 1)}}, True),
        ({"tokens": {}, "pass": {}}, False),
    ],
)
def test_a_worker_that_always_passes_may_also_be_wrong_in_its_tokens(metrics, is_shared):
    rng, worker = np.random.default_rng(0), np.arange(240) // 6
    run = Run.of_passes(rng, np.where(worker == 0, 1, rng.beta(2, 2, 240)), 6, worker)
    tokens = np.where(worker == 0, 115, 100) + np.tile([-10, 10], 120) + rng.normal(0, 3, 240)
    result = pool(
        {"pass": run.x, "tokens": tokens},
        {"pass": run.precision, "tokens": 1},
        {"pass": 6, "tokens": 6},
        workers=worker,
        metrics=metrics,
    )
    found = result.metrics["tokens"]
    assert found.estimate == pytest.approx(tokens.mean())
    assert [doubt.cause for doubt in found.doubts] == ["workers_counted"] * is_shared
    assert holds(found.interval, tokens[6:].mean() - 1.9 * found.stderr) == is_shared
