"""Prints what one call of `Reporter.report` costs its caller, with each kind of spool, on a local cluster.

python benchmarks/report_cost.py [SCALE]  # 0.1 makes a tenth of the reports
"""

import multiprocessing
import statistics
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

import clippool
from clippool.node.local import LocalCluster


def run(client, spool, count, call):
    """Microseconds for each report: in the calls, and of the process's CPU up to the end of the flush."""
    job = client.submit(uuid.uuid4().hex, shards=count, deadline_s=600)
    with client.reporter(spool=spool) as reporter:
        began, cpu = time.perf_counter(), time.process_time()
        call(reporter, job.id, count)
        calls_s = time.perf_counter() - began
    cpu_s = time.process_time() - cpu
    assert len(job.result().counted) == count
    return 1e6 * calls_s / count, 1e6 * cpu_s / count


def one_by_one(reporter, job, count):
    for shard in range(count):
        reporter.report(job, shard, 0.5, 80.0, 20)


def at_once(reporter, job, count):
    reporter.report_many(job, range(count), 0.5, 80.0, 20)


def beside_a_busy_thread(reporter, job, count):
    done = threading.Event()
    (thread := threading.Thread(target=lambda: any(iter(lambda: done.is_set(), True)))).start()
    one_by_one(reporter, job, count)
    done.set()
    thread.join()


def show(name, runs):
    calls, cpu = zip(*runs, strict=True)
    spread = f"{statistics.median(calls):9.2f} us a report ({min(calls):.2f} to {max(calls):.2f})"
    print(f"{name:40} {spread}, and {statistics.median(cpu):.2f} us of CPU", flush=True)


if __name__ == "__main__":
    scale = float(sys.argv[1]) if len(sys.argv) > 1 else 1
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder, "cluster"), reducers=1) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
        multiprocessing.get_context("spawn").Pool(1) as pool,
    ):
        for kind, spool in ("no spool", False), ("default", None), ("named", Path(folder, "spool")):
            calls = 300 if spool else 50_000
            for call, count in (one_by_one, calls), (at_once, 200_000), (beside_a_busy_thread, calls // 5):
                scaled = max(round(count * scale), 1)
                show(f"{kind}, {call.__name__}", [run(client, spool, scaled, call) for _ in range(5)])
            show(f"{kind}, in a child", [pool.apply(run, (client, spool, 100, one_by_one)) for _ in range(5)])
