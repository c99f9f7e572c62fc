"""What a team can do with a job: submit, read, end its map phase, cancel, and list."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

import numpy as np
from msgspec.structs import replace

from clippool.ledger.index import ACCEPTED
from clippool.ledger.records import Closed, Entry
from clippool.model import limits
from clippool.model.errors import Conflict, Expired, Invalid, NotFound, Unavailable
from clippool.model.job import Failure, Job, JobPage, JobSummary, Progress
from clippool.model.ranges import Ranges
from clippool.model.shardset import ShardSet
from clippool.model.spec import FORMAT, Spec, check_job_id, key_of
from clippool.model.submission import Submission
from clippool.model.takeover import are_taken_over, spec_taking_over
from clippool.reducer.admission import Admission
from clippool.reducer.closing import check_expected, waiting_for
from clippool.reducer.directory import Directory
from clippool.reducer.keeper import Keeper
from clippool.reducer.messages import Append, Peek, Peeked, Reports, Seal
from clippool.reducer.outcome import iso_time
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports
from clippool.reducer.saver import Saver
from clippool.reducer.table import CONFLICTING, ROW, from_bitmap, keep_valid, limits_of, squeeze

QUORUM_TIMEOUT_S = 2.0
RETRY_S = 0.05
INHERIT_BYTES_AT_ONCE = 50_000 * ROW.itemsize


class Desk:
    """A closed job is returned as `Closed`, whose `body` is the same bytes everywhere."""

    def __init__(
        self,
        directory: Directory,
        admission: Admission,
        saver: Saver,
        keeper: Keeper,
        peers: Peers,
        ports: Ports,
    ) -> None:
        self._directory, self._admission, self._saver, self._keeper = directory, admission, saver, keeper
        self._peers, self._clock, self._random = peers, ports.clock, ports.random
        self.fleet_of: Callable[[str, Spec], Awaitable[Any]] | None = None

    async def _find(self, job_id: str, fresh: bool = False) -> Entry | Closed:
        key = key_of(check_job_id(job_id))
        standing = await (self._directory.look_up(key) if fresh else self._directory.find(key))
        if not standing:
            raise NotFound(f"no job has the id {job_id}")
        return standing

    async def submit(self, job_id: str, asked: Submission | Spec) -> tuple[bool, Job | Closed]:
        """The job, and whether this call created it."""
        asked = Submission.of(asked) if isinstance(asked, Spec) else asked
        key, nonce = key_of(check_job_id(job_id)), self._random.getrandbits(63)
        standing = self._directory.open.get(key) or self._directory.closed.get(key)
        if not standing:
            try:
                standing = await self._accept(key, job_id, asked, nonce)
            except (Unavailable, Expired):
                if not (standing := await self._directory.look_up(key)):  # an existing id is never refused
                    raise
        known = standing.job if isinstance(standing, Closed) else standing
        if known.id != job_id:
            raise Conflict(f"job id {job_id} has the same 64-bit hash as job {known.id}; choose another id")
        asked.check_same(job_id, known.spec, standing.format)
        created = standing.nonce == nonce
        if isinstance(standing, Entry):
            if known.spec.from_job:  # a repeat waits too, or its caller would find every shard missing
                await self.inherit(key, standing)
            elif created:
                return True, _running(standing, ShardSet())
        return created, await self.read(job_id)

    async def _accept(self, key: int, job_id: str, asked: Submission, nonce: int) -> Entry | Closed:
        spec = await self._taking_over(asked) if asked.spec.from_job else asked.spec
        if spec.seed is None:
            spec = replace(spec, seed=self._random.getrandbits(53))
        if spec.metrics:
            raise Invalid("metrics: this cluster holds one unnamed metric for each job")
        if spec.new_features and not self._peers.all_know(spec.format):
            raise Unavailable(f"{spec.new_features[0]} needs every node to be upgraded", 10)
        with self._admission.admit(key, spec.shards) as slots:
            entry = Entry(job_id, spec, self._clock.wall_ns() // 10**6, nonce, slots, format=FORMAT)
            standing = await self._directory.ledger.accept(key, entry)
            self._directory.publish(key, standing)
        if not standing:
            raise Unavailable("the ledger did not keep the job")
        return standing

    async def _taking_over(self, asked: Submission) -> Spec:
        old = await self._directory.look_up(key_of(asked.spec.from_job or ""))
        if not isinstance(old, Closed):
            why = "is still running; cancel it first" if old else "does not exist"
            raise Invalid(f"from_job: job {asked.spec.from_job} {why}")
        reports = await self._keeper.counted(key_of(old.job.id), old)
        return spec_taking_over(asked, old.job.spec, reports.names.values())

    async def inherit(self, key: int, entry: Entry) -> None:
        """Copy in the counted reports of `from_job`. Safe to repeat."""
        with suppress(Expired):  # the reports were there at acceptance; now their shards must run again
            reports = await self.counted(entry.spec.from_job or "")
            rows = np.frombuffer(reports.rows, ROW)
            rows = rows[are_taken_over(entry.spec, rows["shard"], rows["worker"])]
            plain = rows.copy()
            plain["attempt"] &= CONFLICTING - 1
            fitting = np.frombuffer(keep_valid(plain.tobytes(), limits_of(entry.spec)), ROW)["shard"]
            valid = rows[np.isin(rows["shard"], fitting)].tobytes()
            for at in range(0, len(valid), INHERIT_BYTES_AT_ONCE):
                run = squeeze(valid[at : at + INHERIT_BYTES_AT_ONCE])
                await self._saver.replicate(
                    key, Append(self._saver.stamp(len(rows)), [key], [run], reports.names)
                )
        await self._saver.note(key, inherited=True)

    async def read(self, job_id: str, wait_s: float = 0) -> Job | Closed:
        key = key_of(check_job_id(job_id))
        if wait_s:
            await self._find(job_id)
            await self._directory.wait_closed(key, wait_s)
        give_up_at = self._clock.now() + QUORUM_TIMEOUT_S
        while isinstance(standing := await self._find(job_id, fresh=True), Entry):
            if running := await self._peek(key, standing):
                return running
            if self._clock.now() > give_up_at:
                raise Unavailable(f"fewer than two replicas of job {job_id} can answer now")
            await self._directory.wait_closed(key, RETRY_S)
        return standing

    async def _peek(self, key: int, entry: Entry) -> Job | None:
        """Progress by two replicas, which between them hold every saved report."""
        pair: tuple[Peeked, Peeked] | None
        pair = await self._peers.poll(entry.reducers, Peek(key, entry)).quorum(lambda peeked: peeked.vote)
        if not pair:
            return None
        fleet = await self.fleet_of(entry.id, entry.spec) if entry.spec.task and self.fleet_of else None
        seen = from_bitmap(pair[0].have, entry.spec.shards) | from_bitmap(pair[1].have, entry.spec.shards)
        failures = {f.shard: f for peeked in pair for f in peeked.note.failures if not seen[f.shard]}
        lost = pair[0].unscored | pair[1].unscored
        return _running(
            entry,
            ShardSet.of_sorted(seen.nonzero()[0]),
            any(peeked.note.map_ended for peeked in pair),
            tuple(failures[shard] for shard in sorted(failures)),
            tuple(fleet.slow_workers) if fleet else (),
            fleet.workers if fleet else None,
            lost,
        )

    async def end_map(self, job_id: str, expect: int | Ranges | None = None) -> None:
        standing = await self._find(job_id)
        check_expected(expect, (standing.job if isinstance(standing, Closed) else standing).spec.shards)
        await self._saver.note(key_of(job_id), map_ended=True, expect=expect)

    async def record_failure(self, job_id: str, failure: Failure) -> None:
        standing = await self._find(job_id)
        shards = (standing.job if isinstance(standing, Closed) else standing).spec.shards
        if not 0 <= failure.shard < shards:
            raise Invalid(f"shard {failure.shard} is out of range: the job's shards are 0 to {shards - 1}")
        if not 0 <= failure.attempt <= limits.MAX_ATTEMPT:
            raise Invalid(f"attempt must be from 0 to {limits.MAX_ATTEMPT}, not {failure.attempt}")
        error, worker = failure.error[: limits.MAX_FAILURE_CHARS], failure.worker[: limits.MAX_WORKER_CHARS]
        await self._saver.note(key_of(job_id), failures=[replace(failure, error=error, worker=worker)])

    async def cancel(self, job_id: str) -> Closed:
        """Seal the job's replicas, which then close it as they would for any other cause."""
        key, give_up_at = key_of(check_job_id(job_id)), self._clock.now() + QUORUM_TIMEOUT_S
        while isinstance(entry := await self._find(job_id, fresh=True), Entry):
            if self._clock.now() > give_up_at:
                raise Unavailable(f"fewer than two replicas of job {job_id} can answer now")
            for reducer in entry.reducers:
                self._peers.ask(reducer, Seal(key, entry, "cancelled", b"", settled=True), lambda _: None)
            await self._directory.wait_closed(key, 5 * RETRY_S)
        return entry

    async def counted(self, job_id: str) -> Reports:
        standing = await self._find(job_id, fresh=True)
        if isinstance(standing, Entry):
            raise Conflict(f"job {job_id} is still running; its counted reports are fixed when it closes")
        return await self._keeper.counted(key_of(job_id), standing)

    async def page(self, cursor: str, limit: int) -> JobPage:
        listed = await ACCEPTED.newest(self._directory.ledger.store, cursor, limit + 1)
        found = await self._directory.look_up_all(job.key for job in listed[:limit])
        jobs = await asyncio.gather(*(self._summary(key, job) for key, job in found.items() if job))
        return JobPage(jobs, listed[limit - 1].cursor if len(listed) > limit else None)

    async def _summary(self, key: int, standing: Entry | Closed) -> JobSummary:
        if isinstance(standing, Closed):
            job = standing.job
        else:
            job = await self._peek(key, standing) or replace(_running(standing, ShardSet()), progress=None)
        figures = job.result or job.progress
        return JobSummary(
            id=job.id,
            status=job.status,
            shards=job.spec.shards,
            accepted_at=job.accepted_at,
            coverage=figures.coverage if figures else None,
            estimate=job.result.estimate if job.result else None,
            labels=job.spec.labels,
        )


def _running(
    entry: Entry,
    counted: ShardSet,
    map_ended: bool = False,
    failures: tuple[Failure, ...] = (),
    slow_workers: tuple[str, ...] = (),
    workers: int | None = None,
    unscored: dict[int, float] | None = None,
) -> Job:
    lost = unscored or {}
    rollout_coverage = (len(counted) - sum(lost.values())) / entry.spec.shards
    progress = Progress(
        coverage=len(counted) / entry.spec.shards,
        counted=counted,
        missing=counted.complement(entry.spec.shards),
        map_ended=map_ended,
        failures=list(failures),
        slow_workers=list(slow_workers),
        workers=workers,
        rollout_coverage=rollout_coverage,
        short=ShardSet.of(lost),
        waiting_for=waiting_for(entry.spec, len(counted), rollout_coverage, map_ended, workers),
    )
    accepted_at = iso_time(entry.accepted_ms)
    return Job(id=entry.id, status="running", spec=entry.spec, accepted_at=accepted_at, progress=progress)
