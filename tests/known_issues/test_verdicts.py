"""Open bugs of the estimator."""

import numpy as np
import pytest

from clippool import Client
from clippool.node.local import LocalCluster
from tests.pooling.test_replaced_workers import overtaken, wave
from tests.stopping.test_stop_on_cluster import NEW, SHARDS, baseline, submit


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@known("a team's own scheduler cannot say whose draw was lost, so a cut worker's stay in the correction")
def test_cutting_a_broken_worker_of_mixed_shards_that_a_wave_took_leaves_no_bias():
    result, truth = wave(0, killed=3, by_shard=False, broken="old0")
    assert result.estimate == pytest.approx(truth, abs=0.02)


@known("a dozen rollouts beside other workers' are too few to convict a worker")
def test_a_short_job_that_a_broken_worker_mostly_ran_has_a_true_estimate():
    result, truth = overtaken(0, shards=30)
    assert result.estimate == pytest.approx(truth, abs=0.1)


@pytest.mark.integration
@known("a goal reads its baseline with the record's doubts, and not with bans")
def test_a_goal_takes_no_verdict_from_a_baseline_that_a_banned_worker_ran(tmp_path):
    with (
        LocalCluster(tmp_path, reducers=1) as cluster,
        Client(cluster.urls[:1], cluster.token) as client,
    ):
        goal = baseline(client, "x")
        client.ban("w")
        job, _ = submit(client, "new", stop=goal)
        with client.reporter(worker="sound") as reporter:
            reporter.report_many(job.id, np.arange(SHARDS), NEW, None, 20)
        assert job.result(60).stop.outcome == "unmet"
