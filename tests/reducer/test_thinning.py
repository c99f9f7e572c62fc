"""Outranked reports take bounded room and time, and none goes that a missed redo could put first."""

import asyncio

import pytest

from clippool.model.provenance import Provenance
from clippool.model.spec import key_of
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Copy, ReadJob
from clippool.protocol.reports import outranked, values
from clippool.protocol.reports.outranked import Outranked
from clippool.protocol.sync.replay import replay
from clippool.reducer import thinning
from tests.reducer.staging import links_of, restart, run, until
from tests.reducer.test_blobs import spy_on
from tests.reducer.test_generations import Team

SHARDS = range(10)


@pytest.fixture
def little_room(monkeypatch):
    monkeypatch.setattr(outranked, "MIN_ROOM", 1)


async def flood(team):
    for attempt in range(20):
        assert await team.report(SHARDS, attempt, worker=f"w{attempt}") == []
    await asyncio.sleep(6)


def held(team):
    return [len(job.table.workers()) for job in team.replicas()]


@pytest.mark.slow
def test_many_rivals_are_dropped_and_a_restart_does_not_bring_them_back(little_room):
    async def scenario(world):
        await flood(team := await Team(world).submit(close="hold"))
        assert held(team) == [20] * 3
        for node in "n1", "n2":
            world.shut_down(world.machines[node])
        restart(world, "n0")
        await asyncio.sleep(3)
        assert len(world.processes["n0/0"].reducer.state.jobs[key_of("job")].table.workers()) == 20

    run(scenario)


def test_rivals_are_dropped_though_one_read_brings_only_a_part_of_a_slice(little_room, monkeypatch):
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        for attempt in range(20):
            await team.report(SHARDS, attempt, worker=Provenance(f"w{attempt}", seconds=bytes(1000)))
        await asyncio.sleep(6)
        assert held(team) == [20] * 3

    monkeypatch.setattr(values, "SLICE_BYTES", 4000)
    run(scenario)


def test_a_rewritten_job_knows_the_workers_of_dropped_reports(little_room):
    async def scenario(world):
        await flood(await Team(world).submit(close="hold"))
        reducer, state = world.processes["n0/0"].reducer, State(lambda key: None)
        replay(state, reducer.archiver._copies(reducer.state.jobs[key_of("job")]), 0)
        assert state.jobs[key_of("job")].table.has_heard_from(["w19"])

    run(scenario)


def test_a_replica_that_is_cut_off_keeps_a_report_behind_many_that_only_it_has(little_room):
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        await team.report(SHARDS, 9, worker="sound")
        world.cuts.update(links_of(world, "n2"))
        for worker in (broken := ["a", "b", "c"]):
            await Team(world, via="n2/0").report(SHARDS, worker=worker)
        await team.call("redo", [0], broken)
        await asyncio.sleep(6)
        world.processes["n2/0"].reducer.peers.handle(Copy, lambda *_: None)
        world.cuts.clear()
        await asyncio.sleep(6)
        first, _, behind = team.replicas()
        behind.take_redos(first.redos[len(behind.redos) :], world.now)
        assert behind.table.column("worker").tolist() == [key_of("sound")] * 9

    run(scenario)


def test_a_job_whose_rivals_cannot_be_dropped_takes_no_more_until_they_can(little_room, monkeypatch):
    async def scenario(world):
        team, other = [await Team(world, job).submit(close="hold") for job in ("job", "other")]
        everyone = [one.reducer.peers for one in world.processes.values()]
        handlers = [peers._handlers[ReadJob] for peers in everyone]
        for peers in everyone:
            peers.handle(ReadJob, lambda *_: None)
        await flood(team)
        assert await team.report([0], worker="more") == ["unavailable"]
        assert await other.report([0]) == []
        for peers, handler in zip(everyone, handlers, strict=True):
            peers.handle(ReadJob, handler)
        await until(lambda: held(team) == [20] * 3)
        assert await team.report([0], worker="more") == []

    monkeypatch.setattr(thinning, "MAX_EXCESS_BYTES", 170 * 64)
    run(scenario)


def test_the_redos_that_a_replica_missed_rank_its_outranked_reports_once(monkeypatch):
    async def scenario(world):
        await flood(team := await Team(world).submit(close="hold"))
        names, state = world.processes["n0/0"].reducer.state.names, State(lambda key: None)
        state.merge(team.replicas()[0].copy(names, 0), 0)
        for number in range(1, 6):
            await team.call("redo", [], [f"w{number}"])
        ranked = spy_on(monkeypatch, Outranked, "take_challengers")
        assert state.merge(team.replicas()[0].copy(names, 0), 0).table.generation > len(ranked) == 1

    run(scenario)


def test_a_redo_of_one_shard_does_not_read_all_outranked_reports(monkeypatch):
    async def scenario(world):
        team = await Team(world).submit(shards=1000, close="hold")
        for attempt, worker in enumerate(["won", "lost"]):
            await team.report(range(1000), attempt, worker=worker)
        await team.call("redo", [0], [])
        read = spy_on(monkeypatch, Outranked, "_rows")
        await team.call("redo", [1], [])
        assert sum(map(len, read)) < 1000

    monkeypatch.setattr("clippool.protocol.reports.values.SLICE_BYTES", 3000)
    run(scenario)
