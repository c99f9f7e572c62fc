"""Hold `clippool pool` to the textbook on public per-task results.

    python benchmarks/public_results.py FOLDER [--misses]

Each model's results go through the command as a file of rollouts, of reports, and of reports from named
workers. `docs/internals/calibration.md` has the figures.

The data belongs to those who published it on GitHub, and is not in this repository. The folder may hold:

- From `LiveCodeBench/livecodebench.github.io`: `src/mocks/performances_generation.json` at 83b6481, and
  `performances_repair.json`, `performances_execution.json` and `performances_testgen.json` at f186ab5.
- From `SWE-bench/swe-bench.github.io`: `data/leaderboards.json` at f1176b6.
- CRUXEval's results, from `all-the-noises/eval-arena`: `cruxeval_input.jsonl` and `cruxeval_output.jsonl`
  at e8259cb.
- From `tatsu-lab/alpaca_eval`: `results/*/weighted_alpaca_eval_gpt4_turbo/annotations.json` at cd543a1.
  The figures are of those under 4 MiB.
"""

import contextlib
import io
import json
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from clippool.cli import app

MAX_SHIFT_STDERRS = 0.25
MAX_STDERR_RATIO = 1.15
MIN_DIFFERING_TASKS = 5
WORKERS = 20


def livecodebench(path):
    """Ten samples a task where a model's rates show it, and otherwise one."""
    rates = defaultdict(list)
    for row in json.loads(path.read_text())["performances"]:
        if (rate := row.get("pass@1", row.get("Pass@1"))) is not None:
            for split in ["all", *(["hard"] if row.get("difficulty") == "hard" else [])]:
                rates[split, row["model"]].append(rate / 100)
    for (split, model), scores in rates.items():
        n = next(
            n
            for n in (1, 10, 8, 40, 1000)
            if np.allclose(np.round(np.multiply(scores, n)), np.multiply(scores, n)) or n == 1000
        )
        yield f"LiveCodeBench, {split}", f"{path.stem} {model}", scores, n


def swe_bench(path):
    [board] = [one for one in json.loads(path.read_text())["leaderboards"] if one["name"] == "bash-only"]
    for entry in board["results"]:
        tasks = (entry.get("per_instance_details") or {}).values()
        for metric in ("resolved", "cost", "api_calls") if tasks else ():
            yield f"SWE-bench, {metric}", entry["name"], [float(task[metric]) for task in tasks], 1


def cruxeval(path):
    scores = defaultdict(list)
    for row in map(json.loads, path.read_text().splitlines()):
        scores[f"{path.stem} {row['model']} {row['hyperparams']}"].append(float(row["result"]))
    for model, results in scores.items():
        yield "CRUXEval", model, results, 1


def alpaca_eval(path):
    """A judge's probability that the model's answer is the better one, which it writes from 1 to 2."""
    preferences = [row["preference"] for row in json.loads(path.read_text())]
    yield "AlpacaEval 2", path.parts[-3], [one - 1 for one in preferences if one is not None and one >= 1], 1


READERS = {
    "performances_*.json": livecodebench,
    "leaderboards.json": swe_bench,
    "cruxeval_*.jsonl": cruxeval,
    "results/*/weighted_alpaca_eval_gpt4_turbo/annotations.json": alpaca_eval,
}


def as_rollouts(scores, n):
    if n == 1:
        return "task_id,score\n" + "".join(f"{task},{score}\n" for task, score in enumerate(scores))
    rows = (f"{task},{int(at < round(score * n))}\n" for task, score in enumerate(scores) for at in range(n))
    return "task_id,score\n" + "".join(rows)


def as_reports(scores, n):
    rows = (f"{score},{score * (1 - score) / (n - 1) if n > 1 else ''},{n}\n" for score in scores)
    return "estimate,variance,n\n" + "".join(rows)


def from_workers(scores, n):
    header, *rows = as_reports(scores, n).splitlines()
    return f"{header},worker\n" + "".join(f"{row},w{at % WORKERS}\n" for at, row in enumerate(rows))


FORMS = {"rollouts": as_rollouts, "reports": as_reports, "named reports": from_workers}


def pool(text):
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(text)
        file.flush()
        with contextlib.redirect_stdout(io.StringIO()) as out, contextlib.redirect_stderr(io.StringIO()):
            app(["pool", file.name, "--json"], standalone_mode=False)
    return json.loads(out.getvalue())


def against_textbook(result, scores):
    """The estimate's distance from the mean, in standard errors, and the ratios of the errors and widths."""
    stderr = np.std(scores, ddof=1) / len(scores) ** 0.5
    distance = abs(result["estimate"] - np.mean(scores))
    differing = len(scores) - max(Counter(scores).values())
    ratio = result["stderr"] / stderr if differing >= MIN_DIFFERING_TASKS else 1
    return (
        distance / stderr if stderr else distance * 1e9,
        ratio,
        np.ptp(result["interval"]) / (3.92 * stderr or np.nan),
    )


def main(folder, show_misses):
    cells = defaultdict(list)
    for pattern, reader in READERS.items():
        for benchmark, model, scores, n in (
            one for path in sorted(folder.glob(pattern)) for one in reader(path)
        ):
            for form, write in FORMS.items():
                shift, ratio, width = against_textbook(pool(write(scores, n)), scores)
                missed = shift > MAX_SHIFT_STDERRS, max(ratio, 1 / ratio) > MAX_STDERR_RATIO
                cells[benchmark, form].append((shift, ratio, width, *missed))
                if show_misses and any(missed):
                    print(f"{benchmark}, {form}, {model}: {shift:.2f} standard errors off, ratio {ratio:.2f}")
    print(
        "| Results | As | Runs | Estimate missed | Worst shift | `stderr` missed | Ratios | Median width |\n"
        + "|---" * 8
        + "|"
    )
    for (benchmark, form), runs in cells.items():
        shifts, ratios, widths, far, wide = np.array(runs).T
        spread = f"{ratios.min():.2f} to {ratios.max():.2f}"
        figures = f"{far.sum():.0f} | {shifts.max():.2f} | {wide.sum():.0f} | {spread}"
        print(f"| {benchmark} | {form} | {len(runs)} | {figures} | {np.nanmedian(widths):.2f} |")


if __name__ == "__main__":
    main(Path(sys.argv[1]), "--misses" in sys.argv)
