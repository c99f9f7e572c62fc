# The final runs of 0.5.1

## Method

Three nodes with default settings ran on cores 0 to 11 of an otherwise idle 32-core virtual machine, and the load on the other 20. Each run had a new cluster and a fresh seed.
The load was always the new tree's, and `--older` gave the cluster 0.4.0 (`e607ba3`), 0.3.0 (`2ec590d`) or the baseline (`e5d0d3d`). They took turns, in an order that changed with each pass.
5% of results were audited, and 0.2% in the holds.

```sh
taskset -c 12-31 clippool simulate burst --rounds 10 --audit-share 0.05 --cluster-cpus 0-11
taskset -c 12-31 clippool simulate staggered --duration 20 --audit-share 0.05 --cluster-cpus 0-11
taskset -c 12-31 clippool simulate tenfold --rate 615 --jobs 6150 --duration 300 --progress-s 16.67 --audit-share 0.002 --cluster-cpus 0-11
```

PostgreSQL 18 is the packed log that [the manual](../docs/performance.md) describes. Its load shares its 12 cores, and it prints a p99 for each round of 200 jobs.

There were two sittings, perhaps on different hosts, so compare only within a table. Each cell lists its runs in the order in which they ran.

## `burst` and `crowded`, at `90435e9`

Each run had 2,000 jobs, and passed every gate. The host kept the processors waiting for 4 s in one run of 0.4.0, and for at most 1.6 s in any other.

| `burst` | p50, ms | p99, ms | Median of 30 rounds' p99 | Receipts' p99 | CPU s a million | Bytes on each disk |
|---|---|---|---|---|---|---|
| 0.5.1 | 123, 133, 126 | 161, 161, 155 | 156 | 105, 110, 100 | 3.7, 4.1, 3.7 | 50, 51, 51 |
| 0.4.0 | 189, 196, 198 | 270, 290, 269 | 266 | 100, 132, 105 | 6.4, 6.9, 6.7 | 103, 104, 103 |
| 0.3.0 | 90, 88, 84 | 105, 118, 111 | 96 | 87, 91, 87 | 2.1, 2.1, 2.0 | 31, 29, 29 |
| Baseline | 276, 312, 285 | 445, 381, 391 | 347 | 417, 347, 380 | 4.9, 5.2, 5.0 | 44, 42, 44 |
| PostgreSQL | | 270, 310, 303 | 270 | | 1.8, 2.1, 2.1 | |

PostgreSQL stores all of a round's results at once, so its p99 over ten rounds is its worst round. **We take 0.51 to 0.60 of its time, where the target is half, and are still slower and dearer than 0.3.0.**

In `crowded --jobs 2000`, the small jobs' p99 was 65, 74 and 70 ms, and the longest took 153, 98 and 189. The largest reducer had 452, 464 and 457 MB beside its tables, and 945, 884 and 981 with them.

## Capacity, at `31ec732`

`tenfold` for 300 s, in this order. We planned three holds each, and had time for two.

| Release | Rate | Host's wait | Final | p50, p99, ms | CPU s a million | Bytes on each disk | Largest reducer, MB | |
|---|---|---|---|---|---|---|---|---|
| 0.5.1 | 615 | 383 s | 165,748 of 184,500. 13,353 were refused, and 5,399 got no answer in time | 299, infinite | 9.1 | 78 | 727, or 354 beside tables | **void:** a starved host, and the load was 90% busy |
| 0.3.0 | 205 | 2 s | all 61,500 | 166, 698 | 21.5 | 181 | 656 | not held: memory grew from 366 to 644 MB |
| 0.5.1 | 559 | 8 s | all 167,700 | 182, 389 | 8.8 | 75 | 606, or 282 beside tables | held |
| 0.3.0 | 186 | 2 s | all 55,800 | 153, 429 | 23.2 | 193 | 359 | held |

So 0.5.1 holds at least 559, and 0.3.0 between 186 and 205 on this host. [On another](300-a-load-that-starved-itself.md), it held 205.
**That is at least 2.7 times. Three times is not shown:** 559 is 3.0 times 186, but 0.3.0 may hold more than 186. We have no valid hold above 559.

## Light loads, at `31ec732`

Each run had 400 jobs, where a firm p99 needs 2,000. There was time for one or two runs, and not three. All in this table passed every gate, and the host's wait was at most 0.3 s in each.

| Load | Release | p50, ms | p99, ms | Receipts' p99 | CPU s a million | Bytes on each disk |
|---|---|---|---|---|---|---|
| Steady: `staggered --slow-share 0` | 0.5.1 | 19, 20 | 24, 25 | 19, 20 | 44, 49 | 123, 122 |
| | 0.4.0 | 23, 23 | 31, 30 | 19, 18 | 69, 71 | 555, 546 |
| | 0.3.0 | 14, 15 | 18, 19 | 28, 29 | 42, 46 | 330, 327 |
| | Baseline | 20 | 26 | 19 | 42 | 122 |
| | PostgreSQL, two rounds a run | 30 and 30, 33 and 33 | 36 and 39, 40 and 54 | | 73, 83 | |
| Steady, `--reducers 1` | 0.5.1 | 21 | 27 | 22 | 25 | 119 |
| `staggered` | 0.5.1 | 129, 130 | 143, 141 | 60, 69 | 66, 74 | 140, 140 |
| | 0.4.0 | 157, 156 | 186, 182 | 76, 76 | 104, 111 | 1,222, 1,236 |
| | 0.3.0 | 129, 129 | 135, 136 | 72, 72 | 94, 99 | 2,627, 2,812 |
| `staggered --reducers 1` | 0.5.1 | 131 | 143 | 79 | 37 | 132 |
| `staggered --close expect` | 0.5.1 | 31 | 73 | 76 | 76 | 139 |
| The same over JSON | 0.5.1 | 37 | 56 | 58 | 83 | 139 |
| `staggered --close inferred` | 0.5.1 | 1,385 | 2,144, and the longest 3,654 | 66 | 71 | 138 |
| `skewed` | 0.3.0 | 13 | 152 | 24 | 414 | 13,730 |
| `skewed --close expect`, over JSON | 0.5.1 | 32 | 59 | 55 | 237 | 157 |

The floor, which is the least that Python pays to save single reports on two of three disks, took 23.4 CPU s a million on the same cores. `staggered --reducers 1` is 1.6 times that, and the target is 1.5.

## What went wrong

**Six of eight `skewed` runs gave no figure, by our mistake.** We cut each light run off at 70 s, on the guess that it takes 40 as `staggered` does. The two `skewed` runs that ended took 68 and 69 s.
The six were two of 0.5.1, one of 0.5.1 with `expect`, two of 0.4.0 and one of 0.3.0. Jobs were still ending at 60 s in each. So `skewed` over the stream is not measured for 0.5.1.

Those minutes cost the third pass, and the baseline's `staggered` and `skewed`. We also did not compare Debian's optimized interpreter with the default one, which is not optimized and gave every figure here.
