# Closing from columns

**The problem.** When 200 jobs of 40,000 rollouts end together, twelve cores have about 16 ms for each. In 0.15 a job whose rollouts ran on any worker, with a tenth preempted, took 62 to 84 ms to `conclude`.
The fold made a `Provenance` for each shard, the estimator took those apart again, and it then sorted the same rollouts a dozen times.

**The design.** The estimator takes `Provenances`, which are ragged columns (`pooling/provenances.py`). Whole reports and cells are converted to them, and `DrawnFold` makes them straight from draws.
There is no second path for usual jobs. Looks, comparisons and the workers' record read the same columns.

No result changes by a bit, so the estimator keeps its version. That was checked after each step against 0.15, on 500 random jobs from draws and from cells, and on 555 calls recorded from the estimator's tests.

## What each change gained

These are the median ms of CPU for `conclude`, as the best and worst of three alternating runs. The machine had 32 cores and a load of 47 to 69, so runs differ by half. Each row includes those above it.

| Change | 40,000 | on 10,000 workers | with 3 broken | 8 metrics, 50 groups | 1,000,000 |
|---|---|---|---|---|---|
| 0.15, from cells | 62-84 | 121-186 | 114-175 | 258-326 | 3,246-3,928 |
| Fold draws into columns | 36-58 | 42-69 | 78-140 | 185-342 | 2,027-2,744 |
| Find each shard's workers once, sort in C, and skip idle passes | 11.0-13.8 | 15-18 | 23-27 | 70-97 | 368-668 |
| Exact sums and searches in C | 10.5-16.4 | 14-20 | 25-31 | 63-97 | 343-618 |
| *All but the first, from cells* | 39-66 | 105-224 | 51-88 | 105-177 | 1,585-2,419 |

In the third row, the largest costs were two calls of `np.unique` and `np.union1d`, at 11 of 46 ms. In numpy 2.4 those hash their keys, which is far slower than sorting keys that are nearly in order.
Neither was needed. The rest of that row is work that is now skipped unless some worker is cut, suspected or touchable, and flags that are worked out only for rollouts that lost a draw.

To see each C pass alone, it was swapped for its numpy version, in turn with the unchanged code in one process. These are the ratios of the times.

| Without | 40,000, 60 turns | 8 metrics, 15 turns |
|---|---|---|
| `parts_of`, `order_within` and `ranks`, which compare every pair in a shard | 1.19 | 1.04 |
| `sum_by`, `picked` and `max_by` | 1.06 | 1.06 |
| `row_moments` | 1.04 | 1.06 |
| `searched` | 1.03 | 0.99 |
| Sharing the orders and the tests of clocks among metrics (`Slots`) | 1.00 | 1.18 |

So most of the gain is from doing less, and little from C. The passes ran clean under the address and undefined-behaviour sanitizers, with wrong arguments too.
A test against `math.fsum` caught the first `row_moments` rounding twice for subnormal squares.

| Other reads, in ms | From columns | Through cells |
|---|---|---|
| Tallying 40,000 for the record | 9-10 | 90-129 |
| Packing all pages of 1,000,000 | 1,776-2,716 | 6,643-9,688 |
| Comparing two of 1,000,000 on the server | 1,032-1,187 | Not measured |
| Pooling 1,000,000 for a peek | 415-659 | Not measured |

In three more runs at a load of 15 to 19, a job of 40,000 took 11.5 to 17.5 ms, against 62 to 101 in 0.15.
In `python -m benchmarks.closing_draws`, one of three runs took 1,117 ms to close 1,000,000, at a load of 86. The others took 392 and 472. Whole reports take as long as in 0.15, and less if they list lost draws.

## What stands in the way of 5 ms

The profile is flat: no line has over 3% of it. A job of 400 rollouts takes 3 ms, which is all calls, and the interpreter has about a third of the samples at 40,000.
Of what depends on size, the test within tasks has a seventh, the flow between tasks a seventh, and the fold a seventh.

- **Summaries made as shards complete** were not built. They could take over the fold, the orders and each task's own weights, which is about a third.
  The test within tasks sums over workers in the order of the shards, so keeping its sums as they come would change bits, and need a new version.
- **Porting `Found` and `Flow` to C** would write the estimator's hardest part twice, since the client has no C.
- **A large job of small shards** has two corrections and three flows. So 10,000 shards of four take 29 to 40 ms.
- **An export** makes a Python string for each `uri`, and an object for each runner of each page. A page whose text is one column would remove both.
