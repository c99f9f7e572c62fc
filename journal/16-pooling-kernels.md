# Pooling in fused kernels

## The problem

Pooling was the largest cost between a job's last report and its result. Timed in a loop, 2,000 reports from 600
workers took about 1 ms. But a reducer pools a job after waiting or doing other work, and after a 50 ms sleep the
same call took 2.5 ms. We wanted 0.5 ms warm and 1 ms cold, with every bit of every result unchanged.

[The last attempt](15-no-hot-spot.md) found no hot spot, and concluded that only the whole fit in C would halve it.

## Options

The jobs are those of `clippool simulate burst`, with three liars. Figures are medians on one core of a shared AMD
EPYC, whose speed drifted by up to 70% between runs. So each row gives the numpy form's time in the same run.

| `pool_counted`, ms | Warm | numpy | Cold | numpy |
|---|---|---|---|---|
| 1. Arithmetic on arrays in kernels; `Struct` for frozen dataclasses | 0.40 | 0.92 | 1.39 | 2.47 |
| 2. That, with sets of reports as ints and columns read in place | 0.38 | 0.98 | 1.10 | 2.30 |
| 2 again, with the machine busier | 0.55 | 1.35 | 1.14 | 2.32 |
| 3. That, with `Span` a `Struct` (chosen), in the same run | 0.50 | 1.35 | 1.08 | 2.32 |

The numpy form stays runnable. `python -m experiments.numpy_pooling times` gave, for the chosen form:

| ms | numpy | Kernels |
|---|---|---|
| Simulated jobs, `pool_counted`, warm | 0.65 to 0.86 | 0.30 to 0.40 |
| The same, cold | 2.08 to 2.35 | 1.08 to 1.13 |
| The same, `pool` with names, warm | 1.04 to 1.28 | 0.63 to 0.74 |
| Three held-out families, with and without workers: 20 reports | 0.23 to 1.64 | 0.08 to 0.74 |
| 2,000 reports | 0.30 to 1.05 | 0.17 to 0.59 |
| 100,000 reports | 6.6 to 21.7 | 5.6 to 18.6 |
| A million reports | 131 to 339 | 96 to 299 |

Each of those cases got faster. Large anonymous jobs that take precision weights gained least, 4 to 11%: most of
that step is still numpy, since most jobs skip it.

**The cold target is missed by a tenth.** Sorting and summing one array, and nothing else, takes 0.15 ms cold.
After step 1, half of the cold samples were in the interpreter, a quarter in numpy and 13% in the kernels. What is
left is mostly several hundred lines of scalar span logic, each fetched from memory to run once. That is the part a
statistician reads, so it stays in Python.

We looked for steps to skip, and found few. Every span feeds `clip_bound`, so its bits need the leaning test even
when no worker is near leaning. What could go: a fade below its start is 1 with no division, equal sides of a span
are sorted once, and an empty set of reports costs nothing. Selection instead of sorting would save 3.5 µs of 9.7
for 2,000 values and 0.2 µs of 3 for 600, and most sorts serve several ranks.

## Keeping the bits

- `python -m experiments.numpy_pooling bits` found no difference in 75,000 seeded jobs: every calibration family
  and lie, hostile and extreme cases, 1 to 40,000 reports, and every setting.
- With the address and undefined-behaviour sanitizers, the kernels' tests and 1,500 such jobs were clean, and ran
  every line of the C.
- The tests pin digests that the numpy form gave. Their jobs come from a hash and exact arithmetic, because
  `exp` and numpy's generators may differ between machines.
- All 22 planted mistakes are still caught. Four of them are now planted in C.

## Wrong guesses

- **Only the whole fit in C would halve it.** The earlier trial moved one kind of call, the totals by worker, and
  left the numpy calls between them. A kernel that replaces a whole formula, for all three sides, removes ten to
  thirty calls. Shared argument checking keeps each kernel about as short as its formula.
- **Operations on masks are too cheap to matter.** Warm, that is nearly so. Cold, the first comparison, cast or fancy
  index costs 20 to 40 µs each, and step 2 saved a fifth by leaving none on the usual path.
- **A result did not depend on numpy's release.** It did. numpy 2.0.2 adds more than 8,192 values in another order
  than 2.4.6, so a large job's last bits differed between them. Every sum is now the estimator's own, in 2.4's
  order, and the pinned digests hold on both. A result of over 8,192 reports that was stored under 2.0 can differ
  in its last bits from its recomputation, as it already would have after upgrading numpy.
  `clippool verify` allows a relative 10⁻⁹.
