"""A backup that began at a replica which was still copying reports, and then meets an outage."""

import asyncio
from types import SimpleNamespace

from clippool.model.cluster import Node, Tuning
from clippool.model.errors import Unavailable
from clippool.node.backup import copying
from clippool.storage.encoding import CheckedJob, PackedJob
from tests.storage.jobs import job

KEY, CLOSED, _ = job(1)
WHOLE = PackedJob(b"result", b"reports", None)


def finish(monkeypatch, silent_calls):
    async def call(node, request, kind):
        calls.append(node)
        if len(calls) <= silent_calls:
            raise Unavailable(f"{node.name} did not answer")
        return [WHOLE]

    calls, saved = [], []
    monkeypatch.setattr(copying, "checked", lambda packed: CheckedJob(CLOSED, packed))
    monkeypatch.setattr(copying, "RESTART_POLL_S", 0.001)
    config = SimpleNamespace(settings=SimpleNamespace(tuning=Tuning()))
    operator = SimpleNamespace(link=SimpleNamespace(call=call), config=config)
    taking = copying._Backup(operator, SimpleNamespace(add=saved.extend, header=SimpleNamespace(jobs=0)))
    taking._incomplete.add(KEY)
    homes = [(Node(name=name, host=name, port=0, reducers=1, ledger=True), 0) for name in ("n1", "n2")]
    return asyncio.run(taking._finish(homes)), saved


def test_it_waits_for_the_nodes_and_calls_no_job_damaged(monkeypatch):
    summary, saved = finish(monkeypatch, silent_calls=6)
    assert summary.damaged == 0 and saved == [WHOLE]


def test_it_names_them_if_they_stay_away_and_calls_no_job_damaged(monkeypatch):
    monkeypatch.setattr(copying, "RESTART_TIMEOUT_S", 0.01)
    summary, saved = finish(monkeypatch, silent_calls=10**9)
    assert summary.lacks == ["the jobs and reports that only n1, n2 can read"]
    assert summary.damaged == 0 and not saved
