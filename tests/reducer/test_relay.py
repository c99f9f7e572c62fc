"""Reports that take two hops, as they do in a large cluster."""

import asyncio
import math
from collections import Counter

import pytest

from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.model.tokens import team_key
from clippool.protocol.ingest import linger
from clippool.reducer import relay
from clippool.reducer.peers import Peers
from tests.reducer.staging import links_of, run, submit
from tests.seeded.schedule import run_schedule

JOBS = [f"job-{number}" for number in range(12)]


@pytest.fixture(autouse=True)
def asked(monkeypatch):
    """Makes every cluster count as large. Gives who was asked what, by kind of message."""
    monkeypatch.setattr(relay, "ARCS_FROM_REDUCERS", 3)
    monkeypatch.setattr(linger, "BUDGET_S", 0)  # so every batch after the first goes in a round
    monkeypatch.setattr(linger.Linger, "end_rounds", lambda _: None)
    counts, ask = Counter(), Peers.ask

    def counted(peers, reducer, message, reply):
        counts[type(message).__name__, reducer] += 1
        ask(peers, reducer, message, reply)

    monkeypatch.setattr(Peers, "ask", counted)
    return counts


def relays_in(asked):
    return {reducer for kind, reducer in asked if kind == "Forward"}


async def report_all(world, worker, shard, jobs=JOBS, team=None):
    rows = b"".join(packed().pack(key_of(job), shard, 0, 0, 0, 0, 0.5, math.inf, 1) for job in jobs)
    key = team_key(team)
    receipt = await world.call(lambda reducer: reducer.ingest.save(worker, rows, (), team=key), "n1/0")
    return [(one.index, one.code) for one in receipt.refused]


async def start(world, shards):
    for job in JOBS:
        await submit(world, job, shards=shards)
    assert await report_all(world, "first", 0) == []


def test_each_relayed_report_keeps_its_worker_and_its_own_verdict(asked):
    async def scenario(world):
        await start(world, shards=3)
        assert not relays_in(asked)
        answers = await asyncio.gather(
            report_all(world, "ann", 1, ["absent", *JOBS]),
            report_all(world, "cy", 3),
            report_all(world, "bo", 2),
        )
        assert answers == [[(0, "unknown_job")], [(at, "invalid") for at in range(len(JOBS))], []]
        assert len(relays_in(asked)) == 2
        for job in JOBS:
            closed = await world.call(lambda reducer, job=job: reducer.jobs.wait(job, 1), "n1/0")
            counted = await world.call(lambda reducer, closed=closed: reducer.jobs.counted(closed), "n1/0")
            assert [counted.names[key] for key in counted.array["worker"].tolist()] == ["first", "ann", "bo"]

    run(scenario, nodes=5)


def test_each_relayed_report_keeps_its_team_and_its_conflict(asked):
    async def scenario(world):
        submission = Submission.of(Spec(shards=9, deadline_s=600))
        await world.call(lambda reducer: reducer.jobs.submit("reds", submission, "red"), "n1/0")
        await start(world, shards=9)
        rows = b"".join(packed().pack(key_of(job), 0, 0, 0, 0, 0, 0.5, 7, 1) for job in ["reds", *JOBS])
        *answers, receipt = await asyncio.gather(
            report_all(world, "w", 1, [*JOBS, "reds"], "blue"),
            report_all(world, "w", 2, [*JOBS, "reds"], "red"),
            report_all(world, "w", 3, [*JOBS, "reds"]),
            world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0"),
        )
        assert answers == [[(len(JOBS), "not_assigned")], [], []]
        assert receipt.conflicting == [*range(1, len(JOBS) + 1)]
        assert relays_in(asked)

    run(scenario, nodes=5)


def test_reports_go_round_a_relay_that_falls_silent(asked):
    async def scenario(world):
        await start(world, shards=10)
        assert await report_all(world, "w", 1) == []
        (silent,) = relays_in(asked) - {"n1/0"}
        world.cuts.update(links_of(world, silent.partition("/")[0]))
        assert await report_all(world, "w", 2) == []
        asked.clear()
        assert await report_all(world, "w", 3) == []
        assert len(relays_in(asked) - {silent}) == 2

    run(scenario, nodes=5)


def test_a_small_cluster_shares_one_relay_and_goes_round_it_when_it_is_silent(asked, monkeypatch):
    monkeypatch.setattr(relay, "ARCS_FROM_REDUCERS", 25)

    async def scenario(world):
        await start(world, shards=10)
        assert await report_all(world, "w", 1) == []
        assert relays_in(asked) == {"n0/0"}
        world.cuts.update(links_of(world, "n0"))
        assert await report_all(world, "w", 2) == []
        asked.clear()
        assert await report_all(world, "w", 3) == []
        assert relays_in(asked) == {"n1/0"}

    run(scenario, nodes=5)


@pytest.mark.slow
@pytest.mark.parametrize("arcs_from", [3, 25])
def test_every_promise_holds_through_faults(asked, monkeypatch, arcs_from):
    monkeypatch.setattr(relay, "ARCS_FROM_REDUCERS", arcs_from)
    for seed in range(10):
        run_schedule(seed)
    assert len(relays_in(asked)) > 2
