"""Sending the reports that `clippool report` has read. Loads the client and numpy."""

import asyncio
import math
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from clippool import formats
from clippool.cli import render
from clippool.client import AsyncClient
from clippool.client.errors import Undelivered, Unsaved
from clippool.client.names import job_key
from clippool.client.reporter import NOBODY
from clippool.formats import FileReports, Rules, Source, fitting
from clippool.model import limits
from clippool.model.errors import ClippoolError, Forbidden, Invalid, NotFound
from clippool.model.job import Job
from clippool.model.spec import check_job_id

MAX_OPEN_REPORTERS = 64


class Part(NamedTuple):
    reports: FileReports
    metrics: list[str]  # sorted; empty for the headline alone, all that a job with no named metrics takes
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
    whole = None if rules.job else formats.read(sources, rules)
    if whole and whole.jobs == [""]:
        raise Invalid("the file has no job column: name the job with --job")
    sent_to = [whole.jobs[at] for at in np.unique(whole.rows["job"])] if whole else [rules.job or ""]
    jobs = asyncio.run(_look_up([check_job_id(job) for job in sent_to]))
    specs = {id: job.spec for id, job in jobs.items()}
    rules_of = {
        job: fitting.rules_for(specs[job], rules, first_shard is None) if job in specs else rules
        for job in sent_to
    }
    if not whole:
        found = [formats.read(sources, rules_of[sent_to[0]])]
    else:
        found = list(formats.read_by_job(sources, rules_of)) if specs else [whole]
        found[0].notes[:0] = [note for note in whole.notes if note.startswith("left out") and specs]
    parts = []
    for reports in found:
        if spec := specs.get(reports.jobs[0]):
            if not whole_shards:
                fitting.check_together(sources, spec)
            reports = fitting.fit(reports, spec, first_shard, whole_shards)
            if first_shard is None and not reports.has_own_ids and spec.shards != reports.shards:
                raise Invalid(  # parts that were each numbered from 0 would be taken for repeats
                    f"the file has {reports.shards:,} unnumbered shards and job {reports.jobs[0]} has "
                    f"{spec.shards:,}. Give all of the job's files at once, or say where this part starts "
                    "with --first-shard"
                )
        elif first_shard is None and not reports.has_own_ids:
            raise Invalid(
                f"the file has no shard numbers, and job {reports.jobs[0]} does not exist or this token may "
                "not check its size. Say where the file starts with --first-shard, which is 0 for a whole job"
            )
        if not whole_shards:
            fitting.check_no_epoch_of_many(reports, spec)
        if (first_shard or 0) + reports.shards > limits.MAX_SHARDS:
            raise Invalid(f"--first-shard {first_shard} puts shards past the limit of {limits.MAX_SHARDS:,}")
        metrics = sorted(reports.metrics) if len(rules.metrics) > 1 or (spec and spec.metrics) else []
        if len(reports.metrics) > 1 and not metrics:
            reports.notes.append(
                f"only {reports.metrics[0]!r} is sent: for more, the job must declare them, "
                "or --metric name them"
            )
        parts.append(
            Part(
                reports.scored_by_first() if len(metrics) < 2 else reports, metrics, jobs.get(reports.jobs[0])
            )
        )
    return parts


async def send(
    part: Part, worker: str | None, first_shard: int | None, generation: int
) -> tuple[int, list[Unsaved]]:
    """How many reports were saved, and those that were not."""
    reports = part.reports
    saved, unsaved = await _send(reports, part.metrics, worker, first_shard, generation)
    is_all_invalid = not saved and all(one.code == "invalid" for one in unsaved)
    if is_all_invalid and not (part.job or part.metrics) and len(reports.metrics) == 1:
        # With no sight of the spec, only this refusal shows that the job names its metric.
        named = await _send(reports, reports.metrics, worker, first_shard, generation)
        return named if named[0] else (saved, unsaved)
    if part.job and part.job.status != "running":
        refused = {one.shard for one in unsaved}
        others = [one for one in await _counted_otherwise(part, first_shard or 0) if one.shard not in refused]
        return saved - len(others), unsaved + others
    return saved, unsaved


async def _counted_otherwise(part: Part, first_shard: int) -> list[Unsaved]:
    """A closed job takes any report of a counted shard for a resend, though it may hold further rollouts."""
    id, reports = part.reports.jobs[0], part.reports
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
                [(values[reports.metrics.index(name)], named.get(name)) for name in part.metrics]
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


async def _send(
    reports: FileReports, metrics: list[str], worker: str | None, first_shard: int | None, generation: int
) -> tuple[int, list[Unsaved]]:
    """Send each worker's rows under its name, so that the service can tell a lying worker."""
    saved, conflicting, unsaved = 0, 0, list[Unsaved]()
    # The file's `unscored` is of its own first metric, which need not be its job's.
    unscored_of = reports.metrics[0] if len(metrics) > 1 else ""
    batches = reports.by_worker(
        [job_key(job) if job else 0 for job in reports.jobs], first_shard or 0, metrics
    )

    async def drain(client: AsyncClient) -> None:
        nonlocal saved, conflicting
        for name, rows in batches:
            reporter = client.reporter(name or worker or NOBODY, wait_for_job_s=0)
            rows["generation"] = generation
            reporter.report_records(rows, metrics, unscored_of=unscored_of)
            try:
                await reporter.close()
            except Undelivered as error:
                if error.unsent:
                    raise
                unsaved.extend(error.refused)
            saved += reporter.saved
            conflicting += reporter.conflicting
            unsaved.extend(reporter.late)

    async with AsyncClient() as client:
        await client.connect()
        await asyncio.gather(*(drain(client) for _ in range(MAX_OPEN_REPORTERS)))
    if conflicting:
        render.say(
            f"conflicting: {render.count(conflicting, 'shard')} already had another report; only one counts"
        )
    return saved, unsaved
