"""Keeps every partition on the reducers that it should have."""

import logging
from functools import partial

from clippool.model.cluster import Node, Tuning
from clippool.model.errors import Unavailable
from clippool.protocol.messages import Heartbeat
from clippool.protocol.placement.balance import Target
from clippool.protocol.placement.layout import (
    next_step,
    plan,
    reducers_of,
    replicas_for,
    settle,
)
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap, Placement, node_of
from clippool.protocol.placement.recovery import DiskHistory
from clippool.protocol.placement.roster import Roster
from clippool.protocol.placement.zones import room_in, zones_by_node
from clippool.reducer.archiver import Archiver
from clippool.reducer.catchup import CatchUp
from clippool.reducer.driver import Driver
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Ports

MAX_INLINE_REDUCERS = 24

logger = logging.getLogger(__name__)


def _planning(wanted: tuple[list[Node], int], latest: PartitionMap) -> "partial[list[Target]]":
    return partial(plan, *wanted, [latest.placement(p).target for p in range(PARTITIONS)])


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
        self._replica, self._name, self._history = driver.replica, peers.name, history
        self._archiver, self._catch_up, self._maps, self._peers = archiver, catch_up, maps, peers
        self._archive, self._now, self._roster = (
            ports.archive,
            ports.clock.now,
            Roster(tuning.replace_after_s),
        )
        self._may_have = set(ports.archive.partitions())  # the partitions of which the archive may have jobs
        self._dropped_for, self._offload = 0, ports.offload
        self._ahead: tuple[object, list[Target]] | None = None  # a plan, after what it was made from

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
            partition_map.zones,
        )

    async def move(self) -> None:
        if not self._replica.has_claimed:
            return
        if self._name in self._replica.map.given_up:
            await self._maps.change(
                lambda latest: latest.take_back(self._name) if self._name in latest.given_up else None
            )
        if self._dropped_for != (version := self._replica.map.version) and await self._drop_moved():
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

    async def _drop_moved(self) -> bool:
        """False if some must wait. Holders that cannot vote may have lost their disks."""
        grouped = [pair for pair in self._replica.map.grouped if pair[0].kept_since(self._name) is None]
        left = {partition for _, partitions in grouped for partition in partitions}
        if not left.isdisjoint(self._history.whole) or any(
            job.partition in left for job in self._replica.state.jobs.values()
        ):
            self._history.whole = {p: known for p, known in self._history.whole.items() if p not in left}
            self._replica.forget(left)
            await self._archiver.checkpoint()
        is_served = {
            partition: sum(self._peers.is_able(one, partition) for one in placement.reducers)
            >= placement.quorum
            for placement, partitions in grouped
            if self._name not in placement.target and all(slot.settled for slot in placement.slots)
            for partition in partitions
            if partition in self._may_have
        }
        if unwanted := list(filter(is_served.get, is_served)):
            await self._archiver.archive()
            try:
                await self._archive.drop(unwanted)
            except OSError as error:
                raise Unavailable(str(error)) from None
            self._may_have.difference_update(unwanted)
        return all(is_served.values())

    # The layout

    def _observe(self) -> None:
        nodes, peers = self._maps.membership.nodes, self._peers
        reducers = {node.name: reducers_of([node]).keys() for node in nodes}
        started = {node for node, names in reducers.items() if all(map(peers.is_started, names))}
        # One that others hear is behind a cut link. Its end may plan too, and the two must agree.
        heard = peers.links.broken | peers.links.doubtful
        silent_s = {
            node: max(map(peers.silent_for_s, names - heard), default=0) for node, names in reducers.items()
        }
        given_up = set(map(node_of, self._replica.map.given_up))
        self._roster.observe(nodes, started, silent_s, given_up, self._now())

    def _wanted(self, latest: PartitionMap) -> tuple[list[Node], int] | None:
        """The nodes and the number of replicas to plan for, or None if the map is planned for them."""
        self._observe()
        nodes, before = self._maps.membership.nodes, len(latest.placements[0].target)
        is_changing = self._maps.membership.wanted  # a ledger that moves has more members than it will keep
        replicas = min(before if is_changing else replicas_for(nodes, before), len(nodes))
        if room_in((node for node in nodes if not node.draining), replicas) < replicas:
            replicas = min(replicas, before)  # or a node that is about to be dropped would get partitions
        wanted = self._roster.wanted(nodes, set(map(node_of, latest.planned_for)), replicas)
        is_planned = (sorted(reducers_of(wanted)), replicas) == (latest.planned_for, before) and all(
            node.zone == latest.zones.get(node.name, "") for node in wanted
        )
        return None if is_planned or room_in(wanted, replicas) < replicas else (wanted, replicas)

    def _planned(self, latest: PartitionMap) -> PartitionMap | None:
        if not (wanted := self._wanted(latest)):
            return None
        logger.info("spreading the partitions over %s", ", ".join(node.name for node in wanted[0]))
        work, ahead = _planning(wanted, latest), self._ahead
        targets = ahead[1] if ahead and ahead[0] == work.args else work()
        return latest.aim_at(targets, zones_by_node(self._maps.membership.nodes))

    async def _plan_ahead(self) -> None:
        """A plan for hundreds of reducers takes so long that, on the loop, this one would seem dead."""
        latest = self._maps.current
        if (wanted := self._wanted(latest)) and len(reducers_of(wanted[0])) > MAX_INLINE_REDUCERS:
            self._ahead = (work := _planning(wanted, latest)).args, await self._offload(work)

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
        if alive[:1] != [self._name]:
            self._observe()  # so that it knows of an outage if its turn comes
            return
        for is_due, change in (self._wanted, self._planned), (self._excused, self._excused):
            if is_due(self._replica.map):
                await self._maps.latest()  # so that the membership is no older than the map
                await self._maps.hear_ledger()
                await self._plan_ahead()
                await self._maps.change(change)
