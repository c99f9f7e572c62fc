"""Takes over the largest job with from_job, and prints the time and the largest reducer's memory.

python benchmarks/taking_over.py [METRICS [SHARDS]]
"""

import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
from large_jobs import send

import clippool
from clippool.model import limits
from clippool.node.local import LocalCluster
from clippool.simulate.meter import Meter

METRICS = [f"m{at:02}" for at in range(int(sys.argv[1]) if len(sys.argv) > 1 else limits.MAX_METRICS)]
SHARDS = int(sys.argv[2]) if len(sys.argv) > 2 else limits.MAX_SHARDS
REPORTS = SHARDS * 19 // 20


def measured(cluster, name, work):
    meter, started = Meter(cluster), time.monotonic()
    meter.peak_reducer_rss_bytes = meter.peak_beside_tables_bytes = 0
    with ThreadPoolExecutor() as pool:
        done = pool.submit(work)
        while wait([done], 0.1).not_done:
            meter.sample()
    meter.sample()
    peak_mb, beside_mb = meter.peak_reducer_rss_bytes / 1e6, meter.peak_beside_tables_bytes / 1e6
    print(f"{name}: {time.monotonic() - started:.1f} s, {peak_mb:.0f} MB, {beside_mb:.0f} MB beside tables")
    return done.result()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, reducers=1) as cluster:
        os.environ.update(cluster.env())
        with clippool.Client(timeout=300) as client, client.reporter("w") as reporter:
            spec = {"shards": SHARDS, "deadline_s": 3600, "close": "manual"}
            old = client.submit("old", metrics={name: {"value_range": (-9, 9)} for name in METRICS}, **spec)
            send(reporter, old.id, np.arange(REPORTS), METRICS, np.random.default_rng())
            measured(cluster, "cancel", old.cancel)
            time.sleep(5)  # until it is archived
            new = measured(cluster, "from_job", lambda: client.submit("new", from_job="old", **spec))
            sys.exit(len(new.status().progress.counted) != REPORTS)
