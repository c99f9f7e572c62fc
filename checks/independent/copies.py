"""Times how long each closed job takes to reach three archives, on separate machines.

Times are a machine's monotonic clock plus `--offset`. Take that with `offset`, before skewing any clock.
"""

import argparse
import collections
import contextlib
import sqlite3
import sys
import time
from math import inf
from pathlib import Path

from history import History, read_calls

from clippool.model.spec import key_of

COPIES = 3
LOOK_EVERY_S = 1


def offset(_):
    print(time.time() - time.monotonic())


def watch(args):
    """Prints each key when it enters the node's archives, and when it leaves them."""
    held = set()
    print(time.monotonic() + args.offset, "start", "-", flush=True)
    while True:
        with contextlib.suppress(sqlite3.Error):  # it is being made
            keys = set()
            for path in args.data.glob("reducer-*/archive.db"):
                with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as db:
                    keys.update(key.hex() for (key,) in db.execute("SELECT key FROM counted"))
            now = time.monotonic() + args.offset
            for change, changed in ("in", keys - held), ("out", held - keys):
                sys.stdout.writelines(f"{now:.1f} {change} {key}\n" for key in changed)
            sys.stdout.flush()
            held = keys
        time.sleep(LOOK_EVERY_S)


def closed(args):
    """Prints when each job was first seen closed, after when the final reads began, which can fill a gap."""
    history = History(read_calls(args.records))
    print(min(call.t0 for call in history.calls if call.op == "sweep") + args.offset)
    for job in history.jobs.values():
        if job.closed:
            print(f"{job.closed.t1 + args.offset:.1f} {job.id}")


def judge(args):
    """A job is late if it has too few copies `--within-s` after its close, or that fault's end."""
    first, *lines = args.closed.read_text().splitlines()
    end, arrivals = float(first), collections.defaultdict(list)
    for path in args.watched:
        since, before = {}, {}
        for when, change, key in map(str.split, path.read_text().splitlines()):
            if float(when) > end:
                break
            if change == "start":
                since, before = {}, since or before
            elif change == "in":
                since[key] = before.pop(key, float(when))
            else:
                del since[key]
        for key, when in since.items():
            arrivals[int(key, 16)].append(when)
    faults, waits = [tuple(map(float, fault.split("-"))) for fault in args.faults], []
    for when, job in map(str.split, lines):
        start = max([float(when), *(stop for begin, stop in faults if begin <= float(when) <= stop)])
        whole = sorted(arrivals[key_of(job)] + [inf] * COPIES)[COPIES - 1]
        if start + args.within_s < end:
            waits.append((whole - start, float(when), job))
    late = sorted((wait for wait in waits if wait[0] > args.within_s), key=lambda wait: wait[1])
    print(f"{len(waits):,} jobs; the longest wait was {max(waits)[0]:.1f} s; {len(late)} were late")
    for wait, when, job in late:
        print(f"    {job} closed at {when}, and waited {wait:.1f} s")
    return bool(late)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--offset", type=float, default=0)
    adders = parser.add_subparsers(required=True)
    verbs = {f: adders.add_parser(f.__name__, help=f.__doc__) for f in (offset, watch, closed, judge)}
    for function, verb in verbs.items():
        verb.set_defaults(run=function)
    verbs[watch].add_argument("data", type=Path, help="the node's data folder")
    verbs[closed].add_argument("records", nargs="+")
    verbs[judge].add_argument("closed", type=Path, help="the output of `closed`")
    verbs[judge].add_argument("watched", type=Path, nargs="+", help="each node's output of `watch`")
    verbs[judge].add_argument("--faults", nargs="*", default=[], metavar="START-END", help="in Unix time")
    verbs[judge].add_argument("--within-s", type=float, default=30)
    args = parser.parse_args()
    sys.exit(args.run(args))
