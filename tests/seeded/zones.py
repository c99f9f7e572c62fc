"""Schedules on clusters with zones: whole zones fail, and every map is held against the rule on zones."""

import asyncio

from msgspec.structs import replace

from clippool.protocol.placement.layout import replicas_for
from clippool.protocol.placement.partitions import PARTITIONS, majority, node_of
from clippool.protocol.placement.zones import ledger_successors, room_in, spread
from tests.seeded.fakes import Disk
from tests.seeded.faults import MOVES, WATCH_S, Faults
from tests.seeded.loop import Violation
from tests.seeded.schedule import Schedule
from tests.seeded.world import Machine, describe

SHAPES = ("aabbcc", "aabbcc", "aaabbc", "aabc", "aabbcd", "aaabbcc")
ZONE_KINDS = ("zone_power_loss", "zone_cut", "zone_empty_disks")
MAX_MACHINES = 8
LATE_SHARE = 0.25  # of clusters, which start without zones and are given them later


def is_crowded(reducers, zones):
    held = [zones.get(node_of(name), name) for name in reducers]
    return max(map(held.count, held)) >= majority(len(held))


class ZonesSchedule(Schedule):
    def __init__(self, world, goals):
        super().__init__(world, goals)
        self._faults = ZoneFaults(world, self._oracle)


class ResizingSchedule(Schedule):
    def __init__(self, world, goals):
        super().__init__(world, goals)
        self._faults = ResizingFaults(world, self._oracle)


class ZoneFaults(Faults):
    """It replaces the world's machines, so make it before they start."""

    shapes, late_share = SHAPES, LATE_SHARE

    def __init__(self, world, oracle):
        super().__init__(world, oracle)
        self._zones = {f"n{at}": zone for at, zone in enumerate(self._random.choice(self.shapes))}
        self._more_kinds = [*self._random.sample(ZONE_KINDS, 2), self._random.choice(MOVES)]
        world.machines = {name: Machine(name, self._random.choice((1, 1, 1, 1, 2))) for name in self._zones}
        self._is_zoned = self._random.random() > self.late_share
        nodes = self._seated([machine.node for machine in world.machines.values()], 3)
        world.membership = replace(world.membership, nodes=nodes)
        self._read_map, world.ledger.on_write = world.ledger.on_write, self._check_map

    def _check_map(self):
        before = self._world.map
        self._read_map()
        if not (before and (after := self._world.map) and after.zones):
            return
        for at, to in set(zip(before.index, after.index, strict=True)):
            old, new = before.placements[at], after.placements[to]
            was_crowded = is_crowded(old.reducers, after.zones)
            if is_crowded(new.target, after.zones) or is_crowded(new.reducers, after.zones) > was_crowded:
                raise Violation(f"a zone holds a majority: {describe(new)}")
            if len(new.slots) == 4 != len(old.slots) and not was_crowded:
                raise Violation(f"a zone may hold half: {describe(new)}")

    def _seated(self, nodes, members):
        """The nodes with their zones, and with a ledger of that size that keeps the rule."""
        nodes = [replace(node, zone=self._zones[node.name] * self._is_zoned) for node in nodes]
        staying = [node for node in nodes if not node.draining and node.name in self._world.machines]
        return [replace(node, ledger=node in spread(staying, members)) for node in nodes]

    def _has_room(self, replicas, without=None):
        staying = (node for node in self._staying() if node.name != without)
        return room_in((replace(node, zone=self._zones[node.name]) for node in staying), replicas) == replicas

    async def run(self, length_s):
        if not self._is_zoned:
            self._tasks.append(self._world.spawn(self._give_zones(length_s * self._random.random())))
        await super().run(length_s)

    async def _give_zones(self, after_s):
        world = self._world
        await asyncio.sleep(after_s)
        self._begin("zones given", "everywhere")
        self._is_zoned, nodes = True, world.membership.nodes
        world.change_nodes(self._seated(nodes, replicas_for(nodes)))
        while not self._keeps_the_rule():
            await asyncio.sleep(WATCH_S)

    def _keeps_the_rule(self):
        """A slot's former holders count too while zones are new, since it may depend on their disks."""
        latest = self._world.map
        if not (latest and latest.zones):
            return False
        was_late = self._world.counts["fault: zones given"]
        return not any(
            is_crowded(one.reducers, latest.zones)
            or (was_late and not all(slot.settled for slot in one.slots))
            for one in latest.placements
        )

    def _strike(self, machine, kinds=None):
        self._kinds, self._more_kinds = [*self._kinds, *self._more_kinds], []
        super()._strike(machine, kinds)

    def _zone_of(self, machine):
        zone = self._zones[machine.name]
        return [one for one in self._world.machines.values() if self._zones[one.name] == zone]

    async def zone_power_loss(self, machine):
        self._begin("zone power loss", self._zones[machine.name])
        await asyncio.gather(*map(self.power_loss, self._zone_of(machine)))

    async def zone_cut(self, machine):
        inside = self._zone_of(machine)
        outward = [(a.name, b.name) for a in inside for b in self._world.machines.values() if b not in inside]
        with self._troubled(inside, "no ledger"):
            await self._cut("zone cut", outward + [link[::-1] for link in outward])

    async def zone_empty_disks(self, machine):
        """Not while four slots are left from before the cluster had zones, since a zone may have two."""
        if self._keeps_the_rule() and all(len(one.slots) != 4 for one in self._world.map.placements):
            await self._lose_disks("zone empty disks", self._zone_of(machine), lambda name, disk: Disk())

    def _can_spare(self, machine):
        world, nodes = self._world, self._world.membership.nodes
        leaver = next((node for node in self._staying() if node.name == machine.name), None)
        if not (leaver and world.map and self._has_room(replicas_for(nodes), without=leaver.name)):
            return False
        if leaver.ledger:
            seats = {leaver.name: False, ledger_successors(self._staying(), leaver.name)[0].name: True}
            world.change_nodes([replace(node, ledger=seats.get(node.name, node.ledger)) for node in nodes])
        return True

    async def add_node(self, _):
        world = self._world
        if len(world.machines) < MAX_MACHINES and world.map:
            self._added += 1
            machine = world.machines[f"added{self._added}"] = Machine(f"added{self._added}", 1)
            zone = self._zones[machine.name] = self._random.choice("abcd")
            world.change_nodes([*world.membership.nodes, replace(machine.node, zone=zone * self._is_zoned)])
            await self._suffer("add node", [machine], "down")

    async def change_replicas(self, _):
        world, members = self._world, 8 - replicas_for(self._world.membership.nodes)
        if world.map and self._has_room(members) and not self._is_recovering:
            self._begin(f"{members} replicas", "everywhere")
            world.change_nodes(self._seated(world.membership.nodes, members))


class ResizingFaults(ZoneFaults):
    """A zone fails just after a step between three replicas and five, with writes on bare quorums."""

    shapes, late_share = ("aabbc", "aabbcc"), 0

    def _aim(self):
        self._kinds, self._more_kinds, self._durations_s = ["change_replicas"], [], (0.01, 0.3)
        self._keep_gaps(held=self._random.choice(((), ("Recover",))))

    def _check_map(self):
        world, before = self._world, self._world.map
        super()._check_map()
        sizes = [
            sum(len(one.placement(p).slots) for p in range(PARTITIONS)) for one in (before, world.map) if one
        ]
        if len(set(sizes)) > 1 and world.weather.muted and self._random.random() < 0.3:
            world.counts[f"zone faults after a pair was {'added' if sizes[1] > sizes[0] else 'dropped'}"] += 1
            machine = self._random.choice(list(world.machines.values()))
            world.loop.call_later(self._random.choice((0.003, 0.1)), self._strike, machine, ZONE_KINDS)
