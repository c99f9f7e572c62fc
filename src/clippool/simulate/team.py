"""The teams' side of a run: submit each job, say when its map phase has ended, and wait for its result."""

import asyncio
import contextlib
import hashlib
import math
import time
from multiprocessing.connection import Connection
from typing import NamedTuple

import msgspec

from clippool.client import AsyncClient
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError
from clippool.model.job import Job
from clippool.model.limits import MAX_WAIT_S
from clippool.simulate.processes import wait_for_start
from clippool.simulate.schedule import MapPhase, map_phase
from clippool.simulate.workload import PATIENCE_S, Workload

CONNECTIONS = 12  # so that waiting clients are spread over the reducers
MAX_EARLY_SUBMITS = 64
MAX_PLANNED_JOBS = 2000


class Outcome(NamedTuple):
    job: int
    status: str  # or the error that ended the wait
    closed_by: str | None
    map_end_s: float
    seen_s: float
    digest: bytes
    accepted_s: float = -math.inf  # when its submit returned; inf if it never did

    @property
    def latency_s(self) -> float:
        return max(self.seen_s - self.map_end_s, 0) if self.status == "final" else math.inf


def digest_of(job: Job) -> bytes:
    return hashlib.blake2b(to_json(job), digest_size=16).digest()


async def run_team(parent: Connection, load: Workload, jobs: range, progress_every_s: float) -> list[Outcome]:
    """Sends the parent the latest latencies now and then, as a tuple."""
    async with contextlib.AsyncExitStack() as stack:
        clients = [await stack.enter_async_context(AsyncClient()) for _ in range(CONNECTIONS)]
        team = _Team(load, jobs, clients)
        await team.prepare()
        team.start_at.set_result(await wait_for_start(parent))
        progress = asyncio.create_task(team.tell_progress(parent, progress_every_s))
        await team.run()
        progress.cancel()
        return sorted(team.outcomes)


class _Team:
    def __init__(self, load: Workload, jobs: range, clients: list[AsyncClient]) -> None:
        self._load, self._jobs, self._clients = load, jobs, clients
        self._phases = {job: map_phase(load, job) for job in jobs[:MAX_PLANNED_JOBS]}
        self._early = sum(self._submit_s(job) <= 0 for job in jobs)
        self._tasks: set[asyncio.Task[None]] = set()
        self.start_at: asyncio.Future[float] = asyncio.get_running_loop().create_future()
        self.outcomes: list[Outcome] = []

    async def prepare(self) -> None:
        """Submits the jobs that are in flight when the clock starts."""
        early = self._jobs[: self._early]
        for first in range(0, len(early), MAX_EARLY_SUBMITS):
            await asyncio.gather(*map(self._submit, early[first : first + MAX_EARLY_SUBMITS]))
        for job in early:
            self._follow(job, submitted=True)

    async def run(self) -> None:
        for job in self._jobs[self._early :]:
            await asyncio.sleep(self.start_at.result() + self._submit_s(job) - time.monotonic())
            self._follow(job, submitted=False)
        await asyncio.gather(*self._tasks)

    async def tell_progress(self, parent: Connection, every_s: float) -> None:
        told = 0
        while True:
            await asyncio.sleep(every_s)
            parent.send(tuple(outcome.latency_s for outcome in self.outcomes[told:]))
            told = len(self.outcomes)

    def _submit_s(self, job: int) -> float:
        return float(self._load.start_s(job) - self._load.submit_ahead_s)

    def _client(self, job: int) -> AsyncClient:
        return self._clients[self._jobs.index(job) % CONNECTIONS]

    async def _submit(self, job: int) -> None:
        spec = msgspec.structs.asdict(self._load.spec(job))
        await self._client(job).submit(self._load.job_id(job), **spec)

    def _follow(self, job: int, *, submitted: bool) -> None:
        task = asyncio.create_task(self._record(job, submitted))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _record(self, job: int, submitted: bool) -> None:
        phase = self._phases.pop(job, None) or map_phase(self._load, job)
        accepted_s = -math.inf if submitted else math.inf
        try:
            async with asyncio.timeout(None) as limit:
                minder = asyncio.create_task(self._mind(job, phase, limit))
                try:
                    if not submitted:
                        await self._submit(job)
                        accepted_s = time.monotonic() - self.start_at.result()
                    handle = self._client(job).job(self._load.job_id(job))
                    while (seen := await handle.status(wait=MAX_WAIT_S)).result is None:
                        pass
                    seen_s = time.monotonic() - await self.start_at
                finally:
                    minder.cancel()
        except (ClippoolError, TimeoutError) as error:
            why = error.code if isinstance(error, ClippoolError) else "timed_out"
            self.outcomes.append(Outcome(job, why, None, phase.end_s, math.inf, b"", accepted_s))
        else:
            cause, digest = seen.result.closed_by, digest_of(seen)
            self.outcomes.append(Outcome(job, seen.status, cause, phase.end_s, seen_s, digest, accepted_s))

    async def _mind(self, job: int, phase: MapPhase, limit: asyncio.Timeout) -> None:
        """Once the clock has started: bounds the wait, and calls `close` on time."""
        start_at = await asyncio.shield(self.start_at)
        left_s = start_at + phase.end_s + PATIENCE_S - time.monotonic()
        limit.reschedule(asyncio.get_running_loop().time() + left_s)
        if self._load.close == "team" and self._load.map_s:
            while (left_s := start_at + phase.healthy_end_s - time.monotonic()) > 0:
                await asyncio.sleep(left_s)
            with contextlib.suppress(ClippoolError):  # the job's latency will show it
                await self._client(job).job(self._load.job_id(job)).close()
