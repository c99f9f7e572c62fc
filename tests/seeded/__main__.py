"""Run many schedules, or replay one.

python -m tests.seeded --count 10000
python -m tests.seeded --replay 4711
"""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial

from tests.seeded.cells import planted as in_cells
from tests.seeded.cells.histories import HISTORIES
from tests.seeded.cells.schedule import CellSchedule
from tests.seeded.holding import Holding
from tests.seeded.loop import Violation
from tests.seeded.planted import BUGS
from tests.seeded.schedule import run_schedule
from tests.seeded.singles import SinglesSchedule
from tests.seeded.zones import ResizingSchedule, ZonesSchedule

ALL_BUGS = BUGS | in_cells.BUGS


def plant(bug):
    return ALL_BUGS[bug].patch() if bug else nullcontext()


def attempt(bug, goals, kind, seed):
    try:
        with plant(bug):
            return run_schedule(seed, goals=goals, kind=kind)
    except Violation as violation:
        return str(violation)[:300]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--replay", type=int, metavar="SEED", help="print every event of one schedule")
    parser.add_argument("--plant", choices=ALL_BUGS, metavar="BUG", help=f"one of {', '.join(ALL_BUGS)}")
    parser.add_argument("--goals", action="store_true", help="most jobs may stop early")
    parser.add_argument("--singles", action="store_true", help="teams report single rollouts")
    parser.add_argument("--zones", action="store_true", help="the nodes have zones, which fail whole")
    parser.add_argument(
        "--resizing", action="store_true", help="zones fail while the replicas change in number"
    )
    parser.add_argument("--holding", action="store_true", help="senders hold reports while jobs close")
    parser.add_argument("--cells", action="store_true", help="cells schedule the jobs, on real workers")
    parser.add_argument("--history", choices=HISTORIES, help="a scripted schedule of cells")
    args = parser.parse_args()
    kind = SinglesSchedule if args.singles else ZonesSchedule if args.zones else None
    kind = Holding if args.holding else kind
    kind = ResizingSchedule if args.resizing else kind
    kind = CellSchedule if args.cells else HISTORIES.get(args.history, kind)
    if args.replay is not None:
        with plant(args.plant):
            run_schedule(args.replay, print, args.goals, kind)
        return 0
    seeds, totals, failures = range(args.first, args.first + args.count), Counter(), 0
    with ProcessPoolExecutor(args.processes) as pool:
        for seed, outcome in zip(
            seeds, pool.map(partial(attempt, args.plant, args.goals, kind), seeds, chunksize=2), strict=True
        ):
            if isinstance(outcome, str):
                failures += 1
                print(f"seed {seed}: {outcome}", flush=True)
            else:
                totals += outcome
    print(*(f"{count:>14,} {what}" for what, count in sorted(totals.items())), sep="\n")
    print(f"{failures} of {args.count} schedules broke a promise")
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
