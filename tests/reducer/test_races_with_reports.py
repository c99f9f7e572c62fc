"""Reports that come at an awkward moment."""

import math

from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.reports import outranked
from clippool.reducer.thinning import Thinning
from clippool.server import rollout_reads
from tests.reducer.staging import run
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team


@scenario
async def test_a_whole_report_during_the_read_makes_no_saved_rollout_wanted(world):
    team = await Team(world).submit()
    await team.send([(0, 0)])

    async def wanted(reducer):
        async def after_a_report(*arguments, listing=reducer.rollouts.listing):
            await reducer.ingest.save("w", packed().pack(key_of("job"), 0, 0, 0, 0, 0, 1, math.inf, 4), ())
            return await listing(*arguments)

        reducer.rollouts.listing = after_a_report
        return await rollout_reads._wanted(reducer, reducer.reading, "job")

    assert 0 not in (await team.ask(wanted)).rollouts


def test_a_table_may_get_its_first_rollouts_while_it_is_thinned(monkeypatch):
    async def thinning(world):
        team = await Team(world).submit()
        for number in range(30):
            await team.report([0], worker=f"w{number}")
        table = team.replicas()[0].table
        next(steps := table.thin(0, table.bars(0, [table.copy(table.tables.names)])))
        for worker in "ab":
            await team.send([(9, 3)], worker=worker)
        assert table.has_heard_from({"b"})
        assert list(steps)[-1][1] and table.has_heard_from({"b"})

    monkeypatch.setattr(Thinning, "tick", lambda _: None)
    monkeypatch.setattr(outranked, "MIN_ROOM", 1)
    monkeypatch.setattr(outranked, "THINNED_BYTES", 1000)
    run(thinning)
