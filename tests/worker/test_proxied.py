"""A proxy's limits and refusals cost a worker no score."""

import asyncio
from unittest import mock

import pytest
from clippool.worker.agent import Worker
from clippool.worker.attempt import Attempt
from clippool.worker.uplink import Uplink

from clippool.model.errors import Unavailable
from clippool.wire.work import WorkerInfo, encode
from clippool.worker.commands import Outcome
from tests.worker.test_machine import assignment


def test_long_errors_are_spread_over_messages_of_under_a_mebibyte():
    uplink, told = Uplink(WorkerInfo("w", "t", "z", 1000)), 0
    for shard in range(1000):
        uplink.add(attempt := Attempt(shard, "t", assignment(shard), "rollout", 0))
        attempt.move("ended", 0)
        attempt.outcome = Outcome(error="é" * 1000, cause="error")
        uplink.tell_now(attempt, 0)
    while (tell := uplink.tell(0, 0, 0, False)[0]).news:
        told += len(tell.news)
        assert len(encode(tell)) < 2**20
    assert told == 1000


@pytest.mark.parametrize("status", [403, 408, 413])
def test_a_refusal_that_no_node_gave_is_no_answer(status):
    async def scenario():
        client = mock.AsyncMock()
        client.call.return_value = mock.Mock(status=status, body=b"<html>nginx</html>", headers={})
        worker = Worker(client, "w", ["t"], "z", mock.Mock(slots=1), mock.Mock())
        with pytest.raises(Unavailable):
            await worker._post("/v1/work/tell", b"{}", 0)

    asyncio.run(scenario())
