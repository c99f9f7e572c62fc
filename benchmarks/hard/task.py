"""The loads' tasks. A rollout sleeps, and its score follows from its place, so any result can be checked.

A job's `params` may give `s`, the mean length, `spread`, the share by which lengths vary either way, and
`uri`, the length of each `uri`. Any name in this module that starts with `run` or `small` is a task.
"""

import asyncio
import json
import mmap
import os
import random
import time
from collections import Counter
from functools import cache

import numpy as np

import clippool

FOLDER = "BENCH_HARD_FOLDER"
BEGUN, ENDED, LAST_END_AT = COUNTS = range(3)  # in each process's file. Small jobs are left out
SMALL_SHARDS, SMALL_EACH, SMALL_S = 10, 5, 0.01

_small_ends = Counter()


def task_named(name):
    return f"{__name__}:{name}"


def score_of(shard, index):
    return (shard * 7919 + index * 104729) % 101 < 60


@cache
def _true_mean(shards, each):
    return score_of(np.arange(shards)[:, None], np.arange(each)).mean()


def check(result, shards, each):
    is_whole = result.coverage == 1 and result.rollouts == shards * each
    if not is_whole or abs(result.plain_mean - _true_mean(shards, each)) > 1e-9:
        raise SystemExit(f"a wrong result for {shards} shards of {each}: {str(result)[:2000]}")


def length_of(params):
    return params.get("s", 0) * (1 + params.get("spread", 0) * random.uniform(-1, 1))


def uri_of(params, job, shard, index):
    size = params.get("uri")
    return f"s3://logs/{job}/{shard}/{index}?sig={random.randbytes(size // 2).hex()}" if size else ""


@cache
def counts():
    with open(f"{os.environ[FOLDER]}/{os.getpid()}.counts", "w+b") as file:
        file.truncate(8 * len(COUNTS))
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("d")


def count_end(at):
    own = counts()
    own[ENDED] += 1
    own[LAST_END_AT] = max(own[LAST_END_AT], at)


def note_small(job, **facts):
    with open(f"{os.environ[FOLDER]}/small-jobs", "a") as notes:
        notes.write(json.dumps({"job": job, **facts}) + "\n")


def _finish(rollout):
    if uri := uri_of(rollout.params, rollout.job, rollout.shard, rollout.index):
        rollout.set_uri(uri)
    return score_of(rollout.shard, rollout.index)


@cache
def __getattr__(name):
    if not name.startswith(("run", "small")):
        raise AttributeError(name)

    async def run(rollout):
        counts()[BEGUN] += 1
        await asyncio.sleep(length_of(rollout.params))
        count_end(time.monotonic())
        return _finish(rollout)

    async def small(rollout):
        await asyncio.sleep(length_of(rollout.params))
        _small_ends[rollout.job] += 1
        if _small_ends[rollout.job] == SMALL_SHARDS * SMALL_EACH:
            note_small(rollout.job, scored=time.monotonic())
        return _finish(rollout)

    return clippool.rollout(run if name.startswith("run") else small)
