"""When a job closes once its senders confirm, on virtual time."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.job.closing import DRAIN_QUIET_S
from clippool.reducer import drain
from tests.reducer.staging import restart, run, until
from tests.reducer.test_generations import Team, scenario
from tests.reducer.test_linger import send

pytestmark = pytest.mark.slow


class Client:
    """It answers a check once its `held` report, if any, is saved."""

    def __init__(self, world, name="n1/0", is_new=True):
        self._reducer, self._loop = world.processes[name].reducer, world.processes[name].loop
        self.senders, self.checks, self.held, self.answers = self._reducer.senders, 0, None, True
        self.senders.join(self.on_check, is_new=is_new)

    def on_check(self, _):
        self.checks += 1
        self._loop.spawn(self._answer())

    async def _answer(self):
        if self.held:
            row, self.held = packed().pack(key_of(self.held), 900, 0, 0, 0, 0, 0.5, math.inf, 1), None
            await self._reducer.ingest.save("holder", row, ())
        if self.answers:
            self.senders.on_clear(self.on_check)


async def begin(world, name="job", calm_s=3):
    await asyncio.sleep(calm_s)
    team = await Team(world, name).submit(shards=1000, min_coverage=0.5, close="manual")
    await team.report(range(600))
    await asyncio.sleep(0.15)
    return team


async def close(team):
    """How long it took to be sealed, and the result."""
    jobs, began = team.replicas(), team.world.now
    await team.call("end_map", None, 0)
    await until(lambda: any(job.is_sealed for job in jobs))
    return team.world.now - began, (await team.call("wait", 5)).job.result


@scenario
async def test_a_held_report_counts_without_waiting_for_a_round(world):
    client = Client(world)
    await Team(world).submit(shards=5000)
    busy = world.spawn(world.call(lambda one: send(one, range(4000), 0.001), "n1/0"))
    for number in range(5):
        team, client.held = await begin(world, f"job{number}", 0.007 if number else 2.1), f"job{number}"
        took_s, result = await close(team)
        assert took_s < drain.GRACE_S + 0.015 and 900 in result.counted
    assert client._reducer.ingest._linger.is_in_rounds
    await busy


DOUBTS = {
    "silence": lambda world, client: setattr(client, "answers", False),
    "a newcomer": lambda world, _: Client(world, "n2/0"),
    "a leaver": lambda _, client: client.senders.leave(client.on_check),
    "an old SDK": lambda _, client: client.senders.join_mute(print),
    "plain HTTP": lambda _, client: client.senders.note_unaskable(),
}


@pytest.mark.parametrize("doubt", DOUBTS)
def test_with_any_doubt_the_job_waits_just_as_long_as_with_no_check(doubt):
    async def in_doubt(world):
        client, _ = Client(world), Client(world, "n0/0")
        team = await begin(world)
        DOUBTS[doubt](world, client)
        assert DRAIN_QUIET_S <= (await close(team))[0] < DRAIN_QUIET_S + 0.01

    run(in_doubt)


@scenario
async def test_a_sender_that_moves_is_asked_in_both_places_and_is_no_newcomer(world):
    first = Client(world)
    team, second = await begin(world), Client(world, "n2/0", is_new=False)
    assert (await close(team))[0] < DRAIN_QUIET_S / 2 and first.checks == second.checks == 1


@scenario
async def test_a_small_job_still_waits_for_a_report_that_no_sender_knows_of(world):
    Client(world)
    await asyncio.sleep(3)
    team = await Team(world).submit(shards=100, min_coverage=0.5, close="manual")
    await team.report(range(98))
    await asyncio.sleep(0.2)
    closing = world.spawn(close(team))
    await asyncio.sleep(0.05)
    assert await team.report([98]) == [] and 98 in (await closing)[1].counted


@scenario
async def test_a_restarted_reducer_cannot_vouch_for_a_job_from_before(world):
    Client(world)
    team = await begin(world)
    restart(world, "n2")
    await asyncio.sleep(10)
    assert (await close(team))[0] >= DRAIN_QUIET_S > (await close(await begin(world, "later", 0)))[0]


@scenario
async def test_reports_that_keep_coming_quickly_after_the_close_count(world):
    Client(world)
    team = await begin(world)
    coming = world.spawn(world.call(lambda one: send(one, range(600, 630), 0.02), "n1/0"))
    await asyncio.sleep(0.1)
    assert len((await close(team))[1].counted) == 630
    await coming


@scenario
async def test_they_count_too_if_the_clock_of_the_node_that_takes_them_is_behind(world):
    Client(world)
    team = await begin(world)
    ingest = world.processes["n1/0"].reducer.ingest
    ingest._clock = SimpleNamespace(wall_ns=lambda clock=ingest._clock: clock.wall_ns() - 600 * 10**9)
    coming = world.spawn(world.call(lambda one: send(one, range(600, 630), 0.02), "n1/0"))
    await asyncio.sleep(0.1)
    assert len((await close(team))[1].counted) == 630
    await coming


@scenario
async def test_a_confirmation_does_not_outlast_a_redo(world):
    client = Client(world)
    team, client.answers = await begin(world), False
    await team.call("end_map", None, 0)
    await until(lambda: client.checks)
    await team.call("redo", [0], [])
    client.senders.on_clear(client.on_check)
    await asyncio.sleep(1)
    assert (await close_again(team)) >= DRAIN_QUIET_S


async def close_again(team):
    began = team.world.now
    await team.call("end_map", None, 1)
    await team.call("wait", 5)
    return team.world.now - began


def test_a_cluster_that_cannot_afford_every_check_stops_asking(monkeypatch):
    async def busy(world):
        client = Client(world)
        for number in range(12):
            await close(await begin(world, f"job{number}", 0 if number else 3))
        assert 0 < client.checks <= 3  # the first of each reducer

    monkeypatch.setattr(drain, "MAX_ASKED_PER_S", 1)
    monkeypatch.setattr(drain, "MAX_DEBT_S", 60)
    run(busy)


def test_it_stops_asking_even_if_no_poll_is_ever_confirmed(monkeypatch):
    async def busy(world):
        clients = [Client(world, f"n{at % 3}/0") for at in range(900)]
        clients[0].senders.join_mute(print)
        for number in range(12):
            await close(await begin(world, f"job{number}", 0 if number else 3))
        assert 0 < clients[1].checks <= 3

    monkeypatch.setattr(drain, "MAX_ASKED_PER_S", 100)
    monkeypatch.setattr(drain, "MAX_DEBT_S", 60)
    run(busy)
