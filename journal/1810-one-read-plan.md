# Files are read by one plan, which the job stores

**Problem.** Among 17 public cases, five files gave a wrong figure and five ordinary ones were refused. The readers mixed guessing with
parsing, and `report` guessed again from each part what `pool` had decided from the whole. Seven fields of the options existed to reconcile the two.

## The design

A reader gives a `Table` under the file's own headings, with whatever its format declares. `infer` gives a `Plan`. Running the plan gives
`Rollouts`, the one typed row, and then reports. `ambiguity` only refuses. A stored plan skips the checks of patterns, since a part need not
show the pattern of the whole. Each shard's stored size takes their place.

| Choice | Why |
|---|---|
| Readers give cells, and the plan gives typed rows | A plain table's roles are not known until all of its files have been seen |
| Typed rows are held as columns | A million rows must fit in 0.6 GB. A rollout is a row with an `n` of 1 and a `uri`, as a job will store it |
| One rule for repeats | A *slot* counts once, and *takes* compete for it. That replaced separate code for rollouts, attempts, lists and reports |
| The spec also counts the rows of shards in which one row replaces another | Fingerprints of files cannot see one file that was split between a failure and its retry. Logs, whose readers replace whole files, keep the fingerprints |
| The options that 0.9.0 stored become a plan with its columns left open | Old jobs need no second path |

## Checks

- **Splits.** 300 seeded runs are split by shard or by row, in three formats, and read with no options. The first try failed 4 seeds: a
  repeat with the same score, but another worker or attempt, changed a report's provenance. Such rows now count as replacing each other.
- **Specs of 0.9.0.** That release printed specs for random runs, and read 1,975 parts by them. All now give the same shards and scores. The
  comparison found three slips: workers' takes of named batches, suites under `--group-by`, and a part with one task.
- **Random tables, against 0.9.0.** Of 3,000, the first check for columns that part a task refused 44 sound ones. With two rollouts, any
  column of outcomes splits a task evenly. The check now also needs blocks, or a largest suite with every id. One table of three tasks is still refused.
- **Variants.** 226 variants of four samples, as people and spreadsheets save them, gave no silent misreading and no crash.

## Cost

Seconds for `pool --json`, in three alternating runs on a busy machine:

| Input | 0.9.0 | Now |
|---|---|---|
| A million passes in 50,000 tasks | 3.3, 2.8, 2.9 | 2.2, 2.2, 2.2 |
| A million grades in 500,000 tasks | 5.9, 5.4, 5.7 | 6.5, 6.2, 5.9 |
| A million passes in ten files | 4.3, 4.6, 5.7 | 3.3, 3.6, 6.2 |
| 200,000 JSON lines with workers and nested fields | 4.3, 4.6, 4.6 | 4.3, 4.0, 5.0 |
| 5,000 files of one record | 1.9, 2.0, 1.5 | 2.5, 1.8, 1.5 |
| A million passes in Parquet | refused | 3.5, 2.9, 3.5 |
| A Harbor job of 5,000 trials | refused | 4.9, 5.3, 5.0 |

Memory rose by up to 9%. `report` of 50,000 shards that 50 workers shared took 5.0 to 5.8 s before. Naming each shard's other workers made
that 25.5 s with a reporter for each set of workers, and 8.4 s with one for each worker.

**The code did not shrink.** The expected saving was 500 lines. The package went from 4,336 lines to 5,757, of which the six new formats
have 470, and folders and copies 163. So the rest grew by about 790. Dotted paths, torn records, provenance and the new refusals cost more
than the merged rules saved. The 1,525 lines on Inspect's and lm-eval's quirks, and the documented guesses about spreadsheets and JSON
layouts, all stayed: each has a test from a real bug. Those guesses about a file's layout are still made for each file, and are not in the plan.
