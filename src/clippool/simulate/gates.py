"""Whether a run counts. Closing early or losing reports would win on latency, so each result is audited."""

import bisect
import math
from multiprocessing.connection import Connection
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.analysis.audit import pool_reports, with_unused
from clippool.client import AsyncClient
from clippool.model.errors import ClippoolError
from clippool.model.job import Job, Result
from clippool.model.provenance import RETRIED
from clippool.model.report import CountedReport
from clippool.model.rows import Rows
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, key_of
from clippool.pooling import ESTIMATOR_VERSION, pool
from clippool.simulate.generator import Handed
from clippool.simulate.rollouts import Floats
from clippool.simulate.schedule import Sends, due_s, honest_rows, rows_of, sends_of
from clippool.simulate.team import Outcome, digest_of
from clippool.simulate.workload import ROLLOUTS_PER_SHARD, Workload, worker_name

MIN_HEALTHY_COUNTED = 0.995
MAX_ERROR_RATIO = 1.25
MIN_NODES = 3
CLOCK_SLACK_S = 1.0  # parts on other machines start by their own clocks
MAX_SHOWN_FAULTS = 3
MAX_QUOTED_CHARS = 100
HISTORY = (
    "closed_by",
    "earlier_results",
    "partial",
    "closed_at",
    "failures",
    "failed_shards",
    "errors",
    "redone",
    "task_code",
    "task_versions",
    "convicted_workers",
    "unvouched_workers",
    "rollouts_run",
)


class Audit(NamedTuple):
    """One final job. Errors are from the truth, in standard errors of a fault-free run."""

    wrong: str | None
    healthy: int = 0
    healthy_counted: int = 0
    saved_but_missing: int = 0
    error: float = 0
    plain_mean_error: float = 0
    error_without_lies: float = 0
    fault_free_error: float = 0
    job: int = 0
    missing: ShardSet | None = None
    pooled_again: bool = True


class Gate(msgspec.Struct):
    name: str
    passed: bool
    detail: str


async def audit_jobs(_: Connection, load: Workload, outcomes: list[Outcome], handed: Handed) -> list[Audit]:
    audits = []
    async with AsyncClient() as client:
        for outcome in outcomes:
            handle = client.job(load.job_id(outcome.job))
            try:
                audits.append(audit(load, outcome, await handle.status(), await handle.reports(), handed))
            except ClippoolError as error:
                audits.append(Audit(f"{handle.id} cannot be audited: {error}"))
    return audits


def audit(load: Workload, outcome: Outcome, job: Job, reports: list[CountedReport], handed: Handed) -> Audit:
    if job.result is None or digest_of(job) != outcome.digest:
        return Audit(f"{job.id} reads differently the second time")
    sends = sends_of(load, np.array([outcome.job]))
    due = due_s(load, sends)
    in_time = sends[due <= outcome.seen_s + CLOCK_SLACK_S]
    honest = honest_rows(load, np.full(job.spec.shards, outcome.job), np.arange(job.spec.shards))
    if wrong := why_not_sent(reports, _as_sent(load, in_time, honest)) or why_not_pooled(
        job.result, job.spec, reports
    ):
        return Audit(f"{job.id}: {wrong}")
    counted = np.zeros(job.spec.shards, bool)
    counted[[report.shard for report in reports]] = True
    healthy = sends["shard"][sends["healthy"]]

    # The result equals `pool` of its reports, so this is what the service gives when those shards are honest.
    metric = load.metric(outcome.job)
    estimates = [job.result.estimate, job.result.plain_mean]
    estimates += [_estimate(honest[counted], job.spec), _estimate(honest, job.spec)]
    stderr = metric.spread / math.sqrt(ROLLOUTS_PER_SHARD * job.spec.shards)
    errors = (np.array(estimates, float) - metric.truth) / stderr
    lost = saved_but_missing(job, counted, sends, due, handed)
    found = Audit(None, len(healthy), int(counted[healthy].sum()), lost, *errors.tolist())
    return found._replace(job=outcome.job, missing=job.result.missing, pooled_again=_can_pool(job.result))


def saved_but_missing(job: Job, counted: NDArray[np.bool_], sends: Sends, due: Floats, handed: Handed) -> int:
    offered = sends["shard"][np.isin(sends["sender"], handed.workers) & (due <= handed.until_s)]
    keys, key = handed.refused["job"], key_of(job.id)
    refused = handed.refused["shard"][bisect.bisect_left(keys, key) : bisect.bisect_right(keys, key)]
    return len(np.setdiff1d(offered[~counted[offered]], refused))


def _as_sent(load: Workload, sends: Sends, honest: Rows) -> set[CountedReport]:
    """As the service shows them: a later attempt stands in for the draws of an earlier one."""
    rows = zip(rows_of(load, sends, honest).tolist(), sends["sender"].tolist(), strict=True)
    return {
        CountedReport(
            shard,
            attempt,
            x,
            None if precision == math.inf else precision,
            n,
            worker_name(sender),
            lost=(RETRIED,) if attempt else None,
        )
        for (_, shard, attempt, x, precision, n), sender in rows
    }


def why_not_sent(reports: list[CountedReport], sent: set[CountedReport]) -> str | None:
    return next((f"nobody had sent {report}" for report in reports if report not in sent), None)


def _can_pool(result: Result) -> bool:
    """Only the release that made a result has its formulas."""
    return result.estimator_version == ESTIMATOR_VERSION


def why_not_pooled(result: Result, spec: Spec, reports: list[CountedReport]) -> str | None:
    """None if a final result is exactly `pool` of these reports, and they are one for each counted shard."""
    if sorted(report.shard for report in reports) != list(result.counted):
        return "its reports are not one for each counted shard"
    if not _can_pool(result):
        return None
    expected = with_unused(
        pool_reports(spec, reports, doubted=result.doubted_workers, partial=result.partial), result.unused
    )
    # Only the service knows how the job closed, and of the reports that did not count.
    flags = expected.flags | {"conflicting": result.flags.get("conflicting", expected.flags["conflicting"])}
    found, wanted = msgspec.structs.asdict(result) | result.flags, msgspec.structs.asdict(expected) | flags
    for field in sorted((found.keys() | wanted.keys()) - {"flags", *HISTORY}):
        if found.get(field) != wanted.get(field):
            got, want = (str(value)[:MAX_QUOTED_CHARS] for value in (found.get(field), wanted.get(field)))
            return f"{field} is {got}, but its reports pool to {want}"
    return None


def _estimate(rows: Rows, spec: Spec) -> float | None:
    columns = rows["estimate"], rows["precision"], rows["n"]
    return pool(*columns, rollouts_per_shard=spec.rollouts_per_shard, value_range=spec.value_range).estimate


def rms(audits: list[Audit], field: str) -> float:
    errors = [getattr(one, field) for one in audits if not one.wrong]
    return math.hypot(*errors) / math.sqrt(max(len(errors), 1))


def saved_gate(lost: int) -> Gate:
    return Gate("saved", not lost, f"{lost:,} saved reports are missing from results")


def judge(
    audits: list[Audit], jobs: int, nodes: int, final: int | None = None, *, older: bool = False
) -> list[Gate]:
    """`final` is how many of the jobs are, if not all of those were audited. `older`: so is the release."""
    final = len(audits) if final is None else final
    wrong = [one.wrong for one in audits if one.wrong]
    healthy, lost = sum(one.healthy for one in audits), sum(one.saved_but_missing for one in audits)
    share = sum(one.healthy_counted for one in audits) / healthy if healthy else 1
    error, fault_free = rms(audits, "error_without_lies"), rms(audits, "fault_free_error")
    ratio = error / fault_free if fault_free else 1
    exact = f"{len(audits) - len(wrong):,} of {len(audits):,} results equal the pool of reports really sent"
    if others := sum(not one.pooled_again for one in audits):
        exact += f", but {others:,} are another estimator's, so only their reports were checked"
    return [
        Gate("final", final == jobs, f"{final:,} of {jobs:,} jobs are final"),
        Gate("exact", not wrong and (older or not others), "; ".join([exact, *wrong[:MAX_SHOWN_FAULTS]])),
        Gate("coverage", share >= MIN_HEALTHY_COUNTED, f"{share:.3%} of healthy workers' shards are counted"),
        saved_gate(lost),
        Gate("error", ratio <= MAX_ERROR_RATIO, f"without lies, {ratio:.3f} x the error of a fault-free run"),
        Gate("replicas", nodes >= MIN_NODES, f"the cluster has {nodes} nodes"),
    ]
