# An interval for a fixed benchmark

**Choice: take the variance between tasks out of `interval`, in quadrature, and then allow for what is missing.**

`interval` treats tasks as a sample. A team that tracks one benchmark needs only the rollouts' noise, and every doubt.

Subtracting the difference of the margins is simpler, but too narrow when a doubt is itself a variance, as when workers differ.
Quadrature is never narrower than that. Running every reading again with another variance would be exact, at up to twice the cost of
the doubts. Neither was built.

The noise comes from the claimed precisions. A shard that claims none keeps its whole scatter, unless several rollouts all passed or
all failed. A report that was cut keeps its share of the whole variance.

300 jobs a row, of 400 tasks with 20 rollouts (`tests/stopping/test_these_tasks.py`). A miss rate is good to about 1.3 points.

| Tasks | Missed | `interval` is wider by |
|---|---|---|
| Mostly easy or hard | 2.7% | 5.9 times |
| The same, with 2 rollouts | 3.7% | 2.1 |
| With 1 rollout | 0% | 1.0 |
| All alike | 5.7% | 1.1 |
| 0.1% pass | 1.3% | 1.0 |
| The hardest 2% are missing | 1.3% | 2.9 |
| 10% of workers lie | 5.7% | 2.5 |
| Two groups | 3.0% | 3.2 |

It adds 10 µs, or 1.7%, to the processor time of pooling 2,000 reports (the least of 1,500 alternating runs, on a shared machine).
That, and a few more fields in each result, is all that a job with no goal pays. It was not timed on a cluster.

A job that stopped early gives `interval` here too. Its tasks are a sample of the benchmark's, and the finite-population correction was left out.
