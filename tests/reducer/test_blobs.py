"""A large proposal's reports travel and are logged in pieces, and fill their table between other work."""

import asyncio
import math
from collections import Counter
from random import Random

import pytest

from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.consensus.proposer import Proposer
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import GetPiece, Piece, decode_record
from clippool.protocol.reports import values
from clippool.protocol.reports.tables import Table
from clippool.protocol.timing import TAKEOVER_S
from clippool.reducer import archiver, jobs
from clippool.reducer.blob_transfer import KEEP_S
from clippool.reducer.peers import Peers
from tests.reducer.staging import finish, restart, run, submit, until
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS
from tests.reducer.test_large_take_over import TAKING_OVER, has_the_same_reports
from tests.seeded import fakes

SLICES = 18


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 900 // SLICES * ROW_BYTES)


def most_calls_at_one_instant(monkeypatch, kind, method):
    calls, real = Counter(), getattr(kind, method)

    def counted(*arguments, **named):
        calls[loop := asyncio.get_running_loop(), loop.time()] += 1
        return real(*arguments, **named)

    monkeypatch.setattr(kind, method, counted)
    return lambda: max(calls.values(), default=math.inf)


def spy_on(monkeypatch, kind, method):
    """The last argument of each call."""
    seen, real = [], getattr(kind, method)
    monkeypatch.setattr(kind, method, lambda *args: seen.append(args[-1]) or real(*args))
    return seen


async def fill_with_scores_that_do_not_compress(world):
    await submit(world, "job", shards=SHARDS)
    draw = Random(0).random
    rows = b"".join(packed().pack(key_of("job"), at, 0, 0, 0, 0, draw(), draw(), 2) for at in range(900))
    await world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0")


async def old_job(world):
    await fill_with_scores_that_do_not_compress(world)
    closed = await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
    await asyncio.sleep(2)
    return closed


def take_over(world, via="n1/0"):
    return world.call(lambda reducer: reducer.jobs.submit("new", TAKING_OVER), via)


def hold_votes(monkeypatch):
    """No proposer hears that its value was accepted, until the list is emptied."""
    is_held, real = [True], Proposer.on_accepted
    monkeypatch.setattr(Proposer, "on_accepted", lambda *args: None if is_held else real(*args))
    return is_held


def acceptors_of(world, job_id):
    jobs = {name: one.reducer.state.jobs.get(key_of(job_id)) for name, one in world.processes.items()}
    return [name for name, job in jobs.items() if job and job.register.accepted]


@pytest.mark.slow
@pytest.mark.parametrize("place", [0, 1])
def test_a_from_job_whose_scores_do_not_compress_travels_a_slice_at_a_time(place, monkeypatch):
    async def scenario(world):
        old = await old_job(world)
        frames, records = spy_on(monkeypatch, fakes.Network, "send"), spy_on(monkeypatch, fakes.Log, "append")
        assert (await take_over(world, world.map.placement_of(key_of("new")).reducers[place]))[0]
        assert max(map(len, frames + records)) < 2 * values.SLICE_BYTES
        await asyncio.sleep(KEEP_S + 2)
        assert sum(isinstance(decode_record(one), Piece) for one in records) == 3 * SLICES
        assert not any(one.reducer.state.blobs for one in world.processes.values())
        assert await has_the_same_reports(world, old)

    run(scenario)


@pytest.mark.slow
def test_a_from_jobs_table_is_filled_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        await old_job(world)
        most = most_calls_at_one_instant(monkeypatch, Table, "merge")
        await take_over(world)
        assert most() < 9

    run(scenario)


def test_the_reports_of_an_accepted_result_reach_the_next_proposer_a_slice_at_a_time(monkeypatch):
    async def scenario(world):
        await fill_with_scores_that_do_not_compress(world)
        first, *others = world.map.placement_of(key_of("job")).reducers
        is_held = hold_votes(monkeypatch)
        for process in world.processes.values():
            process.reducer.driver.listen()
        world.spawn(world.call(lambda reducer: reducer.jobs.cancel("job"), others[0]))
        await until(lambda: len(acceptors_of(world, "job")) == 3)
        frames = spy_on(monkeypatch, fakes.Network, "send")
        world.shut_down(world.machines[first.split("/")[0]])
        is_held.clear()
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 5), others[0])
        assert max(map(len, frames)) < 2 * values.SLICE_BYTES + len(closed.body)
        counted = await world.call(lambda reducer: reducer.jobs.counted(closed), others[1])
        assert (counted.digest(), len(counted.array)) == (closed.digest, 900)

    run(scenario)


def test_a_from_job_is_neither_sent_again_nor_outbid_while_its_pieces_travel_slowly(monkeypatch):
    async def call_slowly(peers, name, request, *rest):
        await asyncio.sleep(4 * TAKEOVER_S / SLICES * isinstance(request, GetPiece))
        return await call(peers, name, request, *rest)

    async def scenario(world):
        old, first = await old_job(world), world.map.placement_of(key_of("new")).reducers[0]
        frames = spy_on(monkeypatch, fakes.Network, "send")
        prepares = spy_on(monkeypatch, Replica, "_promise")
        assert (await take_over(world, first))[0]
        await asyncio.sleep(KEEP_S + 2)
        assert list(map(fakes.kind_of, frames)).count("Piece") == 2 * SLICES
        assert not prepares
        assert await has_the_same_reports(world, old)

    call = Peers.call_patiently
    monkeypatch.setattr(jobs, "TRANSFER_S_PER_BYTE", 40 / (900 * ROW_BYTES))  # as for the largest
    monkeypatch.setattr(Peers, "call_patiently", call_slowly)
    run(scenario)


def test_a_from_job_whose_proposer_dies_opens_soon_and_is_not_sent_again(monkeypatch):
    async def scenario(world):
        old, is_held = await old_job(world), hold_votes(monkeypatch)
        first, *others = world.map.placement_of(key_of("new")).reducers
        for process in world.processes.values():
            process.reducer.driver.listen()
        world.spawn(take_over(world, first))
        await until(lambda: set(others) <= set(acceptors_of(world, "new")))
        frames, died_at = spy_on(monkeypatch, fakes.Network, "send"), world.now
        world.shut_down(machine := world.machines[first.split("/")[0]])
        is_held.clear()
        await until(lambda: world.processes[others[0]].reducer.state.jobs[key_of("new")].entry)
        assert world.now - died_at < 2
        assert "Piece" not in map(fakes.kind_of, frames)
        world.boot(machine)
        await until(lambda: not world.waiting())
        assert await has_the_same_reports(world, old)

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("other_jobs", [0, 20])
def test_the_log_keeps_a_jobs_pieces_for_as_long_as_it_needs_them(other_jobs, monkeypatch):
    monkeypatch.setattr(archiver, "SEGMENT_BYTES", values.SLICE_BYTES)

    async def scenario(world):
        old, world.segment_turnover = await old_job(world), 1
        await take_over(world)
        await asyncio.sleep(KEEP_S + 2)
        for number in range(other_jobs):
            await finish(world, f"other{number}")
            await asyncio.sleep(0.5)
        for node in world.machines:
            restart(world, node)
        await until(lambda: not world.waiting())
        assert await has_the_same_reports(world, old)

    run(scenario)
