"""A ban's quorum is one of voters, and a slot's next holder learns what its donors know."""

import asyncio

import pytest

from clippool.model.codec import to_json
from clippool.model.errors import Unavailable
from clippool.model.fleet import Ruling, Verdict
from clippool.protocol.messages import Recover
from clippool.server.routing import Request
from tests.reducer.staging import links_of, restart, run, until


@pytest.mark.slow
def test_a_replica_that_has_lost_its_promises_does_not_confirm_a_ban():
    """The silent one may have a result that rests on such a promise."""

    async def scenario(world):
        world.cuts.update(links_of(world, "n2"))
        restart(world, "n0", empty=True)
        await asyncio.sleep(3)
        request = Request({}, {}, to_json({"worker": "bad"}))

        def ban(reducer):
            return world.routes[reducer]["/v1/workers/ban"](request)

        assert isinstance(await world.call(ban, "n1/0"), Unavailable)
        world.cuts.clear()
        await until(lambda: not world.waiting())
        assert (await world.call(ban, "n1/0")).status == 200

    run(scenario)


def test_a_replica_that_recovers_takes_its_donors_rulings():
    async def scenario(world):
        verdict = Verdict(worker="bad", kind="banned", reason="")
        donor, taker = (world.processes[name].reducer for name in ("n0/0", "n1/0"))
        donor.replica.rulings.merge([Ruling("bad", (1, 0), 1, verdict)])
        request = Recover(world.map.version, [0], after=-1)
        await world.call(lambda reducer: reducer._rejoin._page("n0/0", request), "n1/0")
        assert taker.replica.rulings.verdicts == [verdict]

    run(scenario)
