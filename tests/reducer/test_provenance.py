"""A report keeps its provenance wherever it goes, and is void if any worker that ran part of it is."""

import asyncio
import math

import msgspec
import pytest

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.provenance import (
    RETRIED,
    LostDraw,
    Provenance,
    fitted,
    pack_scores,
    pack_seconds,
    source_key,
    stamped,
)
from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.job import costs
from clippool.protocol.job.outcome import pool_reports
from clippool.protocol.messages import encode
from clippool.protocol.reports import names, values
from clippool.protocol.reports.values import Reports
from tests.reducer.staging import as_assigned, restart, run, submit, until
from tests.reducer.test_blobs import spy_on
from tests.seeded import fakes


def drawn(worker, shard, rollouts=20, **fields):
    seconds, scores = pack_seconds(range(shard, shard + rollouts)), pack_scores([0, 1] * (rollouts // 2))
    return Provenance(worker, lost=(LostDraw(3, "preempted", 1.5),), seconds=seconds, scores=scores, **fields)


async def send(world, source, shard, estimate=0.5, generation=0, job="job"):
    row = packed().pack(key_of(job), shard, 0, generation, 0, 0, estimate, math.inf, 20)
    receipt = await world.call(lambda reducer: reducer.ingest.save(source, row, ()), "n1/0")
    return [one.code for one in receipt.refused] + ["conflicting"] * len(receipt.conflicting)


async def sources_in(world, job_id, via="n1/0"):
    closed = await world.call(lambda reducer: reducer.jobs.cancel(job_id), via)
    counted = await world.call(lambda reducer: reducer.jobs.counted(closed), via)
    return {int(row["shard"]): counted.names[int(row["worker"])] for row in counted.array}


async def taken_over(world, job_id, shards, **spec):
    asked = Submission.of(Spec(shards=shards, deadline_s=600, from_job="job", **spec))
    if isinstance(outcome := await world.call(lambda one: one.jobs.submit(job_id, asked), "n1/0"), Exception):
        raise outcome
    return await sources_in(world, job_id)


async def replace_every_disk(world):
    for node in world.machines:
        restart(world, node, empty=True)
        await until(lambda: not world.waiting())


@pytest.mark.slow
def test_counted_and_late_provenance_outlives_every_disk_and_is_taken_over():
    async def scenario(world):
        sent = {0: "plain", 1: stamped("w", "team"), 2: drawn("w", 2, others=("helper",)), 3: ""}
        await submit(world, "job", shards=6)
        for shard, source in sent.items():
            assert await send(world, source, shard) == []
        for node in world.machines:
            restart(world, node)
        await until(lambda: not world.waiting())
        await replace_every_disk(world)
        assert await sources_in(world, "job") == sent
        sent[4] = drawn("slow", 4, others=("helper",))
        assert await send(world, sent[4], 4) == ["closed"]
        await asyncio.sleep(3)
        await replace_every_disk(world)
        assert await taken_over(world, "all", 6) == sent
        assert list(await taken_over(world, "a", 6, without_workers=["helper"])) == [0, 1, 3]
        assert list(await taken_over(world, "b", 6, without_workers=["w"])) == [0, 3, 4]
        with pytest.raises(Invalid, match="no report from 'team'"):
            await taken_over(world, "c", 6, without_workers=["team"])

    run(scenario)


def test_a_redo_voids_every_shard_in_which_the_worker_ran_a_rollout():
    async def scenario(world):
        await submit(world, "job", shards=6)
        for shard, source in enumerate([drawn("a", 0, others=("bad",)), drawn("a", 1), stamped("bad", "t")]):
            await send(world, source, shard)
        redone = await world.call(lambda reducer: reducer.jobs.redo("job", [], ["bad"]), "n1/0")
        assert (list(redone.shards), redone.workers) == ([0, 2], ["a", "bad"])
        await send(world, drawn("a", 3, others=("bad",)), 3)  # run before the redo, so it ranks last
        await send(world, "b", 3)
        assert await sources_in(world, "job") == {1: drawn("a", 1), 3: "b"}

    run(scenario)


def test_a_resend_by_another_token_is_no_conflict_before_or_after_the_close():
    async def scenario(world):
        await submit(world, "job", shards=2)
        assert (
            await send(world, stamped("w", "first"), 0) == await send(world, stamped("w", "second"), 0) == []
        )
        assert await sources_in(world, "job") == {0: stamped("w", "first")}
        assert await send(world, stamped("w", "third"), 0) == []
        closed = await world.call(lambda reducer: reducer.jobs.find("job"), "n1/0")
        assert not closed.job.result.flags["conflicting"]

    run(scenario)


def test_a_worker_is_one_worker_to_the_estimator_whatever_its_reports_provenance():
    async def scenario(world):
        results = []
        for job, source in ("job", lambda name, _: name), ("other", lambda name, at: stamped(name, f"t{at}")):
            await submit(world, job, shards=200)
            estimates = [0.5 + at % 7 / 100 + 0.4 * (at % 10 == 0) for at in range(200)]
            await asyncio.gather(
                *(send(world, source(f"w{at % 10}", at), at, x, job=job) for at, x in enumerate(estimates))
            )
            result = (await world.call(lambda reducer, job=job: reducer.jobs.wait(job, 3), "n1/0")).job.result
            results.append((result.suspect_workers, result.estimate, result.interval))
        assert results[0] == results[1] and results[0][0] == ["w0"]

    run(scenario)


def test_a_later_attempt_that_the_scheduler_of_0_9_counted_is_a_rerun():
    sources = ["w", "w", Provenance("w", lost=())]
    rows = (packed().pack(source_key(one), at, at, 0, 0, 0, 0.5, 1, 20) for at, one in enumerate(sources))
    reports = Reports(b"".join(rows), {source_key(one): one for one in sources})
    assert pool_reports(Spec(shards=3, deadline_s=60, task="a:b"), reports, b"").flags["redrawn"] == [1]


@pytest.mark.parametrize(("result", "failed"), [(b'{"untracked_draws":true}', b""), (b"{}", None)])
def test_a_result_keeps_its_reruns_on_its_way_through_a_node_of_0_9(result, failed):
    body = b'{"id":"untracked_draws","result":%b}' % result
    assert values.Closed(body, b"", b"", 0, 0, 0, format=7).failed == failed


@pytest.mark.slow
def test_large_provenance_is_copied_read_and_taken_over_in_slices(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=301)
        sent = {shard: drawn(f"w{shard % 5}", shard, rollouts=200) for shard in range(300)}
        await asyncio.gather(*(send(world, source, shard) for shard, source in sent.items()))
        frames = spy_on(monkeypatch, fakes.Network, "send")
        await replace_every_disk(world)
        via = min(world.processes.keys() - set(world.map.placement_of(key_of("job")).reducers))
        peek = await world.call(lambda reducer: reducer.reading.peek("job"), via)
        assert peek.coverage == 300 / 301
        assert await sources_in(world, "job", via) == sent
        assert await taken_over(world, "new", 301) == sent
        assert max(map(len, frames)) < 3 * values.SLICE_BYTES  # the job has 23 slices, and its rows under one

    monkeypatch.setattr(values, "SLICE_BYTES", 2**15)
    run(scenario, nodes=4)


def test_the_provenance_of_closed_jobs_is_forgotten(monkeypatch):
    async def scenario(world):
        for job in "job", "open":
            await submit(world, job, shards=5)
            await send(world, drawn(job, 0, others=("helper",)), 0, job=job)
        await sources_in(world, "job")
        await send(world, drawn("open", 1), 1, job="open")
        (state := world.processes["n1/0"].reducer.state).prune_names()
        assert {one and one.worker for one in state.names.by_key.values()} == {"", "open"}
        assert state.jobs[key_of("open")].table.sources_with(["helper"]) == [
            drawn("open", 0, others=("helper",))
        ]

    monkeypatch.setattr(names, "MIN_BYTES_TO_PRUNE", 1)
    run(scenario)


def test_a_shard_that_two_schedulers_ran_is_shown_as_redrawn():
    async def scenario(world):
        async def save(shard, attempt, estimate, *lost):
            row = packed().pack(key_of("job"), shard, attempt, 0, 0, 0, estimate, math.inf, 4)
            source = Provenance("w", lost=lost)
            await world.call(lambda one: as_assigned(one, one.ingest.save(source, row, ())), "n1/0")

        asked = Submission.of(Spec(shards=2, deadline_s=600, task="a:b", rollouts_per_shard=4))
        await world.call(lambda reducer: reducer.jobs.submit("job", asked), "n1/0")
        await save(0, 1, 0.25, LostDraw(0, "error"))
        await save(0, 0, 0.75)  # the second scheduler numbers its attempts afresh, so its report wins
        await save(1, 0, 0.5)
        result = (await world.call(lambda reducer: reducer.jobs.wait("job", 3), "n1/0")).job.result
        assert (result.redrawn, list(result.flags["redrawn"])) == ({"retried": 4}, [0])

    run(scenario)


def test_a_teams_job_with_many_timed_draws_is_not_pooled_on_the_event_loop():
    spec, rows = Spec(shards=10_000, deadline_s=9), bytes(10_000 * packed().size)
    timed = Reports(rows, {key: drawn("w", key) for key in range(10_000)})
    assert costs.is_light(spec, costs.weight(spec, 10_000, Reports(rows, {1: "w"}).size_bytes))
    assert not costs.is_light(spec, costs.weight(spec, 10_000, timed.size_bytes))


@pytest.mark.slow
@pytest.mark.parametrize("draw", [RETRIED, LostDraw(0, "error"), LostDraw(0, "preempted", 7)])
def test_a_lost_draw_whose_age_is_a_whole_number_has_the_same_key_on_every_replica(draw):
    async def scenario(world):
        await submit(world, "job", shards=2)
        assert await send(world, Provenance("w", lost=(draw,)), 0) == []
        await replace_every_disk(world)
        assert await sources_in(world, "job") == {0: Provenance("w", lost=(draw,))}

    run(scenario)


def test_plain_names_keep_their_bytes():
    stored = b"\x84\xa4rows\xc4\x00\xa5names\x81\x07\xa1w\xa7metrics\x01\xa6stamps\xc4\x00"
    assert msgspec.msgpack.decode(stored, type=Reports) == Reports(names={7: "w"})
    assert b"\xa5names\x81\x07\xa1w" in encode(Reports(names={7: "w"}))


def test_provenance_past_a_limit_loses_its_lengths_and_never_a_loss():
    assert fitted(one := drawn("w", 0), limits.MAX_SHARDS) == one
    assert fitted(drawn("w", 0, rollouts=40), limits.MAX_SHARDS) == Provenance("w", lost=one.lost)
    assert fitted(drawn("w", 0, rollouts=100_000)) == Provenance("w", lost=one.lost)
    many = Provenance("w", lost=tuple(LostDraw(at, "error") for at in range(30_000)))
    assert fitted(many) == Provenance("w", lost=(RETRIED,))
