"""Runs the main job, and prints where its time went.

python -m benchmarks.main_job local OUT --cluster-cpus 0-11 --load-cpus 12-31

That starts a cluster, a fleet and a team on this machine. `--kill-at-s` also kills the node that leads the
task, and times the takeover. `--light 2` runs stand-ins for the workers, in two processes.
On a cluster of your own, give each of these parts the same options:

  workers OUT --part 0/6   on each of the fleet's machines, until SIGTERM
  meter OUT                on each machine, until SIGTERM
  team OUT                 submits, waits and audits. It exits with 1 if an answer is wrong
  table OUT                from all the files under OUT

The defaults are 200 jobs of 2,000 x 20 rollouts on 600 workers, of which 1% are 20 times slower.
"""

import argparse
import dataclasses
import os
import signal
import sys
import tempfile
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from benchmarks.main_job import fleet, meter, table, team
from benchmarks.main_job.options import TASK, Options
from clippool.dispatch.places import Places
from clippool.node.local import LocalCluster
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import node_of


def cpus_in(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def kill_leader(cluster, fault):
    reducers = list(reducers_of(cluster.config.nodes))
    {"kill": cluster.kill, "pause": cluster.pause}[fault](node_of(Places(reducers, 0).owner_of(TASK)))


def local(options):
    pin = ["taskset", "-c", options.cluster_cpus] if options.cluster_cpus else []
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        cluster = stack.enter_context(LocalCluster(folder, reducers=options.reducers, prefix=lambda _: pin))
        for name in cluster.names:
            stack.callback(_keep_log, cluster, name, options)
        os.environ.update(cluster.env(), **{meter.PARENT: str(os.getpid())})
        if options.load_cpus:
            os.sched_setaffinity(0, cpus_in(options.load_cpus))
        parts = options.light or 1
        for verb, *more in [["meter"], *(["workers", f"--part={n}/{parts}"] for n in range(parts))]:
            command = [
                sys.executable,
                "-m",
                __package__,
                verb,
                str(options.out),
                *options.as_arguments(),
                *more,
            ]
            part = fleet.spawn(command, options.out / "parts.log")
            stack.callback(part.wait)
            stack.callback(part.terminate)
        is_right = team.run(options, partial(kill_leader, cluster, options.fault))
    table.run(options)
    return is_right


def _keep_log(cluster, name, options):
    (options.out / f"{name}.log").write_bytes(cluster.log_path(name).read_bytes())


VERBS = {"local": local, "workers": fleet.run, "meter": meter.run, "team": team.run, "table": table.run}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("verb", choices=VERBS)
    parser.add_argument("out", type=lambda text: Path(text).resolve())
    for field in dataclasses.fields(Options)[1:]:
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=field.type, default=field.default)
    arguments = vars(parser.parse_args())
    verb, options = arguments.pop("verb"), Options(**arguments)
    if options.kill_at_s and verb == "team":
        parser.error("--kill-at-s needs a local cluster")
    options.out.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(VERBS[verb](options) is False)


if __name__ == "__main__":
    main()
