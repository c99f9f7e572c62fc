import asyncio

from clippool import AsyncClient
from clippool.client.reporting.reporter import AsyncReporter
from clippool.client.transport.channel import Channel
from clippool.model.report import packed


def test_a_report_gets_the_next_attempt_after_a_failure_from_any_reporter_of_its_client(monkeypatch):
    async def drive():
        async with AsyncClient("http://127.0.0.1:1", "token") as client:
            early = client.reporter("early", spool=False)
            client.reporter("failing", spool=False).fail("j", 0, "the agent raised")
            for reporter in early, client.reporter("late", spool=False):
                for shard in 0, 1:
                    reporter.report_scores("j", shard, [0, 1])

    queued = []
    monkeypatch.delattr(Channel, "send")
    monkeypatch.setattr(AsyncReporter, "_queue", lambda _, job, record, source: queued.append(record))
    monkeypatch.setattr(AsyncReporter, "_queue_failure", lambda *_: None)
    asyncio.run(drive())
    assert [packed().unpack(record)[1:3] for record in queued] == [(0, 1), (1, 0)] * 2
