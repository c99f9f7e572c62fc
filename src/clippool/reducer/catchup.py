"""Coming back, filling gaps, and handing a slot to another reducer.

A process that finds its name in a slot that it does not hold claims the slot, which starts a new epoch. It
then merges from both other replicas, which first leave the old epoch. A saved report was on two replicas, so
one of those two has it, and no vote of the old epoch can complete a quorum afterwards.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Container
from contextlib import suppress

from clippool.ledger.membership import read_membership
from clippool.ledger.records import Slot
from clippool.model.cluster import Membership
from clippool.model.errors import Unavailable
from clippool.reducer.directory import Directory
from clippool.reducer.held import HeldJob
from clippool.reducer.messages import CaughtUp, Copy, Holding, Peek, Peeked, Pull
from clippool.reducer.peers import CALL_TIMEOUT_S, Peers, Reply
from clippool.reducer.placement import candidates, node_of, reducers_of, staying
from clippool.reducer.ports import Clock
from clippool.reducer.replica import Replica
from clippool.reducer.tasks import Tasks

QUIET_S = 0.1  # replicas of a busy job always differ a little, so they compare only in a lull
MAX_SHARDS_AT_ONCE = 400_000
MAX_JOBS_AT_ONCE = 200
TRANSFER_S_PER_SHARD = 20e-6

logger = logging.getLogger(__name__)


def transfer_timeout_s(shards: int) -> float:
    return 2 * CALL_TIMEOUT_S + shards * TRANSFER_S_PER_SHARD


def _members(membership: Membership) -> set[str]:
    """The reducers that an operator has neither removed nor given up."""
    return set(reducers_of(node for node in membership.nodes if node.name not in membership.given_up))


def _vacant(job: HeldJob) -> set[str]:
    return {slot.reducer for slot in job.entry.slots if slot.is_vacant}


class CatchUp:
    def __init__(
        self, replica: Replica, directory: Directory, peers: Peers, tasks: Tasks, clock: Clock
    ) -> None:
        self._replica, self._directory, self._peers, self._tasks = replica, directory, peers, tasks
        self._now = clock.now
        peers.handle(Holding, self._on_holding)

    async def rejoin_all(self, membership: Membership) -> None:
        """Try once to become a voter on each job, a bounded number at a time."""
        left = list(self._replica.behind.values())
        while left:
            some = [left.pop()]
            shards = some[0].spec.shards
            while left and shards < MAX_SHARDS_AT_ONCE and len(some) < MAX_JOBS_AT_ONCE:
                some.append(left.pop())
                shards += some[-1].spec.shards
            await asyncio.gather(*(self._try_to_rejoin(job, membership) for job in some))

    async def _try_to_rejoin(self, job: HeldJob, membership: Membership) -> None:
        with suppress(Unavailable):  # else the round would end, and the next overlap with the other jobs'
            await self._rejoin(job, membership)

    async def _rejoin(self, job: HeldJob, membership: Membership) -> None:
        name, incarnation = self._peers.name, self._replica.incarnation
        if job.slot and job.slot.incarnation > incarnation:
            job.waiting_for = "its own end: a later process has taken this reducer's name"
            return
        if not job.claimed:
            await self._change_slot(job, name, Slot(name, incarnation, blank=job.blank))
        slot = job.slot
        if not slot or not job.claimed or job.voter:
            return
        others = job.others
        reachable = [other for other in others if self._peers.is_started(other)]
        dropped = set() if job.vouched else await self._dropped(job, reachable, membership)
        copies = []
        if job.vouched or len(reachable) + len(dropped) == len(others):
            copies = await asyncio.gather(*(self.pull(job, other, b"") for other in reachable))
        answered = [copy for copy in copies if copy]
        if job.slot != slot or not job.claimed:
            return
        if not job.vouched and len(answered) + len(dropped) < len(others):
            absent = [other for other in others if other not in {*reachable, *dropped}] or reachable
            job.waiting_for = f"{' and '.join(absent)} to send the reports of job {job.entry.id}"
            if absent[0] not in reachable:
                is_staying = absent[0] in staying(membership.nodes)
                verb = f"recover DIR --without {node_of(absent[0])}" if is_staying else "accept-loss"
                job.waiting_for += f". If that node is gone for good, run `clippool cluster {verb}`"
        elif (
            not job.vouched
            and job.blank + len(dropped) + sum(copy.blank for copy in answered) > 1
            and job.entry.revision >= membership.accept_loss_before  # any later loss changes the entry
        ):
            job.waiting_for = (
                f"an operator: two of the three disks of job {job.entry.id} are lost, so saved reports may "
                "be missing. Bring back any disk that you can, and then run `clippool cluster accept-loss`"
            )
        else:
            await self._become_voter(job, slot)

    async def _dropped(self, job: HeldJob, reachable: list[str], membership: Membership) -> set[str]:
        """The silent replicas that are not waited for. Each counts as a lost disk."""
        silent = {other for other in job.others if other not in reachable}
        vacant = silent & _vacant(job)
        left = silent - vacant - _members(membership)
        if left and (stored := await read_membership(self._directory.ledger.store, fresh=True)):
            return vacant | (left - _members(stored[0]))  # not just added
        return vacant

    async def _become_voter(self, job: HeldJob, slot: Slot) -> None:
        self._replica.write(job, CaughtUp(job.key, slot.since))
        job.caught_up_since = slot.since
        await self._replica.durable()
        if job.slot == slot and job.claimed:
            job.voter, job.blank, job.waiting_for = True, False, None
            job.watch_arrivals(job.spec.shards, self._now())
            job.arrivals.resume(self._now(), job.table.count, self._now() - job.opened_at)
            del self._replica.behind[job.key]
            self._replica.review(job)

    async def _change_slot(self, job: HeldJob, reducer: str, new: Slot) -> None:
        changed = job.entry.with_slot(reducer, new)
        self._directory.publish(job.key, await self._directory.ledger.change(job.key, changed))

    async def pull(self, job: HeldJob, reducer: str, have: bytes) -> Copy | None:
        timeout_s = transfer_timeout_s(job.spec.shards)
        copy = await self._peers.call(reducer, Pull(job.key, job.entry, have), timeout_s)
        if not isinstance(copy, Copy):
            return None
        self._replica.take_copy(job, copy)
        return copy

    def compare(self, everything: bool) -> None:
        """Tell the other replicas what this one holds of the jobs that have gone quiet."""
        quiet_since = self._now() - QUIET_S
        told: dict[str, dict[int, int]] = defaultdict(dict)
        for job in list((self._replica.jobs if everything else self._replica.changed).values()):
            if job.changed_at <= quiet_since:
                self._replica.changed.pop(job.key, None)
                job.end_lease()  # so that its next report puts it back
                fingerprint = job.fingerprint()
                for other in job.others:
                    told[other][job.key] = fingerprint
        for other, fingerprints in told.items():
            self._peers.tell([other], Holding(fingerprints))

    def _on_holding(self, sender: str, holding: Holding, _reply: Reply) -> None:
        quiet_since = self._now() - QUIET_S / 2
        for key, fingerprint in holding.fingerprints.items():
            job = self._replica.jobs.get(key)
            if job and job.voter and not job.sealed and job.changed_at <= quiet_since:  # noqa: SIM102
                if job.fingerprint() != fingerprint:
                    self._tasks.once(("fill", key, sender), self.pull, job, sender, job.table.bitmap())

    async def replace_absent(self, membership: Membership, replace_after_s: float) -> None:
        """Move slots off reducers that are draining, dropped or long silent."""
        silent_for_s = self._peers.silent_for_s
        wanted = {name for name in staying(membership.nodes) if silent_for_s(name) < replace_after_s}
        members = _members(membership)
        moves: list[Awaitable[None]] = []
        for job in self._replica.jobs.values():
            unwanted = [name for name in job.entry.reducers if name not in wanted]
            leaving = min(unwanted, key=self._peers.is_started, default=None)  # a live one is needed to vote
            if leaving and job.voter and len(moves) < MAX_JOBS_AT_ONCE:
                rest = [name for name in job.entry.reducers if name != leaving]
                taken = set(map(node_of, rest))
                spares = [
                    name
                    for name in candidates(job.key, membership.nodes)
                    if node_of(name) not in taken and name != leaving and self._peers.is_voting(name)
                ]
                if spares and rest[0] == self._peers.name and self._peers.is_started(rest[1]):
                    moves.append(self._move(job, leaving, rest[1], spares[0]))
                elif spares and leaving != self._peers.name and self._is_last(job, members):
                    # Both others are gone for good. The spare will find that, and ask for an operator.
                    moves.append(self._change_slot(job, leaving, Slot(spares[0], 0, blank=True)))
        await asyncio.gather(*moves)

    def _is_last(self, job: HeldJob, members: Container[str]) -> bool:
        return not any(
            self._peers.is_live(other) or (other in members and other not in _vacant(job))
            for other in job.others
        )

    async def _move(self, job: HeldJob, leaving: str, witness: str, spare: str) -> None:
        """Only while both other replicas vote, so that between them they hold every saved report."""
        epoch = job.vote
        peeked = await self._peers.call(witness, Peek(job.key, job.entry))
        if isinstance(peeked, Peeked) and peeked.vote == job.vote == epoch >= 0:
            logger.info("moving job %s from %s to %s", job.entry.id, leaving, spare)
            await self._change_slot(job, leaving, Slot(spare, 0, blank=True))
