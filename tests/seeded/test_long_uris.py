"""A job with a task whose `uri`s outgrow its replicas' memory."""

import asyncio

import pytest

from clippool.model.draws import Stage
from tests.seeded.schedule import run_schedule
from tests.seeded.tasks import rows
from tests.seeded.tasks.history import History
from tests.worker.parts import virtual

pytestmark = pytest.mark.slow


def lengthen_uris(monkeypatch, uri_chars):
    def check_as_if_short(story, row, others):
        uri = row.uri.rstrip("x") or f"{story.id}/{row.rollout}/{row.draw}"
        check_score(story, row._replace(uri=uri), others)

    linked, check_score = virtual.Linked, rows._check_score
    monkeypatch.setattr(virtual, "Linked", lambda id, uri: linked(id, uri.ljust(uri_chars, "x")))
    monkeypatch.setattr(rows, "_check_score", check_as_if_short)


@pytest.mark.parametrize("is_uneven", [False, True])
@pytest.mark.parametrize("uri_chars", [20, 2000])
def test_a_workers_scores_are_saved_without_the_uris_that_can_never_fit(monkeypatch, uri_chars, is_uneven):
    """Every promise holds, even if one replica has taken rows with the `uri`s that the others refused."""

    class WithLittleMemory(History):
        async def unfold(self):
            await self.begin(2, 0.2)
            for process in list(self._world.processes.values())[is_uneven:]:
                process.reducer.state.most_cells, process.reducer.state.oldest_job_share = 500, 0
            await asyncio.sleep(45)
            assert self.story.closed and len(self.verdicts(Stage.SCORED)) >= 64

        def expect(self, found):
            sizes = {len(row.uri) for row in found if row.stage == Stage.SCORED}
            assert sizes == ({20} if uri_chars == 20 else {0, uri_chars})

    lengthen_uris(monkeypatch, uri_chars)
    assert run_schedule(1, kind=WithLittleMemory)["results checked"]


@pytest.mark.parametrize("unheard", [["Claim"], ["Claim", "Write"]])
def test_a_new_leader_takes_over_scores_whose_uris_only_one_replica_had_room_for(monkeypatch, unheard):
    class WithOneRoomyReplica(History):
        async def unfold(self):
            await self.begin(2, 0.5)
            for name in "n1/0", "n2/0":
                state = self._world.processes[name].reducer.state
                state.most_cells, state.oldest_job_share = 1, 0
            with (
                self.dropping("Fingerprints"),
                self.dropping("Write", by="n0"),
                self.dropping(*unheard, to="n2"),
            ):
                await self.until(lambda: len(self.only_on_n0(Stage.SCORED)) >= 4)
                self.lone = self.only_on_n0(Stage.SCORED)
                self.lead("n1")
                await self.more_scores(20)

        def expect(self, found):
            assert {len(row.uri) for row in found if row.stage == Stage.SCORED} == {0, 2000}
            assert {row.stage for row in found if (row.rollout, row.draw) in self.lone} == {Stage.SCORED}

    lengthen_uris(monkeypatch, 2000)
    assert run_schedule(1, kind=WithOneRoomyReplica)["results checked"]


def test_a_job_whose_uris_can_never_fit_does_not_wait_for_an_older_job(monkeypatch):
    closed = []

    class BehindAHeldJob(History):
        async def unfold(self):
            await self.begin(2, 0.2, shards=1, rollouts_per_shard=1, close="hold")
            await asyncio.sleep(2)
            for process in self._world.processes.values():
                process.reducer.state.most_cells, process.reducer.state.oldest_job_share = 500, 0
            bulky = await self._teams.submit({"shards": 8, "rollouts_per_shard": 8}, 0.2)
            await asyncio.sleep(60)
            closed.append(bool(bulky.closed))
            await self._teams.cancel(self.story)
            await self.until(lambda: bulky.closed)

        def expect(self, found):
            pass

    lengthen_uris(monkeypatch, 2000)
    run_schedule(1, kind=BehindAHeldJob)
    assert closed == [True]
