"""Prints how long results take when many jobs of 40,000 single rollouts end at once.

python -m benchmarks.closing_burst [CASE ...] [--jobs N] [--reducers N]

All but each job's last shard is saved first, and every result is checked. The defaults need 16 quiet cores.
`--jobs 50 --reducers 1` gives each reducer the same load on 4. Processor time is that of all three nodes.

sdk      a team reports the rollouts, and a worker runs each shard
whole    the same scores, as whole shards
dealt    a task's jobs: any worker runs each rollout, and a tenth of the draws are preempted
broken   the same, with three workers that score 0 on everything
metrics  the same, with 8 metrics and 50 groups
goals    the same as dealt, with a goal that no look meets
alone    as dealt, but the jobs end one at a time
million  two dealt jobs of 1,000,000: a peek, each close, an export and a comparison
sdk-million  the same, of a team's reports
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from contextlib import asynccontextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

import clippool
from benchmarks.closing_burst import drawn, sdk
from benchmarks.closing_burst.leader import Leader
from benchmarks.closing_burst.meter import Meter
from benchmarks.closing_draws import SHAPES
from clippool.node.local import LocalCluster

BURSTS = {"dealt": "40,000", "broken": "40,000, 3 broken", "metrics": "40,000, 8 metrics, 50 groups"}
BURSTS["goals"] = "40,000, a goal that is missed"
REPORTED = "sdk", "whole", "sdk-million"
CASES = ["sdk", "whole", *BURSTS, "alone", "million", "sdk-million"]
MAX_ALONE = 20

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("cases", nargs="*", default=CASES)
parser.add_argument("--jobs", type=int, default=200)
parser.add_argument("--reducers", type=int, default=4, help="on each of three nodes")
parser.add_argument("--workers", type=int, default=600, help="that report, in the cases of a team")
parser.add_argument("--large", type=int, default=50_000, help="the shards of a job of million")
parser.add_argument("--settle-s", type=float, default=5, help="the pause before the end, and after it")
options = parser.parse_args()


class Run:
    def __init__(self, case, cluster, client):
        self.case, self.cluster, self.client, self.meter = case, cluster, client, Meter(cluster)
        self.leader, self.rng = Leader(cluster.config), np.random.default_rng()

    def say(self, text):
        print(f"{self.case}: {text}", flush=True)

    @asynccontextmanager
    async def saving(self, rollouts):
        before, before_bytes = self.meter.cpu_s(), self.meter.resident_bytes()
        yield
        cpu_us = 1e6 * sum(self.meter.since(before)[:-1]) / rollouts
        held_bytes = (self.meter.resident_bytes() - before_bytes) / 3 / rollouts
        self.say(f"saving a rollout took {cpu_us:.1f} us, and {held_bytes:.0f} bytes on each replica")

    async def fill(self, shape, count):
        await self.leader.connect()
        async with self.saving(count * shape.shards * shape.per_shard):
            if self.case in REPORTED:
                return await self.report(shape.shards, count)
            return [
                await drawn.fill(self.client, self.leader, shape, f"j{at}", self.rng, at < drawn.CHECKED_JOBS)
                for at in range(count)
            ]

    async def report(self, shards, count):
        ids, is_whole = [f"j{at}" for at in range(count)], self.case == "whole"
        spec = {"shards": shards, "rollouts_per_shard": sdk.PER_SHARD, "value_range": (0, 1)}
        handles = [await self.client.submit(one, min_coverage=1.0, deadline_s=3600, **spec) for one in ids]
        work = partial(sdk.work, self.cluster.urls, self.cluster.token, ids, shards, is_whole)
        processes = min(12 * options.reducers, options.workers)
        with multiprocessing.get_context("spawn").Pool(processes) as senders:
            senders.map(work, [range(first, options.workers, processes) for first in range(processes)])
        self.reporter = self.client.reporter("w0", spool=False)
        return [
            drawn.Filled(one, sdk.reports(one.id, own, [shards - 1], is_whole), own.mean(), None)
            for one, own in zip(handles, sdk.scores_of(count, shards), strict=True)
        ]

    def ending(self, jobs):
        async def report():
            for job in jobs:
                job.last[0](self.reporter)

        return report if self.case in REPORTED else drawn.ending(self.leader, jobs)

    async def close(self, jobs, settle_s):
        """Their waits, and each process's time from the end until the last result."""

        async def result_of(handle):
            return await handle.result(timeout=120), time.monotonic() - ended_at

        answers, end = asyncio.gather(*(result_of(job.handle) for job in jobs)), self.ending(jobs)
        await asyncio.sleep(settle_s)
        before, ended_at = self.meter.cpu_s(), time.monotonic()
        await end()
        results, waits = zip(*await answers, strict=True)
        spent_s = self.meter.since(before)
        list(map(drawn.check, jobs, results))
        return waits, spent_s

    async def burst(self):
        jobs = await self.fill(SHAPES[BURSTS.get(self.case, "40,000")], options.jobs)
        waits, (*cpu_s, own_s) = await self.close(jobs, options.settle_s)
        before, (median, p99) = self.meter.cpu_s(), np.quantile(waits, [0.5, 0.99])
        await asyncio.sleep(options.settle_s)
        in_ms = (1e3 * one / len(jobs) for one in (sum(cpu_s), own_s, sum(self.meter.since(before)[:-1])))
        self.say(f"p50 {median:.3f} s, p99 {p99:.3f} s. The busiest reducer computed for {max(cpu_s):.3f} s")
        self.say(
            "a job took the nodes {:.1f} ms, and the client {:.1f}. Then the nodes took {:.1f}".format(*in_ms)
        )
        if self.case == "sdk":
            uris = [sdk.uri_of("j0", *at) for at in np.ndindex(SHAPES["40,000"].shards, sdk.PER_SHARD)]
            assert [one.uri for one in await jobs[0].handle.rollouts()] == uris

    async def in_turn(self, jobs, pause_s):
        waits, cpu_s = [], []
        for job in jobs:
            own, spent = await self.close([job], pause_s)
            waits += own
            cpu_s.append(sum(spent[:-1]))
        typical_s, own_s = np.median([waits, cpu_s], axis=1)
        self.say(f"a close took {typical_s:.3f} s, and at most {max(waits):.3f}. CPU: nodes {own_s:.3f}")

    async def alone(self):
        await self.in_turn(
            await self.fill(SHAPES["40,000"], min(options.jobs, MAX_ALONE)), options.settle_s / 10
        )

    async def read(self, name, call):
        await asyncio.sleep(options.settle_s)
        before, began_at = self.meter.cpu_s(), time.monotonic()
        found, took_s = await call(), time.monotonic() - began_at
        *cpu_s, own_s = self.meter.since(before)
        self.say(f"{name} took {took_s:.3f} s. CPU: nodes {sum(cpu_s):.3f}, client {own_s:.3f}")
        return found

    @asynccontextmanager
    async def stalls(self, name):
        waits_s = []
        asking = asyncio.create_task(self.leader.keep_asking(waits_s))
        yield
        asking.cancel()
        self.say(f"during {name}, a reducer took at most {max(waits_s):.3f} s to answer")

    async def million(self):
        one, other = jobs = await self.fill(shape := replace(SHAPES["1,000,000"], shards=options.large), 2)
        async with self.stalls("a peek"):
            peek = await self.read("a peek", one.handle.peek)
        assert (
            peek.coverage == (shape.shards - 1) / shape.shards
            and abs(peek.provisional_estimate - one.mean) < 0.1
        )
        async with self.stalls("the closes and their archiving"):
            await self.in_turn(jobs, options.settle_s)
            await asyncio.sleep(options.settle_s)
        assert len(await self.read("an export", one.handle.rollouts)) == shape.shards * shape.per_shard
        await self.read("a comparison", lambda: self.client.compare(one.handle.id, other.handle.id))


async def measure(case, cluster):
    async with clippool.AsyncClient(cluster.urls, cluster.token) as client:
        run = Run(case, cluster, client)
        await {"alone": run.alone, "million": run.million, "sdk-million": run.million}.get(case, run.burst)()


if __name__ == "__main__":
    if unknown := set(options.cases).difference(CASES):
        parser.error(f"there is no case {unknown.pop()}")
    for case in options.cases:
        with (
            tempfile.TemporaryDirectory() as folder,
            LocalCluster(Path(folder), reducers=options.reducers) as cluster,
        ):
            uvloop.run(measure(case, cluster))
