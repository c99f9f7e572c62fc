# Cheaper pooling and comparisons

**Problem.** Pooling 2,000 reports should take 0.6 ms, and ranking 50 jobs under 2 s. The profile is flat: a pooling is about 3,000 small operations, and no function is much over a tenth.
Fusing a few passes by hand would gain little, and fusing most would write the estimator twice.

**Two designs were built.**

- *Plain savings*, listed below, were kept.
- *A replay* was not (`experiments/replayed_pooling.patch`, about 1,000 lines of source). A decorator records a function's numpy calls and branches. C repeats them with loops of its own,
  and falls back to Python at a branch that it has not seen.

| | Before | Plain savings | Those and the replay |
|---|---|---|---|
| Pooling 2,000 reports, ms | 0.69, 0.72, 0.78 | 0.67, 0.70, 0.74 | 0.48 |
| With three liars | 1.24, 1.26, 1.38 | 1.14, 1.16, 1.19 | 0.73 |
| Comparing two jobs in five groups | 4.8, 4.9, 5.4 | 3.7, 3.9, 4.0 | 2.3 |
| Ranking 50 on one busy core, s | 9.1, 7.7, 8.2 | 6.3, 6.3, 6.4 | |
| On 8 quiet cores: the SDK | 2.35, 2.04, 2.10 | 1.79, 1.78, 1.79 | 1.64, 1.58, 1.53 |
| The command | 2.59, 2.88, 2.34 | 2.28, 2.00, 2.06 | 1.87, 1.79, 1.83 |
| HTTP | 2.28, 2.28, 1.73 | 1.71, 1.82, 1.72 | 1.41, 1.31, 1.38 |
| Files | 2.03, 2.03, 1.84 | 1.85, 1.89, 1.78 | 1.78, 1.72, 1.77 |
| `burst` on 12 quiet cores, p99 in ms | 211, 201, 210, 223, 198, 204 | 215, 204, 209, 194, 220, 194 | 230, 187, 238, 190, 204, 184 |
| Its CPU seconds per million reports | 5.2 to 5.9 | 4.8 to 5.6 | 5.2 to 6.3 |

The first three rows take each job's least time of 50, with the versions in turn in one process. That flatters them all: [2513](2513-where-poolings-time-goes.md) had medians of 0.87 and 1.71 ms.
In the quiet rows, the middle column is the replay's commit without its C module, which differs a little from the code that was kept.

**Why the replay lost.** It meets both goals, though 0.6 ms only when warm and with no liars. But `burst` was the reason for that goal, and it gained nothing there.
On 170 different jobs with cold caches, a close was only about a quarter cheaper. Recording first cost a new process 30 to 45 ms, so a reducer had to rehearse for 50 ms as it started.
A decorated function must also keep four rules that nothing checks, and breaking one gives a wrong result in silence. The first draft had such a fault, with default arguments.
So **0.6 ms is missed, and the command misses 2 s on 8 cores**.

**Each plain saving** was taken out by itself, in two runs. Like runs differ by about 0.15 ms.

| Saving | ms that a comparison in groups takes longer without it |
|---|---|
| Cheaper calls: no `isin` or `np.median`, only the 20 largest changes sorted, and large groups sorted one by one | 0.79, 0.57 |
| Early exits: with no gaps, no unnamed shards, no absurd reports, or scores that cannot be pass rates | 0.46, 0.50 |
| The inner poolings skip the readings that can only widen a group's interval | 0.47, 0.44 |
| A job's comparisons share the numbering of its workers | 0.47, 0.05 |
| Workers are numbered by a sort, not by `argsort` | 0.12, 0.10, and nothing clear for a pooling |
| Absurd claims are tested once where the three sides agree | None. A pooling with liars: 0.17, 0.01 |

**Results kept their bytes.** Random cases were hostile, brittle and extreme jobs, jobs with lost draws or single rollouts, comparisons, figures and rankings.
The kept code matched the code before on 15,000, of which 5,000 ran without pooling's C module. The replay matched on 36,000.
