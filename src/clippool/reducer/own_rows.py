"""Reads all of an open job for its figures. A replica uses its own draws, and is sent only what it lacks."""

import asyncio
from collections.abc import Hashable
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from clippool.model.draws import Draws
from clippool.model.rollouts import Layout
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import JobState
from clippool.protocol.reports.draws.sent import merged_draws
from clippool.protocol.reports.tables import with_draws
from clippool.protocol.reports.values import Closed, Reports
from clippool.reducer.fillings import REST_S
from clippool.reducer.looking import cells_in, look, reports_in, saved_only
from clippool.reducer.ports import Ports
from clippool.reducer.quorum import Quorum

SLICES_AT_ONCE = 16  # with their `uri`s, which are not copied


class Read(NamedTuple):
    states: list[JobState]
    mark: Hashable  # two reads of one job that have the same have the same reports
    reports: Reports | None  # None if its caller knows them. Draws may lack their `uri`s


async def read_for_figures(
    replica: Replica, quorum: Quorum, ports: Ports, key: int, layout: Layout, known: Hashable = None
) -> Closed | Read:
    """A quorum's states, and the reports that they had, unless their mark is `known`."""
    if isinstance(read := await _read(replica, quorum, ports, key, known), Closed) or not read.reports:
        return read
    return read._replace(reports=await ports.offload(partial(saved_only, layout, read.states, read.reports)))


async def _read(replica: Replica, quorum: Quorum, ports: Ports, key: int, known: Hashable) -> Closed | Read:
    """A table loses no row until its next step. So it still has all that the others left out for its sums."""
    job = replica.state.jobs.get(key)
    if job and job.entry and job.table.draws.count and replica.votes_on(key, replica.map.version):
        step = job.step
        if isinstance(states := await look(quorum, key, "reports", None, job.table.draws.sums()), Closed):
            return states
        lacked = reports_in(states)
        if job.step == states[0].step == step:
            mark = step, cells_in(states), await ports.offload(lacked.digest), job.table.draws.checksum
            if mark == known:
                return Read(states, mark, None)
            if parts := await _with_own(replica, job, step, lacked.draws):
                draws = await ports.offload(partial(_joined, parts)) if len(parts) > 1 else parts[0]
                return Read(states, mark, with_draws(replace(lacked, metrics=draws.metrics), draws))
    if isinstance(states := await look(quorum, key, "reports", None), Closed):
        return states
    reports = reports_in(states)
    whole = states[0].step, cells_in(states), await ports.offload(reports.digest)
    return Read(states, whole, None if whole == known else reports)


async def _with_own(replica: Replica, job: JobReplica, step: int, lacked: Draws) -> list[Draws]:
    """In order, or none if the job has moved on."""
    table, parts = job.table.draws, list[Draws]()
    for first, end in pairwise([0, *table.cuts(slices=SLICES_AT_ONCE), table.rollouts]):
        if first:
            await asyncio.sleep(REST_S)
        if replica.state.jobs.get(job.key) is not job or job.step != step:
            return []
        own, theirs = table.shown(np.arange(first, end), with_text=False), lacked.between(first, end)
        parts.append(merged_draws(own, theirs) if theirs.rows else own)
    return parts


def _joined(parts: list[Draws]) -> Draws:
    rows, scores, text = (
        b"".join([getattr(one, name) for one in parts]) for name in ("rows", "scores", "text")
    )
    runners = dict(parts[0].runners)
    for one in parts[1:]:
        runners.update(one.runners)
    return Draws(rows, scores, text, runners, parts[0].metrics)
