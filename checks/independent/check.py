"""Holds the records of one run against every promise. Exits with 1 if any is broken."""

import argparse
import collections
import gc
import itertools
import multiprocessing
import sys

import rules
import rules_stored  # noqa: F401 - it adds its rules
from history import History, read_calls


def describe(history):
    def tally(title, items):
        counts = collections.Counter(items)
        print(f"{counts.total():,} {title}:", ", ".join(f"{key} {n:,}" for key, n in sorted(counts.items())))

    jobs = [job for job in history.jobs.values() if job.closed]
    tally("calls", (f"{call.op}/{call.status or 'silence'}" for call in history.calls))
    tally("reports", (sent.fate or "unanswered" for job in history.jobs.values() for sent in job.sent))
    tally("closed jobs", (f"{job.closed.json['status']}/{job.result['closed_by']}" for job in jobs))
    tally("by workers", (job.spec["redundancy"] for job in jobs if job.spec["task"]))
    tally("by a Reporter", ("jobs" for job in jobs if any(sent.worker == "sdk" for sent in job.sent)))


def check_part(part, parts):
    return list(rules.violations(history, part, parts))


def main():
    global history  # the forked processes inherit it
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+")
    parser.add_argument("--show", type=int, default=3, help="violations to print for each rule")
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    gc.disable()  # the history is millions of objects, and all of them stay
    history = History(read_calls(args.records))
    describe(history)
    broken = collections.defaultdict(list)
    with multiprocessing.get_context("fork").Pool(args.processes) as pool:
        parts = pool.starmap(check_part, [(part, args.processes) for part in range(args.processes)])
    for name, message in itertools.chain(*parts):
        broken[name].append(message)
    for check in rules.FOR_HISTORY + rules.FOR_JOBS + rules.FOR_CLOSED_JOBS:
        messages = broken.get(check.__name__, [])
        print(f"{check.__name__}: {f'BROKEN {len(messages)} times' if messages else 'holds'}")
        for message in messages[: args.show]:
            print("   ", message)
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())
