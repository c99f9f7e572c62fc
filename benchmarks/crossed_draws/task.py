"""A task in each of its three forms. It logs every draw's start and end, and no two draws score the same.

Workers of release 0.9 import it too.
"""

import asyncio
import json
import os
import random
import time
from contextlib import contextmanager

import clippool

LONGEST_S = 1.5


def _log(*fields):
    with open(os.environ["DRAW_LOG"], "ab", buffering=0) as log:
        log.write(json.dumps([time.monotonic(), *fields]).encode() + b"\n")


@contextmanager
def _draw(given, shard, index, seed):
    """Gives its scores and its length. The higher it scores, the longer it takes."""
    who, id, params = os.environ["WHO"], os.urandom(8).hex(), given.params
    score = random.Random(seed if params.get("seeded") else None).random()
    length_s = 0.05 + LONGEST_S * score**3
    score *= 1e-3 if who.startswith("liar") else 1
    _log(id, given.job, shard, index, given.attempt, who, score)
    try:
        if random.Random().random() < params.get("errors", 0):
            raise ValueError("the sandbox is full")
        yield {"pass": score, "cost": 1 - score} if params.get("metrics") else score, length_s
    finally:
        _log(id)


async def single(rollout):
    with _draw(rollout, rollout.shard, rollout.index, rollout.seed) as (scores, length_s):
        await asyncio.sleep(length_s)
    return scores


if hasattr(clippool, "rollout"):
    single = clippool.rollout(single)


def generator(shard):
    for index, seed in enumerate(shard.rollout_seeds):
        with _draw(shard, shard.index, index, seed) as (scores, length_s):
            time.sleep(length_s)
        yield scores


def listed(shard):
    return list(generator(shard))
