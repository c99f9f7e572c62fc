"""`clippool report` gives a row no worker that the file or the command did not name."""

import os
import subprocess
import sys


def test_rows_that_name_no_worker_are_sent_with_none(cluster, client, name, tmp_path):
    job = client.submit(name, shards=4, deadline_s=600)
    for first, options in (0, []), (2, ["--worker", "given"]):
        rows = f"shard,estimate,precision,n,worker\n{first},0.5,80,20,\n{first + 1},0.5,80,20,own\n"
        (path := tmp_path / f"{first}.csv").write_text(rows)
        command = [sys.executable, "-m", "clippool", "report", path, "--job", name, *options]
        subprocess.run(command, env=os.environ | cluster.env(), check=True, timeout=120)
    job.result(60)
    assert {one.shard: one.worker or "" for one in job.reports()} == {0: "", 1: "own", 2: "given", 3: "own"}
