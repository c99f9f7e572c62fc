"""A job's result, as a pure function of its sealed reports."""

import math
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.censoring import Redos
from clippool.model.codec import to_json, to_json_with_no_shards
from clippool.model.coverage import are_short, metric_coverages, rollouts_run, total_unscored
from clippool.model.draws import DRAWS_FORMAT, Draws
from clippool.model.job import Cause, Job, JobSummary, Result, Status
from clippool.model.note import Note
from clippool.model.older_causes import with_older_causes
from clippool.model.provenance import PROVENANCE_FORMAT
from clippool.model.result import MetricResult, Redone
from clippool.model.rollouts import Layout
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.model.traces import Errors
from clippool.pooling import ESTIMATOR_VERSION, arguments_of, pool_counted, version_for
from clippool.protocol.job.drawn_notes import cut_off_rollouts, failures_in, has_own_draws, with_draws
from clippool.protocol.job.failures import untimed
from clippool.protocol.job.job import counts_of, headline_column
from clippool.protocol.job.looks import GoalUnmet
from clippool.protocol.job.redo_history import history_of
from clippool.protocol.job.spent import count_unmetered, with_spent
from clippool.protocol.job.verdicts import redone_for_verdicts
from clippool.protocol.reports.drawn import STILL_RUNNING
from clippool.protocol.reports.draws.sent import has_sent
from clippool.protocol.reports.failed_draws import errors_in
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.generations import by_generation
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.redone import shards_of, unpack_ranges
from clippool.protocol.reports.reruns import Failed, failed_before, have_failed
from clippool.protocol.reports.sources import Folds
from clippool.protocol.reports.summed import further_runs
from clippool.protocol.reports.values import CONFLICTING, Closed, Entry, RedoDecision, Reports
from clippool.stopping import Scores, pool_to_goal

UNFINISHED_FORMAT, UNFINISHED_ESTIMATOR = 11, 12  # those of release 0.13

_EPOCH = datetime.fromtimestamp(0, UTC)


class Sealed(NamedTuple):
    entry: Entry
    reports: Reports
    digest: bytes
    redos: list[RedoDecision]
    note: Note
    cause: Cause
    is_covered: bool
    doubted: frozenset[str] = frozenset()  # workers, by their record


Pooled = Closed | Exception  # a result, or why there is none


def iso_time(at_ms: int) -> str:
    return f"{_iso_second(at_ms // 1000)}.{at_ms % 1000:03}Z"


@lru_cache(maxsize=256)
def _iso_second(at_s: int) -> str:
    return (_EPOCH + timedelta(seconds=at_s)).isoformat().removesuffix("+00:00")


def redone(redos: list[RedoDecision]) -> list[Redone]:
    return [
        Redone(generation, shards_of(one), one.workers, *map(unpack_ranges, (one.rollouts, one.reopened)))
        for generation, one in by_generation(redos)
    ]


def pool_reports(
    spec: Spec, reports: Reports, failed: Failed = None, doubted: frozenset[str] = frozenset()
) -> Result:
    """Any draws that are open are still running."""
    return _pooled(spec, Folds(spec, reports, STILL_RUNNING), failed, doubted)


def _pooled(
    spec: Spec, folds: Folds, failed: Failed, doubted: frozenset[str], version: int = ESTIMATOR_VERSION
) -> Result:
    rows, name_of, provenance = folds.for_pooling(failed)
    values = rows["values"]
    if spec.metrics:
        values = values[:, [spec.metric_names.index(name) for name in spec.metrics]]
    return pool_counted(
        rows["shard"],
        values,
        rows["worker"],
        name_of,
        unscored=rows["unscored"],
        conflicting=_conflicting(folds.figures),
        doubted=doubted,
        provenance=provenance,
        **arguments_of(spec, version),
    )


def _final_result(sealed: Sealed, folds: Folds, failed: Failed) -> Result | None:
    """A goal that these reports meet stops the job, whatever sealed it."""
    spec, reports, is_covered = sealed.entry.spec, sealed.reports, sealed.is_covered
    version = version_for(sealed.entry.stored.format)
    if not spec.stop or not reports.rows:
        return _pooled(spec, folds, failed, sealed.doubted, version) if is_covered else None
    rows, name_of, provenance = folds.for_pooling(failed)
    result = pool_to_goal(
        spec, Scores.of_rows(spec, rows, provenance), name_of, sealed.doubted, folds.partial, version
    )
    conflicting = ShardSet.of(_conflicting(reports) & result.counted)
    is_final = is_covered or result.closed_by == "stopped"
    return replace(result, flags=result.flags | {"conflicting": conflicting}) if is_final else None


def _conflicting(reports: Reports) -> ShardSet:
    rows = reports.array
    return ShardSet.of_sorted(rows["shard"][rows["attempt"] >= CONFLICTING])


def _without_figures(spec: Spec, reports: Reports) -> Result:
    rows = reports.array
    counted, (n, unscored) = ShardSet.of_sorted(rows["shard"]), counts_of(spec, rows)
    coverages = metric_coverages(n, unscored, spec.shards, headline_column(spec))
    metrics = {
        name: MetricResult(coverage=int((n[:, at] > 0).sum()) / spec.shards, rollout_coverage=coverages[at])
        for at, name in enumerate(spec.metric_names)
    }
    return Result(
        coverage=len(rows) / spec.shards,
        rollout_coverage=coverages[headline_column(spec)],
        metrics={name: metrics[name] for name in spec.metrics or ()},
        unscored=total_unscored(n, unscored, headline_column(spec)),
        short=ShardSet.of_sorted(rows["shard"][are_short(n, unscored)]),
        counted=counted,
        missing=counted.complement(spec.shards),
        flags={"conflicting": _conflicting(reports)},
    )


def _rollouts_run(sealed: Sealed) -> int | None:
    """A scheduler that died took its last counts with it, but a job ran at least its own reports."""
    spec, rows = sealed.entry.spec, sealed.reports.array
    if not spec.task or sealed.entry.stored.format < 3:
        return None
    counted = sum(sealed.note.rollouts_run.values())
    # A table of draws misses none, and a report counts a partial shard's unbegun rollouts as unscored.
    if spec.from_job or not len(rows) or sealed.entry.stored.format >= DRAWS_FORMAT:
        return counted
    reported = rollouts_run(rows["values"][:, :, 2], rows["unscored"], headline_column(spec))
    return max(counted, int(reported.clip(0, spec.most_rollouts or 10**9).sum()))


def _failed_shards(sealed: Sealed, in_draws: list[int]) -> int:
    """A job that an earlier release accepted knows only its listed failures."""
    if not (sealed.note.failed or in_draws):
        return len(sealed.note.failures)
    has_failed = have_failed(sealed.note.failed, sealed.entry.spec.shards)
    has_failed[in_draws] = True
    has_failed[sealed.reports.array["shard"]] = False
    return int(has_failed.sum())


def _errors(spec: Spec, draws: Draws, reports: Reports) -> Errors | None:
    def scores() -> int:
        return int(reports.array["values"][:, headline_column(spec), 2].sum())

    return errors_in(draws, Layout.of(spec).per_shard, scores) if spec.task or spec.from_job else None


def conclude(sealed: Sealed, closed_ms: int) -> Closed | GoalUnmet:
    entry, note, stored = sealed.entry, sealed.note, sealed.reports.for_folding()
    folds = Folds(entry.spec, stored)
    reports, partial, failures = folds.figures, folds.partial, []
    has_versions = bool(entry.versions)  # 0.15's fingerprints are none
    if entry.spec.task and has_own_draws(stored.draws):
        are_lacking = np.ones(entry.spec.shards, bool)
        are_lacking[reports.array["shard"]], are_lacking[list(partial)] = False, True
        are_lacking[cut_off_rollouts(stored.draws) // (per_shard := Layout.of(entry.spec).per_shard)] = True
        failures = failures_in(stored.draws, per_shard, are_lacking)
        note = with_draws(note, stored.draws, failures, runners := folds.runners())
        has_versions |= any(one.version for one in runners)
        if folds.has_summaries:
            note = replace(
                note, rollouts_run={**note.rollouts_run, -1: further_runs(entry.spec, stored.draws)}
            )
    errors = _errors(entry.spec, stored.draws, reports)
    unmetered = count_unmetered(stored.draws) if note.spent or entry.spec.budget else None
    has_history = entry.spec.task and sealed.redos and (stored.rows or has_sent(stored.draws))
    sealed = sealed._replace(reports=reports, note=note)
    del stored  # so that pooling can use its memory
    failed = failed_before(entry, note)
    pooled = None if sealed.cause == "cancelled" else _final_result(sealed, folds, failed)
    if sealed.cause == "stopped" and not (pooled and pooled.closed_by == "stopped"):
        return GoalUnmet(f"job {entry.id} was sealed as stopped without meeting its goal")
    if pooled and pooled.estimate is None:  # every score for the first metric was cut
        pooled = None
    status: Status = "final" if pooled else "cancelled" if sealed.cause == "cancelled" else "incomplete"
    if status == "incomplete" and sealed.cause not in ("deadline", "budget") and not sealed.is_covered:
        raise RuntimeError(f"job {entry.id} was sealed as {sealed.cause} without its coverage")
    result = pooled or _without_figures(entry.spec, reports)
    has_given_up = sealed.cause == "all_shards" and entry.spec.task and result.missing
    result = replace(
        result,
        failures=list(map(untimed, note.failures)),
        failed_shards=_failed_shards(sealed, [one.shard for one in failures]),
        closed_by=result.closed_by or ("map_ended" if has_given_up else sealed.cause),
        earlier_results=entry.spec.earlier_results,
        closed_at=iso_time(closed_ms),
        redone=redone(sealed.redos),
        partial=partial,
        task_code=note.task_code if len(note.task_code) > 1 else {},
        task_versions=sorted(note.task_code) if has_versions and note.task_code else msgspec.UNSET,
        convicted_workers=sorted({*note.convicted_workers, *redone_for_verdicts(sealed.redos)}),
        unvouched_workers=note.unvouched_workers,
        errors=errors or msgspec.UNSET,
        rollouts_run=_rollouts_run(sealed),
        untracked_draws=entry.stored.format < PROVENANCE_FORMAT or entry.untracked_draws or msgspec.UNSET,
    )
    if unmetered is not None:
        result = with_spent(result, entry, note, unmetered)
    if entry.stored.format < PROVENANCE_FORMAT:
        result = with_older_causes(result)
    job = replace(running(entry), status=status, result=result)
    workers = folds.worker_keys() if entry.spec.task else b""
    closed = Closed(
        to_json(job),
        to_json(summary_of(job)),
        sealed.digest,
        entry.accepted_ms,
        closed_ms,
        entry.nonce,
        workers,
        entry.stored.format,
        [redo.request for redo in sealed.redos if redo.request],
        next(iter(note.task_code)) if len(note.task_code) == 1 else "",
        failed=failed,
    )
    # Decoding raises for a figure that is not a number. Sets of shards have none, and would take the longest.
    if replace(closed, body=to_json_with_no_shards(job)).job.id != closed.summary.id:
        raise RuntimeError(f"the result of job {entry.id} does not read back")
    if has_history:
        return replace(closed, redos=Redos(history_of(Layout.of(entry.spec), sealed.redos).workers))
    return closed


def folded_at_close(closed: Closed, rows: Reports) -> Reports:
    """Its rows, or some shards' rows, as the release that closed it folded them."""
    is_stopped = closed.summary.stopped_at is not None
    return folded(
        closed.spec, rows, only_complete=is_stopped, as_before_0_13=_took_unfinished_for_small(closed)
    )


def scores_at_close(closed: Closed, rows: Reports) -> tuple[Scores, dict[int, str], NDArray[np.uint64]]:
    """What its result was pooled from, with the names of those workers, and each report's `sample`."""
    spec, result, is_stopped = closed.spec, closed.job.result, closed.summary.stopped_at is not None
    folds = Folds(spec, rows, only_complete=is_stopped, as_before_0_13=_took_unfinished_for_small(closed))
    reports, name_of, provenance = folds.for_pooling(closed.failed)
    scores, samples = Scores.of_rows(spec, reports, provenance), reports["sample"]
    if result and result.unused:
        counts = np.isin(scores.shard, list(result.counted))
        scores, samples = scores.where(counts), samples[counts]
    scores = scores._replace(shard=scores.shard.astype(np.int64), unscored=scores.unscored.astype(np.int64))
    return scores, {key: name_of(key) for key in distinct(scores.worker).tolist()}, samples.copy()


def _took_unfinished_for_small(closed: Closed) -> bool:
    """Before 0.13, a scheduled shard under `max_rollouts_per_shard` ended with its last known draw."""
    spec, most = closed.spec, closed.spec.most_rollouts
    if closed.format >= UNFINISHED_FORMAT or not (spec.task and most) or spec.planned_rollouts:
        return False
    if not (result := closed.job.result):
        return False
    if result.estimator_version:
        return result.estimator_version < UNFINISHED_ESTIMATOR
    # With no estimate it names no release. Since 0.13, scored and unscored rollouts fill the shards.
    filled = (result.rollout_coverage or 0) * spec.shards + (result.unscored or 0) / most
    return not math.isclose(filled, len(result.counted))


def without_unused(closed: Closed, sealed: Reports) -> Reports:
    """A job keeps the reports past its stop with those that it counted."""
    if not closed.spec.stop or not (result := closed.job.result) or not result.unused:
        return sealed
    return replace(sealed, rows=sealed.array[np.isin(sealed.array["shard"], list(result.counted))].tobytes())


def task_code_of(closed: Closed, workers: frozenset[str]) -> dict[str, list[str]]:
    """The code that these workers ran, so that a job that takes their reports over can show a mixture."""
    if closed.only_task_code:
        return {closed.only_task_code: sorted(workers)} if workers else {}
    ran = result.task_code if (result := closed.job.result) else {}
    return {code: both for code, names in ran.items() if (both := sorted(workers.intersection(names)))}


def running(entry: Entry) -> Job:
    """The running job, without its `progress`."""
    accepted_at = iso_time(entry.accepted_ms)
    return Job(id=entry.id, status="running", spec=entry.spec, accepted_at=accepted_at, owner=entry.owner)


def _least_coverage(result: Result) -> float | None:
    return min((one.rollout_coverage for one in result.metrics.values()), default=result.rollout_coverage)


def summary_of(job: Job) -> JobSummary:
    result = job.result
    return JobSummary(
        id=job.id,
        status=job.status,
        shards=job.spec.shards,
        accepted_at=job.accepted_at,
        coverage=result.coverage if result else None,
        estimate=result.estimate if result else None,
        labels=job.spec.labels,
        interval=result.interval if result else None,
        owner=job.owner,
        shared_with=job.spec.shared_with or msgspec.UNSET,
        from_job=job.spec.from_job or msgspec.UNSET,
        metric=next(iter(job.spec.metrics or ()), ""),
        rollout_coverage=_least_coverage(result) if result else None,
        stopped_at=result.stop.shards if result and result.stop and result.closed_by == "stopped" else None,
    )
