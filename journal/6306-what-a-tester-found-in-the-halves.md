# What a tester found in the halves

An independent test of [the rule for one wrong worker](6300-checked-by-another.md), run by a model, found five bugs within half an hour of its landing.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `machines-quantiles-unbounded` | With sound workers, the median of tokens had no interval | A figure's column kept each worker's pull in the metric's own unit | The pull is scaled by how the column follows the scores |
| `machines-figures-miss` | One broken worker of two got past pass@k and cost/pass | The same. A ratio had only its top's pulls, and the column of zeros had them too | A ratio has both metrics' pulls, and the zeros have none |
| `machines-these-tasks-miss` | One of six got past `interval_these_tasks`, where tasks differ much | The room was shrunk by the share of the margin that is the rollouts' | It is not shrunk. That had been a wrong guess at why another interval was wide |
| `machines-goal-hides-unchecked-baseline` | A verdict rested on a baseline that a broken worker ran alone, and did not say so | The spec kept the baseline's scores, but not its `unchecked_workers` | It keeps them, and the result lists them |
| `machines-waits-past-its-deadline` | A job ended incomplete beside an idle worker | It waited for half of its remaining time, whatever the rest needed | It keeps twice the time that the first worker needs |

The tests are in `tests/analysis/test_figures.py`, `tests/pooling/test_one_worker.py` and `tests/scheduler/test_halves.py`.

It then found two more.

- **A broken machine with two workers ran both halves** (`machines-two-workers-on-one-machine`), so 4 of 16 jobs were final at 0. A claim's second worker now comes from another zone, unless the other zones have under a third of the slots.
  Counting halves by zone was not chosen: a fleet on one host, or nearly all in one zone, would have had no halves at all. The interval still makes room for one worker, and not for one zone.
- **A worker that always raised `RetryLater` stalled a job** (`machines-retry-later-stalls-job`). A draw that another worker has refused may now go to the one that has its half.

Two broken workers in different zones can still share a checkpoint, which vetting's five peers often caught. That is in the known issues.
