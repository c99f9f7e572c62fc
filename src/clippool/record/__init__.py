"""Each worker's standardized scores across recent jobs, and the doubts that follow from them. No I/O.

One job has too few reports of each worker to show a small fault, and many jobs have enough. `jobs` turns a
job into sums by worker, with `tally` for whole reports and `shared` for single rollouts. `fleet` adds those
up over jobs, and `outliers` tests them. `docs/internals/record.md` has the method.
"""
