"""What is deleted or has expired stays neither in a scheduler, nor in the log or another job's record."""

import asyncio
import json
import math

import pytest

from clippool.dispatch import verdicts
from clippool.ledger.verdicts import change_ruling
from clippool.model.fleet import Evidence, Ruling, Verdict
from clippool.model.provenance import Provenance
from clippool.model.report import packed
from clippool.model.spec import Metric, key_of
from clippool.model.tokens import Caller
from clippool.reducer.jobs import place_of
from clippool.scheduler.judge import Judge
from clippool.scheduler.probation import FIRST_WAIT_S
from clippool.scheduler.replays import Replays, params_digest
from clippool.server import amending
from clippool.server.routing import Request
from clippool.storage.late import LateReports
from tests.reducer import staging
from tests.reducer.staging import run
from tests.reducer.test_late_gaps import set_clocks
from tests.reducer.test_verdicts import submit

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("is_deleted_late", [False, True])
def test_probation_replays_no_deleted_job(is_deleted, is_deleted_late, monkeypatch):
    async def scenario(world):
        async def delete():
            await world.call(lambda one: one.amender.delete(place_of(closed)), "n0/0")

        await submit(world, "leak", params="secret")
        closed = await world.call(lambda one: one.jobs.cancel("leak"), "n0/0")
        evidence = Evidence("leak", params_digest(closed.spec), (0,))
        verdict = Verdict(worker="w", kind="convicted", reason="", task="t:f", exhibit=evidence)
        for process in world.processes.values():
            process.reducer.replica.rulings.merge([Ruling("w", (0, 1), 0, verdict)])
        await submit(world, "later")
        if is_deleted and not is_deleted_late:
            await delete()
        await asyncio.sleep(FIRST_WAIT_S + 5)
        if is_deleted and is_deleted_late:
            await delete()
        await asyncio.sleep(2)
        [leader] = (
            one for each in world.processes.values() for one in each.reducer.scheduling.leaders.values()
        )
        assert ("secret" in repr(leader.scheduler.judge.probations)) != is_deleted

    monkeypatch.setattr(Judge, "_worker_of", lambda *_: 1)  # as if the convict were there
    monkeypatch.setattr(Replays, "begin", lambda *_: True)
    run(scenario)


@pytest.mark.parametrize("is_of_earlier_release", [False, True])
def test_a_conviction_keeps_no_name_or_score_of_a_deleted_job(is_of_earlier_release, monkeypatch, caplog):
    reason, exhibit = "its own-metric was low", Evidence("j", "digest", (0,), (0.8125,))
    verdict = Verdict(
        worker="w", kind="convicted", reason=reason, metric="own-metric", group="own-group", exhibit=exhibit
    )

    async def convict(reducer):
        if is_of_earlier_release:
            ruling = Ruling("w", (0, 1), 0, verdict)
            await change_ruling(reducer.ports.store, ("w", None), lambda old: None if old else ruling)
        else:
            await next(one for one in every if one._reducer is reducer).find(("w", None), verdict)

    async def reasons(world):
        request = Request({}, {}, b"", Caller(frozenset(["admin", "read"])))
        answer = await world.call(lambda one: world.routes[one]["/v1/workers"](request), "n1/0")
        return [one["reason"] for one in json.loads(answer.body)["workers"]]

    async def scenario(world):
        await submit(world, metrics={"own-metric": Metric()}, groups={"own-group": [(0, 3)]})
        await world.call(convict, "n0/0")
        await asyncio.sleep(5 if is_of_earlier_release else 0.2)
        stored = await world.call(lambda one: one.ports.store.scan(b"scheduling/", b"scheduling0"), "n0/0")
        assert await reasons(world) == [reason]
        closed = await world.call(lambda one: one.jobs.cancel("j"), "n0/0")
        await world.call(lambda one: one.amender.delete(place_of(closed)), "n0/0")
        kept = repr([stored, await reasons(world), caplog.text])
        assert "convicted" in kept and not any(one in kept for one in ("own-group", "own-metric", "0.8125"))

    every, make = [], verdicts.Verdicts.__init__
    monkeypatch.setattr(verdicts.Verdicts, "__init__", lambda *words: every.append(words[0]) or make(*words))
    run(scenario)


def test_a_quiet_log_loses_the_reports_that_have_expired():
    async def scenario(world):
        def is_logged():
            logs = (one.reducer.ports.log for one in world.processes.values())
            return any(b"short-lived" in record for log in logs for record in log.replay()[0])

        await staging.finish(world, "short-lived")
        await asyncio.sleep(5)
        assert is_logged()
        await set_clocks(world, world.machines, world.tuning.keep_reports_s + 60)
        await asyncio.sleep(5)
        assert not is_logged()

    run(scenario)


def test_late_reports_that_come_together_are_stored_apart(monkeypatch):
    records, links = [], LateReports._links

    async def scenario(world):
        def send(job):
            rows = b"".join(
                packed().pack(key_of(job), shard, 0, 0, 0, 0, 0.5, math.inf, 1) for shard in range(4)
            )
            return lambda one: one.ingest.save(Provenance("w", (f"helper-of-{job}",)), rows, ())

        async def send_both(reducer):
            await asyncio.gather(send("a")(reducer), send("b")(reducer))

        for job in "ab":
            await staging.submit(world, job, shards=4)
            await world.call(lambda one, job=job: one.jobs.cancel(job), "n0/0")
        await asyncio.sleep(2)
        await world.call(send_both, "n0/0")
        await asyncio.sleep(2)

    monkeypatch.setattr(LateReports, "_links", lambda *given: records.extend(made := links(*given)) or made)
    run(scenario)
    assert {record.count(b"helper-of-") for record in records} == {1}


def test_a_jobs_reports_name_no_worker_of_the_job_before():
    async def scenario(world):
        for job, count in ("first", 9), ("second", 8):
            await staging.submit(world, job, shards=count)
            for shard in range(count):
                row = packed().pack(key_of(job), shard, 0, 0, 0, 0, 0.5, math.inf, 1)
                await world.call(lambda one, at=shard, own=row: one.ingest.save(f"w{at}", own, ()), "n1/0")
            closed = await world.call(lambda one, own=job: one.jobs.wait(own, 5), "n1/0")
        for name in list(world.processes):
            assert "w8" not in (await world.call(lambda one: one.jobs.stored(closed), name)).names.values()

    run(scenario)


def test_the_ledger_gets_no_key_of_a_submitted_label_that_is_removed():
    async def scenario(world):
        await submit(world, "job", labels={"own-key": "own-value", "kept": "1"})

        async def relabel(reducer):
            body, caller = b'{"labels": {"own-key": null}}', Caller(frozenset(["admin", "submit"]))
            [post] = (one for one in amending.routes(reducer) if one.handler.__name__ == "relabel")
            answer = await post.handler(Request({"id": "job"}, {}, body, caller))
            return json.loads(answer.body), await reducer.ports.store.scan(b"amended/", b"amended0")

        answer, stored = await world.call(relabel, "n0/0")
        assert answer == {"labels": {"kept": "1"}}
        assert stored and "own-key" not in repr(stored)

    run(scenario)
