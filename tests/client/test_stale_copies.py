"""A request of the SDK's that reaches a node again after a redo."""

import clippool
from clippool.client.api.aio import AsyncClient
from clippool.client.transport.channel import Channel
from tests.plain_http import Api


def test_late_copies_of_a_close_and_a_failure_do_not_outlive_a_redo(cluster, name, monkeypatch):
    calls, send = [], Channel.send
    monkeypatch.setattr(
        Channel,
        "send",
        lambda self, request, *rest: calls.append(request.message) or send(self, request, *rest),
    )
    with clippool.Client(cluster.urls, token=cluster.token) as client, client.reporter("w") as reporter:
        job = client.submit(name, shards=2, deadline_s=600, close="hold")
        for generation in 1, 2:
            calls.clear()
            reporter.fail(name, 0, "time-out")
            reporter.flush()
            job.close()
            stale, progress = [call for call in calls if call.method == "POST"], job.status().progress
            assert progress.map_ended and progress.failures
            assert job.redo(shards=[0]) == generation
            assert {Api(cluster)("POST", call.target, call.body).status for call in stale} == {202}
            progress = job.status().progress
            assert not progress.map_ended and not progress.failures


def test_a_close_whose_answer_is_lost_does_not_act_again_after_a_redo(cluster, client, name, monkeypatch):
    job, call, api = (
        client.submit(name, shards=2, deadline_s=600, close="hold"),
        AsyncClient.call,
        Api(cluster),
    )
    redos = [{"shards": [0]}]

    async def call_after_a_lost_try(self, method, path, *rest):
        if path.endswith("/close") and redos:
            await call(self, method, path, *rest)
            assert api("POST", f"/v1/jobs/{name}/redo", redos.pop()).status == 200
        return await call(self, method, path, *rest)

    monkeypatch.setattr(AsyncClient, "call", call_after_a_lost_try)
    job.close()
    assert not redos and not job.status().progress.map_ended


def test_a_failure_whose_answer_is_lost_does_not_return_after_a_redo(cluster, client, name, monkeypatch):
    job, api, send = client.submit(name, shards=2, deadline_s=600), Api(cluster), Channel.send
    redos = [{"shards": [0]}]

    def send_after_a_lost_try(self, request, *rest):
        if redos and request.message.target.endswith("/failures"):
            api("POST", request.message.target, request.message.body)
            if api("GET", f"/v1/jobs/{name}").json["progress"]["failures"]:
                api("POST", f"/v1/jobs/{name}/redo", redos.pop())
        return send(self, request, *rest)

    monkeypatch.setattr(Channel, "send", send_after_a_lost_try)
    with client.reporter("w") as reporter:
        reporter.fail(name, 0, "time-out")
    assert not redos and not job.status().progress.failures
