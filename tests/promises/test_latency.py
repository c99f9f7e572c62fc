"""Jobs of single rollouts that end together have their results within 3 s, if each reducer has a core.

It counts the reducers' processor time, so that a small or busy machine can pass too.
"""

import numpy as np
import pytest

import clippool
from clippool.node.local import LocalCluster
from clippool.simulate.meter import Meter

JOBS, SHARDS, ROLLOUTS = 50, 2000, 20  # for each of three reducers, as many as 200 jobs are for twelve


def report(reporter, job, shards, rng):
    shard, rollout = np.repeat(shards, ROLLOUTS), np.tile(np.arange(ROLLOUTS), len(shards))
    uris = [f"s3://transcripts/{job}/{number}.json" for number in (shard * ROLLOUTS + rollout).tolist()]
    lost = [[("preempted", 30.0)] * is_lost for is_lost in (rng.random(len(shard)) < 0.02).tolist()]
    scores, seconds = rng.random(len(shard)).round(), rng.lognormal(4, 0.7, len(shard))
    reporter.report_rollouts(job, shard, rollout, scores, uris=uris, seconds=seconds, lost=lost)


@pytest.mark.integration
def test_jobs_of_40_000_single_rollouts_have_their_results_within_3_s(tmp_path):
    rng = np.random.default_rng(0)
    spec = {"shards": SHARDS, "rollouts_per_shard": ROLLOUTS, "value_range": (0, 1), "deadline_s": 3600}
    with (
        LocalCluster(tmp_path, reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
        client.reporter(spool=False) as reporter,
    ):
        jobs = [client.submit(f"job-{number}", **spec) for number in range(JOBS)]
        for job in jobs:
            report(reporter, job.id, range(1, SHARDS), rng)
            reporter.flush()
        meter = Meter(cluster)
        for job in jobs:
            report(reporter, job.id, [0], rng)
        assert all(job.result(timeout=300).coverage == 1 for job in jobs)
        meter.sample()
        assert 0 < max(map(sum, meter.cpu_s_by_reducer().values())) < 3
