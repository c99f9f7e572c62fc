"""Fetches final jobs for `analysis`. Loads numpy."""

import asyncio
import logging
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from http import HTTPStatus
from typing import Any

from clippool.analysis.evaluation import Evaluation, Singles
from clippool.client.errors import body_of
from clippool.model import choosing
from clippool.model.codec import from_json
from clippool.model.errors import Expired, Invalid, NotFound
from clippool.model.job import JobSummary
from clippool.model.limits import MAX_PAGE_JOBS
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


async def search(client: Client, labels: Mapping[str, str] | None) -> list[JobSummary]:
    if not labels:
        return []
    found = await choosing.find(lambda cursor: client.jobs(MAX_PAGE_JOBS, cursor, labels=labels))
    if others := [one for one in choosing.left_out(found).items() if one[1] in ("running", "incomplete")]:
        named = ", ".join(f"{job} ({why})" for job, why in others[:MAX_NAMED])
        log.warning("left out %d job(s) with these labels and no estimate, such as %s", len(others), named)
    return found


def with_chosen(jobs: Iterable[str], found: Sequence[JobSummary]) -> list[str]:
    """These jobs, and the final ones of a search that no other has replaced."""
    ids = list(dict.fromkeys([*([jobs] if isinstance(jobs, str) else jobs), *choosing.chosen(found)]))
    if len(ids) > choosing.MAX_JOBS:
        raise Invalid(f"up to {choosing.MAX_JOBS} jobs can be read at once, and these are more")
    return ids
