# Pooling in numpy again

## The problem

Version 1 kept its passes over reports in 984 lines of C, to save a millisecond a job
([16](16-pooling-kernels.md)). Who may vote, and part of the bound, were decided there. A client that needs no compiler
could not pool, and a statistician could not read it.

## The choice

A span is now an array of three rows, and `Segments` takes sums and order statistics for all groups at once. So one
expression serves a value, its two limits and every group, and a job with no groups is not a special case.
`experiments/numpy_pooling.py` and the planted mistakes in the C went with version 1; both are at commit `2ec590d`.

| `clippool.pool`, with 600 workers' names | 0.3.0 | Now |
|---|---|---|
| 2,000 pass rates | 0.5 ms | 1.7 ms |
| 2,000 shards of uneven noise, where P is worked out | 0.9 ms | 2.4 ms |
| A million pass rates | 0.24 s | 0.49 s |
| A million shards of uneven noise | 0.39 s | 0.64 s |

These are the least CPU times of 1,500 runs, or of 4, on a shared machine with a load of 30 to 50 on 32 cores. Medians
were up to twice that. `pool_counted`, which the service calls, took 1.3 ms, and 2.0 ms with ten groups.

The profile is flat: about a thousand calls into numpy, at 1 to 5 µs each, and no line over 4%. The honest case already
skips the fade when every report is inside the fence, the search for suites, and P when claims differ only by chance.
Those exits and a shorter path for one group gained about a fifth. The rest would take fusing calls in C.

## The same bits

`np.add.reduceat` and `np.bincount` add in a fixed order, where `np.sum` and `@` need not. Nothing calls `log`, `exp` or
a float power: the log scale is `frexp`, linear between powers of two. Version 1 ordered sums by a hash of the values,
so that ids did not matter. Ids now bear on the estimate anyway, so sums run in their order.
