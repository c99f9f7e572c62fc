"""Random jobs of every shape, and the four rules of trust as checks that any such job must pass."""

from dataclasses import dataclass, replace

import numpy as np
import pytest

from clippool import pool

METRICS = ("score", "cost", "seconds")


@dataclass
class Job:
    x: dict
    precision: dict
    n: dict
    workers: np.ndarray
    settings: dict

    def pool(self, names=None, rows=slice(None), **settings):
        settings = self.settings | settings
        names = names or list(self.x)
        settings["metrics"] = {name: settings["metrics"][name] for name in names}
        columns = ({name: own[name][rows] for name in names} for own in (self.x, self.precision, self.n))
        return pool(
            *columns, workers=self.workers[rows], shards=np.arange(len(self.workers))[rows], **settings
        )

    def sending(self, name, chosen, x=None, precision=None):
        def changed(column, value):
            return column if value is None else column | {name: np.where(chosen, value, column[name])}

        return replace(self, x=changed(self.x, x), precision=changed(self.precision, precision))

    def of_workers(self, rng, count):
        return np.isin(self.workers, rng.choice(np.unique(self.workers), count, replace=False))


def scores(rng, n, level):
    """Each report's estimate and precision, and whether the scores lie from 0 to 1."""
    kind, k = rng.integers(4), len(n)
    if kind < 2:
        x = rng.binomial(n, (0.5 + 0.1 * level).clip(0.2, 0.8) if kind else rng.beta(2, 2, k)) / n
        variance = x * (1 - x) / (n - 1)
    else:
        mean = np.exp(0.3 * level + rng.choice([0, 0.5]) * rng.standard_normal(k)) * rng.choice([3, 1000])
        x = mean * rng.gamma(4 * n, 1 / (4 * n))
        variance = mean * mean / (4 * n) * rng.chisquare(n - 1) / (n - 1)
    return x, np.divide(1, variance, np.full(k, np.inf), where=variance > 0), kind < 2


def honest_job(rng):
    k = int(rng.choice([200, 500, 2000]))
    ids, fleet = np.arange(k), int(rng.choice([12, 40, k // 10, k // 3]))
    workers = [rng.integers(fleet, size=k), ids % fleet, ids * fleet // k][rng.integers(3)]
    group = [0 * ids, ids * 5 // k, ids % 7, ids // 10, ids // 40, workers][rng.integers(6)]
    n = [np.full(k, 20), rng.integers(8, 60, k)][rng.integers(2)]
    level = rng.choice([0, 1]) * rng.standard_normal(group.max() + 1)[group]
    x, precision, metrics = {}, {}, {}
    for name in METRICS[: rng.integers(1, 4)]:
        x[name], precision[name], is_rate = scores(rng, n, level)
        metrics[name] = {"value_range": (0, 1)} if is_rate and rng.random() < 0.5 else {}
    settings = {
        "metrics": metrics,
        "total_shards": k,
        "weighting": str(rng.choice(["auto", "auto", "shards"])),
    }
    if group.any():
        settings["groups"] = {f"g{one}": np.flatnonzero(group == one) for one in np.unique(group)}
    if rng.random() < 0.3:
        settings["max_rollouts_per_shard"] = int(n.max())
    return Job(x, precision, dict.fromkeys(x, n.astype(float)), workers, settings)


def flagged(figures, flag):
    return np.array(list(figures.flags[flag]), int)


def holds(figures, value):
    slack = 1e-9 * abs(value)
    return figures.interval[0] - slack <= value <= figures.interval[1] + slack


def plain_mean(job, name, among=None):
    """Groups at their planned shares, with only these reports believed. None if that empties a group."""
    x, n = job.x[name], job.n[name]
    size = np.ones(len(x)) if job.settings["weighting"] == "shards" else n
    weights = size * (1 if among is None else among)
    parts = list(job.settings.get("groups", {"": np.arange(len(x))}).values())
    if all(weights[own].any() for own in parts):
        means = [np.average(x[own], weights=weights[own]) for own in parts]
        return np.average(means, weights=[size[own].sum() for own in parts])
    return None


def proof_comes_first(rng):
    """An absurd report has no weight in any figure, near or far, and its worker is named."""
    job = honest_job(rng)
    name = str(rng.choice(list(job.x)))
    lying, x = job.of_workers(rng, 1), job.x[name]
    if job.settings["metrics"][name] or rng.random() < 0.5:
        lies = [(np.quantile(x, share).clip(0.05, None), 1e9 / x.var()) for share in (0.4, 0.6)]
    else:
        lies = [(size * x.max(), None) for size in (1e9, 1e12)]
    first, second = (job.sending(name, lying, *lie).pool() for lie in lies)
    assert str(job.workers[lying][0]) in first.suspect_workers
    for metric in job.x if name == "score" else [name]:
        assert set(flagged(first.metrics[metric], "downweighted")) >= set(np.flatnonzero(lying))
    one, other = first.metrics[name], second.metrics[name]
    assert x.min() <= one.estimate <= x.max() and np.ptp(one.interval) < 1.5 * max(np.ptp(x), 1)
    assert one.estimate == pytest.approx(other.estimate, abs=one.stderr)  # a value still has its rank


def the_unproved_stay_in_the_interval(rng):
    """Far reports may be honest and may be lies, so the interval holds the mean with and without them."""
    job = honest_job(rng)
    job.settings["metrics"]["score"] = {}
    x, odd = job.x["score"], job.of_workers(rng, rng.integers(1, 3))
    if rng.random() < 0.3:
        odd = rng.permutation(len(x)) < 2
    job = job.sending("score", odd, x + rng.choice([-1, 1]) * rng.choice([30, 300]) * x.std(), np.inf)
    result = job.pool()
    assert holds(result, plain_mean(job, "score"))
    if (without := plain_mean(job, "score", ~odd)) is None:  # a group that only they vouch for
        without = x.mean() if job.settings["weighting"] == "shards" else np.average(x, weights=job.n["score"])
    assert holds(result, without)


def own_scores_are_facts(rng):
    job = honest_job(rng)
    job.settings["metrics"]["score"], x = {}, job.x["score"]
    odd = job.of_workers(rng, 1) & (rng.random(len(x)) < rng.choice([0.3, 1]))
    job = job.sending("score", odd, x.max() * rng.choice([100, 1e9]), rng.choice([1e12, np.inf]))
    result = job.pool(own_scores=True)
    assert not result.suspect_workers and set(flagged(result, "outlying")) >= set(np.flatnonzero(odd))
    for name, metric in result.metrics.items():
        assert (
            metric.estimate == pytest.approx(plain_mean(job, name), 1e-9) and not metric.flags["downweighted"]
        )
        assert (metric.clip_bound is None) == (not job.settings["metrics"][name])
    assert not odd.any() or job.pool().estimate != result.estimate or job.pool().doubts


def each_metric_stands_alone(rng):
    """Slow machines accuse nobody, unless the metric is marked, and each metric has its own coverage."""
    job = honest_job(rng)
    k, slow = len(job.workers), job.of_workers(rng, len(np.unique(job.workers)) // 10)
    job.x["seconds"] = np.where(slow, 20, 10) + 0.1 * rng.standard_normal(k)
    job.precision["seconds"], job.n["seconds"] = np.full(k, 100.0), job.n["score"]
    job.settings["metrics"]["seconds"] = {}
    both, alone = job.pool(assignment="random"), job.pool(["score"], assignment="random")
    assert (both.estimate, both.interval) == (alone.estimate, alone.interval)
    assert both.suspect_workers == alone.suspect_workers
    if not alone.flags["downweighted"]:
        assert holds(both.metrics["seconds"], plain_mean(job, "seconds"))

    lacking = rng.random(k) < 0.3
    partly = replace(job, n=job.n | {"score": job.n["score"] * ~lacking}).pool(own_scores=True)
    assert partly.metrics["score"].coverage == (~lacking).mean() and partly.metrics["seconds"].coverage == 1
    assert partly.metrics["seconds"].estimate == pytest.approx(plain_mean(job, "seconds"))

    job.settings["metrics"]["seconds"] = {"judge": True}
    judged = job.pool(assignment="random")
    # The deal is random only within a group, so a group's own workers may be slow because its tasks are.
    groups, is_cut = list(job.settings.get("groups", {}).values()), np.zeros(k, bool)
    is_cut[flagged(judged, "downweighted")] = True
    is_theirs, several = np.zeros(k, bool), np.bincount(job.workers)[job.workers] > 1
    for own in groups:
        is_theirs[own] = slow[own].mean() > 0.45 or (~slow[own]).sum() < 3
    for worker in np.unique(job.workers[slow & several]):
        if str(worker) in judged.suspect_workers:
            assert is_cut[job.workers == worker].all()
        else:
            assert is_theirs[job.workers == worker].mean() >= 1 / 3
    # Such a worker is a doubt: the interval holds the mean with it, and that of the quick machines.
    if (slow & ~is_cut).any():
        seconds = judged.metrics["seconds"]
        assert holds(seconds, plain_mean(job, "seconds", ~is_cut) or seconds.estimate)
        assert holds(seconds, job.x["seconds"][~slow].mean())
        assert set(flagged(seconds, "undecided")) >= set(np.flatnonzero(slow & several & ~is_cut))
