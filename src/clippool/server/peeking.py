"""A running job's provisional figures. A large job's are kept, so a peek with no new score pools nothing."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from clippool.model.backlog import Backlog
from clippool.model.codec import from_json, to_json
from clippool.model.errors import ClippoolError, Conflict, Unavailable
from clippool.model.job import Result
from clippool.model.provenance import Source
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec, key_of
from clippool.model.spending import total_of
from clippool.model.views import Peek
from clippool.protocol.job import costs
from clippool.protocol.job.notes import add_up
from clippool.protocol.job.outcome import pool_reports
from clippool.protocol.messages import JobState
from clippool.protocol.reports.reruns import Failed
from clippool.protocol.reports.sources import sources_in
from clippool.protocol.reports.values import Closed, Entry, Reports
from clippool.reducer.looking import failed_in
from clippool.reducer.own_rows import read_for_figures
from clippool.reducer.process import Reducer
from clippool.reducer.sharing import SharedReads
from clippool.server import explaining
from clippool.server.bodies import WAIT_FOR_TURN_S, Turns
from clippool.server.forecast import Arrivals, Moment, arrivals_in, forecast

MAX_SENT_ROLLOUTS = 20_000  # of a job that any reducer may read for a peek
MIN_KEPT_S = 0.005  # of pooling, which is worth keeping
KEEP_S, MAX_KEPT_JOBS, MAX_KEPT_ROWS = 60.0, 100, 2_000_000  # a row takes 24 bytes


class Figures(NamedTuple):
    """All that a peek shows of a job's reports."""

    pooled: Result
    arrivals: Arrivals


class _Kept(NamedTuple):
    figures: Figures
    # What they were pooled from.
    mark: Hashable
    failed: Failed
    sources: list[Source]
    doubted: frozenset[str]


def figures_of(spec: Spec, reports: Reports, failed: Failed, doubted: frozenset[str]) -> Figures:
    return Figures(pool_reports(spec, reports, failed, doubted), arrivals_in(spec, reports))


def with_deadline(spec: Spec, states: list[JobState]) -> Spec:
    deadline_s = max(one.note.deadline_s for one in states)
    return replace(spec, deadline_s=deadline_s) if deadline_s > spec.deadline_s else spec


class Peeks:
    def __init__(
        self, reducer: Reducer, backlog: Callable[[str, str], Awaitable[Backlog | None]] | None
    ) -> None:
        self._jobs, self._peers, self._quorum = reducer.jobs, reducer.peers, reducer.quorum
        self._offload, self._clock, self._backlog = reducer.ports.offload, reducer.ports.clock, backlog
        self._read = partial(read_for_figures, reducer.replica, reducer.quorum, reducer.ports)
        self._doubts, self._turns, self._shared = reducer.state.doubts, Turns(), SharedReads[Peek]()
        self._kept: dict[Hashable, tuple[_Kept, asyncio.TimerHandle]] = {}  # the latest last
        reducer.peers.handle_extension("peek", self._for_peer)

    async def get(self, job_id: str) -> Peek:
        """A replica works it out for a job of very many rollouts, so that those need not travel."""
        spec = (await self._jobs.find(job_id)).spec
        replicas = self._quorum.in_turn(key_of(job_id))
        if Layout.of(spec).rollouts > MAX_SENT_ROLLOUTS and self._peers.name not in replicas:
            with suppress(Unavailable):
                body = await self._peers.call_extension(replicas[0], "peek", job_id.encode(), WAIT_FOR_TURN_S)
                return from_json(body, Peek)
        return await self._shared.get(job_id, partial(self._here, job_id))

    async def _for_peer(self, job_id: bytes) -> bytes:
        try:
            async with self._turns:
                return to_json(await self._shared.get(id := job_id.decode(), partial(self._here, id)))
        except ClippoolError:
            raise Unavailable("its caller must read the job itself, and learn of the error") from None

    async def _here(self, job_id: str) -> Peek:
        found = await self._jobs.find(job_id)
        if isinstance(found, Closed) or not (read := await self._figures(found)):
            raise Conflict(f"job {job_id} is closed: read its result")
        states, kept, wall_ns = read
        spec, age_s = with_deadline(found.spec, states), max(one.age_s for one in states)
        backlog = await self._backlog(spec.task, job_id) if self._backlog and spec.task else None
        redone_ms = max((one.asked_ms for one in states[0].redos), default=0)
        spent = total_of(add_up([one.note for one in states]).spent) if spec.budget else None
        now = Moment(wall_ns, age_s, backlog, redone_ms, kept.failed, spent=spent)
        return await self._offload(partial(_peek, job_id, spec, kept.figures, now))

    async def _figures(self, entry: Entry) -> tuple[list[JobState], _Kept, int] | None:
        """With the time of those states. None if the job has closed."""
        spec, name = entry.spec, (entry.id, entry.nonce)
        kept = self._kept[name][0] if name in self._kept else None
        while True:
            read = await self._read(key_of(entry.id), Layout.of(spec), kept and kept.mark)
            if isinstance(read, Closed):
                return None
            failed, wall_ns = failed_in(entry, read.states), self._clock.wall_ns()
            if read.reports:
                break
            if kept and (failed, self._doubted(entry, kept.sources)) == (kept.failed, kept.doubted):
                return read.states, kept, wall_ns
            kept = None
        sources: list[Source] = (
            [] if entry.owner else await self._offload(partial(list, sources_in(read.reports)))
        )
        doubted, weight = self._doubted(entry, sources), costs.weight_of(spec, read.reports)
        work = costs.pooling_work(spec, weight, figures_of, spec, read.reports, failed, doubted)
        kept = _Kept(await self._offload(work), read.mark, failed, sources, doubted)
        if costs.pooling_s(spec, weight) >= MIN_KEPT_S:
            self._keep(name, kept)
        return read.states, kept, wall_ns

    def _doubted(self, entry: Entry, sources: list[Source]) -> frozenset[str]:
        return self._doubts.in_job(entry.owner, sources, entry.doubted)

    def _keep(self, name: Hashable, kept: _Kept) -> None:
        self._forget(name)
        self._kept[name] = kept, asyncio.get_running_loop().call_later(KEEP_S, self._forget, name)
        while len(self._kept) > MAX_KEPT_JOBS or self._count_rows() > MAX_KEPT_ROWS:
            self._forget(next(iter(self._kept)))

    def _count_rows(self) -> int:
        return sum(len(one.figures.arrivals.shard) for one, _ in self._kept.values())

    def _forget(self, name: Hashable) -> None:
        if name in self._kept:
            self._kept.pop(name)[1].cancel()


def _peek(job_id: str, spec: Spec, figures: Figures, now: Moment) -> Peek:
    pooled = figures.pooled
    parts = map(pooled.metrics.get, spec.metric_names) if spec.metrics else [pooled]
    coverages = [(one and one.rollout_coverage) or 0 for one in parts]  # with no score yet, it has no metrics
    now = now._replace(awaited=explaining.waiting_for(spec, spec.shards, coverages, False, None))
    outlook = forecast(spec, figures.arrivals, now)
    return replace(explaining.peek(job_id, spec, pooled, now.age_s), **outlook._asdict())
