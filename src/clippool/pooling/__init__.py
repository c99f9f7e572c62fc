"""The estimator: a robust mean of one report for each shard, with a 95% interval and a bound on any one lie.

Start at `estimator.py`. `docs/internals/estimator.md` has the method and the proof.
These words have one meaning here:

- A *reading* is a sensitivity scenario: the estimate and its interval if other reports were believed. The
  *primary* one is the estimate's own, and a *doubt* is the reason for another.
- A *neighbour* is the same job with one report removed or replaced.
- A *witness* is a worker or a report that shows something unusual. Three of them make it believed.
- The *fence* is the distance from the median past which a report starts to lose weight.
"""

from clippool.model.coverage import rollout_coverage
from clippool.pooling.counted import arguments_of, pool_counted
from clippool.pooling.doubts import CLEAR_DEVIATIONS
from clippool.pooling.intake import pool
from clippool.pooling.reports import ESTIMATOR_VERSION, VERSIONS, version_for
from clippool.pooling.sampling_error import t_975

__all__ = [
    "CLEAR_DEVIATIONS",
    "ESTIMATOR_VERSION",
    "VERSIONS",
    "arguments_of",
    "pool",
    "pool_counted",
    "rollout_coverage",
    "t_975",
    "version_for",
]
