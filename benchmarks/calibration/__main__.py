"""Calibrates the estimator on synthetic jobs with a known truth, and prints Markdown tables.

python -m benchmarks.calibration [honest] [layouts] [setups] [liars] [bound] [--trials 1000] [--plot FILE]

To compare two releases cell by cell, run the older with --seed N --save FILE, and this one with the same seed
and --against FILE.
"""

import argparse
import os
import pickle
import secrets
from itertools import product
from multiprocessing import Pool
from pathlib import Path

from benchmarks.calibration import report
from benchmarks.calibration.attacks import MANY_LIARS, ONE_LIAR
from benchmarks.calibration.setups import FAULTS, SETUPS
from benchmarks.calibration.trials import FAMILIES, KEYWORDS, Cell, attacked, honest, scheduled, search

SECTIONS = ("honest", "layouts", "setups", "liars", "bound")
SHARDS_PER_WORKER = 2000 / 600
LAYOUTS = (600, 50, 10, 2000, 0)
LAYOUT_FAMILIES = ("pass 0.5%", "pareto 2.5", "catastrophes, 0.1%", "tool calls by task", "2% tasks cost 50x")
DEALINGS = ("at random", "round robin", "in ranges")
DECLARED = ("", "assignment", "strides", "blocks")
SMALL_GROUPS = ("groups of 35", "groups of 10")
ATTACKED_FAMILIES = ("gaussian", "pass 85%", "pass 0.5%", "pareto 2.5", "noise 1, 2 or 6")


def attacked_cells(trials, seed):
    for liars, lies, layouts in [
        ("report", ONE_LIAR, (600, 0)),
        ("worker", ONE_LIAR, (600, 50, 10)),
        ("10%", MANY_LIARS, (600, 50, 10, 0)),
    ]:
        for dealing, declared, lie, workers, name in product(
            DEALINGS, DECLARED + SMALL_GROUPS * (liars == "10%"), lies, layouts, ATTACKED_FAMILIES
        ):
            if dealing == "at random" or (workers and liars != "report" and declared != "assignment"):
                yield Cell(name, 2000, workers, trials, seed, liars, lie, dealing, declared)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sections", nargs="*", help=f"of {', '.join(SECTIONS)}; default: all")
    parser.add_argument("--trials", type=int, default=1000, help="jobs per cell; a tenth of it with liars")
    parser.add_argument(
        "--shards", type=int, nargs="+", default=[2000, 200, 30], help="for the honest tables"
    )
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--plot", help="where to draw the first honest table")
    parser.add_argument("--save", type=Path, help="where to keep every cell's figures")
    parser.add_argument("--against", type=Path, help="another release's saved figures")
    options = parser.parse_args()
    if unknown := set(options.sections) - set(SECTIONS):
        parser.error(f"no such section: {', '.join(sorted(unknown))}")
    sections, common = options.sections or SECTIONS, (options.trials, options.seed)
    print(f"Seed {options.seed}, {options.trials:,} jobs a cell. Bold misses a target.")

    saved, theirs = {}, pickle.loads(options.against.read_bytes()) if options.against else {}
    with Pool(options.processes) as processes:

        def run(trial, cells):
            cells = [cell for cell in cells if not cell.declared or "groups" in KEYWORDS]
            rows = dict(zip(cells, processes.map(trial, cells, chunksize=1), strict=True))
            saved.update(rows)
            if options.save:
                options.save.write_bytes(pickle.dumps(saved))
            return {cell: row | {"other": theirs.get(cell)} for cell, row in rows.items()}

        for shards in options.shards if "honest" in sections else ():
            rows = run(
                honest, [Cell(name, shards, round(shards / SHARDS_PER_WORKER), *common) for name in FAMILIES]
            )
            report.print_honest(rows)
            if options.plot and shards == options.shards[0]:
                report.plot(rows, options.plot)
        if "layouts" in sections:
            cells = [Cell(name, 2000, workers, *common) for name in LAYOUT_FAMILIES for workers in LAYOUTS]
            report.print_layouts(run(honest, cells))
        if "setups" in sections:
            cells = [
                Cell(
                    name,
                    shards,
                    0,
                    options.trials // (1 if shards == options.shards[0] else 2),
                    options.seed,
                    declared=declared,
                )
                for name in SETUPS
                for shards in options.shards
                for declared in (("",) if name in FAULTS else ("", "groups"))
            ]
            report.print_setups(run(scheduled, cells))
        if "liars" in sections:
            rows = run(attacked, list(attacked_cells(options.trials // 10, options.seed)))
            report.print_attacks(rows)
            if theirs:
                report.print_comparison(rows)
        if theirs:
            report.print_changes(
                {cell: (theirs[cell], row) for cell, row in saved.items() if theirs.get(cell)}
            )
        if "bound" in sections:
            report.print_search(
                processes.map(search, [(options.seed, job) for job in range(2 * options.trials)])
            )


if __name__ == "__main__":
    main()
