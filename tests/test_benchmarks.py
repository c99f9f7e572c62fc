"""Each benchmark runs to its end at a tiny size, and prints a figure. No time is checked."""

import contextlib
import os
import re
import shlex
import signal
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path
from shutil import which

import pytest

from benchmarks.hard.loads import LOADS

ROOT = Path(__file__).parent.parent
TIMEOUT_S = 540
FIGURE = re.compile(r"\d\.\d|\d%|\d µs|': \d")

# Each is run as its docstring says: NAME.py as a script, and NAME as a module. The value is its arguments.
COMPUTING = {
    "awkward": "1 0 preemption",
    "budgets": "2 40",
    "calibration": "honest setups --trials 8 --shards 30 --seed 0 --processes 1",
    "scheduler_draws": "small 1 0 cost",
    "scheduler_evidence": "power 1 0 'half, in one job of 32 shards of 100'",
    "one_worker": "jobs 0 2",
    "scheduler_halves": "0 1",
    "scheduler_lab": "0.001 1 0 1 0",
    "scheduler_preemption": "1",
    "scheduler_sweep": "1 1",
    "scheduler_turn": "20 8 1 3",
    "shard_functions": "nodes 2 4",
    "closing_draws": "400 --cells --no-budgets",
    "compare": "2",
    "fleet_reads": "8 8 1 3",
    "holding_draws": "0.001",
    "lost_draws": "'100 x 20' --trials 1 --seed 0 --processes 1",
    "one_archive.py": "{folder}/archive 50",
    "one_log.py": "{folder}/log --seconds 0.1",
    "pooling": "'100 shards' --no-budgets",
    "questions": "1 100",
    "record": "pairs 1 0 'two of 20 keep 85%, tasks vary'",
    "record_cost": "0.3",
    "shared_shards": "--trials 1 --seed 0",
    "small_samples": "--trials 1 --seed 0",
    "stopping.py": "--jobs 1 --processes 1",
    "unknown_draws": "10% even --trials 1 --seed 0 --questions",
}
ON_A_CLUSTER = {
    "access.py": "1 0.01",
    "burst_with_a_kill.py": "--pairs 1 --jobs 2 --reducers 1",
    "checkpoint_sweep.py": "2 1 1 0.1 0.01",
    "closing_burst": "sdk million --jobs 1 --reducers 1 --workers 2 --large 99 --settle-s 0.1",
    "continuous_backup.py": "cost 2 --shards 20 --seconds 1 --open-s 0.1 --runs 1 --only with",
    "exceptions.py": "2000",
    "inspect_cost.py": "1 2 1",
    "lm_eval_cost": "3",
    "large_jobs.py": "--cpus {three_cores} --shards 200 --metrics 2 --groups 2",
    "main_job": "local {folder}/out --jobs 2 --shards 10 --workers 2 --slots 32 --mean-s 0.1 --reducers 1",
    "pauses.py": "uris --shards 2000 --settle-s 0.1",
    "peak_rate": "--tasks 2 --workers 4 --mean-s 0.1 --rollouts 200 --reducers 1 --warm-s 1 --hold-s 1",
    "provenance_cost.py": "1 50 1",
    "ranking": "3 40 0 1",
    "record_cluster": "50 1",
    "report_cost.py": "0.001",
    "restarts.py": "--restarts 1 --jobs 4 --workers 4 --reducers 1 --limit-s 600",
    "rollout_interfaces.py": "200 --starts 1",
    "worker_cost": "far --floor --settle-s 1 --seconds 1",
    "single_rollouts.py": "1 200 preempted",
    "slow_node.py": "--periods 0.5 --seconds 1 --shards 20 --rate 5",
    "small_paths.py": "--scale 0.001 --reducers 1",
    "stopping_cluster": "--waves 1 --jobs 1 --only '^gain of 0.05'",
    "stored_jobs.py": "empty-disk 200 --runs 1",
    "taking_over.py": "2 200",
}
# Each of these takes half a minute of CPU, so they run only with ALL_BENCHMARKS=1.
COSTLY = {
    "access.py",
    "burst_with_a_kill.py",
    "exceptions.py",
    "inspect_cost.py",
    "lm_eval_cost",
    "report_cost.py",
    "small_paths.py",
}
LEFT_OUT = set() if os.environ.get("ALL_BENCHMARKS") == "1" else COSTLY
NEEDS = {
    "lm_eval_cost": find_spec("lm_eval"),
    "inspect_cost.py": find_spec("inspect_ai"),
    "rollout_interfaces.py": which("curl"),
}
NOT_RUN = {
    "absences": "it needs root, and waits out fixed absences",
    "crossed_draws": "it needs root, and a run long enough for its limit to be reached",
    "crossed_faults": "it needs root, and each story takes minutes",
    "crowd": "it needs root, for an address that is not a loopback one",
    "public_results": "it needs published results, which the repository does not hold",
    "scaling": "it needs six cores for its nodes alone",
    "folding": "it is a library for other benchmarks",
    "sweeps": "it is a library for other benchmarks",
}


def output_of(name, arguments, folder):
    if not NEEDS.get(name, True):
        pytest.skip("a program or library that it needs is not installed")
    cores = (sorted(os.sched_getaffinity(0)) * 3)[:3]
    places = {"folder": folder, "three_cores": ",".join(map(str, cores))}
    program = [f"benchmarks/{name}"] if name.endswith(".py") else ["-m", f"benchmarks.{name}"]
    command = [sys.executable, *program, *(word.format(**places) for word in shlex.split(arguments))]
    env = os.environ | {"TMPDIR": str(folder)}
    out, errors = folder / "stdout", folder / "stderr"  # not pipes, which a leftover child would hold open
    with (
        out.open("w") as stdout,
        errors.open("w") as stderr,
        subprocess.Popen(
            command, cwd=ROOT, env=env, stdout=stdout, stderr=stderr, start_new_session=True
        ) as process,
    ):
        try:
            process.wait(TIMEOUT_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    assert process.returncode == 0, out.read_text()[-2000:] + errors.read_text()[-4000:]
    return out.read_text()


@pytest.mark.integration
@pytest.mark.computes
@pytest.mark.parametrize("name", COMPUTING)
def test_a_benchmark_that_only_computes_runs(name, tmp_path):
    assert FIGURE.search(output_of(name, COMPUTING[name], tmp_path))


@pytest.mark.integration
@pytest.mark.parametrize("name", sorted(ON_A_CLUSTER.keys() - LEFT_OUT))
def test_a_benchmark_that_starts_a_cluster_runs(name, tmp_path):
    assert FIGURE.search(output_of(name, ON_A_CLUSTER[name], tmp_path))


@pytest.mark.integration
@pytest.mark.parametrize("name", LOADS)
def test_a_hard_load_runs(name, tmp_path):
    assert FIGURE.search(output_of("hard", f"{name} {LOADS[name].TINY}", tmp_path))


@pytest.mark.integration
@pytest.mark.computes
def test_the_benchmarks_that_are_not_run_can_be_imported():
    """`crowd` reads its host as it is imported."""
    is_package = {name: (ROOT / "benchmarks" / name).is_dir() for name in NOT_RUN}
    modules = ", ".join(f"benchmarks.{name}" + ".__main__" * is_package[name] for name in NOT_RUN)
    subprocess.run([sys.executable, "-c", f"import {modules}", "unused"], cwd=ROOT, check=True)


def test_each_benchmark_is_run_or_has_a_reason_not_to_be():
    folder = ROOT / "benchmarks"
    found = [path.stem for path in folder.glob("[!_]*.py")]
    found += [path.parent.name for path in folder.glob("*/__main__.py")]
    known = "hard", *COMPUTING, *ON_A_CLUSTER, *NOT_RUN
    assert sorted(found) == sorted(name.removesuffix(".py") for name in known)
