"""Machines that run real reducers on the fakes."""

import asyncio
from collections import Counter
from random import Random

from clippool.reducer.messages import decode_envelope
from clippool.server.ledger_scheduling import LedgerScheduling
from msgspec.structs import replace

from clippool.ledger.store import MEMBERSHIP_KEY, Txn
from clippool.model.cluster import Membership, Node, Tuning
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Unavailable
from clippool.reducer.ports import Ports
from clippool.reducer.process import Reducer
from clippool.reducer.tasks import resolve, within
from clippool.server.scheduling import Scheduling
from tests.seeded import fakes
from tests.seeded.loop import Loop, Scheduler

CLIENT_TIMEOUT_S = 4.0


class Machine:
    def __init__(self, name, reducers):
        self.node = Node(name=name, host=name, port=0, reducers=reducers, ledger=False)
        self.name = name
        self.disks = {f"{name}/{index}": fakes.Disk() for index in range(reducers)}
        self.troubles = Counter()  # the faults of each kind that are in force; they may overlap
        self.voucher = None  # None while its supervisor is not running
        self.skew_s = 0.0


class Process:
    def __init__(self, world, machine, name):
        self.world, self.machine, self.name = world, machine, name
        self.loop = Loop(world.scheduler, name, origin_s=world.random.uniform(0, 1e5))
        self.network = fakes.Network(self)
        self.reducer = self.routes = None
        self.loop.spawn(self._run())

    async def _run(self):
        world, disk = self.world, self.machine.disks[self.name]
        ports = Ports(
            clock=fakes.Clock(self),
            network=self.network,
            log=fakes.Log(self, disk),
            archive=fakes.Archive(self, disk),
            store=fakes.Store(self),
            offload=self._offload,
            random=Random(world.random.getrandbits(64)),
        )
        self.reducer = Reducer(self.name, world.configured, world.tuning, self.machine.voucher, ports)
        scheduling = Scheduling(LedgerScheduling(self.reducer), "secret", ports.random)
        self.routes = {route.pattern: route.handler for route in scheduling.routes()}
        await self.reducer.run()

    async def _offload(self, work):
        await asyncio.sleep(self.world.weather.delay_s(self.world.random, 0.01))
        return work()

    def write_s(self):
        usual_s = 0.2 if self.machine.troubles["slow"] else self.world.weather.write_s
        return usual_s * self.world.random.random()


class World:
    def __init__(self, seed, on_trace=None):
        self.random = random = Random(seed)
        self.scheduler = Scheduler()
        self.loop = Loop(self.scheduler, "clients")
        self.spawn = self.loop.spawn
        self.ledger = fakes.Ledger(self.scheduler)
        self.weather = fakes.Weather()
        self.segment_turnover = random.choice((0, 0.1, 0.7))
        self.tuning = Tuning(replace_after_s=random.choice((0.5, 2, 5)))
        self.machines = {}
        self.processes = {}
        self.cuts = Counter()  # by (sending machine, receiving machine)
        self.counts = Counter()
        self.on_activity = lambda process, frame: None
        self.on_kill = lambda process: None
        self._on_trace = on_trace
        for index in range(random.choice((3, 3, 4, 4, 5))):
            self.machines[f"n{index}"] = Machine(f"n{index}", random.choice((1, 1, 1, 2)))
        self.configured = [machine.node for machine in self.machines.values()]
        self.membership = Membership(nodes=self.configured)

    @property
    def now(self):
        return self.scheduler.now

    def trace(self, text):
        if self._on_trace:
            self._on_trace(f"{self.now:9.4f} {text}")

    def trace_frame(self, sender, receiver, frame):
        if self._on_trace:
            self.trace(f"  {sender} -> {receiver} {decode_envelope(frame)}")

    def reaches(self, sender, receiver):
        return not self.cuts[sender.machine.name, receiver.machine.name]

    def boot(self, machine):
        """Start whatever of the machine is not running, unless it is held down."""
        if machine.name in self.machines and not machine.troubles["down"]:
            machine.voucher = machine.voucher or f"{self.random.getrandbits(32):x}"
            for name in machine.disks:
                if name not in self.processes:
                    self.trace(f"start {name}")
                    self.processes[name] = Process(self, machine, name)

    def kill(self, name, is_noticed):
        if process := self.processes.pop(name, None):
            self.on_kill(process)
            process.loop.alive = False
            for other in self.processes.values():
                if is_noticed and other.network.on_lost and self.reaches(process, other):
                    delay_s = self.weather.delay_s(self.random, self.weather.latency_s)
                    other.loop.call_later(delay_s, other.network.on_lost, name)

    def shut_down(self, machine):
        is_noticed, machine.voucher = self.random.random() < 0.5, None
        for name in machine.disks:
            self.kill(name, is_noticed)

    def change_membership(self, **changes):
        self.membership = replace(self.membership, **changes)
        self.configured = self.membership.nodes
        self.ledger.commit(Txn({}, {MEMBERSHIP_KEY: to_json(self.membership)}))

    def waiting(self):
        """What `/healthz` would say of each reducer that is not well."""
        reasons = {}
        for machine in self.machines.values():
            for name in machine.disks:
                process = self.processes.get(name)
                is_up = process and process.reducer and not process.loop.paused
                reasons[name] = process.reducer.waiting_for() if is_up else "a restart"
        return {name: reason for name, reason in reasons.items() if reason}

    def any_reducer(self):
        return self.random.choice(list(self.processes) or [None])

    async def call(self, work, name=None):
        """Run `work(reducer)` in some reducer's process. Returns its value, or its error."""
        process, answer = self.processes.get(name or self.any_reducer()), self.loop.create_future()
        if not process or not process.reducer:
            return Unavailable("connection refused")

        async def serve():
            try:
                outcome = await work(process.reducer)
            except ClippoolError as error:
                outcome = error
            if process.loop.alive:
                resolve(answer, (outcome,))

        process.loop.spawn(serve())
        return (await within(CLIENT_TIMEOUT_S, answer) or [Unavailable("no answer")])[0]
