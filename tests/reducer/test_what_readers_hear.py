"""Answers that must not depend on a node's wall clock, or show another team's workers."""

import asyncio
import json

import pytest

from clippool.dispatch.port import SchedulingPort
from clippool.model.fleet import Ruling, Verdict
from clippool.model.tokens import Caller
from clippool.server import jobs, reading
from clippool.server.access import Access
from clippool.server.routing import Request
from clippool.server.wanted import Loop
from tests.reducer.staging import run
from tests.reducer.test_generations import Team, scenario


@pytest.mark.parametrize("skew_s", [-100, 100])
def test_the_time_since_a_jobs_last_report_is_the_same_by_any_wall_clock(skew_s, monkeypatch):
    async def ask(world):
        team = await Team(world).submit()
        await team.report([0])
        await asyncio.sleep(5)
        world.machines["n1"].skew_s += skew_s
        await world.call(lambda reducer: reducer.reading.wanted("job", Loop(0, 0), 1), "n1/0")

    delays, real = [], reading.Delays
    monkeypatch.setattr(reading, "Delays", lambda *facts: delays.append(facts[0]) or real(*facts))
    run(ask)
    assert delays == [pytest.approx(5, abs=1)]


@scenario
async def test_an_unowned_job_shows_a_teams_convicts_only_to_those_who_may_read_that_team(world):
    await Team(world).submit()
    verdict = Verdict(worker="reds", kind="convicted", reason="", at_ms=1, team="red")

    async def doubted(reducer, caller):
        reducer.replica.rulings.merge([Ruling("reds", (1, 1), 1, verdict, "red")])
        routes = jobs.routes(reducer, reducer.reading, Access(reducer))
        route = next(one for one in routes if one.pattern.endswith("/doubted"))
        return json.loads((await route.handler(Request({"id": "job"}, {}, b"", caller))).body)["workers"]

    callers = [
        Caller(frozenset(roles), name)
        for name, *roles in [("x", "read"), ("red", "read"), ("x", "read", "read_all")]
    ]
    seen = [await world.call(lambda one, own=caller: doubted(one, own), "n0/0") for caller in callers]
    assert seen == [[], ["reds"], ["reds"]]


@scenario
async def test_the_jobs_of_many_workers_with_verdicts_take_few_round_trips(world):
    async def time_for(count):
        began, workers = world.now, [f"w{at}" for at in range(count)]
        found = await world.call(lambda one: SchedulingPort(one).closed_jobs_counting(workers, 0), "n0/0")
        assert list(found) == workers
        return world.now - began

    assert await time_for(64) < 16 * await time_for(1)
