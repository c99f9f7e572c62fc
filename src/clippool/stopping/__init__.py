"""Early stopping: a group-sequential test that closes a job once its goal is met. No I/O.

A *look* is one planned test, on the first so many shards in a random order. Start at `rule.py`.
`docs/internals/stopping-rule.md` has the method.
"""

from clippool.stopping.baseline import check_baseline, hold_the_same_scores, with_baseline_of
from clippool.stopping.look import ROW_COLUMNS, Scores, unmet_share, widened
from clippool.stopping.order import looks_of, order_of
from clippool.stopping.result import earlier_results, pool_to_goal, with_baseline
from clippool.stopping.rule import Advice, Rule

__all__ = [
    "ROW_COLUMNS",
    "Advice",
    "Rule",
    "Scores",
    "check_baseline",
    "earlier_results",
    "hold_the_same_scores",
    "looks_of",
    "order_of",
    "pool_to_goal",
    "unmet_share",
    "widened",
    "with_baseline",
    "with_baseline_of",
]
