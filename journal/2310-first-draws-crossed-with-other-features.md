# First draws, crossed with other features

The scheduler now saves each score and each start, and is split over reducers. This is a check of what the manual promises of
that, by someone who wrote none of it.

## Method

`python -m benchmarks.crossed_draws SEED SECONDS` runs three real nodes and nine real workers. The task logs each draw's start and end, and no two
draws score the same, so every counted score can be traced to its draw. Six lanes submit random jobs, and then resume them, add rollouts or
redo a worker. Meanwhile workers are killed, preempted, paused, banned and convicted, and nodes are killed, paused and cut off. With `upgrade`,
the nodes roll from 0.9.0, and two workers stay on 0.9.0 throughout.

| Seed | Upgrade | Chains of jobs | Draws | What it showed |
|---|---|---|---|---|
| 1 | | 39 | 2,097 | Bug 4, from the nodes' logs |
| 2 | yes | 88 | 2,566 | Bug 3, and that a job from before the upgrade hides draws |
| 3 | yes | 94 | 3,500 | The same, under faults |
| 4 | | 58 | 3,103 | Only mistakes of the oracle |
| 5 | | 69 | 2,692 | The same |
| 6 | yes | 99 | 4,364 | Nothing |
| 7 | | 78 | 2,932 | Nothing |
| 8 | yes | 129 | 3,553 | The last job reached 6 under a limit of 7. It ran wholly within the 5 s for which a closed job still counts, so it now has 200 shards, not 40 |
| 8, with that | yes | 133 | 3,669 | Nothing |

In none did a limit run over, a saved rollout of a `@clippool.rollout` function run again under `none`, or a node raise. Two jobs stayed open, as
the manual says they must: the script had declared a score for only one of two metrics, with a `min_coverage` of 1.

A real run tries about 15 faults a minute, so the rare crossings came from virtual time. `tests/scheduler/test_crossed_faults.py` found bugs 2 and 5 in 306
seeds, and passed 882 afterwards. The older random test in `test_paying_once.py` found bug 1 on seeds 695, 708 and 765.

## Bugs

**1. Leaving out a stand-in's worker erased the draws that it stood in for.** Only the stand-in's row lists them. A scheduler that
saw the redo kept them in memory, but one that came later did not. That is always so for a `from_job` after a ban, which is what
`clippool workers` advises. The new result had an empty `redrawn`, and too narrow an interval.

| Option | Why not, or why |
|---|---|
| Save a pending row beside each stand-in | Every preempted job would get a third range of cells, for a redo that seldom comes |
| Keep a finished shard's checkpoint if it lost a draw | Promises and notes would grow with the job |
| Put the losses in the decision that leaves the rows out (chosen) | It costs nothing until then. `Entry.losses` and `RedoDecision.losses` hold up to 100,000 |

None of these was timed. A row does not say whose draws were lost, so the losses of the worker that is left out can stay too. That only widens the interval.

**2. After a worker's redo and a failover, a sound worker's attempt could be voided too.** Its copy of a void rollout was saved with the attempt's old
generation, and refused. The new scheduler took that for a redo of the whole shard, and dropped the attempt's running first draw, unlisted. It now reads
which shards were redone whole, and saves the others' rollouts with the present generation.

**3. A 0.9 worker's copy replaced a generator's first draws.** Such a worker gives one record for a shard, and a record wins over single rollouts. So a backup
threw away good scores, and the shard counted as unknown. Now it gets no copy of such a shard, and gets its open rollouts only when nobody else serves the job.

**4. Adding rollouts withdrew a true `seeded`.** The new job has other seeds, and the check ran the old rollouts with those.

**5. A quiet copy held up a finished first draw.** A draw waits while a copy could still have started the same rollout earlier. The copy's heartbeat rules that out. A
quiet attempt has none, and vouching for it did not settle the shard. So the score stayed unsaved for up to a minute.

## Not bugs

- **Starts 20 ms apart in the wrong order** (seed 437, sliced). One assignment took 52 ms to arrive and the other 12 ms. Starts are timed from the deal and
  from the lengths of earlier draws, so the order was fixed before either outcome existed. The manual now says so.
- **Draws that start after their slot's first unsaved one.** If nobody ever hears of them, they run again unlisted, so `redrawn` counts too few. The interval
  is still right. The draw that was running when the news stopped is biased toward long ones, and it is listed. The later ones are dropped whatever they would have
  scored. If one of them killed the worker, the listed one has the allowance for it. Listing all of the attempt's remaining rollouts would make intervals
  far too wide, and waiting for each save would idle every slot during a failover. This is an argument, not a measurement.
- **A list replaces a shard's saved rollouts** when a job adds some. Its scores may be in the order in which they finished, so keeping only its last ones would favour slow outcomes.

## Older tests

- `test_dispatch_carries_on` had gone from 30 shards to 100. With 30 it waited for all nine jobs to be under way at once, and small jobs now close in turn. It
  runs with both sizes, and with 30 the fault comes once any job has a shard.
- `test_failing_shards_cost_three_attempts` again says exactly which shards are missing.
- `test_kaplan_meier.py` had lost its checks against scipy across tasks and of the derivative, and most of its samples. They are back. The derivative is exact only
  with one block in a stratum: with several, the first sample that differed was 1.4% off.
