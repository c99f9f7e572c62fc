"""Plants mistakes in a copy of the bound's code, one at a time, and says which the tests catch.

python -m benchmarks.calibration.planted [--processes 4] [WORD ...]
"""

import argparse
import os
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).parents[2]
TIMEOUT_S = 600

# Each makes a span too narrow and leaves the estimate alone: (file, right, wrong).
MISTAKES = {
    "no other cases": ("estimator.py", "if surely or not possibly:", "if True:"),
    "no other caps": ("estimator.py", "if cap != caps.mid:", "if False:"),
    "fixed centre": ("survey.py", "largest * drift, errors", "0.0, errors"),
    "fixed votes": ("fence.py", "rank.hi + self.can_fall", "rank.hi"),
    "one vote falls": ("fence.py", "2 if voters else 1)", "1)"),
    "no vote rises": ("fence.py", "nth(hi, rank.lo - 1)", "nth(hi, rank.lo)"),
    "loser never votes": ("fence.py", "Span(0.0, 0.0, 0.5)", "Span(0.0, 0.0, 0.0)"),
    "fixed quorum": ("fence.py", "Span(fewest - 2, far, most + 2)", "Span(fewest, far, most)"),
    "fixed count of liars": (
        "trust.py",
        "Span(WITNESSES - 2, WITNESSES, WITNESSES + 2)",
        "exactly(WITNESSES)",
    ),
    "last near report stays": ("_by_worker.c", "near[w] >= 2", "near[w] >= 1"),
    "touched workers never lean": ("_by_worker.c", "[LO][w] + own", "[LO][w]"),
    "touched workers never recover": ("_by_worker.c", "[HI][w] - own - new_pull", "[HI][w]"),
    "new pull has no slack": ("trust.py", "new_slack = cap * reports.drift", "new_slack = slack"),
    "fixed median worker": ("trust.py", "// 2, 2, past_end", "// 2, 1, past_end"),
    "fixed deviation": ("trust.py", "pulls, pulls.widest, 2 * limit.hi", "pulls, 0.0, 2 * limit.hi"),
    "clipped pulls stay": ("_by_worker.c", "plays[w] += play, ", ""),
    "no touched workers": ("mean.py", "    if trust:\n", "    if False:\n"),
    "no report leaves": ("mean.py", " + gone_down + new_up", " + new_up"),
    "half the new pull": ("mean.py", "(max_pull + max_weight", "(max_pull / 2 + max_weight"),
    "fixed cap on precision": ("precision.py", "rank, 2 if workers else 1)", "rank, 1)"),
    "no swap in the skew test": ("precision.py", "swap = 4.0", "swap = 0.0"),
    "fixed gain": ("screen.py", "lo > MIN_VARIANCE_GAIN,", "gain > MIN_VARIANCE_GAIN,"),
}
NO_MISTAKE = ("mean.py", "import math", "import math")


def rebuild(source):
    built = source.with_suffix(sysconfig.get_config_var("EXT_SUFFIX"))
    flags = ["-O2", "-shared", "-fPIC", "-ffp-contract=off", "-I", sysconfig.get_path("include")]
    subprocess.run(["cc", *flags, source, "-o", built], check=True)


def is_caught(name, tests):
    file, right, wrong = MISTAKES.get(name, NO_MISTAKE)
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(ROOT / "src/clippool", Path(folder, "clippool"))
        path = Path(folder, "clippool/pooling", file)
        source = path.read_text()
        if source.count(right) != 1:
            raise SystemExit(f"{name}: {file} no longer has exactly one {right!r}")
        path.write_text(source.replace(right, wrong))
        if path.suffix == ".c":
            rebuild(path)
        command = [sys.executable, "-m", "pytest", "-qx", "tests/pooling/test_bound.py", "-k", tests]
        environment = os.environ | {"PYTHONPATH": folder}
        run = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, timeout=TIMEOUT_S)
    return run.returncode == 1 and b"AssertionError" in run.stdout


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", help="only the mistakes with one of these in their name")
    parser.add_argument("--tests", default="not version", help="as for pytest -k")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    options = parser.parse_args()
    names = [name for name in MISTAKES if any(word in name for word in options.words or [""])]
    if is_caught(None, options.tests):
        raise SystemExit("the tests fail with no mistake planted")
    with ThreadPoolExecutor(options.processes) as threads:
        for name, caught in zip(
            names, threads.map(is_caught, names, [options.tests] * len(names)), strict=True
        ):
            print(f"{'caught' if caught else 'MISSED'}  {name}", flush=True)


if __name__ == "__main__":
    main()
