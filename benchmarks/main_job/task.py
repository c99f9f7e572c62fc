"""The rollout function: a timer whose length depends on its outcome.

Each process counts its starts and ends in a file of its own: by the second, and more finely around a kill.
"""

import asyncio
import math
import mmap
import os
import random
import time
from functools import cache

import clippool

SLOWDOWN = float(os.environ.get("BENCH_SLOWDOWN", 1))
SIGMA, SLOW_OVER_QUICK = 0.5, 3
SECONDS = 7200
STEP_S, STEPS_BEFORE, STEPS = 0.05, 40, 340  # around the kill
STARTS, ENDS = 0, 1
ROWS = SECONDS + STEPS  # of the file, with an int32 for each of those two


def pass_rate(job, shard):
    """U-shaped over a job's shards, as on real benchmarks."""
    return math.sin(math.pi / 2 * ((shard * 0.6180339887 + job * 0.4142135624) % 1)) ** 2


def draw(job, shard, mean_s):
    """Whether it passes, and its length. Passes are the slow outcome in even jobs, and failures in odd."""
    passed = random.random() < pass_rate(job, shard)
    scale = 2 * mean_s / (1 + SLOW_OVER_QUICK) * (SLOW_OVER_QUICK if passed != job % 2 else 1)
    return passed, scale * random.lognormvariate(-(SIGMA**2) / 2, SIGMA)


@cache
def _counts():
    with open(f"{os.environ['BENCH_COUNTS']}.{os.getpid()}", "w+b") as file:
        file.truncate(ROWS * 2 * 4)
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("i")


def count(counts, column, params, at):
    at_s = at - params["t0"]
    counts[2 * int(at_s) + column] += 1
    if 0 <= (step := (at_s - params["kill_at_s"]) / STEP_S + STEPS_BEFORE) < STEPS:
        counts[2 * (SECONDS + int(step)) + column] += 1


def uri_of(job, shard, index, passed, ended_s):
    """The audit reads the score and the end back from it."""
    return f"s3://transcripts/{job}/{shard}/{index}/{passed:d}/{ended_s:.4f}"


@clippool.rollout
async def run(rollout):
    params = rollout.params
    passed, seconds = draw(params["job"], rollout.shard, params["mean_s"])
    count(_counts(), STARTS, params, time.time())
    try:
        await asyncio.sleep(seconds * SLOWDOWN)
    finally:
        count(_counts(), ENDS, params, ended_at := time.time())
    rollout.set_uri(uri_of(rollout.job, rollout.shard, rollout.index, passed, ended_at - params["t0"]))
    return passed
