"""Inspect AI tasks as jobs. Needs the `inspect` extra.

`run` reports from a run in progress. `RolloutFunction` and `ShardFunction` run tasks on `clippool worker`.
A job gives the number that `clippool pool` gives for the log of a plain run with the same scores.
"""

from clippool.inspect.functions import RolloutFunction, ShardFunction
from clippool.inspect.live import run

__all__ = ["RolloutFunction", "ShardFunction", "run"]
