"""A redo of very many ranges is small in every message, and means the same."""

import asyncio

import pytest

from tests.reducer.staging import report, restart, run, submit, until
from tests.seeded import fakes

pytestmark = pytest.mark.slow

SHARDS = 20_000
EVEN = list(range(0, SHARDS, 2))


def test_a_redo_of_every_other_shard_is_packed(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        monkeypatch.setattr(fakes.Network, "send", lambda *args: frames.append(len(args[2])) or send(*args))
        redone = await world.call(lambda reducer: reducer.jobs.redo("job", [[0, SHARDS - 1, 2]], []), "n1/0")
        await world.call(lambda reducer: reducer.reading.read("job"), "n1/0")
        assert list(redone.shards) == EVEN and max(frames) < SHARDS
        await asyncio.sleep(0.1)
        for node in world.machines:
            restart(world, node, empty=node == "n0")
        await until(lambda: not world.waiting())
        assert [await report(world, "job", shard) for shard in (SHARDS - 2, SHARDS - 1)] == [["void"], []]
        closed = await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        assert list(closed.job.result.redone[0].shards) == EVEN

    frames, send = [], fakes.Network.send
    run(scenario)
