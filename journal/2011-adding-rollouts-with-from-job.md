# Adding rollouts to each task with `from_job`

**Problem.** A team that ran 8 rollouts a task wants 16, and should pay only for the new ones. Single rollouts just move to the new job's
cells. But the old job may have whole reports, which hold only a mean, a precision and an `n`. The options were reasoned, and only the last was built.

| Option | Against it |
|---|---|
| Refuse, as before | Every job of 0.9, and any that used `report_scores`, would have to run again |
| Keep the report, and let the fold add the rollouts past its `n` | A whole report would no longer mean a complete shard. From 19 to 20, the job would close at once. Closing, `wanted`, progress and the scheduler would all need a second rule |
| Make up scores with that mean and spread | Teams would read scores that nobody drew |
| **Turn the report into rollouts that are marked as averaged** | Such a shard lists no draws, so any loss in it widens the interval, with no correction for age |

An averaged rollout has the report's mean, and the first one also has the report's sum of squares. The fold adds that to its own, which is the
usual formula for a pooled variance. The tests find the same figures as from all the scores, within 1e-12 for a shard and 1e-9 for the interval.
A report that lists its scores becomes true rollouts, with their lengths, workers and losses. All else sees a partial shard, and needs no new rule.

**Seeds.** A rollout's seed is a keyed permutation of `shard * rollouts + index`. With 16 in place of 8, shard 0's new rollouts would get the seeds that
shard 1 has already run. So the service counts `top_ups` in the spec, and the key derives from the seed and that count. Two jobs that are topped up alike
still have paired seeds. A new seed may equal an old one by chance, about once in 2,000 for a million old rollouts.

**A new job that is too large for single rollouts** takes the old one's folded reports, with its partial shards as short ones.
