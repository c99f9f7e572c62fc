"""An independent check of estimator 9, on jobs that its tuning never saw. Journal 1901 has the figures.

python -m experiments.estimator_check small|lost [TRIALS] [WORD ...]
"""

import sys

import numpy as np

from clippool import pool
from clippool.model.provenance import LostDraw, Provenance
from tests.pooling.worlds import Run, compare, holds

UNIT = {"value_range": (0, 1)}


def columns(scores):
    """Estimates, precisions and n, from each shard's row of scores. NaN is no score."""
    n = (~np.isnan(scores)).sum(axis=1)
    mean = np.nansum(scores, axis=1) / np.maximum(n, 1)
    squares = np.nansum((scores - mean[:, None]) ** 2, axis=1)
    return mean, np.divide(n * (n - 1), squares, np.full(len(n), np.inf), where=squares > 1e-20), n


def passes(rng, rates, n):
    run = Run.of_passes(rng, rates, n, 0)
    return run.x, run.precision, run.n


def lone_shards(rng, count, n, shape, settings):
    result = pool(*passes(rng, rng.beta(*shape, count), n), groups=range(count), **settings)
    return [(result.interval, shape[0] / sum(shape))]


def small_group(rng, size, shape, settings):
    rates = np.r_[rng.beta(*shape, size), rng.beta(6, 3, 150)]
    result = pool(*passes(rng, rates, 8), groups=["a"] * size + ["b"] * 150, equal_groups=True, **settings)
    truth = shape[0] / sum(shape)
    return [(result.interval, (truth + 2 / 3) / 2), (result.by_group["a"].interval, truth)]


def tied_ratings(rng, size, share):
    """A judge's 1 to 5. The small group's tasks get all fives, but for a few that get all ones."""
    tied = np.where(rng.random((size, 1)) < share, 1.0, np.full(6, 5.0))
    scores, groups = np.r_[tied, rng.integers(1, 6, (120, 6))], ["a"] * size + ["b"] * 120
    result = pool(
        *columns(scores), groups=groups, workers=rng.integers(7, size=size + 120), value_range=(1, 5)
    )
    return [(result.by_group["a"].interval, 5 - 4 * share)]


def partly_broken(rng, workers, size, n, keeps):
    worker, group = rng.integers(workers, size=4 * size), np.arange(4 * size) % 4
    rates = rng.beta(7, 3, 4 * size) * np.where((worker == 0) & (group == 0), keeps, 1)
    return [(pool(*passes(rng, rates, n), workers=worker, groups=group, **UNIT).by_group["0"].interval, 0.7)]


def five_costs(rng, kind, by):
    costs, mean = {
        "weibull": (rng.weibull(0.5, 30), 2),
        "pareto": (1 + rng.pareto(2.2, 30), 2.2 / 1.2),
        "a tenth cost 15": (np.where(rng.random(30) < 0.1, 15, 1) * rng.gamma(5, 0.2, 30), 2.4),
    }[kind]
    group, worker = np.arange(30) // 5, np.arange(30) % 7
    a, b = (Run.of_rollouts(own * costs[:, None] * rng.gamma(20, 0.05, (30, 6)), worker) for own in (1, by))
    found = compare(a, b, group=group, value_range=None)
    return [(found.by_group["g0"].interval, (by - 1) * mean), (found.interval, (by - 1) * mean)]


SMALL = [
    *(
        (lone_shards, *case, settings)
        for case in ((2, 300, (2, 2)), (4, 150, (1, 3)), (12, 1000, (0.5, 2)), (57, 250, (5, 2)))
        for settings in (UNIT, {})
    ),
    *(
        (small_group, *case, settings)
        for case in ((1, (0.5, 0.5)), (4, (0.1, 0.6)), (7, (2, 0.15)), (25, (0.02, 0.5)))
        for settings in (UNIT, {})
    ),
    *((tied_ratings, *case) for case in ((6, 0.15), (40, 0.03))),
    *(
        (partly_broken, *case)
        for case in ((3, 45, 4, 0.6), (6, 90, 3, 0.5), (8, 200, 10, 0.8), (2, 40, 5, 0.7), (4, 20, 1, 0))
    ),
    *((five_costs, kind, by) for kind in ("weibull", "pareto", "a tenth cost 15") for by in (0.7, 1.15)),
]


def lost_draws(rng, shards, n, *faults):
    """Three suites, whose failures run longer. The metrics are passes, a judge's rating and tokens."""
    group, worker = np.arange(shards) % 3, rng.integers(20, size=shards)
    means = np.array([0.25, 0.5, 0.8])
    rates, pace = rng.beta(3 * means[group], 3 * (1 - means[group]))[:, None], (1 + group)[:, None]
    scores, seconds, is_open = np.zeros((shards, n, 3)), np.zeros((shards, n)), np.ones((shards, n), bool)
    lost, life = [[] for _ in group], np.full((shards, 1), 30.0)
    if "spot workers" in faults:
        life = np.where(worker < 7, 10.0, 1e9)[:, None]
    while is_open.any():
        passed = rng.random((shards, n)) < rates
        length = rng.gamma(3, 1 / 3, (shards, n)) * np.where(passed, 1, 3) * pace
        rating = 1.0 + 2 * passed + rng.integers(3, size=(shards, n))
        if "judge gaps" in faults:
            rating[rng.random((shards, n)) < 0.03] = np.nan
        scores[is_open] = np.dstack([passed, rating, 100 * length])[is_open]
        seconds[is_open] = length[is_open]
        crashes = ~passed & (rng.random((shards, n)) < 0.05 * ("crashes" in faults))
        crash_age = np.where(crashes, length * rng.random((shards, n)), np.inf)
        age = np.minimum(crash_age, life * rng.exponential(size=(shards, n)))
        is_open &= age < length
        for shard, at in np.argwhere(is_open).tolist():
            cause = "crashed" if age[shard, at] == crash_age[shard, at] else "preempted"
            lost[shard].append(LostDraw(at, cause, float(age[shard, at])))
    lies = worker == 0
    if "lying scores" in faults:
        scores[lies] = 1, 5, 1e5
    if "lying lengths" in faults:
        seconds[lies] = np.where(scores[lies, :, 0], 1e5, 0.01)
    if "milliseconds" in faults:
        seconds[lies] *= 1000
    if "lying losses" in faults:
        for shard in lies.nonzero()[0]:
            lost[shard] = [LostDraw(at % n, "preempted", 12.0) for at in range(2 * n)]
    provenance = [
        Provenance(str(own), lost=tuple(draws), seconds=s.astype("<f4").tobytes(), scores=y.tobytes())
        if own >= 4 or "untimed workers" not in faults
        else Provenance(str(own), lost=tuple(draws))
        for own, draws, s, y in zip(worker, lost, seconds, scores, strict=True)
    ]
    counted = rng.permutation(seconds.sum(axis=1).argsort()[: shards - shards // 25 * ("missing" in faults)])
    metrics = {"pass": UNIT, "rating": {"value_range": (1, 5)}, "tokens": {}}
    each = [columns(scores[counted, :, at]) for at in range(3)]
    result = pool(
        *(dict(zip(metrics, own, strict=True)) for own in zip(*each, strict=True)),
        metrics=metrics,
        shards=counted,
        total_shards=shards,
        rollouts_per_shard=n,
        workers=worker[counted],
        groups={str(at): range(at, shards, 3) for at in range(3)} if "no groups" not in faults else None,
        provenance=[provenance[at] for at in counted],
    )
    truths = means, 2 + 2 * means, 100 * (3 - 2 * means) * [1, 2, 3]
    found = [(result.metrics[name].interval, own.mean()) for name, own in zip(metrics, truths, strict=True)]
    found.append((result.interval_these_tasks, rates.mean()))
    return found + [(one.interval, means[int(name)]) for name, one in result.by_group.items()]


FAULTS = "no groups", "spot workers", "judge gaps", "crashes", "missing", "untimed workers"
LIES = "lying scores", "lying lengths", "milliseconds", "lying losses"
LOST = [
    (lost_draws, *size, *faults)
    for size in ((240, 6), (600, 1))
    for faults in ((), *zip(FAULTS + LIES), FAULTS[1:] + LIES[:1])
]

if __name__ == "__main__":
    trials = int(sys.argv[2]) if sys.argv[2:] else 400
    for number, (case, *arguments) in enumerate({"small": SMALL, "lost": LOST}[sys.argv[1]]):
        if all(word in f"{case.__name__} {arguments}" for word in sys.argv[3:]):
            rows = [case(np.random.default_rng([1901, number, trial]), *arguments) for trial in range(trials)]
            covers = np.mean([[holds(*one) for one in row] for row in rows], axis=0)
            width = np.median([np.ptp(row[0][0]) for row in rows])
            print(case.__name__, arguments, *(f"{one:.1%}" for one in covers), f"{width:.3g}", flush=True)
