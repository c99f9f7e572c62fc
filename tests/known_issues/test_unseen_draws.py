"""Open bugs in the rule that each rollout's first draw counts, or is shown as lost."""

import math

from clippool.reducer import ingest
from tests.known_issues.test_workers import known
from tests.reducer.staging import run, submit
from tests.reducer.test_provenance import drawn, send


@known("a node of 0.9 cannot store a lost draw")
def test_a_report_with_a_lost_draw_is_saved_during_an_upgrade(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=2)
        refused.extend(await send(world, drawn("w", 0), 0))

    refused = []
    monkeypatch.setattr(ingest, "PROVENANCE_FORMAT", math.inf)
    run(scenario)
    assert not refused
