"""Check a result against its counted reports. Loads numpy."""

import math
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.coverage import total_unscored
from clippool.model.errors import Conflict, Invalid
from clippool.model.job import Job
from clippool.model.older_causes import with_older_causes
from clippool.model.report import CountedReport, Measure
from clippool.model.result import MetricResult, Result
from clippool.model.scores import NO_SCORE
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, key_of
from clippool.model.stop import Stop
from clippool.pooling import ESTIMATOR_VERSION, VERSIONS, arguments_of, pool_counted
from clippool.pooling.provenances import column_of
from clippool.stopping import Rule, Scores, pool_to_goal, with_baseline

# Another processor or numpy build may round the last digits differently.
RELATIVE_TOLERANCE = 1e-9
MUCH_NARROWER = 0.6  # of the width that today's estimator gives

# These record how the job ran, which its counted reports do not show.
_HISTORY = {
    "failures",
    "failed_shards",
    "errors",
    "closed_by",
    "closed_at",
    "redone",
    "task_code",
    "task_versions",
    "convicted_workers",
    "unvouched_workers",
    "rollouts_run",
    "spent",
    "unmetered_draws",
    "earlier_results",
    "partial",
    "interrupted",
    "untracked_draws",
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
    5: "clippool 0.6",
    6: "clippool 0.7",
    7: "clippool 0.8",
    8: "clippool 0.9",
    9: "clippool 0.10",
    10: "clippool 0.11",
    11: "clippool 0.12",
    12: "clippool 0.13",
    13: "clippool 0.14",
}


Counted = tuple[Job, Sequence[CountedReport]]


class Mismatch(msgspec.Struct, frozen=True):
    field: str
    stored: Any
    recomputed: Any


class Verification(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    matches: bool
    reports: int
    mismatches: list[Mismatch]
    recompute_with: str | None = None  # the release whose estimator pooled it, if only counts were checked
    outdated: list[
        Mismatch
    ] = []  # an earlier estimator's intervals and verdict that today's does not bear out


def verify(job: Job, reports: Sequence[CountedReport], baseline: Counted | None = None) -> Verification:
    """Recompute a closed job's result, with every metric and group, from its counted reports.

    Of an earlier estimator's result, this checks the counts and the figures whose formulas have not changed,
    and names the release that can recompute the rest. With a goal's `baseline`, its verdict is also held to
    today's reading of that job.
    """
    if job.result is None:
        raise Conflict(f"job {job.id} is still running, so it has no result to verify")
    version = job.result.estimator_version
    if version is None and job.spec.planned_rollouts and _ignores_plan(job.spec, job.result, reports):
        return verify(msgspec.structs.replace(job, spec=job.spec.as_before_plans()), reports, baseline)
    has_formulas = version in (None, *VERSIONS)
    to_goal = has_formulas and job.status != "cancelled"
    pooled = pool_reports(
        job.spec,
        reports,
        to_goal=to_goal,
        doubted=job.result.doubted_workers,
        partial=job.result.partial,
        version=version if version and has_formulas else ESTIMATOR_VERSION,
    )
    pooled = with_unused(pooled, job.result.unused)
    if job.result.untracked_draws is True and job.result == with_older_causes(job.result):
        pooled = with_older_causes(pooled)
    if job.status == "final" and has_formulas:
        stored, recomputed = dict(_fields(job.result)), dict(_fields(pooled))
    else:
        counts = [
            *_COUNTS,
            *(() if job.result.rollout_coverage is None else ("rollout_coverage", "unscored")),
        ]
        stored = {name: getattr(job.result, name) for name in (*counts, *(_FIGURES if has_formulas else ()))}
        recomputed = {name: getattr(pooled, name) for name in counts}
    if version not in VERSIONS and stored.get("unscored") == sum(one.unscored for one in reports):
        del stored["unscored"], recomputed["unscored"]  # before 0.6, it was only what the reports said
    stored["reports"], recomputed["reports"] = len(job.result.counted), len(reports)
    if job.result.closed_by == "stopped" and not has_formulas:  # another estimator may stop elsewhere
        stored, recomputed = (
            {name: own[name] for name in ("counted", "reports")} for own in (stored, recomputed)
        )
    elif job.status != "cancelled":
        stored["stopped"], recomputed["stopped"] = (
            one.closed_by == "stopped" for one in (job.result, pooled)
        )
        # Releases before 0.5 held only the first metric to `min_coverage`.
        parts: list[Any] = [pooled, *(pooled.metrics.values() if has_formulas else ())]
        is_covered = all((one.rollout_coverage or 0) >= job.spec.min_coverage for one in parts)
        is_covered &= pooled.estimate is not None or not has_formulas
        is_covered |= pooled.closed_by == "stopped"
        stored["status"], recomputed["status"] = job.status, "final" if is_covered else "incomplete"
    outdated: list[Mismatch] = []
    if job.status == "final" and version and version < ESTIMATOR_VERSION and reports:
        today = _as_of_today(job.spec, job.result, reports)
        unchanged = _unchanged(job.result, today, any(one.ran_by for one in reports)) * (not has_formulas)
        for found, is_missed in _outdated(job.result, today):
            outdated.append(found)
            if is_missed and "estimate" in unchanged and found.field == "interval":
                stored[found.field], recomputed[found.field] = found.stored, found.recomputed
        for name in unchanged if version >= 3 else ():
            stored[name], recomputed[name] = getattr(job.result, name), getattr(today, name)
    if job.status == "final" and baseline and reports:
        listed = {one.field for one in outdated}
        outdated += [one for one in _misread(job, job.result, reports, baseline) if one.field not in listed]
    mismatches = [
        Mismatch(name, stored.get(name), recomputed.get(name))
        for name in stored | recomputed
        if not _same(stored.get(name), recomputed.get(name))
    ]
    release = (
        None if has_formulas else _RELEASES.get(version, f"a later release, with estimator version {version}")
    )
    if version == 3 and job.spec.stop:
        release = "clippool 0.5.0"
    return Verification(
        id=job.id,
        matches=not mismatches,
        reports=len(reports),
        mismatches=mismatches,
        recompute_with=release,
        outdated=outdated,
    )


def _ignores_plan(spec: Spec, result: Result, reports: Sequence[CountedReport]) -> bool:
    """A result with no estimate names no estimator, so only its counts show that it is from before plans."""
    scores = scores_and_names(spec, reports)[0]
    return result.unscored <= total_unscored(scores.values[:, :, 2], scores.unscored)


def _as_of_today(spec: Spec, result: Result, reports: Sequence[CountedReport]) -> Result:
    """Today's figures for these reports, at the look where the job ended."""
    if not result.stop:
        return pool_reports(spec, reports, to_goal=False, doubted=result.doubted_workers)
    rule = Rule(spec, frozenset(result.doubted_workers))
    look = rule.look(rule.order[: result.stop.shards], *scores_and_names(spec, reports))
    stop = msgspec.structs.replace(result.stop, outcome=look.outcome)
    if paired := look.difference:
        stop = msgspec.structs.replace(stop, difference=paired.difference, interval=paired.interval)
    return msgspec.structs.replace(look.pooled, interval=look.interval, stop=stop)


def _misread(job: Job, result: Result, reports: Sequence[CountedReport], baseline: Counted) -> list[Mismatch]:
    """A spec holds its baseline as it was read on acceptance, perhaps by an earlier release."""
    if not result.stop:
        return []
    try:
        spec = with_baseline(job.spec, baseline[0], scores_and_names(baseline[0].spec, baseline[1])[0])
    except Invalid:  # today it would be refused
        return [Mismatch("stop.outcome", result.stop.outcome, "unmet")] * (result.stop.outcome != "unmet")
    if spec == job.spec:
        return []
    found = _outdated(result, _as_of_today(spec, result, reports))
    return [one for one, _ in found if one.field.startswith("stop.")]


def _outdated(result: Result, today: Result) -> Iterator[tuple[Mismatch, bool]]:
    """What today's estimator does not bear out, and whether it is an interval that misses its estimate."""
    metrics = [name for name in list(result.metrics)[1:] if name in today.metrics]
    parts: list[tuple[str, Result | MetricResult, Result | MetricResult]] = [("", result, today)]
    parts += [(f"metrics.{name}.", result.metrics[name], today.metrics[name]) for name in metrics]
    intervals, may_be_narrow = [], None
    for path, old, new in parts:
        intervals.append((f"{path}interval", old.interval, new.interval, new.estimate))
        if result.closed_by != "stopped":
            fixed = old.interval_these_tasks, new.interval_these_tasks
            intervals.append((f"{path}interval_these_tasks", *fixed, new.estimate))
        intervals += [
            (f"{path}by_group.{name}.interval", old.by_group[name].interval, own.interval, own.estimate)
            for name, own in new.by_group.items()
            if name in old.by_group
        ]
    if result.stop and today.stop:
        intervals.append(("stop.interval", result.stop.interval, today.stop.interval, today.stop.difference))
        if not _is_borne_out(result.stop, today.stop):
            yield Mismatch("stop.outcome", result.stop.outcome, today.stop.outcome), False
        elif result.closed_by == "stopped" and result.estimator_version == 7:
            may_be_narrow = "stop.interval"  # it lacks only the room for shifts that its look cannot rule out
    for field, stored, ours, estimate in intervals:
        if stored and ours and estimate is not None:
            is_missed = not _same(min(max(estimate, stored[0]), stored[1]), estimate)
            is_narrow = stored[1] - stored[0] < MUCH_NARROWER * (ours[1] - ours[0])
            if is_missed or (is_narrow and field != may_be_narrow):
                yield Mismatch(field, stored, ours), is_missed


def _is_borne_out(stop: Stop, today: Stop) -> bool:
    """An interval within the margin may show a gain or a loss as well."""
    low, high = today.interval or (0.0, 0.0)
    return stop.outcome in ("unmet", today.outcome, "better" if low > 0 else "worse" if high < 0 else None)


def _unchanged(result: Result, today: Result, is_shared: bool) -> list[str]:
    """The figures that every estimator since version 3 computes alike: the estimate too, if it is plain."""
    is_plain = not any(
        one.flags.get("downweighted") or one.precision_share or one.age_correction for one in (result, today)
    )
    # These versions left a shared shard's absurd scores out of the plain mean too.
    may_lack_scores = result.estimator_version in (9, 10, 11) and bool(result.flags.get("downweighted"))
    return ["plain_mean", "rollouts"] * (not (may_lack_scores and is_shared)) + ["estimate"] * is_plain


def values_of(spec: Spec, reports: Sequence[CountedReport]) -> NDArray[np.float64]:
    """Each report's (estimate, precision, n) for each of the job's metrics, in their declared order."""
    others, blank = list(spec.metrics or ())[1:], Measure(*NO_SCORE[:2], 0)
    by_metric: list[Sequence[CountedReport | Measure]] = [reports]
    by_metric += [[(one.metrics or {}).get(name, blank) for one in reports] for name in others]
    values = np.empty((len(reports), 1 + len(others), 3))
    for at, own in enumerate(by_metric):
        values[:, at, 0], values[:, at, 2] = [one.estimate for one in own], [one.n for one in own]
        values[:, at, 1] = [one.precision or math.inf for one in own]
    return values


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
    provenance = column_of([one.provenance for one in reports])
    return Scores(shards, values_of(spec, reports), keys, unscored, provenance), name_of


def pool_reports(
    spec: Spec,
    reports: Sequence[CountedReport],
    *,
    to_goal: bool = True,
    doubted: Iterable[str] = (),
    partial: Collection[int] = (),
    version: int = ESTIMATOR_VERSION,
) -> Result:
    """What a job with this spec makes of these reports. Of a repeated shard, the first counts."""
    scores, name_of = scores_and_names(spec, reports)
    if spec.stop and to_goal and reports:
        return pool_to_goal(spec, scores, name_of, frozenset(doubted), partial, version)
    shards, values, keys, unscored, provenance = scores
    return pool_counted(
        shards,
        values,
        keys,
        name_of,
        unscored=unscored,
        provenance=provenance,
        doubted=frozenset(doubted),
        **arguments_of(spec, version),
    )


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
