"""Times `clippool simulate burst` with a node killed as the burst begins, and with no fault, in turn.

python benchmarks/burst_with_a_kill.py [--cluster-cpus 0-11] [--pairs 3] [--after-s 0.02] [--jobs N]

The node is started again after each round, and has caught up before the next.
"""

import argparse
import secrets
from functools import partial

from clippool.cli import simulation_options
from clippool.cli.simulation_text import print_load
from clippool.simulate import run, workload


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--cluster-cpus")
    parser.add_argument("--pairs", type=int, default=3)
    parser.add_argument("--after-s", type=float, default=0.02, help="from the burst until the kill")
    parser.add_argument("--jobs", type=int, help="of each burst")
    parser.add_argument("--reducers", type=int, help="of each node")
    asked = parser.parse_args()
    where, rounds = run.Placement(audit_share=0.05), {False: [], True: []}
    loads = workload.rounds_of("burst", secrets.randbits(40), 2 * asked.pairs, jobs=asked.jobs)
    with simulation_options.cluster_for(3, asked.reducers, None, asked.cluster_cpus) as cluster:
        for number, load in enumerate(loads):
            kills, name = bool(number % 2), cluster.names[number // 2 % 3]
            steps = [(load.start_s(0) + asked.after_s, partial(cluster.kill, name))] * kills
            rounds[kills].append(run.run_round(load, where, cluster, print, steps))
            if kills:
                cluster.start(name)
                cluster.wait_healthy()
        for kills, done in rounds.items():
            print("With a kill" if kills else "With no fault")
            print_load(run.summarize(done))


if __name__ == "__main__":
    main()
