"""Run many schedules, or replay one.

python -m tests.seeded --count 10000
python -m tests.seeded --kind singles --replay 4711
"""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial

from tests.seeded.holding import Holding
from tests.seeded.loop import Violation
from tests.seeded.planted import BUGS
from tests.seeded.schedule import Schedule, run_schedule
from tests.seeded.singles import SinglesSchedule
from tests.seeded.tasks import planted as in_tasks
from tests.seeded.tasks.histories import HISTORIES
from tests.seeded.tasks.placed import PlacedSchedule
from tests.seeded.tasks.schedule import TaskSchedule
from tests.seeded.zones import ResizingSchedule, ZonesSchedule

ALL_BUGS = BUGS | in_tasks.BUGS
KINDS = {
    "tasks": TaskSchedule,
    "placed": PlacedSchedule,
    "reports": Schedule,
    "singles": SinglesSchedule,
    "holding": Holding,
    "zones": ZonesSchedule,
    "resizing": ResizingSchedule,
    **HISTORIES,
}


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
    parser.add_argument("--kind", choices=KINDS, default="tasks", metavar="KIND", help=", ".join(KINDS))
    parser.add_argument("--goals", action="store_true", help="most jobs may stop early")
    args = parser.parse_args()
    kind = KINDS[args.kind]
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
