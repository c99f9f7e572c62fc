"""Fetches final jobs for `analysis`. Loads numpy."""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import suppress
from http import HTTPStatus
from typing import Any

from msgspec.structs import replace

from clippool.analysis.evaluation import Evaluation, Singles, final_result
from clippool.analysis.rank import MAX_JOBS
from clippool.client.errors import body_of
from clippool.model.codec import from_json
from clippool.model.errors import Expired, Invalid, NotFound, Unavailable
from clippool.model.job import Job
from clippool.model.views import DoubtedWorkers

JOBS_AT_ONCE = 8

Client = Any  # an `AsyncClient`, whose module imports this one


async def evaluations(
    client: Client, ids: Iterable[str], with_reports: bool = True, with_rollouts: bool = False
) -> list[Evaluation]:
    turn = asyncio.Semaphore(JOBS_AT_ONCE)

    async def fetch(handle: Any) -> Evaluation:
        async with turn:
            alone = Evaluation(await handle.status(), None)
            if not with_reports:
                return alone
            try:
                job, reports = await asyncio.gather(_with_later_doubts(client, alone.job), handle.reports())
            except Expired:
                return alone
        found = await asyncio.to_thread(Evaluation.of, job, reports)
        if with_rollouts:
            with suppress(Invalid, NotFound):  # the job takes none, or the node is of 0.9
                async with turn:
                    found.singles = Singles(*(await handle.rollouts()).own_scores())
        return found

    async def fetch_with_labels(handle: Any) -> Evaluation:
        found = await fetch(handle)
        with suppress(NotFound):  # the node is of 0.9
            async with turn:
                found.relabel(await handle.labels())
        return found

    fetches = [asyncio.create_task(fetch_with_labels(handle)) for handle in list(map(client.job, ids))]
    try:
        return await asyncio.gather(*fetches)
    finally:
        for one in fetches:
            one.cancel()


async def _with_later_doubts(client: Client, job: Job) -> Job:
    answer, result = await client.call("GET", f"/v1/jobs/{job.id}/doubted"), final_result(job)
    if answer.status == HTTPStatus.NOT_FOUND:  # a node of 0.9 has no record
        return job
    doubted = {*result.doubted_workers, *from_json(body_of(answer), DoubtedWorkers).workers}
    return replace(job, result=replace(result, doubted_workers=sorted(doubted)))


async def with_labels(client: Client, jobs: Iterable[str], labels: Mapping[str, str] | None) -> list[str]:
    """These jobs, and the final ones with these labels."""
    found, cursor = dict.fromkeys([jobs] if isinstance(jobs, str) else jobs), None
    while labels and len(found) <= MAX_JOBS:
        page = await client.jobs(MAX_JOBS, cursor, labels=labels, status="final")
        if page.partial:
            raise Unavailable("some of the cluster did not answer, so jobs with these labels may be left out")
        found |= dict.fromkeys(one.id for one in page.jobs)
        if not (cursor := page.next):
            break
    if len(found) > MAX_JOBS:
        raise Invalid(f"up to {MAX_JOBS} jobs can be read at once, and these are more")
    return list(found)
