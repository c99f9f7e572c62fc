"""Many readers of a large running job cost little more than one."""

import asyncio
import json

from clippool.protocol.reports import tables, values
from clippool.server import jobs
from clippool.server.access import Access
from clippool.server.routing import Request
from tests.reducer.staging import run, submit
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS, report


async def counted(reducer, read):
    return json.loads((await read(Request({"id": "job"}, {}, b""))).body)["progress"]["counted"]


def test_readers_share_a_read_but_never_one_that_began_before_their_call(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(900), unscored=1)
        reducer, begun, go_on = world.processes["n1/0"].reducer, [], []
        read, real = jobs.routes(reducer, reducer.reading, Access(reducer))[0].handler, reducer.reading.read

        async def slow_read(*arguments):
            begun.append(answer := await real(*arguments))
            while not go_on:
                await asyncio.sleep(0.01)
            return answer

        def ask():
            return asyncio.ensure_future(world.call(lambda reducer: counted(reducer, read), "n1/0"))

        reducer.reading.read, first = slow_read, ask()
        while not begun:
            await asyncio.sleep(0.01)
        await report(world, [900])
        later = [ask() for _ in range(50)]
        await asyncio.sleep(0.1)
        go_on.append(True)
        assert await first == [[0, 899]] and await asyncio.gather(*later) == [[[0, 900]]] * 50
        assert len(begun) == 2

    monkeypatch.setattr(jobs, "LARGE_VALUES", SHARDS - 1)
    run(scenario)


def test_a_status_looks_through_a_large_table_a_part_at_a_time(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(0, 900, 100), unscored=1)
        await report(world, range(900, 950))
        monkeypatch.setattr(tables, "are_short", lambda n, *rest: scanned.append(len(n)) or real(n, *rest))
        progress = (await world.call(lambda reducer: reducer.reading.read("job"), "n1/0")).progress
        assert list(progress.short) == list(range(0, 900, 100)) and len(progress.counted) == 59
        assert max(scanned) < SHARDS / 4

    scanned, real = [], tables.are_short
    monkeypatch.setattr(values, "SLICE_BYTES", 10 * ROW_BYTES)
    run(scenario)
