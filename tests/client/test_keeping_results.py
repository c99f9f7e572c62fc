"""No result that a team paid for is turned away or held up, as a user of the SDK sees it on real nodes."""

import os
import subprocess
import sys
import time

import numpy as np
import pytest

import clippool
from clippool.node.local import LocalCluster

pytestmark = pytest.mark.integration


def test_a_job_with_no_quorum_does_not_starve_a_reporters_other_jobs(tmp_path):
    with (
        LocalCluster(tmp_path, nodes=5, reducers=1, ledger_members=3) as cluster,
        clippool.Client(cluster.urls[:3], cluster.token) as client,
    ):
        ids = [client.submit(f"job-{at}", shards=200, deadline_s=600).id for at in range(40)]
        cluster.kill(*cluster.names[3:])
        reporter = client.reporter()
        for shard in range(200):
            for job in ids:
                reporter.report(job, shard, 0.5, 10, 20)
            time.sleep(0.002)
        with pytest.raises(clippool.Undelivered) as caught:
            reporter.flush(15)
        stuck = {one.job for one in caught.value.unsent}
        assert 0 < len(stuck) < len(ids) and not caught.value.refused
        assert reporter.saved == 200 * (len(ids) - len(stuck))
        assert all(client.job(job).result(60).coverage == 1 for job in set(ids) - stuck)
        cluster.start(*cluster.names[3:])
        reporter.close(120)
        assert all(client.job(job).result(60).coverage == 1 for job in stuck)


def test_a_worker_may_start_before_submit_returns(client, name):
    with client.reporter() as reporter:
        reporter.report_many(name, range(2), 0.5, 10, 20)
        time.sleep(1)
        job = client.submit(name, shards=2, deadline_s=600)
    assert job.result(60).coverage == 1


def test_the_spool_keeps_late_and_misdirected_reports_to_be_sent_again(cluster, client, name, tmp_path):
    def resend(*options):
        command = [sys.executable, "-m", "clippool", "resend", tmp_path, *options]
        done = subprocess.run(command, env=os.environ | cluster.env(), capture_output=True, text=True)
        return done.returncode, done.stdout + done.stderr

    client.submit(name, shards=3, deadline_s=600).cancel()
    with (
        pytest.raises(clippool.Undelivered, match="unknown_job"),
        clippool.Client(cluster.urls, cluster.token, timeout=6) as hasty,
        hasty.reporter("w7", spool=tmp_path) as reporter,
    ):
        reporter.report_many(name, range(3), 0.25, 10, 20)
        reporter.report_many(f"{name}-unborn", range(2), 0.75, 10, 20)
    assert len(list(tmp_path.iterdir())) == 2

    unborn = client.submit(f"{name}-unborn", shards=2, deadline_s=600)
    code, output = resend()
    assert (code, "Saved 2 reports" in output, "--to NEW" in output) == (1, True, True)
    assert unborn.result(60).estimate == 0.75
    again = client.submit(f"{name}-2", shards=3, deadline_s=600)
    assert resend("--job", name, "--to", again.id) == (0, "Saved 3 reports.\n")
    assert again.result(60).estimate == 0.25
    assert {one.worker for one in again.reports()} == {"w7"}
    assert not list(tmp_path.iterdir())


def test_a_job_that_only_waits_for_close_says_so(client, name):
    job = client.submit(name, shards=100, deadline_s=600)
    with client.reporter() as reporter:
        reporter.report_many(name, range(99), 0.5, 10, 20)
    with pytest.raises(clippool.StillRunning, match=r"waits for .*`close`"):
        job.result(timeout=4)
    job.close(expect=99)
    assert job.result(60).closed_by == "map_ended"


@pytest.mark.parametrize("expect", [np.int64(99), range(99), np.arange(99), {*range(99)}, [[0, 98]]])
def test_close_takes_a_count_or_any_iterable_of_ids(client, name, expect):
    job = client.submit(name, shards=100, deadline_s=600)
    with client.reporter() as reporter:
        reporter.report_many(name, range(99), 0.5, 10, 20)
    job.close(expect=expect)
    assert list(job.result(60).missing) == [99]


def test_a_rollout_with_no_score_does_not_cost_its_shard(client, name):
    job = client.submit(name, shards=3, deadline_s=600, min_coverage=0.5, close="manual")
    with client.reporter() as reporter:
        reporter.report_scores(name, 0, [1, 0, None, 1])
        reporter.report_scores(name, 1, [1, 0, 0, 0])
        reporter.report_scores(name, 2, [None] * 4)
    job.close(expect=2)
    result = job.result(60)
    assert [(one.shard, one.error) for one in result.failures] == [(2, "no rollout gave a score")]
    table = job.reports().to_pandas()
    assert table[["shard", "n", "unscored"]].to_numpy().tolist() == [[0, 3, 1], [1, 4, 0]]


def test_groups_are_any_iterables_of_ids_however_they_interleave(client, name):
    suite = np.random.default_rng(0).integers(0, 4, 100_000)
    ids = [np.flatnonzero(suite == number) for number in range(4)]
    groups = {"a": ids[0], "b": set(ids[1].tolist()), "c": iter(ids[2]), "d": clippool.ShardSet.of(ids[3])}
    job = client.submit(name, shards=100_000, deadline_s=600, groups=groups)
    assert (job.status().spec.group_index() == suite).all()
    job.cancel()
    groups = {"even": range(0, 10, 2), "odd": [[1, 9, 2]]}
    spec = client.submit(f"{name}-2", shards=10, deadline_s=600, groups=groups).status().spec
    assert spec.groups == {"even": [[0, 8, 2]], "odd": [[1, 9, 2]]}


@pytest.mark.parametrize(
    "fields",
    [
        {"groups": {"a": [True, False]}},
        {"groups": {"a": np.ones(2, bool)}},
        {"groups": {"a": "0-1"}},
        {"groups": {"a": [0.5]}},
        {"groups": {"a": 2}},
        {"without_workers": "w1"},
    ],
)
def test_a_mask_or_a_text_is_not_taken_for_a_list(client, name, fields):
    with pytest.raises(clippool.Invalid, match=r"groups\.a|without_workers"):
        client.submit(name, shards=2, deadline_s=600, **fields)


def test_from_job_leaves_out_a_broken_workers_reports_and_passes_no_such_list_on(client, name):
    job = client.submit(name, shards=10, deadline_s=600, labels={"model": "a"})
    for worker, shards in [("good", range(5)), ("broken", range(5, 8))]:
        with client.reporter(worker) as reporter:
            reporter.report_many(name, shards, 0.5, 10, 20)
    job.cancel()
    second = client.submit(f"{name}-2", from_job=name, without_workers={"broken"}, without_shards=iter([0]))
    assert list(second.status().progress.counted) == [1, 2, 3, 4]
    with client.reporter("good") as reporter:
        reporter.report(second.id, 0, 0.5, 10, 20)
    second.cancel()
    third = client.submit(f"{name}-3", from_job=second.id).status()
    assert (list(third.progress.counted), third.spec.labels) == ([0, 1, 2, 3, 4], {"model": "a"})
