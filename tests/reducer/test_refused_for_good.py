"""What was refused has no effect, and what was lost is not remembered."""

import asyncio
import errno
import json
import mmap

import pytest

from clippool.model.codec import to_json
from clippool.model.errors import NotFound, Overloaded
from clippool.model.report import Receipt, Refusal
from clippool.model.spec import Metric, key_of
from clippool.model.tokens import Caller
from clippool.protocol.messages import Ack, Append, ReadJob, Vote
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.reports.values import Closed
from clippool.protocol.timing import TICK_S
from clippool.reducer import ingest
from clippool.server import reports
from clippool.server.routing import Request
from tests.protocol.test_batch import HEALTHY, ROUTES, batch_of
from tests.reducer.staging import finish, restart, run, submit, until
from tests.reducer.test_generations import Team


@pytest.mark.slow
@pytest.mark.parametrize("skew_s", [0, 100, -100])
@pytest.mark.parametrize("refusal", ["unknown_job", "invalid"])
def test_a_replica_that_reads_a_refused_report_late_does_not_save_it(refusal, skew_s):
    async def scenario(world):
        world.machines["n0"].skew_s = skew_s
        team, generation, held = Team(world), int(refusal == "invalid"), []
        if generation:
            await team.submit()
        peers = world.processes["n2/0"].reducer.peers
        handle = peers._handlers[Append]
        peers.handle(Append, lambda *request: held.append(request))
        assert await team.report([0], generation=generation) == [refusal]
        await (team.call("redo", [0], []) if generation else team.submit())
        await asyncio.sleep(0.1)
        peers.handle(Append, handle)
        for request in held:
            handle(*request)
        for team.via, shard in ("n0/0", 1), ("n1/0", 2):
            assert await team.report([shard], generation=generation) == []
        await asyncio.sleep(15)
        assert [job.table.seen().nonzero()[0].tolist() for job in team.replicas()] == [[1, 2]] * 3

    run(scenario)


@pytest.mark.slow
def test_a_job_that_was_lost_with_its_disks_is_not_found_and_can_be_submitted_again():
    async def scenario(world):
        holders = world.map.placement_of(key_of("job")).reducers
        team = await Team(world, via=next(name for name in world.processes if name not in holders)).submit()
        for name in holders:
            restart(world, name.partition("/")[0], empty=True)
        await asyncio.sleep(5)
        world.change_map(PartitionMap.accept_loss)
        await until(lambda: not world.waiting())
        await asyncio.sleep(1)
        assert isinstance(await team.read(), NotFound)
        assert (await submit(world, "job", team.via))[0]

    run(scenario, nodes=4)


def test_with_no_quorum_a_read_waits_for_the_one_replica_that_has_the_result():
    async def scenario(world):
        await finish(world, "job")
        await asyncio.sleep(1)
        holder, *others = world.map.placement_of(key_of("job")).reducers
        asker = next(name for name in world.processes if name not in (holder, *others))
        for name in others:
            world.shut_down(world.machines[name.partition("/")[0]])
        await asyncio.sleep(5)
        peers = world.processes[holder].reducer.peers
        handle = peers._handlers[ReadJob]
        peers.handle(
            ReadJob, lambda *asked: asyncio.get_running_loop().call_later(2 * TICK_S, handle, *asked)
        )
        assert isinstance(await world.call(lambda reducer: reducer.jobs.find("job"), asker), Closed)

    run(scenario, nodes=4)


def test_a_batch_of_several_kinds_is_refused_whole_or_not_at_all(monkeypatch):
    monkeypatch.setattr(ingest, "MAX_BATCH_BYTES", 0)
    monkeypatch.setattr(ingest, "MAX_BACKLOG_BYTES", 0)
    plain = {"job": "job", "shard": 0, "estimate": 0.5, "precision": 1, "n": 1}
    named = {"job": "other", "shard": 0, "metrics": {"m": {"estimate": 0.5, "precision": 1, "n": 1}}}
    request = Request({}, {}, to_json({"reports": [plain, named]}), Caller(frozenset({"admin"})))

    async def scenario(world):
        await submit(world, "job")
        answer = await world.call(lambda reducer: reports.routes(reducer)[0].handler(request), "n1/0")
        assert not isinstance(answer, Overloaded) and json.loads(answer.body)["saved"] == 1

    run(scenario)


def test_a_job_whose_table_cannot_be_mapped_is_refused_and_others_go_on(monkeypatch):
    real = mmap.mmap

    class Limited(real):
        def __new__(cls, file, size, **options):
            if size > 2**29:
                raise OSError(errno.ENOMEM, "Cannot allocate memory")
            return real.__new__(cls, file, size, **options)

        def resize(self, size):
            raise OSError(errno.ENOMEM, "Cannot allocate memory")

    monkeypatch.setattr(mmap, "mmap", Limited)

    async def scenario(world):
        metrics = {f"m{number}": Metric() for number in range(16)}
        for job, shards in ("small", 2), ("large", 100_000), ("next", 2):
            found = await (await Team(world, job).submit(shards=shards, metrics=metrics)).read()
            assert isinstance(found, NotFound) if job == "large" else found.status == "running"

    run(scenario)


@pytest.mark.slow
def test_a_replica_that_cannot_map_a_jobs_table_stays_out_of_it_until_it_can():
    async def scenario(world):
        short = world.processes[world.map.placement_of(key_of("job")).reducers[1]].reducer.state

        def no_memory(_spec):
            raise OSError(errno.ENOMEM, "Cannot allocate memory")

        short._tables_for = no_memory
        team = await Team(world).submit()
        assert await team.report([0]) == []
        await asyncio.sleep(15)
        del short._tables_for
        await asyncio.sleep(15)
        assert [job.table.count for job in team.replicas()] == [1] * 3

    run(scenario)


def test_the_time_left_goes_by_the_reports_that_came_and_not_those_taken_over():
    async def scenario(world):
        old = await Team(world, "old").submit()
        await old.report(range(8))
        await old.call("cancel")
        team = await Team(world).submit(from_job="old")
        await asyncio.sleep(10)
        await team.report([8])
        peek = await world.call(lambda reducer: reducer.reading.peek("job"), team.via)
        assert peek.time_left_s == pytest.approx(10, abs=1)

    run(scenario)


def test_a_refused_report_is_not_also_conflicting():
    batch = batch_of([1])
    behind, *others = batch.frames(ROUTES, 0)
    batch.on_answer(*behind[:2], Ack(conflicting=[0]), HEALTHY)
    batch.on_answer(*others[0][:2], Ack([0], [Vote.VOID], [""]), HEALTHY)
    assert [(refused[0].code, conflicting) for _, refused, conflicting in batch.answers()] == [("void", [])]


def test_a_resend_of_the_counted_report_is_not_conflicting_by_a_replica_that_is_behind():
    batch = batch_of([1])
    behind, *others = batch.frames(ROUTES, 0)
    batch.on_answer(*behind[:2], Ack(conflicting=[0]), HEALTHY)
    batch.on_answer(*others[0][:2], Ack([0], [Vote.COUNTED], [""]), HEALTHY)
    assert batch.answers() == [(0, [], [])]


def test_a_503_lists_the_saved_reports_that_conflict():
    answer = reports.answer_with(Receipt(1, [Refusal(0, "unavailable", "")], [1]))
    assert (answer.status, json.loads(answer.body)["conflicting"]) == (503, [1])
