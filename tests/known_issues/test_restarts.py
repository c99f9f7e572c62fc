"""An open bug of a cluster whose nodes keep restarting."""

import asyncio

import pytest

from clippool.model.draws import Stage
from clippool.scheduler.silence import RESTART_LEASE_S
from tests.known_issues.test_bounds import known
from tests.seeded.schedule import run_schedule
from tests.seeded.tasks.histories import AllNodesRestartAndSomeWorkersNeverReturn


@known("a replica that restarts forgets for how long its job has awaited a worker")
@pytest.mark.slow
def test_a_dead_worker_is_given_up_while_one_node_after_another_restarts():
    given_up = []

    class RollingRestarts(AllNodesRestartAndSomeWorkersNeverReturn):
        async def unfold(self):
            await super().unfold()
            for node in [*self._world.machines] * 3:
                await asyncio.sleep(RESTART_LEASE_S / 4)
                self.stop(node)
                self.power_on(node)
            given_up.extend(self.verdicts(Stage.LOST))

    run_schedule(1, kind=RollingRestarts)
    assert given_up
