"""An open bug of a declared range that the scores so far hardly fill. See journal/6607."""

from random import Random

import clippool
from tests.known_issues.test_bounds import known


@known("a declared range is ignored if it is ten times as wide as the scores that are kept")
def test_intervals_cover_a_hard_benchmark_whose_failures_get_a_little_credit():
    random, truth, held = Random(1), 0.05 + 0.95 * 0.025, 0
    for _ in range(100):
        scores = [1 if random.random() < 0.05 else 0.05 * random.random() for _ in range(20)]
        workers = [f"w{shard % 4}" for shard in range(20)]
        result = clippool.pool(scores, None, 1, workers=workers, value_range=(0, 1), rollouts_per_shard=1)
        held += result.interval[0] <= truth <= result.interval[1]
    assert held >= 90
