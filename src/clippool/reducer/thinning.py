"""Asks a quorum which of a job's outranked reports may go. See `protocol/reports/outranked.py`."""

import asyncio
from contextlib import suppress

from clippool.model.errors import Unavailable
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import JobState, ReadJob, Thinned
from clippool.protocol.reports.values import Closed, Reports
from clippool.protocol.timing import SLOW_TICK_S
from clippool.reducer.driver import Driver
from clippool.reducer.quorum import Quorum
from clippool.reducer.tasks import PAUSE_S, Tasks

MAX_EXCESS_BYTES = 16 * 2**20  # past this, a replica takes no reports for the job, and the others carry on


class Thinning:
    def __init__(self, driver: Driver, quorum: Quorum, tasks: Tasks) -> None:
        self._driver, self._replica, self._state = driver, driver.replica, driver.replica.state
        self._quorum, self._tasks, self._turn = quorum, tasks, asyncio.Lock()

    def tick(self) -> None:
        for tables in self._state.tables.values():
            tables.to_thin = {key for key in tables.to_thin if self._weigh(self._state.jobs[key])}
            for key in tables.to_thin:
                self._tasks.once(("thinning", key), self._thin, self._state.jobs[key])

    def _weigh(self, job: JobReplica) -> int:
        excess = sum(job.table.outranked.excess_bytes().values()) if job.entry else 0
        if job.is_backed_up != (excess > MAX_EXCESS_BYTES):
            job.is_backed_up = not job.is_backed_up
            self._replica.touch(job)
        return excess

    async def _thin(self, job: JobReplica) -> None:
        has_thinned = False
        with suppress(Unavailable):
            for start in job.table.outranked.excess_bytes():
                if not (thinned := await self._ask(job, start)):
                    break
                has_thinned |= await self._carry_out(job, thinned)
        if not has_thinned:
            await asyncio.sleep(SLOW_TICK_S)

    def _may_thin(self, job: JobReplica, step: int) -> bool:
        return self._state.jobs.get(job.key) is job and job.may_thin(step)

    async def _ask(self, job: JobReplica, start: int) -> Thinned | None:
        """Reports with provenance may take several reads to cover one slice."""
        step, at, bars = job.step, start, b""
        end = min(start + job.table.slices()[0].stop, job.table.shards)
        while at < end:
            if not (states := await self._read(job, at)) or job.step != step:
                return None
            bars = job.table.bars(start, [one.reports or Reports() for one in states], bars)
            at = min(one.next or end for one in states)
        return Thinned(job.key, step, start, bars)

    async def _read(self, job: JobReplica, start: int) -> list[JobState] | None:
        states = await self._quorum.ask(
            job.key,
            lambda version: ReadJob(version, job.key, "more", start=start),
            lambda one: (one.step, one.is_sealed),
        )
        if isinstance(states, Closed) or not self._may_thin(job, states[0].step):
            self._replica.out.wanted.add(job.key)
            return None
        if states[0].is_sealed:  # a report that came after its promise may be unknown to a redo
            return None
        return states

    async def _carry_out(self, job: JobReplica, thinned: Thinned) -> bool:
        """The record follows the last step at once, so that a replay thins the same reports."""
        has_thinned, steps = False, job.table.thin(thinned.start, thinned.bars)
        async with self._turn:
            is_last = False
            while not is_last:
                await asyncio.sleep(PAUSE_S)
                went, is_last = next(steps) if self._may_thin(job, thinned.step) else (False, True)
                has_thinned |= went
        if has_thinned:
            self._replica.out.records.append(thinned)
            self._driver.flush_soon()
        return has_thinned
