import asyncio

import pytest

from clippool import AsyncClient
from clippool.client.reporting import sender
from tests.client.fake_node import TOKEN, on_fakes, rows_in, until

pytestmark = pytest.mark.integration


@on_fakes(1)
async def test_after_a_receipt_small_batches_gather_unless_a_flush_waits_or_they_grow(nodes, monkeypatch):
    monkeypatch.setattr(sender, "LINGER_SHARE", 1e9)
    monkeypatch.setattr(sender, "MAX_LINGER_S", 600)
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        reporter = client.reporter("w")
        reporter.report("j", 0, 0.5, 10, 20)
        await until(lambda: reporter.saved == 1)
        for shard in 1, 2, 3:
            reporter.report("j", shard, 0.5, 10, 20)
            await asyncio.sleep(0.02)
        await reporter.flush(20)
        reporter.report_many("j", range(4, 1004), [0.5] * 1000, [10] * 1000, [20] * 1000)
        await until(lambda: reporter.saved == 1004)
    assert [len(rows_in(batch)) for batch in nodes[0].batches] == [1, 3, 1000]
