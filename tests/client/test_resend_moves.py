"""`resend` sends a spool only to its own cluster, and moves all that it has of a job."""

import json
import os
from contextlib import suppress

import pytest

import clippool
from tests.client.fake_node import on_fakes
from tests.client.test_default_spool import KILLED, resend
from tests.client.test_reporter import run_python
from tests.commands import run
from tests.migration.stored import unpack

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("is_whole", [False, True])
def test_every_score_and_failure_of_a_replaced_job_goes_on(cluster, client, name, tmp_path, is_whole):
    old = client.submit(name, shards=3, rollouts_per_shard=2, value_range=(0, 1), deadline_s=600)
    with (
        suppress(clippool.Undelivered),
        clippool.Client("http://127.0.0.1:9", "token", timeout=0.1) as cut_off,
    ):
        reporter = cut_off.reporter("sound", spool=tmp_path)
        for shard, scores in enumerate([[0, 0], [0, 1], [1, 1]]):
            if is_whole:
                reporter.report_scores(name, shard, scores)
            else:
                reporter.report_rollouts(name, shard, [0, 1], scores)
        reporter.fail(name, 2, "why")
    with client.reporter("broken") as reporter:
        reporter.report_rollouts(name, [0, 0, 1, 1, 2, 2], [0, 1] * 3, [0] * 6)
    old.result(60)
    new = client.submit(f"{name}-2", from_job=name, without_workers=["broken"])
    done = run("resend", tmp_path, "--job", name, "--to", new.id, env=cluster.env())
    assert done == (0, f"Saved {3 if is_whole else 6} reports and 1 failure.\n", "")
    result = new.result(60)
    assert (result.plain_mean, result.redrawn, os.listdir(tmp_path)) == (0.5, {"retried": 2}, [])


@pytest.mark.parametrize("is_whole", [False, True])
def test_a_job_token_does_not_bring_back_the_worker_that_was_left_out(
    cluster, client, name, tmp_path, is_whole
):
    old, grant = client.submit(name, shards=2, rollouts_per_shard=1, deadline_s=600), {"box": range(2)}
    with clippool.Client(cluster.urls, old.tokens(grant, ttl_s=600)["box"]) as sandbox:
        (reporter := sandbox.reporter(spool=tmp_path)).report_scores(name, 0, [0])
        reporter.flush()
        old.cancel()
        new = client.submit(f"{name}-2", from_job=name, without_workers=["box"])
        reporter.report_scores(name, 1, [0]) if is_whole else reporter.report_rollout(name, 1, 0, 0)
    env = cluster.env() | {"CLIPPOOL_TOKEN": new.tokens(grant, ttl_s=600)["box"]}
    code, _, error = run("resend", tmp_path, "--job", name, "--to", new.id, env=env)
    assert (code, "(void" in error, list(new.status().progress.counted)) == (1, True, [])


def test_a_late_failure_stays_in_a_named_spool_for_the_next_job(client, name, tmp_path):
    old = client.submit(name, shards=2, deadline_s=600)
    with client.reporter(spool=tmp_path) as reporter:
        reporter.fail(name, 0, "in time")
        reporter.flush()
        old.cancel()
        for shard in 0, 1:
            reporter.fail(name, shard, "late")
        reporter.flush()
        assert [(one.shard, one.error) for one in reporter.late] == [(1, "late")]
        new = client.submit(f"{name}-2", from_job=name)
        assert reporter.resend(to=new.id) == 1
    assert (list(new.status().progress.ever_failed), os.listdir(tmp_path)) == ([0, 1], [])


@pytest.mark.parametrize("first_try", ["unsent", "refused"])
@on_fakes(2)
async def test_a_spool_knows_its_cluster_and_jobs_after_a_resend_that_failed(nodes, spools, first_try):
    own, other = nodes
    own.hold = True
    await run_python(KILLED.replace("secret", "another"), own.url)
    [folder] = spools.iterdir()
    own.hold = False
    own.status, own.refuse = 403 if first_try == "unsent" else 200, dict.fromkeys([0, 1], "unknown_job")
    assert (await resend(own, folder)).returncode == 1
    assert json.loads((await resend(other, "--json")).stdout)["leftovers"][0]["jobs"] == {"j": 2}
    for named in folder, *filter(os.path.isdir, folder.iterdir()):
        done = await resend(other, named)
        assert (done.returncode, own.url in done.stderr, other.shards) == (1, True, [])
    own.status, own.refuse = 200, {}
    assert ((await resend(own, folder)).stdout, os.listdir(spools)) == ("Saved 2 reports.\n", [])


@on_fakes(1)
async def test_a_spool_that_its_group_may_write_to_is_still_listed(nodes, spools):
    nodes[0].hold = True
    await run_python(KILLED, nodes[0].url)
    [folder] = spools.iterdir()
    for mode, count in (0o2770, 1), (0o777, 0):
        folder.chmod(mode)
        assert len(json.loads((await resend(nodes[0], "--json")).stdout)["leftovers"]) == count


@pytest.mark.parametrize("kind", ["killed", "closed", "named"])
def test_what_release_0_12_left_is_sent_whole(cluster, client, tmp_path, kind):
    unpack("spools-0.12.tar.xz", tmp_path)
    job = client.submit(f"left-{kind}", shards=3, rollouts_per_shard=2, deadline_s=600)
    done = run("resend", tmp_path / kind, "--any-cluster", env=cluster.env())
    assert (done, os.listdir(tmp_path / kind)) == ((0, "Saved 3 reports and 1 failure.\n", ""), [])
    progress = job.status().progress
    assert (list(progress.counted), list(progress.ever_failed)) == ([0, 1], [2])
