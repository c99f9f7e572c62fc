"""Open bugs of overload and of very large requests."""

import asyncio
import math
from collections import Counter
from random import Random

import pytest

from clippool.model.errors import Overloaded
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol import values
from clippool.protocol.judging import Judge
from clippool.protocol.tables import Table
from tests.protocol.test_admission import USUAL_CAPACITY, Reducer
from tests.reducer.staging import run, submit
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS
from tests.reducer.test_large_take_over import TAKING_OVER, old_job
from tests.reducer.test_no_long_stalls import rows_of
from tests.seeded import fakes


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a refusal needs a quorum, so it waits in the same queues as all other work")
def test_every_submit_is_accepted_or_refused_while_the_replicas_queues_are_seconds_long():
    async def scenario(world):
        for name in "n0/0", "n2/0":
            world.processes[name].loop.call_soon(world.processes[name].loop.spend, 3)
        answers = await asyncio.gather(*(submit(world, f"job{at}") for at in range(10)))
        assert all(isinstance(one, tuple | Overloaded) for one in answers)

    run(scenario)


@known("a reducer goes by a fixed guess of its speed until it has been busy")
def test_a_new_reducer_on_a_fast_machine_refuses_nothing_below_its_capacity():
    capacity = 2.5 * USUAL_CAPACITY
    assert Reducer(capacity).run(0.95 * capacity, 60)[1] == 0


@known("a from_job's compressed slices share one frame")
def test_a_from_job_whose_scores_do_not_compress_travels_a_slice_at_a_time(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        draw = Random(0).random
        rows = b"".join(packed().pack(key_of("job"), at, 0, 0, 0, 0, draw(), draw(), 2) for at in range(900))
        await world.call(lambda reducer: reducer.ingest.save("w", rows, ()), "n1/0")
        await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        await asyncio.sleep(2)
        monkeypatch.setattr(fakes.Network, "send", lambda *args: frames.append(len(args[2])) or send(*args))
        await world.call(lambda reducer: reducer.jobs.submit("new", TAKING_OVER), "n1/0")
        assert max(frames) < 2 * values.SLICE_BYTES

    frames, send = [], fakes.Network.send
    monkeypatch.setattr(values, "SLICE_BYTES", 50 * ROW_BYTES)
    run(scenario)


def most_calls_at_one_instant(monkeypatch, kind, method):
    calls, real = Counter(), getattr(kind, method)

    def counted(*arguments):
        calls[loop := asyncio.get_running_loop(), loop.time()] += 1
        return real(*arguments)

    monkeypatch.setattr(kind, method, counted)
    return lambda: max(calls.values(), default=math.inf)


@known("a job's table is filled in the step that opens the job")
def test_a_from_jobs_table_is_filled_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        await old_job(world)
        most = most_calls_at_one_instant(monkeypatch, Table, "merge")
        await world.call(lambda reducer: reducer.jobs.submit("new", TAKING_OVER), "n1/0")
        assert most() < 9

    monkeypatch.setattr(values, "SLICE_BYTES", 50 * ROW_BYTES)
    run(scenario)


@known("a frame is judged in one step, and each of its jobs is looked up in the archive")
def test_a_batch_of_many_unknown_jobs_is_judged_with_other_work_in_between(monkeypatch):
    async def scenario(world):
        most = most_calls_at_one_instant(monkeypatch, Judge, "_look_up")
        rows = b"".join(rows_of(f"job{at}", [0]) for at in range(9_000))
        await world.call(lambda reducer: reducer.ingest.save("", rows, ()), "n1/0")
        assert most() < 2_000

    run(scenario)
