"""Run agent evaluations on a cluster, and pool their noisy scores into one robust estimate.

`Client` submits jobs and reads results, `Reporter` sends scores, and `rollout` marks a function for `clippool
worker`. `pool`, `read_files`, `compare` and `rank` need no server. `docs/concepts.md` defines the terms, and
`docs/design.md` maps the packages.

Names load on first use, so that importing the client loads no server and no numpy.
"""

import atexit
import os
from importlib import import_module
from typing import TYPE_CHECKING, Any

from clippool import program

if TYPE_CHECKING:
    from clippool.analysis.compare import compare
    from clippool.analysis.figures import compare_figures, figures
    from clippool.analysis.gate import gate
    from clippool.analysis.plan import plan
    from clippool.analysis.rank import rank
    from clippool.analysis.regressed import regressed
    from clippool.client import AsyncClient, AsyncReporter, Client, Reporter, StillRunning, Undelivered
    from clippool.formats.evaluations import read_files
    from clippool.model.errors import (
        ClippoolError,
        Conflict,
        Deleted,
        Invalid,
        NotFound,
        Overloaded,
        OverQuota,
        RetryLater,
        Unauthorized,
        Unavailable,
    )
    from clippool.model.job import Result
    from clippool.model.no_result import Cancelled, Incomplete
    from clippool.model.preparing import loads
    from clippool.model.provenance import EVERY_ROLLOUT, LostDraw
    from clippool.model.shard import Rollout, Shard, rollout
    from clippool.model.shardset import ShardSet
    from clippool.model.spend import spend
    from clippool.pooling import pool

__version__ = "0.17.0.dev0"

__all__ = [
    "EVERY_ROLLOUT",
    "AsyncClient",
    "AsyncReporter",
    "Cancelled",
    "Client",
    "ClippoolError",
    "Conflict",
    "Deleted",
    "Incomplete",
    "Invalid",
    "LostDraw",
    "NotFound",
    "OverQuota",
    "Overloaded",
    "Reporter",
    "Result",
    "RetryLater",
    "Rollout",
    "Shard",
    "ShardSet",
    "StillRunning",
    "Unauthorized",
    "Unavailable",
    "Undelivered",
    "compare",
    "compare_figures",
    "figures",
    "gate",
    "loads",
    "plan",
    "pool",
    "rank",
    "read_files",
    "regressed",
    "rollout",
    "spend",
]

_HOMES = {
    **dict.fromkeys(
        ["AsyncClient", "AsyncReporter", "Client", "Reporter", "StillRunning", "Undelivered"], "client"
    ),
    **dict.fromkeys(["Cancelled", "Incomplete"], "model.no_result"),
    **dict.fromkeys(["EVERY_ROLLOUT", "LostDraw"], "model.provenance"),
    "Result": "model.job",
    **dict.fromkeys(["Rollout", "Shard", "rollout"], "model.shard"),
    "loads": "model.preparing",
    "ShardSet": "model.shardset",
    "pool": "pooling",
    "spend": "model.spend",
    **{name: f"analysis.{name}" for name in ("compare", "figures", "gate", "plan", "rank", "regressed")},
    "compare_figures": "analysis.figures",
    "read_files": "formats.evaluations",
}


def __getattr__(name: str) -> Any:
    if name not in __all__:
        raise AttributeError(f"module 'clippool' has no attribute {name!r}")
    value = globals()[name] = getattr(import_module(f"clippool.{_HOMES.get(name, 'model.errors')}"), name)
    return value


@atexit.register
def _at_exit() -> None:
    """A process answers for its children's reports even if it has made no client itself."""
    if os.path.isdir(program.folder):
        import_module("clippool.client.api.process").at_exit()
