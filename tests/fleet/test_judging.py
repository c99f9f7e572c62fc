"""When a leader reads and stores its table of evidence."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

from clippool.dispatch.judging import Judging
from clippool.dispatch.port import MAX_STORE_CALLS, SchedulingPort
from tests.fleet.scenarios import scenario, until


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


@scenario
async def test_many_new_leaders_read_a_few_at_a_time_and_use_answers_that_come_late(monkeypatch):
    async def scan(*_):
        await is_answered.wait()
        return []

    monkeypatch.setattr("clippool.dispatch.judging.RESTORE_S", 0.01)
    reducer, is_answered = MagicMock(), asyncio.Event()
    reducer.ports.store.scan, reducer.tasks.spawn = AsyncMock(side_effect=scan), asyncio.ensure_future
    port, judges = SchedulingPort(reducer), [Mock(pauses=0) for _ in range(50)]
    for number, judge in enumerate(judges):
        Judging(f"t{number}", port, judge, lambda change: change(0))
    await until(lambda: reducer.ports.store.scan.called and not any(one.pauses for one in judges))
    assert reducer.ports.store.scan.await_count == MAX_STORE_CALLS
    is_answered.set()
    await until(lambda: all(one.restore.called for one in judges))
    assert reducer.ports.store.scan.await_count == len(judges)
