"""Runs one hard load on a cluster on this machine, and checks each of its results.

python -m benchmarks.hard tiny-jobs --jobs 1000 --reducers 4

The nodes get the first of the cores that this process may use, one for each reducer, and the load gets the
rest. A wrong or missing result ends the run with an error.
"""

import argparse
import inspect
import signal
from pathlib import Path

from benchmarks.hard.loads import LOADS
from benchmarks.hard.rig import Rig


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    loads = parser.add_subparsers(dest="load", required=True)
    for name, load in LOADS.items():
        own = loads.add_parser(name, help=load.__doc__.partition("\n")[0], description=load.__doc__)
        own.add_argument("--reducers", type=int, default=1, help="on each node")
        own.add_argument("--node-cores", type=int, default=0, help="for all nodes together")
        own.add_argument("--tick-s", type=float, default=0, help="print the rate and the CPU so often")
        own.add_argument("--logs", type=Path, help="a folder in which to keep the logs")
        for option in inspect.signature(load.run).parameters.values():
            flag = f"--{option.name.replace('_', '-')}"
            own.add_argument(flag, type=type(option.default), default=option.default, help="%(default)s")
    options = vars(parser.parse_args())
    Rig.defaults = {name: options.pop(name) for name in ("reducers", "node_cores", "tick_s", "logs")}
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    LOADS[options.pop("load")].run(**options)


if __name__ == "__main__":
    main()
