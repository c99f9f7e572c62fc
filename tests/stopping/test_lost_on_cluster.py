"""Preempted and crashed draws from a team's own scheduler, on real nodes."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.lost_draws import Job, World
from clippool.analysis.audit import verify
from tests.pooling.worlds import holds

WORLD = World(shards=400, tasks="alike", crashes=0.01)
SPEC = {"shards": 400, "deadline_s": 600, "value_range": (0, 1), "rollouts_per_shard": 20, "min_coverage": 1}


def reported(client, name, run, **spec):
    job = client.submit(name, seed=1, own_scores=True, **SPEC | spec)
    with client.reporter() as reporter:
        for shard, lost in enumerate(run.lost):
            reporter.report_scores(
                name, shard, run.scores[shard], lost=lost, seconds=run.seconds[shard].tolist()
            )
    return job


def test_a_peek_a_result_a_comparison_and_a_goal_all_allow_for_lost_draws(cluster, client, name):
    rng = np.random.default_rng(0)
    hit, sound = Job.run(WORLD, rng), Job.run(replace(WORLD, lost=1e-9, crashes=0), rng)
    job, expected = reported(client, name, hit, close="hold"), hit.pool(own_scores=True)
    assert job.peek().provisional_interval == pytest.approx(expected.interval)
    job.close()
    result = job.result(60)
    assert (result.interval, result.redrawn) == (pytest.approx(expected.interval), expected.redrawn)
    assert holds(result.interval, WORLD.truth) and not holds(result.interval, result.plain_mean)
    assert verify(job.status(), job.reports()).matches
    assert "Reruns stand in" in job.explain(min(result.flags["redrawn"])).text

    goal = reported(client, f"{name}-2", sound, stop={"baseline": name})
    assert goal.result(60).stop.outcome == "unmet" and verify(goal.status(), goal.reports()).matches
    assert holds((found := client.compare(name, goal.id)).interval, 0) and "redrawn" in found.widened
