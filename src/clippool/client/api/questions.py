"""Fetches final jobs for `analysis`. Loads numpy."""

import asyncio
import logging
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Any

from clippool.analysis.evaluation import Counted, Evaluation, Singles
from clippool.analysis.packed import unpack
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
    handles, turn = list(map(client.job, ids)), asyncio.Semaphore(JOBS_AT_ONCE)
    is_pair = len(handles) == 2

    async def fetch(handle: Any) -> Evaluation:
        async with turn:
            alone = Evaluation(await handle.status(), None)
            if not with_reports:
                return alone
            try:
                doubted, counted = await asyncio.gather(
                    _doubted(client, handle.id), _counted(client, handle.id)
                )
            except Expired:
                return alone
        found = await asyncio.to_thread(Evaluation, alone.job, counted)
        found.doubt(doubted)
        if is_pair:  # so that one is judged while the other is read
            await asyncio.to_thread(found.judged)
        if with_rollouts:
            with suppress(Invalid, NotFound):  # the job takes none, or has just been deleted
                async with turn:
                    found.singles = Singles(*(await handle.rollouts()).own_scores())
        return found

    async def fetch_with_labels(handle: Any) -> Evaluation:
        found = await fetch(handle)
        with suppress(NotFound):  # it has just been deleted
            async with turn:
                found.relabel(await handle.labels())
        return found

    fetches = [asyncio.create_task(fetch_with_labels(handle)) for handle in handles]
    try:
        return await asyncio.gather(*fetches)
    finally:
        for one in fetches:
            one.cancel()


async def _counted(client: Client, job_id: str) -> Counted:
    return await asyncio.to_thread(
        unpack, body_of(await client.call("GET", f"/v1/jobs/{job_id}/reports/columns"))
    )


async def _doubted(client: Client, job_id: str) -> list[str]:
    answer = await client.call("GET", f"/v1/jobs/{job_id}/doubted")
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
