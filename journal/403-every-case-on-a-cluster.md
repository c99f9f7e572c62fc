# Stopping's cases on a cluster

**Choice: the cluster benchmark takes its cases from the simulation's, so that each pair of figures is of the same tasks and liars.**

Rare passes, groups, slow failures and real models had only been simulated, and the simulation has no backups, convictions or delays.
[The manual](../docs/guides/stopping.md#what-it-saves) has most of the figures. These are the rest:

| On the cluster, 100 jobs | Missed | Saved |
|---|---|---|
| 1% lie at the usual speed, no change | 1, a false verdict | 25.7% |
| 1% lie at once, gain of 0.05 | 0 | 87.5% |
| 1% lie at once, 1% of tasks pass | 0 | 37.5% |

`verify` matched all 2,300 results. Two or three such clusters shared four cores, so far more work was in flight than on a real fleet.
The first 100 jobs of six cases ran on 0.5.0's looks: the three savings, rare passes, and both with liars at the usual speed. Their shards are even and
in no groups, where [the new looks](400-room-for-heavy-shards.md) are the same but for rounding.

## What the runs do not show

- No case missed in over 5% of its jobs. But with liars, and with no change, the 95% interval reaches 8 to 11%. There the bound of 6% still rests on the simulation.
- Three runs of 100 SWE-bench pairs saved 67.8, 78.3 and 76.0%. One pair saves 95% and the next nothing, so 100 are good to only about 3 points.

## What they found

- **Very slow failures saved 63%, not the simulation's 75%,** with 200 jobs at once. Another 60 jobs, 30 at once, saved 72%. We did not find out how
  much of the loss is backups, which cannot help a shard that is slow by nature.
- **One slow shard can hold a job for its whole length.** A look that just meets its goal needs every shard, and nothing past it is dealt meanwhile.
  One job waited for a shard of 661 s, where the median job took about 130. Dealing on would have been quicker, and cost half as much again.
- **`rollouts_run` is no lower bound.** With one rollout a shard it was 101 to 113% of what the workers began, and with 10 or 20, 98 to 100%.
  A shard counts one rollout when it is dealt. We guessed at shards that a full worker hands back, but [repeated requests are dealt twice](404-shards-dealt-twice.md).

## The simulation, again

On the new looks, 1,000 jobs a case, beside [the first table](321-looks-and-liars.md). None missed in over 5.9% or passed its `clip_bound`.
Two savings moved by over a point: 50 groups from 87.8 to 85.0%, and 2.1% of tasks breaking from 51.9 to 48.5%. The estimator has also changed since
that table, and we did not separate the causes. Five cases were not run: 20 workers (three), instant liars with no cap and no change, and quick liars.
