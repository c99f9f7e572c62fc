# The journal

The journal has one file for each design decision or bug: the problem, the options with their numbers, and what failed.
An entry describes the code of its day, and a higher number is later. [The manual](../docs/README.md) describes today's.

These thirty decisions explain most of the product. Search the file names for the rest.

## Pooling scores

| Entry | Decision |
|---|---|
| [Where to clip](01-where-to-clip.md) | Each shard's report travels whole, and the service clips once, when the job closes. |
| [Four rules](220-four-rules-in-the-estimator.md) | Only what is proved false is left out of the interval. Every other suspect report widens it. |
| [The bound](12-the-bound-and-its-cost.md) | `clip_bound` comes from each report's least and greatest possible weight, with no refitting. |
| [An unseen task](1772-an-unseen-task.md) | An interval of bounded scores allows for one more task at each end of the range. |
| [Preemption](2050-preemption-corrected-within-tasks.md) | A preempted run is filled in from its own task's longer runs. |
| [Doubted workers](1790-which-workers-the-record-doubts.md) | Workers that are slightly off over many jobs widen the interval, and lose no report. |
| [Comparing](111-comparing-by-readings.md) | A difference between two jobs must hold whichever doubtful reports are believed. |
| [Stopping early](320-deciding-a-stop.md) | A stop is a function of the saved reports, so anyone can recompute it. |

## Keeping jobs and results

| Entry | Decision |
|---|---|
| [Partitions and registers](180-partitions-and-registers.md) | Jobs live on their own three replicas, outside etcd, and need consensus only to open, redo and close. |
| [Epochs](02-epochs.md) | A quorum counts only within one epoch, so a vote from a wiped disk cannot complete it. |
| [Starting etcd](21-guarded-start.md) | A supervisor starts its etcd member only when an old disk could do no harm. |
| [A witness](2151-a-witness-off-the-disk.md) | A note in the machine's memory proves that a restarted node's disk is current. |
| [Zones](2130-a-layout-across-zones.md) | No zone holds a majority of any partition's replicas. |
| [The archive](160-an-archive-that-can-say-no.md) | Closed jobs go in append-only files, in which even "no such job" is verified. |
| [Backups](2250-continuous-backups.md) | One process copies what a quorum has saved to an object store, as it changes. |
| [Admission](280-pacing-admission.md) | Each reducer measures its own speed, and refuses new jobs past it. |
| [Late calls](902-a-request-whose-caller-has-gone.md) | A node acts on a call only while its caller still waits. |

## Running rollouts

| Entry | Decision |
|---|---|
| [The first run counts](1710-the-first-draw-to-start-counts.md) | Of a rollout's runs, the first to start counts, since the first to finish favours quick outcomes. |
| [The table of draws](5001-the-table-of-draws-and-the-frame.md) | Each run is a row on its job's replicas, and the scheduler keeps nothing durable. |
| [A scheduler in columns](5040-a-scheduler-in-columns.md) | One leader schedules a task's whole fleet, and runs no Python for each rollout. |
| [The worker](5050-a-worker-that-is-not-woken.md) | A worker reads its processes' news by the clock, and is not woken for each rollout. |
| [Evidence on workers](5240-one-table-of-evidence.md) | One statistic, added up over jobs, decides which workers are suspected and convicted. |
| [Affinity](5600-affinities.md) | The scheduler, and not the worker, decides when a worker loads another checkpoint. |

## Getting scores in

| Entry | Decision |
|---|---|
| [Closing](70-closing-rule.md) | A team says when its job has ended. Otherwise the service may infer it from silence. |
| [The spool](1850-a-default-spool.md) | The SDK keeps each report on disk until the cluster has answered for it. |
| [Reading files](1810-one-read-plan.md) | One plan says what each column means, and the job stores it. |
| [Teams](1830-a-teams-jobs-are-its-own.md) | A job is private to its team until the team shares it. |

## Checking it

| Entry | Decision |
|---|---|
| [Seeded simulation](71-seeded-simulation.md) | The real code runs on virtual time, so that a seed replays any failure. |
| [The checker](150-one-checker.md) | One record of what clients saw under faults is judged against every promise. |
| [A whole lab](2110-simulating-a-whole-lab.md) | A load of 2,000 open jobs logs every run, and is timed against an ideal schedule. |
