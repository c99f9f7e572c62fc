"""Spaces the pages that a reducer copies from others, so that they do not queue in front of jobs' work."""

import asyncio
from collections.abc import Callable

from clippool.protocol.admission.pacing import RECOVERY_SHARE
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import Heartbeat
from clippool.protocol.reports.tables import NEVER
from clippool.protocol.timing import SLOW_TICK_S
from clippool.reducer.peers import Peers

BUSY_SHARE = 0.75  # of a reducer's time. Below it, copies go at full speed
# How much of a busy reducer's time the copies for all its siblings may take. A recovery gets more than a
# repair: until the sibling votes again, one more failure would stop jobs.
MIN_RECOVERY_SHARE = 0.1  # however long the donor's queue is
REPAIR_SHARE = 0.05
IDLE_WORK_SHARE = 0.02  # for what nobody waits for, even of an idle reducer
HALVING_DELAY_S = 0.05  # a donor's queue of this length halves those two shares
MAX_REST_S = SLOW_TICK_S


def takers_of(peers: Peers) -> int:
    return sum(bool(peers.heartbeats[one].waiting_for) for one in peers.siblings if peers.is_started(one))


class Pacer:
    def __init__(self, replica: Replica, peers: Peers, now: Callable[[], float]) -> None:
        self._replica, self._peers, self._now = replica, peers, now
        self._free_at: dict[str, float] = {}

    def is_busy(self, donor: str) -> bool:
        """Whether either end is. No job waits for a reducer that votes nowhere."""
        ends = [donor] if self._replica.earliest_epoch == NEVER else [donor, self._replica.name]
        return any(self._peers.heartbeats.get(end, Heartbeat()).is_busy for end in ends)

    async def rest(self, donor: str, work_s: float) -> None:
        """Call after a page that took about this much of either end. Copies from one donor share a pace.

        Once this replica votes, all copies do, since its own speed then limits what the cluster admits.
        """
        if self.is_busy(donor):
            share = RECOVERY_SHARE if self._replica.behind else REPAIR_SHARE
            share /= 1 + self._peers.delay_s(donor) / HALVING_DELAY_S
            share = max(share, MIN_RECOVERY_SHARE if self._replica.behind else 0)
            takers = max(self._peers.heartbeats.get(donor, Heartbeat()).takers, 1)
            await self._rest(donor if self._replica.behind else self._replica.name, work_s, share / takers)

    async def rest_long(self, donor: str, work_s: float) -> None:
        await self._rest(donor, work_s, IDLE_WORK_SHARE)

    async def _rest(self, end: str, work_s: float, share: float) -> None:
        now, rest_s = self._now(), min(work_s / share - work_s, MAX_REST_S)
        self._free_at[end] = max(self._free_at.get(end, now), now) + rest_s
        await asyncio.sleep(self._free_at[end] - now)
