"""A live Inspect run saves each rollout, and knows which draws a kill lost."""

import os
import subprocess
import sys

import pytest
from inspect_ai.log import read_eval_log

import clippool
from clippool.node.local import LocalCluster
from tests.commands import as_json
from tests.formats.test_inspect import assert_same_numbers
from tests.harnesses.agent import MODEL, noted, run, task
from tests.migration.releases import prefix_of
from tests.worker.crew import REPOSITORY, wait_for

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("kind", ["mean", "uneven"])
def test_a_killed_run_repeats_only_its_running_rollouts_and_says_so(client, name, start, tmp_path, kind):
    process = start("tests.harnesses.agent", kind, name, STALLS_AT="24")
    wait_for(lambda: len(noted("started")) == 27 and len(client.job(name).rollouts()) == 24)
    process.kill()
    process.wait()

    job = run(task(kind), name, client=client, log_dir=str(tmp_path / "another machine"))
    result, started = job.result(60), noted("started")
    assert len(started) == 35 and set(started[:27]) & set(started[27:]) == set(started[24:27])
    assert (result.redrawn, result.rollouts) == ({"retried": 3}, 32)
    assert result.estimate == pytest.approx(0.5)
    if kind == "mean":
        redrawn = [one for one in job.rollouts() if one.lost]
        assert {(one.shard + 1, one.rollout + 1) for one in redrawn} == set(started[24:27])
        stamps = [sample.metadata["clippool"] for sample in read_eval_log(redrawn[0].uri).samples]
        for one in redrawn:
            assert {"job": name, "shard": one.shard, "rollout": one.rollout, "attempt": 1} in stamps
        assert all(one.seconds > 0 and one.uri for one in job.rollouts())


def test_a_killed_run_of_uneven_clusters_has_the_coverage_of_what_ran(client, name, start):
    process = start("tests.harnesses.agent", "uneven", name, STALLS_AT="8")
    job = client.job(name)
    wait_for(lambda: len(noted("started")) == 11 and len(job.rollouts()) == 8)
    process.kill()
    job.cancel()
    shares = [1 / (12 if id % 3 else 8) for id, _ in noted("started")[:8]]  # they may start in any order
    assert job.status().result.rollout_coverage == pytest.approx(sum(shares) / 3)
    more = run(task("uneven"), f"{name}-rest", client=client, spec={"from_job": name}).result(60)
    assert (more.rollouts, more.redrawn, more.rollout_coverage) == (32, {"retried": 3}, 1)


def test_a_reduced_sample_that_was_begun_is_a_lost_draw(client, name, start):
    process = start("tests.harnesses.agent", "max", name, STALLS_AT="2")
    wait_for(lambda: len(noted("started")) == 5)
    process.kill()
    result = run(task("max"), name, client=client).result(60)
    assert (result.redrawn, result.estimate) == ({"retried": 5}, 7 / 8)


def test_a_redone_shard_starts_afresh(client, name):
    job = run(task(), name, client=client, epochs=1, spec={"close": "hold"})
    job.redo([2])
    run(task(), name, client=client, epochs=1, spec={"close": "hold"}).close()
    assert (job.result(60).redrawn, noted("started")[8:]) == ({}, [(3, 1)])


@pytest.mark.parametrize("kind", ["mean", "even"])
def test_more_epochs_run_only_the_new_ones(client, name, tmp_path, kind):
    ids = {"sample_id": [1, 2, 5, 6]}
    run(task(kind), name, client=client, epochs=8, **ids).wait(60)
    job = run(task(kind), f"{name}-16", client=client, epochs=16, spec={"from_job": name}, **ids)
    assert sorted(noted("started")) == [(id, epoch) for id in (1, 2, 5, 6) for epoch in range(1, 17)]
    assert (job.result(60).rollouts, job.result().redrawn) == (64, {})
    assert job.result().spent == {"tokens": 640, "dollars": 0.64}
    assert_same_numbers(job, as_json("pool", tmp_path / "logs")[0])


def test_lists_make_a_labelled_job_for_each_pair_and_resume_only_the_open_ones(client, name, monkeypatch):
    def sweep():
        return run([task(), task("even")], name, client=client, model=[MODEL, "mockllm/new"], epochs=1)

    monkeypatch.setenv("RAISES_AT", "16")
    assert sweep()[1].status().status == "running"
    jobs = sweep()
    assert [job.result(60).estimate for job in jobs] == [7 / 8] * 4 and len(noted("started")) <= 32 + 3
    assert jobs[3].id == f"{name}.even.mockllm-new"
    assert jobs[3].status().spec.labels == {"sweep": name, "task": "even", "model": "mockllm/new"}
    with pytest.raises(clippool.Conflict, match="exist_ok"):
        sweep()
    with pytest.raises(clippool.Invalid, match="own name"):
        run([task(), task()], name, client=client)


def test_the_open_jobs_of_an_earlier_release_resume_before_and_after_the_upgrade(tmp_path):
    def resume(cluster, job):
        with clippool.Client(cluster.urls, cluster.token) as client:
            before, missing = len(noted("started")), len(client.job(job).status().progress.missing)
            result = run(task(), job, client=client).result(60)
        assert 0 < missing < 8 and len(noted("started")) - before == 4 * missing
        assert (result.estimate, result.rollouts) == (0.5, 32)

    code = """if True:
        from tests.harnesses.agent import *
        for job in "before", "after":
            os.environ["RAISES_AT"] = str(len(noted("started")) + 30)
            run(task(), job, max_samples=1)"""
    with LocalCluster(tmp_path / "c", reducers=1, prefix=lambda _: prefix_of("0.9.0")) as old:
        subprocess.run(
            [*prefix_of("0.9.0"), sys.executable, "-c", code],
            env=os.environ | old.env(),
            cwd=REPOSITORY,
            check=True,
        )
        resume(old, "before")
    with LocalCluster(tmp_path / "c", reducers=1) as upgraded:
        resume(upgraded, "after")
