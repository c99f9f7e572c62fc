"""Pool one report per shard into one estimate. `docs/estimator.md` has the formulas and the proof."""

from clippool.pooling.counted import ESTIMATOR_VERSION, arguments_of, pool_counted
from clippool.pooling.intake import pool
from clippool.pooling.missing import rollout_coverage

__all__ = ["ESTIMATOR_VERSION", "arguments_of", "pool", "pool_counted", "rollout_coverage"]
