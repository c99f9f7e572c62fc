"""A single rollout's uri stays with it, as text in a column, wherever the rollout goes."""

import asyncio
import random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.rollouts import ReportedRollout
from clippool.model.spec import key_of
from clippool.protocol.reports import values
from clippool.protocol.reports.drawn import texts_of
from clippool.protocol.reports.draws.table import MIN_WASTE_BYTES
from clippool.storage import encoding
from tests.reducer.staging import restart, run, until
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import LOSS, Team, pairs, score


def uri_of(job, place, mark=""):
    return f"s3://{job}/é{mark}/{place}" * ((place[0] + place[1]) % 3)


def rollouts_of(team, places, mark="", **fields):
    fields = {"worker": "w"} | fields
    return [
        ReportedRollout(
            team.job, *at, score(*at), uri=uri_of(team.job, at, mark), lost=(LOSS,) * (at[1] == 1), **fields
        )
        for at in places
    ]


async def send(team, places, mark="", **fields):
    return [one.code for one in (await team.save(rollouts_of(team, places, mark, **fields))).refused]


async def listed(team):
    return {at: one.uri for at, one in (await team.rollouts()).items()}


def expected(job, places, mark=""):
    return {at: uri_of(job, at, mark) for at in places}


async def late_rows(team):
    closed = await team.call("find")
    return len((await team.ask(lambda reducer: reducer.jobs.late(closed))).array)


@pytest.fixture(params=[2**20, 500], ids=["whole", "in slices"])
def slice_bytes(request, monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", request.param)
    monkeypatch.setattr(encoding, "SLICE_BYTES", request.param)


def test_mixed_jobs_keep_their_uris_through_refusals_restarts_and_the_archive(slice_bytes):
    async def story(world):
        teams = [await Team(world, name).submit(close="hold") for name in "abc"]
        await teams[2].call("redo", [0], [])
        mixed = [one for team in teams for one in rollouts_of(team, pairs())]
        random.Random(0).shuffle(mixed)
        assert [one.code for one in (await teams[0].save(mixed)).refused] == ["void"] * 4
        await send(teams[2], pairs([0]), generation=1)
        for one in world.processes.values():
            assert not any(getattr(source, "uri", "") for source in one.reducer.state.names.by_key.values())
        for node, is_empty in ("n0", False), ("n1", True), ("n2", True):
            restart(world, node, empty=is_empty)
            await until(lambda: not world.waiting())
        for team in teams:
            assert await listed(team) == expected(team.job, pairs())
            await team.call("end_map")
            await team.result()
        await until(lambda: not any(one.reducer.state.unarchived for one in world.processes.values()))
        for team in teams:
            for team.via in world.processes:
                assert await listed(team) == expected(team.job, pairs())

    run(story)


@scenario
async def test_a_resend_adds_no_text_and_another_uri_is_no_conflict(world):
    team = await Team(world).submit(close="hold")
    await send(team, pairs())
    await asyncio.sleep(1)
    before = [job.table.draws.heap_bytes for job in team.replicas()]
    await send(team, pairs())
    await asyncio.sleep(1)
    assert [job.table.draws.heap_bytes for job in team.replicas()] == before
    receipt = await team.save(
        [*rollouts_of(team, pairs(), "other"), ReportedRollout("job", 0, 1, 0.5, uri="x")]
    )
    assert receipt.conflicting == [40]
    assert await listed(team) == expected("job", pairs())


@scenario
async def test_a_worker_that_loops_with_new_uris_takes_bounded_memory(world):
    team = await Team(world).submit(close="hold")
    await send(team, pairs(), attempt=1)
    await send(team, pairs(), "rival", worker="other", attempt=2)
    for number in range(60):
        await send(team, pairs(), f"{number:0200}", attempt=3, seconds=1)
    held = [job.table.draws.heap_bytes for job in team.replicas()]
    assert max(held) < 3 * MIN_WASTE_BYTES
    await send(team, pairs([0]), "first")
    assert await listed(team) == expected("job", pairs()) | expected("job", pairs([0]), "first")


@scenario
async def test_a_redo_drops_the_void_uris_and_keeps_the_outranked_ones(world):
    team = await Team(world).submit(close="hold")
    await send(team, pairs([0]), "bad", worker="bad")
    await send(team, pairs([1]))
    await send(team, pairs([1]), "rival", worker="other", attempt=1)
    await team.call("redo", [], ["bad"])
    assert await listed(team) == expected("job", pairs([1]))
    kept = team.replicas()[0].table.draws.take(np.arange(40))
    both = [*expected("job", pairs([1])).values(), *expected("job", pairs([1]), "rival").values()]
    assert sorted(texts_of(kept, np.arange(len(kept.array)), "uri")) == sorted(both)


@scenario
async def test_the_memory_of_void_uris_is_freed(world):
    team = await Team(world).submit(close="hold")
    for generation in range(40):
        await send(team, pairs(), f"{generation:0200}", generation=generation)
        await team.call("redo", list(range(9)), [])
    assert max(job.table.draws.heap_bytes for job in team.replicas()) < 2 * MIN_WASTE_BYTES
    assert await listed(team) == expected("job", pairs([9]), f"{0:0200}")


def test_a_from_job_with_more_rollouts_has_the_counted_and_the_late_uris(slice_bytes):
    async def story(world):
        old = await Team(world, "old").submit()
        await send(old, pairs()[:30])
        await old.call("cancel")
        assert await send(old, pairs()[20:]) == ["closed"] * 10
        assert await late_rows(old) == 10
        new = await Team(world).submit(from_job="old", rollouts_per_shard=5, shards=11)
        assert await listed(new) == expected("old", pairs())
        restart(world, "n1")
        await new.call("cancel")
        assert await listed(new) == expected("old", pairs())

    run(story)


@scenario
async def test_a_closed_job_keeps_a_rollout_that_differs_only_in_its_uri_and_no_resend(world):
    old = await Team(world, "old").submit()
    await send(old, pairs()[:30])
    await old.call("cancel")
    await send(old, pairs()[30:])
    team = await Team(world).submit(from_job="old")  # its late uris are in sources, as earlier formats' are
    await team.result()
    resent = [replace(one, job="job") for one in rollouts_of(old, pairs())]
    assert not (await team.save(resent)).refused
    assert await late_rows(team) == 0
    assert await send(team, [(0, 1), (9, 1)], "other") == []
    assert await late_rows(team) == 2


@scenario
async def test_a_results_digest_covers_its_uris(world):
    team = await Team(world).submit()
    await send(team, pairs())
    await team.result()
    stored = await team.ask(lambda reducer: reducer.jobs.stored(reducer.state.closed(key_of("job"))))
    assert stored.digest() == (await team.call("find")).digest
    other = replace(stored.draws, text=stored.draws.text.replace(b"s3", b"gs", 1))
    assert replace(stored, draws=other).digest() != stored.digest()
