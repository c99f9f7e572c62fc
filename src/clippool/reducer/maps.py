"""This process's view of the membership and the partition map. Only changes need the ledger."""

import asyncio
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from clippool.ledger.membership import read_membership
from clippool.ledger.partitions import read_gone, read_stored_map, swap_map, unpack_map
from clippool.ledger.store import Stored
from clippool.model.cluster import Membership, Node
from clippool.model.errors import Unavailable
from clippool.protocol.messages import GetMap, Map
from clippool.protocol.placement.layout import plan, reducers_of, replicas_for
from clippool.protocol.placement.partitions import PartitionMap, node_of
from clippool.protocol.placement.zones import zones_by_node
from clippool.protocol.timing import FAILURE_TIMEOUT_S, RETRY_S, SLOW_TICK_S
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports

MIN_POLL_S = 2 * SLOW_TICK_S
MAX_POLLS_PER_S = 24  # of all reducers together, since the ledger does not grow with the cluster
SILENT_AFTER_POLLS = 3
SAY_ITS_MAP = "say which partition map it has, since the ledger lacks the latest"
AGREED_LIFE_FORMAT = 12  # an earlier release wrote a first map without asking whether any reducer had one


class OtherLife(Exception):
    """This reducer's data is from before the cluster was started afresh, and must not mix with the rest."""


class WrittenOff(Exception):
    """The cluster went on without this reducer's disk, whose results may differ from its own."""


class Maps:
    """`of_disk` is the map in this reducer's log. A peer's may come before that is adopted."""

    def __init__(
        self, nodes: Sequence[Node], peers: Peers, ports: Ports, of_disk: PartitionMap | None = None
    ) -> None:
        self.current = PartitionMap(0, [], [], [])
        self._first = of_disk or self.current
        self.membership = Membership(nodes=list(nodes))
        self._ledger_heard_at = -math.inf
        self.on_map: list[Callable[[PartitionMap], None]] = []
        self.on_membership: Callable[[list[Node]], None] = lambda nodes: None
        self._peers, self._store, self._now = peers, ports.store, ports.clock.now
        self._random, self._wall_ns = ports.random, ports.clock.wall_ns
        self.membership_revision = self._map_revision = 0
        self._asked_at = -math.inf
        self.waiting_for: str | None = None  # before the ledger can be given a map
        # Meanwhile, the revision of the ledger's map, and the lives of each map that a reducer has sent.
        self._answers: tuple[int, dict[str, tuple[int, ...]]] | None = None
        peers.set_nodes(nodes)
        peers.on_newer_map = self._ask_for_map
        peers.handle(GetMap, lambda sender, _, __: peers.tell(sender, Map(self.current)))
        peers.handle(Map, self._on_map)

    def _on_map(self, sender: str, message: Map, _reply: object) -> None:
        if self._answers:
            self._answers[1][sender] = message.partition_map.lives
        self.adopt(message.partition_map)

    def _ask_for_map(self, sender: str) -> None:
        if self._now() - self._asked_at > (
            RETRY_S if sender in self._peers.siblings else FAILURE_TIMEOUT_S / 4
        ):
            self._asked_at = self._now()
            self._peers.tell(sender, GetMap())

    def adopt(self, partition_map: PartitionMap) -> None:
        known = self.current if self.current.version else self._first
        if partition_map.version > self.current.version and known.is_related_to(partition_map):
            self.current, self._peers.version = partition_map, partition_map.version
            self._peers.known_format = partition_map.known_format
            self._asked_at, self.waiting_for = -math.inf, None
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
            if not found and (other := unpack_map(stored)):
                await self._yield_to_other_life(other)
            await self._hear_every_map(stored)
            known = self.current
            stored = await swap_map(self._store, stored, self._seed(unpack_map(stored)))
        self._answers = self.waiting_for = None
        return found, stored

    async def _yield_to_other_life(self, other: PartitionMap) -> None:
        """Returns only if an earlier release may have begun that life because the ledger alone was lost."""
        name = self._peers.name
        if name in (*other.runs, *other.given_up):
            raise OtherLife
        if other.known_format >= AGREED_LIFE_FORMAT:
            stored = await read_membership(self._store, fresh=True)
            if name in (reducers_of(stored[0].nodes) if stored else other.planned_for):
                raise OtherLife
            self._wait_for("an operator: the cluster was started afresh, from a config without this node")

    async def _hear_every_map(self, stored: Stored | None) -> None:
        """Any disk may have the latest map, and an older one would not ask that disk for its jobs."""
        revision, other = stored.revision if stored else 0, unpack_map(stored)
        if not self._answers or self._answers[0] != revision:
            self._answers = revision, {}
        answers, excused = self._answers[1], {self._peers.name, *(other.given_up if other else ())}

        def silent() -> list[str]:
            return [name for name in self._peers.everyone if name not in answers and name not in excused]

        for name in silent():
            self._peers.tell(name, GetMap())
        give_up_at = self._now() + FAILURE_TIMEOUT_S
        while silent() and self._now() < give_up_at:
            await asyncio.sleep(RETRY_S)
        if silent() and not other:
            excused.update(await read_gone(self._store))
        if names := silent():
            node = node_of(names[0])  # with no map here, it may be one that still runs release 0.3
            reason = f"{node} to {'' if self.current.version else 'run this release, and '}{SAY_ITS_MAP}"
            verb = f"recover DIR --without {node}"
            advice = f"If that node is gone for good, run `clippool cluster {verb}`"
            self._wait_for(f"{reason}. {advice}" if self._peers.may_be_gone(names[0]) else reason)
        if not other and self.current.version:
            for name, lives in answers.items():
                if min(lives) > max(self.current.lives):
                    self._wait_for(f"{name} to give the ledger its map, from a later life of the cluster")

    def _wait_for(self, reason: str) -> NoReturn:
        self.waiting_for = reason
        raise Unavailable(f"waiting for {reason}")

    def _seed(self, other: PartitionMap | None) -> PartitionMap:
        known, nodes = self.current, self.membership.nodes
        if not known.version:
            first = PartitionMap.first(plan(nodes, replicas_for(nodes)), zones_by_node(nodes))
            return replace(first, lives=(self._wall_ns(),))
        # The ledger lost the map, so skip far past any version that a silent reducer may have seen.
        seed, other = known.renewed(known.version + self._random.randrange(10**6, 10**9)), other or known
        lives, given_up = {*known.lives, *other.lives}, {*known.given_up, *other.given_up}
        return replace(seed, lives=tuple(sorted(lives)), given_up=sorted(given_up))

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
