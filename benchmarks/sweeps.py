"""Simulated sweeps of models over one set of tasks, for the tests and benchmarks of `analysis`."""

import msgspec
import numpy as np

from benchmarks.compare import final_job
from benchmarks.folding import CountedDraw, fold
from clippool.analysis.evaluation import Counted, Evaluation, Singles
from clippool.model.provenance import LostDraw
from clippool.model.spec import Metric, Spec, key_of
from clippool.pooling.provenances import column_of
from clippool.stopping import Scores

# Suites, the share of shards that are missing, and the share of workers that score 0.
SETUPS = {"plain": (0, 0, 0), "groups": (5, 0, 0), "missing": (5, 0.015, 0), "liars": (5, 0, 0.05)}


def groups_of(tasks, suites):
    return {f"s{at}": [[at, tasks - 1, suites]] for at in range(suites)} or None


def _rates(rng, tasks, suites):
    return 0.1 + 0.5 * rng.beta(0.7, 0.7, tasks) + 0.02 * (np.arange(tasks) % (suites or 1))


def draw(rng, gains, tasks, setup="plain", rollouts=10):
    """Each model's scores by task and rollout, and its workers. A model's true mean rises with its gain."""
    suites, missing, lying = SETUPS[setup]
    rates = _rates(rng, tasks, suites)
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


# The suites of each set-up of single rollouts. In "lost", the costliest 2% of the draws are run again. In
# "shared", each rollout has a worker of its own, and a twentieth of the workers score 0 at no cost.
WITH_ROLLOUTS = {name: suites for name, (suites, *_) in SETUPS.items()} | {"lost": 0, "shared": 0}
MAX_COST = 100


def rollouts(rng, gains, tasks, suites):
    """Each model's rates, passes and costs. A task's rollouts cost alike, and a failure costs double."""
    rates, level = _rates(rng, tasks, suites), rng.lognormal(0, 0.6, (tasks, 1))
    for gain in gains:
        passed = rng.random((tasks, 10)) < rates[:, None] + gain
        yield (
            rates + gain,
            1.0 * passed,
            np.minimum(level * rng.lognormal(0, 0.4, passed.shape) * (2 - passed), MAX_COST),
        )


def with_rollouts(rng, gains, tasks, setup="plain"):
    (_, missing, lying), suites, found = SETUPS.get(setup, (0, 0, 0)), WITH_ROLLOUTS[setup], []
    for _, passed, cost in rollouts(rng, gains, tasks, suites):
        fleet, lost = tasks // 20, (cost > np.quantile(cost, 0.98)) & (setup == "lost")
        workers = rng.integers(fleet, size=(tasks, 10 if setup == "shared" else 1)) + np.zeros(10, int)
        is_broken = workers < fleet * (0.05 if setup == "shared" else lying)
        passed[lost], cost[lost] = 1, 1
        passed[is_broken] = cost[is_broken] = 0
        shards = np.sort((-cost.mean(axis=1)).argsort()[int(missing * tasks) :])
        found.append(folded(passed, cost, workers, lost, shards, groups=groups_of(tasks, suites)))
    return found


def folded(passed, cost, workers, lost, shards, **fields):
    """A job of single rollouts, each of which ran for as many seconds as it cost."""
    (tasks, size), metrics, reports = (
        passed.shape,
        {"pass": Metric((0, 1)), "cost": Metric((0, MAX_COST))},
        [],
    )
    for shard in shards:
        rows = zip(workers[shard].tolist(), passed[shard].tolist(), cost[shard].tolist(), strict=True)
        draws = {
            at: CountedDraw((f"w{worker}", None), scores[1], scores)
            for at, (worker, *scores) in enumerate(rows)
        }
        losses = [LostDraw(at, "retried") for at in np.flatnonzero(lost[shard]).tolist()]
        reports.append(fold(draws, losses, size, list(metrics), draws[0].worker))
    names = [one.provenance.worker for one in reports]
    scores = Scores(
        shards,
        np.reshape([one.values for one in reports], (-1, 2, 3))[:, ::-1],
        np.array(list(map(key_of, names)), np.uint64),
        0 * shards,
        column_of([one.provenance for one in reports]),
    )
    spec = Spec(tasks, 60, rollouts_per_shard=size, metrics=metrics, **fields)
    name_of = {key_of(name): name for name in names}.__getitem__
    found = Evaluation.pooled("job", spec, Counted(scores, name_of, 0 * scores.worker))
    values = np.column_stack([passed[shards].ravel(), cost[shards].ravel()])
    found.singles = Singles(shards.repeat(size), values, values[:, 1], np.full(len(values), None))
    return found
