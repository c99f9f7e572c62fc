"""The most that a checked-up-to mark in the archive could take off a start. See journal/24-start-up.md.

Restarts one cluster as it is, and with reducers that check only their newest jobs, in turns. That is unsafe:
it stands for a mark that is always current and costs nothing.

python experiments/start_floor.py [JOBS]
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from clippool.node.local import LocalCluster

sys.path.insert(0, str(Path(__file__).parents[1] / "benchmarks"))
from stored_jobs import SETTLE_S, fill

RESTARTS = 9
CHECK_ONLY_THE_NEWEST = """
import sys

if "clippool.server" in sys.orig_argv:
    from clippool.reducer.keeper import Keeper

    repair = Keeper.repair
    Keeper.repair = lambda keeper, thorough, at_start: repair(keeper, thorough)
"""


def main(jobs):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text(CHECK_ONLY_THE_NEWEST)
        prefixes = {"every job": [], "only the newest": ["env", f"PYTHONPATH={folder}"]}
        times_s, checks = {name: [] for name in prefixes}, "every job"
        with LocalCluster(f"{folder}/cluster", prefix=lambda _: prefixes[checks]) as cluster:
            uvloop.run(fill(cluster, "job", jobs, 20))
            time.sleep(SETTLE_S)
            for checks in [*prefixes] * RESTARTS:
                cluster.stop(*cluster.names)
                started = time.perf_counter()
                cluster.start(*cluster.names)
                cluster.wait_healthy()
                times_s[checks].append(time.perf_counter() - started)
    for name, times in times_s.items():
        print(f"checking {name}: {statistics.median(times):.2f} s  ({min(times):.2f} to {max(times):.2f})")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100_000)
