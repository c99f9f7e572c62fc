"""Thousands of workers start in one instant, with jobs waiting. Once they are busy, all nodes restart."""

import time
from collections import Counter

from benchmarks.hard.rig import Rig, now, spread, until

TINY = "--workers 6 --jobs 2 --seconds 1 --ready-s 0"
BUSY, ROUNDS = 0.95, 2  # a share of the slots, and how many rollouts each gets


def run(workers=5000, slots=8, jobs=20, seconds=30.0, ready_s=5.0):
    shards = ROUNDS * workers * slots // jobs
    with Rig() as rig:
        rig.start_small_jobs(1.0)
        for number in range(jobs):
            rig.submit(f"job-{number}", shards, 1, s=seconds, spread=0.1)
        rig.fleet(workers, slots, start_at=(began := now() + ready_s))
        time.sleep(ready_s)
        span = rig.span()
        until(lambda: rig.begun() >= BUSY * workers * slots)
        print(f"{BUSY:.0%} of the slots were busy after {now() - began:.1f} s.", span.stop())
        rig.print_small_jobs(began)

        rig.cluster.kill(*rig.cluster.names)
        span = rig.span()
        rig.cluster.start(*rig.cluster.names)
        rig.cluster.wait_healthy()
        healthy_s = now() - span.began
        rig.wait_for_workers(workers, "run")
        print(
            f"The nodes were healthy {healthy_s:.1f} s after their start, and then had all workers.",
            span.stop(),
        )
        print("Small jobs meanwhile:", spread(rig.small_jobs_s(span.began)))
        results = [rig.result(f"job-{number}", shards, 1) for number in range(jobs)]
        lost = sum((Counter(result.redrawn) for result in results), Counter())
        print(f"All took {(now() - began) / ROUNDS / seconds:.2f} times their work. Lost draws: {dict(lost)}")
