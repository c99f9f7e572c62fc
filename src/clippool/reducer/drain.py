"""Ends a closing job's wait for reports in flight, once every reducer's senders confirm that they have none.

The job's first replica asks. With any doubt or silence, the job waits as long as it would have. This only
makes the job due sooner, and the seal still gathers every saved report. See `proofs/drain.pml`.
"""

import asyncio
import math

from clippool.protocol.job.closing import DRAIN_QUIET_S, TRICKLE_SHARE
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import Drain, Drained
from clippool.reducer.driver import Driver
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock
from clippool.reducer.senders import Senders
from clippool.reducer.tasks import Tasks

GRACE_S = 0.005  # before it asks, for a worker that reports just after its scheduler has seen it finish
# A worker may keep a report from its reporter until later still. In a smaller job, one or two such matter.
MIN_SHARDS = 2 / TRICKLE_SHARE
# Asking a client costs about 25 microseconds, so this is a fifth of a core, and a reducer costs as several.
MAX_ASKED_PER_S, ASKED_PER_REDUCER = 8000, 8
BURST_S, MAX_DEBT_S = 0.5, 1


class Drainer:
    def __init__(self, driver: Driver, senders: Senders, peers: Peers, tasks: Tasks, clock: Clock) -> None:
        self._driver, self._replica, self._senders = driver, driver.replica, senders
        self._peers, self._tasks, self._now = peers, tasks, clock.now
        self._sender_count = 0  # in the whole cluster, at the last confirmation
        self._paid_until = -math.inf
        driver.replica.on_map_ended = self._on_map_ended
        peers.answer(Drain, self._on_drain)

    def _on_map_ended(self, job: JobReplica) -> None:
        peers = self._peers
        is_first = self._replica.map.placement_of(job.key).reducers[0] == peers.name
        if is_first and not job.spec.task and job.spec.shards >= MIN_SHARDS:
            self._tasks.once(("drain", job.key), self._drain, job)

    async def _drain(self, job: JobReplica) -> None:
        ending, before = job.ending, job.table.least_count_since(self._now() - DRAIN_QUIET_S)

        def may_hasten() -> bool:
            """Reports that come quickly may go on after the `close`, and the usual wait would count them."""
            is_same = self._replica.state.jobs.get(job.key) is job and job.ending is ending
            if not is_same or ending.ended_at is None or job.is_sealed or not job.table.has_quick_snapshot:
                return False
            return job.table.row_count - before <= TRICKLE_SHARE * job.table.cells

        await asyncio.sleep(GRACE_S)
        if may_hasten() and self._can_afford() and await self._all_confirm(job) and may_hasten():
            ending.is_confirmed = job.is_covered()
            self._replica.touch(job)
            self._driver.flush_soon()

    def _can_afford(self) -> bool:
        """Each close is charged, asked or not. So a cluster that cannot afford all spends nothing on some."""
        now, reducers = self._now(), len(self._peers.everyone)
        # In a busy cluster no poll may ever be confirmed, so this reducer's own senders stand for each one's.
        asked = max(self._sender_count, len(self._senders) * reducers) + ASKED_PER_REDUCER * reducers
        can_afford = self._paid_until <= now
        self._paid_until = min(
            max(self._paid_until, now - BURST_S) + asked / MAX_ASKED_PER_S, now + MAX_DEBT_S
        )
        return can_afford

    async def _all_confirm(self, job: JobReplica) -> bool:
        everyone, counts = self._peers.everyone, list[int]()
        if not all(map(self._peers.is_started, everyone)):
            return False
        async for answer in self._peers.poll(everyone, Drain(job.key, job.age_s(self._now())), DRAIN_QUIET_S):
            if not isinstance(answer, Drained):
                return False
            counts.append(answer.senders)
        if len(counts) < len(everyone):
            return False
        self._sender_count = sum(counts)
        return self._sender_count > 0

    async def _on_drain(self, _sender: str, drain: Drain) -> Drained | None:
        return (
            Drained(len(self._senders)) if await self._senders.hold_nothing(drain.key, drain.age_s) else None
        )
