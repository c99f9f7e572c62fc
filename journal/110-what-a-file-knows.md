# What a file knows, and a job does not

## Problem

Thirteen small files and four harness logs, each made after a fault seen in public results, gave wrong final numbers
in 0.3.0. Some faults were the estimator's. The rest came from the reader, which threw away what it knew:

| The file knew | 0.3.0 | Effect |
|---|---|---|
| which rollouts had no score | a note | 8 of 20 rollouts read as coverage 1 |
| that tasks weigh alike | weighed by n, and clipped n | 0.667, where tasks give 0.711 and rollouts 0.400 |
| which rows are one task (`instance_id`, Inspect's `cluster`) | each row a shard | standard error 0.080 for 0.289 |
| the suites | ignored | one id in two suites was dropped as a repeat |
| that samples were invalidated, or that -1 means "another length" | counted them | -0.05 for 0.90 |

## How the reader tells the estimator

| Option | For | Against |
|---|---|---|
| Inflate n so that samples weigh alike (0.3.0) | no new field | `rollouts` lies, and a live run (0.603) differs from its log (0.608) |
| Keywords that only `pool` has, such as `n_counted` | simple | a job has no such field, so `report` and `pool` disagree |
| Only fields of a spec | a job can give the file's result exactly | the estimator must find pass/fail scores by itself |

We chose the last. `Reports.spec_fields` is the one statement of what a file knows; `pool` pools by it, and
`pool --print-spec` prints it. We first wrote the call with `n_counted`, and took it out on seeing that no job could
match it.

## Decisions

- **New spellings are fallbacks.** `instance_id`, `trial` and `group` count only where no standard column does. As plain
  synonyms they would refuse files that read before, such as one with both `task_id` and `instance_id`. `run` and
  `seed` are no rollout ids: several rollouts may share one, and would be dropped as repeats.
- **Names sort before suites.** A shard's key is (name, suite). With the suite first, the same samples would get other
  numbers as soon as one file named its suites, or came as three logs.
- **Each of several files proves its own decimal mark.** Joined first, one file's `0,5` would make another's `1.200` 1,200.
- **A cluster is a shard.** Inspect's clustered error treats passages as the sample, and so does ours once a passage
  is a shard. Inspect still weighs samples alike, so such logs default to `auto`.
- **lm-eval's samples do not say how they aggregate.** In release 0.4.13, 2,155 metric entries use `mean`, and some
  hundreds do not. A list of task names would go stale, so we hold the mean against the harness's own results file.
  Without that file, a -1 among scores that are otherwise not negative is refused, unless the metric is named by a
  length, as RULER's are. A median or other aggregate of plain numbers cannot be seen without that file.
- **Invalidation is not in an archive's summaries.** Only a log whose header says `invalidated` has its samples unpacked.

## What we got wrong

We rewrote six files in 269 ways that people save them. A blank suite cell in one of a task's rows made two tasks of it,
in silence; the row now takes its task's suite. A group named with an accent crashed the output in an ASCII locale.
Neither could happen before suites were read.
