"""Check a result against its counted reports. Loads numpy."""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.errors import Conflict
from clippool.model.job import Job
from clippool.model.report import CountedReport
from clippool.model.result import Result
from clippool.model.scores import NO_SCORE
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, key_of
from clippool.pooling import ESTIMATOR_VERSION, arguments_of, pool_counted
from clippool.stopping import Rule, Scores, estimator_version_of, pool_to_goal

# Another processor or numpy build may round the last digits differently.
RELATIVE_TOLERANCE = 1e-9

# These record how the job ran, which its counted reports do not show.
_HISTORY = {
    "failures",
    "closed_by",
    "closed_at",
    "redone",
    "task_code",
    "convicted_workers",
    "unvouched_workers",
    "rollouts_run",
    "earlier_results",
}
# A job that is not final publishes no figure but these.
_COUNTS = ("coverage", "counted", "missing")
_FIGURES = ("estimate", "stderr", "interval")
# By estimator version. Release 0.5.1 made version 4 for a job with a goal, and 3 for the others.
_RELEASES: dict[int | None, str] = {
    1: "clippool 0.3",
    2: "clippool 0.4",
    3: "clippool 0.5",
    4: "clippool 0.5.1",
}


class Mismatch(msgspec.Struct, frozen=True):
    field: str
    stored: Any
    recomputed: Any


class Verdict(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    matches: bool
    reports: int
    mismatches: list[Mismatch]
    recompute_with: str | None = None  # the release whose estimator pooled it, if only counts were checked


def verify(job: Job, reports: Sequence[CountedReport]) -> Verdict:
    """Recompute a closed job's result, with every metric and group, from its counted reports.

    Of a result that another estimator pooled, only what both estimators share is checked.
    """
    if job.result is None:
        raise Conflict(f"job {job.id} is still running, so it has no result to verify")
    version = job.result.estimator_version
    is_current = version in (None, estimator_version_of(job.spec))
    pooled = pool_reports(job.spec, reports, to_goal=is_current and job.status != "cancelled")
    pooled = with_unused(pooled, job.result.unused)
    if job.status == "final" and is_current:
        stored, recomputed = dict(_fields(job.result)), dict(_fields(pooled))
    else:
        counts = [
            *_COUNTS,
            *(() if job.result.rollout_coverage is None else ("rollout_coverage", "unscored")),
        ]
        stored = {name: getattr(job.result, name) for name in (*counts, *(_FIGURES if is_current else ()))}
        recomputed = {name: getattr(pooled, name) for name in counts}
    if version != ESTIMATOR_VERSION and stored.get("unscored") == sum(one.unscored for one in reports):
        del stored["unscored"], recomputed["unscored"]  # before 0.6, it was only what the reports said
    stored["reports"], recomputed["reports"] = len(job.result.counted), len(reports)
    if job.result.closed_by == "stopped" and not is_current:  # another estimator may stop elsewhere
        stored, recomputed = {"reports": stored["reports"]}, {"reports": len(reports)}
    elif job.status != "cancelled":
        stored["stopped"], recomputed["stopped"] = (
            one.closed_by == "stopped" for one in (job.result, pooled)
        )
        # Releases before 0.5 held only the first metric to `min_coverage`.
        parts: list[Any] = [pooled, *(pooled.metrics.values() if is_current else ())]
        is_covered = all((one.rollout_coverage or 0) >= job.spec.min_coverage for one in parts)
        is_covered &= pooled.estimate is not None or not is_current
        is_covered |= pooled.closed_by == "stopped"
        stored["status"], recomputed["status"] = job.status, "final" if is_covered else "incomplete"
    if job.status == "final" and version in (3, 4):
        of_result, of_reports = _figures_of_0_5(job.spec, job.result, reports)
        stored, recomputed = stored | of_result, recomputed | of_reports
    mismatches = [
        Mismatch(name, stored.get(name), recomputed.get(name))
        for name in stored | recomputed
        if not _same(stored.get(name), recomputed.get(name))
    ]
    release = (
        None if is_current else _RELEASES.get(version, f"a later release, with estimator version {version}")
    )
    if version == 3 and job.spec.stop:
        release = "clippool 0.5.0"
    return Verdict(
        id=job.id, matches=not mismatches, reports=len(reports), mismatches=mismatches, recompute_with=release
    )


def _figures_of_0_5(
    spec: Spec, result: Result, reports: Sequence[CountedReport]
) -> tuple[dict[str, Any], dict[str, Any]]:
    """As stored and as recomputed. Its intervals were others, but a plain estimate is still the same."""
    scores, name_of = scores_and_names(spec, reports)
    if result.stop:
        rule = Rule(spec)
        pooled = rule.look(rule.order[: result.stop.shards], scores, name_of).pooled
    else:
        pooled = pool_reports(spec, reports)
    names = ["plain_mean", "rollouts"]
    if not any(one.flags.get("downweighted") or one.precision_share for one in (result, pooled)):
        names.append("estimate")
    stored, recomputed = ({name: getattr(one, name) for name in names} for one in (result, pooled))
    return stored, recomputed


def values_of(spec: Spec, reports: Sequence[CountedReport]) -> NDArray[np.float64]:
    """Each report's (estimate, precision, n) for each of the job's metrics, in their declared order."""
    others = list(spec.metrics or ())[1:]
    measures = (one for report in reports for one in (report, *map((report.metrics or {}).get, others)))
    values = [
        (one.estimate, one.precision or math.inf, float(one.n)) if one else NO_SCORE for one in measures
    ]
    return np.array(values, np.float64).reshape(len(reports), 1 + len(others), 3)


def worker_keys(reports: Sequence[CountedReport]) -> NDArray[np.uint64]:
    return np.array([key_of(one.worker) if one.worker else 0 for one in reports], np.uint64)


def scores_and_names(spec: Spec, reports: Sequence[CountedReport]) -> tuple[Scores, Callable[[int], str]]:
    by_shard = {one.shard: one for one in reversed(reports)}
    reports = [by_shard[shard] for shard in sorted(by_shard)]
    keys = worker_keys(reports)
    shards, unscored = (
        np.array([getattr(one, name) for one in reports], np.int64) for name in ("shard", "unscored")
    )
    name_of = {key: one.worker for key, one in zip(keys.tolist(), reports, strict=True)}.__getitem__
    return Scores(shards, values_of(spec, reports), keys, unscored), name_of


def pool_reports(spec: Spec, reports: Sequence[CountedReport], *, to_goal: bool = True) -> Result:
    """What a job with this spec makes of these reports. Of a repeated shard, the first counts."""
    scores, name_of = scores_and_names(spec, reports)
    if spec.stop and to_goal and reports:
        return pool_to_goal(spec, scores, name_of)
    shards, values, keys, unscored = scores
    return pool_counted(shards, values, keys, name_of, unscored=unscored, **arguments_of(spec))


def with_unused(pooled: Result, unused: ShardSet) -> Result:
    """The counted reports do not show which of the shards past a stop have a report."""
    unused = ShardSet.of(unused & pooled.skipped)
    return msgspec.structs.replace(pooled, unused=unused, skipped=pooled.skipped - unused)


def _fields(value: Any, path: str = "") -> Iterator[tuple[str, Any]]:
    """Every figure under its dotted name, such as "metrics.cost.by_group.math.estimate"."""
    if isinstance(value, msgspec.Struct):
        parts = {name: part for name, part in msgspec.structs.asdict(value).items() if name not in _HISTORY}
        if "flags" in parts:  # the copies that conflicted are gone
            parts["flags"] = {
                name: ids for name, ids in parts["flags"].items() if ids and name != "conflicting"
            }
        value = parts
    elif isinstance(value, list) and value and isinstance(value[0], msgspec.Struct):
        value = dict(enumerate(value))
    if isinstance(value, dict):
        for name, part in value.items():
            yield from _fields(part, f"{path}.{name}" if path else name)
    else:
        yield path, value


def _same(stored: Any, recomputed: Any) -> bool:
    if isinstance(stored, float) and isinstance(recomputed, float):
        return math.isclose(stored, recomputed, rel_tol=RELATIVE_TOLERANCE)
    if isinstance(stored, tuple) and isinstance(recomputed, tuple):
        return all(map(_same, stored, recomputed))
    return bool(stored == recomputed)
