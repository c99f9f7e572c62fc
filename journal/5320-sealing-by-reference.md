# Sealing by reference, and reading without objects

**The problem.** When 200 jobs of 40,000 rollouts end at once, twelve cores have 24 ms for each within the target of 0.4 s, and 5 ms within the goal of 0.09.
No burst of jobs of draws had run on a cluster. `benchmarks/closing_burst` now stands in for a leader, writes ready-made draws to the replicas, and ends all its jobs in one turn.

Every figure here is from 50 jobs on three reducers, which is each one's share of 200 on twelve. They shared three cores with the client, on a machine of 32 with a load of 40 to 110.
There the same code takes up to twice as long from one minute to the next. So compare only figures in one row, or from runs in turn.

## Where a close's time went

In ms of CPU for one job over three replicas, sampled at 1 kHz. Any worker ran each rollout, and a tenth were preempted.

| Step | Before | With the seal by reference |
|---|---|---|
| Copying the rows out, with their `uri`s, on each replica that votes | 10.6 | 1.5, on one, with no `uri`s |
| The digest | 2.3 | 0.1 |
| Finding the complete rollouts, on each replica | 4.0 | 0.7 |
| The fold | 2.9 | 2.6 |
| The estimator | 19.1 | 19.9 |
| Votes, the log, answers, upkeep and the sampling | 12.9 | 12.0 |
| **All** | **51.8** | **36.8** |

**The limit** is about 1.4 ms a job, or 23 ms for the burst. That is 0.2 to read 2 MB of rows once, 0.2 for six syncs and twelve messages, and a supposed 15 ns for each rollout and 200 ns for each shard.

## The seal

| Option | Verdict |
|---|---|
| A quicker copy | Not built. Each replica would still write 3.7 MB, and a million rollouts would still need slices |
| A table that has the stored layout | Not built. Rows come in any order, and a later draw would move all that follow it |
| **A frozen table that shares its columns with the live one** | Chosen. The C copies them before any row changes, so no caller can forget to |

`SealedDraws` stands in for `Draws` in a proposal, and among the closed jobs that wait for the archive. Whatever needs the plain columns gets a whole copy, so a rare path is slow and not wrong.
The archive packs it a slice at a time. A row that reaches a sealed table of a million costs one copy of 85 MB, in one step.

**The digest** is SHA-256 of the sums and sizes that each table keeps for its blocks of 64 rollouts. Only blocks with ages, rivals or void draws are read again. A stored copy gets the same sums from its rows, at 25 ns each.
Those sums find damage and differences, but a sender could forge one for a row of its own. Replicas already compared their tables by them, and a sum of stronger hashes would still be forgeable.

## Reads of 1,000,000 rollouts

| Seconds | Before | After | What changed |
|---|---|---|---|
| The close | 2.2 | 0.35 to 1.5 | The seal |
| A peek | 3.1 to 4.3 | 0.51, 1.1 | It runs at a replica, on its own rows. The others send only the blocks that differ |
| The export | 4.2 | 0.37 to 1.0 | Pages of 64,000, with `uri`s as one text and lost draws as columns. The SDK makes objects on demand |
| Comparing two | 11.3 | 1.2 to 1.8 | The SDK gets the estimator's columns, in place of JSON for each shard, and judges one job while it reads the other |

The slowest closes were each reducer's first. This virtual machine takes 2.6 ms to touch a fresh huge page, and pooling needed 406 MB. It now needs 318.
During a peek, a close and its archiving, no reducer took over 23 ms to answer another call.

A peek does not freeze the table, since a running job's next write would then copy all of it. Sending the rows to the asking reducer was slow for another reason too: each slice of 1 MB named 8,000 runners.

A job with a goal found its complete shards at every write, at 0.35 ms for 40,000 on each replica. It now rests 2 µs for each rollout between two counts.

## What is left

- `job.reports()`, `verify` and the JSON pages still make an object for each shard. An export of a team's pending lists or unexplained reruns does too, 8,000 rollouts at a time.
- Archiving takes each replica about 9 ms a job after the burst, and a tally folds its job again.
