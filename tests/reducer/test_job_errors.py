"""An error in the work on one job holds up that job alone."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.stop import Goal
from clippool.model.submission import Submission
from clippool.protocol.consensus import rounds
from clippool.protocol.job import costs, outcome
from clippool.stopping import Rule
from tests.reducer.staging import finish, report, restart, run, submit, until


def fail(*_, **__):
    raise TypeError("planted")


def break_pooling(monkeypatch, shards=2):
    real = outcome._pooled
    monkeypatch.setattr(
        outcome,
        "_pooled",
        lambda spec, *rest: (fail if spec.shards == shards else real)(spec, *rest),
    )


async def read(world, job_id="job"):
    return await world.call(lambda reducer: reducer.reading.read(job_id), "n1/0")


async def wait(world, job_id="job"):
    return await world.call(lambda reducer: reducer.jobs.wait(job_id, 3), "n1/0")


async def stuck_job(world):
    processes = dict(world.processes)
    await submit(world, "job")
    for shard in range(2):
        assert await report(world, "job", shard) == []
    await asyncio.sleep(20)
    progress = (await read(world)).progress
    assert list(progress.counted) == [0, 1] and "TypeError: planted" in progress.waiting_for
    assert (await finish(world, "other")).job.status == "final"
    assert world.processes == processes
    assert world.processes["n1/0"].reducer.state.jobs[key_of("job")].step < 20


@pytest.mark.slow
@pytest.mark.parametrize("max_light_s", [costs.MAX_LIGHT_S, 0], ids=["on the loop", "off it"])
def test_a_job_that_cannot_be_pooled_says_so_and_can_be_cancelled(monkeypatch, max_light_s):
    break_pooling(monkeypatch)
    monkeypatch.setattr(costs, "MAX_LIGHT_S", max_light_s)

    async def scenario(world):
        await stuck_job(world)
        closed = await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        assert (closed.job.status, list(closed.counted)) == ("cancelled", [0, 1])

    run(scenario)


@pytest.mark.slow
def test_it_closes_once_a_mended_release_runs(monkeypatch):
    break_pooling(monkeypatch)

    async def scenario(world):
        await stuck_job(world)
        monkeypatch.undo()
        restart(world, "n0")
        await until(lambda: not world.waiting())
        assert (await wait(world)).job.result.estimate == 0.5

    run(scenario)


def test_a_result_that_would_not_read_back_is_not_decided(monkeypatch):
    real = outcome._pooled
    monkeypatch.setattr(
        outcome, "_pooled", lambda *args: outcome.replace(real(*args), interval=(math.nan, 1.0))
    )

    async def scenario(world):
        await submit(world, "job", shards=1)
        await report(world, "job", 0)
        await asyncio.sleep(1)
        assert "failed to pool" in (await read(world)).progress.waiting_for

    run(scenario)


def test_a_redo_that_raises_is_tried_again_and_the_job_does_not_close_without_it(monkeypatch):
    monkeypatch.setattr(rounds, "decide_redos", fail)

    async def scenario(world):
        await submit(world, "job")
        await report(world, "job", 0)
        await world.call(lambda reducer: reducer.jobs.redo("job", [0], []), "n1/0")
        assert await report(world, "job", 1) == []
        await asyncio.sleep(0.5)
        assert "failed to work out a redo" in (await read(world)).progress.waiting_for
        monkeypatch.undo()
        await asyncio.sleep(10)
        progress = (await read(world)).progress
        assert (list(progress.counted), progress.generation, progress.waiting_for) == ([1], 1, None)

    run(scenario)


GOAL = Spec(
    shards=2000, deadline_s=600, value_range=(0, 1), rollouts_per_shard=1, stop=Goal(half_width=0.2), seed=1
)


async def report_in_order(world, spec, places):
    shards = Rule(spec).order[places].tolist()
    rows = b"".join(packed().pack(key_of("job"), at, 0, 0, 0, 0, at % 2, math.inf, 1) for at in shards)
    await world.call(lambda reducer: reducer.ingest.save("", rows, ()), "n1/0")


@pytest.mark.slow
def test_a_job_that_earlier_formulas_sealed_at_a_look_runs_on_after_an_upgrade(monkeypatch):
    spec = replace(GOAL, stop=Goal(half_width=0.06))
    monkeypatch.setattr(Rule, "met_at", lambda *_: 100)

    async def scenario(world):
        await world.call(lambda reducer: reducer.jobs.submit("job", Submission.of(spec)), "n1/0")
        await report_in_order(world, spec, slice(100))
        await asyncio.sleep(1)
        assert "sealed as stopped" in (await read(world)).progress.waiting_for
        monkeypatch.undo()
        for node in list(world.machines):
            restart(world, node)
        await asyncio.sleep(10)
        assert (await read(world)).progress.waiting_for is None
        await report_in_order(world, spec, slice(100, 1500))
        result = (await wait(world)).job.result
        assert result.closed_by == "stopped" and result.stop.shards > 100

    run(scenario)


@pytest.mark.slow
def test_a_look_that_raises_stops_nothing_and_is_tried_again(monkeypatch):
    monkeypatch.setattr(Rule, "met_at", fail)

    async def scenario(world):
        await world.call(lambda reducer: reducer.jobs.submit("job", Submission.of(GOAL)), "n1/0")
        await report_in_order(world, GOAL, slice(1000))
        await asyncio.sleep(1)
        assert "failed to check its goal" in (await read(world)).progress.waiting_for
        monkeypatch.undo()
        await asyncio.sleep(5)
        assert (await wait(world)).job.result.closed_by == "stopped"

    run(scenario)
