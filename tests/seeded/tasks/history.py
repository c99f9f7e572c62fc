"""What the scripts in `histories.py` are written with."""

import asyncio
from contextlib import contextmanager
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from clippool.model.cluster import Membership
from clippool.model.draws import Stage
from tests.seeded.costs import Costs
from tests.seeded.fakes import Network, kind_of
from tests.seeded.loop import Violation
from tests.seeded.tasks.rows import rows_of
from tests.seeded.tasks.schedule import TaskSchedule
from tests.seeded.tasks.workers import TASKS
from tests.seeded.world import Machine

TASK = TASKS[0]
WAIT_S, GLANCE_S = 60, 0.005


class History(TaskSchedule):
    nodes = 3

    def __init__(self, world, goals):
        world.machines = {f"n{at}": Machine(f"n{at}", 1, ledger=at < 3) for at in range(self.nodes)}
        world.membership = Membership(nodes=[machine.node for machine in world.machines.values()])
        world.tuning, world.costs = replace(world.tuning, replace_after_s=600, max_open_jobs=100), Costs()
        super().__init__(world, goals)
        self._fleet.tasks, self._fleet.mishaps = [TASK], 0

    async def run(self):
        await super().run()
        stories = [story for story in self._oracle.stories.values() if story.reading]
        self.expect([row for story in stories for row in rows_of(story, self._oracle.workers)])

    async def begin(self, workers, mean_s, shards=8, gate=None, slots=4, **spec):
        self.lead("n0")
        await asyncio.sleep(1)
        self.workers = [self._fleet.add(shape=(1, slots), gate=gate) for _ in range(workers)]
        self.story = await self._teams.submit({"shards": shards, "rollouts_per_shard": 8} | spec, mean_s)
        await self.until(lambda: any(run.is_acknowledged for run in self.story.runs.values()))

    def lead(self, node):
        self._faults.steer(lambda _: f"{node}/0")

    async def until(self, has_happened):
        give_up_at = self._world.now + WAIT_S
        while not has_happened():
            if self._world.now > give_up_at:
                raise Violation("stuck: the history does not unfold")
            await asyncio.sleep(GLANCE_S)

    def verdicts(self, stage):
        return [key for key, own in self.story.verdicts.items() if any(one.stage == stage for one in own)]

    def replicas(self):
        processes = self._world.processes
        return [processes[name].reducer.state.jobs[self.story.key] for name in sorted(processes)]

    def only_on_n0(self, stage):
        """The draws whose rows of this stage are on n0, and not on n1."""
        tables = (
            self._world.processes[name].reducer.state.jobs[self.story.key].table for name in ("n0/0", "n1/0")
        )
        own, other = (set(one.draws.bare().array[["rollout", "draw", "stage"]].tolist()) for one in tables)
        return {row[:2] for row in own - other if row[2] == stage}

    async def more_scores(self, count=1):
        before = len(self.verdicts(Stage.SCORED))
        await self.until(lambda: len(self.verdicts(Stage.SCORED)) >= before + count)

    @contextmanager
    def dropping(self, *kinds, by="", to=""):
        """Drop these kinds of message, between those nodes or any. Gives calls that send them after all."""
        send, dropped = Network.send, []

        def send_others(network, reducer, frame):
            is_on_link = network._process.name.startswith(by) and reducer.startswith(to)
            if not (is_on_link and kind_of(frame) in kinds):
                return send(network, reducer, frame)
            dropped.append(partial(send, network, reducer, frame))
            return True

        with patch.object(Network, "send", send_others):
            yield dropped

    def power_off(self, *nodes):
        for node in nodes:
            self._world.shut_down(self._world.machines[node])

    def stop(self, *nodes):
        """Their machines stay up, so they can vote again without the others' word."""
        for node in nodes:
            self._world.stop(self._world.machines[node])

    async def seal_without(self, node, returning):
        self.power_on(returning)
        await self._recover()
        self.stop(node)
        await self._teams.cancel(self.story)
        self.power_on(node)

    def power_on(self, *nodes):
        for node in nodes:
            self._world.boot(self._world.machines[node])
