"""One job of brief rollouts that keeps its leader busy, beside the small jobs of six other tasks."""

import time

from benchmarks.hard.rig import Rig, now, spread

TINY = "--shards 50 --workers 2 --slots 16 --idle-s 0"


def run(shards=100_000, each=20, workers=20, slots=128, seconds=0.05, idle_s=5.0):
    with Rig() as rig:
        rig.start_small_jobs(0.1, tasks=6)
        rig.fleet(workers, slots)
        rig.wait_for_workers(workers, "run")
        idle_at = now()
        time.sleep(idle_s)
        span = rig.span()
        rig.submit("busy", shards, each, s=seconds, spread=0.5)
        rig.result("busy", shards, each)
        print(f"The fleet can run {workers * slots / seconds:,.0f} a second.", span.stop())
        print("Small jobs before it:", spread(rig.small_jobs_s(idle_at, span.began)))
        rig.print_small_jobs(span.began)
