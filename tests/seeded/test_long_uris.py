"""A job with a task whose `uri`s outgrow its replicas' memory."""

import asyncio
from contextlib import suppress

import pytest

from clippool.model.draws import Stage
from tests.seeded.schedule import run_schedule
from tests.seeded.tasks.history import History
from tests.worker.parts import virtual

pytestmark = pytest.mark.slow


class Counted(Exception):
    """Ends the schedule, whose oracle would want every `uri`."""


@pytest.mark.parametrize("uri_chars", [20, 2000])
def test_a_workers_scores_are_saved_without_the_uris_that_can_never_fit(monkeypatch, uri_chars):
    class WithLittleMemory(History):
        async def unfold(self):
            await self.begin(2, 0.2)
            for process in self._world.processes.values():
                process.reducer.state.most_cells, process.reducer.state.oldest_job_share = 500, 0
            await asyncio.sleep(45)
            saved.extend(self.verdicts(Stage.SCORED) if self.story.closed else ())
            raise Counted

    saved, linked = [], virtual.Linked
    monkeypatch.setattr(virtual, "Linked", lambda id, uri: linked(id, uri.ljust(uri_chars, "x")))
    with suppress(Counted):
        run_schedule(1, kind=WithLittleMemory)
    assert len(saved) >= 64
