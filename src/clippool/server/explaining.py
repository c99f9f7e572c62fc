"""Reports as a team reads them, and the sentences that explain a shard or a job's wait."""

import math
from collections import Counter
from collections.abc import Iterator
from typing import Any, Literal

from clippool.model.job import Failure, Job, Result
from clippool.model.provenance import (
    EVERY_ROLLOUT,
    Source,
    unpack_ran_by,
    unpack_scores,
    unpack_seconds,
    worker_of,
)
from clippool.model.report import CountedReport, Measure
from clippool.model.result import GroupResult, MetricResult, Redone
from clippool.model.spec import Spec
from clippool.model.views import Explanation, Peek, Provisional, ProvisionalMetric
from clippool.protocol.job.job import headline_column
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.names import names_of
from clippool.protocol.reports.reruns import Failed, with_reruns
from clippool.protocol.reports.values import CONFLICTING, Reports

State = Literal["counted", "missing", "void", "late", "skipped", "unused"]


def counted_reports(spec: Spec, reports: Reports, start: int, end: int) -> Iterator[CountedReport]:
    """The reports at indexes `start` to `end`."""
    rows, names, headline = reports.array[start:end], spec.metric_names, headline_column(spec)
    fields = "worker", "shard", "attempt", "generation", "unscored", "sample", "values"
    for worker, shard, attempt, generation, unscored, sample, values in zip(
        *(rows[f].tolist() for f in fields), strict=True
    ):
        x, p, n = values[headline]
        metrics = (
            {name: _measure(*one) for name, one in zip(names, values, strict=False) if one[2]}
            if names
            else None
        )
        source = reports.names[worker]
        yield CountedReport(
            shard, attempt % CONFLICTING, x, None if p == math.inf else p, int(n), worker_of(source),
            unscored, generation, metrics, sample, *_provenance_fields(source, names),
        )  # fmt: skip


def _provenance_fields(source: Source, metrics: tuple[str, ...]) -> tuple[Any, ...]:
    if isinstance(source, str):
        return ()
    seconds = unpack_seconds(source.seconds) if source.seconds else None
    scores = unpack_scores(source.scores, metrics) if source.scores else None
    return source.others, source.token, source.lost, seconds, scores, unpack_ran_by(source.ran_by)


def _measure(estimate: float, precision: float, n: float) -> Measure:
    return Measure(estimate, None if precision == math.inf else precision, int(n))


def _figures(pooled: Result | MetricResult | GroupResult) -> dict[str, Any]:
    return {
        "coverage": pooled.coverage,
        "rollout_coverage": pooled.rollout_coverage or 0.0,
        "provisional_estimate": pooled.estimate,
        "provisional_interval": pooled.interval,
    }


def _by_group(pooled: Result | MetricResult) -> dict[str, Provisional]:
    return {name: Provisional(**_figures(group)) for name, group in pooled.by_group.items()}


def peek(job_id: str, spec: Spec, pooled: Result, age_s: float) -> Peek:
    return Peek(
        id=job_id,
        suspect_workers=pooled.suspect_workers,
        by_group=_by_group(pooled),
        metrics={
            name: ProvisionalMetric(by_group=_by_group(metric), **_figures(metric))
            for name, metric in pooled.metrics.items()
        },
        deadline_in_s=max(spec.deadline_s - age_s, 0),
        **_figures(pooled),
    )


def _report_of(
    spec: Spec, reports: Reports, shard: int, failed: Failed, outdated: Outdated | None = None
) -> CountedReport | None:
    at, end = reports.array["shard"].searchsorted([shard, shard + 1]).tolist()
    if at == end:
        return None
    if outdated and outdated.generations:
        at += int(outdated.knowing(reports.names.get).are_older(reports.array[at:end]).argmin())
    row = reports.array[at : at + 1]
    alone = Reports(row.tobytes(), names_of(row["worker"], reports.names), reports.metrics)
    return next(counted_reports(spec, with_reruns(spec, alone, failed), 0, 1))


def _by(report: CountedReport | None) -> str:
    return f" by {report.worker}" if report and report.worker else ""


def _provenance_text(report: CountedReport | None) -> str:
    if not report:
        return ""
    text = f" Some of its rollouts ran on {', '.join(report.others)}." if report.others else ""
    if whole := [one.cause for one in report.lost or () if one.rollout == EVERY_ROLLOUT]:
        text += f" All of its scores stand in for those of an earlier attempt, which were lost ({whole[0]})."
    elif report.lost:
        first_causes = Counter({one.rollout: one.cause for one in reversed(report.lost)}.values())
        causes = ", ".join(f"{count:,} {cause}" for cause, count in sorted(first_causes.items()))
        text += f" The first draw was lost in {first_causes.total():,} of its rollouts ({causes})."
    return text + (f" The token {report.token} sent it." if report.token else "")


def _is_redone(spec: Spec, shard: int, redo: Redone) -> bool:
    firsts, lasts = redo.rollouts.edges.T // (spec.most_rollouts or 1)
    return shard in redo.shards or bool(((firsts <= shard) & (shard <= lasts)).any())


def _why_absent(spec: Spec, shard: int, failures: list[Failure], redone: list[Redone]) -> tuple[bool, str]:
    """Whether its earlier report is void, and the sentences that say what is known."""
    void, text = next((one for one in reversed(redone) if _is_redone(spec, shard, one)), None), ""
    if void:
        what = "its earlier reports" if shard in void.shards else "some of its rollouts"
        text = f" Redo {void.generation} made {what} void."
    for failure in failures:
        where = f" on {failure.worker}" if failure.worker else ""
        cause = (failure.error.strip().splitlines() or [""])[-1]
        text += f" Attempt {failure.attempt} failed{where}: {cause}"
    if not text and (needs := spec.needs_by_group[spec.group_index()[shard]]):
        text = (
            f" It needs a worker that has {' and '.join(sorted(needs))}, and none has finished or failed it."
        )
    return bool(void), text or " No failure was recorded for it."


def _explanation(job_id: str, spec: Spec, shard: int, predicate: str, **fields: Any) -> Explanation:
    """`predicate` completes a sentence whose subject is the shard."""
    group = list(spec.groups)[spec.group_index()[shard]] if spec.groups else None
    name = spec.name_of(shard)
    text = f"Shard {shard}{f' ({name!r})' if name else ''} {predicate}"
    return Explanation(job=job_id, shard=shard, name=name, group=group, text=text, **fields)


def explain_open(
    job_id: str,
    spec: Spec,
    shard: int,
    reports: Reports,
    failures: list[Failure],
    redone: list[Redone],
    failed: Failed,
) -> Explanation:
    if report := _report_of(spec, reports, shard, failed):
        text = f"has a report{_by(report)}. It is weighed when the job closes.{_provenance_text(report)}"
        return _explanation(job_id, spec, shard, text, state="counted", report=report)
    failures = [failure for failure in failures if failure.shard == shard]
    is_void, why = _why_absent(spec, shard, failures, redone)
    state: State = "void" if is_void else "missing"
    return _explanation(job_id, spec, shard, f"has no report yet.{why}", state=state, failures=failures)


def explain_closed(
    job: Job, shard: int, reports: Reports | None, outdated: Outdated, failed: Failed
) -> Explanation:
    """`reports` is the counted ones if the shard is counted or unused, and else the late ones.

    It is None if they are no longer kept.
    """
    if not (result := job.result):
        raise ValueError(f"job {job.id} is not closed")
    report = _report_of(job.spec, reports or Reports(), shard, failed, outdated)
    unknown = "" if reports else " Whether one came later is not known, since late reports have expired."
    if shard in result.counted:
        flags = [flag for flag, shards in result.flags.items() if shard in shards]
        for name, metric in list(result.metrics.items())[1:]:
            flags += [f"{name}: {flag}" for flag, shards in metric.flags.items() if shard in shards]
        text = f"was counted, from a report{_by(report)}"
        text += f", and flagged as {' and '.join(flags)}." if flags else ", with no flag."
        if shard in result.short:
            text += " Some of its rollouts lack a score."
        text += _provenance_text(report)
        if "redrawn" in flags:
            text += " Reruns stand in for lost draws, and the job's interval allows for that."
        if report and report.worker in result.suspect_workers:
            text += f" Its worker's reports are unlike the other workers', so {report.worker} is a suspect."
        return _explanation(job.id, job.spec, shard, text, state="counted", report=report, flags=flags)
    if result.stop and (shard in result.skipped or shard in result.unused):
        text = f"was not needed, since the job met its goal after {result.stop.shards:,} shards."
        if report:
            text += f" It has a report{_by(report)}, which a job with from_job would take over."
        elif shard in result.skipped and unknown:
            text += f" It had no report then.{unknown}"
        past: State = "unused" if shard in result.unused else "late" if report else "skipped"
        return _explanation(job.id, job.spec, shard, text, state=past, report=report)
    failures = [failure for failure in result.failures if failure.shard == shard]
    is_void, why = _why_absent(job.spec, shard, failures, result.redone)
    text = f"had no report when the job closed ({result.closed_by}).{why}{unknown}"
    if report:
        text += f" A report{_by(report)} came later, and a job with from_job would take it over."
    state: State = "late" if report else "void" if is_void else "missing"
    return _explanation(job.id, job.spec, shard, text, state=state, report=report, failures=failures)


def waiting_for(
    spec: Spec, counted: int, coverages: list[float], map_ended: bool, workers: int | None
) -> str | None:
    """What a running job needs other than the reports that are on their way, as `Progress` says it.

    `coverages` has each metric's share of scored rollouts, in the order of their names.
    """
    if counted >= spec.min_shards and (least := min(coverages)) < spec.min_coverage:
        metric = f" for {spec.metric_names[coverages.index(least)]!r}" if spec.metrics else ""
        uneven = (
            " If its shards are meant to differ in size, give the new job max_rollouts_per_shard instead."
        )
        return (
            f"Only {least:.1%} of the rollouts have a score{metric}, and min_coverage is "
            f"{spec.min_coverage:g}: run the shards in `short` again with redo, or cancel the job "
            f"and submit it with from_job and without_shards.{uneven if spec.planned_rollouts else ''}"
        )
    if spec.close == "hold" and not map_ended and (counted >= spec.min_shards or (spec.stop and counted)):
        return "It is held: review it with `peek`, and then `redo` or `close` it."
    if spec.task and workers == 0 and counted < spec.shards:
        version = f" --task-version {spec.task_version}" if spec.task_version else ""
        has = "".join(f" --has {need}" for need in sorted(frozenset().union(*spec.needs_by_group)))
        return f"No worker runs its task: start `clippool worker --task {spec.task}{version}{has}`."
    if counted < spec.min_shards:
        lacking = spec.min_shards - counted
        return (
            f"The map phase has ended, but min_coverage needs {lacking} more shards." if map_ended else None
        )
    if spec.close == "manual" and not spec.task and not map_ended:
        return "It has enough coverage, and waits for its last shards or for `close`."
    return None
