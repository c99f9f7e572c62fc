"""How often stopped jobs' intervals miss, and how many rollouts they save, on a simulated fleet.

    python benchmarks/stopping.py [--jobs 1000] [--processes 6] [--only REGEX] [--public FOLDER]

A job has 2,000 shards of 20 rollouts, on 600 workers. `Rule.advise` says what to deal, and `pool_to_goal`
gives the result. A failure takes three times as long as a pass. Every shard that was started is paid for in
full. `--public` adds pairs of real models, from the files that `public_results.py` lists.
"""

import argparse
import heapq
import json
import math
import re
from collections import defaultdict, deque
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from clippool.model.job import Job
from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.pooling import arguments_of, pool_counted
from clippool.stopping import Rule, Scores, pool_to_goal, with_baseline

SHARDS, ROLLOUTS, WORKERS, LIARS = 2000, 20, 600, 6
READ_AT = 0.9, 0.98, 0.99, 1.0  # of a look. The service reads more often, which can only stop it sooner
VERDICT = Goal(baseline="old", margin=0.02)


class Tasks(NamedTuple):
    scores: np.ndarray
    truth: float  # the mean over the population of tasks, or the difference from the baseline
    goal: Goal
    old: np.ndarray | None = None
    n: int = ROLLOUTS
    groups: dict | None = None
    equal_groups: bool = False


class Fleet(NamedTuple):
    spread: float = 0.5  # of the logarithm of a shard's time
    lie: float | None = None  # what the first `LIARS` workers report
    pace: float = 1  # a liar's time, as a share of an honest worker's
    assignment: str = "random"
    workers: int = WORKERS
    is_capped: bool = True  # each worker gets only its share of a look


def passes(rng, rates):
    return rng.binomial(ROLLOUTS, rates) / ROLLOUTS


def differing(rng, half_width=0.03):
    return Tasks(passes(rng, rng.random(SHARDS)), 0.5, Goal(half_width))


def rare(rng, share, half_width):
    return Tasks((rng.random(SHARDS) < share) * 1.0, share, Goal(half_width))


def rarely_failing(rng):
    return Tasks(passes(rng, np.full(SHARDS, 0.999)), 0.999, Goal(0.01))


def paired(rng, gain, old=None):
    """Tasks differ, and so do their changes."""
    old = rng.random(SHARDS) if old is None else old
    new = rng.beta(10 * old + 1e-9, 10 * (1 - old) + 1e-9)
    return Tasks(
        passes(rng, new + 2 * gain * (1 - new if gain > 0 else new)), gain, VERDICT, passes(rng, old)
    )


def breaking(rng, share):
    """A share of the tasks falls from always passing to never, and nothing else changes."""
    breaks, solved = rng.random(SHARDS) < share, rng.random(SHARDS) < 0.5
    return Tasks((solved & ~breaks) * 1.0, -share, VERDICT, (solved | breaks) * 1.0)


def grouped(rng, count, against_baseline=False):
    """Suites of very different sizes and difficulties."""
    sizes = 1 + rng.multinomial(SHARDS - count, rng.dirichlet(np.ones(count)))
    means, ends = rng.uniform(0.05, 0.95, count).repeat(sizes), sizes.cumsum().tolist()
    groups = {f"g{at}": [[end - int(sizes[at]), end - 1]] for at, end in enumerate(ends)}
    rates = rng.beta(8 * means, 8 * (1 - means))
    tasks = (
        paired(rng, 0.0, rates) if against_baseline else Tasks(passes(rng, rates), means.mean(), Goal(0.03))
    )
    return tasks._replace(groups=groups)


def small_group(rng):
    """A suite of 100 tasks counts as much as the other 1,900, and a fifth of its tasks pass."""
    rates = np.where(np.arange(SHARDS) < 100, rng.random(SHARDS) < 0.2, 0.02)
    groups = {"small": [[0, 99]], "large": [[100, SHARDS - 1]]}
    return Tasks(passes(rng, rates), 0.11, Goal(0.08), groups=groups, equal_groups=True)


@cache
def models_in(folder):
    """By benchmark, each model's score for each task."""
    found = defaultdict(lambda: defaultdict(dict))
    for path in sorted(folder.glob("performances_generation.json")):
        for row in json.loads(path.read_text())["performances"]:
            found["LiveCodeBench"][row["model"]][row["question_id"]] = row["pass@1"] / 100
    for path in folder.glob("leaderboards.json"):
        [board] = [one for one in json.loads(path.read_text())["leaderboards"] if one["name"] == "bash-only"]
        for entry in board["results"]:
            for task, details in (entry.get("per_instance_details") or {}).items():
                found["SWE-bench"][entry["name"]][task] = float(details["resolved"])
    for path in sorted(folder.glob("cruxeval_output.jsonl")):
        for row in map(json.loads, path.read_text().splitlines()):
            found["CRUXEval"][f"{row['model']} {row['hyperparams']}"][row["example"]] = float(row["result"])
    return {name: list(models.values()) for name, models in found.items()}


def real_pair(rng, folder, benchmark, max_gap=1.0):
    """Two models at random. The tasks that both ran are the population, and 2,000 are drawn from it."""
    models = models_in(folder)[benchmark]
    while True:
        a, b = (models[at] for at in rng.choice(len(models), 2, replace=False))
        both = np.array([(a[task], b[task]) for task in a if task in b])
        if len(both) >= 100 and abs(gap := both[:, 1].mean() - both[:, 0].mean()) <= max_gap:
            old, new = both[rng.integers(len(both), size=SHARDS)].T
            return Tasks(new, gap, VERDICT, old, n=10 if benchmark == "LiveCodeBench" else 1)


def cases(public):
    honest, slow, unknown = Fleet(), Fleet(spread=1.5), Fleet(assignment="unknown")
    yield "tasks differ, to ±0.03", differing, (), honest
    yield "gain of 0.05", paired, (0.05,), honest
    yield "no change", paired, (0.0,), honest
    yield "gain of 0.01", paired, (0.01,), honest
    yield "2.1% of tasks break", breaking, (0.021,), honest
    yield "1% of tasks pass, to ±0.01", rare, (0.01, 0.01), honest
    yield "97% of tasks pass, to ±0.02", rare, (0.97, 0.02), honest
    yield "0.1% of rollouts fail, to ±0.01", rarely_failing, (), honest
    yield "8 groups, to ±0.03", grouped, (8,), honest
    yield "50 groups, to ±0.03", grouped, (50,), honest
    yield "8 groups, no change", grouped, (8, True), honest
    yield "very slow failures, to ±0.03", differing, (), slow
    yield "very slow failures, no change", paired, (0.0,), slow
    yield "own scheduler, no change", paired, (0.0,), unknown
    for name, liars in ("1% lie", Fleet(lie=1.0)), ("1% lie at once", Fleet(lie=1.0, pace=0)):
        yield f"{name}, to ±0.03", differing, (), liars
        yield f"{name}, no change", paired, (0.0,), liars
    yield "1% lie at once, gain of 0.05", paired, (0.05,), Fleet(lie=0.0, pace=0)
    yield "1% lie at once, 1% of tasks pass", rare, (0.01, 0.01), Fleet(lie=1.0, pace=0)
    uncapped, few = Fleet(lie=1.0, pace=0, is_capped=False), Fleet(workers=20, is_capped=False)
    yield "1% lie at once, no cap, to ±0.03", differing, (), uncapped
    yield "1% lie at once, no cap, no change", paired, (0.0,), uncapped
    yield "20 workers, to ±0.03", differing, (), few
    yield "20 workers, gain of 0.05", paired, (0.05,), few
    yield "20 workers, no change", paired, (0.0,), few
    for benchmark in models_in(public) if public else ():
        yield f"pairs of models, {benchmark}", real_pair, (public, benchmark), honest
    if public:
        yield "pairs within 0.02, SWE-bench", real_pair, (public, "SWE-bench", 0.02), honest
    yield "1% lie quickly, no change", paired, (0.0,), Fleet(lie=1.0, pace=0.25)
    yield "a small group weighs half, to ±0.08", small_group, (), honest


def as_scores(shards, x, worker, n):
    x = x[shards]
    variance = x * (1 - x) / max(n - 1, 1)
    precision = np.divide(1, variance, out=np.full(len(x), math.inf), where=(variance > 0) & (n > 1))
    values = np.stack([x, precision, np.full(len(x), n)], axis=1)[:, None]
    return Scores(shards, values, worker[shards].astype(np.uint64) + 1, np.zeros(len(x), np.int64))


def fields_of(tasks):
    groups = {"groups": tasks.groups, "equal_groups": tasks.equal_groups}
    return {"shards": SHARDS, "value_range": (0, 1), "rollouts_per_shard": tasks.n, **groups}


def times_of(rng, tasks, fleet):
    """Each shard's, on an honest worker."""
    return (3 - 2 * tasks.scores) * rng.lognormal(0, fleet.spread, SHARDS)


def is_missed(tasks, result):
    low, high = result.stop.interval or result.interval
    return not low <= tasks.truth <= high


def spec_of(rng, tasks, fleet):
    seed = int(rng.integers(2**53))
    plain = Spec(deadline_s=1e6, assignment=fleet.assignment, seed=seed, **fields_of(tasks))
    if tasks.old is None:
        return replace(plain, stop=tasks.goal)
    old = as_scores(np.arange(SHARDS), tasks.old, rng.integers(WORKERS, size=SHARDS), tasks.n)
    result = pool_counted(*old[:3], str, **arguments_of(plain))
    baseline = Job(id="old", status="final", spec=plain, accepted_at="", result=result)
    return with_baseline(replace(plain, stop=tasks.goal), baseline, old)


def run(rng, rule, tasks, fleet):
    """Gives which shards reported, every score and worker, the shards started, and the time."""
    x, took = tasks.scores.copy(), times_of(rng, tasks, fleet)
    worker, is_in, held = (
        rng.integers(LIARS, fleet.workers, SHARDS),
        np.zeros(SHARDS, bool),
        np.zeros(WORKERS, int),
    )
    idle = deque(range(WORKERS) if not fleet.pace else rng.permutation(fleet.workers).tolist())
    running, order, now, dealt, deal_to = [], rule.order.tolist(), 0.0, 0, rule.looks[0]
    have = dict.fromkeys(rule.looks, 0)
    marks = {(size, math.ceil(share * size)) for size in rule.looks[:-1] for share in READ_AT}
    while True:
        cap = math.ceil(deal_to / fleet.workers) if fleet.is_capped else SHARDS
        for _ in range(len(idle) if dealt < deal_to else 0):
            if held[one := idle.popleft()] >= cap:
                idle.append(one)
                continue
            shard, dealt = order[dealt], dealt + 1
            worker[shard], held[one] = one, held[one] + 1
            if fleet.lie is not None and one < LIARS:
                x[shard], took[shard] = fleet.lie, took[shard] * fleet.pace
            heapq.heappush(running, (now + took[shard], shard))
            if dealt == deal_to:
                break
        if not running:
            break
        now, shard = heapq.heappop(running)
        is_in[shard], is_marked = True, False
        (idle.appendleft if not fleet.pace and worker[shard] < LIARS else idle.append)(worker[shard])
        for size in rule.looks[np.searchsorted(rule.looks, rule.place[shard], "right") :]:
            have[size] += 1
            is_marked |= (size, have[size]) in marks
        if is_marked:
            is_met, deal_to = rule.advise(as_scores(is_in.nonzero()[0], x, worker, tasks.n))
            if is_met:
                break
    return is_in, x, worker, dealt, now / (took.sum() / fleet.workers + np.quantile(took, 0.98))


def trial(arguments):
    seed, make, given, fleet = arguments
    rng = np.random.default_rng(seed)
    tasks = make(rng, *given)
    rule = Rule(spec_of(rng, tasks, fleet))
    is_in, x, worker, dealt, stretch = run(rng, rule, tasks, fleet)
    result = pool_to_goal(rule.spec, as_scores(is_in.nonzero()[0], x, worker, tasks.n), str)
    is_met, is_past_bound = result.stop.outcome != "unmet", False
    if not seed[-1] % 4 and not result.missing:  # the same job, with one report at the far end of the range
        shard = rule.order[rng.integers(result.stop.shards)]
        x[shard] = x[shard] < 0.5
        other = pool_to_goal(rule.spec, as_scores(np.arange(SHARDS), x, worker, tasks.n), str)
        is_past_bound = abs(other.estimate - result.estimate) > result.clip_bound
    return is_missed(tasks, result), 1 - dealt / SHARDS, is_met, stretch, is_past_bound


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--only", default="")
    parser.add_argument("--public", type=Path)
    options = parser.parse_args()
    print("| Case | Intervals missed | Rollouts saved | Goal met | Time, relative | Past `clip_bound` |")
    print("|---" * 6 + "|")
    with ProcessPoolExecutor(options.processes) as processes:
        for at, (name, *case) in enumerate(cases(options.public)):
            if re.search(options.only, name):
                trials = [((options.seed, at, job), *case) for job in range(options.jobs)]
                missed, saved, met, stretch, past = np.array(
                    list(processes.map(trial, trials, chunksize=5))
                ).T
                figures = (
                    f"{missed.mean():.1%} | {saved.mean():.1%} | {met.mean():.0%} | {stretch.mean():.1f}"
                )
                print(f"| {name} | {figures} | {past.sum():.0f} |", flush=True)


if __name__ == "__main__":
    main()
