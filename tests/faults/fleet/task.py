"""A rollout function that logs each run's start and end, in a file that the cluster knows nothing of."""

import asyncio
import json
import os
import random
import secrets
import time

import clippool

PASS_S, FAIL_S = (0.1, 0.3), (0.6, 1.2)


def _log(**line):
    with open(f"{os.environ['WORKER']}.runs", "a") as log:
        log.write(json.dumps(line) + "\n")


@clippool.rollout
async def run(rollout):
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
