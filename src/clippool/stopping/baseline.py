"""A baseline's scores, which go into a job's spec when it is accepted. So its verdict needs no other job."""

import base64
import json
import math
import zlib
from typing import Any

import numpy as np
from msgspec.structs import replace

from clippool.model.errors import Invalid
from clippool.model.job import Job
from clippool.model.result import Result
from clippool.model.samples import reducer_of
from clippool.model.spec import Spec
from clippool.model.submission import differences
from clippool.pooling.one_worker import Parts
from clippool.pooling.sides import Side
from clippool.pooling.survey import ABSURD_N

# A row for each shard, with the fields of `Side`. Stored specs hold it, so it must not change. A second
# zlib stream follows, which nodes of 0.5 ignore: `limit` and `unclipped` as floats, and `others` as bytes.
# A third, which nodes before 0.8 ignore, has `by_shard`, `equal_groups` and `differing`, if any is set.
# A fourth has `correction` as floats, if the baseline was corrected for age.
# A fifth, which nodes before 0.17 ignore, has the columns of `parts`, if there are any.
# A sixth then has `unchecked`, if there are any of those.
_ROW = np.dtype(
    [
        *((name, "<f8") for name in ("estimate", "size", "low", "high")),
        *((name, "?") for name in ("trusted", "undecided")),
        ("worker", "<u4"),
    ]
)
_PARTS = "<i8", "<u8", "<f8", "<f8"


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
    elif old.equal_groups and len(old.groups or ()) > 1 and not spec.groups:
        why = "has equal_groups, so this job needs the same groups"
    elif old.metrics and spec.metrics and next(iter(old.metrics)) != next(iter(spec.metrics)):
        why = f"has {next(iter(old.metrics))!r} as its first metric, not {next(iter(spec.metrics))!r}"
    elif (theirs := reducer_of(old)) and (ours := reducer_of(spec)) and theirs != ours:
        why = f"reduces a task's epochs by {theirs!r}, not {ours!r}"
    elif old.first_range not in (None, spec.first_range):
        why = f"has the value_range {list(old.first_range or ())}, not {list(spec.first_range or ())}"
    else:
        return result
    raise Invalid(f"stop.baseline: job {baseline.id} {why}")


def with_baseline_of(spec: Spec, old: Spec) -> Spec | None:
    """The spec with the baseline's scores that its `from_job` holds, if they pair with its shards too."""
    if not (spec.stop and old.stop and old.stop.baseline == spec.stop.baseline):
        return None
    if differences(spec, old, ("shards", "shard_names", "groups", "metrics", "value_range")):
        return None
    held = {"baseline_scores": old.stop.baseline_scores, "baseline_doubted": old.stop.baseline_doubted}
    return replace(spec, stop=replace(spec.stop, **held))


def hold_the_same_scores(spec: Spec, other: Spec) -> bool:
    ours, theirs = unpacked(spec), unpacked(other)
    return bool(ours and theirs and np.array_equal(ours.estimate, theirs.estimate, equal_nan=True))


def packed(side: Side) -> str:
    rows = np.zeros(len(side.estimate), _ROW)
    for name in (_ROW.names or ())[:-1]:
        rows[name] = getattr(side, name)
    rows["worker"] = (np.unique(side.worker, return_inverse=True)[1] + 1) * (side.worker != 0)
    sizes = np.append(side.limit, side.unclipped * (side.unclipped > side.size)).astype("<f8")
    streams = [rows.tobytes(), sizes.tobytes() + side.others.tobytes()]
    if side.by_shard or side.equal_groups or side.differing.any() or side.correction.any() or side.parts:
        streams.append(bytes([side.by_shard, side.equal_groups]) + side.differing.tobytes())
    if side.correction.any() or side.parts:
        streams.append(side.correction.astype("<f8").tobytes())
    if side.parts:
        streams.append(
            b"".join(own.astype(kind).tobytes() for own, kind in zip(side.parts, _PARTS, strict=True))
        )
    if side.parts and side.unchecked:
        streams.append(json.dumps(side.unchecked).encode())
    return base64.b64encode(b"".join(map(zlib.compress, streams))).decode()


def is_read_alike(spec: Spec, baseline: Side) -> bool:
    """Whether the spec holds this side's readings, which it may not if an earlier release accepted it."""
    held, names = unpacked(spec), ("trusted", "others", "differing", "by_shard", "equal_groups")
    if not held or bool(held.parts) != bool(baseline.parts):
        return False
    return all(np.array_equal(getattr(held, at), getattr(baseline, at)) for at in names)


def unpacked(spec: Spec) -> Side | None:
    if not spec.stop or not spec.stop.baseline_scores or not (ends := spec.first_range):
        return None
    stream = zlib.decompressobj()
    rows = np.frombuffer(stream.decompress(base64.b64decode(spec.stop.baseline_scores)), _ROW)
    columns: dict[str, Any] = {name: rows[name].copy() for name in (_ROW.names or ())[:-1]}
    trusted, undecided, size = rows["trusted"], rows["undecided"], rows["size"]
    columns["differing"] = np.zeros(len(rows), bool)
    columns["correction"] = columns["redrawn"] = columns["disputed"] = np.zeros(len(rows))
    if second := stream.unused_data:
        rest = (stream := zlib.decompressobj()).decompress(second)
        if packed_third := stream.unused_data:
            third = np.frombuffer((stream := zlib.decompressobj()).decompress(packed_third), bool)
            columns.update(by_shard=bool(third[0]), equal_groups=bool(third[1]), differing=third[2:])
        if fourth := stream.unused_data:
            columns["correction"] = np.frombuffer((stream := zlib.decompressobj()).decompress(fourth), "<f8")
        if fifth := stream.unused_data:
            table = np.frombuffer((stream := zlib.decompressobj()).decompress(fifth), "<u8").reshape(
                len(_PARTS), -1
            )
            if stream.unused_data:
                columns["unchecked"] = tuple(json.loads(zlib.decompress(stream.unused_data)))
            columns["parts"] = Parts._make(own.view(kind) for own, kind in zip(table, _PARTS, strict=True))
        sizes = np.frombuffer(rest, "<f8", len(rows) + 1)
        limit, unclipped = float(sizes[0]), np.maximum(size, sizes[1:])
        others = np.frombuffer(rest, bool, offset=sizes.nbytes).reshape(-1, len(rows))
    else:  # release 0.5 accepted the job, and kept only which shards are in doubt
        others, limit = np.array([trusted | undecided, trusted & ~undecided]), math.inf
        may_be_clipped = trusted & undecided & (size == size.max())
        unclipped = np.maximum(size, may_be_clipped * (spec.rollouts_per_shard or ABSURD_N * size))
    worker = rows["worker"].astype(np.uint64)
    return Side(**columns, worker=worker, others=others, unclipped=unclipped, extremes=ends, limit=limit)
