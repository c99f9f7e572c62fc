"""What goes wrong. Each schedule draws its own few kinds of fault, so that rare pairs meet often.

Disks are lost as the promises allow: the next only once every `/healthz` has been well since the last.
`two_empty_disks` goes beyond that, and then the right behaviour is to wait for an operator.
"""

import asyncio
from contextlib import contextmanager

from msgspec.structs import replace

from clippool.protocol.placement.partitions import node_of
from tests.seeded.fakes import Disk, Weather
from tests.seeded.story import require
from tests.seeded.world import Machine

MAX_MACHINES = 6
MAX_FAULTS = 40  # faults that strike at activity cause more of it
WATCH_S = 0.05
KINDS = (
    *("crash", "power_loss", "blackout", "pause", "isolate", "cut_links", "no_ledger", "ledger_outage"),
    *("slow_disk", "full_disk", "clock_jump", "empty_disk", "old_disk", "corrupt_disk", "two_empty_disks"),
    *("gone_for_good", "given_up_too_soon", "drain", "add_node", "change_replicas"),
    *("replaced_while_running", "restart", "long_absence"),
)

AMNESIA = ("crash", "restart", "power_loss", "blackout", "empty_disk", "old_disk", "corrupt_disk")
BESIDE_AN_ABSENCE = ("restart", "power_loss", "blackout", "empty_disk", *["old_disk"] * 4)
MOVES = ("drain", "add_node", "change_replicas")
MUTED = {
    "Fingerprints": 0.7,
    "Decide": 0.3,
    "Reconcile": 0.2,
    "Copy": 0.1,
    "Prepare": 0.05,
    "Accepted": 0.05,
    "Map": 0.2,
}
HELD = {"Append": 0.1, "Accept": 0.2, "Prepare": 0.1, "Promise": 0.1, "ReadJob": 0.1, "Recover": 0.1}
AIMS = (*["_draw_weather"] * 6, *["_aim_at_votes", "_aim_at_moves", "_aim_at_disks", "_aim_at_absences"] * 2)
VOTES = "Ack", "Accepted", "Promise"


class Faults:
    def __init__(self, world, oracle):
        self._world, self._oracle, self._random = world, oracle, world.random
        self._kinds = self._random.sample(KINDS, self._random.randint(1, 5))
        self._kinds += self._random.choices(AMNESIA, k=self._random.randint(0, 3))
        self._durations_s = 0.01, 0.3, 1, 4
        self._tasks = []
        self._backups = [{}]
        self._is_recovering = False
        self._added = 0
        self.lost_two_disks = False
        self.gone = []  # machines that an operator would give up, if anything waited for them

    async def run(self, length_s):
        """Returns once the faults have ended. What an operator has begun may still be going on."""
        world, random = self._world, self._random
        self._aim()
        world.trace(f"{self._kinds} {world.weather} {world.tuning}")
        gap_s = random.choice((0.3, 1, 3))
        while world.now < length_s:
            wait_s = min(random.expovariate(1 / gap_s), length_s)
            await asyncio.sleep(wait_s / 2)
            self._back_up()
            await asyncio.sleep(wait_s / 2)
            self._strike(random.choice(list(world.machines.values())))
        world.on_activity = lambda process, kind: None
        world.weather = Weather()
        while any(+machine.troubles for machine in world.machines.values()) or +world.cuts:
            await asyncio.sleep(WATCH_S)

    def _aim(self):
        getattr(self, self._random.choice(AIMS))()

    def _back_up(self):
        machines = self._world.machines.values()
        self._backups.append({name: disk.snapshot() for one in machines for name, disk in one.disks.items()})

    def _draw_weather(self):
        world, random = self._world, self._random
        world.weather = Weather(
            lost=random.choice((0, 0, 0.02, 0.1, 0.3)),
            repeated=0.1 * world.repeats_frames,
            late=random.choice((0, 0.02, 0.1, 0.3)),
            spares_heartbeats=random.random() < 0.7,
            muted=tuple(kind for kind, chance in MUTED.items() if random.random() < chance),
            held=tuple(kind for kind, chance in HELD.items() if random.random() < chance),
            laggard=random.choice([*world.machines, "-"]),
            ledger_failures=random.choice((0, 0, 0.05, 0.2)),
            stale_scans=random.choice((0, 0.5)),
            latency_s=random.choice((0.0002, 0.002, 0.02)),
            write_s=random.choice((0.0002, 0.005, 0.05)),
        )
        # Some faults strike a process just as it sends or commits, to hit windows of a millisecond.
        chance = random.choice((0, 0.001, 0.003, 0.01))
        world.on_activity = lambda process, _: random.random() < chance and self._strike(process.machine)

    def _aim_at_votes(self):
        """A replica votes, forgets, and is back before the second vote is cast."""
        world, random = self._world, self._random
        self._kinds, self._durations_s = random.sample(AMNESIA, 2), (0.01,)
        self._keep_gaps(held=random.choice((("Append",), ("Accept", "Prepare"), ("Append", "Accept"))))
        chance = random.choice((0.05, 0.2))
        world.on_activity = lambda process, kind: (
            kind in VOTES and random.random() < chance and self._strike(process.machine)
        )

    def _aim_at_saves(self):
        """The case of `_aim_at_votes` in which the vote is for a report, and the disk that has it is lost."""
        self._aim_at_votes()
        self._kinds = ["empty_disk", "old_disk"]
        self._keep_gaps(held=("Append",))
        self._world.on_activity = lambda process, kind: kind == "Ack" and self._strike(process.machine)

    def _aim_at_disks(self):
        """A disk that has one of only two copies is lost, and its peers may have lost power."""
        kind = self._random.choice(("old_disk", "old_disk", "corrupt_disk", "empty_disk", "two_empty_disks"))
        self._kinds, self._durations_s = [kind, kind, self._random.choice((kind, "power_loss"))], (0.01, 0.3)
        self._keep_gaps(held=())

    def _aim_at_results(self):
        """A result is on only two disks, and one of them is emptied."""
        world, laggard = self._world, self._random.choice(list(self._world.machines))
        self._kinds, self._durations_s = ["slow_disk"], (0.01,)
        muted = "Fingerprints", "Decide", "Copy", "Reconcile"
        world.weather = Weather(spares_heartbeats=True, muted=muted, laggard=laggard)

        def on_activity(process, kind):
            has_results = process.reducer and process.reducer.state.unarchived
            if (
                kind == "Decide"
                and has_results
                and process.machine.name != laggard
                and not self._is_recovering
            ):
                self._strike(process.machine, ["empty_disk"])

        world.on_activity = on_activity

    def _aim_at_absences(self):
        """Nodes restart, some on bad disks, just before and after another is fenced or lifts its fence."""
        world, random = self._world, self._random
        self._kinds, self._durations_s = ["long_absence"], (0.01, 0.3)
        held = random.choice(((), (), ("Append",), ("Recover",)))
        world.weather = Weather(spares_heartbeats=True, muted=("Fingerprints",), held=held)
        world.on_activity = lambda process, kind: (
            kind == "Ack" and random.random() < 0.3 and self._strike(process.machine)
        )

    def _aim_at_moves(self):
        """Disks fail while slots change hands."""
        world, random = self._world, self._random
        self._kinds, self._durations_s = [*MOVES, *random.sample(AMNESIA, 2)], (0.01, 0.3)
        self._keep_gaps(held=random.choice(((), ("Recover",))))

        def on_activity(_, kind):
            if kind == "commit" and random.random() < 0.15:
                world.loop.call_later(
                    random.choice((0.003, 0.2)), self._strike, random.choice(list(world.machines.values()))
                )

        world.on_activity = on_activity

    def _keep_gaps(self, held):
        """What is saved or decided stays on a bare quorum."""
        muted = self._random.choice(
            (("Fingerprints",), ("Fingerprints", "Decide", "Copy"), ("Fingerprints", "Decide", "Copy"))
        )
        laggard = self._random.choice(list(self._world.machines))
        self._world.weather = Weather(spares_heartbeats=True, muted=muted, held=held, laggard=laggard)

    @property
    def are_over(self):
        return all(task.done() for task in self._tasks)

    def _strike(self, machine, kinds=None):
        async def strike():
            if machine.name in self._world.machines:
                await getattr(self, kind)(machine)

        kind = self._random.choice(kinds or self._kinds)
        if len(self._tasks) < MAX_FAULTS:
            self._tasks.append(self._world.spawn(strike()))

    def _begin(self, kind, where):
        self._world.counts[f"fault: {kind}"] += 1
        self._world.trace(f"FAULT {kind}: {where}")

    async def _a_while(self):
        await asyncio.sleep(self._random.choice(self._durations_s) * self._random.random())

    @contextmanager
    def _troubled(self, machines, trouble):
        for machine in machines:
            machine.troubles[trouble] += 1
        yield
        for machine in machines:
            machine.troubles[trouble] -= 1
            self._world.boot(machine)

    async def _suffer(self, kind, machines, trouble):
        self._begin(kind, [machine.name for machine in machines])
        with self._troubled(machines, trouble):
            await self._a_while()

    async def crash(self, machine):
        """The supervisor lives on, and vouches for the log."""
        self._world.kill(self._random.choice(list(machine.disks)), is_noticed=True)
        await self._suffer("crash", [machine], "down")

    async def restart(self, machine):
        """The machine stays up, and its witness vouches for the log."""
        self._world.stop(machine)
        await self._suffer("restart", [machine], "down")

    async def long_absence(self, machine):
        """It is off, or cut off, until it may be fenced. Others restart meanwhile, and as it returns."""
        world, random = self._world, self._random
        if len(world.machines) < 3 or any(one.troubles["absent"] for one in world.machines.values()):
            return
        others = [one for one in world.machines.values() if one is not machine]
        is_off = random.random() < 0.5
        links = self._links_of(machine)
        lagging, sharing = random.sample(others, 2)
        self._back_up()
        earlier, lagging_links = self._backups[-1], self._links_of(lagging)
        with self._troubled([machine], "absent"):  # first, some saves that a third node misses
            world.cuts.update(lagging_links)
            await asyncio.sleep(2 * random.random())
            world.cuts.subtract(lagging_links)
        self._begin("long absence", machine.name)
        if is_off:
            world.shut_down(machine)
        world.cuts.update(links)
        with self._troubled([machine], "absent"), self._troubled([machine] * is_off, "down"):
            if random.random() < 0.4 and sharing.name in world.machines:  # before the third has caught up
                self._tasks.append(world.spawn(self.old_disk(sharing, earlier)))
            await asyncio.sleep(world.tuning.replace_after_s * random.uniform(0.8, 1.2))
            for _ in range(random.randint(1, 3)):
                await asyncio.sleep(random.random())
                if random.random() < 0.5:
                    self._back_up()
                await asyncio.sleep(random.random())
                if random.random() < 0.5:
                    self._strike(random.choice(others), BESIDE_AN_ABSENCE)
                elif sharing.name in world.machines:
                    self._tasks.append(world.spawn(self.old_disk(sharing, earlier)))
            await asyncio.sleep(random.choice((0, 1.5, 3)))
        world.cuts.subtract(links)

    def _links_of(self, machine):
        others = [name for name in self._world.machines if name != machine.name]
        return [link for name in others for link in ((name, machine.name), (machine.name, name))]

    async def power_loss(self, machine):
        self._world.shut_down(machine)
        await self._suffer("power loss", [machine], "down")

    async def blackout(self, _):
        self._begin("blackout", "everywhere")
        await asyncio.gather(*map(self.power_loss, self._world.machines.values()))

    async def pause(self, machine):
        loops = [process.loop for process in self._world.processes.values() if process.machine is machine]
        for loop in loops:
            loop.paused = True
        await self._suffer("pause", [machine], "paused")
        for loop in loops:
            loop.resume()

    async def isolate(self, machine):
        others = [name for name in self._world.machines if name != machine.name]
        outward, inward = [(machine.name, name) for name in others], [(name, machine.name) for name in others]
        with self._troubled([machine] * self._random.randint(0, 1), "no ledger"):
            await self._cut("isolation", self._random.choice((outward, inward, outward + inward)))

    async def cut_links(self, _):
        names = self._world.machines
        links = [(a, b) for a in names for b in names if a != b and self._random.random() < 0.4]
        await self._cut("cut links", links)

    async def _cut(self, kind, links):
        self._begin(kind, links)
        self._world.cuts.update(links)
        await self._a_while()
        self._world.cuts.subtract(links)

    async def no_ledger(self, machine):
        await self._suffer("no ledger", [machine], "no ledger")

    async def ledger_outage(self, _):
        await self._suffer("ledger outage", list(self._world.machines.values()), "no ledger")

    async def slow_disk(self, machine):
        await self._suffer("slow disk", [machine], "slow")

    async def full_disk(self, machine):
        await self._suffer("full disk", [machine], "full")

    async def clock_jump(self, machine):
        self._begin("clock jump", machine.name)
        machine.skew_s = self._random.uniform(-600, 600)

    async def _lose_disks(self, kind, machines, spoil):
        if self._is_recovering:
            return
        self._is_recovering, lost_at = True, self._world.now
        for machine in machines:
            self._random.choice((self._world.shut_down, self._world.stop))(machine)
            machine.is_spoiled = True
            machine.disks = {name: spoil(name, disk) for name, disk in machine.disks.items()}
        await self._suffer(kind, machines, "down")
        await self._recover()
        for machine in machines:
            machine.is_spoiled = machine.has_rot
        # Rot can lie unseen in a reducer that is well, so no other disk is lost after it.
        if any(machine.has_rot for machine in machines):
            self._is_recovering = True
        else:
            self._check_refilled([machine.name for machine in machines], lost_at)

    async def _recover(self):
        while self._world.waiting():
            await asyncio.sleep(WATCH_S)
        self._is_recovering = False

    def _check_refilled(self, nodes, lost_at):
        for story in self._oracle.stories.values():
            if story.closed_at < lost_at - 1 and not story.may_lose_counted:
                placement = self._world.map.placement_of(story.key)
                lacking = [name for name in placement.reducers if self._oracle.lacks_a_copy(story, name)]
                is_short = len(placement.reducers) - len(lacking) < placement.quorum
                require(
                    not is_short or set(map(node_of, lacking)).isdisjoint(nodes),
                    "well too soon",
                    story,
                    lacking,
                )

    async def empty_disk(self, machine):
        await self._lose_disks("empty disk", [machine], lambda name, disk: Disk())

    async def replaced_while_running(self, machine):
        """A new machine takes its name. The old processes go on until their supervisor would stop them."""
        world = self._world
        running = [world.processes.get(name) for name in machine.disks]
        if self._is_recovering or not all(
            one and one.reducer and one.reducer.replica.has_claimed for one in running
        ):
            return
        world.superseded |= {process.name: world.processes.pop(process.name) for process in running}

        machine.witnesses = {}

        def stop():
            for process in running:
                process.loop.alive = False
                if world.superseded.get(process.name) is process:
                    del world.superseded[process.name]

        world.loop.call_later(self._random.uniform(0.1, 2), stop)
        await self._lose_disks("replaced while running", [machine], lambda name, disk: Disk())

    async def old_disk(self, machine, backup=None):
        """The whole disk goes back in time, or only its log, or only its archive."""
        backup, part = (
            backup or self._random.choice(self._backups + self._backups[-1:] * 5),
            self._random.choice(("all", "all", "log", "archive")),
        )

        def spoil(name, disk):
            old = backup.get(name, Disk()).snapshot()
            log, archive = (disk if part == "archive" else old), (disk if part == "log" else old).archive
            return Disk(log.segments, log.damaged, archive)

        await self._lose_disks("old disk", [machine], spoil)

    async def corrupt_disk(self, machine):
        await self._lose_disks("corrupt disk", [machine], lambda _, disk: self._corrupt(machine, disk))

    def _corrupt(self, machine, disk):
        """Only a bad block at the log's end looks like a torn write, as in `FileLog`."""
        random = self._random
        if random.random() < 0.3 and any(
            data for f in disk.archive.folders.values() for data in f.files.values()
        ):
            machine.has_rot = True
            disk.archive.flip_bit(random)
        elif numbers := [number for number, blocks in disk.segments.items() if blocks]:
            number = random.choice((numbers[-1], random.choice(numbers)))
            at = random.randrange(len(disk.segments[number]))
            if (number, at + 1) != disk.end:
                disk.damaged.add(number)
            del disk.segments[number][at]
        return disk

    async def two_empty_disks(self, _):
        if not self._is_recovering:
            self.lost_two_disks = True
            for story in self._oracle.stories.values():
                story.may_lose_counted = True
            machines = self._random.sample(list(self._world.machines.values()), 2)
            await self._lose_disks("two empty disks", machines, lambda name, disk: Disk())

    def _staying(self):
        world = self._world
        return [node for node in world.membership.nodes if not node.draining and node.name in world.machines]

    def _can_spare(self, machine):
        """A ledger member hands its seat on first, as the operations do."""
        nodes = {node.name: node for node in self._staying()}
        heirs = [name for name, node in nodes.items() if not node.ledger]
        if machine.name not in nodes or not heirs or not self._world.map:
            return False
        if nodes[machine.name].ledger:
            seats = {machine.name: False, heirs[0]: True}
            nodes = self._world.membership.nodes
            self._world.change_nodes([replace(n, ledger=seats.get(n.name, n.ledger)) for n in nodes])
        return True

    def _destroy(self, machine):
        self._world.shut_down(machine)
        self._world.machines.pop(machine.name)

    async def _remove(self, machine):
        self._world.change_node(machine.name, draining=True)
        while self._is_used(machine):
            await asyncio.sleep(WATCH_S)
        self._world.change_nodes([node for node in self._world.membership.nodes if node.name != machine.name])

    def _is_used(self, machine):
        return self._world.map.holds(machine.name) or machine.name in map(
            node_of, self._world.map.planned_for
        )

    async def gone_for_good(self, machine):
        if not self._is_recovering and self._can_spare(machine):
            self._begin("gone for good", machine.name)
            self._is_recovering = True
            self._destroy(machine)
            self.gone.append(machine)
            await self._a_while()
            if self._random.random() < 0.3:
                self._world.change_map(lambda latest: latest.give_up(machine.disks))
            await self._remove(machine)
            await self._recover()

    async def given_up_too_soon(self, machine):
        """It is only cut off, and goes on in its old epoch for as long as it can."""
        if not self._is_recovering and self._world.map:
            self._begin("given up too soon", machine.name)
            self._is_recovering = True
            self._world.change_map(lambda latest: latest.give_up(machine.disks))
            await self.isolate(machine)
            while machine.name in self._world.machines and machine.disks.keys() & self._world.map.given_up:
                await asyncio.sleep(WATCH_S)
            await self._recover()

    async def drain(self, machine):
        if self._can_spare(machine):
            self._begin("drain", machine.name)
            await self._remove(machine)
            self._destroy(machine)

    async def add_node(self, _):
        world = self._world
        if len(world.machines) < MAX_MACHINES and world.map:
            self._added += 1
            machine = world.machines[f"added{self._added}"] = Machine(f"added{self._added}", 1)
            world.change_nodes([*world.membership.nodes, machine.node])
            await self._suffer("add node", [machine], "down")

    async def change_replicas(self, _):
        """From three to five, or back."""
        world, staying = self._world, [node.name for node in self._staying()]
        members = 8 - sum(node.ledger for node in world.membership.nodes)
        if len(staying) >= members and world.map:
            self._begin(f"{members} replicas", "everywhere")
            world.change_nodes(
                [replace(n, ledger=n.name in staying[:members]) for n in world.membership.nodes]
            )
