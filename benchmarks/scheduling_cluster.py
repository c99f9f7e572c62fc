"""The scheduler's figures on a running three-node cluster, with real workers whose rollouts are timed sleeps.

Run from the repository's root: python -m benchmarks.scheduling_cluster CASE [ARGUMENTS]
CASE is cost, idle, waiting, failover, wave or turnaround.
"""

import asyncio
import statistics
import sys
import tempfile
import time
from collections import Counter
from itertools import pairwise

from clippool.client import AsyncClient, Client
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster
from clippool.simulate.meter import Meter
from clippool.simulate.processes import allow_many_connections
from clippool.simulate.stragglers import running
from clippool.simulate.stragglers_fleet import METRIC, Part, Troupe

TASK, ROLLOUTS = "benchmark:run", 20


def fleet(cluster, parts, shard_s, workers_per_process=250):
    troupe = Troupe(cluster.urls, cluster.token, TASK, parts, shard_s / ROLLOUTS, 0, follow_seeds=False)
    return running(troupe, workers_per_process=workers_per_process)


def submit(cluster, jobs, shards, wait=False, task=lambda number: TASK, name="job"):
    """With `wait`, returns each closed job and its time."""

    async def one(client, number):
        start = time.monotonic()
        spec = {"shards": shards, "rollouts_per_shard": ROLLOUTS, "value_range": (0, 1), "min_coverage": 1.0}
        job = await client.submit(f"{name}-{number}", deadline_s=7200, task=task(number), **spec)
        return wait and (await job.status(wait=7200), time.monotonic() - start)

    async def every():
        async with AsyncClient(cluster.urls, cluster.token, timeout=300) as client:
            return await asyncio.gather(*(one(client, number) for number in range(jobs)))

    return asyncio.run(every())


def measure(cluster, seconds):
    """The window, and the processor time of all reducers in it."""
    meter, start = Meter(cluster), time.monotonic()
    time.sleep(seconds)
    meter.sample()
    return start, time.monotonic(), meter.cpu_s(reducers_only=True)


def cost(cluster, shard_s=10, workers=1000, slots=16):
    submit(cluster, 200, 2000)
    with fleet(cluster, [Part(f"w{n}", f"z{n}", slots=slots) for n in range(workers)], shard_s) as spent:
        time.sleep(15)
        start, end, cpu_s = measure(cluster, 30)
    shards = sum(start <= at < end for at, *_ in spent.starts)
    repeats = len(spent.starts) - len({(job, shard) for _, job, shard in spent.starts})
    busy = shards * shard_s / (workers * slots * (end - start))
    print(f"{shards / (end - start):.0f} shards a second, slots {busy:.1%} busy, {repeats} shards repeated")
    print(f"all reducers: {cpu_s / (end - start):.2f} cores, {1000 * cpu_s / shards:.3f} ms a shard")


def idle(cluster, jobs=5000):
    def show(case):
        time.sleep(3)
        start, end, cpu_s = measure(cluster, 10)
        print(f"{case}: {cpu_s / (end - start) / len(cluster.names):.1%} of a core for each reducer")

    show("no jobs")
    submit(cluster, jobs, 100, task=lambda number: f"idle:task{number % 50}")
    show(f"{jobs} jobs that wait for a worker")


def waiting(cluster, workers=10_000):
    """Idle workers, and what they add to the time of a job that has no task."""
    parts = [Part(f"w{n}", f"z{n}") for n in range(workers)]
    with fleet(cluster, parts, 1, 2_500), Client(cluster.urls, cluster.token) as client:
        time.sleep(10)
        start, end, cpu_s = measure(cluster, 10)
        took_s = []
        with client.reporter("own") as reporter:
            for number in range(300):
                job = client.submit(f"own-{number}", shards=1, deadline_s=60)
                began = time.monotonic()
                reporter.report_scores(job.id, 0, [0, 1])
                job.result()
                took_s.append(time.monotonic() - began)
        live = len(client.workers().workers)
    print(f"{live} idle workers: {cpu_s / (end - start):.2f} cores of all reducers")
    print(f"from a last report to its result: p99 {1000 * sorted(took_s)[-3]:.0f} ms")


def failover(cluster, pause=0, workers=100, shard_s=2):
    node = max(cluster.names, key=lambda name: key_of(f"{TASK}\0{name}/0"))
    with fleet(cluster, [Part(f"w{n}", f"z{n}", slots=2) for n in range(workers)], shard_s) as spent:
        submit(cluster, 20, 500)
        time.sleep(10)
        killed_at = time.monotonic()
        (cluster.pause if pause else cluster.kill)(node)
        time.sleep(15)
    cluster.resume(node)
    times = sorted(at for at, *_ in spent.starts if at > killed_at - 1)
    repeats = sum(count - 1 for count in Counter((job, shard) for _, job, shard in spent.starts).values())
    print(f"longest gap in dealing {max(b - a for a, b in pairwise(times)):.2f} s; {repeats} shards repeated")


def wave(cluster, broken=60, jobs=200, shard_s=0.5):
    """The broken workers score 0.7 of what they should."""
    parts = [Part(f"w{n}", f"z{n}", lost_passes=0.3 * (n < broken)) for n in range(600)]
    with fleet(cluster, parts, shard_s) as spent, Client(cluster.urls, cluster.token) as client:
        closed, took_s = zip(*submit(cluster, jobs, 2000, wait=True), strict=True)
        convicted = [worker for worker in client.workers().workers if worker.reason]
    truth = METRIC.truth
    results, stderr = [job.result for job in closed], METRIC.spread / (2000 * ROLLOUTS) ** 0.5
    caught = [worker.shards for worker in convicted if int(worker.name[1:]) < broken]
    print(f"convicted {len(caught)} of {broken} broken; median {statistics.median(caught or [0])} shards")
    print(
        f"convicted {len(convicted) - len(caught)} honest; least coverage {min(r.coverage for r in results)}"
    )
    print(f"bias {statistics.fmean(r.estimate - truth for r in results) / stderr:+.2f} standard errors")
    print(f"intervals cover {statistics.fmean(r.interval[0] <= truth <= r.interval[1] for r in results):.1%}")
    print(f"extra rollouts {spent.rollouts / (jobs * 2000 * ROLLOUTS) - 1:.2%}")
    print(f"mean time {statistics.fmean(took_s) / max(took_s):.2f} of the wave's {max(took_s):.0f} s")
    print(f"slots {len(spent.starts) * shard_s / (600 * max(took_s)):.1%} busy")


def turnaround(cluster, jobs=8, small_jobs=100):
    """From submit to result. Small jobs with instant shards, one at a time, show the fixed cost."""
    with fleet(cluster, [Part(f"w{n}", f"z{n}") for n in range(600)], 0.5):
        meter = Meter(cluster)
        took_s = [one for _, one in submit(cluster, jobs, 2000, wait=True)]
        meter.sample()
    cpu_ms = 1000 * meter.cpu_s(reducers_only=True) / (jobs * 2000)
    print(f"{jobs} jobs: mean {statistics.fmean(took_s):.2f} s, last {max(took_s):.2f} s")
    print(f"all reducers: {cpu_ms:.3f} ms a shard")
    with fleet(cluster, [Part(f"quick{n}", f"z{n}") for n in range(20)], 0):
        took_s = [submit(cluster, 1, 20, wait=True, name=f"small{at}")[0][1] for at in range(small_jobs)]
    print(f"{small_jobs} small jobs: median {1000 * statistics.median(took_s):.1f} ms")


if __name__ == "__main__":
    allow_many_connections()
    numbers = [float(word) if "." in word else int(word) for word in sys.argv[2:]]
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, reducers=1) as cluster:
        cases = {case.__name__: case for case in (cost, idle, waiting, failover, wave, turnaround)}
        cases[sys.argv[1]](cluster, *numbers)
