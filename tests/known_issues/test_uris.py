"""Open bugs of rollouts' links."""

import asyncio

import pytest

from clippool.model.draws import Stage
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import except_first
from tests.scheduler.test_first_draws import fleet, steady
from tests.seeded.schedule import run_schedule
from tests.seeded.tasks.history import History
from tests.seeded.test_long_uris import lengthen_uris


@known("a worker tells of a failure that it keeps back, but not of its `uri`")
def test_a_declared_score_keeps_its_uri_if_its_worker_dies_just_after_the_failure():
    world = fleet([2], "rollout", except_first([(0, 0)], (None, 3), steady(10)))
    job = world.submit(1, 2, score_on_error=0)
    world.after(3.2, world.kill, 0)
    world.finish()
    row = job.rows[0, 0]
    assert (row.stage, row.text[: row.uri_bytes]) == (Stage.SCORED, f"{job.id}/0/0".encode())


@known("only the oldest job is told that its text can never fit, and the others wait for that one to close")
@pytest.mark.slow
def test_a_job_whose_uris_can_never_fit_does_not_wait_for_an_older_job(monkeypatch):
    closed = []

    class BehindAHeldJob(History):
        async def unfold(self):
            await self.begin(2, 0.2, shards=1, rollouts_per_shard=1, close="hold")
            await asyncio.sleep(2)
            for process in self._world.processes.values():
                process.reducer.state.most_cells, process.reducer.state.oldest_job_share = 500, 0
            bulky = await self._teams.submit({"shards": 8, "rollouts_per_shard": 8}, 0.2)
            await asyncio.sleep(60)
            closed.append(bool(bulky.closed))
            await self._teams.cancel(self.story)
            await self.until(lambda: bulky.closed)

        def expect(self, found):
            pass

    lengthen_uris(monkeypatch, 2000)
    run_schedule(1, kind=BehindAHeldJob)
    assert closed == [True]
