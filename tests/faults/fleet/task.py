"""A task that logs each run's start and end, in a file that the cluster knows nothing of."""

import asyncio
import json
import os
import random
import secrets
import time

import clippool
from clippool.model.shard import InOrder
from clippool.worker.child.run import current_run

PASS_S, FAIL_S = (0.1, 0.3), (0.6, 1.2)


def _log(**line):
    with open(f"{os.environ['WORKER']}.runs", "a") as log:
        log.write(json.dumps(line) + "\n")


@clippool.rollout
async def as_rollout(rollout):
    """A failure takes longer than a pass. Each score is a little off 0 or 1, so no two runs give the same."""
    passes, uri = random.random() < 0.5, secrets.token_hex(8)
    score = abs(passes - random.random() / 1000)
    _log(
        uri=uri,
        job=rollout.job,
        shard=rollout.shard,
        rollout=rollout.index,
        attempt=rollout.attempt,
        worker=os.environ["WORKER"],
        start=time.monotonic(),
    )
    rollout.set_uri(uri)
    try:
        await asyncio.sleep(random.uniform(*PASS_S if passes else FAIL_S))
    except asyncio.CancelledError:
        _log(uri=uri, end=time.monotonic())
        raise
    _log(uri=uri, end=time.monotonic(), score=score)
    return score


def _begin(shard, index):
    """Its score stands for its `uri`. A replay is no draw, and is not logged."""
    passes = random.random() < 0.5
    score = abs(passes - random.random() / 1000)
    if is_draw := index >= current_run().grant.rollout % len(shard.rollout_seeds):
        names = {"job": shard.job, "shard": shard.index, "rollout": index, "attempt": shard.attempt}
        _log(uri=repr(score), **names, worker=os.environ["WORKER"], start=time.monotonic())
    return score, random.uniform(*PASS_S if passes else FAIL_S), is_draw


def _end(begun):
    """It waits for these rollouts, which run together."""
    has_ended = False
    try:
        time.sleep(max(seconds for _, seconds, _ in begun))
        has_ended = True
    finally:
        for score, _, is_draw in begun:
            if is_draw:
                _log(uri=repr(score), end=time.monotonic(), score=score if has_ended else None)
    return InOrder(score for score, _, _ in begun)


def as_generator(shard):
    for index, _ in enumerate(shard.rollout_seeds):
        yield from _end([_begin(shard, index)])


def as_list(shard):
    return _end([_begin(shard, index) for index in range(len(shard.rollout_seeds))])


run = globals()[f"as_{os.environ.get('FORM', 'rollout')}"]
