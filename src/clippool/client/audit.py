"""Check a result against its counted reports, and compare two jobs. Loads numpy."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.errors import Conflict, Incomplete
from clippool.model.job import Job, Result
from clippool.model.report import CountedReport
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.pooling import ESTIMATOR_VERSION, pool
from clippool.pooling.chance import t_975

# Another processor or numpy build may round the last digits differently.
RELATIVE_TOLERANCE = 1e-9
MIN_PAIRS = 3

# These record how the job ran, which its counted reports do not show.
_HISTORY = {"failures", "closed_by", "closed_at", "flags.conflicting"}


class Mismatch(msgspec.Struct, frozen=True):
    field: str
    stored: Any
    recomputed: Any


class Verdict(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    matches: bool
    reports: int
    mismatches: list[Mismatch]


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    """`difference` is `b` less `a`, with a 95% `interval`."""

    a: str
    b: str
    estimate_a: float
    estimate_b: float
    difference: float
    stderr: float
    interval: tuple[float, float]
    paired: bool
    pairs: int = 0
    left_out: ShardSet = msgspec.field(default_factory=ShardSet)  # counted by both, but distrusted by one


def verify(job: Job, reports: Sequence[CountedReport]) -> Verdict:
    """Recompute a closed job's result from its counted reports."""
    if job.result is None:
        raise Conflict(f"job {job.id} is still running, so it has no result to verify")
    if job.result.estimator_version not in (None, ESTIMATOR_VERSION):
        raise Conflict(
            f"job {job.id} was pooled by estimator version {job.result.estimator_version}, and this "
            f"clippool has version {ESTIMATOR_VERSION}: verify it with a release that has the same"
        )
    stored, recomputed = _fields(job.result), _fields(_recompute(job, reports))
    stored["reports"], recomputed["reports"] = len(job.result.counted), len(reports)
    if job.status != "cancelled":
        stored["status"] = job.status
        recomputed["status"] = "final" if len(reports) >= job.spec.min_shards else "incomplete"
    mismatches = [
        Mismatch(name, stored.get(name), recomputed.get(name))
        for name in stored | recomputed
        if name not in _HISTORY and not _same(stored.get(name), recomputed.get(name))
    ]
    return Verdict(id=job.id, matches=not mismatches, reports=len(reports), mismatches=mismatches)


def _recompute(job: Job, reports: Sequence[CountedReport]) -> Result:
    if job.status == "final" and reports:
        return pool_reports(job.spec, reports)
    counted, shards = ShardSet.of(one.shard for one in reports), job.spec.shards
    return Result(coverage=len(counted) / shards, counted=counted, missing=counted.complement(shards))


def pool_reports(spec: Spec, reports: Sequence[CountedReport]) -> Result:
    return pool(
        [one.estimate for one in reports],
        [math.inf if one.precision is None else one.precision for one in reports],
        [float(one.n) for one in reports],
        shards=[one.shard for one in reports],
        workers=[one.worker for one in reports],
        total_shards=spec.shards,
        rollouts_per_shard=spec.rollouts_per_shard,
        value_range=spec.value_range,
        weighting=spec.weighting,
    )


def _fields(result: Result) -> dict[str, Any]:
    fields = msgspec.structs.asdict(result)
    flags = {f"flags.{name}": shards for name, shards in fields.pop("flags").items() if shards}
    return fields | flags


def _same(stored: Any, recomputed: Any) -> bool:
    if isinstance(stored, float) and isinstance(recomputed, float):
        return math.isclose(stored, recomputed, rel_tol=RELATIVE_TOLERANCE)
    if isinstance(stored, tuple) and isinstance(recomputed, tuple):
        return all(map(_same, stored, recomputed))
    return bool(stored == recomputed)


class _Final(NamedTuple):
    result: Result
    estimate: float
    stderr: float
    interval: tuple[float, float]


def _final(job: Job) -> _Final:
    result = job.result
    if result is None:
        raise Conflict(f"job {job.id} is still running, so it has no estimate to compare")
    if result.estimate is None or result.stderr is None or result.interval is None:
        raise Incomplete(f"job {job.id} is {job.status}, so it has no estimate to compare", job)
    return _Final(result, result.estimate, result.stderr, result.interval)


def compare(a: Job, b: Job) -> Comparison:
    """The difference of two final jobs' estimates, taken as independent.

    Each end of the interval adds, in quadrature, the two jobs' own margins on the side that matters.
    """
    first, second = _final(a), _final(b)
    difference = second.estimate - first.estimate
    below = math.hypot(second.estimate - second.interval[0], first.interval[1] - first.estimate)
    above = math.hypot(second.interval[1] - second.estimate, first.estimate - first.interval[0])
    return Comparison(
        a=a.id,
        b=b.id,
        estimate_a=first.estimate,
        estimate_b=second.estimate,
        difference=difference,
        stderr=math.hypot(first.stderr, second.stderr),
        interval=(difference - below, difference + above),
        paired=False,
    )


def compare_paired(
    a: Job, a_reports: Sequence[CountedReport], b: Job, b_reports: Sequence[CountedReport]
) -> Comparison:
    """The mean of shard by shard differences, in which the difficulty of each shard cancels.

    A pair weighs the smaller of its two clipped n, and is left out if either job distrusted its report. The
    differences are not fenced again: when two models agree on most shards, the few others are the signal.
    With too few shards in common, this is `compare`.
    """
    unpaired = compare(a, b)
    if a.spec.shards != b.spec.shards:
        return unpaired
    (xa, na), (xb, nb) = _by_shard(a, a_reports), _by_shard(b, b_reports)
    weights = np.minimum(na, nb)
    left_out = np.flatnonzero((weights == 0) & ~np.isnan(xa + xb))
    kept = weights > 0
    pairs = int(kept.sum())
    if pairs < max(MIN_PAIRS, min(len(a_reports), len(b_reports)) / 2):
        return unpaired
    low, high = a.spec.value_range or b.spec.value_range or (0, 0)
    difference, stderr, margin = _mean_difference(xa[kept], xb[kept], weights[kept], high - low)
    return msgspec.structs.replace(
        unpaired,
        difference=difference,
        stderr=stderr,
        interval=(difference - margin, difference + margin),
        paired=True,
        pairs=pairs,
        left_out=ShardSet.of_sorted(left_out),
    )


def _by_shard(job: Job, reports: Sequence[CountedReport]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Each shard's estimate (NaN if missing) and clipped n (0 if missing or distrusted)."""
    result = _final(job).result
    estimates, ns = np.full(job.spec.shards, np.nan), np.zeros(job.spec.shards)
    shards = [one.shard for one in reports]
    estimates[shards], ns[shards] = [one.estimate for one in reports], [float(one.n) for one in reports]
    clipped = list(result.flags.get("n_clipped", ()))
    ns[clipped] = job.spec.rollouts_per_shard or np.delete(ns, clipped).max(initial=1)
    ns[list(result.flags.get("downweighted", ()))] = 0
    return estimates, np.minimum(ns, 1e18)


def _mean_difference(
    a: NDArray[np.float64], b: NDArray[np.float64], ns: NDArray[np.float64], width: float
) -> tuple[float, float, float]:
    """The weighted mean of b - a, its sandwich standard error, and a 95% margin from Student's t."""
    differences, shares = b - a, ns / ns.sum()
    mean = float(shares @ differences)
    effective = 1 / float(shares @ shares)
    degrees = max(effective - 1, 0.5)
    stderr = float(np.linalg.norm(shares * (differences - mean))) * math.sqrt(effective / degrees)
    if np.unique(differences, return_counts=True)[1].max() > len(ns) / 2:
        # Mostly equal differences hide their own noise: no disagreement in 600 rollouts is not +/- 0.
        one_rollout = width or float(np.abs((differences - np.median(differences)) * ns).max()) or 1
        stderr = math.hypot(stderr, 1.5 * one_rollout / float(ns.sum()))
    return mean, stderr, t_975(degrees) * stderr
