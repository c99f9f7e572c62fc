"""A task's last workers are listed for as long as any others that have gone."""

import asyncio

import pytest

from tests.seeded.schedule import run_schedule
from tests.seeded.tasks.history import TASK, History

pytestmark = pytest.mark.slow


class LastWorkersDieBetweenJobs(History):
    async def unfold(self):
        await self.begin(2, 0.2, shards=2)
        await self.until(lambda: self.story.closed)
        for worker in self.workers:
            worker.die()
        scheduling = self._world.processes["n0/0"].reducer.scheduling
        await asyncio.sleep(80)
        self.listed = [
            (one.name, one.activity)
            for leader in scheduling.leaders.values()
            for some in leader.scheduler.roster(self._world.processes["n0/0"].loop.time())
            for one in some
            if one.task == TASK
        ]

    def expect(self, rows):
        assert sorted(self.listed) == sorted((one.name, "lost") for one in self.workers)


def test_a_scheduler_with_no_job_stays_to_list_its_lost_workers():
    run_schedule(1, kind=LastWorkersDieBetweenJobs)
