"""The SDK of an earlier release, with a cluster of this one."""

import asyncio
import os
import subprocess
from unittest import mock

import pytest

from clippool.model.codec import to_json
from clippool.model.fleet import WorkerList, WorkerStatus
from clippool.server.routing import Response
from clippool.server.stream import Stream
from clippool.wire.stream import Call
from tests.migration.releases import python_of

pytestmark = pytest.mark.integration

READS = (
    "import sys, clippool; print(*(one.cause for one in clippool.Client().job(sys.argv[1]).result().doubts))"
)
LISTS = """
import sys
from clippool.model import codec, fleet
print(codec.from_json(sys.stdin.buffer.read(), fleet.WorkerList).workers[0].standing)
"""


def test_release_0_9_reads_a_later_result_with_a_rerun(cluster, client, name):
    job = client.submit(name, shards=40, value_range=(0, 1), deadline_s=600)
    with client.reporter() as reporter:
        for shard in range(40):
            reporter.report(name, shard, 0.3 + shard % 10 / 25, 80, 20, attempt=int(shard == 7))
    assert [one.cause for one in job.result(timeout=60).doubts] == ["redrawn"]
    command = python_of("0.9.0", "-c", READS, name)
    assert subprocess.check_output(command, env=os.environ | cluster.env(), text=True) == "missing\n"


def test_release_0_9_lists_a_doubted_worker():
    body = to_json(WorkerList([WorkerStatus(name="w", task=None, standing="doubted")]))
    (stream := mock.Mock())._router.serve = mock.AsyncMock(return_value=Response(body))
    for is_of_0_9 in False, True:
        asyncio.run(Stream._serve(stream, Call(1, "GET", "/v1/workers"), is_of_0_9))
    current, older = (call.args[1].body for call in stream._answer.call_args_list)
    assert current == body
    assert subprocess.check_output(python_of("0.9.0", "-c", LISTS), input=older) == b"suspect\n"
