"""How soon real nodes doubt a faulty tenth of a large fleet, and still do once a node is lost.

python -m benchmarks.record_cluster [WORKERS] [REDUCERS_A_NODE]
"""

import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import clippool
from clippool.node.local import LocalCluster
from tests.record.fleets import Lab

JOBS, TIMEOUT_S = 20, 120


def run_jobs(client, lab, prefix, count):
    workers, runs = len(lab.keeps), [lab.job() for _ in range(count)]
    jobs = [client.submit(f"{prefix}-{at}", shards=workers, deadline_s=600) for at in range(count)]
    shards = [run.worker.argsort().tolist() for run in runs]

    def send(worker):
        reports = [
            {"job": job.id, "shard": own[worker], "estimate": run.x[own[worker]], "precision": None, "n": 20}
            for job, run, own in zip(jobs, runs, shards, strict=True)
        ]
        body = json.dumps({"worker": f"w{worker}", "reports": reports}).encode()
        while (
            answer := client.call("POST", "/v1/reports", body)
        ).status != 200 or b"unavailable" in answer.body:
            assert answer.status in (200, 429, 503), answer.body
            time.sleep(0.5)
        assert not json.loads(answer.body).get("refused"), answer.body

    with ThreadPoolExecutor(64) as threads:
        list(threads.map(send, range(workers)))
    return [job.result(TIMEOUT_S) for job in jobs]


def main(workers=5000, reducers=12):
    lab, off = Lab(0, workers, workers, shape=(14, 6)), workers // 10
    lab.keeps[:off] = 0.7

    def counts(names):
        found = int(np.sum([int(name[1:]) < off for name in names]))
        return found, len(names) - found

    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), reducers=reducers) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        run_jobs(client, lab, "wave", JOBS)
        ended = time.monotonic()
        while counts([one.name for one in client.workers().workers])[0] < 0.98 * off:
            assert time.monotonic() < ended + TIMEOUT_S
        print(f"98% were doubted {time.monotonic() - ended:.1f} s after the last of {JOBS} jobs", flush=True)
        for stage in "whole", "less-a-node":
            (result,) = run_jobs(client, lab, stage, 1)
            print(
                stage,
                "faulty and sound in doubt:",
                counts(result.doubted_workers),
                result.interval,
                flush=True,
            )
            cluster.kill(cluster.names[0])


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
