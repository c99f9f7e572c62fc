"""Closing a job: seal two replicas, merge, keep the chosen set on two disks, pool it, and propose.

Any replica may do this, since the ledger stores only the first result. The first live replica starts at
once and the others a little later, so a death costs a short timer and no failover.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

from clippool.ledger.records import Closed, Entry
from clippool.model.errors import Unavailable
from clippool.model.job import Cause
from clippool.model.rows import Rows
from clippool.reducer.catchup import CatchUp, transfer_timeout_s
from clippool.reducer.directory import Directory
from clippool.reducer.held import HeldJob
from clippool.reducer.messages import Choose, Reports, Seal, Sealed, Votes
from clippool.reducer.outcome import conclude
from clippool.reducer.peers import Peers
from clippool.reducer.pooler import Pooler
from clippool.reducer.ports import Ports
from clippool.reducer.replica import Replica
from clippool.reducer.table import Table
from clippool.reducer.tasks import Tasks, resolve, within

STAGGER_S = 0.4  # a death shortens this at once, so it only has to outlast a first replica that is busy
STAGGER_S_PER_SHARD, STAGGER_S_PER_SEALED_JOB = 2e-6, 0.002
RETRY_S = 0.02
LAST_REPORTS_WAIT_S = 0.1  # reports that completed one replica are usually on their way to the others


class Sealer:
    def __init__(
        self,
        replica: Replica,
        directory: Directory,
        catch_up: CatchUp,
        peers: Peers,
        ports: Ports,
        tasks: Tasks,
    ) -> None:
        self._replica, self._directory, self._catch_up = replica, directory, catch_up
        self._peers, self._ports, self._tasks, self._now = peers, ports, tasks, ports.clock.now
        self._pooler = Pooler(ports.offload)
        self._sealed: set[int] = set()  # the more there are here, the more the first replicas have to pool
        self._timers: dict[int, tuple[float, asyncio.TimerHandle]] = {}
        self._awaiting_seal: dict[int, list[asyncio.Future[None]]] = {}
        replica.on_review = self.review
        peers.answer(Seal, self._on_seal)

    def rank(self, job: HeldJob) -> int:
        """How many able replicas come before this one."""
        reducers = job.entry.reducers
        return sum(map(self._peers.is_voting, reducers[: reducers.index(self._peers.name)]))

    def _start_at(self, job: HeldJob) -> tuple[float, Cause]:
        due_at, cause = job.due()
        busy_s = job.spec.shards * STAGGER_S_PER_SHARD + len(self._sealed) * STAGGER_S_PER_SEALED_JOB
        return due_at + self.rank(job) * (STAGGER_S + busy_s), cause

    def review(self, job: HeldJob) -> None:
        """Start closing the job if it is due, else make sure that a timer will look again in time."""
        (self._sealed.add if job.sealed and job.voter else self._sealed.discard)(job.key)
        if job.sealed or not job.voter:
            for future in self._awaiting_seal.pop(job.key, ()):
                resolve(future)
        start_at = self._start_at(job)[0] if job.voter else None
        if timer := self._timers.get(job.key):
            if start_at is not None and timer[0] <= start_at:
                return
            self._timers.pop(job.key)[1].cancel()
        if start_at is not None:
            if (delay_s := start_at - self._now()) <= 0:
                self._tasks.once(("close", job.key), self._close, job)
            else:
                handle = asyncio.get_running_loop().call_later(max(delay_s, 0.001), self._wake, job)
                self._timers[job.key] = start_at, handle

    def _wake(self, job: HeldJob) -> None:
        del self._timers[job.key]
        self.review(job)

    async def _close(self, job: HeldJob) -> None:
        while job.voter:
            start_at, cause = self._start_at(job)
            if start_at > self._now():
                break
            with suppress(Unavailable):
                await self._try_to_close(job, cause)
            if job.voter:
                await asyncio.sleep(RETRY_S if any(map(self._peers.is_started, job.others)) else 10 * RETRY_S)
        if held := self._replica.jobs.get(job.key):
            asyncio.get_running_loop().call_later(0.001, self.review, held)

    async def _try_to_close(self, job: HeldJob, cause: Cause) -> None:
        entry, digest = job.entry, job.table.digest()
        seal = Seal(job.key, entry, cause, digest, settled=bool(job.sealed))
        answers = self._peers.poll(job.others, seal, transfer_timeout_s(job.spec.shards))
        closed = None
        if job.sealed:  # the others most likely hold the same set, so pool it while they answer
            closed = await self._conclude(job, entry, job.table.rows(), self._replica.names, cause, digest)
        async for other in answers:
            if isinstance(other, Sealed) and other.vote == entry.epoch:
                break
        else:
            return
        if job.vote != entry.epoch:
            return
        if job.table.count < job.needs(other.cause) and not job.sealed:
            await self._catch_up.pull(job, other.reducer, job.table.bitmap())
            return
        job.seal(other.cause, self._now())
        cause = job.sealed or cause
        if job.table.digest() == other.digest:
            if not closed:
                closed = await self._conclude(
                    job, entry, job.table.rows(), self._replica.names, cause, other.digest
                )
            await self._replica.durable()
        else:
            closed = await self._choose(job, entry, other, cause)
        if closed and job.vote == entry.epoch:
            self._directory.publish(job.key, await self._directory.ledger.close(job.key, entry, closed))

    async def _choose(self, job: HeldJob, entry: Entry, other: Sealed, cause: Cause) -> Closed | None:
        """The two seals differ: merge them, and get the merged set onto two disks."""
        table, mine = Table(job.spec.shards), job.table.reports(self._replica.names)
        theirs = other.reports or Reports(b"", {})  # none: this replica has gained on what it told the other
        table.merge(mine)
        table.merge(theirs)
        chosen = table.reports(mine.names | theirs.names)
        choose = Choose(job.key, Reports(chosen.rows, chosen.names))
        votes = self._peers.poll(entry.reducers, choose, transfer_timeout_s(job.spec.shards))
        closed = await self._conclude(job, entry, table.rows(), chosen.names, cause, table.digest())
        quorum: tuple[Votes, Votes] | None = await votes.quorum(lambda answer: answer.votes[0])
        return closed if quorum and quorum[0].votes == [entry.epoch] else None

    async def _conclude(
        self, job: HeldJob, entry: Entry, rows: Rows, names: Mapping[int, str], cause: Cause, digest: bytes
    ) -> Closed | None:
        failures, closed_ms = job.note().failures, self._ports.clock.wall_ns() // 10**6

        def work() -> Closed | None:
            if job.vote != entry.epoch:  # it closed, or moved on, while it waited for its turn
                return None
            return conclude(entry, rows, names, failures, cause, digest, closed_ms)

        return await self._pooler.run(work, len(rows), self.rank(job) if job.voter else 0)

    async def _on_seal(self, sender: str, seal: Seal) -> Sealed | None:
        job = self._replica.in_epoch(seal.key, seal.entry)
        if not job:
            if closed := self._directory.closed.get(seal.key):
                self._directory.remind(sender, seal.key, closed)
            return None
        if job.voter and not job.sealed and seal.cause == "all_shards":
            future = asyncio.get_running_loop().create_future()
            self._awaiting_seal.setdefault(job.key, []).append(future)
            await within(LAST_REPORTS_WAIT_S, future)
        if job.voter and not job.sealed and job.table.count < job.needs(seal.cause):
            await self._catch_up.pull(job, sender, job.table.bitmap())
        if job.voter and job.agrees(seal.cause, seal.settled, self._now()):
            job.seal(seal.cause, self._now())
            self.review(job)
        if not job.voter or not job.sealed:
            return None
        if job.entry.epoch > seal.entry.epoch:
            self._directory.remind(sender, job.key, job.entry)
        digest = job.table.digest()
        reports = None if digest == seal.digest else job.table.reports(self._replica.names)
        sealed = Sealed(self._peers.name, job.vote, job.sealed, digest, reports)
        await self._replica.durable()
        return sealed
