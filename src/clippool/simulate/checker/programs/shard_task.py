"""The task of the load's `clippool worker` processes. The checker knows what each rollout may score."""

import os
import random
import time
from collections.abc import Iterator
from typing import Any

import clippool

NAME = "shard_task:run"
FORM_VARIABLE = "CLIPPOOL_CHECKED_FORM"


def possible_scores(kind: str, seed: int) -> list[float]:
    """An `unseeded` rollout scores low or high by chance. Its seed only marks the score as that rollout's."""
    draw = random.Random(seed).random()
    if kind == "unseeded":
        return [draw / 4, 1 - draw / 8]
    return [{"pass_fail": float(draw < 0.4), "graded": draw, "cost": draw**-0.2}[kind]]


def _score(params: Any, shard: int, seed: int) -> float:
    flaky = params["flaky"]
    if shard in params["broken"] or (flaky and random.random() < 0.004):
        raise RuntimeError("this attempt fails on purpose")
    score = random.choice(possible_scores(params["kind"], seed))
    time.sleep((1.5 if score < 0.5 and random.random() < 0.012 else 0.01) if flaky else 0.001)
    return score


def run_shard(shard: Any) -> Iterator[float]:
    for seed in shard.rollout_seeds:
        yield _score(shard.params, shard.index, seed)


def run_rollout(rollout: Any) -> float:
    return _score(rollout.params, rollout.shard, rollout.seed)


run = clippool.rollout(run_rollout) if os.environ.get(FORM_VARIABLE) == "rollout" else run_shard
