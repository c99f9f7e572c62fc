"""Open bugs of closing and submitting."""

import asyncio

import pytest

from clippool.client.channel import Channel
from clippool.model.errors import NotFound
from tests.plain_http import Api
from tests.reducer.staging import run
from tests.reducer.test_refused_ids import find, stranded_and_refused


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with a replica down, a stranded proposal may have been chosen"
)
def test_a_refused_job_does_not_appear_after_a_second_fault():
    found = []

    async def scenario(world):
        job_id = await stranded_and_refused(world, "n0/0")
        world.shut_down(world.machines["n2"])
        world.cuts.clear()
        await asyncio.sleep(20)
        found.append(await find(world, job_id))

    run(scenario)
    assert isinstance(found[0], NotFound)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a retry cannot tell that its first try acted")
def test_a_failure_whose_answer_is_lost_does_not_return_after_a_redo(cluster, client, name, monkeypatch):
    job, api, send = client.submit(name, shards=2, deadline_s=600), Api(cluster), Channel.send
    redos = [{"shards": [0]}]

    def send_after_a_lost_try(self, request, *rest):
        if redos and request.message.target.endswith("/failures"):
            api("POST", request.message.target, request.message.body)
            api("POST", f"/v1/jobs/{name}/redo", redos.pop())
        return send(self, request, *rest)

    monkeypatch.setattr(Channel, "send", send_after_a_lost_try)
    with client.reporter("w") as reporter:
        reporter.fail(name, 0, "time-out")
    assert not job.status().progress.failures
