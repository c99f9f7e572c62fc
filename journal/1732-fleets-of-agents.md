# Fleets of agents on real nodes

**Problem.** The rule that the first draw counts had been tried only in virtual time. `clippool simulate agents` runs it on real
nodes, with the workers' real logic.

## How it measures

Bias could be taken against the truth, against a second run, or against each job's own first draws. Over 200 jobs the first two
have an error of 0.07 and 0.10 standard errors, by arithmetic. The third measured 0.03 to 0.06, and needs no second run, so it was chosen.

At first only `interval` was checked. With 30 shards it covers 98% or more with no faults, so it hides much. The narrower
`interval_these_tasks` is now checked too.

## Every run

Each has 200 jobs of 30 shards of 4 rollouts, on 64 workers. Three nodes and the load shared four cores, often with a second run or
with tests, so the times are pessimistic. The code changed between runs, which are in order. Coverage and width are of
`interval_these_tasks`, except in the first two rows. Time is for the mean job and for the last.

| World, function | Slots each, rollout | Bias in SE | Covered | Width | Time | Extra rollouts | `unaccounted` draws |
|---|---|---|---|---|---|---|---|
| Slow failures, rollout | 8, 1 s | +0.13 | 99.5% | 0.99 | 1.88, 1.59 | 0.4% | 0 |
| Cost, rollout | 8, 1 s | -0.22 | 94.5% | 1.00 | 1.85, 1.44 | 0.4% | 0 |
| Slow failures, rollout | 32, 5 s | +0.25 | 97.0% | 1.16 | 1.52, 1.57 | 6.9% | 1,073 |
| Slow passes, rollout | 32, 5 s | -0.42 | 99.5% | 1.53 | 1.93, 1.66 | 14.7% | 2,328 |
| The same again | 32, 5 s | -0.41 | 100% | 1.51 | 2.04, 1.90 | 15.8% | 2,221 |
| Slow failures, generator | 8, 1 s | -0.52 | 93.5% | 1.20 | 4.32, 3.02 | 35.7% | 751 |
| Slow passes, list | 8, 1 s | -0.02 | 98.5% | 1.89 | 3.43, 2.86 | 28.8% | 4,124 |
| Slow passes, rollout | 16, 3 s | -0.03 | 97.5% | 1.15 | 1.86, 1.26 | 7.6% | 1,275 |
| Slow failures, rollout | 16, 3 s | -0.05 | 98.0% | 1.04 | 1.50, 1.09 | 0.5% | 0 |
| Cost, rollout | 16, 3 s | -0.09 | 94.0% | 1.07 | 1.38, 1.14 | 0.5% | 0 |

The last two had the cores almost to themselves.

`simulate stragglers` ran once for each of two cases, with 1% of 600 workers 20 times slow. Generators (`--shard-s 8`) had a stretch of 0.99.
All 40,000 rollouts at once, on a fleet that had already run one job (`--function rollout --slots 67 --shard-s 200 --warm`), had 1.25: 24.6 s against 19.7 s.

## What they found

- **A crash loop.** A lost draw's age of `0` was hashed as an integer by its sender, and as `0.0` by replicas. They then had a row with no source. It is now hashed as decoded.
- **The scheduler chased itself round the cluster.** Its load made its reducer slow, so it moved, and made the next one slow. The fifth run logged ten slow reducers.
  Each move forgets the unsaved scores of workers that have since gone, which is the last column. From the sixth run on, a reducer that relapses
  within ten minutes keeps its schedulers. That bounds the moves to a few, and does not end them. Calling such a reducer not slow at all would have weakened `/readyz`.
- **Jobs held their last shard for the whole run,** since the fleet stays in doubt until its median worker has 50 shards, and none lives that long. The last run counts former workers too. Its mean job was no quicker, so this is not the whole cause.

Two things are not explained. A lost machine costs a lease of 5 s, which is long beside these rollouts, and may account for much of the
time. The generators' bias has the sign of too much correction. A guess is that a draw which ended just before its worker died, and was not yet told, is given too great an age.
