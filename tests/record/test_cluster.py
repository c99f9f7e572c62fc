"""The record on real nodes, with jobs that use only a `Reporter`."""

import asyncio
from contextlib import ExitStack
from itertools import product

import numpy as np
import pytest

import clippool
from benchmarks.shared_shards import Fleet, SharedJob
from clippool.analysis.audit import verify
from clippool.ledger.etcd import EtcdStore
from clippool.ledger.record import read_record
from clippool.node.local import LocalCluster
from tests import commands
from tests.plain_http import new_id
from tests.pooling.worlds import holds
from tests.promises.test_teams import make_token
from tests.record.fleets import Lab, compared
from tests.worker.crew import TIMEOUT_S, wait_for

pytestmark = pytest.mark.integration

SHARDS, FAULTY = 300, {f"w{one}" for one in range(60)}
SPEC = {"shards": SHARDS, "deadline_s": 600, "rollouts_per_shard": 20, "value_range": (0, 1), "seed": 1}


def faulty_lab():
    """Each worker has one shard of a job, so no one job shows the fault."""
    lab = Lab(0, SHARDS, SHARDS, shape=(14, 6))
    lab.keeps[: len(FAULTY)] = 0.72
    return lab


def report(client, jobs, runs, shards=range(SHARDS)):
    with ExitStack() as stack:
        reporters = [stack.enter_context(client.reporter(f"w{one}", spool=False)) for one in range(SHARDS)]
        for (job, run), shard in product(zip(jobs, runs, strict=True), shards):
            reporters[run.worker[shard]].report(job.id, shard, run.x[shard], None, 20)


def finish(client, runs, sender=None):
    jobs = [client.submit(new_id(), **SPEC) for _ in runs]
    report(sender or client, jobs, runs)
    for job in jobs:
        job.result(TIMEOUT_S)
    return jobs


def listed(client, team=None):
    return {one.name for one in client.workers().workers if one.standing == "doubted" and one.team == team}


def doubted_in_a_new_job(client, lab, sender=None):
    return set(finish(client, [lab.job()], sender)[0].result().doubted_workers)


def saved_record(cluster):
    async def read():
        return await read_record(EtcdStore(cluster.config.nodes, cluster.config.tls()), "")

    return asyncio.run(read())


def team_of(cluster):
    return (name := new_id()), clippool.Client(cluster.urls, make_token(cluster, name))


def test_other_jobs_mend_a_comparison_and_a_goal(cluster):
    (team, client), lab = team_of(cluster), faulty_lab()
    rates, sound = lab.tasks(), np.ones(SHARDS)
    before, after = lab.job(rates, sound), lab.job(rates)
    assert not holds(compared(before, after, ()).interval, 0)
    with client:
        baseline, early = finish(client, [before, after])
        finish(client, [lab.job() for _ in range(30)])
        wait_for(lambda: listed(client, team) >= FAULTY)
        (job,) = finish(client, [after])
        result = job.result()
        assert set(result.doubted_workers) >= FAULTY and not early.result().doubted_workers
        assert (result.estimate, result.clip_bound) == (early.result().estimate, early.result().clip_bound)
        assert verify(job.status(), job.reports()).matches
        assert all(holds(client.compare(baseline.id, one.id).interval, 0) for one in (job, early))

        goal = client.submit(new_id(), **SPEC, stop={"baseline": early.id, "margin": 0.15})
        for shards in goal.wanted():
            assert shards.avoid >= FAULTY
            report(client, [goal], [before], shards)
        stopped = goal.result(TIMEOUT_S)
        assert stopped.closed_by == "stopped" and stopped.doubted_workers and holds(stopped.stop.interval, 0)
        assert set(goal.status().spec.stop.baseline_doubted) >= FAULTY
        assert commands.run("verify", goal.id, env=cluster.env())[0] == 0
    assert "doubted" in commands.run("workers", env=cluster.env())[1]


def test_a_team_casts_no_doubt_on_the_namesakes_of_its_workers(cluster, client):
    (red, reds), (blue, blues), lab = team_of(cluster), team_of(cluster), faulty_lab()
    with reds, blues:
        finish(client, [lab.job() for _ in range(30)], reds)  # any team may report to these
        wait_for(lambda: listed(client, red) >= FAULTY)
        assert doubted_in_a_new_job(reds, lab) >= FAULTY <= doubted_in_a_new_job(client, lab, reds)
        assert not doubted_in_a_new_job(blues, lab) and not listed(client, blue) and not listed(blues, red)
        for sender in blues, client:  # other tests use the first few names
            assert "w59" not in doubted_in_a_new_job(client, lab, sender)


def test_a_from_job_keeps_the_doubts_about_the_reports_that_it_takes_over(cluster, client):
    (red, reds), (blue, blues), lab = team_of(cluster), team_of(cluster), faulty_lab()
    with reds, blues:
        (early,) = finish(reds, [lab.job()])
        finish(reds, [lab.job() for _ in range(30)])
        wait_for(lambda: listed(client, red) >= FAULTY)
        early.share(blue)
        heir = blues.submit(new_id(), from_job=early.id)
        result = heir.result(TIMEOUT_S)
        assert set(result.doubted_workers) >= FAULTY and verify(heir.status(), heir.reports()).matches

        # Its owner doubts nobody, as after a restore or once the workers are mended.
        held = blues.submit(new_id(), from_job=heir.id, close="hold")
        assert held.peek().provisional_interval == pytest.approx(result.interval)
        held.close()
        assert held.result(TIMEOUT_S).interval == result.interval
        rest = blues.submit(
            new_id(), from_job=heir.id, without_workers=result.doubted_workers, min_coverage=0.5
        )
        report(blues, [rest], [lab.job()], rest.status().progress.missing)
        assert not rest.result(TIMEOUT_S).doubted_workers


def test_the_record_outlasts_restarts_and_each_nodes_loss_until_a_worker_is_cleared(tmp_path):
    lab = faulty_lab()
    with (
        LocalCluster(tmp_path, reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        finish(client, runs := [lab.job() for _ in range(30)])
        wait_for(lambda: {one.name for one in saved_record(cluster).doubted()} >= FAULTY)
        # With fewer jobs in the record, a lucky score can end a doubt. A job may also miss the record.
        for run in runs:
            if saved_record(cluster).rows["jobs"].max(initial=0) < len(runs):
                finish(client, [run])
        wait_for(lambda: saved_record(cluster).rows["jobs"].max(initial=0) >= len(runs))
        wait_for(lambda: {one.name for one in saved_record(cluster).doubted()} >= FAULTY)
        cluster.kill(*cluster.names)
        cluster.start(*cluster.names)
        for name, worker in zip(cluster.names, ["w0", "w1", "w2"], strict=True):
            cluster.wait_healthy()
            cluster.kill(name)
            assert doubted_in_a_new_job(client, lab) >= FAULTY - {"w0", "w1"}
            # Only a keeper that has the whole record can clear one and still doubt the rest.
            client.clear(worker)
            wait_for(lambda worker=worker: worker not in listed(client))
            assert listed(client) >= FAULTY - {"w0", "w1", "w2"}
            cluster.start(name)


def test_a_worker_whose_single_rollouts_are_broken_is_cut_in_each_job_and_then_doubted(cluster):
    (team, client), fleet = team_of(cluster), Fleet("random", "zeros", workers=12, broken=1, shards=40)
    with client, ExitStack() as stack:
        reporters = {
            f"w{at}": stack.enter_context(client.reporter(f"w{at}", spool=False)) for at in range(12)
        }
        for rng in map(np.random.default_rng, range(6)):
            run, job = SharedJob.on(fleet, rng), client.submit(new_id(), **SPEC | {"shards": fleet.shards})
            for (shard, rollout), name in np.ndenumerate(run.names):
                reporters[name].report_rollout(job.id, shard, rollout, run.scores[shard, rollout].item())
            result = job.result(TIMEOUT_S)
            assert result.suspect_workers == ["w0"] and result.estimate > result.plain_mean + 0.02
            assert verify(job.status(), job.reports()).matches
        wait_for(lambda: listed(client, team) == {"w0"})
