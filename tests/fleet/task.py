"""A rollout that writes down its start, and may then wait for a file."""

import asyncio
import os

import clippool


def score(shard, index):
    return (shard * 7 + index * 3) % 11 / 10


@clippool.rollout
async def run(rollout):
    params, who = rollout.params, os.environ["WHO"]
    with open(params["starts"], "a") as starts:
        starts.write(f"{rollout.shard} {rollout.index} {who}\n")
    while rollout.shard >= params["held_from"] and not os.path.exists(params["go"]):
        await asyncio.sleep(0.05)
    if rollout.shard == params.get("failing"):
        raise KeyError("no such tool")
    rollout.set_uri(f"{rollout.shard}/{rollout.index}/{who}")
    return score(rollout.shard, rollout.index)
