"""Input within the stated limits takes bounded memory."""

import asyncio
import math

import pytest

from clippool.model.provenance import RETRIED, LostDraw, Provenance, extra_bytes, pack_scores
from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.protocol.reports import outranked, values
from clippool.reducer import rollouts
from clippool.server import jobs
from tests.reducer import test_single_rollouts
from tests.reducer.staging import run
from tests.reducer.test_blobs import spy_on
from tests.reducer.test_generations import Team, scenario
from tests.seeded import fakes


def test_a_workers_repeats_with_other_lost_draws_are_not_all_kept(monkeypatch):
    async def repeats(world):
        team = await Team(world).submit()
        await team.report([0], worker="first")
        await team.report([0], worker="other")
        sources = [Provenance("w", lost=(LostDraw(0, "error", age),) * 100) for age in range(50)]
        for source in sources:
            assert await team.report([0], worker=source) == []
        for job in team.replicas():
            kept = list(map(job.table.tables.names.get, job.table.workers().tolist()))
            assert {"first", "other", sources[0]} <= set(kept) and sum(map(extra_bytes, kept)) < 30_000

    monkeypatch.setattr(outranked, "MAX_NEW_BYTES", 20_000, raising=False)
    run(repeats)


@scenario
async def test_lost_draws_of_all_rollouts_are_not_copied_to_each_without_bound(world):
    await Team(world).submit(rollouts_per_shard=500)
    source = Provenance("w", lost=(LostDraw(-1, "error"),) * 500, scores=pack_scores([1] * 500))
    row = packed().pack(key_of("job"), 0, 0, 0, 0, 0, 1, math.inf, 500)
    await world.call(lambda one: one.ingest.save(source, row, ()), "n0/0")
    (rollout,) = (await world.call(lambda one: one.rollouts.page("job", 0, 1), "n0/0")).rollouts
    assert [one.cause for one in rollout.lost] == ["error"] * 39 + [RETRIED.cause]


def test_reads_of_a_job_with_very_many_rollouts_take_turns():
    assert [jobs._is_large(Spec(2000, 60, rollouts_per_shard=each)) for each in (20, 1000)] == [False, True]


@pytest.mark.slow
def test_pages_of_rollouts_and_the_answers_behind_them_are_bounded_in_bytes(monkeypatch):
    async def scenario(world):
        team = await test_single_rollouts.Team(world).submit(close="hold")
        for shard in range(10):
            await team.send(test_single_rollouts.pairs([shard]), lost=(LostDraw(0, "error", shard),) * 50)
        await asyncio.sleep(1)
        frames = spy_on(monkeypatch, fakes.Network, "send")
        assert len((await team.ask(lambda one: one.rollouts.listing("job"))).lost) == 40
        assert max(map(len, frames)) < 4 * values.SLICE_BYTES
        for _ in "open", "closed":
            assert 0 < len((await team.ask(lambda one: one.rollouts.page("job"))).rollouts) <= 4
            assert list(await team.rollouts()) == test_single_rollouts.pairs()
            await team.call("cancel")

    monkeypatch.setattr(values, "SLICE_BYTES", 4000)
    monkeypatch.setattr(rollouts, "MAX_PAGE_DRAWS", 200, raising=False)
    run(scenario)
