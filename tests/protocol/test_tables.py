"""The tables against a slow, obvious reading of the rule for which report counts."""

import math
import os
import random
import re
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import numpy as np
import pytest

import clippool.protocol
from clippool.model.shardset import ShardSet
from clippool.protocol.reports.names import Names
from clippool.protocol.reports.tables import FIRST_CELLS, Tables, merged
from clippool.protocol.reports.values import CONFLICTING, Reports, row_dtype

SHARDS = 12
NAMES = {1: "a", 2: "b", 3: "c"}


def reports_of(run):
    """Each of the run is (shard, attempt, stamp, estimate, precision, worker)."""
    rows = np.zeros(len(run), row_dtype(1))
    rows["shard"], rows["attempt"], stamps, estimates, precisions, rows["worker"] = zip(*run, strict=True)
    rows["values"][:, 0] = np.transpose([estimates, precisions, [20] * len(run)])
    return Reports(rows.tobytes(), NAMES, 1, np.array(stamps, np.uint64).tobytes())


def random_runs(rng):
    stamps = iter(rng.sample(range(2, 100), 40))

    def report():
        values = rng.choice([0.25, 0.25, 0.25, 0.5]), rng.choice([4.0, 4.0, 4.0, math.inf])
        return rng.randrange(SHARDS), rng.randrange(2), next(stamps), *values, rng.choice(list(NAMES))

    return [[report() for _ in range(rng.randrange(1, 6))] for _ in range(6)]


def obvious(runs):
    rows = []
    for shard in range(SHARDS):
        if rivals := [report for run in runs for report in run if report[0] == shard]:
            _, attempt, *rest = min(rivals)
            rows.append((shard, attempt + CONFLICTING * (len({one[3:5] for one in rivals}) > 1), *rest))
    return reports_of(rows).rows


def table_of(runs, tables=None, key=1, shards=SHARDS):
    table = (tables or Tables(1)).open(key, shards, 0, [(0, 1)], 0, 0)
    for run in runs:
        table.merge(reports_of(run), 0)
    return table


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(100))
def test_each_shard_counts_once_whatever_the_order_and_the_repeats(seed):
    rng = random.Random(seed)
    runs = random_runs(rng)
    for order in runs, rng.sample(runs * 2, 2 * len(runs)):
        table = table_of(order)
        assert table.snapshot(Names(NAMES))[0].rows == obvious(runs)
        assert table.count == len({report[0] for run in runs for report in run})


@pytest.mark.parametrize("seed", range(50))
def test_merging_two_replicas_equals_one_that_saw_everything(seed):
    runs = random_runs(random.Random(seed))
    assert merged(
        [table_of(runs[:4]).copy(Names(NAMES)), table_of(runs[2:]).copy(Names(NAMES))]
    ).rows == obvious(runs)


def test_a_copy_has_only_the_wanted_shards_and_their_workers():
    full = table_of([[(shard, 0, 2, 0.5, 1, 1 + shard % 2) for shard in range(SHARDS)]])
    copy = full.copy(Names(NAMES), np.arange(SHARDS) % 2 == 1)
    assert (copy.array["shard"].tolist(), copy.names) == (list(range(1, SHARDS, 2)), {2: "b"})


def test_jobs_never_get_each_others_reports_as_cells_are_reused_and_the_array_grows():
    rng, tables, held = random.Random(1), Tables(1), {}
    for key in rng.sample(range(1, 10**6), 200):
        runs = random_runs(rng)
        shards = rng.choice([SHARDS] * 10 + [40_000, FIRST_CELLS // 4])
        held[key] = table_of(runs, tables, key, shards), obvious(runs)
        if rng.random() < 0.5:
            table, _ = held.pop(rng.choice(list(held)))
            table.redo(ShardSet([(0, SHARDS // 2)]), 0)
            tables.close(table)
    assert all(table.snapshot(Names(NAMES))[0].rows == rows for table, rows in held.values())


@pytest.mark.integration
@pytest.mark.parametrize(
    ("module", "tests"),
    [
        ("protocol._place", "protocol/test_intake.py"),
        ("protocol._place", "protocol/test_validation.py"),
        ("protocol.reports.draws._rows", "protocol/test_sent_rows.py"),
        ("protocol.reports.draws._rows", "protocol/test_sealed_draws.py"),
        ("storage._sparse", "storage/test_sparse.py"),
    ],
)
def test_a_native_module_stays_within_its_memory(tmp_path, module, tests):
    """Under AddressSanitizer. That cannot see into CPython, whose parser overflows on nested formats."""
    source = Path(clippool.protocol.__file__).parents[1] / f"{module.replace('.', '/')}.c"
    assert not any("(" in one for one in re.findall(r'PyArg_ParseTuple\(args, "([^"]*)"', source.read_text()))
    runtime = shutil.which("gcc") and subprocess.getoutput("gcc -print-file-name=libasan.so")
    if not runtime or not Path(runtime).is_absolute():
        pytest.skip("needs gcc with libasan")
    built, include = tmp_path / "native.so", sysconfig.get_paths()["include"]
    flags = ["-O1", "-g", "-shared", "-fPIC", "-fsanitize=address"]
    subprocess.run(["gcc", *flags, f"-I{include}", source, "-o", built], check=True)
    program = f"""
import importlib.util, sys, pytest
spec = importlib.util.spec_from_file_location("clippool.{module}", {str(built)!r})
sys.modules[spec.name] = importlib.util.module_from_spec(spec)
options = ["-q", "-p", "no:cacheprovider", "--basetemp", {str(tmp_path / "inner")!r}]
sys.exit(pytest.main([*options, {str(Path(__file__).parents[1] / tests)!r}]))
"""
    env = os.environ | {"LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    done = subprocess.run([sys.executable, "-c", program], env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("seed", range(30))
def test_rivals_of_several_jobs_are_judged_together_and_a_closed_job_leaves_none_behind(seed):
    rng, tables = random.Random(seed), Tables(1)

    def fill(key):
        table, runs = tables.open(key, SHARDS, 0, [(0, 1)], 0, 0), random_runs(rng)
        table.open_from(0)
        for report in [report for run in runs for report in run]:
            row = reports_of([report]).rows
            assert not tables.place(key.to_bytes(8, "little") + row[8:], row[:8], report[2], (0, 0, 1), 0)[0]
        return table, runs

    first, *others = map(fill, (1, 2, 3))
    tables.close(first[0])
    for table, runs in [*others, fill(4), fill(5)]:
        assert table.snapshot(Names(NAMES))[0].rows == obvious(runs)
