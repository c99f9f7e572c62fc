"""Every redundancy policy under every fault, on a real three-node cluster with 600 workers.

Run: python experiments/compare_policies.py [ROUNDS] [RUNS_AT_ONCE] [FAULTS] [POLICIES]

One job of 2,000 shards of 2 s. Workers sleep through their rollouts, so several runs can share the cluster.
"""

import secrets
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import count, product

from clippool.simulate.lab.presets import fault_free, run_batch, stragglers, summarize_stretch
from clippool.simulate.run import own_cluster

FAULTS = "none,slow,link,crash,rack"
POLICIES = "none,hedge,replicate:2,replicate:3,parity:4+2"
SHARES = (0.01, 0.05, 0.2)


def main(rounds=3, at_once=2, faults=FAULTS, policies=POLICIES):
    first_seed = secrets.randbelow(10**6)
    seeds = range(first_seed, first_seed + int(rounds))
    print(f"seeds {list(seeds)}")
    print("fault | share | policy | worst stretch | coverage | extra rollouts | bytes a shard")
    with own_cluster(reducers=2), ThreadPoolExecutor(int(at_once)) as pool:

        def start(fault, share, policy):
            labs = (
                stragglers(fault, share, redundancy=policy, seed=seed, title=next(titles)) for seed in seeds
            )
            return [pool.submit(run_batch, lab) for lab in labs]

        titles = (f"run{number}" for number in count())
        bases = [pool.submit(run_batch, fault_free(stragglers(seed=seed))) for seed in seeds]
        cells = {
            (fault, share, policy): start(fault, share, policy)
            for fault in faults.split(",")
            for share, policy in product([0] if fault == "none" else SHARES, policies.split(","))
        }
        for (fault, share, policy), runs in cells.items():
            pairs = [(base.result(), run.result()) for base, run in zip(bases, runs, strict=True)]
            cell = {name: figure.value for name, figure in summarize_stretch(pairs).figures.items()}
            print(
                f"| {fault} | {share:.0%} | {policy} | {cell['stretch']:.2f} | {cell['least_coverage']:.1%} "
                f"| {cell['extra_rollouts']:.1%} | {cell['bytes_per_shard']:.0f} |",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
