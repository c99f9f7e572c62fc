"""What goes wrong for leaders and workers, besides all that goes wrong for any node."""

import asyncio
from contextlib import contextmanager

from tests.seeded.fakes import Weather
from tests.seeded.faults import AMNESIA, Faults
from tests.seeded.tasks.nodes import leaders_of

OF_WORKERS = (
    *("worker_dies", "worker_dies", "worker_restarts", "process_crashes", "worker_leaves", "worker_stalls"),
    *("worker_is_cut_off", "worker_has_bad_weather", "wave", "worker_joins", "zone_is_lost"),
    *("worker_breaks", "worker_slows_down", "outage", "worker_lies"),
)
OF_LEADERS = "crash", "restart", "power_loss", "pause", "isolate", "two_leaders", "leader_keeps_moving"
AIMS = (
    *["_draw_weather"] * 3,
    *["_aim_at_leaders", "_aim_at_writes"] * 3,
    *("_aim_at_workers", "_aim_at_moves", "_aim_at_disks", "_aim_at_absences"),
)
WORKER_DURATIONS_S = 0.3, 3, 12, 20
MAX_WORKER_FAULTS = 12


class TaskFaults(Faults):
    def __init__(self, world, oracle, fleet):
        super().__init__(world, oracle)
        self._fleet = fleet

    async def run(self, until):
        harassing = self._world.spawn(self._harass(until))
        running = self._world.spawn(super().run(until))
        await asyncio.sleep(0)
        weather = self._world.weather
        with self._muddled(weather.lost or weather.late):
            while self._world.weather is weather:
                await asyncio.sleep(0.1)
        await running
        await harassing

    def _aim(self):
        getattr(self, self._random.choice(AIMS))()

    async def _harass(self, until):
        random, tasks = self._random, []
        kinds, gap_s = random.sample(OF_WORKERS, random.randint(1, 4)), random.choice((0.5, 1, 1, 3, 1e6))
        while self._world.now + (wait_s := random.expovariate(1 / gap_s)) < until:
            await asyncio.sleep(wait_s)
            if (living := self._fleet.living) and len(tasks) < MAX_WORKER_FAULTS:
                tasks.append(self._world.spawn(getattr(self, random.choice(kinds))(random.choice(living))))
        await asyncio.gather(*tasks)

    def leader(self, task=None):
        """The machine of a leader, or any if there is none."""
        found = leaders_of(self._world, task or self._random.choice(self._fleet.tasks))
        return self._random.choice([one.machine for one in found] or list(self._world.machines.values()))

    @contextmanager
    def _muddled(self, is_so=True):
        end = self._oracle.muddles.begin() if is_so else lambda: None
        yield
        end()

    def _strike(self, machine, kinds=None):
        super()._strike(self.leader() if not kinds and self._random.random() < 0.5 else machine, kinds)

    # Aims

    def _aim_at_workers(self):
        self._kinds, self._world.weather = ["slow_disk"], Weather()

    def _aim_at_leaders(self):
        """Messages all arrive, so nothing excuses giving up a living worker."""
        self._kinds = self._random.sample((*OF_LEADERS, "blackout"), self._random.randint(1, 3))
        self._durations_s, self._world.weather = (0.01, 1, 4, 12), Weather()

    def _aim_at_writes(self):
        """Rows stay on a bare quorum or less, and leaders are lost with their writes under way."""
        world, random = self._world, self._random
        self._kinds = [*random.sample(OF_LEADERS, 2), random.choice(AMNESIA)]
        self._durations_s = 0.01, 0.3, 2
        self._keep_gaps(
            held=random.choice(((), ("Write",), ("Written",), ("Claim", "Claimed"), ("Letters",)))
        )
        kinds, chance = (
            random.choice((("Write",), ("Written",), ("Claimed", "Write"))),
            random.choice((0.003, 0.02)),
        )
        world.on_activity = lambda process, kind: (
            kind in kinds and random.random() < chance and self._strike(process.machine)
        )

    # Leaders

    def steer(self, leader_by):
        """`leader_by` gives the leader that a reducer believes in, or None to let it judge."""
        names = (name for machine in self._world.machines.values() for name in machine.disks)
        self._world.believed_leaders = {name: leader_by(name) for name in names}

    async def two_leaders(self, _, for_s=None):
        """Each has the workers of some gates, and both reach all replicas."""
        if len(names := list(self._world.processes)) > 1:
            self._begin("two leaders", pair := self._random.sample(names, 2))
            self.steer(lambda name: name if name in pair else self._random.choice(pair))
            with self._muddled():
                await (asyncio.sleep(for_s) if for_s else self._a_while())
            self.steer(lambda _: None)

    async def leader_keeps_moving(self, _, moves=None):
        self._begin("leader keeps moving", "everywhere")
        for _ in range(moves or self._random.randint(2, 12)):
            self.steer(lambda _, leader=self._world.any_reducer(): leader)  # noqa: B008
            await asyncio.sleep(self._random.uniform(0.2, 1))
        self.steer(lambda _: None)

    # Workers

    async def _while_troubled(self, kind, worker, for_s):
        self._begin(kind, worker.name)
        end = worker.troubles.begin()
        await asyncio.sleep(for_s or self._random.choice(WORKER_DURATIONS_S) * self._random.random())
        end()

    async def worker_dies(self, worker):
        self._begin("worker dies", worker.name)
        worker.die()

    async def worker_restarts(self, worker):
        await self.worker_dies(worker)
        await self._a_while()
        self._fleet.restart(worker)

    async def worker_joins(self, _):
        self._fleet.add_any()

    async def process_crashes(self, worker):
        self._begin("process crashes", worker.name)
        worker.crash_a_process()

    async def worker_leaves(self, worker):
        self._begin("worker leaves", worker.name)
        worker.drain(stops_draws=self._random.random() < 0.5)

    async def worker_stalls(self, worker, for_s=None):
        worker.loop.paused = True
        await self._while_troubled("worker stalls", worker, for_s)
        worker.loop.resume()

    async def worker_is_cut_off(self, worker, for_s=None):
        worker.cuts.update(ways := self._random.choice((["up"], ["down"], ["up", "down"])))
        await self._while_troubled("worker is cut off", worker, for_s)
        worker.cuts.subtract(ways)

    async def worker_has_bad_weather(self, worker):
        chances = {name: self._random.choice((0, 0.03, 0.2)) for name in ("lost", "repeated", "late")}
        worker.weather = Weather(**chances)
        await self._while_troubled("worker has bad weather", worker, None)
        worker.weather = Weather()

    async def worker_breaks(self, worker):
        self._begin("worker breaks", worker.name)
        worker.is_broken = True
        await asyncio.sleep(8 * self._random.random())
        worker.is_broken = False

    async def worker_lies(self, worker):
        """It scores every draw alike, perhaps out of range."""
        self._begin("worker lies", worker.name)
        worker.lie = self._random.choice((0.0, 1.0, 7.0))
        await asyncio.sleep(12 * self._random.random())
        worker.lie = None

    async def worker_slows_down(self, worker):
        self._begin("worker slows down", worker.name)
        worker.slowness = 15
        await asyncio.sleep(8 * self._random.random())
        worker.slowness = 1

    async def outage(self, _):
        self._begin("outage", "of what all draws need")
        self._fleet.is_out = True
        await asyncio.sleep(4 * self._random.random())
        self._fleet.is_out = False

    async def wave(self, _):
        """Half of the fleet goes within a moment, and others take its place."""
        self._begin("wave", "of workers")
        gap_s, living = self._random.choice((0, 0.3)), self._fleet.living
        for worker in living[::2]:
            worker.die()
            await asyncio.sleep(gap_s * self._random.random())
        for _ in living[::2]:
            self._fleet.add_any()

    async def zone_is_lost(self, worker):
        """With a leader, and its node's replicas."""
        self._begin("zone is lost", worker.zone)
        for one in self._fleet.living:
            if one.zone == worker.zone:
                one.die()
        await self.power_loss(self.leader())
