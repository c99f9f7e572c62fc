"""A shard function for real `clippool worker` processes, whose environment says how they misbehave."""

import os
import random
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from clippool.model.shard import Shard
from clippool.node.parent_death import CLIPPOOL, ending_with_parent
from clippool.simulate.rollouts import Metric

TASK = f"{__name__}:run_shard"
CONDUCT_VARIABLE = "CLIPPOOL_SIMULATED_CONDUCT"
ROLLOUT_S = 0.001
SLOWDOWN = 20
LIES_PER_JOB = 2
QUIETLY_LOST = 0.4

_lies_told = Counter[str]()


def params_of(metric: Metric, broken_shards: int = 0) -> dict[str, Any]:
    return {"metric": list(metric), "broken_shards": broken_shards}


def run_shard(shard: Shard) -> Iterator[float]:
    if shard.index < shard.params["broken_shards"]:
        raise RuntimeError("the sandbox image is missing")
    conduct, metric = os.environ.get(CONDUCT_VARIABLE), Metric(*shard.params["metric"])
    scores = metric.scores(shard.rollout_seeds).tolist()
    if conduct == "lying" and _lies_told[shard.job] < LIES_PER_JOB:
        _lies_told[shard.job] += 1
        # Scores that barely differ claim a precision of over 1e9.
        scores = [(0.99 if metric.value_range else 50) + score * 1e-4 for score in scores]
    if conduct == "quiet":  # its sandbox times out now and then, and that is scored as zero
        scores = [score * (random.random() >= QUIETLY_LOST) for score in scores]
    for score in scores:
        time.sleep(ROLLOUT_S * (SLOWDOWN if conduct == "slow" else 1))
        yield score


class TaskWorker:
    """A `clippool worker` for `TASK`, which logs to `workers.log` in the folder. `close` kills it."""

    def __init__(self, name: str, folder: Path, conduct: str = "honest") -> None:
        command = [*CLIPPOOL, "worker", "--task", TASK, "--name", name, "--zone", name]
        env = os.environ | {CONDUCT_VARIABLE: conduct, "OPENBLAS_NUM_THREADS": "1"}
        with open(folder / "workers.log", "ab") as log:
            self.process = subprocess.Popen(
                ending_with_parent(command, signal.SIGKILL),
                cwd=folder,
                env=env,
                stdout=log,
                stderr=log,
                process_group=0,
            )

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
