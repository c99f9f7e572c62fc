# Ranking on the dashboard

A model that tried the dashboard failed one task of ten: with 6 models on 4 benchmarks, find the best on each, and whether its lead is real.
It had only intervals to go by, and their overlap misleads. In the test of the new page, the runner-up's estimate lies inside the leader's interval, and the lead is real.

## Where the work runs

A browser would need a second copy of the statistics, and a thread would contend with the reducer for the GIL. Neither was built.
The reducer only checks access and fetches the stored rows. A child process folds them and calls `analysis`. Unlike a close, this work has its own thread, a time limit,
and no falling back into the reducer. Answers are kept by the question, the jobs' digests and today's doubts. Access is checked before that cache, so `unshare` holds at once.

Three nodes and the client shared three cores of a busy machine. A job of 200 shards was reported and closed again and again: 100 times before each question, and throughout it.
Each figure is one run. The machine was busier in the second run, so compare within a cell.

| Question | Answer with nice 19 | Median close, before and during | Answer with `SCHED_IDLE` too | Median close |
|---|---|---|---|---|
| Compare 2 × 2,000 shards | 0.3 s | 11.8, 10.8 ms | 0.8 s | 20.3, 19.7 ms |
| Rank 50 × 2,000 | 1.2 s | 10.4, 11.8 ms | 2.4 s | 17.3, 17.7 ms |
| Rank 200 × 2,500 | 4.0 s | 10.1, 13.1 ms | 10.5 s | 16.4, 15.8 ms |
| Compare 2 × 250,000 | 3.5 s | 12.2, 13.8 ms | 5.6 s | 15.8, 14.3 ms |

Niceness alone cost closes up to 3 ms, so the child has `SCHED_IDLE`. The price is that a node with no idle time gives up after 60 s, and points to the commands.

## Series over time

One line through all of a search's jobs joined different models into a trend. Ignoring each label that is unique to a job would handle `step`, but in a sweep
`model` is unique too. So every label that varies divides the lines, and the reader turns off those that should not.

## A later ban

`GET /v1/workers` lists only recent jobs with a task. A job's page therefore also looks for banned names in the reports that it has loaded for its funnel.
The list of jobs and the pages that rank and compare have only the cluster's list.
