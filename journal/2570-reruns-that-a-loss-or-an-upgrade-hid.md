# Reruns that a loss or an upgrade hid

## One rollout's loss hid its shard's other reruns

A shard that has had a failure is taken to have run again. With single rollouts, any one listed loss was taken to explain that failure. That was a guess. It was wrong after a restore
([2390](2390-backups-tested-as-an-operator.md)), and whenever a failed shard ran again whole and one of its reruns was preempted.

| Option | Against it |
|---|---|
| A second kind of failure, which no loss explains | It mends only the restore, and keeps the guess |
| Replicas raise the attempt of each rollout of a failed shard | A failure may come after the rollout, and the attempt ranks rivals |
| **A rollout's `lost` speaks only for that rollout** | A team that calls `fail` for one rollout must give the others `lost=[]`, or get a wider interval |

The fold does not know the failures, so a folded report names the rollouts that said nothing, in `Provenance.untold`. A restore now has the saved rollouts say that they lost nothing. It no longer adds a row for each
missing rollout of a job with no task. A `from_job` that adds rollouts drops the failures that it has marked in the old rows, so the new rollouts are no reruns.

## A job from before the upgrade ended

`python -m benchmarks.crossed_draws 3 50 upgrade` had 46 of 2,202 counted rollouts stand in for an earlier draw with no trace in the result. Such a job took no report for a rerun, even if this release pooled it.

- **Later attempts now count as reruns** in any result that this release makes. With a task, that holds for a report that gives no `lost`, which is what the scheduler of 0.9 saves.
  Entry [1752](1752-which-reports-are-reruns.md) had turned the rule off so that old results keep their reports' bytes. It is now off only for results that an earlier release made.
- **What cannot be known is said.** The scheduler of 0.9 records no starts, and its replicas drop checkpoints. So the result has `untracked_draws`, and so has each job that carries it on.
  Marking every shard that was unfinished at a change of scheduler would be safe, but each job that is open in an upgrade would then have the whole range as its interval.
- **A `from_job` marks the old job's missing shards** as failed, if that had a task. A deadline cuts off just the slow draws.

## Reports that waited

An operator can now hold an upgrade open for days, and a report with lost draws waited all that time. Now it waits only while a node really runs 0.9, which might pool the job and ignore any mark.
After that it is saved under its worker's name with an attempt of at least 1, which 0.9 can store. The interval then allows for the whole shard. Reports that only gave their lengths also waited, for no reason.

## A single rollout for a node of 0.9

That node hangs up at the message, which also cut off the client's other calls, and the error said only that the connection had closed. A node now gives its stream's version as it opens it.
The SDK holds back what an older one cannot read, tries other nodes, and says which node must be upgraded.
