"""Pool one report per shard into one estimate. `docs/estimator.md` has the formulas and the proof."""

from clippool.model.coverage import rollout_coverage
from clippool.pooling.chance import t_975
from clippool.pooling.counted import arguments_of, pool_counted
from clippool.pooling.doubts import CLEAR_DEVIATIONS
from clippool.pooling.intake import pool
from clippool.pooling.reports import ESTIMATOR_VERSION

__all__ = [
    "CLEAR_DEVIATIONS",
    "ESTIMATOR_VERSION",
    "arguments_of",
    "pool",
    "pool_counted",
    "rollout_coverage",
    "t_975",
]
