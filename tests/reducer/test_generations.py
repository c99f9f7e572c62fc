"""A `close` and a failure belong to one generation, and a job is due by what its replicas store."""

import asyncio
import math

import pytest

from clippool.model.errors import Invalid
from clippool.model.job import Failure
from clippool.model.note import Note
from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.messages import AddNote, Nothing, encode
from clippool.protocol.reports.values import Closed
from tests.reducer.staging import links_of, restart, run, until


class Team:
    def __init__(self, world, job="job", via="n0/0"):
        self.world, self.job, self.via = world, job, via

    async def call(self, verb, *args):
        return await self.world.call(lambda reducer: getattr(reducer.jobs, verb)(self.job, *args), self.via)

    async def submit(self, **spec):
        await self.call("submit", Submission.of(Spec(**{"shards": 10, "deadline_s": 3600} | spec)))
        await asyncio.sleep(0.1)
        return self

    async def report(self, shards, attempt=0, generation=0, unscored=0, worker="w"):
        rows = b"".join(
            packed().pack(key_of(self.job), shard, attempt, generation, unscored, 0, 0.5, math.inf, 1)
            for shard in shards
        )
        receipt = await self.world.call(lambda reducer: reducer.ingest.save(worker, rows, ()), self.via)
        return [one.code for one in receipt.refused]

    async def read(self):
        found = await self.world.call(lambda reducer: reducer.reading.read(self.job), self.via)
        return found.job if isinstance(found, Closed) else found

    def replicas(self):
        return [one.reducer.state.jobs[key_of(self.job)] for one in self.world.processes.values()]


def scenario(test):
    def as_test():  # pytest would take a lambda for a mark's argument, and skip the test
        run(test)

    return as_test


@pytest.mark.slow
@scenario
async def test_a_replica_that_gets_a_close_after_the_redo_ignores_it(world):
    team, held = await Team(world).submit(close="hold"), []
    peers = world.processes["n2/0"].reducer.peers
    handle = peers._handlers[AddNote]
    peers.handle(AddNote, lambda *request: held.append(request))
    await team.call("end_map")
    await team.call("redo", [0], [])
    await asyncio.sleep(0.1)
    handle(*held[0])
    await team.report(range(10), generation=1)
    await asyncio.sleep(30)
    assert not (await team.read()).progress.map_ended
    await team.call("end_map")
    await asyncio.sleep(1)
    assert (await team.read()).status == "final"


@scenario
async def test_a_close_that_names_a_past_generation_does_nothing_and_a_future_one_is_refused(world):
    team = await Team(world).submit(close="hold")
    await team.call("redo", [0], [])
    assert await team.call("end_map", None, 0) == 1
    assert isinstance(await team.call("end_map", None, 2), Invalid)
    assert not (await team.read()).progress.map_ended
    assert await team.call("end_map", None, 1) is None
    assert (await team.read()).progress.map_ended


@scenario
async def test_a_redo_undoes_the_failures_of_its_shards_alone(world):
    team = await Team(world).submit()
    for shard in 0, 1:
        await team.call("record_failure", Failure(shard, "time-out", "w9", 2))
    await team.call("redo", [0], [])
    await team.call("record_failure", Failure(0, "time-out", "w9", 2), 0)
    assert [one.shard for one in (await team.read()).progress.failures] == [1]
    await team.call("record_failure", Failure(0, "bad key", "w2"))
    assert [one.error for one in (await team.read()).progress.failures] == ["bad key", "time-out"]


@scenario
async def test_a_redo_of_the_anonymous_worker_voids_its_reports(world):
    team = await Team(world).submit()
    await team.report([0], worker="")
    await team.report([1])
    assert list((await team.call("redo", [], [""])).shards) == [0]


@pytest.mark.slow
@scenario
async def test_restarts_neither_close_nor_keep_sealing_a_job_that_waits_for_new_reports(world):
    old, redone = [await Team(world, name).submit(min_coverage=0.5) for name in ("old", "redone")]
    await old.report(range(2, 10))
    await old.call("cancel")
    heir = await Team(world, "heir").submit(min_coverage=0.5, from_job="old")
    await redone.report(range(9))
    await redone.call("redo", [[0, 1]], [])
    for node, empty in ("n0", False), ("n1", True), ("n2", False):
        restart(world, node, empty=empty)
        await until(lambda: not world.waiting())
        await asyncio.sleep(8)
        assert [{job.step for job in team.replicas()} for team in (heir, redone)] == [{1}, {2}]
    for team, generation in (heir, 0), (redone, 1):
        assert await team.report([0], generation=generation) == []
    restart(world, "n0")
    await until(lambda: not world.waiting())
    while world.processes["n0/0"].reducer.state.jobs:
        await asyncio.sleep(1)
    assert [(await team.read()).result.closed_by for team in (heir, redone)] == ["inferred"] * 2


@pytest.mark.slow
@pytest.mark.parametrize("shards", [10, 9])
def test_a_job_closes_when_a_whole_report_replaces_a_short_one(shards):
    async def staged(world):
        team = await Team(world).submit(min_coverage=shards / 10, close="manual")
        await team.report([0], attempt=1, unscored=1)
        await team.report(range(1, shards))
        await team.call("end_map")
        await asyncio.sleep(30)
        await team.report([0])
        await asyncio.sleep(0.5)
        assert (await team.read()).status == "final"

    run(staged)


@scenario
async def test_the_drain_begins_when_the_scored_rollouts_reach_the_minimum(world):
    team = await Team(world).submit(min_coverage=0.5, close="manual")
    await team.report(range(5), unscored=1)
    await team.call("end_map")
    await asyncio.sleep(5)
    await team.report(range(5, 8))
    await asyncio.sleep(0.03)
    assert await team.report([8]) == []


async def rivals(world, team, shard, deaf):
    """That node has only the losing report of the shard, which is short."""
    await team.report([shard], attempt=1, unscored=1)
    await asyncio.sleep(0.05)
    world.cuts.update(links_of(world, deaf))
    await team.report([shard])
    await asyncio.sleep(0.05)
    world.cuts.clear()


@scenario
async def test_progress_goes_by_the_winning_report(world):
    team = await Team(world).submit()
    world.weather.muted = ("Fingerprints", "Pull", "Copy")
    await rivals(world, team, 0, "n2")
    await team.report([1], unscored=1)
    world.shut_down(world.machines["n1"])
    assert list((await team.read()).progress.short) == [1]


@scenario
@pytest.mark.slow
async def test_replicas_that_each_hold_a_losing_short_report_still_close_the_job(world):
    team = await Team(world).submit(shards=2, min_coverage=1)
    await team.report([0, 1], attempt=1, unscored=1)
    await asyncio.sleep(0.05)
    for shard, deaf in enumerate(["n1", "n2"]):
        world.cuts.update([("n0", deaf)])
        world.weather.muted = ("Prepare",)
        assert await team.report([shard]) == []
        world.cuts.clear()
    world.shut_down(world.machines["n0"])
    world.weather.muted, team.via = (), "n1/0"
    await asyncio.sleep(30)
    assert (await team.read()).status == "final"


@pytest.mark.slow
@scenario
async def test_a_note_that_one_replica_missed_reaches_it_though_no_report_comes(world):
    team = await Team(world).submit()
    await team.report([0])
    await asyncio.sleep(30)
    world.cuts.update([("n0", "n2")])
    await team.call("end_map")
    await asyncio.sleep(0.05)
    world.cuts.clear()
    await asyncio.sleep(30)
    assert all(job.note().map_ended for job in team.replicas())


@pytest.mark.slow
@pytest.mark.parametrize("frame", ["  File run.py, in rollout\n", "│ run.py ─────────── │\n"])
@pytest.mark.parametrize("distinct", [False, True])
def test_the_texts_of_many_failures_are_bounded_and_keep_their_cause(frame, distinct):
    texts = [f"{shard * distinct} {frame * 35}KeyError: expired" for shard in range(30_000)]
    texts[-1] = texts[-1] if distinct else f"another {texts[-1]}"

    async def staged(world):
        team = await Team(world).submit(shards=100_000)
        job = team.replicas()[0]
        job.take_note(Note(failures=[Failure(*one) for one in enumerate(texts)]), 0)
        kept = [one.error for one in job.note().failures]
        assert len(kept) == len(texts) and all(text.endswith("KeyError: expired") for text in kept)
        assert kept[0] == texts[0] and (distinct or kept[-1] == texts[-1])
        names = world.processes["n0/0"].reducer.state.names
        sent = sum(len(encode(job.copy(names, 0, part=part))) for part in job.table.slices())
        assert sent < 2 * 2**20 + len(texts) * 170

    run(staged)


@scenario
async def test_a_close_that_was_seen_before_a_redo_does_not_act_again_after_it(world):
    team, other = await Team(world).submit(close="hold"), Team(world, via="n1/0")
    handlers = [(one.reducer.peers, one.reducer.peers._handlers[AddNote]) for one in world.processes.values()]
    for peers, handle in handlers:  # n0 gets no answer

        def take(sender, request, reply, handle=handle):
            handle(sender, request, (lambda _: reply(Nothing())) if sender == "n0/0" else reply)

        peers.handle(AddNote, take)
    closing = asyncio.ensure_future(team.call("end_map"))
    await asyncio.sleep(0.05)
    assert (await other.read()).progress.map_ended
    await other.call("redo", [0], [])
    for peers, handle in handlers:
        peers.handle(AddNote, handle)
    assert await closing is None
    assert not (await other.read()).progress.map_ended


@scenario
async def test_a_second_close_that_expects_more_waits_for_those_shards_too(world):
    team = await Team(world).submit(min_coverage=0.8, close="manual")
    await team.report(range(5))
    await team.call("end_map", 5)
    await asyncio.sleep(3)
    await team.call("end_map", 10)
    await team.report(range(5, 8))
    await asyncio.sleep(1)
    assert await team.report(range(8, 10)) == []


@pytest.mark.slow
@scenario
async def test_a_deadline_stands_still_while_restarted_nodes_wait_for_the_last(world):
    team = await Team(world).submit(deadline_s=20)
    for machine in world.machines.values():
        world.shut_down(machine)
    for _ in range(2):
        for node in "n0", "n1":
            restart(world, node)
        await asyncio.sleep(30)
    restart(world, "n2")
    await asyncio.sleep(10)
    assert await team.report([0]) == []
    await asyncio.sleep(20)
    assert (await team.read()).status == "incomplete"
