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
