"""An open bug of a declared range that the scores so far hardly fill. See journal/6305."""

from random import Random

import clippool
from tests.known_issues.test_bounds import known


@known("one or two passes among failures with a little credit are cut as far reports")
def test_the_estimate_counts_the_rare_passes_of_a_hard_benchmark():
    random = Random(1)
    scores, workers = [1] + [0.05 * random.random() for _ in range(19)], [f"w{at % 4}" for at in range(20)]
    result = clippool.pool(scores, None, 1, workers=workers, value_range=(0, 1), rollouts_per_shard=1)
    assert result.estimate > 0.9 * result.plain_mean
