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
from clippool.client.errors import body_of
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Overloaded, Unavailable
from clippool.model.job import Job
from clippool.model.limits import MAX_WAIT_S
from clippool.simulate.acceptance import Acceptance
from clippool.simulate.planner import Planner
from clippool.simulate.processes import TIMER_GRAIN_S, wait_for_start
from clippool.simulate.schedule import BLOCK_S, MapPhase
from clippool.simulate.strain import BusyMeter, histogram
from clippool.simulate.workload import RESULT_TIMEOUT_S, Ints, Workload

CONNECTIONS = 12  # so that waiting clients are spread over the reducers
MAX_EARLY_SUBMITS = 64
SUBMIT_TRY_S = 0.9  # under any Retry-After, so that a refusal is not repeated
WORKERS_TOLD_S = 0.1  # from a team's giving up to the workers' leaving the job out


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

    def is_owed(self, load: Workload) -> bool:
        """Whether it should be final. A surge is meant to be refused in part."""
        return not (load.surge_s and self.status == Overloaded.code)


class Played(NamedTuple):
    """What a process of teams saw, and how well it kept up."""

    outcomes: list[Outcome]
    lateness: Ints  # of its submits and closes, as a `histogram`
    busy: float


def digest_of(job: Job) -> bytes:
    return hashlib.blake2b(to_json(job), digest_size=16).digest()


async def run_team(
    parent: Connection, load: Workload, jobs: range, progress_every_s: float, acceptance: Acceptance | None
) -> Played:
    """Sends the parent the latest latencies now and then, as a tuple.

    With no `acceptance` the workers report regardless, so a refused job is submitted again.
    """
    async with contextlib.AsyncExitStack() as stack:
        clients = [await stack.enter_async_context(AsyncClient()) for _ in range(CONNECTIONS)]
        planner = stack.enter_context(contextlib.closing(Planner(load, jobs)))
        team = _Team(load, jobs, clients, acceptance, planner)
        await team.prepare()
        team.start_at.set_result(await wait_for_start(parent))
        progress, meter = asyncio.create_task(team.tell_progress(parent, progress_every_s)), BusyMeter()
        await team.run()
        progress.cancel()
        return Played(sorted(team.outcomes), histogram(team.late_s), meter.stop())


class _Team:
    def __init__(
        self,
        load: Workload,
        jobs: range,
        clients: list[AsyncClient],
        acceptance: Acceptance | None,
        planner: Planner,
    ) -> None:
        self._load, self._jobs, self._clients, self._acceptance = load, jobs, clients, acceptance
        self._planner = planner
        self._early = sum(load.submit_s(job) <= 0 for job in jobs)
        self._tasks: set[asyncio.Task[None]] = set()
        self.start_at: asyncio.Future[float] = asyncio.get_running_loop().create_future()
        self.outcomes: list[Outcome] = []
        self.late_s: list[float] = []

    async def prepare(self) -> None:
        """Submits the jobs that are in flight when the clock starts."""
        early = self._jobs[: self._early]
        if self._load.map_s:  # all at once, some would be refused, and their retries would delay the start
            await asyncio.gather(*map(self._submit_in_turn, early))
        else:
            for first in range(0, len(early), MAX_EARLY_SUBMITS):
                await asyncio.gather(*map(self._submit, early[first : first + MAX_EARLY_SUBMITS]))
        for job in early:
            self._follow(job, submitted=True)

    async def run(self) -> None:
        for job in self._jobs[self._early :]:
            await self._keep_to(self.start_at.result() + self._load.submit_s(job))
            self._follow(job, submitted=False)
        await asyncio.gather(*self._tasks)

    async def tell_progress(self, parent: Connection, every_s: float) -> None:
        told = 0
        while True:
            await asyncio.sleep(every_s)
            parent.send(tuple(one.latency_s for one in self.outcomes[told:] if one.is_owed(self._load)))
            told = len(self.outcomes)

    async def _keep_to(self, due_at: float) -> None:
        while (left_s := due_at - time.monotonic()) > 0:
            await asyncio.sleep(max(left_s, TIMER_GRAIN_S))
        self.late_s.append(-left_s)

    def _client(self, job: int) -> AsyncClient:
        return self._clients[self._jobs.index(job) % CONNECTIONS]

    async def _call(
        self, job: int, method: str, verb: str, body: bytes = b"", timeout_s: float | None = None
    ) -> None:
        target = f"/v1/jobs/{self._load.job_id(job)}{verb}"
        body_of(await self._client(job).call(method, target, body, timeout=timeout_s))

    async def _submit(self, job: int, timeout_s: float | None = None) -> None:
        await self._call(job, "PUT", "", to_json(self._load.submission(job)), timeout_s)

    async def _submit_in_turn(self, job: int) -> None:
        await asyncio.sleep(self._load.start_s(job))
        await self._submit(job)

    async def _submit_in_time(self, job: int, acceptance: Acceptance) -> None:
        """Gives up at a refusal, or when the workers need to know. A job that may exist is then cancelled."""
        give_up_at = self.start_at.result() + self._load.start_s(job) - BLOCK_S - WORKERS_TOLD_S
        in_doubt = False
        while (left_s := give_up_at - time.monotonic()) > 0:
            try:
                await self._submit(job, min(left_s, SUBMIT_TRY_S))
            except Overloaded:
                if not in_doubt:
                    acceptance.settle(job, accepted=False)
                    raise
                break
            except Unavailable:
                in_doubt = True
            else:
                return acceptance.settle(job, accepted=True)
        acceptance.settle(job, accepted=False)
        with contextlib.suppress(ClippoolError):
            await self._call(job, "POST", "/cancel")
        raise Unavailable("its submit had no answer in time")

    def _follow(self, job: int, *, submitted: bool) -> None:
        task = asyncio.create_task(self._record(job, submitted))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _record(self, job: int, submitted: bool) -> None:
        accepted_s, phase = -math.inf if submitted else math.inf, None
        try:
            if not submitted:
                await (self._submit_in_time(job, self._acceptance) if self._acceptance else self._submit(job))
                accepted_s = time.monotonic() - self.start_at.result()
            phase = await self._planner.phase_of(job)
            async with asyncio.timeout(None) as limit:
                minder = asyncio.create_task(self._mind(job, phase, limit))
                try:
                    handle = self._client(job).job(self._load.job_id(job))
                    while (seen := await handle.status(wait=MAX_WAIT_S)).result is None:
                        pass
                    seen_s = time.monotonic() - await self.start_at
                finally:
                    minder.cancel()
        except (ClippoolError, TimeoutError) as error:
            why = error.code if isinstance(error, ClippoolError) else "timed_out"
            end_s = phase.end_s if phase else self._load.start_s(job)
            self.outcomes.append(Outcome(job, why, None, end_s, math.inf, b"", accepted_s))
        else:
            cause, digest = seen.result.closed_by, digest_of(seen)
            self.outcomes.append(Outcome(job, seen.status, cause, phase.end_s, seen_s, digest, accepted_s))

    async def _mind(self, job: int, phase: MapPhase, limit: asyncio.Timeout) -> None:
        """Once the clock has started: bounds the wait, and calls `close` on time."""
        start_at = await asyncio.shield(self.start_at)
        left_s = start_at + phase.end_s + RESULT_TIMEOUT_S - time.monotonic()
        limit.reschedule(asyncio.get_running_loop().time() + left_s)
        if self._load.close != "inferred" and self._load.map_s:
            await self._keep_to(start_at + phase.healthy_end_s)
            body = b"" if phase.computed is None else msgspec.json.encode({"expect": phase.computed.ranges})
            with contextlib.suppress(ClippoolError):  # the job's latency will show it
                await self._call(job, "POST", "/close", body)
