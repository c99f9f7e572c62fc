"""A job may be deleted while its replicas are comparing a late report with the counted one."""

import asyncio
import math

from clippool.model.report import packed
from clippool.model.spec import Metric, key_of
from clippool.reducer.duplicates import Rivals
from clippool.reducer.jobs import place_of
from tests.reducer.staging import run, until
from tests.reducer.test_generations import Team


def test_the_report_is_refused_and_no_reducer_stops(monkeypatch):
    reads = []

    def held_read(*_):
        reads.append(asyncio.get_running_loop().create_future())
        return reads[-1]

    async def scenario(world):
        def send(attempt):
            row = packed().pack(key_of("job"), 0, attempt, 0, 0, 0, 0.5, math.inf, 1)
            return world.call(lambda one: one.ingest.save("w", row, ("pass",)), "n0/0")

        team = await Team(world).submit(shards=1, metrics={"pass": Metric()})
        await send(0)
        closed = await team.call("wait", 5)
        await asyncio.sleep(1)
        monkeypatch.setattr(Rivals, "_start_read", held_read)
        sending = world.spawn(send(1))
        await until(lambda: len(reads) == 3)
        await world.call(lambda one: one.amender.delete(place_of(closed)), "n0/0")
        for read in reads:
            read.set_result(None)
        assert [one.code for one in (await sending).refused] == ["closed"]

    run(scenario)
