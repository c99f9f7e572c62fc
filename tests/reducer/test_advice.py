"""A reducer that waits for a peer advises giving it up only if it stays away."""

import asyncio

import pytest

from tests.reducer.staging import restart, run, until

pytestmark = pytest.mark.slow


def test_a_node_that_keeps_coming_back_is_not_called_gone():
    async def scenario(world):
        def advice():
            return world.processes["n0/0"].reducer._rejoin.with_advice("n1/0", "n1/0")

        async def stay_away(seconds):
            world.shut_down(world.machines["n1"])
            for _ in range(seconds):
                await asyncio.sleep(1)
                assert advice() == "n1/0"

        restart(world, "n0")
        for seconds in 4, 12, 12:
            await stay_away(seconds)
            world.boot(world.machines["n1"])
            await until(lambda: world.processes["n0/0"].reducer.peers.is_live("n1/0"))
        await stay_away(12)
        await asyncio.sleep(10)
        assert "recover DIR --without n1" in advice()

    run(scenario)
