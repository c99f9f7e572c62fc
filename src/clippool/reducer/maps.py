"""This process's view of the membership and the partition map. Only changes need the ledger."""

import asyncio
import math
from collections.abc import Callable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from clippool.ledger.membership import read_membership
from clippool.ledger.partitions import read_stored_map, swap_map, unpack_map
from clippool.ledger.store import Stored
from clippool.model.cluster import Membership, Node
from clippool.model.errors import Unavailable
from clippool.protocol.messages import GetMap, Map
from clippool.protocol.placement.layout import plan, replicas_for
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.placement.zones import zones_by_node
from clippool.protocol.timing import FAILURE_TIMEOUT_S, RETRY_S, SLOW_TICK_S
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports

MIN_POLL_S = 2 * SLOW_TICK_S
MAX_POLLS_PER_S = 24  # of all reducers together, since the ledger does not grow with the cluster
SILENT_AFTER_POLLS = 3


class OtherLife(Exception):
    """This reducer's data is from before the cluster was started afresh, and must not mix with the rest."""


class Maps:
    def __init__(self, nodes: Sequence[Node], peers: Peers, ports: Ports) -> None:
        self.current = PartitionMap(0, [], [], [])
        self.membership = Membership(nodes=list(nodes))
        self._ledger_heard_at = -math.inf
        self.on_map: list[Callable[[PartitionMap], None]] = []
        self.on_membership: Callable[[list[Node]], None] = lambda nodes: None
        self._peers, self._store, self._now = peers, ports.store, ports.clock.now
        self._random, self._wall_ns = ports.random, ports.clock.wall_ns
        self.membership_revision = self._map_revision = 0
        self._asked_at = -math.inf
        peers.set_nodes(nodes)
        peers.on_newer_map = self._ask_for_map
        peers.handle(GetMap, lambda sender, _, __: peers.tell(sender, Map(self.current)))
        peers.handle(Map, lambda _, message, __: self.adopt(message.partition_map))

    def _ask_for_map(self, sender: str) -> None:
        if self._now() - self._asked_at > (
            RETRY_S if sender in self._peers.siblings else FAILURE_TIMEOUT_S / 4
        ):
            self._asked_at = self._now()
            self._peers.tell(sender, GetMap())

    def adopt(self, partition_map: PartitionMap) -> None:
        if partition_map.version > self.current.version and self.current.is_related_to(partition_map):
            self.current, self._peers.version = partition_map, partition_map.version
            self._peers.known_format = partition_map.known_format
            self._asked_at = -math.inf
            for listener in self.on_map:
                listener(partition_map)

    @property
    def _poll_s(self) -> float:
        return max(MIN_POLL_S, len(self._peers.everyone) / MAX_POLLS_PER_S)

    @property
    def is_ledger_silent(self) -> bool:
        return self._now() - self._ledger_heard_at > SILENT_AFTER_POLLS * self._poll_s

    async def follow_ledger(self) -> None:
        while True:
            with suppress(Unavailable):
                await self.hear_ledger()
            await asyncio.sleep(self._poll_s)

    async def hear_ledger(self) -> None:
        stored = await read_membership(self._store, fresh=False)
        if stored and stored[1] != self.membership_revision:
            self.take_membership(*stored)
        stored_map = await read_stored_map(self._store, fresh=False)
        is_new = stored_map and stored_map.revision != self._map_revision
        if is_new and not self._take(stored_map):
            await self.latest()
        self._ledger_heard_at = self._now()

    def take_membership(self, membership: Membership, revision: int) -> None:
        self.membership, self.membership_revision = membership, revision
        self._peers.set_nodes(membership.nodes)
        self.on_membership(membership.nodes)

    def _take(self, stored: Stored | None) -> PartitionMap | None:
        """None if the ledger has no map, or one from another life of the cluster."""
        if not (
            stored and (partition_map := unpack_map(stored)) and self.current.is_related_to(partition_map)
        ):
            return None
        self._map_revision = stored.revision
        self.adopt(partition_map)
        return partition_map

    async def latest(self) -> tuple[PartitionMap, Stored | None]:
        """The ledger's map. If it has none, or one older than this process has seen, write one first."""
        known = self.current
        stored = await read_stored_map(self._store, fresh=True)
        while not (found := self._take(stored)) or found.version < known.version:
            nodes, other = self.membership.nodes, unpack_map(stored)
            if other and other.has_gone_on_without(self._peers.name, self.current):
                raise OtherLife
            # The ledger lost the map, so skip far past any version that others may have seen.
            if (known := self.current).version:
                seed = known.renewed(known.version + self._random.randrange(10**6, 10**9))
                lives = {*known.lives, *(other or known).lives}
            else:
                seed = PartitionMap.first(plan(nodes, replicas_for(nodes)), zones_by_node(nodes))
                lives = {self._wall_ns()}
            stored = await swap_map(self._store, stored, replace(seed, lives=tuple(sorted(lives))))
        return found, stored

    async def swap(self, stored: Stored | None, changed: PartitionMap) -> None:
        """Compare-and-swap the map. If another change came first, `current` shows that one."""
        self._take(await swap_map(self._store, stored, changed))

    async def change(self, change: Callable[[PartitionMap], PartitionMap | None]) -> None:
        """Apply `change` to the latest map until it gives None."""
        while True:
            latest, stored = await self.latest()
            if not (changed := change(latest)):
                return
            await self.swap(stored, changed)
