"""When a leader stores its table of evidence."""

import asyncio
from unittest.mock import AsyncMock, Mock

from clippool.dispatch.judging import Judging
from tests.fleet.scenarios import scenario


@scenario
async def test_evidence_is_stored_as_soon_as_it_has_grown_much_and_seldom_otherwise():
    async def stores_in(seconds, units):
        judge.units, before = units, port.store.await_count
        for _ in range(seconds):
            port.now.return_value += 1
            judging.after_turn(port.now())
            await asyncio.sleep(0.001)
        return port.store.await_count - before

    port = Mock(spawn=asyncio.ensure_future, stored=AsyncMock(return_value={}), store=AsyncMock())
    judge = Mock(found=[], probations={}, pauses=0, **{"take_table.return_value": (b"table", 5000)})
    port.now.return_value = 0.0
    judging = Judging("t", port, judge, lambda change: change(port.now()))
    await asyncio.sleep(0.01)
    port.now.return_value = 100.0
    assert await stores_in(2, 10_000) == 1
    assert await stores_in(2, 500_000) == 1
    assert await stores_in(30, 600_000) == 0
