"""Open bugs in the rule that each rollout's first draw counts, or is shown as lost."""

import math

from clippool.reducer import ingest
from tests.known_issues.test_workers import known
from tests.reducer.staging import run, submit
from tests.reducer.test_provenance import drawn, send
from tests.scheduler.agents import AgentFleet


@known("a node of 0.9 cannot store a lost draw")
def test_a_report_with_a_lost_draw_is_saved_during_an_upgrade(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=2)
        refused.extend(await send(world, drawn("w", 0), 0))

    refused = []
    monkeypatch.setattr(ingest, "PROVENANCE_FORMAT", math.inf)
    run(scenario)
    assert not refused


@known("a generator must replay from its start, and is given up with the scores that it has")
def test_a_generators_shard_counts_though_one_rollout_always_gets_the_declared_score():
    fleet = AgentFleet([1] * 3, "generator", lambda _, given, at: (1.0, 9 if given.shard == at == 2 else 1))
    job = fleet.submit(shards=3, rollouts_per_shard=4, rollout_timeout_s=5, score_on_timeout=0)
    assert fleet.run(until=100) and 2 in job.reports
