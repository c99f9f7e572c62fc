"""Restores a series into a running cluster, and carries on the jobs that were open in it."""

import asyncio
import hashlib
from collections.abc import Callable, Collection

import msgspec
import numpy as np

from clippool.ledger.amendments import read_amendment
from clippool.model.errors import NotFound, Unavailable
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import backup_ledger, copying, interrupted, parts
from clippool.node.backup.copying import Summary
from clippool.node.backup.packs import Piece
from clippool.node.backup.reach import reach
from clippool.node.backup.series import CLOSED, LEDGER, Series
from clippool.protocol.job.outcome import iso_time
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.reports.values import Entry
from clippool.server.supervised import Resume

SUFFIX = "-resumed"
MAX_ID_CHARS = 128


class Resumed(msgspec.Struct):
    jobs: dict[str, str] = {}  # the new ids, by the old
    refused: dict[str, str] = {}  # why, by the old id


def _survey(series: Series) -> tuple[dict[int, list[Piece]], dict[str, Rows], int]:
    """The jobs that have no result, each part's marks, and how many pieces are damaged.

    The pieces are read first, since a running cluster deletes them once it has saved the result.
    """
    jobs, damaged = interrupted.read_pieces(series)
    marks, keys = parts.all_marks(series), np.fromiter(jobs, np.uint64, len(jobs))
    closed = np.concatenate([keys[:0], *(one["key"] for one in marks.values())])
    return {key: jobs[key] for key in keys[~np.isin(keys, closed)].tolist()}, marks, damaged


async def restore(
    operator: Operator, series: Series, is_current: bool, say: Callable[[str], None]
) -> Summary:
    """The ledger, then the open jobs, then the closed ones from the newest back. It only reads the store."""
    last = await asyncio.to_thread(series.last_round)
    summary = Summary(lacks=last.lacks, whole_at=iso_time(last.whole_at_ms) if last.whole_at_ms else None)
    if not last.whole_at_ms and not last.lacks:
        summary.lacks = ["any job, since it has no record of a finished round"]
    for saved in await asyncio.to_thread(list, series.values(LEDGER, dict[bytes, bytes])):
        if saved is None:
            summary.lacks.append("tokens, shares, limits and bans, whose copy is damaged")
        else:
            summary.tokens_off = await backup_ledger.restore(operator.ledger, saved, is_current)
    jobs, marks, summary.damaged = await asyncio.to_thread(_survey, series)

    of_open = Summary()
    await copying.load(operator, interrupted.close_all(jobs, last.at_ms), [], of_open)
    ids = {entry.id for entry in map(interrupted.entry_in, jobs.values()) if entry}
    summary.interrupted = sorted(ids.difference(of_open.conflicting, of_open.too_new))
    summary.too_new = of_open.too_new
    jobs.clear()
    say("The open jobs are restored. Closed jobs follow, from the newest back")

    digests = list[Rows]()
    await copying.load(operator, parts.read(series.each(CLOSED), marks, digests), digests, summary)
    return summary


def resumed_id(job_id: str) -> str:
    """
    >>> resumed_id("nightly"), len(resumed_id("x" * 128))
    ('nightly-resumed', 128)
    """
    if len(job_id) > (room := MAX_ID_CHARS - len(SUFFIX)):
        job_id = job_id[: room - 16] + hashlib.sha256(job_id.encode()).hexdigest()[:16]
    return job_id + SUFFIX


async def resume(operator: Operator, series: Series, only: Collection[str] = ()) -> Resumed:
    """Submit a job with `from_job` for each interrupted one, as its owner. Safe to repeat."""
    jobs = (await asyncio.to_thread(_survey, series))[0]
    entries = [
        one for one in map(interrupted.entry_in, jobs.values()) if one and (not only or one.id in only)
    ]
    if unknown := set(only).difference(one.id for one in entries):
        raise NotFound(f"job {min(unknown)} is not open in {series.location}")
    now, resumed = await reach(operator.link, await operator.nodes()), Resumed()
    homes = [reducers_of(now.nodes)[name] for name in now.answers]

    async def through(home: copying.Home, some: list[Entry]) -> None:
        for old in some:
            try:
                amended = await read_amendment(operator.ledger, (old.accepted_ms, key := key_of(old.id)))
                deadline_s = interrupted.lengthened_to(jobs[key])
                request = Resume(
                    home[1], old.id, resumed_id(old.id), amended.teams, amended.labels, deadline_s
                )
                if not amended.is_deleted and await operator.link.call(home[0], request, bool):
                    resumed.jobs[old.id] = request.new_id
            except Unavailable as error:
                resumed.refused[old.id] = str(error)

    entries.sort(key=lambda one: one.accepted_ms)
    await asyncio.gather(*(through(home, entries[at :: len(homes)]) for at, home in enumerate(homes)))
    return resumed
