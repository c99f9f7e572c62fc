"""Machines that run real reducers on the fakes."""

import asyncio
import math
from collections import Counter
from contextlib import suppress
from random import Random
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from clippool.dispatch.port import SchedulingPort
from clippool.dispatch.scheduling import Scheduling
from clippool.dispatch.steering import Steering
from clippool.ledger.partitions import MAP_KEY, pack_map, unpack_map
from clippool.ledger.store import MEMBERSHIP_KEY, Txn
from clippool.model.cluster import Membership, Node, Tuning
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Unavailable
from clippool.model.presence import Presence
from clippool.protocol.messages import decode_envelope
from clippool.reducer.maps import WrittenOff
from clippool.reducer.ports import Ports
from clippool.reducer.process import Reducer
from clippool.reducer.tasks import resolve, within
from clippool.server.access import Access
from clippool.server.reading import JobReader
from clippool.server.workers import routes as worker_routes
from tests.seeded import fakes
from tests.seeded.archive import MemoryArchive
from tests.seeded.costs import Costs
from tests.seeded.loop import Loop, Scheduler

MAX_TRACE_CHARS = 400
CLIENT_TIMEOUT_S = 4.0


class Machine:
    def __init__(self, name, reducers, ledger=False):
        self.node = Node(name=name, host=name, port=0, reducers=reducers, ledger=ledger)
        self.name = name
        self.disks = {f"{name}/{index}": fakes.Disk() for index in range(reducers)}
        self.troubles = Counter()  # the faults of each kind that are in force; they may overlap
        self.supervision_id = None  # None while its supervisor is not running
        self.witnesses = {}  # by reducer, until it loses power
        self.skew_s = 0.0
        self.has_rot = False
        self.is_spoiled = False  # from a fault of its disks until the cluster is well again


class Process:
    def __init__(self, world, machine, name):
        self.world, self.machine, self.name = world, machine, name
        self.loop = Loop(world.scheduler, name, origin_s=world.random.uniform(0, 1e5))
        self.network = fakes.Network(self)
        self.reducer = None
        self.loop.spawn(self._run())

    async def _run(self):
        world, disk = self.world, self.machine.disks[self.name]
        ports = Ports(
            clock=fakes.Clock(self),
            network=self.network,
            log=fakes.Log(self, disk),
            archive=MemoryArchive(disk.archive, self._on_damage, self._wait_for_disk),
            store=fakes.Store(self),
            offload=self._offload,
            random=Random(world.random.getrandbits(64)),
        )
        self.reducer = Reducer(
            self.name, world.membership.nodes, world.tuning, self.machine.supervision_id, ports
        )
        world.on_start(self)
        world.serve(self)
        if self.machine.has_rot:
            self.loop.spawn(self._scrub(ports.archive))
        try:
            await self.reducer.run()
        except WrittenOff:  # its supervisor would also give the disk's jobs back
            self.machine.disks[self.name] = fakes.Disk()
            self.machine.witnesses.pop(self.name, None)
            self._on_damage()

    async def _scrub(self, archive):
        while True:
            await asyncio.sleep(1)
            with suppress(OSError):
                async for _ in archive.scrub():
                    pass
                return

    def _on_damage(self):
        self.world.kill(self.name, is_noticed=True)
        self.world.loop.call_later(0.1, self.world.boot, self.machine)

    async def _wait_for_disk(self):
        await asyncio.sleep(self.write_s() / 2)
        if self.machine.troubles["full"]:
            raise OSError("No space left on device")

    async def _offload(self, work):
        await asyncio.sleep(self.world.weather.delay_s(self.world.random, 0.01))
        outcome, work_s = self.world.costs.in_thread(work)
        await asyncio.sleep(work_s)
        return outcome

    def write_s(self):
        usual_s = 0.2 if self.machine.troubles["slow"] else self.world.weather.write_s
        return usual_s * self.world.random.random()


def describe(placement):
    slots = (
        f"{slot.reducer}@{max(slot.since, slot.renewed)}{'' if slot.settled else '<' + slot.leaver}"
        for slot in placement.slots
    )
    return f"{' '.join(slots)} -> {' '.join(placement.target)}"


class Caller(Presence):
    """Of one call. It hangs up once it has its answer, or gives up."""

    left_at = math.inf

    async def confirm(self, *, is_thorough=True):
        if self.left_at < math.inf:
            raise Unavailable("the caller has gone")


class World:
    def __init__(self, seed, on_trace=None):
        self.seed, self.random = seed, (random := Random(seed))
        self.scheduler = Scheduler()
        self.loop = Loop(self.scheduler, "clients")
        self.spawn = self.loop.spawn
        self.ledger = fakes.Ledger(self.scheduler)
        self.ledger.on_write = self._read_map
        self.map = None  # the ledger's
        self.weather = fakes.Weather()
        self.costs = Costs()
        self.repeats_frames = random.random() < 0.5
        self.segment_turnover = random.choice((0, 0.1, 0.7))
        self.tuning = Tuning(
            replace_after_s=random.choice((0.5, 2, 5)), max_open_jobs=random.choice((3, *[5000] * 7))
        )
        self.machines = {}
        self.processes = {}
        self.superseded = {}  # processes that still run, although their name has gone to another machine
        self.routes = {}  # of scheduling, by reducer
        self.cuts = Counter()  # by (sending machine, receiving machine)
        self.counts = Counter()
        self._callers = WeakKeyDictionary()  # by the task that serves the call
        self.on_activity = lambda process, kind: None
        self.on_start = lambda process: None
        self._on_trace = on_trace
        nodes, members = random.choice(((3, 3), (3, 3), (3, 3), (4, 3), (4, 3), (5, 3), (5, 5)))
        for index in range(nodes):
            reducers = random.choice((1, 1, 1, 1, 1, 2))
            self.machines[f"n{index}"] = Machine(f"n{index}", reducers, ledger=index < members)
        self.membership = Membership(nodes=[machine.node for machine in self.machines.values()])

    @property
    def now(self):
        return self.scheduler.now

    def serve(self, process):
        """Give a new reducer its scheduler. A kind of schedule may put another in its place."""
        reducer = process.reducer
        scheduling = reducer.scheduling = Scheduling(reducer, port := SchedulingPort(reducer))
        reducer.reading = JobReader(reducer, scheduling.fleet)  # in place of the routes
        routes = worker_routes(
            scheduling, reducer, Access(reducer), Steering(reducer, port, scheduling).drains
        )
        self.routes[reducer] = {route.pattern: route.handler for route in routes}

    def trace(self, text):
        if self._on_trace:
            self._on_trace(f"{self.now:9.4f} {text}")

    def trace_frame(self, sender, receiver, frame):
        if self._on_trace:
            self.trace(f"  {sender} -> {receiver} {decode_envelope(frame)}"[:MAX_TRACE_CHARS])

    def reaches(self, sender, receiver):
        return not self.cuts[sender.machine.name, receiver.machine.name]

    def boot(self, machine):
        """Start whatever of the machine is not running, unless it is held down."""
        if machine.name in self.machines and not machine.troubles["down"]:
            machine.supervision_id = machine.supervision_id or f"{self.random.getrandbits(32):x}"
            for name in machine.disks:
                if name not in self.processes:
                    self.trace(f"start {name}")
                    self.processes[name] = Process(self, machine, name)

    def kill(self, name, is_noticed):
        if process := self.processes.pop(name, None):
            process.loop.alive = False
            for other in self.processes.values():
                if is_noticed and self.reaches(process, other):
                    self.tell_lost(other.name, name, self.weather.latency_s)

    def tell_lost(self, name, lost, usual_s):
        if (process := self.processes.get(name)) and process.network.on_lost:
            process.loop.call_later(self.weather.delay_s(self.random, usual_s), process.network.on_lost, lost)

    def stop(self, machine):
        """Its supervisor is killed with its reducers, and the machine stays up."""
        is_noticed, machine.supervision_id = self.random.random() < 0.5, None
        for name in machine.disks:
            self.kill(name, is_noticed)

    def shut_down(self, machine):
        self.stop(machine)
        machine.witnesses = {}
        for disk in machine.disks.values():
            disk.archive.lose_power()

    def change_nodes(self, nodes):
        self.membership = replace(self.membership, nodes=nodes)
        self.ledger.commit(Txn({}, {MEMBERSHIP_KEY: to_json(self.membership)}))

    def change_node(self, name, **changes):
        self.change_nodes([replace(n, **changes) if n.name == name else n for n in self.membership.nodes])

    def change_map(self, change):
        if self.map:
            self.ledger.commit(Txn({}, {MAP_KEY: pack_map(change(self.map))}))

    def _read_map(self):
        earlier, self.map = self.map, unpack_map(self.ledger.read([MAP_KEY])[0])
        if self.map and self.map != earlier:
            self.counts["map versions"] += 1
            self.counts["map versions with a move"] += any(
                slot.since == self.map.version for one in self.map.placements for slot in one.slots
            )
            if self._on_trace:
                runs = {name: run.incarnation for name, run in self.map.runs.items()}
                self.trace(f"MAP {self.map.version} {runs} given up: {self.map.given_up}")
                for placement in (
                    self.map.placements if not earlier or earlier.placements != self.map.placements else ()
                ):
                    self.trace(f"  MAP {describe(placement)}")

    def waiting(self):
        """What `/healthz` would say of each reducer that is not well."""
        reasons = {}
        for machine in self.machines.values():
            for name in machine.disks:
                process = self.processes.get(name)
                is_up = process and process.reducer and not process.loop.paused
                reasons[name] = process.reducer.status.waiting_for() if is_up else "a restart"
        return {name: reason for name, reason in reasons.items() if reason}

    def process_at(self, name):
        """Some connections still lead to a superseded process."""
        if name in self.superseded and self.random.random() < 0.5:
            return self.superseded[name]
        return self.processes.get(name)

    def any_reducer(self):
        return self.random.choice(list(self.processes) or [None])

    @property
    def caller(self):
        """Of the call that is being served."""
        return self._callers[asyncio.current_task()]

    async def call(self, work, name=None, patience=1):
        """Run `work(reducer)` in some reducer's process. Returns its value, or its error."""
        process, answer = self.process_at(name or self.any_reducer()), self.loop.create_future()
        if not process or not process.reducer:
            return Unavailable("connection refused")

        async def serve():
            self._callers[asyncio.current_task()] = caller
            try:
                outcome = await work(process.reducer)
            except ClippoolError as error:
                outcome = error
            if process.loop.alive:
                resolve(answer, (outcome,))

        caller = Caller()
        process.loop.spawn(serve())
        outcome = (await within(patience * CLIENT_TIMEOUT_S, answer) or [Unavailable("no answer")])[0]
        caller.left_at = self.now
        return outcome
