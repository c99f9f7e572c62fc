"""Tasks for real `clippool worker` processes, whose environment says how they misbehave."""

import os
import random
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from clippool.model.shard import Rollout, Shard, rollout
from clippool.node.parent_death import CLIPPOOL, ending_with_parent
from clippool.simulate.rollouts import Metric

TASK = f"{__name__}:run_shard"  # a liar can claim a precision only for a shard that it runs whole
CONDUCT_VARIABLE = "CLIPPOOL_SIMULATED_CONDUCT"
ROLLOUT_S = 0.001
SLOW_OUTCOME = 3  # a rollout that scores below the truth takes this many times as long
SLOWDOWN = 20
LIES_PER_JOB = 2
QUIETLY_LOST = 0.4

_lied_about = defaultdict[str, set[int]](set)  # shards, by job


def params_of(metric: Metric, broken_shards: int = 0) -> dict[str, Any]:
    return {"metric": list(metric), "broken_shards": broken_shards}


@rollout
def run_rollout(rollout: Rollout) -> float:
    """It ignores its seed, and its length depends on its score, as an agent's does."""
    if rollout.shard < rollout.params["broken_shards"]:
        raise RuntimeError("the sandbox image is missing")
    conduct, metric = os.environ.get(CONDUCT_VARIABLE), Metric(*rollout.params["metric"])
    score = metric.score(random.getrandbits(62))
    time.sleep(
        ROLLOUT_S * (SLOW_OUTCOME if score < metric.truth else 1) * (SLOWDOWN if conduct == "slow" else 1)
    )
    if conduct == "lying":
        if len(lied_about := _lied_about[rollout.job]) < LIES_PER_JOB:
            lied_about.add(rollout.shard)
        if rollout.shard in lied_about:  # scores that barely differ claim a precision of over 1e9
            return (0.99 if metric.value_range else 50) + score * 1e-4
    if (
        conduct == "quiet" and random.random() < QUIETLY_LOST
    ):  # its sandbox timed out, which it scores as zero
        return 0
    return score


def run_shard(shard: Shard) -> Iterator[float]:
    """The same rollouts, as a shard function."""
    for index, seed in enumerate(shard.rollout_seeds):
        yield run_rollout(Rollout(shard.job, shard.index, index, None, seed, shard.params, shard.attempt))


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
