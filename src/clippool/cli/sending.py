"""Sending the reports that `clippool report` has read. Loads the client and numpy."""

import asyncio
import math
from collections.abc import Awaitable
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np

from clippool import formats
from clippool.cli import render
from clippool.cli.shared_shards import MAX_OPEN_REPORTERS, SharedShards
from clippool.client import AsyncClient
from clippool.client.errors import Undelivered, Unsaved
from clippool.client.names import job_key
from clippool.client.reporting.reporter import NOBODY
from clippool.formats import FileReports, Rules, Source
from clippool.formats.running import fitting
from clippool.model.errors import ClippoolError, Forbidden, Invalid, NotFound
from clippool.model.job import Job
from clippool.model.provenance import Provenance, extra_bytes, unpack_ran_by, unpack_seconds, workers_of
from clippool.model.rollouts import why_no_single_rollouts
from clippool.model.rows import Rows
from clippool.model.spec import check_job_id

MAX_LISTED_BYTES = 4 * 2**20  # of unsaved reports' lists of rollouts, which would soon fill a reporter


class Part(NamedTuple):
    reports: FileReports
    metrics: list[str]  # sorted; empty for the headline alone, all that a job with no named metrics takes
    columns: list[int]  # where each of those is in the reports' values
    job: Job | None  # that it was fitted to, as it was then


async def _look_up(ids: list[str]) -> dict[str, Job]:
    """Without the jobs that do not exist. Empty if the token may only report."""
    jobs = {}
    async with AsyncClient() as client:
        with suppress(Forbidden):
            for id in ids:
                with suppress(NotFound):
                    jobs[id] = await client.job(id).status()
    return jobs


def parts_of(sources: list[Source], rules: Rules, first_shard: int | None, whole_shards: bool) -> list[Part]:
    """What to send to each job. Raises before anything is sent if any part does not fit its job."""
    ids = [rules.job] if rules.job else formats.jobs_in(sources, rules)
    if ids == [""]:
        raise Invalid("the file has no job column: name the job with --job")
    jobs = asyncio.run(_look_up(list(map(check_job_id, ids))))
    specs = {id: job.spec for id, job in jobs.items()}
    rules_of = {
        id: fitting.rules_for(specs[id], rules, first_shard is None) if id in specs else rules for id in ids
    }
    parts = []
    for reports in formats.read_by_job(sources, rules_of):
        spec = specs.get(reports.job)
        reports = fitting.fit(reports, spec, first_shard, whole_shards, sources)
        names = (spec and fitting.names_in_job(reports.metrics, spec)) or reports.metrics * (
            len(rules.metrics) > 1
        )
        if len(reports.metrics) > 1 and not names:
            reports.notes.append(
                f"only {reports.metrics[0]!r} is sent: for more, the job must declare them, "
                "or --metric name them"
            )
        reports = reports.scored_by_first() if len(names) < 2 else reports
        parts.append(
            Part(reports, sorted(names), list(map(names.index, sorted(names))) or [0], jobs.get(reports.job))
        )
    return parts


async def send(
    part: Part, worker: str | None, first_shard: int | None, generation: int
) -> tuple[int, list[Unsaved]]:
    """How many reports were saved, and those that were not."""
    reports = part.reports
    saved, unsaved = await _send(part, worker, first_shard, generation)
    is_all_invalid = not saved and all(one.code == "invalid" for one in unsaved)
    if is_all_invalid and not (part.job or part.metrics) and len(reports.metrics) == 1:
        # With no sight of the spec, only this refusal shows that the job names its metric.
        named = await _send(part._replace(metrics=reports.metrics), worker, first_shard, generation)
        return named if named[0] else (saved, unsaved)
    if part.job and part.job.status != "running":
        refused = {one.shard for one in unsaved}
        others = [one for one in await _counted_otherwise(part, first_shard or 0) if one.shard not in refused]
        return saved - len(others), unsaved + others
    return saved, unsaved


async def _counted_otherwise(part: Part, first_shard: int) -> list[Unsaved]:
    """A closed job takes any report of a counted shard for a resend, though it may hold further rollouts."""
    id, reports = part.reports.job, part.reports
    async with AsyncClient() as client:
        try:
            counted = {one.shard: one for one in await client.job(id).reports()}
        except ClippoolError:  # they were sent, and the job's reports may be gone by now
            return []
    others, alike = dict[int, Unsaved](), set[int]()  # a file of reports may have a shard's rivals too
    for shard, values in zip(reports.rows["shard"].tolist(), reports.rows["values"].tolist(), strict=True):
        if report := counted.get(shard + first_shard):
            named = report.metrics if part.metrics else None
            pairs = (
                [(values[at], named.get(name)) for at, name in zip(part.columns, part.metrics, strict=True)]
                if named
                else [(values[0], report)]
            )
            if any(
                n != (own.n if own else 0) or (own and n and not math.isclose(estimate, own.estimate))
                for (estimate, _, n), own in pairs
            ):
                estimate, precision, n = values[0]
                detail = f"job {id} closed with other scores for this shard"
                others[shard] = Unsaved(id, report.shard, 0, estimate, precision, n, "closed", detail)
            else:
                alike.add(shard)
    return [one for shard, one in others.items() if shard not in alike]


def _draws(part: Part, source: Provenance) -> dict[str, Any]:
    """The keywords with which a reporter sends this provenance."""
    told: dict[str, Any] = {"others": source.others or None}
    if source.scores:
        names = list(part.reports.plan.metrics)
        scores = np.frombuffer(source.scores, "<f8").reshape(-1, len(names))
        rollouts = [
            [None if math.isnan(score) else score for score in one]
            for one in scores[:, [sorted(names).index(names[at]) for at in part.columns]].tolist()
        ]
        told["scores"] = [dict(zip(part.metrics, one, strict=False)) or one[0] for one in rollouts]
        told["uris"] = source.uris or None
        told["ran_by"] = [workers_of(source)[at] for at in unpack_ran_by(source.ran_by)]
    if part.job and part.job.spec.seeded:  # there a retry scores the same
        return told
    return told | {"lost": source.lost, "seconds": unpack_seconds(source.seconds) or None}


def _goes_singly(part: Part, source: Provenance) -> bool:
    """Whether several workers ran the shard, and its job can take each rollout and still tell its task."""
    if not (source.ran_by and part.job) or why_no_single_rollouts(spec := part.job.spec):
        return False
    return bool(spec.shard_names) and len(source.ran_by) == 4 * (spec.planned_rollouts or 0)


async def _send(
    part: Part, worker: str | None, first_shard: int | None, generation: int
) -> tuple[int, list[Unsaved]]:
    """Send each worker's rows under its name, so that the service can tell a lying worker."""
    saved, conflicting, unsaved = 0, 0, list[Unsaved]()
    # The file's `unscored` is of its own first metric, which need not be its job's.
    unscored_of = part.metrics[part.columns.index(0)] if len(part.metrics) > 1 else ""
    by_worker: dict[str, list[tuple[Provenance, Rows]]] = {}
    shared: list[tuple[Provenance, Rows]] = []
    for batch in part.reports.by_source(job_key(part.reports.job), first_shard or 0, part.columns):
        if _goes_singly(part, batch[0]):
            shared.append(batch)
        else:
            by_worker.setdefault(batch[0].worker, []).append(batch)
    workers = iter(by_worker.items())

    async def settle(sending: Awaitable[None]) -> None:
        try:
            await sending
        except Undelivered as error:
            if error.unsent:
                raise
            unsaved.extend(error.refused)

    async def drain(client: AsyncClient) -> None:
        nonlocal saved, conflicting
        for name, batches in workers:
            reporter = client.reporter(name or worker or NOBODY, wait_for_job_s=0, spool=False)
            listed = 0
            for source, rows in batches:
                rows["generation"] = generation
                reporter.report_records(rows, part.metrics, unscored_of=unscored_of, **_draws(part, source))
                if (listed := listed + extra_bytes(source)) > MAX_LISTED_BYTES:
                    listed = 0
                    await settle(reporter.flush())
            await settle(reporter.close())
            saved += reporter.saved
            conflicting += reporter.conflicting
            unsaved.extend(reporter.late)

    async with AsyncClient() as client:
        await client.connect()
        await asyncio.gather(*(drain(client) for _ in range(MAX_OPEN_REPORTERS)))
        singles = SharedShards(part.reports.job, worker, generation)
        for source, rows in shared:
            singles.add(source, rows, _draws(part, source))
            if singles.is_full:
                await singles.send(client)
        await singles.send(client)
    saved += sum(len(rows) for _, rows in shared) - len(singles.unsaved)
    unsaved += singles.unsaved.values()
    if singles.conflicting:
        rollouts = render.count(singles.conflicting, "rollout")
        render.say(f"conflicting: {rollouts} already had another score; only one counts")
    if conflicting:
        render.say(
            f"conflicting: {render.count(conflicting, 'shard')} already had another report; only one counts"
        )
    return saved, unsaved
