"""Open bugs that a user of the SDK meets."""

import subprocess
import sys
from contextlib import suppress

import pytest

import clippool

pytestmark = pytest.mark.integration

NOWHERE = "http://127.0.0.1:9"


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a failure that never reached a node does not know that it came after a redo")
def test_a_spooled_failure_of_a_redone_shard_ends_the_wait_for_it(client, name, tmp_path):
    (job := client.submit(name, shards=2, deadline_s=600)).redo(shards=[0])
    with suppress(clippool.Undelivered), clippool.Client(NOWHERE, "token", timeout=0.1) as cut_off:
        cut_off.reporter(spool=tmp_path).fail(name, 0, "the rerun failed")
    client.reporter(spool=tmp_path).close()
    assert [one.shard for one in job.status().progress.failures] == [0]


@known("a whole report wins over single rollouts even if its worker has been redone since")
def test_a_redone_workers_old_report_loses_to_anothers_rollouts(client, name):
    job = client.submit(name, shards=2, rollouts_per_shard=2, deadline_s=600)
    with client.reporter("broken") as broken, client.reporter("sound") as sound:
        broken.report_scores(name, 0, [0, 0])
        broken.flush()
        generation = job.redo(workers=["broken"])
        sound.report_rollouts(name, 1, [0, 1], [1, 1])
        sound.flush()
        broken.report_scores(name, 1, [0, 0])
        with suppress(clippool.Undelivered):
            broken.flush()
        sound.report_scores(name, 0, [1, 1], generation=generation)
    assert job.result(60).plain_mean == 1


RUNS_A_COMMAND = f"""
import os, subprocess, sys, clippool
clippool.Client("{NOWHERE}", "own-token").reporter().report("j", 0, 0.5, 10, 20)
os._exit(subprocess.run([sys.executable, "-c", sys.argv[1]]).returncode)
"""
READS_THE_SPOOL = """
import os, pathlib
key, _, folder = os.environ["CLIPPOOL_PROGRAM"].split(":", 2)
from clippool.client.spool.report_log import Contents, program
program.key = key
for path in pathlib.Path(folder).glob("*.reports"):
    print(*(one.opened.access().token for one in Contents(path.read_bytes()).accounts.values()))
"""


@known("a command inherits the variable by which a pool's children unmask the spool's token")
def test_a_command_that_a_program_runs_cannot_read_its_token_from_the_spool():
    command = [sys.executable, "-c", RUNS_A_COMMAND, READS_THE_SPOOL]
    assert "own-token" not in subprocess.check_output(command, text=True, timeout=120)


@known("the cluster keeps a late report for `from_job`, but not a late failure")
def test_the_rerun_of_a_late_failure_is_redrawn_in_the_next_job(client, name):
    client.submit(name, shards=2, deadline_s=600, value_range=(0, 1)).cancel()
    with client.reporter("w") as reporter:
        reporter.report_scores(name, 0, [1, 0])
        reporter.fail(name, 1, "boom")
    new = client.submit(f"{name}.next", from_job=name)
    with client.reporter("w") as reporter:
        reporter.report_scores(new.id, 1, [1, 1])
    assert new.result(60).redrawn == {"retried": 2}


@known("a failure passes for saved if its rerun overtook it and closed the job")
def test_a_failure_that_its_rerun_overtook_is_counted_or_late(client, name, tmp_path):
    job = client.submit(name, shards=2, deadline_s=600, value_range=(0, 1))
    with suppress(clippool.Undelivered), clippool.Client(NOWHERE, "token", timeout=0.1) as cut_off:
        cut_off.reporter("w", spool=tmp_path).fail(name, 1, "boom")
    with client.reporter("w") as reporter:
        for shard in range(2):
            reporter.report_scores(name, shard, [1, 0])
    result = job.result(60)
    (overtaken := client.reporter("w", spool=tmp_path)).close()
    assert result.redrawn or overtaken.late
