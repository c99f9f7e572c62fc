"""A sweep of tiny jobs, which one client submits at once and awaits.

`--jobs 10 --shards 2500 --each 20` is the control, with the same rollouts in large jobs. `--at-once` is how
many submits the client has under way. With `--fleet-after N`, the workers start once N jobs are queued.
"""

import asyncio
import itertools

import uvloop

import clippool
from benchmarks.hard import task
from benchmarks.hard.parts import job_options
from benchmarks.hard.rig import PATIENCE_S, Rig, now

TINY = "--jobs 20 --shards 5 --workers 2 --seconds 0.01"


async def _sweep(jobs, shards, each, seconds, at_once, on_accepted):
    """Returns when the last was accepted."""

    async def one(number):
        async with submitting:
            job = await client.submit(f"j{number}", **job_options(shards, each, s=seconds, spread=0.5))
        accepted_at = now()
        on_accepted()
        task.check(await job.result(timeout=PATIENCE_S), shards, each)
        return accepted_at

    async with clippool.AsyncClient(timeout=PATIENCE_S) as client:
        submitting = asyncio.Semaphore(at_once)
        return max(await asyncio.gather(*map(one, range(jobs))))


def run(jobs=10_000, shards=50, each=1, workers=40, slots=64, seconds=0.2, at_once=200, fleet_after=0):
    with Rig() as rig:

        def on_accepted():
            if next(accepted) == fleet_after:
                rig.fleet(workers, slots)

        accepted = itertools.count(1)
        rig.start_small_jobs()
        if not fleet_after:
            rig.fleet(workers, slots)
            rig.wait_for_workers(workers, "run")
        span, work_s = rig.span(), jobs * shards * each * seconds / workers / slots
        accepted_s = uvloop.run(_sweep(jobs, shards, each, seconds, at_once, on_accepted)) - span.began
        print(span.stop())
        print(
            f"That is {span.seconds / work_s:.2f} times the work, "
            f"and {span.cpu_s / jobs * 1e3:.1f} ms of CPU a job. "
            f"All were accepted after {accepted_s:.1f} s. The largest process took {rig.peak_mb:.0f} MB"
        )
        rig.print_small_jobs(span.began)
