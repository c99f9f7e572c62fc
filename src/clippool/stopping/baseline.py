"""A baseline's scores, which go into a job's spec when it is accepted. So its verdict needs no other job."""

import base64
import zlib
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.coverage import rollouts_run
from clippool.model.errors import Invalid
from clippool.model.job import Job
from clippool.model.result import Result
from clippool.model.spec import Spec
from clippool.model.submission import differences
from clippool.pooling.pairs import Side

# A row for each shard, with the fields of `Side`. Stored specs hold it, so it must not change.
_ROW = np.dtype(
    [
        *((name, "<f8") for name in ("estimate", "size", "low", "high")),
        *((name, "?") for name in ("trusted", "undecided")),
        ("worker", "<u4"),
    ]
)


def check_baseline(spec: Spec, baseline: Job) -> Result:
    """Return the baseline's result. Raises if the job could not be paired with it shard by shard."""
    old, result = baseline.spec, baseline.result
    if not result or baseline.status != "final":
        why = f"is {baseline.status}, and a baseline must be final"
    elif result.closed_by == "stopped":
        why = "stopped early, so most tasks have no score. Carry it on first, with from_job and no stop"
    elif old.shards != spec.shards:
        why = f"has {old.shards:,} shards, not {spec.shards:,}"
    elif old.shard_names and spec.shard_names and old.shard_names != spec.shard_names:
        why = "has other shard_names, or has them in another order"
    elif old.groups and spec.groups and differences(old, spec, ("groups",)):
        why = "has other groups"
    elif old.metrics and spec.metrics and next(iter(old.metrics)) != next(iter(spec.metrics)):
        why = f"has {next(iter(old.metrics))!r} as its first metric, not {next(iter(spec.metrics))!r}"
    elif old.first_range not in (None, spec.first_range):
        why = f"has the value_range {list(old.first_range or ())}, not {list(spec.first_range or ())}"
    else:
        return result
    raise Invalid(f"stop.baseline: job {baseline.id} {why}")


def side_of(
    spec: Spec,
    shards: int,
    pooled: Result,
    shard: NDArray[Any],
    values: NDArray[np.float64],
    worker: NDArray[np.uint64],
    unscored: NDArray[Any],
) -> Side:
    """The first metric of these reports, which were pooled as a job of so many shards."""
    declared = replace(pooled, missing_range=spec.first_range, missing_range_basis="declared")
    ran = rollouts_run(values[:, :, 2], unscored)
    return Side.of(replace(spec, shards=shards), declared, shard.astype(np.int64), values[:, 0], ran, worker)


def packed(side: Side) -> str:
    rows = np.zeros(len(side.estimate), _ROW)
    for name in (_ROW.names or ())[:-1]:
        rows[name] = getattr(side, name)
    rows["worker"] = (np.unique(side.worker, return_inverse=True)[1] + 1) * (side.worker != 0)
    return base64.b64encode(zlib.compress(rows.tobytes())).decode()


def unpacked(spec: Spec) -> Side | None:
    if not spec.stop or not spec.stop.baseline_scores or not (ends := spec.first_range):
        return None
    rows = np.frombuffer(zlib.decompress(base64.b64decode(spec.stop.baseline_scores)), _ROW)
    columns = {name: rows[name].copy() for name in (_ROW.names or ())[:-1]}
    return Side(**columns, extremes=ends, width=ends[1] - ends[0], worker=rows["worker"].astype(np.uint64))
