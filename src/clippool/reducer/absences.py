"""Fences reducers that have long been silent, so that a restart of another need not wait for them.

`protocol/placement/recovery.py` says why that is safe. Fencing a reducer that is alive costs it a recovery,
and never a right answer.
"""

import logging

from clippool.model.cluster import Tuning
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.placement.partitions import PartitionMap, Placement, Run
from clippool.protocol.placement.recovery import DiskHistory, fence_after_s, fences_in
from clippool.protocol.timing import FAILURE_TIMEOUT_S
from clippool.reducer.archiver import Archiver
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock

QUEUED_PATIENCE = 5 / 3  # the ledger's own fence then follows at once, within the promised minute

logger = logging.getLogger(__name__)


class Absences:
    def __init__(
        self,
        replica: Replica,
        history: DiskHistory,
        archiver: Archiver,
        maps: Maps,
        peers: Peers,
        clock: Clock,
        tuning: Tuning,
    ) -> None:
        self._replica, self._history, self._archiver = replica, history, archiver
        self._maps, self._peers, self._now = maps, peers, clock.now
        self._after_s = fence_after_s(tuning)
        self._seen: dict[str, tuple[Run, float]] = {}  # each reducer's run, and when it was first seen here

    async def review(self) -> None:
        """Lift this reducer's own fence. The first live reducer fences others, but it is safe if two do."""
        now, peers = self._now(), self._peers
        for name, run in self._replica.map.runs.items():
            if name not in self._seen or self._seen[name][0] != run:
                self._seen[name] = run, now
        is_first = next(filter(peers.is_started, peers.everyone), None) == peers.name
        for change in (self._lifted, self._fenced) if is_first else (self._lifted,):
            if change(self._replica.map):
                await self._maps.change(change)

    def _hears_quorum(self, placement: Placement) -> bool:
        return sum(map(self._peers.is_live, placement.reducers)) >= placement.quorum

    def _lifted(self, latest: PartitionMap) -> PartitionMap | None:
        """A reducer that is still cut off stays fenced, or the others would only fence it again."""
        name, run_id = self._replica.name, self._replica.run_id
        if not latest.run_of(name).is_fenced or latest.run_of(name).id != run_id:
            return None
        held = [placement for placement in latest.placements if name in placement.reducers]
        return latest.claim(name, run_id) if any(map(self._hears_quorum, held or latest.placements)) else None

    def _patience_s(self) -> float:
        """A new epoch restarts every round in flight. Behind long queues that doubles their work, just when
        there is no room for it. So the fence waits for short queues, but not for ever."""
        peers = self._peers
        lags = (peers.lag_s(one) for one in peers.everyone if not (peers.is_lost(one) or peers.is_slow(one)))
        return self._after_s * (QUEUED_PATIENCE if max(lags, default=0) > FAILURE_TIMEOUT_S else 1)

    def _fenced(self, latest: PartitionMap) -> PartitionMap | None:
        peers, after_s = self._peers, self._patience_s()
        long_ago = self._now() - after_s
        absent = [
            name
            for name, (run, seen_at) in self._seen.items()
            if peers.silent_for_s(name) >= after_s
            and seen_at <= long_ago
            and run == latest.run_of(name)
            and not run.is_fenced
            and name in peers.everyone
            and name not in (*latest.given_up, *peers.links.broken, *peers.links.doubtful)
            and all(self._hears_quorum(one) for one in latest.placements if name in one.reducers)
        ]
        if not absent:
            return None
        logger.info("fencing %s, so that no restart waits for it", ", ".join(absent))
        silent_s = min(min(peers.silent_for_s(name), self._now() - self._seen[name][1]) for name in absent)
        return latest.fence(absent, int(silent_s - self._after_s))

    async def mark(self) -> None:
        """Log that this disk holds all its votes from before each new fence, and each accepted loss."""
        replica, marks = self._replica, self._history.marks
        due = [
            partition
            for placement, partitions in replica.held()
            if (latest := max(fences_in(replica.map, placement).values(), default=0))
            for partition in partitions
            if marks.get(partition, 0) < latest
            and replica.recovered.get(partition) == replica.tenure(placement)
        ]
        if due or self._history.has_missed_loss(replica.map):
            marks.update(dict.fromkeys(due, replica.map.version))
            await self._archiver.checkpoint()
