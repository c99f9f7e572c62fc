"""Compares pooling with its form in numpy alone, which it takes from this repository's history.

python -m experiments.numpy_pooling bits [--first 0] [--jobs 10000]
python -m experiments.numpy_pooling times

Use numpy 2.4 for `bits`: numpy 2.0 adds over 8,192 values in another order.
"""

import argparse
import importlib
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.calibration.attacks import MANY_LIARS, ONE_LIAR
from benchmarks.calibration.families import HELD_OUT, REVEALING, TUNING
from clippool import pooling
from clippool.model.shardset import ShardSet
from clippool.model.spec import key_of
from clippool.reducer.table import ROW
from clippool.simulate import schedule, workload
from tests.pooling.hostile import brittle_case, extreme_case, hostile_case
from tests.pooling.varied import COUNTS, varied_job

NUMPY_COMMIT = "869aa40"
FAMILIES = TUNING | REVEALING | HELD_OUT
LIES = [*ONE_LIAR.values(), *MANY_LIARS.values()]
UNTUNED = ("pass 0.5%", "pareto 2.5", "noise 30x, n = 100")
SIMULATED_JOBS = 24
COLD_SLEEP_S = 0.05


def numpy_pooling(folder):
    def git(*arguments):
        return subprocess.check_output(["git", *arguments], cwd=Path(__file__).parents[1], text=True)

    package, tree = Path(folder, "numpy_form"), f"{NUMPY_COMMIT}:src/clippool/pooling"
    package.mkdir()
    for name in git("ls-tree", "--name-only", tree).split():
        (package / name).write_text(git("show", f"{tree}/{name}").replace("clippool.pooling", package.name))
    sys.path.insert(0, folder)
    return importlib.import_module(package.name)


def family_job(rng):
    counts = rng.integers([1, 13, 300, 2000, 8000], [13, 300, 3000, 2001, 40_000])
    count = int(rng.choice(counts, p=[0.15, 0.3, 0.3, 0.24, 0.01]))
    reports, shards = FAMILIES[rng.choice(list(FAMILIES))](rng, count), np.arange(count)
    fleet = int(rng.choice([3, 5, 10, count * 0.3 + 1, count * 0.3 + 1, count / 2 + 1, count]))
    owners = rng.choice(
        [rng.integers(fleet, size=count), shards % fleet, shards * fleet // count, rng.zipf(1.5, count)]
    )
    lying = owners < rng.choice([0, 0, 1, 3, 4, fleet * 0.1, fleet * 0.3])
    columns = LIES[rng.integers(len(LIES))](reports, lying, rng)
    return columns, {
        "workers": np.where(rng.random(count) < rng.choice([0, 0, 0, 0.2, 0.5, 1]), None, owners),
        "shards": np.sort(rng.permutation(count + rng.choice([0, count // 10]))[:count]),
        "rollouts_per_shard": rng.choice([None, None, None, 20, 20, 5, 1000]),
        "value_range": (min(columns[0].min(), 0), max(columns[0].max(), 1)) if rng.random() < 0.4 else None,
        "weighting": "precision" if rng.random() < 0.12 else "auto",
    }


def any_job(seed):
    rng, kind = np.random.default_rng(seed), seed % 10
    if kind < 4:
        return family_job(rng)
    if kind < 6:
        return varied_job(seed, COUNTS["tiny" if kind == 4 else "small"])
    case = (hostile_case, hostile_case, brittle_case, lambda rng: extreme_case(rng)[0])[kind - 6](rng)
    *columns, workers = zip(*case.reports, strict=True)
    return columns, case.settings | {"workers": workers}


def compare_bits(old, seeds):
    differing = []
    for seed in seeds:
        columns, settings = any_job(seed)
        if repr(old.pool(*columns, **settings)) != repr(pooling.pool(*columns, **settings)):
            differing.append(seed)
    print(f"{len(differing)} of {len(seeds):,} results differ", *differing[:10])
    return bool(differing)


def counted(rows, name_of, planned, value_range, module):
    return module.pool_counted(
        *(rows["shard"], rows["estimate"], rows["precision"], rows["n"], rows["worker"], name_of),
        total_shards=len(rows),
        rollouts_per_shard=planned,
        value_range=value_range,
        weighting="auto",
        conflicting=ShardSet(),
    )


def public(rows, workers, planned, value_range, module):
    columns = rows["estimate"], rows["precision"], rows["n"]
    return module.pool(*columns, workers=workers, rollouts_per_shard=planned, value_range=value_range)


def table_of(estimates, precisions, ns, keys):
    rows = np.zeros(len(estimates), ROW)
    rows["shard"], rows["worker"] = np.arange(len(rows)), keys
    rows["estimate"], rows["precision"], rows["n"] = estimates, precisions, ns
    return rows


def simulated_calls(preset, liars):
    """`pool_counted` as a reducer calls it, and `pool` with names."""
    load = workload.rounds_of(preset, seed=1, liars=liars)[0]
    for job in range(SIMULATED_JOBS):
        sends, spec = schedule.sends_of(load, np.array([job])), load.spec(job)
        sends = sends[np.unique(sends["shard"], return_index=True)[1]]
        sent, names = schedule.rows_of(load, sends), list(map(workload.worker_name, sends["sender"]))
        rows = table_of(sent["estimate"], sent["precision"], sent["n"], list(map(key_of, names)))
        settings = spec.rollouts_per_shard, spec.value_range
        yield partial(counted, rows, str, *settings), partial(public, rows, names, *settings)


def show(name, calls, old, repeats, sleep_s=0.0):
    """The two forms take turns, each after a call of its own on another job."""
    times_s = {old: [], pooling: []}
    for at in [*range(len(calls))] * repeats:
        for module, taken_s in times_s.items():
            calls[at - 1](module)
            if sleep_s:
                time.sleep(sleep_s)
            started = time.perf_counter()
            calls[at](module)
            taken_s.append(time.perf_counter() - started)
    before, after = (np.median(taken_s) * 1e3 for taken_s in times_s.values())
    print(f"{name:<58}{before:>9.2f}{after:>9.2f}{after / before:>7.2f}", flush=True)


def compare_times(old):
    print(f"{'median, ms':<58}{'numpy':>9}{'kernels':>9}{'ratio':>7}")
    for preset, liars in (("burst", 3), ("burst", 0), ("staggered", 3)):
        reducers, users = zip(*simulated_calls(preset, liars), strict=True)
        show(f"{preset}, {liars} liars: pool_counted", reducers, old, 20)
        show(f"{preset}, {liars} liars: pool_counted, after a sleep", reducers, old, 3, COLD_SLEEP_S)
        show(f"{preset}, {liars} liars: pool, with names", users, old, 20)
    rng = np.random.default_rng(0)
    for count, repeats in ((20, 200), (2000, 100), (100_000, 7), (1_000_000, 3)):
        for family in UNTUNED:
            reports = FAMILIES[family](rng, count)
            for fleet in (0, min(count // 4, 600)):
                keys = rng.choice(rng.integers(1, 2**63, fleet), count) if fleet else 0
                rows = table_of(reports.estimates, reports.precisions, reports.ns, keys)
                calls = [partial(counted, rows, str, None, None)]
                show(f"{count:,} reports, {fleet} workers: {family}", calls, old, repeats)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["bits", "times"])
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--jobs", type=int, default=10_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        old = numpy_pooling(folder)
        if options.what == "times":
            return compare_times(old)
        return compare_bits(old, range(options.first, options.first + options.jobs))


if __name__ == "__main__":
    sys.exit(main())
