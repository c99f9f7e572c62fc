"""Open bugs in reading files."""

import pytest

from tests.commands import run
from tests.formats.test_parts import write_lm_eval


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="samples do not show how their task aggregates")
def test_a_median_with_no_results_file_is_not_pooled_as_a_mean(tmp_path):
    [samples] = write_lm_eval(tmp_path, {"quiz": [0, 0, 0, 1]})  # whose median is 0
    code, out, _ = run("pool", "--json", stdin=samples.read_text())
    assert code or '"estimate":0.25' not in out


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing shows that another file of the shard exists"
)
def test_a_job_that_plans_no_rollouts_is_not_final_on_a_part_with_no_epoch_column(cluster, client, name):
    job = client.submit(name, shards=1, deadline_s=600)
    code, _, _ = run("report", "--job", name, stdin="shard,score\n0,0\n", env=cluster.env())
    assert code or job.wait(60).status != "final"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/1609: a report has one worker's name")
def test_a_redo_of_a_worker_reaches_the_shards_that_it_ran_a_part_of(cluster, client, name):
    job = client.submit(name, shards=2, deadline_s=600, close="hold")
    rows = "shard,epoch,worker,score\n0,1,good,1\n0,2,bad,0\n1,1,bad,0\n1,2,bad,0\n"
    run("report", "--job", name, stdin=rows, env=cluster.env())
    assert list(job.make_void(workers=["bad"]).shards) == [0, 1]
