"""A worker's way to a gate. It gives up on one as `FleetLink` does, and may lose, repeat and delay."""

import asyncio
import itertools
from typing import NamedTuple

from clippool.client.fleet_link import PATIENCE_S, PING_AFTER_S, RETRY_S
from tests.seeded.loop import Violation


class _Channel(NamedTuple):
    connection: "Connection"
    task: str

    def answer(self, answer):
        self.connection.down(self.connection.worker.answered, self.task, answer)

    def read_at_once(self, is_wanted):
        """Its frames always are."""

    def reset(self):
        self.connection.down(self.connection.worker.reset, self.task)

    def refuse(self, error):
        raise Violation(f"wrong refusal: {self.connection.worker.name}: {error!r}")


class Connection:
    def __init__(self, world, worker, process):
        self.worker, self.process, self._world = worker, process, world
        self.is_troubled = asyncio.Event()
        self.is_open = True
        self._links, self._timer, self._arrives_at = {}, None, {}

    def send(self, task, frame):
        self.up(self._take, task, frame)
        if not self.process.loop.alive and self.process.machine.supervision_id:  # its machine says so
            self.close()
        elif not self._timer:
            self._timer = self.worker.loop.call_later(PING_AFTER_S, self._ping)

    def close(self):
        self.is_open = False
        self.is_troubled.set()

    def _take(self, task, frame):
        gate = self.process.reducer.scheduling.gate
        if task not in self._links:
            self._links[task] = gate.open(task, self.worker.stamp, _Channel(self, task))
        gate.take(self._links[task], frame)

    def _ping(self):
        self.up(self.check_fit, lambda: None)
        self._timer = self.worker.loop.call_later(PATIENCE_S, self.is_troubled.set)

    def check_fit(self, then):
        self.down(self.close if self.process.reducer.scheduling.gate.is_cut_off else then)

    def up(self, work, *args):
        self._carry(self.process.loop, "up", work, args)

    def down(self, work, *args):
        self._carry(self.worker.loop, "down", self._arrive, (work, args))

    def _arrive(self, work, args):
        if self.is_open:
            if self._timer:
                self._timer.cancel()
            self._timer = None
            self.is_troubled.clear()
            work(*args)

    def _carry(self, loop, way, work, args):
        world, weather, random = self._world, self.worker.weather, self._world.random
        if self.worker.cuts[way] or random.random() < weather.lost:
            return
        for _ in range(1 + (random.random() < weather.repeated)):
            at = world.now + weather.delay_s(random, weather.latency_s)
            if not weather.repeated:  # else messages may also pass each other
                at = self._arrives_at[way] = max(at, self._arrives_at.get(way, 0) + 1e-7)
            world.scheduler.after(at - world.now, loop.run_now, asyncio.Handle(work, args, loop))


async def stay_connected(world, worker, first):
    """It keeps a silent gate while it calls the next, and stays if the old one speaks first."""
    for turn in itertools.count(first):
        old, names = worker.connection, [name for one in world.machines.values() for name in one.disks]
        process = world.process_at(names[turn % len(names)])
        if process and process.reducer and (not old or old.is_troubled.is_set()):
            new = Connection(world, worker, process)
            new.up(new.check_fit, new.is_troubled.set)
            timer = worker.loop.call_later(2 * PATIENCE_S, new.close)
            await new.is_troubled.wait()
            timer.cancel()
            if new.is_open and (not old or old.is_troubled.is_set()):
                new.is_troubled.clear()
                if old:
                    old.close()
                worker.connect(new)
        if worker.connection:
            await worker.connection.is_troubled.wait()
        await asyncio.sleep(5 * RETRY_S * world.random.random())
