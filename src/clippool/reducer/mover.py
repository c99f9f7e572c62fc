"""Keeps every partition on the reducers that it should have."""

import logging

from clippool.model.cluster import Node, Tuning
from clippool.model.errors import Unavailable
from clippool.protocol.messages import Heartbeat
from clippool.protocol.placement.layout import next_step, plan, reducers_of, replicas_for, settle
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap, Placement, node_of
from clippool.protocol.placement.recovery import DiskHistory
from clippool.reducer.archiver import Archiver
from clippool.reducer.catchup import CatchUp
from clippool.reducer.driver import Driver
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports

logger = logging.getLogger(__name__)


class Mover:
    def __init__(
        self,
        driver: Driver,
        history: DiskHistory,
        archiver: Archiver,
        catch_up: CatchUp,
        maps: Maps,
        peers: Peers,
        ports: Ports,
        tuning: Tuning,
    ) -> None:
        self._driver, self._replica, self._name, self._history = driver, driver.replica, peers.name, history
        self._archiver, self._catch_up, self._maps, self._peers = archiver, catch_up, maps, peers
        self._archive, self._tuning = ports.archive, tuning
        self._may_have = set(ports.archive.partitions())  # the partitions of which the archive may have jobs
        self._dropped_for = 0

    def note_held(self) -> None:
        """Call with each new map."""
        for placement, partitions in self._replica.map.grouped:
            if placement.kept_since(self._name) is not None:
                self._may_have.update(partitions)

    # Moves

    def _step(self, partition_map: PartitionMap, placement: Placement, partition: int) -> Placement | None:
        version = partition_map.version + 1
        return next_step(
            placement,
            self._name,
            version,
            lambda name: self._peers.is_able(name, partition),
            partition_map.given_up,
        )

    async def move(self) -> None:
        if not self._replica.has_claimed:
            return
        if self._name in self._replica.map.given_up:
            await self._maps.change(
                lambda latest: latest.take_back(self._name) if self._name in latest.given_up else None
            )
        if self._dropped_for != (version := self._replica.map.version):
            await self._drop_moved()
            self._dropped_for = version
        if self._settled(self._replica.map):
            await self._maps.change(self._settled)
        copied: set[int] = set()
        for placement, partitions in self._replica.map.grouped:
            if self._step(self._replica.map, placement, partitions[0]):
                if self._name not in placement.reducers:
                    await self._copy_ahead(placement, partitions)
                copied.update(partitions)
        if copied:
            await self._maps.change(lambda latest: self._stepped(latest, copied))

    async def _copy_ahead(self, placement: Placement, partitions: list[int]) -> None:
        """Copy closed jobs before taking the slot, so that it abstains only while open jobs are copied."""
        self._may_have.update(partitions)
        donors = filter(self._peers.is_started, placement.reducers)
        for donor in sorted(donors, key=lambda name: not self._peers.is_able(name, partitions[0])):
            await self._catch_up.repair.copy_jobs(donor, partitions)
            await self._catch_up.copy_reports(with_late=True)
            return

    def _stepped(self, latest: PartitionMap, copied: set[int]) -> PartitionMap | None:
        if latest.run_of(self._name).id != self._replica.run_id:
            raise Unavailable("another process has claimed this reducer's name")
        steps = {p: step for p in sorted(copied) if (step := self._step(latest, latest.placement(p), p))}
        if steps:
            logger.info("taking a step in %d partitions", len(steps))
        return latest.place(steps) if steps else None

    def _settled(self, latest: PartitionMap) -> PartitionMap | None:
        """The map with this reducer's new slots settled, once it votes in them and has their reports."""
        replica, changes = self._replica, dict[int, Placement]()
        for placement, partitions in latest.grouped if not self._catch_up.is_copying else ():
            if (
                (slot := placement.slot_of(self._name))
                and not slot.settled
                and not self._has_doubter(placement)
            ):
                settled, tenure = settle(placement, self._name), latest.tenure(slot)
                changes |= {p: settled for p in partitions if replica.recovered.get(p) == tenure}
        return latest.place(changes) if changes else None

    def _has_doubter(self, placement: Placement) -> bool:
        """Whether a replica may have lost late reports. The leaver may then have their last copy."""
        names = set(placement.reducers).difference(self._replica.map.given_up)
        return any(self._peers.heartbeats.get(name, Heartbeat()).doubts_late for name in names)

    async def _drop_moved(self) -> None:
        grouped = [pair for pair in self._replica.map.grouped if pair[0].kept_since(self._name) is None]
        left = {partition for _, partitions in grouped for partition in partitions}
        if not left.isdisjoint(self._history.whole) or any(
            job.partition in left for job in self._replica.state.jobs.values()
        ):
            self._history.whole = {p: known for p, known in self._history.whole.items() if p not in left}
            self._replica.forget(left)
            await self._archiver.checkpoint()
        unwanted = [
            partition
            for placement, partitions in grouped
            if self._name not in placement.target and all(slot.settled for slot in placement.slots)
            for partition in partitions
            if partition in self._may_have
        ]
        if unwanted:
            await self._archiver.archive()
            try:
                await self._archive.drop(unwanted)
            except OSError as error:
                raise Unavailable(str(error)) from None
            self._may_have.difference_update(unwanted)

    # The layout

    def _wanted_nodes(self, partition_map: PartitionMap) -> tuple[list[Node], int]:
        """The nodes to hold partitions. Draining and long-silent ones are left out, if there are enough
        others."""
        nodes, peers = self._maps.membership.nodes, self._peers
        planned = set(map(node_of, partition_map.planned_for))
        replicas = min(replicas_for(nodes, len(partition_map.placements[0].target)), len(nodes))

        def trouble(node: Node) -> int:
            if node.draining:
                return 3 + (node.name not in planned)
            names = list(reducers_of([node]))
            if node.name not in planned:
                return 0 if all(map(peers.is_started, names)) else 2
            # One that others hear is behind a cut link. Its end may plan too, and the two must agree.
            unheard = set(names) - peers.links.broken - peers.links.doubtful
            return int(max(map(peers.silent_for_s, unheard), default=0) >= self._tuning.replace_after_s)

        ranked = sorted(nodes, key=trouble)
        wanted = ranked[: max(replicas, sum(not trouble(node) for node in nodes))]
        return [node for node in nodes if node in wanted], replicas

    def _planned(self, latest: PartitionMap) -> PartitionMap | None:
        nodes, replicas = self._wanted_nodes(latest)
        if sorted(reducers_of(nodes)) == latest.planned_for and replicas == len(latest.placements[0].target):
            return None
        logger.info("spreading the partitions over %s", ", ".join(node.name for node in nodes))
        return latest.aim_at(plan(nodes, replicas, [latest.placement(p).target for p in range(PARTITIONS)]))

    def _excused(self, latest: PartitionMap) -> PartitionMap | None:
        return latest.excuse_all_but(reducers_of(self._maps.membership.nodes))

    async def replan(self) -> None:
        """Update the target layout. Only the first live reducer does, but it is safe if two do.

        It runs apart from `move`, which can be stuck on this reducer's disk.
        """
        peers = self._peers
        # Skip a reducer that is live but has not claimed its slots: it does not run this yet.
        alive = [
            n for n in peers.everyone if peers.is_started(n) or not (peers.is_live(n) or peers.is_lost(n))
        ]
        for change in (self._planned, self._excused) if alive[:1] == [self._name] else ():
            if change(self._replica.map):
                await self._maps.latest()  # so that the membership is no older than the map
                await self._maps.hear_ledger()
                await self._maps.change(change)
