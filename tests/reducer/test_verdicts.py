"""A verdict holds from the moment that its call returns, wherever a job closes."""

import asyncio
import math

import msgspec
import pytest

from clippool.dispatch.credentials import Credentials
from clippool.ledger.store import Txn
from clippool.model.errors import ClippoolError, Forbidden, Unavailable
from clippool.model.fleet import Ruling, Verdict
from clippool.model.note import Note
from clippool.model.provenance import Provenance
from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.job.verdicts import Rulings
from clippool.protocol.reports.tables import NEVER
from clippool.server.routing import Request
from tests.reducer.staging import as_assigned, links_of, restart, run, until


async def route(world, path, body=None, name="n1/0", nonce=""):
    request = Request({}, {}, msgspec.json.encode(body), nonce=nonce)
    answer = await world.call(lambda reducer: world.routes[reducer][path](request), name)
    assert not isinstance(answer, ClippoolError), answer
    return msgspec.json.decode(answer.body)


async def banned(world, name="n1/0"):
    return [one["name"] for one in (await route(world, "/v1/workers", name=name))["workers"]]


async def submit(world, job_id="j", owner=None, **spec):
    asked = Submission.of(Spec(4, 600, min_coverage=0.5, task="t:f", **spec))
    await world.call(lambda reducer: reducer.jobs.submit(job_id, asked, owner), "n1/0")


async def report(world, workers, job_id="j", generation=0):
    """Past the task's leader, so that it does not know."""
    for shard, worker in enumerate(workers):
        row = packed().pack(key_of(job_id), shard, 0, generation, 0, 0, 0.5, math.inf, 1)
        await world.call(lambda one, w=worker, r=row: as_assigned(one, one.ingest.save(w, r, ())), "n1/0")


def generations(world):
    return {one.reducer.state.jobs[key_of("j")].table.generation for one in world.processes.values()}


async def close(world, job_id="j"):
    """A redo undoes a close, so it is repeated."""
    while True:
        await world.call(lambda reducer: reducer.jobs.end_map(job_id), "n1/0")
        closed = await world.call(lambda reducer: reducer.jobs.wait(job_id, 0.5), "n1/0")
        if closed and not isinstance(closed, ClippoolError):
            return list(closed.job.result.counted), closed.job.result.convicted_workers


def test_a_teams_conviction_voids_no_report_of_a_namesake():
    async def scenario(world):
        await submit(world, close="hold")
        for name in "w", "v":
            verdict = Verdict(worker=name, kind="convicted", reason="", task="t:f", team="red")
            for process in world.processes.values():
                process.reducer.replica.rulings.merge([Ruling(name, (0, 1), 0, verdict, "red")])
        namesakes = [Provenance("w", teams=("blue",)), Provenance("a", ("w",), teams=("red", ""))]
        await report(world, [*namesakes, Provenance("a", ("v",), teams=("blue", "red")), "a"])
        assert await close(world) == ([0, 1, 3], ["v"])

    run(scenario)


@pytest.mark.parametrize("is_ban_first", [False, True])
def test_a_ban_needs_no_scheduler(is_ban_first):
    async def scenario(world):
        await submit(world, close="hold")
        for step in ("ban", "report") if is_ban_first else ("report", "ban"):
            if step == "ban":
                await route(world, "/v1/workers/ban", {"worker": "bad"})
            else:
                await report(world, ["a", "bad", "a", "bad"])
        assert await close(world) == ([0, 2], ["bad"])

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("away", ["n0", "n2"])
def test_a_replica_that_missed_the_ban_does_not_close_against_it(away):
    async def scenario(world):
        for job_id in "abcdef":
            await submit(world, job_id, close="hold")
        world.cuts.update(links := links_of(world, away))
        await route(world, "/v1/workers/ban", {"worker": "bad"})
        world.cuts.subtract(links)
        world.cuts.update(links_of(world, {"n0": "n2", "n2": "n0"}[away]))
        for job_id in "abcdef":
            await report(world, ["a", "bad", "a", "bad"], job_id)
            assert await close(world, job_id) == ([0, 2], ["bad"])

    run(scenario)


def test_restarted_reducers_know_a_ban_before_they_vote():
    async def scenario(world):
        await route(world, "/v1/workers/ban", {"worker": "bad"})
        for node in world.machines:
            restart(world, node)
        await until(lambda: not world.waiting())
        await submit(world)
        await report(world, ["a", "bad", "a", "bad"])
        assert await close(world) == ([0, 2], ["bad"])

    run(scenario)


def test_a_late_copy_of_a_clear_lifts_no_newer_ban():
    async def scenario(world):
        await route(world, "/v1/workers/clear", {"worker": "w"}, nonce="first")
        await route(world, "/v1/workers/ban", {"worker": "w"}, nonce="second")
        await route(world, "/v1/workers/clear", {"worker": "w"}, "n0/0", nonce="first")
        assert await banned(world) == ["w"]
        await route(world, "/v1/workers/clear", {"worker": "w"}, nonce="third")
        await route(world, "/v1/workers/ban", {"worker": "w"}, "n0/0", nonce="second")
        assert await banned(world) == []

    run(scenario)


def store_conviction(world, **more):
    """As release 0.5.1 stores one, unless `more` has a team."""
    key = b"scheduling/verdicts/w" + (b"\xfe" + more["team"].encode() if more else b"")
    verdict = {"worker": "w", "kind": "convicted", "reason": "zeros", "at_ms": 5, "task": "t:f"} | more
    world.ledger.commit(Txn({}, {key: msgspec.json.encode(verdict)}))


@pytest.mark.slow
def test_a_conviction_that_was_lifted_does_not_come_back_from_a_stale_copy():
    async def scenario(world):
        store_conviction(world)
        await asyncio.sleep(3)
        assert await banned(world, "n0/0") == ["w"]
        lifted = {b"scheduling/cleared/w": b'{"at_ms": 9}'}
        world.ledger.commit(Txn({}, lifted, [b"scheduling/verdicts/w"]))
        await asyncio.sleep(3)
        await submit(world, close="hold")
        await report(world, "wwaa")
        await until(lambda: any(one.reducer.scheduling.leaders for one in world.processes.values()))
        assert not any(one.reducer.replica.rulings.verdicts for one in world.processes.values())
        assert await close(world) == ([0, 1, 2, 3], [])

    run(scenario)


def test_a_teams_conviction_spares_other_teams_and_a_clear_lifts_it():
    async def scenario(world):
        store_conviction(world, team="red")
        await asyncio.sleep(3)
        for job_id, owner, counted in ("r", "red", [2, 3]), ("b", "blue", [0, 1, 2, 3]):
            await submit(world, job_id, owner, close="hold")
            await report(world, "wwaa", job_id)
            assert (await close(world, job_id))[0] == counted
        await route(world, "/v1/workers/clear", {"worker": "w"})
        assert await banned(world) == []

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("is_clear_last", [True, False])
def test_a_clear_by_release_0_5_holds_though_it_is_read_between_its_two_writes(is_clear_last):
    """A verdict that is written after a lifting holds, even from a clock that is behind."""

    async def scenario(world):
        for is_clear in not is_clear_last, is_clear_last:
            if is_clear:
                world.ledger.commit(Txn({}, {b"scheduling/cleared/w": b'{"at_ms": 9}'}))
            else:
                store_conviction(world)
            await asyncio.sleep(3)
        if is_clear_last:
            world.ledger.commit(Txn({}, {}, [b"scheduling/verdicts/w"]))
        await asyncio.sleep(3)
        assert await banned(world) == ([] if is_clear_last else ["w"])

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("is_close_late", [False, True])
@pytest.mark.parametrize("cause", ["ban", "redo"])
def test_the_services_own_redo_keeps_the_close_of_a_held_job(cause, is_close_late):
    """No scheduler would end it again."""

    async def scenario(world):
        async def call(verb, *arguments):
            return await world.call(lambda reducer: getattr(reducer.jobs, verb)("j", *arguments), "n1/0")

        await submit(world, close="hold")
        await call("redo", [], ["bad" if cause == "redo" else "other"])
        if not is_close_late:
            await call("end_map", None, 1)
        await report(world, ["bad"], generation=1)
        await route(world, "/v1/workers/ban", {"worker": "bad" if cause == "ban" else "other"})
        await until(lambda: generations(world) == {2})
        if is_close_late:
            await call("end_map", None, 1)
        for node in "n0", "n1", "n2":
            restart(world, node)
        await asyncio.sleep(1)
        await until(lambda: not world.waiting())
        await report(world, ["a", "a"], generation=2)
        closed = await call("wait", 5)
        assert closed and (list(closed.job.result.counted), closed.job.result.closed_by) == (
            [0, 1],
            "map_ended",
        )

    run(scenario)


def test_a_replica_that_missed_a_clear_voids_nothing_for_the_ban():
    async def scenario(world):
        await route(world, "/v1/workers/ban", {"worker": "mended"})
        replica = world.processes["n2/0"].reducer.replica
        stale = Rulings()
        stale.merge(replica.rulings.latest.values())
        await route(world, "/v1/workers/clear", {"worker": "mended"})
        await submit(world, close="hold")
        await report(world, ["mended"] * 3)
        await asyncio.sleep(1)
        latest, replica.rulings = replica.rulings, stale  # as just after a pause
        replica.enforce_verdicts(replica.state.jobs[key_of("j")], asyncio.get_running_loop().time())
        replica.rulings = latest
        await asyncio.sleep(15)
        assert await asyncio.wait_for(close(world), 60) == ([0, 1, 2], [])

    run(scenario)


def test_a_replica_that_does_not_vote_asks_for_no_redo():
    """Its table may be old, and as it starts it has no map."""

    async def scenario(world):
        await submit(world, close="hold")
        await report(world, ["bad"])
        await asyncio.sleep(1)
        replica = world.processes["n2/0"].reducer.replica
        job, epochs, rulings = replica.state.jobs[key_of("j")], replica.epochs, replica.rulings
        replica.epochs, replica.rulings = [NEVER] * len(epochs), Rulings()
        replica.rulings.merge(
            [rulings.by_operator("bad", Verdict(worker="bad", kind="banned", reason=""), 1)]
        )
        replica.enforce_verdicts(job, 0)
        assert not job.notes.redos
        replica.epochs = epochs
        replica.enforce_verdicts(job, 0)
        assert job.notes.redos

    run(scenario)


def test_a_node_that_cannot_reach_the_ledger_bans_through_one_that_can():
    """So it is behind one cut link, to the ledger's leader."""

    async def fail(*_, **__):
        raise Unavailable("the ledger is not answering")

    async def scenario(world):
        world.processes["n1/0"].reducer.ports.store._call = fail
        await route(world, "/v1/workers/ban", {"worker": "w"}, nonce="a")
        assert world.ledger.read([b"scheduling/verdicts/w"])[0]
        await route(world, "/v1/workers/clear", {"worker": "w"})
        await route(world, "/v1/workers/ban", {"worker": "w"}, nonce="a")
        assert await banned(world, "n0/0") == []

    run(scenario)


def test_a_local_conviction_follows_a_token_that_has_served_one_worker():
    async def rename(reducer):
        await (credentials := Credentials(reducer)).admit("box", None, "w")
        verdict = Verdict(worker="w", kind="convicted", reason="", task="t:f", team="@red")
        reducer.replica.rulings.merge([Ruling("w", (0, 1), 0, verdict, "@red")])
        await credentials.admit("box", None, "w-again")

    async def scenario(world):
        assert isinstance(await world.call(rename, "n0/0"), Forbidden)

    run(scenario)


def test_a_tokens_worker_is_stored_though_its_first_call_waited_for_the_ledger():
    """An earlier verdict on anyone makes that call wait."""

    def ban(reducer, worker):
        verdict = Verdict(worker=worker, kind="banned", reason="")
        reducer.replica.rulings.merge([Ruling(worker, (0, 1), 0, verdict)])

    async def scenario(world):
        ban(world.processes["n0/0"].reducer, "another")
        await world.call(lambda reducer: Credentials(reducer).admit("box", None, "w"), "n0/0")
        await asyncio.sleep(1)
        ban(world.processes["n1/0"].reducer, "w")
        renamed = await world.call(lambda reducer: Credentials(reducer).admit("box", None, "w-again"), "n1/0")
        assert isinstance(renamed, Forbidden)

    run(scenario)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_from_job_takes_no_score_of_a_worker_that_the_team_had_redone(is_late, monkeypatch):
    async def scenario(world):
        await submit(world, close="hold")
        await report(world, ["good"])
        await world.call(lambda reducer: reducer.jobs.redo("j", [], ["bad"]), "n1/0")
        monkeypatch.setattr(Replica, "enforce_verdicts", lambda *_: None)  # the cancel comes first
        if is_late:
            await world.call(lambda reducer: reducer.jobs.cancel("j"), "n1/0")
        await report(world, ["good", "bad", Provenance("good", others=("bad",)), "other"])
        await world.call(lambda reducer: reducer.jobs.cancel("j"), "n1/0")
        await submit(world, "next", from_job="j")
        closed = await world.call(lambda reducer: reducer.jobs.cancel("next"), "n1/0")
        assert list(closed.job.result.counted) == [0, 3]

    run(scenario)


@pytest.mark.parametrize("scores", ["with no redo", "after its redo", "late", "of the cleared worker"])
def test_a_from_job_takes_no_score_from_before_a_ban_that_a_cancel_overtook(scores, monkeypatch):
    async def cancel(world, job_id="j"):
        return await world.call(lambda reducer: reducer.jobs.cancel(job_id), "n1/0")

    async def scenario(world):
        await submit(world, close="hold")
        await report(world, ["good"] if scores == "with no redo" else ["good", "bad"])
        await route(world, "/v1/workers/ban", {"worker": "bad"})
        await until(lambda: generations(world) == {int(scores != "with no redo")})
        monkeypatch.setattr(Replica, "enforce_verdicts", lambda *_: None)
        if scores == "late":
            await cancel(world)
        if is_cleared := scores == "of the cleared worker":
            await route(world, "/v1/workers/clear", {"worker": "bad"})
        await report(world, ["good", "bad", "bad", "other"], generation=int(is_cleared))
        await cancel(world)
        await route(world, "/v1/workers/clear", {"worker": "bad"})
        await submit(world, "next", from_job="j")
        counted = (await cancel(world, "next")).job.result.counted
        assert list(counted) == ([0, 1, 2, 3] if is_cleared else [0, 3])

    run(scenario)


@pytest.mark.parametrize("is_convicted_first", [False, True])
def test_another_teams_from_job_counts_no_score_of_a_convict_but_those_of_its_namesakes(is_convicted_first):
    def convict(world, *names):
        for name in names:
            verdict = Verdict(worker=name, kind="convicted", reason="", team="a")
            for process in world.processes.values():
                process.reducer.replica.rulings.merge([Ruling(name, (0, 1), 0, verdict, "a")])

    async def scenario(world):
        await submit(world, owner="a")
        ran = ("bad", "a"), ("good", "a"), ("namesake", "c"), ("shared", "a,b")
        await report(world, [Provenance(name, teams=(team,)) for name, team in ran])
        await close(world)
        convict(world, *["bad", "namesake", "shared"] * is_convicted_first)
        await submit(world, "next", owner="b", from_job="j")
        convict(world, "bad", "namesake", "shared")
        assert await close(world, "next") == ([1, 2, 3], ["bad"])

    run(scenario)


def test_a_from_job_names_the_unvouched_workers_whose_scores_it_takes():
    async def scenario(world):
        await submit(world)
        await report(world, ["quick", "good", "left out"])
        note = Note(unvouched_workers=["left out", "quick"])
        await world.call(lambda reducer: reducer.jobs.note(key_of("j"), note), "n1/0")
        await close(world)
        await submit(world, "next", from_job="j", without_workers=["left out"])
        await close(world, "next")
        closed = await world.call(lambda reducer: reducer.jobs.wait("next", 1), "n1/0")
        assert closed.job.result.unvouched_workers == ["quick"]

    run(scenario)
