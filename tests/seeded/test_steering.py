"""Steering just after a fault."""

import asyncio
from unittest.mock import patch

import pytest

from clippool.dispatch import drains as drains_module
from clippool.dispatch.places import Places
from clippool.dispatch.steering import Steering
from clippool.model.presence import PRESENT
from clippool.protocol.placement.partitions import node_of
from tests.reducer.staging import links_of, run
from tests.seeded import world as world_module
from tests.seeded.schedule import run_schedule
from tests.seeded.tasks import nodes
from tests.seeded.tasks.history import TASK, History
from tests.seeded.world import World

pytestmark = pytest.mark.slow


def test_a_drained_worker_starts_nothing_when_its_tasks_leader_is_back_from_a_cut(monkeypatch):
    drains, serve, started = {}, nodes.serve, []

    def serve_with_drains(process):
        serve(process)
        reducer = process.reducer
        drains[reducer] = Steering(reducer, reducer.scheduling._port, reducer.scheduling).drains

    class ReturningLeader(History):
        async def unfold(self):
            await self.begin(1, 0.2, shards=50)
            self._faults.steer(lambda _: None)
            await asyncio.sleep(6)
            node = node_of(Places(sorted(self._world.processes), 0).owner_of(TASK))
            self._world.cuts.update(links := links_of(self._world, node))
            await asyncio.sleep(4)
            await self.set_drained(True, node, "drain")
            await asyncio.sleep(2)
            before = len(self.story.runs)
            self._world.cuts.subtract(links)
            await asyncio.sleep(6)
            started.append(len(self.story.runs) - before)
            await self.set_drained(False, node, "undrain")

        async def set_drained(self, is_drained, away, nonce):
            name, via = (
                self.workers[0].name,
                next(one for one in self._world.processes if node_of(one) != away),
            )
            answer = await self._world.call(
                lambda one: drains[one].change(name, is_drained, nonce, PRESENT), via
            )
            assert answer is None

        def expect(self, rows):
            pass

    monkeypatch.setattr(nodes, "serve", serve_with_drains)
    run_schedule(1, kind=ReturningLeader)
    assert started == [0]


def test_a_list_of_workers_that_lacks_a_busy_task_is_partial():
    """A worker of two tasks is otherwise shown only as `drained`, while the missing one's rollouts run."""
    are_right = []

    class LostLeader(History):
        async def unfold(self):
            await self.begin(1, 5)
            self._faults.steer(lambda _: None)
            await asyncio.sleep(6)
            node = node_of(Places(sorted(self._world.processes), 0).owner_of(TASK))
            via = next(one for one in self._world.processes if node_of(one) != node)
            self._world.cuts.update(links := links_of(self._world, node))

            async def read():
                listed = await self._world.call(lambda one: one.scheduling.workers(), via)
                are_right.append(listed.partial or bool(listed.workers))

            for _ in range(100):
                self._world.spawn(read())
                await asyncio.sleep(0.05)
            await asyncio.sleep(5)
            self._world.cuts.subtract(links)

        def expect(self, rows):
            pass

    run_schedule(1, kind=LostLeader)
    assert all(are_right)


def test_a_reducer_that_misses_a_drain_in_a_brief_silence_is_told_again(monkeypatch):
    """It still hears a quorum, so it never takes itself for cut off."""
    monkeypatch.setattr(drains_module, "FOLLOW_EVERY_S", 60)
    drains, serve = {}, World.serve

    def serve_with_drains(world, process):
        def keep(*parts):
            drains[process.reducer.name] = (steering := Steering(*parts)).drains
            return steering

        with patch.object(world_module, "Steering", keep):
            serve(world, process)

    async def scenario(world):
        await asyncio.sleep(3)
        world.cuts.update(links := [("n0", "n1"), ("n1", "n0")])
        await asyncio.sleep(0.7)
        assert await world.call(lambda _: drains["n0/0"].change("w", True, "once", PRESENT), "n0/0") is None
        assert (drains["n2/0"].names, drains["n1/0"].names) == ({"w"}, set())
        world.cuts.subtract(links)
        await asyncio.sleep(1)
        assert drains["n1/0"].names == {"w"}

    monkeypatch.setattr(World, "serve", serve_with_drains)
    run(scenario)
