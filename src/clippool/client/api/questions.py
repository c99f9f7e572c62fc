"""Fetches final jobs for `analysis`. Loads numpy."""

import asyncio
import logging
from collections.abc import Iterable, Mapping
from contextlib import suppress
from http import HTTPStatus
from typing import Any

from clippool.analysis.evaluation import Evaluation, Singles
from clippool.analysis.rank import MAX_JOBS
from clippool.client.errors import body_of
from clippool.model.choosing import left_out
from clippool.model.codec import from_json
from clippool.model.errors import Expired, Invalid, NotFound, Unavailable
from clippool.model.job import JobSummary
from clippool.model.views import DoubtedWorkers

JOBS_AT_ONCE = 8
MAX_NAMED = 5

log = logging.getLogger("clippool.client")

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
                doubted, reports = await asyncio.gather(_doubted(client, handle.id), handle.reports())
            except Expired:
                return alone
        found = await asyncio.to_thread(Evaluation.of, alone.job, reports)
        found.doubt(doubted)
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


async def _doubted(client: Client, job_id: str) -> list[str]:
    answer = await client.call("GET", f"/v1/jobs/{job_id}/doubted")
    if answer.status == HTTPStatus.NOT_FOUND:  # a node of 0.9 has no record
        return []
    return from_json(body_of(answer), DoubtedWorkers).workers


async def with_labels(client: Client, jobs: Iterable[str], labels: Mapping[str, str] | None) -> list[str]:
    """These jobs, and the final ones with these labels that no other has replaced."""
    found = dict.fromkeys([jobs] if isinstance(jobs, str) else jobs)
    if labels:
        final, running, incomplete = await asyncio.gather(
            *(_listed(client, labels, status) for status in ("final", "running", "incomplete"))
        )
        unranked = left_out([*final, *running, *incomplete]) if len(final) <= MAX_JOBS else {}
        found |= dict.fromkeys(one.id for one in final if one.id not in unranked)
        if others := [one for one in (*running, *incomplete) if unranked.get(one.id) != "replaced"]:
            named = ", ".join(f"{one.id} ({one.status})" for one in others[:MAX_NAMED])
            log.warning(
                "left out %d job(s) with these labels and no estimate, such as %s", len(others), named
            )
    if len(found) > MAX_JOBS:
        raise Invalid(f"up to {MAX_JOBS} jobs can be read at once, and these are more")
    return list(found)


async def _listed(client: Client, labels: Mapping[str, str], status: str) -> list[JobSummary]:
    """All of them, or more than `MAX_JOBS`."""
    found, cursor = list[JobSummary](), None
    while len(found) <= MAX_JOBS:
        page = await client.jobs(MAX_JOBS, cursor, labels=labels, status=status)
        if page.partial:
            raise Unavailable("some of the cluster did not answer, so jobs with these labels may be left out")
        found += page.jobs
        if not (cursor := page.next):
            break
    return found
