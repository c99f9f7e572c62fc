"""Simulated sweeps of models over one set of tasks, for the tests and benchmarks of `analysis`."""

import msgspec
import numpy as np

from benchmarks.compare import final_job
from clippool.analysis.evaluation import Evaluation

# Suites, the share of shards that are missing, and the share of workers that score 0.
SETUPS = {"plain": (0, 0, 0), "groups": (5, 0, 0), "missing": (5, 0.015, 0), "liars": (5, 0, 0.05)}


def groups_of(tasks, suites):
    return {f"s{at}": [[at, tasks - 1, suites]] for at in range(suites)} or None


def draw(rng, gains, tasks, setup="plain", rollouts=10):
    """Each model's scores by task and rollout, and its workers. A model's true mean rises with its gain."""
    suites, missing, lying = SETUPS[setup]
    rates = 0.1 + 0.5 * rng.beta(0.7, 0.7, tasks) + 0.02 * (np.arange(tasks) % (suites or 1))
    for gain in gains:
        scores = 1.0 * (rng.random((tasks, rollouts)) < rates[:, None] + gain)
        workers = rng.integers(fleet := max(tasks // 20, 1), size=tasks)
        scores[workers < lying * fleet * (rng.random() < 0.5)] = 0  # in half of the jobs
        scores[(scores.mean(axis=1) + rng.random(tasks) / 100).argsort()[: int(missing * tasks)]] = np.nan
        yield scores, workers


def evaluation(name, scores, workers=None, **fields):
    job, reports = final_job(scores, workers, **{"value_range": (0, 1)} | fields)
    return Evaluation.of(msgspec.structs.replace(job, id=name), reports)


def sweep(rng, gains, tasks, setup="plain"):
    groups = groups_of(tasks, SETUPS[setup][0])
    return [
        evaluation(f"m{at:02}", *own, groups=groups, rollouts_per_shard=10)
        for at, own in enumerate(draw(rng, gains, tasks, setup))
    ]
