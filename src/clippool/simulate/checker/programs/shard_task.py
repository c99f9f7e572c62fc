"""The task of the load's `clippool worker` processes. The checker can work out each shard's scores itself."""

import random
import time
from collections.abc import Iterable, Iterator
from typing import Any

NAME = "shard_task:run"


def scores(kind: str, seeds: Iterable[int]) -> list[float]:
    draws = [random.Random(seed).random() for seed in seeds]
    return [{"pass_fail": float(draw < 0.4), "graded": draw, "cost": draw**-0.2}[kind] for draw in draws]


def run(shard: Any) -> Iterator[float]:
    flaky = shard.params["flaky"]
    if shard.index in shard.params["broken"] or (flaky and random.random() < 0.02):
        raise RuntimeError("this attempt fails on purpose")
    pause_s = (0.3 if random.random() < 0.03 else 0.01) if flaky else 0.001
    for score in scores(shard.params["kind"], shard.rollout_seeds):
        time.sleep(pause_s)
        yield score
