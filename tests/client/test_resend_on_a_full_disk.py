"""`resend` says so if it cannot move reports."""

import os
import socket
import subprocess
import sys
from contextlib import suppress

import pytest

import clippool

pytestmark = [pytest.mark.slow, pytest.mark.integration]


def test_resend_fails_if_a_full_disk_keeps_it_from_moving_reports(cluster, client, name, tmp_path):
    client.submit(name, shards=1, deadline_s=600).cancel()
    with (
        suppress(clippool.Undelivered),
        socket.create_server(("127.0.0.1", 0)) as silent,
        clippool.Client(f"http://127.0.0.1:{silent.getsockname()[1]}", "token", timeout=0.1) as cut_off,
    ):
        cut_off.reporter("w", spool=tmp_path).report_scores(name, 0, [1, 0])
    new = client.submit(f"{name}-2", from_job=name)
    resend = [sys.executable, "-m", "clippool", "resend", tmp_path, "--job", name, "--to", new.id]
    with_no_room = ["sh", "-c", 'ulimit -f 0; exec "$@"', "-", *resend]
    done = subprocess.run(with_no_room, env=os.environ | cluster.env(), capture_output=True, timeout=60)
    assert done.returncode == 1 or new.status(2).result, done.stdout
