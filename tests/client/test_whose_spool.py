"""A spool gives its token only to its own program, and its contents only to its own cluster."""

import os
import subprocess
import sys
from contextlib import suppress

import pytest

import clippool
from tests.commands import run

pytestmark = pytest.mark.integration

RUNS_A_COMMAND = """
import os, subprocess, sys, clippool
clippool.Client("http://127.0.0.1:9", "own-token").reporter().report("j", 0, 0.5, 10, 20)
exec(sys.argv[1])
os._exit(subprocess.run([sys.executable, "-c", sys.argv[1]]).returncode)
"""
READS_THE_SPOOL = """
import os, pathlib
keys, _, folder = os.environ["CLIPPOOL_PROGRAM"].split(":", 2)
from clippool import sealing
from clippool.client.spool.report_log import Contents
sealing.public_key = bytes.fromhex(keys)
[path] = pathlib.Path(folder).glob("*.reports")
[account] = Contents(path.read_bytes()).accounts.values()
try:
    print(account.opened.access().token, flush=True)
except ValueError:
    print("noise")
"""


def test_a_command_that_a_program_runs_cannot_read_its_token_from_the_spool():
    command = [sys.executable, "-c", RUNS_A_COMMAND, READS_THE_SPOOL]
    assert subprocess.check_output(command, text=True, timeout=120).split() == ["own-token", "noise"]


def leave_for_another_cluster(job, spool):
    with (
        suppress(clippool.Undelivered),
        clippool.Client("http://127.0.0.1:9", "theirs", timeout=0.1) as other,
    ):
        other._start()._channel.reached = True  # before an outage
        reporter = other.reporter("w", spool=spool)
        reporter.report_scores(job, 0, [1, 0])
        reporter.fail(job, 1, "boom")


def test_a_named_spool_goes_to_another_cluster_only_when_asked(
    cluster, client, name, tmp_path, caplog, monkeypatch
):
    job = client.submit(name, shards=3, deadline_s=600)
    leave_for_another_cluster(name, tmp_path)
    with client.reporter("w", spool=tmp_path) as reporter:
        reporter.report_scores(name, 2, [1, 0])
    assert reporter.saved == 1 and "for another cluster, http://127.0.0.1:9" in caplog.text
    monkeypatch.setenv("CLIPPOOL_URL", cluster.urls[0])
    monkeypatch.setenv("CLIPPOOL_TOKEN", cluster.token)
    assert run("resend", tmp_path)[0] == 1
    progress = job.status().progress
    assert (list(progress.counted), progress.failures) == ([2], [])
    assert run("resend", tmp_path, "--any-cluster")[0] == 0
    progress = job.status().progress
    assert (list(progress.counted), len(progress.failures), os.listdir(tmp_path)) == ([0, 2], 1, [])


def test_late_reports_and_failures_keep_their_cluster_through_a_resend_that_fails(client, name, tmp_path):
    client.submit(name, shards=3, deadline_s=600).cancel()
    with client.reporter("w", spool=tmp_path) as reporter:
        reporter.report_scores(name, 0, [1, 0])
        reporter.flush()
        reporter.fail(name, 1, "boom")

    def resent_with(token):
        with suppress(clippool.Undelivered), clippool.Client("http://127.0.0.1:9", token, timeout=0.1) as one:
            reporter = one.reporter(spool=tmp_path)
            reporter.resend()
            held = reporter.pending + reporter._sender.failures.pending
        return held

    assert list(map(resent_with, ["theirs", client._access.token, "theirs"])) == [0, 2, 0]
