"""How often ranks, gates, lists of regressed tasks, figures and plans are right, on simulated sweeps.

python -m benchmarks.questions [SEEDS [TASKS [FIRST_SEED [QUESTION...]]]]
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import pairwise

import numpy as np

import clippool
from benchmarks.sweeps import SETUPS, WITH_ROLLOUTS, rollouts, sweep, with_rollouts

FIGURES = "pass@5", "pass^3", "cost/pass", "p95(cost)", "median(seconds)"
GAIN = 0.05


@cache
def truths(suites):
    """Of each figure, for a gain of 0 and of `GAIN`."""
    found = []
    for rates, passed, cost in rollouts(np.random.default_rng(0), [0, GAIN], 1_000_000, suites):
        own = 1 - ((1 - rates) ** 5).mean(), (rates**3).mean(), cost.mean() / passed.mean()
        found.append(
            dict(zip((*FIGURES, "mean"), (*own, *np.quantile(cost, [0.95, 0.5]), rates.mean()), strict=True))
        )
    return found


def _holds(found, truth):
    return found.interval[0] <= truth <= found.interval[1]


def figures(rng, tasks, setup):
    (a, b), (before, after) = with_rollouts(rng, [0, GAIN], tasks, setup), truths(WITH_ROLLOUTS[setup])
    found, tags = {}, {"some": rng.permutation(tasks)[: tasks // 5]}
    for name, one in clippool.figures(a, *FIGURES, by_group=False).items():
        found[name] = _holds(one, before[name])
    for name, one in clippool.compare_figures(a, b, *FIGURES, by_group=False).items():
        found[f"difference in {name}"] = _holds(one, after[name] - before[name])
    found["a tag's mean"] = _holds(
        clippool.figures(a, tags=tags, by_group=False)["mean"].by_tag["some"], before["mean"]
    )
    of_tag = clippool.compare_figures(a, b, tags=tags, by_group=False)["mean"].by_tag["some"]
    return found | {"difference in a tag's mean": _holds(of_tag, GAIN)}


def false_wins(rng, tasks, setup):
    tables = clippool.rank(sweep(rng, [0] * 20, tasks, setup)).tables()
    return {"a false win among 20 equal models": any(one.beats for _, table in tables for one in table)}


def ranks(rng, tasks, setup):
    tables = clippool.rank(sweep(rng, np.linspace(0.15, 0, 16), tasks, setup)).tables()
    return {
        "all ranks of 16 models hold": all(
            one.best <= 1 + int(one.job[1:]) <= one.worst for _, table in tables for one in table
        )
    }


def gates(rng, tasks, setup):
    """The second is worse by just the margin, and the third is like the second."""
    worse, alike = pairwise(sweep(rng, [0.02, 0, 0], tasks, setup))
    outcome = clippool.gate(clippool.compare(*worse), 0.02).outcome
    return {
        "a loss of the margin passes": outcome == "pass",
        "a loss of the margin is called worse": outcome == "worse",
        "an equal model has a regressed task": bool(clippool.regressed(*alike).listed),
    }


def plans(rng, tasks, setup):
    [design] = clippool.plan(*sweep(rng, [0, 0.02], tasks, setup), difference=0.02, rollouts=[10]).designs
    found = clippool.compare(*sweep(rng, [0, 0.02], design.tasks, setup))
    return {"a run planned for 80% shows its gain": found.interval[0] > 0}


QUESTIONS = {
    plans: ("plain", "groups"),
    figures: WITH_ROLLOUTS,
    false_wins: SETUPS,
    ranks: SETUPS,
    gates: SETUPS,
}


def _trial(question, tasks, setup, seed):
    return question(np.random.default_rng([seed, tasks, len(setup)]), tasks, setup)


def main(seeds=400, tasks=400, first=1000, *chosen):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for question, setups in QUESTIONS.items():
            if chosen and question.__name__ not in chosen:
                continue
            own = range(int(first), int(first) + int(seeds))
            runs = [list(pool.map(partial(_trial, question, int(tasks), setup), own)) for setup in setups]
            print(f"| | {' | '.join(setups)} |")
            for name in runs[0][0]:
                shares = (f"{np.mean([one[name] for one in trials]):.1%}" for trials in runs)
                print(f"| {name} | {' | '.join(shares)} |", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
