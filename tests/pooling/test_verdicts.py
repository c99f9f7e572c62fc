"""`compare` gives a verdict only if it holds under each reading of each job."""

import numpy as np
import pytest

from benchmarks.compare import final_job
from clippool.analysis.compare import compare_jobs

pytestmark = pytest.mark.slow


def costs(rng):
    return rng.lognormal(0, 0.3, (2000, 20))


@pytest.mark.parametrize("paired", [True, False])
@pytest.mark.parametrize("odd", [(128, 128), (128, -128)], ids=["runaway tasks", "one on each side"])
def test_a_few_cut_tasks_that_would_reverse_the_verdict_leave_it_open(paired, odd):
    rng = np.random.default_rng(0)
    for _ in range(5):
        a, b = costs(rng), 0.97 * costs(rng)
        b[[5, 900]] = np.array(odd)[:, None]
        (first, x), (second, y) = (final_job(one, rng.integers(600, size=2000)) for one in (a, b))
        low, high = compare_jobs(first, x if paired else None, second, y if paired else None).interval
        assert low < -0.03 < 0 < high
