"""A job whose shard still runs at its deadline counts the scores that it has saved."""

import asyncio

import msgspec
import pytest

from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.server.routing import Request
from clippool.wire.work import Assignment, Draw, News, Take, Tell, WorkerInfo, encode
from tests.reducer.staging import run

pytestmark = pytest.mark.slow


async def hang_in_the_last_rollout(world):
    async def call(path, message):
        request = Request({}, {}, encode(message))
        return (await world.call(lambda reducer: world.routes[reducer][path](request), "n1/0")).body

    info, given = WorkerInfo("w", "t:f", zone="z", form="rollout"), None
    while not given:
        given = msgspec.json.decode(await call("/v1/work/take", Take(info)), type=Assignment | None)
    news, began_at = News(given.job, given.shard, given.attempt, given.ticket, "running"), world.now
    while True:
        await asyncio.sleep(1)
        if news.steps < 9:
            news.draws.append(Draw(news.steps, 1, (float(news.steps % 2),)))
            news.steps += 1
        news.started, news.elapsed_s = news.steps + 1, world.now - began_at
        news.age_s = news.elapsed_s - news.steps
        await call("/v1/work/tell", Tell(info, [news]))


@pytest.mark.parametrize(("min_coverage", "status"), [(0.9, "final"), (0.95, "incomplete")])
def test_it_is_final_at_its_deadline_if_those_give_it_its_coverage(min_coverage, status):
    async def scenario(world):
        spec = Spec(1, 60, min_coverage, 10, task="t:f", redundancy="none", value_range=(0, 1))
        await world.call(lambda reducer: reducer.jobs.submit("j", Submission.of(spec)), "n1/0")
        world.spawn(hang_in_the_last_rollout(world))
        await asyncio.sleep(62)
        job = (await world.call(lambda reducer: reducer.jobs.wait("j", 1), "n1/0")).job
        assert (job.status, job.result.closed_by) == (status, "deadline")
        assert (job.result.unscored, job.result.rollout_coverage) == (1, pytest.approx(0.9))
        assert job.result.estimate == (pytest.approx(4 / 9) if status == "final" else None)

    run(scenario)
