"""A quota's keeper that has paused reads a reservation and its release together."""

import asyncio

from msgspec.msgpack import encode

from clippool.model.quotas import Quota
from clippool.reducer.quotas import _Release, _Reserve
from tests.reducer.test_generations import scenario


@scenario
async def test_room_that_is_released_while_it_is_counted_is_not_held(world):
    async def wake(reducer):
        asked = _Reserve("red", 1, 1, 10, Quota(open_jobs=1)), _Release("red", 1)
        await asyncio.gather(*(reducer.quotas._answer(encode(one)) for one in asked), return_exceptions=True)
        return await reducer.quotas._answer(encode(_Reserve("red", 2, 2, 10, Quota(open_jobs=1))))

    assert await world.call(wake, "n0/0") == b""
