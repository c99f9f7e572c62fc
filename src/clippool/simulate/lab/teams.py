"""The process that plays the lab's teams: it submits each job on time, and waits for its result."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Sequence
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

from clippool.client import AsyncClient
from clippool.model.errors import ClippoolError
from clippool.simulate.lab.ideal import Planned
from clippool.simulate.lab.load import Clock, Strain
from clippool.simulate.lab.shape import TEAMS, Lab
from clippool.simulate.lab.tasks import WORLDS
from clippool.simulate.processes import wait_for_start
from clippool.simulate.team import digest_of

MIN_DEADLINE_S = 3600
CANCEL_S = 10


class Seen(NamedTuple):
    """What a team saw of its job, and when."""

    job: Planned
    status: str  # the job's, or "refused" or "unanswered"
    at: float
    digest: bytes = b""

    @property
    def took_s(self) -> float:
        return self.at - self.job.arrives_at if self.status == "final" else math.inf


def spec_of(lab: Lab, job: Planned) -> dict[str, Any]:
    spec: dict[str, Any] = {"shards": job.shards, "rollouts_per_shard": job.rollouts, "seed": job.seed}
    spec |= {
        "value_range": WORLDS[lab.world].value_range,
        "deadline_s": max(2 * lab.horizon_s, MIN_DEADLINE_S),
    }
    if lab.batch and lab.batch.min_coverage:
        spec["min_coverage"] = lab.batch.min_coverage
    if lab.senders != "workers":
        return spec | {"assignment": "random"}
    return spec | {"task": lab.name, "redundancy": lab.redundancy, "seeded": lab.is_seeded}


async def run_teams(
    parent: Connection, lab: Lab, jobs: list[Planned], tokens: Sequence[str], gives_up_at: float
) -> Strain:
    """Sends the parent a `Seen` for each job. The jobs that are open at `gives_up_at` are cancelled."""
    logging.disable(logging.WARNING)

    async def follow(job: Planned) -> None:
        await clock.until(job.arrives_at)
        seen = await _see(lab, job, client := clients[job.team], clock, gives_up_at)
        unsent.put_nowait(seen)
        if seen.status != "final":
            with contextlib.suppress(ClippoolError, TimeoutError):
                await asyncio.wait_for(client.job(lab.job_id(job.number)).cancel(), CANCEL_S)

    async def follow_all() -> None:
        rest = jobs
        if lab.batch and lab.batch.is_warmed:
            await follow(jobs[0])
            rest = [job._replace(arrives_at=clock.now()) for job in jobs[1:]]
        await asyncio.gather(*map(follow, rest))

    async def pass_on() -> None:
        for _ in jobs:  # from a thread, since the parent reads nothing while it kills a zone
            await asyncio.to_thread(parent.send, await unsent.get())

    async with contextlib.AsyncExitStack() as stack:
        clients = [AsyncClient(token=tokens[team % len(tokens)] if tokens else None) for team in range(TEAMS)]
        for client in clients:
            await (await stack.enter_async_context(client)).connect()
        clock, unsent = Clock(await wait_for_start(parent), lab.hold), asyncio.Queue[Seen]()
        await asyncio.gather(pass_on(), follow_all())
        return clock.stop()


async def _see(lab: Lab, job: Planned, client: AsyncClient, clock: Clock, gives_up_at: float) -> Seen:
    try:
        handle = await client.submit(lab.job_id(job.number), **spec_of(lab, job))
    except ClippoolError:
        return Seen(job, "refused", clock.now())
    try:
        read = await handle.wait(max(gives_up_at - clock.now(), 0))
    except ClippoolError:
        return Seen(job, "unanswered", clock.now())
    return Seen(job, read.status, clock.now(), digest_of(read))
