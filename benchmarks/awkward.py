"""How often each figure and verdict is right on ties, small groups, unequal rollouts and preemption.

python -m benchmarks.awkward [SEEDS [FIRST_SEED [KIND...]]]
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from typing import NamedTuple

import numpy as np

import clippool
from benchmarks.folding import CountedDraw, fold
from clippool.analysis.evaluation import Counted, Evaluation, Singles
from clippool.model.provenance import LostDraw
from clippool.model.spec import Metric, Spec, key_of
from clippool.pooling.provenances import column_of
from clippool.stopping import Scores

TASKS, MODELS, MAX_STEPS, GAIN = 100, 8, 200, 0.4
FIGURES = "mean", "pass@3", "pass^3", "steps/pass", "median(steps)", "p90(steps)", "median(seconds)"
METRICS = {"pass": Metric((0, 1)), "steps": Metric((0, MAX_STEPS))}


class Kind(NamedTuple):
    level: float = 0.0  # the log-odds of a pass on a middling task
    spread: float = 1.5  # of the tasks' log-odds
    groups: tuple[int, ...] = ()  # their sizes
    rollouts: tuple[int, ...] = (10,)  # the models take these in turn. With 0, each task has 3 to 20
    preemptions_per_s: float = 0.0


KINDS = {
    "rare passes": Kind(level=-4.5),
    "rare failures": Kind(level=4.5),
    "all or nothing": Kind(spread=30),
    "small groups": Kind(groups=(3, 4, 5, 8, 10, 20, 50)),
    "small, hard groups": Kind(level=-3, groups=(3, 4, 5, 8, 10, 20, 50)),
    "20 rollouts and 3": Kind(level=-1.5, rollouts=(20, 3)),
    "3 to 20 by task": Kind(level=-1.5, rollouts=(0,)),
    "preemption": Kind(preemptions_per_s=0.005),
}


def _tasks(rng, count):
    """How easy each is, and how long."""
    return rng.normal(size=(count, 1)), rng.lognormal(1.5, 0.5, (count, 1))


def _rates(rng, kind, ease, gain):
    """Equal models are good at somewhat different tasks."""
    odds = kind.level + kind.spread * (ease + 0.3 * rng.normal(size=ease.shape) + gain / 1.5)
    return (1 + np.tanh(odds / 2)) / 2


def _draws(rng, rates, length, count):
    """Passes, steps and seconds. A failure takes three times as long."""
    passed = 1.0 * (rng.random((len(rates), count)) < rates)
    seconds = length * rng.lognormal(0, 0.4, passed.shape) * (3 - 2 * passed)
    return passed, np.minimum(np.ceil(seconds / 2), MAX_STEPS), seconds


@cache
def truth(kind, gain):
    rng = np.random.default_rng(0)
    ease, length = _tasks(rng, 2_000_000)
    _, steps, seconds = _draws(rng, rates := _rates(rng, kind, ease, gain), length, 1)
    of_passes = rates.mean(), 1 - ((1 - rates) ** 3).mean(), (rates**3).mean(), steps.mean() / rates.mean()
    quantiles = *np.quantile(steps, [0.5, 0.9], method="inverted_cdf"), np.median(seconds)
    return dict(zip(FIGURES, (*of_passes, *quantiles), strict=True))


def _shard(rng, kind, rate, length, size):
    """The draws that count, and those that were preempted before them."""
    counted, lost = {}, []
    while rollouts := [at for at in range(size) if at not in counted]:
        drawn = (one[0].tolist() for one in _draws(rng, rate, length, len(rollouts)))
        for at, passed, steps, seconds in zip(rollouts, *drawn, strict=True):
            age = rng.exponential(1 / kind.preemptions_per_s) if kind.preemptions_per_s else np.inf
            if age < seconds:
                lost.append(LostDraw(at, "preempted", age))
            else:
                counted[at] = CountedDraw((f"w{rng.integers(8)}", None), seconds, (passed, steps))
    return dict(sorted(counted.items())), lost


def job(rng, kind, tasks, number, gain=0.0, rates=None):
    (ease, length), planned = tasks, kind.rollouts[number % len(kind.rollouts)]
    rates = _rates(rng, kind, ease, gain) if rates is None else rates
    sizes = rng.integers(3, 21, TASKS) * (not planned) + planned
    shards = [_shard(rng, kind, rates[[at]], length[[at]], sizes[at]) for at in range(TASKS)]
    reports = [fold(own, lost, len(own), list(METRICS), own[0].worker) for own, lost in shards]
    names, at = [one.provenance.worker for one in reports], np.arange(TASKS)
    scores = Scores(
        at,
        np.reshape([one.values for one in reports], (-1, 2, 3)),
        np.array(list(map(key_of, names)), np.uint64),
        0 * at,
        column_of([one.provenance for one in reports]),
    )
    ends = np.cumsum(kind.groups).tolist()
    groups = {f"of {size}": [[end - size, end - 1]] for size, end in zip(kind.groups, ends, strict=True)}
    spec = Spec(TASKS, 60, rollouts_per_shard=planned or None, metrics=METRICS, groups=groups or None)
    name_of = {key_of(name): name for name in names}.__getitem__
    found = Evaluation.pooled(f"m{number}", spec, Counted(scores, name_of, 0 * scores.worker))
    rows = np.array([(*one.scores, one.seconds) for own, _ in shards for one in own.values()])
    found.singles = Singles(at.repeat(sizes), rows[:, :2], rows[:, 2], np.full(len(rows), None))
    return found


def _held(what, found, truths):
    """For the whole job, and for each of its groups that has the figure."""
    for name, one in found.items():
        for part, own in {"": one, **one.by_group}.items():
            yield f"{what}{name} {part}".strip(), own.interval[0] <= truths[name] <= own.interval[1]


def lists_a_sound_task(name, seed):
    """Between two runs of one model."""
    kind, rng = KINDS[name], np.random.default_rng([seed, list(KINDS).index(name), 1])
    tasks = _tasks(rng, TASKS)
    rates = _rates(rng, kind, tasks[0], 0.0)
    return bool(clippool.regressed(*(job(rng, kind, tasks, at, rates=rates) for at in range(2))).listed)


def trial(name, seed):
    kind, rng = KINDS[name], np.random.default_rng([seed, list(KINDS).index(name)])
    tasks, before, after = _tasks(rng, TASKS), truth(kind, 0.0), truth(kind, GAIN)
    equal = [job(rng, kind, tasks, number) for number in range(MODELS)]
    a, better = equal[0], job(rng, kind, tasks, MODELS + 1, GAIN)
    gains = {name: after[name] - before[name] for name in FIGURES}
    found = dict(_held("the result's ", {"mean": a.result}, before))
    found |= _held("compare's ", {"mean": clippool.compare(a, better)}, gains)
    for figure in FIGURES:
        try:
            found |= _held("", clippool.figures(a, figure), before)
            found |= _held("difference in ", clippool.compare_figures(a, better, figure), gains)
        except clippool.Invalid:  # as for a ratio to no passes
            continue
    outcome = clippool.gate(clippool.compare(better, a), gains["mean"]).outcome
    tables = clippool.rank(equal).tables()
    return found | {
        "no task regresses in a rerun": not lists_a_sound_task(name, seed),
        "a loss of the margin does not pass": outcome != "pass",
        "a loss of the margin is not called worse": outcome != "worse",
        "no win among equal models": not any(one.beats for _, table in tables for one in table),
        "power: the better model wins": clippool.rank([a, better]).overall[0].worst == 1,
    }


def main(seeds=400, first=40_000, *chosen):
    own = range(int(first), int(first) + int(seeds))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for kind in chosen or KINDS:
            trials = list(pool.map(partial(trial, kind), own))
            for name in dict.fromkeys(name for one in trials for name in one):
                held = [one[name] for one in trials if name in one]
                print(f"{kind} | {name} | {np.mean(held):.1%} of {len(held)}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
