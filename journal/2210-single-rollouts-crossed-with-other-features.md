# Single rollouts, crossed with other features

**Problem.** Single rollouts had been tested only by those who built them. This test began from the manual, on local clusters of real nodes.

## What held

| Test | Result |
|---|---|
| Random chains of up to four tiny jobs over HTTP, against an oracle of what must count: whole reports, rivals, attempts, redos, late rollouts and each form of `from_job` | With the fixes below, 289 of 289 agreed through 21 kills, pauses and wipes |
| 40,000 rollouts of two metrics in random order, with 8,000 resends, on four nodes, through a wipe, a power loss of all and a kill | Every field but `closed_at` equals that of the same scores sent by shard |
| One rollout removed, or given another score, worker, length or losses, in one process | None of 12,312 moved the estimate past `clip_bound` |
| One liar among the workers, in seven layouts, most with shared shards | Named each time, and the estimate stayed within 0.005 of the honest mean |
| Goals, baselines, `verify`, spools, forks, tokens, a restore, expiry, an idle upgrade from 0.9.0, and 160,000 `uri`s of 2,000 characters | As the manual says |

The random scenarios found no bug. The three wrong answers came from asking what the fold cannot know.

## An old whole report beat the reruns

A redo voided a worker's single rollouts, and others reran them. That worker's whole report of the old generation then arrived, and won: the estimate was 0.5 in
place of 1. Nothing had voided the whole report's cell, since it was empty.

| Option | Verdict |
|---|---|
| Let the fold prefer the later generation | A sound whole report would lose to one stray rollout, and a table could no longer count complete shards |
| Void the whole report's cell of every shard that loses a rollout | It needs no new field, but voids another worker's saved report |
| Void that cell only where the redo's quorum has no report | Chosen. The decision and the result list those shards as `reopened` |

A table that grows copies each shard's floor into its new cells. After a reopening, that would have voided pending losses on only the replicas that grew later.
So such a table keeps the floors of whole-shard redos apart. `proofs/rollouts.pml` has the rule, and the old behaviour as a planted bug.

## A failure was forgotten

A report after a failure is a rerun, unless it lists its lost draws. The fold took any one rollout's `lost=[]` for the whole shard's word, so the interval lost its allowance.
Now a failure is explained only by a listed loss, or by every rollout saying that it lost none.

A `from_job` that added rollouts had a second hole: a new rollout's loss passed for the old failure, and 16 stand-ins became 10. The rows of such a complete shard now get an attempt of 1 as they are taken over.

## Smaller changes

- `scores` drops extra numbers and takes a plain number as the first metric, as from a shard function. A dict with none of the job's metrics is still refused.
- A number did not fill the column of shards, 0.1 s read back as 0.10000000149, and `explain` called a shard missing whose rollouts were void.

## Speed

These are for a closed job of 2,000,000 rollouts, on four cores of a machine with a load average of 60.

With no `uri`s, `explain` folded the whole job and read it twice. It now folds one shard, from the read that pages share. In three runs, a first call fell from 0.47–0.52 s to 0.13–0.16 s,
and the next from 0.30–0.35 s to 0.004 s. The first still reads the whole job.

With a `uri` on each, closing took 9.1 s under a profiler, and was not improved. Each replica's samples had about 2.4 s in building the snapshot's dict of sources, and no other call had 0.3 s.
Keeping `uri`s in a byte arena, as [2010](2010-single-rollouts-on-the-replicas.md) suggests, would remove that.
