"""Sending the reports that `clippool report` has read. Loads the client and numpy."""

import asyncio
from collections.abc import Iterator

import numpy as np

from clippool.cli import render
from clippool.client import AsyncClient
from clippool.client.errors import Undelivered, Unsaved
from clippool.client.names import job_key
from clippool.formats import FileReports
from clippool.model.errors import Forbidden, Invalid, NotFound
from clippool.model.spec import Spec

MAX_OPEN_REPORTERS = 64


async def spec_of(job: str) -> Spec | None:
    """None if there is no such job, or the token may only report."""
    async with AsyncClient() as client:
        try:
            return (await client.job(job).status()).spec
        except (Forbidden, NotFound):
            return None


def metrics_to_send(reports: FileReports, spec: Spec | None, asked: bool) -> list[str]:
    """Sorted. Empty for the headline alone, which is all that a job with no named metrics takes."""
    if spec and spec.metrics and len(reports.metrics) == 1 and reports.metrics[0] not in spec.metrics:
        return [next(iter(spec.metrics))]  # one column, whatever the file calls it, is the first metric
    return sorted(reports.metrics) if asked or (spec and spec.metrics) else []


def check_fit(reports: FileReports, spec: Spec, first_shard: int) -> Iterator[str]:
    """Notes on how the job's result will differ from `clippool pool`'s. Raises if its groups are others."""
    rows, advice = reports.rows, "`clippool pool --print-spec` gives a spec that fits"
    sizes = rows["values"][:, 0, 2] + rows["unscored"]
    if reports.weighting == "shards" != spec.weighting and sizes.min() < sizes.max():
        yield f"the job weighs shards by their rollouts, which differ here; {advice}"
    if reports.own_scores and not spec.own_scores:
        yield f"the job lacks own_scores, so it may cut far scores as lies; {advice}"
    if reports.groups and not spec.groups:
        yield f"the job has no groups, so those of the file are not used; {advice}"
    elif reports.groups and spec.groups:
        shards, names = rows["shard"][rows["shard"] + first_shard < spec.shards], list(spec.groups)
        expected = np.array([names.index(name) if name in names else -1 for name in reports.groups.names])
        own, declared = expected[reports.groups.place[shards]], spec.group_index()[shards + first_shard]
        if (wrong := np.flatnonzero((own >= 0) & (own != declared))).size:
            at = wrong[0]
            raise Invalid(
                f"{reports.place(reports.jobs[0], int(shards[at]))} is of group {names[own[at]]!r}, but is "
                f"shard {shards[at] + first_shard}, which the job has in {names[declared[at]]!r}; {advice}"
            )


async def send(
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
            reporter = client.reporter(name or worker, wait_for_job_s=0)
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
        if first_shard is None and not reports.has_own_ids:
            await _check_whole(client, reports)
        await asyncio.gather(*(drain(client) for _ in range(MAX_OPEN_REPORTERS)))
    if conflicting:
        render.say(
            f"conflicting: {render.count(conflicting, 'shard')} already had another report; only one counts"
        )
    return saved, unsaved


async def _check_whole(client: AsyncClient, reports: FileReports) -> None:
    """Catch parts of a job that were each numbered from 0, since they would be taken for repeats."""
    advice = "Give all of the job's files at once, or say where this part starts with --first-shard"
    for job in filter(None, reports.jobs):
        try:
            shards = (await client.job(job).status()).spec.shards
        except Forbidden:
            raise Forbidden(
                f"the file has no shard numbers, and this token may not check the size of job {job}. "
                "Say where the file starts with --first-shard, which is 0 for a whole job"
            ) from None
        if shards != reports.shards:
            raise Invalid(
                f"the file has {reports.shards:,} unnumbered shards and job {job} has {shards:,}. {advice}"
            )
